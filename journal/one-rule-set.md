# One rule set, and a frozen copy of the others

## Problem

Release 0.5.0 executed protocol versions 3, 4 and 5 from one source: 116 comparisons of versions in the ledger, and about 2,600 lines for
old rules, old readers and old workers. They caused 63 bugs, of which 12 were open. Every new rule had to leave two older state roots
unchanged, and CI built both releases to check that.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Add version 6 as more branches | Liens, fines and payment checks would stay in the live source for good | Rejected |
| Drop the old rules, and migrate a stopped state offline | No frozen code. But a stopped disk can hold final blocks that it has not executed, and validators stop at different heights | Rejected: loses confirmed data |
| Freeze the ledger and its types, and share the machine | 4,000 fewer frozen lines | Rejected, see below |
| Freeze the ledger, its types and the machine's verifier | A crate that nobody edits, and that depends on no live crate | Chosen |

Sharing the machine looked safe, because versions 1 to 3 stay in it. It is not. A receipt of version 5 stores the *text* of a loader's or
a witness's error, and the old limits are the machine's constants, so a reworded message or a larger program limit would change an old
state root. A new variant of `Trap` would also make old blocks decodable that no release could decode. With its own copy, `legacy` also
never recompiles when a live crate changes.

One refusal quotes an amount, whose text depends on the chain's currency through a thread-local format. The copy has its own such
variable, so `gerdt_legacy::apply_block` sets it from the genesis. No recording has another currency than EUR; this was found by reading.

## Checks

| Release | Recorded chains | Source of the digests |
|---|--:|---|
| 0.3.0 | 109 | Its own ledger tests |
| 0.4.0 | 16 | Random blocks through its build |
| 0.5.0 | 24 of 300 blocks, half of them with an activation | Random blocks through commit 8dea540 |

They run in 5 s, and replace the builds of two releases and two rolling upgrades in CI. What is lost is *new* random seeds against the
releases, which matter only if the frozen code changes.

## What the deletion showed

- Actions were numbered by their order, so deleting the three moves of version 3 would have changed the signed bytes of an extension.
  They now have explicit tags.
- The tags of `DisputeEventKind` are stored in evidence bundles. Deleting a variant broke the old bundles, which a test on the recorded
  networks found. Old rows must be decoded with the frozen types, never with live ones.
- A genesis is a stored format with its own version, so its validation keeps its comparisons. Removing them refused old evidence.
- A deterministic consensus test failed once the chain id changed, on a lower bound that had held by chance.

[The migration](migration.md) takes a chain from the frozen rules to the live ones.
