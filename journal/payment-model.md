# An independent model of what is owed

Two rounds of single patches left 47 known payment bugs in 87fbdf02, because no test knew what is owed. The random nights had 4 seeds, one beneficiary and one limit,
and panicked on any question. `crates/client/tests/payment_model` generates an owner's commands and its bank's replies, runs them through the real client,
exporter, approver and ledger, and judges each answer from books of its own. Its author wrote none of the fixes.

```sh
.ci/test --test payment_model    # 14 properties, each with 150 seeds and 30 focused ones
GERDT_SEEDS=5000..9000 GERDT_EXAMPLES=3 cargo test -p gerdt-client --test payment_model -- --ignored
```

## The oracle

A second implementation that predicts each payment would need a rule for every combination, and the guides have none for many. It would copy the product's guesses.
So the books hold only facts: the files, the commands that succeeded, and what the bank did. Whether a job counts is yes, no or maybe, and each choice
among the maybes is an interpretation.

- A payment needs one interpretation that owes it, and an answer to each question that it raises.
- A debt that all interpretations have must be paid by the next run, unless a hold or a limit withholds it.
- A refusal needs a cause in the rows, and its advice must work. The owner knows only the message's text. So refusing everything fails.
- Each amount of a report must be that of some interpretation.

Each seed enables a random subset of the features, with one to four job ids and at most five batches, beside those that messages advise.
A failing seed is shrunk while it violates the same rule, and printed as commands.

## The driver

Calling `gerdt-payments` directly would have been fastest, but the driver would have had to repeat the exporter, the selections and the index lookups, which had many of the bugs.
It uses the client over loopback instead. The times are CPU seconds for one seed, measured once each on a busy machine.

| Driver | Seconds |
|---|--:|
| One validator, which produces a block on demand for 16 concurrent seeds | 0.60 |
| A block only when every seed awaits one, 32 seeds, and jemalloc | 0.46 |
| Lists and statements read without proofs, cached replies, and evidence in 30% of the seeds | 0.31 |
| 48 seeds at a time, without a pause between groups | 0.26 |

The first guess was that certificates dominate. They took 30%; the rest is about 2,000 queries for each seed, because a read of a history takes dozens.
CI's 2,100 seeds take about 9 CPU minutes. That misses the aim of one minute on a few cores: it needs nine.

## What it finds in 87fbdf02

Seeds 0 to 1,299 of commit 50abaee4 gave 567 violations of 29 rules on the payment code of 87fbdf02. Of those, 118 were shrunk, and model-labelled by reading them.
They show **26 of the known bugs**:

| Bug | Seed | Bug | Seed |
|---|--:|---|--:|
| beneficiary-advice-pays-changed-readings-twice | 283 | statement-shows-outdated-limit | 10 |
| all-ambiguous-releases-unverified | 1010 | policy-statement-omits-pending-correction | 44 |
| hold-misses-unapproved-retry | 67 | evidence-misstates-unpaid-total | 40 |
| abort-revives-corrected-payout | 198 | evidence-accepts-rejected-file | 29 |
| correction-reverts-sale-without-question | 263 | over-limit-rest-cannot-be-held | 18 |
| distinct-from-first-payer-hides-later-payer | 4 | rejected-file-blocks-other-files | 329 |
| reformatted-beneficiary-pays-copy | 54 | correction-with-added-job-loops-advice | 16 |
| retry-debits-other-payer | 1241 | settle-fails-after-advised-declaration | 10 |
| held-retry-lifts-aggregate-limit | 692 | table-duplicate-rejection-pays-twice | 23 |
| corrected-period-escapes-aggregate-limit | 229 | duplicate-rejection-shown-as-paid | 16 |
| recoverable-credited-to-wrong-payer | 204 | envelope-drops-file-rejection | 7 |
| recoverable-repeats-in-statements | 8 | paid-status-hides-wrong-debit | 161 |
| unapproved-run-listed-as-debt | 21 | reply-reason-publishes-iban | 368 |

- **It was not a blind test.** Its author had read the bugs' write-ups, and the old arithmetic while learning the interfaces. The last five bugs of the right column
  come from reply templates that were written with them in mind. The other 21 come from combinations of general steps.
- Three more show their cause with another symptom, and are not counted: raised-limit-cuts-repayment (40, without a return), retry-of-correction-admits-other-jobs
  (277, a false debt) and correction-after-changed-beneficiary-pays-in-full (492, a missing debt). An earlier generator also showed return-withdraws-paid-correction.
- It has the steps for these, but no shrunk history showed them: released-correction-and-retry-pay-twice, all-finished-ends-inherited-hold, held-correction-blocks-released-original,
  lower-correction-is-not-indexed, approval-ignores-aggregate-limit and repaid-additional-payment-is-not-recoverable.
- It has no steps for stolen keys, migrated chains, bank details, second opinions, split files, concurrency or crashes. It does not check what a release prints.
  The random nights keep their crashes, large runs and richer bank, and the random declarations their unnamed events, so neither was deleted.

## A second reading

A model that wrote none of the oracle compared its excuses with the guides.

- Seeds 7757 and 7054 were faults of the model. An approval was checked as if its run came after later ones, although recording reserves the amount; it now has one check for the earlier runs and one for the later.
  The owner ignored the advice to use another event name.
