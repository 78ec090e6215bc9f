// Totals by status and payment state, the blockers and the projected finish.

import {
  BANK_LABELS,
  createAccountLink,
  createBadge,
  createElement,
  createFilterLink,
  createMutedText,
  createSvgElement,
  formatAmount,
  formatCode,
  formatCount,
  formatLabel,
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
  "unsettled",
];
const PARTY_NAMES = {
  owner: "Owner",
  approvers: "Approvers of",
  validators: "The validators' operators",
  executors: "The executors' operators",
  verifier: "Verifier",
};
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
  const formatState = (state) => formatLabel(state) + (state === "unsettled" ? " (limits)" : "");
  const rows = PAYMENT_STATES.filter((state) => payments[state]).map((payment) =>
    createRow({ payment }, payment, formatState(payment), payments[payment]),
  );
  const runRows = runs.flatMap(({ run_id: run, state, total, answers }) => {
    const label = `run ${run}${state === "recorded" ? "" : ` · ${formatLabel(state)}`}`;
    const answerRows = Object.entries(answers).map(([bank, total]) =>
      createRow({ run, bank }, `answer ${bank}`, BANK_LABELS[bank], total),
    );
    return [createRow({ run }, "run", label, total), ...answerRows];
  });
  const content =
    rows.length > 0 ? [...rows, ...runRows] : [createMutedText("No job is submitted.")];
  setChildren("payments", ...content);
}

function createBlockerItem(blocker, className, nowS, formatValue) {
  const { problem, amount, party, account, action, deadline, deadline_s } = blocker;
  const time = deadline_s === null ? "" : ` ${formatTime(deadline_s)}`;
  const verb = deadline_s !== null && deadline_s < nowS ? "Was due" : "Due";
  const due =
    deadline === "cutoff"
      ? `${verb} by the cut-off${time}`
      : `Due by about${time}, when the first job settles unverified`;
  const who = [PARTY_NAMES[party], ...(account ? [" ", createAccountLink(account)] : [])];
  return createElement(
    "li",
    { class: className },
    createElement("b", {}, formatAmount(problem)),
    createElement("b", { class: "number" }, amount === null ? "" : formatValue(amount)),
    createElement("span", {}, ...who, ": ", ...formatCode(action)),
    createMutedText(due),
  );
}

function renderProjection(overview, formatValue) {
  const { projection, job_count, settled_count, unsettled_count, now_s } = overview;
  const { finish_s, cutoff_s, late, overdue } = projection;
  const parts = [`${formatCount(settled_count)} of ${formatCount(job_count)} settled`];
  const { aborted } = overview.totals;
  if (aborted) parts.push(`${formatCount(aborted.count)} aborted`);
  if (finish_s !== null) {
    parts.push(`${unsettled_count > 0 ? "finish about" : "finished"} ${formatTime(finish_s)}`);
  }
  if (cutoff_s !== null) parts.push(`cut-off ${formatTime(cutoff_s)}`);
  if (overview.retry_of !== null) parts.push(`retry of ${overview.retry_of}`);
  if (overview.corrects !== null) parts.push(`corrects ${overview.corrects}`);
  const problems = [];
  const unpaidTotals = { "are overdue": overdue, "were aborted": aborted };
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
  if (late.count > 0) {
    problems.push(
      `${formatCount(late.count)} job(s) paying ${formatValue(late.value)} settled after the cut-off.`,
    );
  }
  setChildren("projection", parts.join(" · "));
  setChildren(
    "blockers",
    ...problems.map((text) =>
      createElement("li", { class: "error" }, createElement("b", {}, text)),
    ),
    ...overview.blockers.map((blocker) => createBlockerItem(blocker, "error", now_s, formatValue)),
    ...overview.tasks.map((task) => createBlockerItem(task, "warning", now_s, formatValue)),
  );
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
