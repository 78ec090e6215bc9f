// The search across batches.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createElement,
  createLink,
  createPayoutContent,
  createTable,
  formatCount,
  formatRoute,
  setChildren,
} from "./dom.js";

const textInput = document.getElementById("text");

async function loadMatches({ text = "", before }, { currency }, signal) {
  if (text.trim() === "") {
    setChildren("matches", createElement("p", { class: "muted" }, "Type a part of either name."));
    return null;
  }
  const result = await fetchJson("search", signal, { text, before });
  const { matches, match_count, searched_batch_count, next_before } = result;
  const describeJob = ({ batch_id, index, job_id }) =>
    createLink({ batch: batch_id, search: job_id, job: index }, job_id);
  const columns = [
    ["Job", describeJob],
    ["Beneficiary", (row) => row.beneficiary],
    ["Batch", (row) => createLink({ batch: row.batch_id, search: text }, row.batch_id)],
    ["Status", (row) => createBadge(row.status, row.status)],
    [`Payout, ${currency}`, createPayoutContent, "number"],
  ];
  const scope = `${formatCount(searched_batch_count)}${before === undefined ? "" : " older"} batch(es)`;
  const parts = [`${formatCount(match_count)} matching in ${scope}`];
  if (matches.length < match_count) parts.push(` · the best ${matches.length} are shown`);
  if (next_before !== null) {
    const route = { view: "search", text, before: next_before };
    parts.push(" · ", createLink(route, "Search the older batches"));
  }
  const summary = createElement("p", { class: "muted" }, ...parts);
  setChildren("matches", summary, createTable(columns, matches, ""));
  return Date.now();
}

export const searchView = {
  label: "Search",
  loadView: loadMatches,
  clearView: (message) => setChildren("matches", createElement("p", { class: "muted" }, message)),
  enterRoute({ text = "" }) {
    textInput.value = text;
    textInput.focus();
    return true;
  },
};

textInput.addEventListener("input", () => {
  location.replace(formatRoute({ view: "search", text: textInput.value }));
});
