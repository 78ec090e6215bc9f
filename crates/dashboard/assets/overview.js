// Totals by status and payment state, the projected finish and validator health.

import {
  createBadge,
  createElement,
  createFilterLink,
  createMutedText,
  createSvgElement,
  formatAmount,
  formatCount,
  formatTime,
  setChildren,
} from "./dom.js";

const VALUE_LABELS = {
  queued: "limits",
  leased: "limits",
  claimed: "limits",
  disputed: "limits",
  unverified: "unchecked",
  final: "payouts",
  failed: "limits",
  aborted: "limits",
};
const PAYMENT_STATES = [
  "payable",
  "unexported",
  "exported",
  "held",
  "unverified",
  "duplicate",
  "ambiguous",
  "superseded",
  "over_limit",
  "overpaid",
  "failed",
  "no_payout",
  "aborted",
];
const VERDICT_BADGES = {
  settled: ["ok", "settled"],
  settled_late: ["error", "settled late"],
  blocked: ["error", "blocked"],
  untimed: ["", "no certified times"],
  on_time: ["ok", "on time"],
  at_risk: ["error", "at risk"],
  missed: ["error", "cut-off missed"],
  incomplete: ["error", "incomplete"],
  export_overdue: ["error", "not exported by the cut-off"],
  awaits_export: ["warning", "awaits export"],
  payments_held: ["warning", "payments held"],
  jobs_failed: ["warning", "jobs failed"],
  unknown: ["warning", "no estimate yet"],
  checking: ["warning", "checking payments"],
  stale: ["warning", "unknown"],
};
/** A longer time without a new block is no longer shown as progress. */
const MAX_BLOCK_DELAY_S = 2;
const CHART = { top: 16, bottom: 182 };
/** A cut-off beyond this multiple of the batch's duration would flatten the chart. */
const MAX_CHART_SPAN_FACTOR = 4;

export function renderOverview(route, overview, currency) {
  const formatValue = (value) => `${formatAmount(value)} ${currency}`;
  const labels = Object.entries(VALUE_LABELS).filter(
    ([status]) => status !== "aborted" || overview.totals.aborted,
  );
  const cards = labels.map(([status, label]) => {
    const { count, value } = overview.totals[status] ?? { count: 0, value: "0" };
    return createFilterLink(
      route,
      { filter: status },
      status,
      createElement("b", {}, status),
      createElement("strong", {}, formatCount(count)),
      createMutedText(`${formatValue(value)} ${label}`),
    );
  });
  setChildren("totals", ...cards);

  const filters = [
    ["all", "All", overview.job_count],
    ["blocking", "Blocking", overview.blocking_count],
    ["fraud", "Proven fraud", overview.fraud_count],
  ].map(([filter, label, count]) =>
    createFilterLink(route, { filter }, filter, `${label} ${formatCount(count)}`),
  );
  setChildren("filters", ...filters);
  renderPayments(route, overview, formatValue);
  renderProjection(overview, formatValue);
  renderChart(overview.projection, overview.settled_count + overview.unsettled_count);
}

function renderPayments(route, { payments, runs }, formatValue) {
  const createRow = (selection, className, label, { count, value }) =>
    createFilterLink(
      route,
      selection,
      className,
      createElement("b", {}, label),
      createElement("span", { class: "number" }, formatCount(count)),
      createElement("span", { class: "number" }, formatValue(value)),
    );
  const runRows = Object.entries(runs).map(([run, total]) =>
    createRow({ run }, "run", `run ${run}`, total),
  );
  const rows = PAYMENT_STATES.filter((state) => payments[state]).flatMap((payment) => {
    const row = createRow({ payment }, payment, payment.replace("_", " "), payments[payment]);
    return payment === "exported" ? [row, ...runRows] : [row];
  });
  setChildren("payments", ...(rows.length > 0 ? rows : [createMutedText("No job is settled.")]));
}

function renderProjection(overview, formatValue) {
  const { projection, job_count, settled_count, unsettled_count, blockers } = overview;
  const { finish_s, cutoff_s, late, overdue } = projection;
  const parts = [`${formatCount(settled_count)} of ${formatCount(job_count)} settled`];
  const { aborted, failed } = overview.totals;
  if (aborted) parts.push(`${formatCount(aborted.count)} aborted`);
  if (finish_s !== null) {
    parts.push(`${unsettled_count > 0 ? "finish about" : "finished"} ${formatTime(finish_s)}`);
  }
  if (cutoff_s !== null) parts.push(`cut-off ${formatTime(cutoff_s)}`);
  if (overview.retry_of !== null) parts.push(`retry of ${overview.retry_of}`);
  const problems = [...blockers];
  const unpaidTotals = { "are overdue": overdue, "were aborted": aborted, failed };
  for (const [outcome, total] of Object.entries(unpaidTotals)) {
    if (!total?.count) continue;
    problems.push(
      `${formatCount(total.count)} job(s) with limits of ${formatValue(total.value)} ${outcome}.`,
    );
  }
  if (overview.cancelled_limit !== null) {
    problems.push(
      `The batch was cancelled: jobs with limits of ${formatValue(overview.cancelled_limit)} never ran.`,
    );
  }
  const { payable } = overview.payments;
  if (payable && unsettled_count === 0) {
    problems.push(
      `${formatCount(payable.count)} job(s) paying ${formatValue(payable.value)} are not exported.`,
    );
  }
  if (late.count > 0) {
    problems.push(
      `${formatCount(late.count)} job(s) paying ${formatValue(late.value)} settled after the cut-off.`,
    );
  }
  setChildren("projection", parts.join(" · "));
  setChildren("blockers", ...problems.map((text) => createElement("li", {}, text)));
}

