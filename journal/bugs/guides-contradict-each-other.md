# The guides contradicted each other, and `account issue` failed as written

**Found by** a model that listed the promises of 0.6.0, and one that followed the guides for a week of nights.

**Cause.** Changes had rewritten one page of several that state a rule.

| Subject | Decision |
|---|---|
| A verifier's bonds | One `verifier_bond` per key. The per-job bonds in the sample plan and the treasury's budget are the executors' |
| A lie on a covered job beside a slow link | The code was [fixed](slowed-link-starves-watcher.md) |
| Pruning of eliminated claims | They stay; the code was [fixed](result-run-deletes-eliminated-claims.md) |
| The execution fee | R4 is right: the lease holder precedes a verifier that claimed earlier |
| Repeated payments, and a cancelled run that the bank answers | bank-replies.md is right |
| Status 0 and 4 | They include amounts above an aggregate limit |
| A repeated `settle` | It waits for no job, but needs a quorum |
| Settlement in an upgrade from 0.5.0 | It stops once f+1 validators are upgraded |
| A quorum | n - f, as in the code. The glossary defines 2f+1 as its short form |
| Exit statuses | `settle` has its own |
| `--cutoff 06:00` | It stays local for `settle` and UTC for the views, because changing either would move released deployments' cut-offs silently. The dashboard's guide says how to align them |
| Ports | The rehearsal's validators use 7600 to 7607 |
| Bank details | Any of the three formats |

`account issue` needs a funded operator key, and the guide now funds it first.

**Test.** `the_guide_leads_from_nothing_to_a_payment_file_on_a_production_chain` runs the guide's issuance. The other rows changed only text.
