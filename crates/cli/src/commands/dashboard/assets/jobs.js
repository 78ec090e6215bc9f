// The job list and the selected job's timeline.

import {
  createBadge,
  createElement,
  formatAmount,
  formatCount,
  formatRoute,
  setChildren,
} from "./dom.js";

function createJobRow(route, row) {
  const link = createElement("a", { href: formatRoute({ ...route, job: row.index }) }, row.job_id);
  return createElement(
    "tr",
    { "aria-current": Number(route.job) === row.index },
    createElement("td", { title: row.job_id }, link),
    createElement("td", { title: row.beneficiary }, row.beneficiary),
    createElement("td", {}, createBadge(row.status, row.status)),
    createElement("td", { class: "muted", title: row.description }, row.description),
    createElement("td", { class: "number" }, formatAmount(row.limit)),
    createElement("td", { class: "number" }, row.payout === null ? "–" : formatAmount(row.payout)),
  );
}

export function renderJobPage(route, { rows, match_count, page_index, page_count }) {
  const pageLabel = `page ${formatCount(page_index + 1)} of ${formatCount(page_count)}`;
  const summary = `${formatCount(match_count)} matching · ${pageLabel}`;
  const links = Object.entries({ Previous: page_index - 1, Next: page_index + 1 }).map(
    ([label, page]) => {
      const href = formatRoute({ ...route, page });
      const attributes = page >= 0 && page < page_count ? { href } : { class: "muted" };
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

export function renderJob(details, currency) {
  if (details === null) {
    setChildren("job", createElement("p", { class: "muted" }, "No job matches."));
    return;
  }
  const { spec, job, storage, timeline } = details;
  const payout = job.settlement ? formatAmount(job.settlement.payout) : "unsettled";
  const fields = {
    Beneficiary: spec.beneficiary,
    Payout: `${payout} (limit ${formatAmount(spec.limit)} ${currency})`,
    Result: storage,
  };
  const definitions = Object.entries(fields).flatMap(([name, value]) => [
    createElement("dt", {}, name),
    createElement("dd", {}, value),
  ]);
  const maxSteps = timeline.reduce((max, entry) => Math.max(max, entry.disputed_steps ?? 0), 1);
  setChildren(
    "job",
    createElement("h2", {}, `${spec.name} `, createBadge(job.status, job.status)),
    createElement("dl", {}, ...definitions),
    createElement("ol", {}, ...timeline.map((entry) => createTimelineItem(entry, maxSteps))),
  );
}
