// Finds a node by a part of its name, and shows its replicas and the rates of its links.

import { createElement, fetchJson, formatNumber, getElement, showConnectionError } from "./common.js";
import { describeLinkState } from "./map.js";

const MAX_SUGGESTION_COUNT = 12;

export class NodePanel {
  #map;
  #mesh = { nodes: [], links: [] };
  #selectedIndex;
  /** The latest byte counts of a node's links, and their time. */
  #sample;

  constructor(map) {
    this.#map = map;
    getElement("node-search").addEventListener("input", () => this.#searchNodes());
    map.handleNodeClick = (index) => this.#selectNode(index);
  }

  async setMesh(mesh) {
    this.#mesh = mesh;
    await this.#refreshPanel();
  }

  #searchNodes() {
    const text = getElement("node-search").value.trim().toLowerCase();
    const matches = this.#mesh.nodes.filter((node) => text && node.name.toLowerCase().includes(text));
    const match = matches.length === 1 ? matches[0] : matches.find((node) => node.name.toLowerCase() === text);
    const suggestions = (match ? [] : matches).slice(0, MAX_SUGGESTION_COUNT).map((node) => {
      const onclick = () => {
        getElement("node-search").value = node.name;
        this.#searchNodes();
      };
      return createElement("button", { onclick }, node.name);
    });
    if (!match && matches.length > suggestions.length) {
      suggestions.push(`and ${formatNumber(matches.length - suggestions.length)} more`);
    }
    getElement("suggestions").replaceChildren(...(text && !matches.length ? [`No node matches "${text}".`] : suggestions));
    this.#map.zoomToNode(match?.name);
    this.#selectNode(match?.index);
  }

  #selectNode(index) {
    if (index !== this.#selectedIndex) {
      getElement("node-links").replaceChildren();
    }
    this.#selectedIndex = index;
    this.#map.markNodes(index === undefined ? [] : [index]);
    this.#refreshPanel().catch(showConnectionError);
  }

  async #refreshPanel() {
    const node = this.#mesh.nodes.find((node) => node.index === this.#selectedIndex);
    getElement("node-panel").hidden = !node;
    if (!node) {
      return;
    }
    const listNames = (indexes) => indexes.map((index) => this.#map.getNodeName(index)).join(", ") || "none";
    const homes = this.#mesh.nodes.filter((home) => home.replicas.includes(node.index)).map((home) => home.index);
    getElement("node-title").textContent = `Node ${node.name}: ${node.health}`;
    getElement("node-replicas").textContent = `Replicas on ${listNames(node.replicas)}. Holds replicas of ${listNames(homes)}.`;
    const { links } = await fetchJson(`api/nodes/${node.index}/links`);
    if (node.index === this.#selectedIndex) {
      const previous = this.#sample;
      this.#sample = { links, time: performance.now() };
      this.#showLinks(node.index, previous, this.#sample);
    }
  }

  /** Lists the busiest link first. A rate needs two samples. */
  #showLinks(index, previous, current) {
    const rows = this.#mesh.links
      .filter((link) => link.source === index || link.target === index)
      .map((link) => {
        const neighbour = link.source + link.target - index;
        const [before, after] = [previous, current].map((sample) => sample?.links.find((entry) => entry.node === index && entry.neighbour === neighbour));
        const rates = ["sent_bytes", "received_bytes"].map((name) => (1000 * (after?.[name] - before?.[name])) / (current.time - previous?.time));
        const cells = [this.#map.getNodeName(neighbour), describeLinkState(link), ...rates.map((rate) => (rate >= 0 ? `${formatNumber(rate)} B/s` : "–"))];
        return { cells, peakRate: Math.max(...rates) || 0 };
      })
      .sort((left, right) => right.peakRate - left.peakRate);
    getElement("node-links").replaceChildren(...rows.map(({ cells }) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)))));
  }
}
