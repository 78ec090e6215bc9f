# One balance per key and beneficiary

## Problem

Testers found 29 wrong payments and wrong lists in release 0.6.0, nearly all in plain use. Two rounds of single patches had not converged. They had two causes:

- A release as a duplicate was a flag that suppressed every question, also future ones, and excluded its payment from every sum.
- Holds, totals and approvals read a job's display state, which is the first rule that matches and hides the other facts. A job's terms came from other jobs of its key.

The log could not change: clients of 0.6.0 cannot decode a new entry, and its bundles must keep verifying.

## Choice

`keys.rs` derives facts from the log, `balance.rs` amounts from the facts, and `questions.rs` the questions. The display state comes last.
For each key and normalized beneficiary, `owed + recoverable = instructed + shortfall`, apart from runs that lack approvals.

| Decision | Rejected alternative |
|---|---|
| A job is extra if a copy had a standing payment to its beneficiary at its release. The reader replays the bank's answers up to that entry | "An earlier instruction exists" makes the retry of a rejected payment an extra one. "A copy is paid now" lets a return cancel what is owed |
| The client records a duplicate release only if it answers something at that time, and otherwise a plain one | Refusing it breaks `--duplicate` on a list of mixed jobs |
| A result is applied once a run that is not cancelled has observed it. Holds are looked up as of that run | Counting cancelled runs makes "cancel the run, abort the correction" irreversible. The log does not order an abort and a cancellation, so the two orders cannot differ |
| Releasing a superseded job fails | Letting it overrule a held correction would make releases of 0.6.0 that did nothing pay |
| A repayment that only a raised limit admits gives status 3 | Paying it applies one night's limit, which may be mistyped, to another event's jobs |
| Only the newer of two jobs with different terms is ambiguous, even if the older has no result | Comparing only results misses the usual retry, whose original is stuck |
| A recoverable amount stays in the correction's row if the payer is the same | Always using the payment's row leaves an `overpaid` row at 0.00, which programs read |

## Evidence

A bundle replays its reader's queries, and the policies that the reader requests depended on the old arithmetic. `legacy/lookups.rs` freezes that selection for formats 4 and 1001.
Today's selection depends only on payouts and instructions, so a later change of a rule is less likely to need a format. A policy without a total is `unexported`, where the planner used to assume zero.

Today's rules change seven values in the recorded bundles of 0.6.0. `released_payments.rs` lists each with its reason.

## Wrong guesses

The [independent model](payment-model.md) found each of these in the first version, which passed its 30 named tests:

- A machine version below 4 does not identify a batch of 0.5.0: the ledger still admits version 1. The old rule for pairs then paid a respelled beneficiary twice. The reader now checks `MigratedRuns`.
- One payment per run does not give a newer batch's limit, because that job may inherit it.
- After two paid events have joined, a key can have payments under two policies. Advising the other policy never ended, and accepting either left a payment under the wrong limit. The export now stops until one is recovered.
- `settle` recorded no run when nothing was payable, so a correction to 0.00 was never applied.
- Advising two batches for a corrected file with a further job did not help a batch that had already run. It was the model's most frequent failure, in 3% of the seeds.

## Limits

- A release of 0.6.0 on a changed reading, by `--all-ambiguous`, cannot be told from `--duplicate`. It stays an extra payment.