/** Stale data proves nothing about jobs that were unsettled, so it cannot keep them on time. */
export function renderVerdict({ projection, unsettled_count }, isStale, nowS) {
  let { verdict } = projection;
  if (isStale && unsettled_count > 0 && projection.cutoff_s !== null) {
    if (nowS > projection.cutoff_s) verdict = "missed";
    else if (VERDICT_BADGES[verdict][0] !== "error") verdict = "stale";
  }
  setChildren("verdict", createBadge(...VERDICT_BADGES[verdict]));
}

function renderChart({ history, finish_s, cutoff_s }, jobCount) {
  if (history.length === 0) return setChildren("chart");
  const { top, bottom } = CHART;
  const width = document.getElementById("chart").clientWidth;
  const [start] = history[0];
  const latest = history.at(-1);
  const duration = Math.max((finish_s ?? latest[0]) - start, 1);
  const hasCutoff = cutoff_s >= start && cutoff_s - start < MAX_CHART_SPAN_FACTOR * duration;
  const span = hasCutoff ? Math.max(duration, cutoff_s - start) : duration;
  const scaleTime = (time) => 1 + ((time - start) / span) * (width - 2);
  const scaleCount = (count) => bottom - (count / Math.max(jobCount, 1)) * (bottom - top);
  const createShape = (tag, className, samples) => {
    const points = samples.map(([time, count]) => [scaleTime(time), scaleCount(count)]).join(" ");
    return createSvgElement(tag, { class: className, points });
  };
  const createLabel = (time, y, text) => {
    const x = scaleTime(time);
    return createSvgElement("text", { x, y, "text-anchor": x < width / 2 ? "start" : "end" }, text);
  };
  // A slope would show jobs settling between two blocks, for example during an outage.
  const steps = history.flatMap((sample, index) => [
    [sample[0], history[index - 1]?.[1] ?? 0],
    sample,
  ]);
  const shapes = [
    createShape("polygon", "", [...steps, [latest[0], 0]]),
    createShape("polyline", "ok", steps),
    createLabel(start, bottom + 15, formatTime(start)),
    createLabel(start + span, bottom + 15, formatTime(start + span)),
  ];
  if (finish_s !== null) {
    shapes.push(createShape("polyline", "projected", [latest, [finish_s, jobCount]]));
  }
  if (hasCutoff) {
    const samples = [0, jobCount].map((count) => [cutoff_s, count]);
    shapes.push(createShape("polyline", "error", samples));
    shapes.push(createLabel(cutoff_s, top - 5, "cut-off"));
  }
  setChildren("chart", ...shapes);
}

function classifyValidator({ height, is_voting, error }) {
  if (height === null) return { rank: 0, className: "error", suffix: ": no proof" };
  if (error !== null) return { rank: 1, className: "warning", suffix: ": behind" };
  if (!is_voting) return { rank: 1, className: "warning", suffix: ": not voting" };
  return { rank: 2, className: "ok", suffix: "" };
}

export function renderNetwork(network) {
  const { chain_name, height, has_quorum, quorum_count, block_interval_s } = network;
  const validators = network.validators
    .map((validator) => ({ ...validator, ...classifyValidator(validator) }))
    .toSorted((left, right) => left.rank - right.rank);
  const badges = validators.map((validator) => {
    const title = validator.error ?? `proves height ${formatCount(validator.height)}`;
    return createBadge(validator.className, validator.name + validator.suffix, title);
  });
  const healthyCount = validators.filter(({ className }) => className === "ok").length;
  const reachableCount = validators.filter(({ height }) => height !== null).length;
  // Without a quorum an intact validator stops voting too, so its health is unknown.
  const state = healthyCount === reachableCount ? "healthy" : "reachable";
  const parts = [`${reachableCount} of ${validators.length} ${state}`, `quorum ${quorum_count}`];
  if (has_quorum && block_interval_s) parts.push(`${block_interval_s.toFixed(2)} s per block`);
  setChildren("validators", ...badges);
  setChildren("validator-summary", parts.join(" · "));
  setChildren("chain", `${chain_name} · verified at height ${formatCount(height)}`);
  const progress =
    network.outage_s > MAX_BLOCK_DELAY_S ? ["warning", "awaiting a block"] : ["ok", "finalizing"];
  setChildren("quorum", createBadge(...(has_quorum ? progress : ["error", "no quorum"])));
  setChildren("network-error", has_quorum ? "" : "No quorum: no block is proven to become final.");
}
