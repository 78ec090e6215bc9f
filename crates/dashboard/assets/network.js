// The quorum and the validators' health.

import { createBadge, formatCount, setChildren } from "./dom.js";

/** A longer time without a new block is no longer shown as progress. */
const MAX_BLOCK_DELAY_S = 2;

export function classifyValidator({ height, is_voting, error }) {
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
