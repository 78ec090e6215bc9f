// Polling and navigation.

import { createBadge, createElement, formatRoute, getRoute, setChildren } from "./dom.js";
import { renderAbsentJob, renderJob, renderJobPage } from "./jobs.js";
import { renderNetwork, renderOverview, renderVerdict } from "./overview.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 60_000;
const MAX_FRESH_AGE_S = 10;
const batchSelect = document.getElementById("batch");
const searchInput = document.getElementById("search");
const jobList = document.getElementById("jobs");
/** The shown batch's name and overview, and the `Date.now()` at which its figures were true. */
let shown = null;
let batchPolling = new AbortController();

async function fetchJson(path, signal) {
  const signals = [signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)];
  const response = await fetch(`api/${path}`, { signal: AbortSignal.any(signals) });
  if (response.ok) return response.json();
  throw Object.assign(new Error(await response.text()), { status: response.status });
}

function formatRefreshError(error) {
  return `Cannot refresh, so the figures below may be outdated: ${error.message}`;
}

async function refreshNetwork(signal) {
  try {
    renderNetwork(await fetchJson("network", signal));
  } catch (error) {
    setChildren("network-error", formatRefreshError(error));
    setChildren("quorum", createBadge("warning", "unknown"));
  }
}

function renderAge() {
  if (shown === null) return setChildren("age");
  const age = Math.max(0, Math.round((Date.now() - shown.timeMs) / 1000));
  const text = `data ${age < 120 ? `${age} s` : `${Math.floor(age / 60)} min`} old`;
  setChildren("age", createBadge(age > MAX_FRESH_AGE_S ? "error" : "", text));
  const { overview } = shown;
  renderVerdict(overview, age > MAX_FRESH_AGE_S, overview.now_s - overview.age_s + age);
}

/** Removes every figure of the shown batch. */
function clearBatch(message) {
  shown = null;
  for (const { id } of document.querySelectorAll("[data-batch]")) setChildren(id);
  setChildren("projection", message);
  renderAge();
}

/** Returns the batch that `route` selects by name, or else by number, by default the newest. */
function selectBatch(route, batches) {
  const options = batches.map(({ name }) => createElement("option", { value: name }, name));
  setChildren("batch", ...options);
  const key = route.batch ?? batches[0].name;
  const batch =
    batches.find(({ name }) => name === key) ??
    batches.find(({ number }) => String(number) === key);
  batchSelect.value = batch?.name ?? "";
  if (batch?.name !== shown?.batch) clearBatch("Loading…");
  if (!batch) throw Object.assign(new Error(`the account has no batch "${key}"`), { status: 404 });
  return batch;
}

/** The default job is the first listed one. */
async function fetchJob(batch, job, signal) {
  if (job === undefined) return null;
  try {
    return await fetchJson(`batches/${batch}/jobs/${Number(job)}`, signal);
  } catch (error) {
    if (error.status < 500) return null;
    throw error;
  }
}

async function fetchOverview(number, signal) {
  const overview = await fetchJson(`batches/${number}`, signal);
  return { overview, timeMs: Date.now() - overview.age_s * 1000 };
}

async function loadBatch(route, signal) {
  const { batches, currency } = await fetchJson("batches", signal);
  if (batches.length === 0) {
    return clearBatch("This account has no batch. Submit one with gerdt batch submit.");
  }
  const { name: batch, number } = selectBatch(route, batches);
  const [{ overview, timeMs }, page] = await Promise.all([
    fetchOverview(number, signal),
    fetchJson(`batches/${number}/jobs?${new URLSearchParams(route)}`, signal),
  ]);
  const job = route.job ?? page.rows[0]?.index;
  const details = await fetchJob(number, job, signal);
  shown = { batch, overview, timeMs };
  renderOverview({ ...route, batch }, overview, currency);
  renderJobPage({ ...route, batch, job }, page);
  if (details === null) renderAbsentJob({ ...route, batch, job }, page);
  else renderJob(details, currency);
  renderAge();
  jobList.ariaBusy = false;
}

async function refreshBatch(signal) {
  try {
    await loadBatch(getRoute(), signal);
    setChildren("batch-error");
  } catch (error) {
    if (signal.aborted) return;
    if (error.status < 500) {
      clearBatch("");
      const link = createElement("a", { href: "#", "data-key": "newest" }, "Show the newest batch");
      setChildren("batch-error", `This address is invalid: ${error.message}. `, link);
    } else if (shown === null && error.name === "TimeoutError") {
      setChildren("batch-error", "No reply within a minute. A large batch can take several.");
    } else if (shown === null) {
      clearBatch("");
      setChildren("batch-error", `Cannot load the batch: ${error.message}`);
    } else {
      setChildren("batch-error", formatRefreshError(error));
    }
  }
}

async function startPolling(refreshView, signal) {
  if (signal.aborted) return;
  if (!document.hidden) await refreshView(signal);
  setTimeout(startPolling, POLL_INTERVAL_MS, refreshView, signal);
}

/** Cancels the requests for the previous route, and hides its batch if the new one differs. */
function followRoute() {
  const route = getRoute();
  batchPolling.abort();
  batchPolling = new AbortController();
  searchInput.value = route.search;
  jobList.ariaBusy = true;
  if (shown === null || route.batch !== shown.batch) {
    clearBatch("Loading…");
    batchSelect.value = route.batch;
  }
  startPolling(refreshBatch, batchPolling.signal);
}

batchSelect.addEventListener("change", () => {
  clearBatch("Loading…");
  location.hash = formatRoute({ batch: batchSelect.value });
});
searchInput.addEventListener("input", () => {
  const { job: _job, page: _page, payment: _payment, run: _run, ...route } = getRoute();
  const batch = shown?.batch ?? route.batch;
  location.replace(formatRoute({ ...route, batch, search: searchInput.value }));
});
jobList.addEventListener("click", ({ target }) => {
  // In one column the job's panel is below the list.
  if (target.closest("a") && matchMedia("(width < 1000px)").matches) {
    document.getElementById("job").scrollIntoView();
  }
});
addEventListener("hashchange", followRoute);
setInterval(renderAge, 1000);
startPolling(refreshNetwork, new AbortController().signal);
followRoute();
