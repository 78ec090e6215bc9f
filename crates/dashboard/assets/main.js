// Polling and navigation.
//
// A view has a `label`, `clearView(message)`, and `loadView(route, batchList, signal)`, which returns
// the `Date.now()` at which its figures were true. Its optional `enterRoute(route)` returns whether
// the shown figures belong to another subject.

import { accountView } from "./account.js";
import { fetchJson } from "./api.js";
import { batchView } from "./batch.js";
import {
  createBadge,
  createElement,
  createLink,
  formatDuration,
  getRoute,
  setChildren,
} from "./dom.js";
import { renderNetwork } from "./network.js";
import { nightsView } from "./nights.js";
import { searchView } from "./search.js";

const POLL_INTERVAL_MS = 2000;
const MAX_FRESH_AGE_S = 10;
const VIEWS = new Map([
  ["batch", batchView],
  ["nights", nightsView],
  ["search", searchView],
  ["account", accountView],
]);
let view = batchView;
/** When the shown figures were true, or null if there are none. */
let dataTimeMs = null;
let viewPolling = new AbortController();

function formatRefreshError(error) {
  return `Cannot refresh, so the figures below may be outdated: ${error.message}`;
}

async function refreshNetwork(signal) {
  try {
    renderNetwork(await fetchJson("network", signal));
  } catch (error) {
    setChildren("network-error", `Cannot read the network's state: ${error.message}`);
    setChildren("quorum", createBadge("warning", "unknown"));
    setChildren("validator-summary", "health unknown");
    setChildren("validators");
  }
}

function renderAge() {
  if (dataTimeMs === null) return setChildren("age");
  const ageS = Math.max(0, Math.round((Date.now() - dataTimeMs) / 1000));
  const isStale = ageS > MAX_FRESH_AGE_S;
  setChildren("age", createBadge(isStale ? "error" : "", `data ${formatDuration(ageS)} old`));
  view.renderAge?.(ageS, isStale);
}

function clearView(message) {
  dataTimeMs = null;
  view.clearView(message);
  renderAge();
}

/** Shows the view `name`. Returns whether another one was shown. */
function showView(name) {
  const previous = view;
  view = VIEWS.get(name) ?? batchView;
  for (const element of document.querySelectorAll("[data-view]")) {
    element.hidden = VIEWS.get(element.dataset.view) !== view;
  }
  const links = [...VIEWS].map(([name, entry]) => {
    const link = createLink({ view: name }, entry.label);
    link.ariaCurrent = entry === view;
    return link;
  });
  setChildren("views", ...links);
  return view !== previous;
}

async function refreshView(signal) {
  try {
    const [route, batchList] = [getRoute(), await fetchJson("batches", signal)];
    // An account without a batch starts on its own page.
    const defaultName =
      batchList.batches.length > 0 || route.batch || route.number ? "batch" : "account";
    if (showView(route.view ?? defaultName)) clearView("Loading…");
    dataTimeMs = await view.loadView(route, batchList, signal);
    renderAge();
    setChildren("batch-error");
  } catch (error) {
    if (signal.aborted) return;
    if (error.status < 500) {
      clearView("");
      const link = createElement("a", { href: "#", "data-key": "newest" }, "Show the newest batch");
      setChildren("batch-error", `This address is invalid: ${error.message}. `, link);
    } else if (dataTimeMs === null && error.name === "TimeoutError") {
      setChildren("batch-error", "No reply within a minute. A large batch can take several.");
    } else if (dataTimeMs === null) {
      clearView("");
      setChildren("batch-error", `Cannot load the page: ${error.message}`);
    } else {
      setChildren("batch-error", formatRefreshError(error));
    }
  }
}

async function startPolling(refreshFigures, signal) {
  if (signal.aborted) return;
  if (!document.hidden) await refreshFigures(signal);
  setTimeout(startPolling, POLL_INTERVAL_MS, refreshFigures, signal);
}

/** Cancels the requests for the previous route, and hides its figures if the new one has others. */
function followRoute() {
  const route = getRoute();
  viewPolling.abort();
  viewPolling = new AbortController();
  const isOtherView = showView(route.view);
  if ((view.enterRoute?.(route) ?? true) || isOtherView) clearView("Loading…");
  startPolling(refreshView, viewPolling.signal);
}

addEventListener("hashchange", followRoute);
setInterval(renderAge, 1000);
startPolling(refreshNetwork, new AbortController().signal);
followRoute();