- The excuse for the question about a shared limit counted every payout of the batch, and held or paid jobs. Nothing required that question. Both are now as the guide says.
- A payment could be drawn from another row's payer, and a retry could change the payer of a job without a result. The guides allow neither.
- An omitted payer is the owner's account, so it rightly counts as another payer.

## Limits and added beneficiaries

Testers found the last bugs of limits, because the oracle answered `Maybe` wherever two payers met, and random subsets of the features rarely gave the five steps of a late booking.
The seeds from 1,000,000 on have one focus each: insurers with one policy id, limits that are inherited through late declarations, or added beneficiaries. The lower seeds keep their scenarios.

| Before | Now, from the guides |
|---|---|
| Two payers of one batch may share a policy | They do if both rows have it, and do not if either cannot inherit it |
| Any release may confirm a shared limit | Only `--all-shared` does |
| A late booking's debt has a lower bound, over its own payer | It counts all sharing payers. It is exact if no payment of the policy has a retry or correction |
| A lowered limit bounds only its own job's payments | The earlier payments come first |
| No row has an empty `aggregate_limit` | The real reader of jobs files must refuse exactly those with a limit in their event, and no run cuts the others |
| An added beneficiary may be replaced, or may replace the first | From its release on, neither happens, unless a hold, abort, cancellation, declaration or further release follows |

On the code of 470154bc, with all but the second row, seeds 1,000,000 to 1,000,419 gave 19 violations:

| Bug | Violations | First seed |
|---|--:|--:|
| declared-correction-keeps-removed-limit | 9 | 1000040 |
| unpaid-shared-batch-hides-limit-debt | 6 | 1000004 |
| The same cause hid a sharing payer's newer limit, which no tester had reported | 4 | 1000061 |

The first seed of each rule was shrunk and read. The rules about added beneficiaries found nothing.
Seeds 1,000,420 to 1,002,999 then showed [a further bug](bugs/redeclared-retry-splits-policy.md), and two older rules that contradicted the guide in three seeds:
they forbade paying an added beneficiary through a retry of its batch (1002833), and asked about the paid first one after a correction of the added one (1001043).
The author of the new rules had read the code, and also wrote the fixes. Still `Maybe` is the limit of a held or aborted row whose batch has a run.

A model that had written neither rule compared both repairs with the guide. It allows both histories, but the rules excused more than that:

| Excuse | Now, from the guide |
|---|---|
| A retry of an added beneficiary was payable until its own correction had a result, and the released job itself always | A correction that names the beneficiary supersedes both, also while it is unsettled |
| A released duplicate was never superseded | It is, until a run has paid it |
| A cancelled run made the first beneficiary a paid one | Only a run that stands does |

The rule about superseded jobs still takes either of two beneficiaries of a version for the added one if it has a release.

## Confirmations

A tester found four more bugs of shared and inherited limits. The model had only two insurers, answered `Maybe` after any confirmation, and exempted every job with a payment from both questions.
The seeds from 2,000,000 on have three insurers, retries without policy columns, and payments of which half comes back. CI runs 210 of them, and the lower seeds keep their scenarios.

| Before | Now, from the guide |
|---|---|
| After any confirmation, all payers may share the policy | Those that had a job under it by then do, also through others, and later ones do not |
| A question may repeat for another job | One `--all-shared` leaves none in its batch. It may confirm the later payable jobs |
| A job with a payment may be cut without a question | Never by an empty limit, and by another payer only if its rest has no room anyway |
| Only an unpaid job may have these questions | Any job with a rest may |

The author of these rules also wrote the fixes. On the code of 2164ef0b, CI's 210 seeds gave 36 violations:

| Rule | Violations | First seed |
|---|--:|--:|
| A limit that another payer has used needs an answer | 18 | 2000013 |
| One confirmation answers for every job of its batch | 11 | 2000032 |
| A debt is too high, as for a later payer | 3 | 2000048 |
| A debt or a current limit is wrong in another way, as after a lost confirmation | 4 | 2000026 |

The first generator found no later payer's debt in 900 seeds. It needs a correction of the third insurer's night that keeps its payout, so such corrections now often follow that night.
None of these seeds showed the rest that an inherited limit cuts, or the statement that omits an ambiguous correction. Only named tests cover those.

## What it found in drafts of the fixes

| Find | Seeds |
|---|---|
| A new batch of machine version 1 was taken for a migrated one, so a respelled id was paid twice | 3 of 900 |
| A beneficiary whom the owner had chosen by a hold stayed owed beside a later correction's | 1 of 900 |
| `settle` recorded no run for a correction to 0.00, so an abort revived the original | 1 of 6,600 |
| A newer batch's higher limit was missed if another of its jobs inherited the policy | 1 of 6,600 |
| The advice `--corrects` was refused as circular, after an older batch was declared a retry of a newer one | 2 of 3,600 |
| Two joined events had paid one key under different policies, and each correction was told to take the other one | 1 of 6,600 |

The last four are so rare that CI's seeds show only the circular advice.

The oracle was wrong nine times, and was relaxed to what the guides say. Four of those concerned payments that it moved to a correction's policy
although they were recoverable, returned or another beneficiary's.
