// The job list and the selected job's timeline.

import {
  createBadge,
  createElement,
  createMutedText,
  formatAmount,
  formatCount,
  formatRoute,
  formatTime,
  setChildren,
} from "./dom.js";

function createPaymentBadge({ payment }) {
  return createBadge(payment, payment.replace("_", " "));
}

function describePaymentSource({ payment, payment_source }) {
  if (payment_source === null) return "";
  return `${payment === "exported" ? "run" : "paid in"} ${payment_source}`;
}

function createJobRow(route, row) {
  const href = formatRoute({ ...route, job: row.index });
  const link = createElement("a", { href, "data-key": row.index }, row.job_id);
  const payout = row.payout === null ? "–" : formatAmount(row.payout);
  const cells = [
    [link, row.beneficiary],
    [createBadge(row.status, row.status), row.description],
    [row.payment === "unsettled" ? "" : createPaymentBadge(row), describePaymentSource(row)],
    [createElement("b", {}, payout), `limit ${formatAmount(row.limit)}`],
  ].map(([content, note]) => createElement("td", {}, content, createMutedText(note)));
  cells.at(-1).className = "number";
  return createElement("tr", { "aria-current": Number(route.job) === row.index }, ...cells);
}

export function renderJobPage(route, { rows, match_count, hidden_count, page_index, page_count }) {
  const pageLabel = `page ${formatCount(page_index + 1)} of ${formatCount(page_count)}`;
  const filters = ["filter", "payment", "run"]
    .filter((name) => route[name] !== undefined && (name !== "filter" || route.filter !== "all"))
    .map((name) => `${name} ${route[name]}`);
  if (hidden_count > 0) filters.push(`${formatCount(hidden_count)} hidden`);
  const summary = [`${formatCount(match_count)} matching`, ...filters, pageLabel].join(" · ");
  const links = Object.entries({ Previous: page_index - 1, Next: page_index + 1 }).map(
    ([label, page]) => {
      const href = formatRoute({ ...route, page });
      const attributes =
        page >= 0 && page < page_count ? { href, "data-key": label } : { class: "muted" };
      return createElement("a", attributes, label);
    },
  );
  setChildren("jobs", ...rows.map((row) => createJobRow(route, row)));
  setChildren("pages", createElement("span", { class: "muted" }, summary), ...links);
}

function createTimelineItem({ height, description, disputed_steps }, maxSteps) {
  // Backticks enclose a disassembled instruction.
  const parts = description
    .split("`")
    .map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
  const label = createElement("span", { class: "muted", title: "Height" }, formatCount(height));
  const item = createElement("li", {}, label, createElement("span", {}, ...parts));
  if (disputed_steps) {
    const bar = createElement("div", { class: "interval", title: "Disputed steps, logarithmic" });
    bar.style.width = `${(100 * Math.log(disputed_steps)) / Math.log(maxSteps + 1)}%`;
    item.append(bar);
  }
  return item;
}

function createSideItem(side, isSettled, currency) {
  const { party, claim_count, payout, failure, refutation, slashed } = side;
  const claimants = claim_count > 1 ? `${party} and ${formatCount(claim_count - 1)} more` : party;
  const outcome =
    payout === null ? (failure ?? "another outcome") : `${formatAmount(payout)} ${currency}`;
  const standing = isSettled ? ["ok", "upheld"] : ["warning", "stands"];
  const badge = createBadge(...(refutation ? ["error", "refuted"] : standing));
  const penalty = slashed === null ? "" : `, and slashed ${formatAmount(slashed)} ${currency}`;
  const decision = refutation ? ` ${refutation}${penalty}.` : "";
  const text = [`${claimants} claimed `, createElement("b", {}, outcome), `.${decision}`];
  return createElement(
    "li",
    {},
    createElement("span", {}, badge),
    createElement("span", {}, ...text),
  );
}

function createDisputeSummary({ row, sides, claim_count, eliminated_count }, currency) {
  if (sides.length === 0 && eliminated_count === 0) return [];
  const items = sides.map((side) => createSideItem(side, row.payout !== null, currency));
  const shownCount = sides.reduce((sum, side) => sum + side.claim_count, 0);
  if (shownCount < claim_count) {
    const text = `${formatCount(eliminated_count)} of ${formatCount(claim_count)} claims are refuted.`;
    const note = sides.length === 0 ? " The ledger has pruned them." : "";
    items.push(createElement("li", {}, createElement("span", {}), createMutedText(text + note)));
  }
  return [createElement("ul", { id: "dispute", "aria-label": "Dispute" }, ...items)];
}

/** Says why no job is shown. */
export function renderAbsentJob(route, { hidden_count }) {
  const isHidden = route.job === undefined && hidden_count > 0;
  const text = route.job === undefined ? "No job matches." : "The batch has no such job.";
  const href = formatRoute({ batch: route.batch, search: route.search });
  const content = isHidden
    ? [
        `The filter hides ${formatCount(hidden_count)} matching job(s). `,
        createElement("a", { href, "data-key": "unfiltered" }, "Search all jobs"),
      ]
    : [text];
  setChildren("job", createElement("p", { class: "muted" }, ...content));
}

export function renderJob(details, currency) {
  const { row, failure, settled_ms, storage, timeline } = details;
  const payout = row.payout === null ? "not settled" : formatAmount(row.payout);
  const fields = {
    Beneficiary: [row.beneficiary],
    Payout: [`${payout} (limit ${formatAmount(row.limit)} ${currency})`],
    Failure: failure && [failure],
    Warning: row.status === "unverified" && ["No verifier confirmed it. It may be false."],
    Payment: row.payment !== "unsettled" && [
      createPaymentBadge(row),
      ` ${describePaymentSource(row)}`,
    ],
    Settled: settled_ms && [formatTime(settled_ms / 1000)],
    Result: [storage],
  };
  const definitions = Object.entries(fields).flatMap(([name, value]) =>
    value ? [createElement("dt", {}, name), createElement("dd", {}, ...value)] : [],
  );
  const maxSteps = timeline.reduce((max, entry) => Math.max(max, entry.disputed_steps ?? 0), 1);
  setChildren(
    "job",
    createElement("h2", {}, `${row.job_id} `, createBadge(row.status, row.status)),
    createElement("dl", {}, ...definitions),
    ...createDisputeSummary(details, currency),
    createElement("ol", {}, ...timeline.map((entry) => createTimelineItem(entry, maxSteps))),
  );
}
