// Polling and navigation.

import { createElement, formatRoute, getRoute, setChildren } from "./dom.js";
import { renderJob, renderJobPage } from "./jobs.js";
import { renderNetwork, renderOverview } from "./overview.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 60_000;
const batchSelect = document.getElementById("batch");
const searchInput = document.getElementById("search");
/** Identifies the latest refresh, so that a slower, older one renders nothing. */
let latestRefreshId = 0;

async function fetchJson(path) {
  const response = await fetch(`api/${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function renderError(id, error) {
  setChildren(id, `Cannot refresh, so the figures below may be outdated: ${error.message}`);
}

async function refreshNetwork() {
  await fetchJson("network").then(renderNetwork, (error) => renderError("network-error", error));
}

/** Fetches what `route` selects. The defaults are the newest batch and the first listed job. */
async function fetchBatchView(route) {
  const { batches, currency } = await fetchJson("batches");
  const options = batches.map(({ number, name }) =>
    createElement("option", { value: number }, name),
  );
  setChildren("batch", ...options);
  if (batches.length === 0) return null;
  const batch = Number(route.batch ?? batches[0].number);
  if (!batches.some(({ number }) => number === batch)) {
    throw new Error(`the account has no batch number ${route.batch}`);
  }
  const { filter, search } = route;
  const query = new URLSearchParams({ filter, search, page_index: route.page });
  const [overview, page] = await Promise.all([
    fetchJson(`batches/${batch}`),
    fetchJson(`batches/${batch}/jobs?${query}`),
  ]);
  const job = route.job ?? page.rows[0]?.index;
  const jobPath = `batches/${batch}/jobs/${Number(job)}`;
  const details = job === undefined ? null : await fetchJson(jobPath);
  return { route: { ...route, batch, job }, currency, overview, page, details };
}

function renderBatchView(view) {
  setChildren("batch-error");
  if (view === null) {
    setChildren("projection", "This account has no batch. Submit one with gerdt batch submit.");
    return;
  }
  batchSelect.value = view.route.batch;
  renderOverview(view.route, view.overview, view.currency);
  renderJobPage(view.route, view.page);
  renderJob(view.details, view.currency);
}

async function refreshBatch() {
  const refreshId = ++latestRefreshId;
  const route = getRoute();
  searchInput.value = route.search;
  try {
    const view = await fetchBatchView(route);
    if (refreshId === latestRefreshId) renderBatchView(view);
  } catch (error) {
    if (refreshId === latestRefreshId) renderError("batch-error", error);
  }
}

async function startPolling(refreshView) {
  if (!document.hidden) await refreshView();
  setTimeout(startPolling, POLL_INTERVAL_MS, refreshView);
}

batchSelect.addEventListener("change", () => {
  location.hash = formatRoute({ batch: batchSelect.value });
});
searchInput.addEventListener("input", () => {
  const { filter } = getRoute();
  location.replace(formatRoute({ batch: batchSelect.value, filter, search: searchInput.value }));
});
addEventListener("hashchange", refreshBatch);
startPolling(refreshNetwork);
startPolling(refreshBatch);
