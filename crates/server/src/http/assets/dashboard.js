// Polls the node and fills the page.

import { fetchJson, getElement, showConnectionError } from "./common.js";
import { MeshMap } from "./map.js";
import { NodePanel } from "./node_panel.js";
import { QueryList } from "./query_list.js";

const POLL_INTERVAL_MS = 2000;
/** A slower poll continues, but the page shows a warning. */
const WARNING_DELAY_MS = 5000;

const map = new MeshMap(getElement("map"));
const nodePanel = new NodePanel(map);
const queryList = new QueryList(map);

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

async function refreshPage() {
  const mesh = await fetchJson("api/mesh");
  showMesh(mesh);
  await Promise.all([nodePanel.setMesh(mesh), queryList.refreshRows()]);
  getElement("connection-error").textContent = "";
}

getElement("reset-view").addEventListener("click", () => map.resetView());

while (true) {
  if (!document.hidden) {
    const warning = setTimeout(() => showConnectionError(new Error("the node is slow to answer")), WARNING_DELAY_MS);
    await refreshPage().catch(showConnectionError);
    clearTimeout(warning);
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
