// Element construction, formatting and the route. Strings only ever become text nodes or attributes.

export const FILTER_NAMES = ["filter", "payment", "run", "bank"];
export const BANK_LABELS = {
  unanswered: "no answer from the bank",
  accepted: "accepted by the bank",
  paid: "paid by the bank",
  rejected: "rejected by the bank",
  returned: "returned by the bank",
  cancelled: "cancelled",
  conflict: "in conflict at the bank",
};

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

/** Changes only the nodes below `node` that differ from those below `model`. */
function patchNode(node, model) {
  const models = [...model.childNodes];
  while (node.childNodes.length > models.length) node.lastChild.remove();
  for (const [index, child] of models.entries()) {
    const old = node.childNodes[index];
    if (old === undefined) node.append(child);
    else if (old.cloneNode().isEqualNode(child.cloneNode())) patchNode(old, child);
    else old.replaceWith(child);
  }
}

/** Like `setChildren`, but it keeps the scroll position and the selection of unchanged text. */
export function patchChildren(id, ...children) {
  patchNode(document.getElementById(id), createElement("div", {}, ...children));
}

/** Returns the selection, which the URL's fragment stores. */
export function getRoute() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return { filter: "all", search: "", ...Object.fromEntries(parameters) };
}

export function formatRoute(route) {
  const entries = Object.entries(route).filter(([, value]) => value !== undefined && value !== "");
  return `#${new URLSearchParams(entries)}`;
}

/** Creates a link that lists the jobs of `selection`, which is a `filter`, `payment`, `run` or `bank`. */
export function createFilterLink(route, selection, className, ...children) {
  const target = { filter: "all", ...selection };
  const isCurrent = FILTER_NAMES.every((name) => route[name] === target[name]);
  const href = formatRoute({
    batch: route.batch,
    number: route.number,
    search: route.search,
    sort: route.sort,
    ...target,
  });
  const key = JSON.stringify(selection);
  const attributes = { href, class: className, "aria-current": isCurrent, "data-key": key };
  return createElement("a", attributes, ...children);
}

export function createMutedText(text) {
  return createElement("small", { class: "muted" }, text);
}

export function createLink(route, ...children) {
  const href = formatRoute(route);
  return createElement("a", { href, "data-key": href }, ...children);
}

export function createAccountLink(account) {
  return createLink({ view: "account", account }, account.slice(0, 8));
}

export function createPayoutContent({ payout, limit }) {
  const amount = createElement("b", {}, payout === null ? "–" : formatAmount(payout));
  return [amount, createMutedText(`limit ${formatAmount(limit)}`)];
}

export function createCard(className, label, value, note) {
  const content = [createElement("b", {}, label), createElement("strong", {}, value)];
  return createElement("div", { class: className }, ...content, createMutedText(note));
}

/** Returns a bar of `fraction` of its parent's width. */
export function createBar(className, fraction) {
  const bar = createElement("div", { class: `bar ${className}` });
  bar.style.width = `${100 * fraction || 0}%`;
  return bar;
}

/**
 * Each column is a heading, a function from a row to its cell's content, and optionally a class.
 * On a phone each cell shows its heading.
 */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("p", { class: "muted" }, emptyText);
  const headings = columns.map(([label, , className = ""]) =>
    createElement("th", { class: className }, label),
  );
  const createRow = (row) => {
    const cells = columns.map(([label, getContent, className = ""]) =>
      createElement("td", { class: className, "data-label": label }, ...[getContent(row)].flat()),
    );
    return createElement("tr", {}, ...cells);
  };
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  const body = createElement("tbody", {}, ...rows.map(createRow));
  return createElement("table", { class: "labelled" }, head, body);
}

/** Backticks enclose a command or a disassembled instruction. */
export function formatCode(text) {
  return text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));
}

export const formatLabel = (name) => name.replaceAll("_", " ");
export const formatCount = new Intl.NumberFormat("en").format;
/** Groups the digits of a decimal string. It keeps the currency's decimals, and stays exact above 2^53. */
export const formatAmount = (text) => text.replace(/^\d+/, (units) => formatCount(BigInt(units)));

export function formatTime(unixSeconds) {
  const options = { dateStyle: "medium", timeStyle: "medium", timeZone: "UTC" };
  return `${new Date(unixSeconds * 1000).toLocaleString("en-GB", options)} UTC`;
}

export function formatDuration(seconds) {
  const [wholeS, wholeMin] = [Math.round(seconds), Math.round(seconds / 60)];
  if (wholeS < 120) return `${wholeS} s`;
  return wholeMin < 120 ? `${wholeMin} min` : `${Math.floor(wholeMin / 60)} h ${wholeMin % 60} min`;
}
