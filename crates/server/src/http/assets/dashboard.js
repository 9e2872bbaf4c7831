// Polls the node and fills the page. Text from the node enters the page only as text nodes.

import { MeshMap } from "./map.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_LISTED_LINKS = 6;

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => Math.round(value).toLocaleString("en");
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${Math.round(count) === 1 ? "" : "s"}`;

const map = new MeshMap(getElement("map"));
/** The summary of the query whose details are shown, or null. */
let selectedQuery = null;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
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

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) {
    throw new Error(`${path} returned status ${response.status}`);
  }
  return response.json();
}

function showConnectionError(error) {
  getElement("connection-error").textContent = `This page is out of date: ${error.message}`;
}

function showMesh(mesh) {
  map.setMesh(mesh);
  const healthyCount = mesh.nodes.filter((node) => node.health === "healthy").length;
  const upCount = mesh.links.filter((link) => link.is_up).length;
  getElement("summary").textContent = [
    `node ${map.getNodeName(mesh.local_node)}`,
    `${healthyCount} of ${mesh.nodes.length} nodes healthy`,
    `${upCount} of ${mesh.links.length} links up`,
  ].join(" · ");
}

function describeOutcome(query) {
  return query.is_running ? "running" : (query.sqlstate ?? formatCount(query.row_count, "row"));
}

function showQueries(queries) {
  const buttons = queries.map((query) => {
    const children = [
      createElement("code", {}, query.sql),
      createElement("span", { className: query.error ? "error" : "" }, describeOutcome(query)),
      createElement("b", {}, `${formatNumber(query.duration_ms)} ms`),
    ];
    const button = createToggle(children, (isPressed) => selectQuery(isPressed ? query : null).catch(showConnectionError));
    return Object.assign(button, { id: `query-${query.id}`, ariaPressed: String(query.id === selectedQuery?.id) });
  });
  const focusedId = document.activeElement.id;
  getElement("no-queries").hidden = queries.length > 0;
  getElement("queries").replaceChildren(...buttons);
  buttons.find((button) => button.id === focusedId)?.focus({ preventScroll: true });
}

async function selectQuery(summary) {
  selectedQuery = summary;
  const query = summary && (await fetchJson(`api/queries/${summary.id}`));
  if (selectedQuery !== summary) {
    return;
  }
  map.drawTrees([]);
  map.drawCut([]);
  map.markNodes([]);
  getElement("detail").hidden = !query;
  getElement("plan").hidden = !query?.plan;
  if (query) {
    const attempts = query.attempt_count > 1 ? `, ${query.attempt_count} attempts` : "";
    getElement("detail-title").textContent = `Query ${query.id}: ${describeOutcome(query)}, ${formatNumber(query.duration_ms)} ms${attempts}`;
    getElement("detail-sql").textContent = query.sql;
    getElement("detail-error").textContent = query.error ?? "";
  }
  if (query?.plan) {
    getElement("plan-text").textContent = query.plan.lines.join("\n");
    showRounds(query);
    showBottleneck(query.plan.bottleneck);
    showBags(query.plan.bags);
    showRoutes(query.plan.routes);
  }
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

function showBottleneck(cut) {
  if (!cut?.links.length) {
    getElement("bottleneck").textContent = "None.";
    return;
  }
  map.drawCut(cut.links);
  const names = cut.links.map((link) => link.map((index) => map.getNodeName(index)).join("–"));
  const links = names.length <= MAX_LISTED_LINKS ? names.join(", ") : formatCount(names.length, "link");
  getElement("bottleneck").textContent = `About ${formatCount(cut.bytes, "byte")} over ${links}, at ${formatNumber(cut.bytes_per_second / 1000)} kB/s.`;
}

function showBags(bags) {
  const buttons = bags.map((bag) => {
    const button = createToggle([bag.description], (isPressed) => map.markNodes(isPressed ? bag.nodes : []));
    button.style.paddingLeft = `${0.4 + bag.depth}rem`;
    return button;
  });
  getElement("decomposition").replaceChildren(...buttons);
}

function showRoutes(routes) {
  const buttons = routes.map((route, index) => {
    const trees = route.trees.map(([tree]) => tree);
    const label = `Route ${index}: ${formatCount(trees.length, "tree")} rooted at ${map.getNodeName(trees[0].root)}`;
    return createToggle([label], (isPressed) => map.drawTrees(isPressed ? trees : []));
  });
  getElement("routes").replaceChildren(...buttons);
  buttons.at(-1)?.click();
}

async function refreshPage() {
  const [mesh, queries] = await Promise.all([fetchJson("api/mesh"), fetchJson("api/queries")]);
  getElement("connection-error").textContent = "";
  showMesh(mesh);
  showQueries(queries);
  if (selectedQuery?.is_running) {
    await selectQuery(queries.find((query) => query.id === selectedQuery.id) ?? null);
  }
}

getElement("reset-view").addEventListener("click", () => map.resetView());
getElement("node-search").addEventListener("input", (event) => map.zoomToNode(event.target.value.trim()));

while (true) {
  if (!document.hidden) {
    await refreshPage().catch(showConnectionError);
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
