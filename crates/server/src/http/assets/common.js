// Text from a node enters the page only as text nodes.

const REQUEST_TIMEOUT_MS = 15_000;

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => Math.round(value).toLocaleString("en");
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${Math.round(count) === 1 ? "" : "s"}`;

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export async function fetchJson(path) {
  // `fetch` rejects a URL with a password, which a relative one would inherit from the page.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? `the node has not answered for ${REQUEST_TIMEOUT_MS / 1000} s` : "the node is unreachable");
  });
  if (!response.ok) {
    throw new Error(`${path} returned status ${response.status}`);
  }
  return response.json();
}

export function showConnectionError(error) {
  getElement("connection-error").textContent = `This page is out of date: ${error.message}`;
}
