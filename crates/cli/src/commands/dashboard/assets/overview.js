// Totals by status, the projected finish and validator health.

import {
  createBadge,
  createElement,
  createFilterLink,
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
  final: "payouts",
  failed: "payouts",
};
const VERDICT_BADGES = {
  settled: ["ok", "settled"],
  on_time: ["ok", "on time"],
  at_risk: ["error", "at risk"],
  missed: ["error", "cut-off missed"],
  unknown: ["warning", "no estimate yet"],
};
const CHART = { width: 760, top: 16, bottom: 112 };
/** A cut-off beyond this multiple of the batch's duration would flatten the chart. */
const MAX_CHART_SPAN_FACTOR = 4;

export function renderOverview(route, overview, currency) {
  const cards = Object.entries(VALUE_LABELS).map(([status, label]) => {
    const { count, value } = overview.totals[status] ?? { count: 0, value: "0" };
    return createFilterLink(
      route,
      status,
      createElement("b", {}, status),
      createElement("strong", {}, formatCount(count)),
      createElement("small", { class: "muted" }, `${formatAmount(value)} ${currency} ${label}`),
    );
  });
  setChildren("totals", ...cards);

  const [, settledCount] = overview.projection.history.at(-1);
  const filters = [
    ["all", "All", overview.job_count],
    ["unsettled", "Blocking", overview.job_count - settledCount],
    ["fraud", "Proven fraud", overview.fraud_count],
    ["unverified", "Unverified", overview.unverified_count],
  ].map(([name, label, count]) => createFilterLink(route, name, `${label} ${formatCount(count)}`));
  setChildren("filters", ...filters);
  renderProjection(overview, settledCount);
  renderChart(overview.projection, overview.job_count);
}

function renderProjection({ projection, job_count, added_count }, settledCount) {
  const parts = [`${formatCount(settledCount)} of ${formatCount(job_count)} settled`];
  if (added_count < job_count) parts.push(`only ${formatCount(added_count)} submitted`);
  if (projection.finish_s !== null) parts.push(`finish about ${formatTime(projection.finish_s)}`);
  parts.push(`cut-off ${formatTime(projection.cutoff_s)}`);
  setChildren("projection", parts.join(" · "));
  setChildren("verdict", createBadge(...VERDICT_BADGES[projection.verdict]));
}

function renderChart({ history, finish_s, cutoff_s }, jobCount) {
  const { width, top, bottom } = CHART;
  const [start] = history[0];
  const latest = history.at(-1);
  const duration = Math.max((finish_s ?? latest[0]) - start, 1);
  const hasCutoff = cutoff_s - start < MAX_CHART_SPAN_FACTOR * duration;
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
  const shapes = [
    createShape("polygon", "", [[start, 0], ...history, [latest[0], 0]]),
    createShape("polyline", "ok", history),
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
  const parts = [`${healthyCount} of ${validators.length} healthy`, `quorum ${quorum_count}`];
  if (has_quorum) parts.push(`${block_interval_s.toFixed(2)} s per block`);
  setChildren("validators", ...badges);
  setChildren("validator-summary", parts.join(" · "));
  setChildren("chain", `${chain_name} · verified at height ${formatCount(height)}`);
  const badge = has_quorum ? createBadge("ok", "finalizing") : createBadge("error", "no quorum");
  setChildren("quorum", badge);
  setChildren("network-error", has_quorum ? "" : "No quorum: no block is proven to become final.");
}
