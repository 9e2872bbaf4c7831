// Lists the queries of all nodes. A query keeps its button for as long as it is listed.

import { createElement, fetchJson, formatCount, formatNumber, getElement, showConnectionError } from "./common.js";
import { describeOutcome, showDetail } from "./query_detail.js";

const MAX_QUERY_COUNT = 300;
/** Covers the time that a request takes to reach the farthest node. */
const AGE_MARGIN_SECONDS = 1;

function describeMissingPlan(report, query) {
  if (!report?.node_count) {
    return "No plan: the query's node did not answer.";
  }
  if (!query) {
    return "No plan: the query's node no longer has it.";
  }
  return query.is_running || query.error ? "" : "No plan: your role may not see it, or the node kept none.";
}

export class QueryList {
  #map;
  /** Each value has a `query` and its `button`. The key is the node and the id. */
  #rows = new Map();
  #selectedRow = null;
  /** When the latest request that every reachable node answered began. */
  #requestTime = null;
  #nodeCount = 0;
  #isPointerDown = false;

  constructor(map) {
    this.#map = map;
    getElement("query-filter").addEventListener("input", () => this.#applyFilter());
    // A row that moved between the press and the release would lose the click.
    getElement("queries").addEventListener("pointerdown", () => (this.#isPointerDown = true));
    for (const type of ["pointerup", "pointercancel", "pointerleave"]) {
      getElement("queries").addEventListener(type, () => (this.#isPointerDown = false));
    }
  }

  /** Fetches only the queries since the last refresh, unless that failed or missed a node. */
  async refreshRows() {
    const [previousTime, startTime] = [this.#requestTime, performance.now()];
    const maxAge = Math.ceil((startTime - previousTime) / 1000) + AGE_MARGIN_SECONDS;
    this.#requestTime = null;
    const report = await fetchJson(previousTime === null ? "api/queries" : `api/queries/${maxAge}`);
    if (this.#isPointerDown) {
      this.#requestTime = previousTime;
      return;
    }
    this.#requestTime = previousTime !== null && report.node_count > this.#nodeCount ? null : startTime;
    this.#nodeCount = report.node_count;
    getElement("queries-title").textContent = `Recent queries of ${formatCount(report.node_count, "node")}`;
    const wasRunning = this.#selectedRow?.query.is_running;
    report.queries.forEach((query) => this.#updateRow(query));
    this.#removeRows((query) => query.is_running && !report.queries.includes(query));
    this.#arrangeRows();
    if (wasRunning) {
      await this.#selectRow(this.#selectedRow);
    }
  }

  #updateRow(query) {
    const key = `${query.node}/${query.id}`;
    if (this.#rows.has(key) && this.#rows.get(key).query.start_ms !== query.start_ms) {
      // The node has restarted, and numbers its queries from 1 again.
      this.#removeRows((other) => other.node === query.node && other.start_ms < query.start_ms && other.id >= query.id);
    }
    if (!this.#rows.has(key)) {
      const row = { button: createElement("button", { ariaPressed: "false" }, ...["span", "span", "b", "code"].map((tag) => createElement(tag))) };
      row.button.addEventListener("click", () => this.#selectRow(row === this.#selectedRow ? null : row));
      this.#rows.set(key, row);
    }
    const [origin, outcome, duration, text] = Object.assign(this.#rows.get(key), { query }).button.children;
    origin.textContent = `${new Date(query.start_ms).toLocaleTimeString("en-GB")} ${this.#map.getNodeName(query.node)} ${query.role} `;
    Object.assign(outcome, { textContent: `${describeOutcome(query)} `, className: query.error ? "error" : "" });
    duration.textContent = `${formatNumber(query.duration_ms)} ms `;
    text.textContent = query.sql;
  }

  #removeRows(isRemoved) {
    for (const [key, row] of [...this.#rows].filter(([, row]) => isRemoved(row.query))) {
      this.#rows.delete(key);
      row.button.remove();
      if (row === this.#selectedRow) {
        this.#selectRow(null);
      }
    }
  }

  #arrangeRows() {
    const rows = [...this.#rows.values()].sort(({ query: left }, { query: right }) => right.is_running - left.is_running || right.start_ms - left.start_ms);
    const list = getElement("queries");
    rows.forEach(({ button }, index) => list.children[index] === button || list.insertBefore(button, list.children[index] ?? null));
    const oldQueries = new Set(rows.slice(MAX_QUERY_COUNT).map((row) => row.query));
    this.#removeRows((query) => oldQueries.has(query) && query !== this.#selectedRow?.query);
    this.#applyFilter();
  }

  #applyFilter() {
    const words = getElement("query-filter").value.toLowerCase().split(/\s+/);
    const buttons = [...getElement("queries").children];
    buttons.forEach((button) => (button.hidden = !words.every((word) => button.textContent.toLowerCase().includes(word))));
    getElement("no-queries").hidden = buttons.some((button) => !button.hidden);
  }

  async #selectRow(row) {
    const isNew = row !== this.#selectedRow;
    this.#selectedRow = row;
    this.#rows.forEach((other) => (other.button.ariaPressed = String(other === row)));
    if (isNew) {
      showDetail(this.#map, row?.query, "Loading the plan.");
    }
    if (!row) {
      return;
    }
    const report = await fetchJson(`api/nodes/${row.query.node}/queries/${row.query.id}`).catch(showConnectionError);
    if (this.#selectedRow === row) {
      const query = report?.queries.find((query) => query.start_ms === row.query.start_ms);
      showDetail(this.#map, query ?? row.query, describeMissingPlan(report, query));
    }
  }
}
