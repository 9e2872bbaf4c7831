// Shows the selected query: its text, its error with the remedy, and its plan.

import { createElement, formatCount, formatNumber, getElement } from "./common.js";
import { offerTimeline } from "./timeline.js";

const MAX_LISTED_LINKS = 6;
/** By SQLSTATE, as in docs/errors.md. */
const REMEDIES = {
  "0A000": "Rewrite the statement or send it to another node, as the error says; docs/sql.md lists the supported SQL.",
  "40001": "Repeat the transaction.",
  "40003": "Check whether the write took effect, or repeat it with ON CONFLICT DO NOTHING.",
  "42501": "Ask an administrator to grant the privilege.",
  "53000": "Retry after a delay.",
  "53100": "Free disk space on the named node.",
  "53200": "Raise --memory-limit-mib, or use COPY for large inputs.",
  "54000": "Filter or aggregate more, or raise the limit that the message names.",
  "57P03": "Retry when the named nodes are back, or follow the advice in the message.",
};

export function describeOutcome(query) {
  return query.is_running ? "running" : (query.sqlstate ?? formatCount(query.row_count, "row"));
}

/** Hides the details if `query` is undefined. Shows `note` if it has no plan. */
export function showDetail(map, query, note) {
  map.drawTrees([]);
  map.drawCut([]);
  map.markNodes([]);
  getElement("detail").hidden = !query;
  getElement("plan").hidden = !query?.plan;
  offerTimeline(map, query);
  if (query) {
    const attempts = query.attempt_count > 1 ? `, ${query.attempt_count} attempts` : "";
    getElement("detail-title").textContent = `Query ${query.id} on ${map.getNodeName(query.node)}: ${describeOutcome(query)}, ${formatNumber(query.duration_ms)} ms${attempts}`;
    getElement("detail-sql").textContent = query.sql;
    getElement("detail-note").textContent = query.plan ? "" : note;
    getElement("detail-error").textContent = query.error ?? "";
    getElement("detail-remedy").textContent = query.is_running ? `To stop it: SELECT pg_cancel_backend(${query.pid})` : (REMEDIES[query.sqlstate] ?? "");
  }
  if (query?.plan) {
    getElement("plan-text").textContent = query.plan.lines.join("\n");
    showRounds(query);
    showBottleneck(map, query.plan.bottleneck);
    showBags(map, query.plan.bags);
    showRoutes(map, query.plan.routes);
  }
}

/** Returns a button that releases its siblings. `handleToggle` gets whether it is now pressed. */
function createToggle(children, handleToggle) {
  const button = createElement("button", { ariaPressed: "false" }, ...children);
  button.addEventListener("click", () => {
    const isPressed = button.ariaPressed !== "true";
    button.parentElement.querySelectorAll("button").forEach((sibling) => (sibling.ariaPressed = "false"));
    button.ariaPressed = String(isPressed);
    handleToggle(isPressed);
  });
  return button;
}

function showRounds({ rounds, plan }) {
  const values = { Measured: rounds, Predicted: plan.predicted_rounds, "Lower bound": plan.bound_rounds };
  const max = Math.max(...Object.values(values));
  const cells = Object.entries(values).flatMap(([label, value]) => [
    createElement("span", {}, label),
    createElement("meter", { max, value }),
    createElement("b", {}, formatNumber(value)),
  ]);
  getElement("rounds").replaceChildren(...cells);
}

function showBottleneck(map, cut) {
  if (!cut?.links.length) {
    getElement("bottleneck").textContent = "None.";
    return;
  }
  map.drawCut(cut.links);
  const names = cut.links.map((link) => link.map((index) => map.getNodeName(index)).join("–"));
  const links = names.length <= MAX_LISTED_LINKS ? names.join(", ") : formatCount(names.length, "link");
  getElement("bottleneck").textContent = `About ${formatCount(cut.bytes, "byte")} over ${links}, at ${formatNumber(cut.bytes_per_second / 1000)} kB/s.`;
}

function showBags(map, bags) {
  const buttons = bags.map((bag) => {
    const button = createToggle([bag.description], (isPressed) => map.markNodes(isPressed ? bag.nodes : []));
    button.style.paddingLeft = `${0.4 + bag.depth}rem`;
    return button;
  });
  getElement("decomposition").replaceChildren(...buttons);
}

function showRoutes(map, routes) {
  const buttons = routes.map((route, index) => {
    const trees = route.trees.map(([tree]) => tree);
    const label = `Route ${index}: ${formatCount(trees.length, "tree")} rooted at ${map.getNodeName(trees[0].root)}`;
    return createToggle([label], (isPressed) => map.drawTrees(isPressed ? trees : []));
  });
  getElement("routes").replaceChildren(...buttons);
  buttons.at(-1)?.click();
}
