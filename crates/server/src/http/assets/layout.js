// Places the nodes so that distances on the map approximate hop counts.
//
// Stress is minimized by stochastic gradient descent over node pairs. The random numbers are
// seeded, so every node's dashboard shows the same map.

const ITERATION_COUNT = 30;
const MAX_PAIRS_PER_ITERATION = 400_000;
const FINAL_STEP_SIZE = 0.05;

/** Returns a function that draws numbers in [0, 1) from a linear congruential generator. */
function createRandom() {
  const state = new Uint32Array([1]);
  return () => {
    state[0] = Math.imul(state[0], 1664525) + 1013904223;
    return state[0] / 2 ** 32;
  };
}

function computeHopCounts(neighbours, source) {
  const hopCounts = new Int16Array(neighbours.length).fill(-1);
  hopCounts[source] = 0;
  const queue = [source];
  for (const node of queue) {
    for (const neighbour of neighbours[node]) {
      if (hopCounts[neighbour] < 0) {
        hopCounts[neighbour] = hopCounts[node] + 1;
        queue.push(neighbour);
      }
    }
  }
  return hopCounts;
}

function moveTowardDistance(first, second, distance, stepSize) {
  const deltaX = first.x - second.x;
  const deltaY = first.y - second.y;
  const length = Math.sqrt(deltaX * deltaX + deltaY * deltaY) || 1;
  const share = (Math.min(1, stepSize / (distance * distance)) * (length - distance)) / (2 * length);
  first.x -= share * deltaX;
  first.y -= share * deltaY;
  second.x += share * deltaX;
  second.y += share * deltaY;
}

/** Centres the points and rotates their principal axis onto the horizontal. */
function alignPoints(points) {
  const computeMean = (getValue) => points.reduce((sum, point) => sum + getValue(point), 0) / points.length;
  const [meanX, meanY] = [computeMean(({ x }) => x), computeMean(({ y }) => y)];
  const covariance = computeMean(({ x, y }) => (x - meanX) * (y - meanY));
  const varianceDifference = computeMean(({ x, y }) => (x - meanX) ** 2 - (y - meanY) ** 2);
  const angle = Math.atan2(2 * covariance, varianceDifference) / 2;
  const transform = new DOMMatrix().rotate((-angle * 180) / Math.PI).translate(-meanX, -meanY);
  return points.map((point) => transform.transformPoint(point));
}

/** Returns a point for each node of a connected graph, in units of one hop. */
export function computeLayout(nodeCount, edges) {
  const neighbours = Array.from({ length: nodeCount }, () => []);
  for (const [source, target] of edges) {
    neighbours[source].push(target);
    neighbours[target].push(source);
  }
  const hopCounts = neighbours.map((_, source) => computeHopCounts(neighbours, source));
  const drawRandom = createRandom();
  const points = neighbours.map(() => ({ x: drawRandom(), y: drawRandom() }));
  const initialStepSize = (1 + Math.max(...hopCounts[0])) ** 2;
  const pairCount = Math.min(MAX_PAIRS_PER_ITERATION, 4 * nodeCount ** 2);
  for (let iteration = 0; iteration <= ITERATION_COUNT; iteration++) {
    const stepSize = initialStepSize * (FINAL_STEP_SIZE / initialStepSize) ** (iteration / ITERATION_COUNT);
    for (let pairIndex = 0; pairIndex < pairCount; pairIndex++) {
      const first = Math.floor(drawRandom() * nodeCount);
      const second = Math.floor(drawRandom() * nodeCount);
      moveTowardDistance(points[first], points[second], hopCounts[first][second], stepSize);
    }
  }
  return alignPoints(points);
}
