// The job list and the selected job's timeline.

import {
  BANK_LABELS,
  FILTER_NAMES,
  createAccountLink,
  createBadge,
  createElement,
  createLink,
  createMutedText,
  createPayoutContent,
  formatAmount,
  formatCode,
  formatCount,
  formatLabel,
  formatRoute,
  formatTime,
  patchChildren,
  setChildren,
} from "./dom.js";

function createPaymentBadge({ payment }) {
  return createBadge(payment, formatLabel(payment));
}

/** Returns the parts of the payout, unless its state has all of it. */
function describeAmounts({ payout, payment, payment_amounts }) {
  const parts = Object.entries(payment_amounts);
  if (payout === null || (parts.length === 1 && payment_amounts[payment] === payout)) return [];
  const labels = { payable: "due", overpaid: "recoverable" };
  return parts.map(
    ([state, amount]) => `${formatAmount(amount)} ${labels[state] ?? formatLabel(state)}`,
  );
}

function describePaymentSource(row) {
  const { payment, payment_source, bank_status } = row;
  // The other batch of these states has decided the payment, and may have paid nothing.
  const prefixes = { exported: "run", held: "by", superseded: "by", ambiguous: "see" };
  const source = payment_source && `${prefixes[payment] ?? "paid in"} ${payment_source}`;
  const answer = bank_status !== "unanswered" && BANK_LABELS[bank_status];
  return [...describeAmounts(row), source, answer].filter(Boolean).join(" · ");
}

/** The heading of the payouts sorts them: descending, then ascending, then no longer. */
function renderSortLink(route) {
  const [sort, order, arrow] = {
    payout: ["payout_ascending", "descending", " ↓"],
    payout_ascending: [undefined, "ascending", " ↑"],
  }[route.sort] ?? ["payout", "none", " ↕"];
  const link = createLink({ ...route, sort, page: undefined, job: undefined }, `Payout${arrow}`);
  link.dataset.key = "sort";
  setChildren("sort", link);
  document.getElementById("sort").ariaSort = order;
}

function createJobRow(route, row) {
  const href = formatRoute({ ...route, job: row.index });
  const link = createElement("a", { href, "data-key": row.index }, row.job_id);
  const cells = [
    [link, row.beneficiary],
    [createBadge(row.status, row.status), row.description],
    [row.payment === "unsettled" ? "" : createPaymentBadge(row), describePaymentSource(row)],
  ].map(([content, note]) => createElement("td", {}, content, createMutedText(note)));
  cells.push(createElement("td", { class: "number" }, ...createPayoutContent(row)));
  return createElement("tr", { "aria-current": Number(route.job) === row.index }, ...cells);
}

export function renderJobPage(route, { rows, match_count, hidden_count, page_index, page_count }) {
  const pageLabel = `page ${formatCount(page_index + 1)} of ${formatCount(page_count)}`;
  const filters = FILTER_NAMES.filter(
    (name) => route[name] !== undefined && (name !== "filter" || route.filter !== "all"),
  ).map((name) => `${name} ${route[name]}`);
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
  renderSortLink(route);
  setChildren("jobs", ...rows.map((row) => createJobRow(route, row)));
  setChildren("pages", createElement("span", { class: "muted" }, summary), ...links);
}

function createTimelineItem({ height, time_s, description, disputed_steps }, maxSteps) {
  const block = `block ${formatCount(height)}`;
  const title = time_s === null ? "The ledger has no time" : `${formatTime(time_s)}, ${block}`;
  const time = time_s === null ? block : formatTime(time_s).replace(/ \d{4},| UTC/g, "");
  const label = createElement("time", { class: "muted", title }, time);
  const item = createElement(
    "li",
    {},
    label,
    createElement("span", {}, ...formatCode(description)),
  );
  if (disputed_steps) {
    const bar = createElement("div", { class: "interval", title: "Disputed steps, logarithmic" });
    bar.style.width = `${(100 * Math.log(disputed_steps)) / Math.log(maxSteps + 1)}%`;
    item.append(bar);
  }
  return item;
}

