// The view of one batch.

import { createAddressError, fetchJson } from "./api.js";
import { createElement, formatRoute, getRoute, setChildren } from "./dom.js";
import { renderAbsentJob, renderJob, renderJobPage } from "./jobs.js";
import { renderOverview, renderVerdict } from "./overview.js";

const PAGE_SIZE = 12;
const batchSelect = document.getElementById("batch");
const searchInput = document.getElementById("search");
const jobList = document.getElementById("jobs");
/** The shown batch's name, number and overview. */
let shown = null;
/** The first job that the route has listed. It stays in the panel when the list changes. */
let defaultJob;

/** Removes every figure of the shown batch. */
function clearBatch(message) {
  [shown, defaultJob] = [null, undefined];
  for (const { id } of document.querySelectorAll("[data-batch]")) setChildren(id);
  setChildren("projection", message);
}

/**
 * Returns the batch that `route` selects: by default the owner's newest. `batch` is the name, or else
 * the number, of one of the owner's. `number` is that of any owner's, which gets no name here.
 */
function selectBatch(route, batches) {
  const names = batches.map(({ batch_id }) => batch_id);
  const findByNumber = (key) => batches.find(({ number }) => String(number) === key);
  const key = route.batch ?? names[0];
  const batch =
    route.number === undefined
      ? (batches[names.indexOf(key)] ?? findByNumber(key))
      : (findByNumber(route.number) ?? { number: Number(route.number), batch_id: "" });
  const options = names.map((name) => createElement("option", { value: name }, name));
  if (batch?.batch_id === "") {
    options.push(createElement("option", { value: "" }, `another owner's batch ${batch.number}`));
  }
  setChildren("batch", ...options);
  batchSelect.value = batch?.batch_id ?? "";
  if (batch?.number !== shown?.number) clearBatch("Loading…");
  if (!batch) throw createAddressError(`the account has no batch "${key}"`);
  return batch;
}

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

async function loadBatch(route, { batches, currency }, signal) {
  if (batches.length === 0 && route.number === undefined) {
    clearBatch("This account has no batch. Submit one with gerdt batch submit.");
    return Date.now();
  }
  const { batch_id: batch, number } = selectBatch(route, batches);
  const { filter, payment, run, bank, search, sort, page } = route;
  const query = { filter, payment, run, bank, search, sort, page, page_size: PAGE_SIZE };
  const [{ overview, timeMs }, jobPage] = await Promise.all([
    fetchOverview(number, signal),
    fetchJson(`batches/${number}/jobs`, signal, query),
  ]);
  defaultJob ??= jobPage.rows[0]?.index;
  const job = route.job ?? defaultJob;
  const details = await fetchJob(number, job, signal);
  shown = { batch, number, overview };
  renderOverview({ ...route, batch }, overview, currency);
  renderJobPage({ ...route, batch, job }, jobPage);
  if (details === null) renderAbsentJob({ ...route, batch, job }, jobPage);
  else renderJob(details, currency);
  jobList.ariaBusy = false;
  return timeMs;
}

export const batchView = {
  label: "Batch",
  loadView: loadBatch,
  clearView: clearBatch,
  enterRoute(route) {
    defaultJob = undefined;
    searchInput.value = route.search;
    jobList.ariaBusy = true;
    const isShown =
      route.number === undefined
        ? route.batch === shown?.batch
        : Number(route.number) === shown?.number;
    if (shown !== null && isShown) return false;
    batchSelect.value = route.batch;
    return true;
  },
  renderAge(ageS, isStale) {
    if (shown === null) return;
    const { overview } = shown;
    renderVerdict(overview, isStale, overview.now_s - overview.age_s + ageS);
  },
};

batchSelect.addEventListener("change", () => {
  clearBatch("Loading…");
  location.hash = formatRoute({ batch: batchSelect.value });
});
searchInput.addEventListener("input", () => {
  const { batch, number, filter, sort } = getRoute();
  const route = { batch: shown?.batch ?? batch, number, filter, sort, search: searchInput.value };
  location.replace(formatRoute(route));
});
jobList.addEventListener("click", ({ target }) => {
  // In one column the job's panel is below the list.
  if (target.closest("a") && matchMedia("(width < 1000px)").matches) {
    document.getElementById("job").scrollIntoView();
  }
});
