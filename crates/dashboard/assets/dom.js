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

/**
 * Replaces the children of element `id` if they differ. The focus stays on the link with the same
 * `data-key`. If that is gone, it moves to the parent and never to another link.
 */
export function setChildren(id, ...children) {
  const parent = document.getElementById(id);
  const replacement = populateElement(parent.cloneNode(), {}, children);
  if (replacement.isEqualNode(parent)) return;
  const focusKey = parent.contains(document.activeElement) && document.activeElement.dataset.key;
  parent.replaceChildren(...replacement.childNodes);
  if (!focusKey) return;
  const link = [...parent.querySelectorAll("a[href]")].find(
    (link) => link.dataset.key === focusKey,
  );
  (link ?? parent).focus({ preventScroll: true });
}

/** Returns the selection, which the URL's fragment stores. */
export function getRoute() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return { filter: "all", search: "", page: 0, ...Object.fromEntries(parameters) };
}

export function formatRoute(route) {
  const entries = Object.entries(route).filter(([, value]) => value !== undefined && value !== "");
  return `#${new URLSearchParams(entries)}`;
}

/** Creates a link that lists the jobs of `selection`, which is one `filter`, `payment` or `run`. */
export function createFilterLink(route, selection, className, ...children) {
  const target = { filter: "all", ...selection };
  const isCurrent = ["filter", "payment", "run"].every((name) => route[name] === target[name]);
  const href = formatRoute({ batch: route.batch, search: route.search, ...target });
  const key = JSON.stringify(selection);
  const attributes = { href, class: className, "aria-current": isCurrent, "data-key": key };
  return createElement("a", attributes, ...children);
}

export function createMutedText(text) {
  return createElement("small", { class: "muted" }, text);
}

export const formatCount = new Intl.NumberFormat("en").format;
/** Groups the digits of a decimal string. It keeps the currency's decimals, and stays exact above 2^53. */
export const formatAmount = (text) => text.replace(/^\d+/, (units) => formatCount(BigInt(units)));

export function formatTime(unixSeconds) {
  const options = { dateStyle: "medium", timeStyle: "medium", timeZone: "UTC" };
  return `${new Date(unixSeconds * 1000).toLocaleString("en-GB", options)} UTC`;
}