function createSideItem(side, isSettled, currency) {
  const { party, account, claim_count, payout, failure, refutation, slashed } = side;
  const others = claim_count > 1 ? ` and ${formatCount(claim_count - 1)} more` : "";
  const claimants = [`${party} `, createAccountLink(account), `${others} claimed `];
  const outcome =
    payout === null ? (failure ?? "another outcome") : `${formatAmount(payout)} ${currency}`;
  const standing = isSettled ? ["ok", "upheld"] : ["warning", "stands"];
  const badge = createBadge(...(refutation ? ["error", "refuted"] : standing));
  const penalty = slashed === null ? "" : `, and slashed ${formatAmount(slashed)} ${currency}`;
  const decision = refutation ? ` ${refutation}${penalty}.` : "";
  const text = [...claimants, createElement("b", {}, outcome), `.${decision}`];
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
  const href = formatRoute({ batch: route.batch, number: route.number, search: route.search });
  const content = isHidden
    ? [
        `The filter hides ${formatCount(hidden_count)} matching job(s). `,
        createElement("a", { href, "data-key": "unfiltered" }, "Search all jobs"),
      ]
    : [text];
  setChildren("job", createElement("p", { class: "muted" }, ...content));
}

function createTransferItem({ run_id, amount, kept_amount, bank_status, bank_reason }, currency) {
  const kept = kept_amount === null ? "" : `, of which ${formatAmount(kept_amount)} is kept`;
  const reason = bank_reason === null ? "" : ` (${bank_reason})`;
  const badge = createBadge(bank_status, BANK_LABELS[bank_status] + reason + kept);
  return createElement("div", {}, `${formatAmount(amount)} ${currency} in run ${run_id} `, badge);
}

function createAttemptItem({ batch_id, corrects, index, beneficiary, payout }, currency) {
  const link = createLink({ batch: batch_id, job: index }, batch_id);
  const relation = corrects === null ? "" : `, which corrects ${corrects}`;
  const outcome = payout === null ? "no payout" : `${formatAmount(payout)} ${currency}`;
  return createElement("div", {}, link, `${relation}: ${outcome} for ${beneficiary}`);
}

/** Every field that a running job will get is there from the start, so that its history stays put. */
export function renderJob(details, currency) {
  const { row, failure, settled_s, storage, transfers, other_attempts, timeline } = details;
  const payout = row.payout === null ? "not settled" : formatAmount(row.payout);
  const fields = {
    Beneficiary: [row.beneficiary],
    Payout: [`${payout} (limit ${formatAmount(row.limit)} ${currency})`],
    Payment: [createPaymentBadge(row), ` ${describePaymentSource({ ...row, bank_status: null })}`],
    Bank: transfers.length > 0 ? transfers.map((row) => createTransferItem(row, currency)) : ["–"],
    "Also in":
      other_attempts.length > 0 && other_attempts.map((row) => createAttemptItem(row, currency)),
    Settled: [settled_s === null ? "–" : formatTime(settled_s)],
    Result: [storage],
    Failure: failure && [failure],
    Warning: row.status === "unverified" && ["No verifier confirmed it. It may be false."],
  };
  const definitions = Object.entries(fields).flatMap(([name, value]) =>
    value ? [createElement("dt", {}, name), createElement("dd", {}, ...value)] : [],
  );
  const maxSteps = timeline.reduce((max, entry) => Math.max(max, entry.disputed_steps ?? 0), 1);
  patchChildren(
    "job",
    createElement("h2", {}, `${row.job_id} `, createBadge(row.status, row.status)),
    createElement("dl", {}, ...definitions),
    createElement("h3", {}, "History ", createMutedText("UTC")),
    createElement("ol", {}, ...timeline.map((entry) => createTimelineItem(entry, maxSteps))),
    ...createDisputeSummary(details, currency),
  );
}
