// An account's own page: its funds, validator, workers, and money by night.

import { fetchJson } from "./api.js";
import {
  createAccountLink,
  createBadge,
  createBar,
  createCard,
  createElement,
  createLink,
  createMutedText,
  createTable,
  formatAmount,
  formatCode,
  formatCount,
  formatLabel,
  formatTime,
  patchChildren,
  setChildren,
} from "./dom.js";
import { classifyValidator } from "./network.js";

const MAX_WORKER_COUNT = 50;
const MAX_NIGHT_COUNT = 31;
/** The class, label and advice of each condition of a worker, the most urgent first. */
const WORKER_CONDITIONS = {
  barred: ["error", "barred", "A claim was proven wrong. Check its machine, then start a new key."],
  suspended: ["error", "suspended", "It gets no lease until it registers again, or for a while after a false claim. Check its log."],
  late: ["warning", "late", "Leases are overdue. Check that it runs."],
  draining: ["warning", "draining", "It takes no new lease."],
  active: ["ok", "active", ""],
  unregistered: ["", "not registered", ""],
};

const isPositive = (amount) => /[1-9]/.test(amount);

function createSection(id, className, title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement("section", { id, class: className }, heading, ...children);
}

function createNote(text) {
  return createElement("p", { class: "muted" }, ...formatCode(text));
}

function classifyWorker({ state, barred_by, late_count }) {
  if (barred_by !== null) return "barred";
  return state === "active" && late_count > 0 ? "late" : state;
}

function createValidatorSection({ validator, validator_name }, network) {
  const createValidator = () => {
    if (validator_name === null) {
      return createNote("None is linked. `gerdt dashboard --validator NAME` names yours.");
    }
    if (validator === null) {
      return createElement("p", {}, createBadge("error", validator_name), " is not in the set.");
    }
    const { className, suffix } = classifyValidator(validator);
    const text = validator.error ?? `proves height ${formatCount(validator.height)}`;
    const badge = createBadge(className, validator.name + (suffix || ": voting"));
    return createElement("p", {}, badge, ` ${text}`);
  };
  const { validators, quorum_count } = network;
  const count = validators.filter(({ height }) => height !== null).length;
  const summary = `${count} of ${validators.length} validators are reachable. A quorum is ${quorum_count}.`;
  return createSection(
    "own-validator",
    "half",
    "Validator",
    createValidator(),
    createNote(summary),
  );
}

function createWorkerSection({ workers }) {
  const order = Object.keys(WORKER_CONDITIONS);
  const rows = workers
    .map((worker) => ({ ...worker, condition: classifyWorker(worker) }))
    .toSorted((left, right) => order.indexOf(left.condition) - order.indexOf(right.condition));
  const badges = Object.entries(Object.groupBy(rows, (row) => row.condition)).flatMap(
    ([condition, { length }]) => {
      const [className, label] = WORKER_CONDITIONS[condition];
      return [createBadge(className, `${formatCount(length)} ${label}`), " "];
    },
  );
  const describeCondition = ({ condition }) => {
    const [className, label, advice] = WORKER_CONDITIONS[condition];
    return [createBadge(className, label), createMutedText(advice)];
  };
  const columns = [
    ["Worker", (row) => createElement("span", { title: row.worker }, row.worker.slice(0, 8))],
    ["Role", (row) => row.role ?? "–"],
    ["State", describeCondition],
    ["Cores", (row) => formatCount(row.core_count), "number"],
    ["Leases", (row) => formatCount(row.lease_count), "number"],
    ["Late", (row) => formatCount(row.late_count), "number"],
  ];
  const table = createTable(columns, rows.slice(0, MAX_WORKER_COUNT), "It has no worker.");
  const notes =
    rows.length > MAX_WORKER_COUNT ? [createNote("`gerdt account workers` lists all.")] : [];
  return createSection(
    "workers",
    "",
    "Workers",
    createElement("p", {}, ...badges),
    table,
    ...notes,
  );
}

