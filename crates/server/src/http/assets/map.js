// Draws the mesh, and one query's trees and cut over it.

import { computeLayout } from "./layout.js";

const HOP_LENGTH = 100;
const TREE_COLOR_COUNT = 4;
/** All nodes get labels once a hop is this long on the screen. */
const LABELLED_HOP_PIXELS = 110;
/** Until then, marked or unhealthy nodes get labels if there are at most this many. */
const MAX_GROUP_LABELS = 30;

function createShape(tag, attributes = {}, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function updateShape(shape, className, tooltip) {
  shape.setAttribute("class", className);
  shape.firstChild.textContent = tooltip;
}

/** The state is unknown if neither end is reachable. */
export const describeLinkState = (link) => (link.is_up === null ? "unknown" : link.is_up ? "up" : "down");

export class MeshMap {
  handleNodeClick = () => {};
  #svg;
  #layers = {};
  #mesh = { nodes: [], links: [] };
  #structure = "";
  #nodes = new Map();
  #points = new Map();
  #markedNodes = [];

  constructor(svg) {
    this.#svg = svg;
    for (const name of ["marks", "links", "trees", "cut", "nodes", "labels"]) {
      const isOverlay = name !== "links" && name !== "nodes";
      this.#layers[name] = svg.appendChild(createShape("g", { class: isOverlay ? "overlay" : "" }));
    }
    svg.addEventListener("wheel", (event) => this.#zoomAtPointer(event), { passive: false });
    svg.addEventListener("pointermove", (event) => event.buttons && this.#panWithPointer(event));
    new ResizeObserver(() => this.#drawLabels()).observe(svg);
  }

  getNodeName(index) {
    return this.#nodes.get(index)?.name ?? "(removed)";
  }

  setMesh(mesh) {
    this.#mesh = mesh;
    this.#nodes = new Map(mesh.nodes.map((node) => [node.index, node]));
    const edges = mesh.links.map((link) => [link.source, link.target]);
    if (this.#structure !== JSON.stringify(edges)) {
      this.#structure = JSON.stringify(edges);
      this.#createShapes(edges);
    }
    mesh.links.forEach((link, offset) => {
      const ends = `${this.getNodeName(link.source)} – ${this.getNodeName(link.target)}`;
      const status = link.is_up ? `load about ${link.load * 100}%; select an end for its rate` : describeLinkState(link);
      const className = `link ${link.is_up ? `load-${Math.round(link.load * 4)}` : describeLinkState(link)}`;
      updateShape(this.#layers.links.children[offset], className, `${ends}: ${link.bandwidth_bps / 1e6} Mbit/s, ${status}`);
    });
    mesh.nodes.forEach((node, offset) => {
      const replicas = node.replicas.map((index) => this.getNodeName(index)).join(", ");
      const className = `node ${node.health} ${node.index === mesh.local_node ? "local" : ""}`;
      updateShape(this.#layers.nodes.children[offset], className, `${node.name}: ${node.health}; replicas on ${replicas}`);
    });
    this.#drawLabels();
  }

  drawTrees(trees) {
    const paths = trees.map((tree, treeIndex) => {
      const path = this.#createPath(tree.parents.map((parent, child) => [parent, child]), `tree tree-${treeIndex % TREE_COLOR_COUNT}`);
      // The offset keeps the trees that share a link visible.
      path.setAttribute("transform", `translate(${4 * treeIndex} ${4 * treeIndex})`);
      return path;
    });
    this.#layers.trees.replaceChildren(...paths);
  }

  drawCut(edges) {
    this.#layers.cut.replaceChildren(...edges.map((edge) => this.#createPath([edge], "cut")));
  }

  markNodes(indexes) {
    this.#markedNodes = indexes;
    this.#layers.marks.replaceChildren(...indexes.map((index) => this.#createPath([[index, index]], "mark")));
    this.#drawLabels();
  }

  zoomToNode(name) {
    const node = this.#mesh.nodes.find((candidate) => candidate.name === name);
    if (node) {
      this.markNodes([node.index]);
      this.#fitPoints([this.#points.get(node.index)], 2 * HOP_LENGTH);
    }
  }

  resetView() {
    this.#fitPoints([...this.#points.values()], HOP_LENGTH / 2);
  }

  #createShapes(edges) {
    const indexes = [...this.#nodes.keys()];
    const offsets = new Map(indexes.map((index, offset) => [index, offset]));
    const layout = computeLayout(indexes.length, edges.map((edge) => edge.map((index) => offsets.get(index))));
    this.#points = new Map(layout.map(({ x, y }, offset) => [indexes[offset], { x: x * HOP_LENGTH, y: y * HOP_LENGTH }]));
    this.#layers.links.replaceChildren(...edges.map((edge) => this.#createPath([edge], "link")));
    this.#layers.nodes.replaceChildren(...indexes.map((index) => Object.assign(this.#createPath([[index, index]], "node"), { onclick: () => this.handleNodeClick(index) })));
    this.resetView();
  }

  /** Edges with an end that is not on the map are left out. */
  #createPath(edges, className) {
    const segments = edges
      .map((edge) => edge.map((index) => this.#points.get(index)))
      .filter(([start, end]) => start && end)
      .map(([start, end]) => `M${start.x} ${start.y}L${end.x} ${end.y}`);
    return createShape("path", { d: segments.join(""), class: className }, createShape("title"));
  }

  #fitPoints(points, margin) {
    const [[x, width], [y, height]] = ["x", "y"].map((axis) => {
      const values = points.map((point) => point[axis]);
      const start = Math.min(...values) - margin;
      return [start, Math.max(...values) + margin - start];
    });
    this.#setView(x, y, width, height);
  }

  #setView(...viewBox) {
    this.#svg.setAttribute("viewBox", viewBox.join(" "));
    this.#drawLabels();
  }

  #zoomAtPointer(event) {
    event.preventDefault();
    const { x, y, width, height } = this.#svg.viewBox.baseVal;
    const pointer = new DOMPoint(event.clientX, event.clientY).matrixTransform(this.#svg.getScreenCTM().inverse());
    const factor = Math.exp(event.deltaY / 500);
    this.#setView(pointer.x + (x - pointer.x) * factor, pointer.y + (y - pointer.y) * factor, width * factor, height * factor);
  }

  #panWithPointer(event) {
    const { x, y, width, height } = this.#svg.viewBox.baseVal;
    const scale = this.#svg.getScreenCTM().a;
    this.#setView(x - event.movementX / scale, y - event.movementY / scale, width, height);
  }

  #drawLabels() {
    const scale = this.#svg.getScreenCTM().a;
    const hopPixels = scale * HOP_LENGTH;
    this.#svg.style.setProperty("--pixel", `${1 / scale}px`);
    this.#svg.style.setProperty("--node-size", `${Math.min(14, 3 + hopPixels / 20)}px`);
    const unhealthyNodes = this.#mesh.nodes.filter((node) => node.health !== "healthy").map((node) => node.index);
    const groups = [[this.#mesh.local_node], this.#markedNodes, unhealthyNodes];
    const notableNodes = groups.filter((group) => group.length <= MAX_GROUP_LABELS).flat();
    const labels = this.#mesh.nodes
      .filter((node) => hopPixels >= LABELLED_HOP_PIXELS || notableNodes.includes(node.index))
      .map((node) => createShape("text", { ...this.#points.get(node.index), dy: "-0.9em" }, node.name));
    this.#layers.labels.replaceChildren(...labels);
  }
}
