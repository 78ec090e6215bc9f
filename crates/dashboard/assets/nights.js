// Batches side by side: time, disputes and money.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createBar,
  createElement,
  createLink,
  createMutedText,
  createTable,
  formatAmount,
  formatCount,
  formatDuration,
  setChildren,
} from "./dom.js";

const PAGE_SIZE = 14;
/** By batch number, the latest summary. Each is shown as soon as it arrives. */
const summaries = new Map();

function getDurationS({ created_s, finished_s }) {
  return finished_s === null ? 0 : finished_s - created_s;
}

function describeState({ state, finished_s, cutoff_s, late, failed_count, unverified }) {
  if (state === "running" && cutoff_s !== null && Date.now() / 1000 > cutoff_s) {
    return createBadge("error", "cut-off missed");
  }
  if (state !== "settled") return createBadge(state === "running" ? state : "warning", state);
  if (finished_s === null) return createBadge("", state);
  // This view reads no payments, so only the batch's page can be green.
  const className = failed_count + unverified.count > 0 ? "warning" : "";
  const isLate = late.count > 0;
  const margin = `${formatDuration(Math.abs(cutoff_s - finished_s))} ${isLate ? "after" : "before"}`;
  const badge = createBadge(...(isLate ? ["error", "settled late"] : [className, "jobs settled"]));
  return [badge, createMutedText(`${margin} the cut-off`)];
}

function describeJobs(summary) {
  const counts = {
    unsettled: summary.unsettled_count,
    unverified: summary.unverified.count,
    failed: summary.failed_count,
    aborted: summary.aborted_count,
  };
  const notes = Object.entries(counts)
    .filter(([, count]) => count > 0)
    .map(([label, count]) => createMutedText(`${formatCount(count)} ${label}`));
  return [formatCount(summary.job_count), ...notes];
}

function renderNights(batches, page, pageCount, currency) {
  const loaded = batches.map(({ number }) => summaries.get(number)).filter(Boolean);
  const createScaledBar = (className, getValue, summary) =>
    createBar(className, getValue(summary) / Math.max(...loaded.map(getValue)));
  const describeTime = (summary) =>
    summary.finished_s === null
      ? "–"
      : [formatDuration(getDurationS(summary)), createScaledBar("running", getDurationS, summary)];
  const describeDisputes = (summary) => [
    formatCount(summary.disputed_count),
    createScaledBar("disputed", (row) => row.disputed_count, summary),
  ];
  const describeFraud = ({ batch_id, fraud }) =>
    fraud.count === 0
      ? "0"
      : [
          createLink({ batch: batch_id, filter: "fraud" }, formatCount(fraud.count)),
          createMutedText(`on jobs paying ${formatAmount(fraud.value)}`),
        ];
  const describePayouts = (summary) => [
    createElement("b", {}, formatAmount(summary.verified.value)),
    createScaledBar("final", (row) => Number(row.verified.value), summary),
  ];
  const columns = [
    ["Night", ({ night }) => night ?? "–"],
    ["State", describeState],
    ["Jobs", describeJobs, "number"],
    ["Time to settle", describeTime, "number"],
    ["Disputed", describeDisputes, "number"],
    ["Proven fraud", describeFraud, "number"],
    [`Limits, ${currency}`, ({ total_limit }) => formatAmount(total_limit), "number"],
    [`Verified payouts, ${currency}`, describePayouts, "number"],
  ].map(([label, describe, className]) => [
    label,
    ({ number }) => (summaries.has(number) ? describe(summaries.get(number)) : "…"),
    className,
  ]);
  const nameColumn = ["Batch", ({ batch_id }) => createLink({ batch: batch_id }, batch_id)];
  const links = Object.entries({ Newer: page - 1, Older: page + 1 })
    .filter(([, page]) => page >= 0 && page < pageCount)
    .map(([label, page]) => createLink({ view: "nights", page }, label));
  setChildren(
    "nights",
    createElement("h2", {}, "Nights side by side"),
    createTable([nameColumn, ...columns], batches, "This account has no batch."),
    createElement("nav", { class: "toolbar", "aria-label": "Pages" }, ...links),
  );
}

async function loadNights(route, { batches, currency }, signal) {
  const [timeMs, pageCount] = [Date.now(), Math.ceil(batches.length / PAGE_SIZE)];
  const page = Math.max(0, Math.min(parseInt(route.page) || 0, pageCount - 1));
  const rows = batches.slice(page * PAGE_SIZE, (page + 1) * PAGE_SIZE);
  renderNights(rows, page, pageCount, currency);
  for (const { number } of rows) {
    summaries.set(number, await fetchJson(`batches/${number}/summary`, signal));
    renderNights(rows, page, pageCount, currency);
  }
  return timeMs;
}

export const nightsView = {
  label: "Nights",
  loadView: loadNights,
  clearView(message) {
    summaries.clear();
    setChildren("nights", message);
  },
};