function createNightSection({ nights }, currency) {
  const rows = nights.slice(0, MAX_NIGHT_COUNT);
  const maxAmount = Math.max(...rows.flatMap((row) => [Number(row.earnings), Number(row.slashed)]));
  const describeAmount = (name, className) => (row) => [
    formatAmount(row[name]),
    createBar(className, row[name] / maxAmount),
  ];
  const describeExecutionFees = ({ execution_fees, refunded_fees }) =>
    isPositive(refunded_fees) ? `−${formatAmount(refunded_fees)}` : formatAmount(execution_fees);
  const columns = [
    ["Night", (row) => row.night ?? "before the upgrade"],
    ["Earnings", describeAmount("earnings", "ok"), "number"],
    ["Transaction fees", (row) => formatAmount(row.transaction_fees), "number"],
    ["Execution fees", describeExecutionFees, "number"],
    ["Slashed", describeAmount("slashed", "error"), "number"],
  ];
  const table = createTable(columns, rows, "It has earned and paid nothing.");
  const note = createNote(
    "From noon to noon, UTC. `gerdt account statement --by-night` lists all.",
  );
  return createSection("account-nights", "", `By night, ${currency}`, table, note);
}

/** The job of a slash becomes a link, whoever owns its batch. */
function describeReference({ kind, reference, counterparty }) {
  if (counterparty !== null) return [`${reference} · `, createAccountLink(counterparty)];
  if (kind === "issuance") return reference;
  const [number, job] = reference.match(/\d+/g);
  return createLink({ number, job }, reference);
}

/** Puts the latest night's slashes first. */
function createSlashAlert({ nights }, currency) {
  const [night] = nights;
  const text =
    night?.night && isPositive(night.slashed)
      ? `${formatAmount(night.slashed)} ${currency} was slashed in the night of ${night.night}. ` +
        "The statement links to each proof. Check the machines that made those claims."
      : "";
  return createElement("p", { id: "slashes", role: "alert" }, ...(text ? [text] : []));
}

function createStatementSection({ entries, entry_count }, currency) {
  const describeTime = ({ time, height }) =>
    time === null ? `block ${formatCount(height)}` : formatTime(Date.parse(time) / 1000);
  const describeKind = ({ kind }) =>
    createBadge(kind === "slashed_bond" ? "error" : "", formatLabel(kind));
  const columns = [
    ["Time", describeTime],
    ["Kind", describeKind],
    ["Reference", describeReference],
    [`Amount, ${currency}`, (row) => formatAmount(row.amount), "number"],
  ];
  const table = createTable(columns, entries, "It has no transfer, issuance or slash.");
  const note = `The newest ${entries.length} of ${formatCount(entry_count)}. \`gerdt account statement\` lists all.`;
  const notes = entries.length < entry_count ? [createNote(note)] : [];
  return createSection("statement", "", "Statement", table, ...notes);
}

async function loadAccount(route, batchList, signal) {
  const id = route.account ?? batchList.account;
  const [account, network] = await Promise.all([
    fetchJson(`accounts/${encodeURIComponent(id)}`, signal),
    fetchJson("network", signal),
  ]);
  const cards = [
    ["balance", "", "available"],
    ["bonded", "claimed", "in claims and leases"],
    ["escrow", "leased", "for unsettled jobs"],
    ["earnings", "ok", "in total"],
    ["transaction_fees", "", "in total"],
    ["execution_fees", "", "in total"],
    ["slashed", isPositive(account.slashed) ? "error" : "", "in total"],
  ].map(([name, className, note]) => {
    const text = `${batchList.currency} ${note}`;
    return createCard(`${name} ${className}`, formatLabel(name), formatAmount(account[name]), text);
  });
  const title = id === batchList.account ? "Your account" : "Account";
  const key = createElement("p", { class: "key" }, createElement("code", {}, account.account));
  patchChildren(
    "account",
    createSlashAlert(account, batchList.currency),
    createSection("identity", "half", title, key),
    createValidatorSection(account, network),
    createElement("div", { class: "cards" }, ...cards),
    createNightSection(account, batchList.currency),
    createWorkerSection(account),
    createStatementSection(account, batchList.currency),
  );
  return Date.now() - network.outage_s * 1000;
}

export const accountView = {
  label: "Account",
  loadView: loadAccount,
  clearView: (message) => setChildren("account", message),
};
