// Draws the trace of the selected query: the coordinator's steps, a lane for each of some nodes, and the critical path.

import { createElement, fetchJson, formatNumber, getElement, showConnectionError } from "./common.js";

const WIDTH = 480;
const LABEL_WIDTH = 56;
const LANE_HEIGHT = 11;

/** The query that the timeline belongs to. */
let shownQuery = null;

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

const getClassName = (activity) => `activity-${activity.replace(" ", "-")}`;

/** Offers the timeline of `query`, which is fetched only on a click, because that asks every node. */
export function offerTimeline(map, query) {
  if (shownQuery?.node === query?.node && shownQuery?.id === query?.id && !shownQuery?.is_running) {
    return;
  }
  shownQuery = query;
  getElement("trace").hidden = true;
  getElement("trace-note").textContent = "";
  Object.assign(getElement("show-trace"), { hidden: !query || query.is_running, onclick: () => fetchTimeline(map, query) });
}

async function fetchTimeline(map, query) {
  getElement("trace-note").textContent = "Gathering the trace.";
  const report = await fetchJson(`api/nodes/${query.node}/queries/${query.id}/trace`).catch(showConnectionError);
  if (shownQuery !== query) {
    return;
  }
  const trace = report?.queries.find((other) => other.start_ms === query.start_ms)?.trace;
  const cause = report?.node_count ? "your role may not see it, or the node no longer has it" : "the query's node did not answer in time";
  getElement("trace-note").textContent = trace ? "" : `No trace: ${cause}.`;
  getElement("trace").hidden = !trace;
  getElement("show-trace").hidden = Boolean(trace);
  if (trace) {
    drawTimeline(map, trace);
  }
}

function drawTimeline(map, { duration_ms: duration, steps, lanes, path, lines }) {
  const getX = (time) => LABEL_WIDTH + ((WIDTH - LABEL_WIDTH) * time) / Math.max(duration, 0.001);
  const getY = (laneIndex) => (laneIndex + 1.5) * LANE_HEIGHT;
  const createTitle = ([, length, text]) => createShape("title", {}, `${text}: ${length} ms`);
  const drawLane = (laneIndex, label, spans, getClass) => [
    createShape("text", { x: 0, y: getY(laneIndex) + 3 }, label),
    ...spans.map((span) => {
      const [x, y] = [getX(span[0]), getY(laneIndex) - LANE_HEIGHT / 2];
      return createShape("rect", { x, y, width: Math.max(getX(span[0] + span[1]) - x, 0.5), height: LANE_HEIGHT - 2, class: getClass(span[2]) }, createTitle(span));
    }),
  ];
  const findY = (node) => getY(1 + lanes.findIndex((lane) => lane.node === node)) - 1;
  const hasLane = (node) => lanes.some((lane) => lane.node === node);
  const pathShapes = path
    .filter(({ node, peer }) => hasLane(node) && hasLane(peer ?? node))
    .map(({ span, node, peer }) => createShape("line", { x1: getX(span[0]), y1: findY(node), x2: getX(span[0] + span[1]), y2: findY(peer ?? node) }, createTitle(span)));
  const timeline = getElement("timeline");
  timeline.setAttribute("viewBox", `0 0 ${WIDTH} ${getY(lanes.length + 1)}`);
  timeline.replaceChildren(
    createShape("text", { x: LABEL_WIDTH, y: 8 }, "0"),
    createShape("text", { x: WIDTH, y: 8, "text-anchor": "end" }, `${formatNumber(duration)} ms`),
    ...drawLane(0, "steps", steps, () => "step"),
    ...lanes.flatMap((lane, index) => drawLane(index + 1, map.getNodeName(lane.node), lane.spans, getClassName)),
    ...pathShapes,
  );
  const activities = new Set(lanes.flatMap((lane) => lane.spans.map((span) => span[2])));
  const legend = [...activities].map((activity) => createElement("span", { className: getClassName(activity) }, activity));
  getElement("timeline-legend").replaceChildren(...legend, createElement("span", { className: "cut" }, "critical path"));
  getElement("trace-text").textContent = [...steps.map(([, length, text]) => `${length} ms: ${text}`), ...lines].join("\n");
}
