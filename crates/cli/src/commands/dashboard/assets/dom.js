// Element construction, formatting and the route. Strings only ever become text nodes or attributes.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return populateElement(element, attributes, children);
}

export function createBadge(className, text, title = "") {
  return createElement("span", { class: `badge ${className}`, title }, text);
}

/** Replaces the children of element `id` if they differ, and keeps the focus on its link. */
export function setChildren(id, ...children) {
  const parent = document.getElementById(id);
  const replacement = populateElement(parent.cloneNode(), {}, children);
  if (replacement.isEqualNode(parent)) return;
  const focusIndex = [...parent.querySelectorAll("a")].indexOf(document.activeElement);
  parent.replaceChildren(...replacement.childNodes);
  parent.querySelectorAll("a")[focusIndex]?.focus({ preventScroll: true });
}

/** Returns the selection, which the URL's fragment stores. */
export function getRoute() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return { filter: "all", search: "", page: 0, ...Object.fromEntries(parameters) };
}

export function formatRoute(route) {
  return `#${new URLSearchParams(route)}`;
}

export function createFilterLink(route, filter, ...children) {
  const href = formatRoute({ batch: route.batch, search: route.search, filter });
  const attributes = { href, class: filter, "aria-current": route.filter === filter };
  return createElement("a", attributes, ...children);
}

export const formatCount = new Intl.NumberFormat("en").format;
/** Groups the digits of a decimal string. It keeps the currency's decimals, and stays exact above 2^53. */
export const formatAmount = (text) => text.replace(/^\d+/, (units) => formatCount(BigInt(units)));

export function formatTime(unixSeconds) {
  const options = { dateStyle: "medium", timeStyle: "short", timeZone: "UTC" };
  return `${new Date(unixSeconds * 1000).toLocaleString("en-GB", options)} UTC`;
}
