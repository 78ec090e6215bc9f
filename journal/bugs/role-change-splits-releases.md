# Releases 0.3.0 and 0.4.0 computed different states

**Found by** the tester of halts, a model. It also suspected the second cause, which random blocks then confirmed.

**Symptom.** During an upgrade, a watcher's key registered again as an executor and leased a job that it had executed as a watcher. With
two validators on each release no block became final any more.

**Causes.**

1. Both runs derive the same `Tasks` key. Release 0.3.0 paired old and new rows by key, in the order of the runs; 0.4.0 compared whole rows, and stored the other task.
2. 0.4.0 refused a terminal state with more than 4 MiB of result as `InactiveProtocol`. 0.3.0 decodes that transaction and refuses it later, for
   another reason. If it has an expiry, the refusal is part of the state. A faulty leader can include one.

The recordings of 0.3.0's own tests could show neither, because no test changed a key's role or sent such a claim.

**Fix.** Under version 3 the tasks are written as 0.3.0 wrote them, and the result's length is checked where and how 0.3.0 checked it. An action's
minimum version now depends only on whether the earlier release can decode it. Version 4 keeps the behaviour of 0.4.0.

**Comparison.** CI builds both released ledgers, and applies 100 random chains of 300 blocks to each, and 100 across the activation of version 4.
Before the fix all of 60 chains differed from 0.3.0: 59 first by the second cause, and one by the first.

**Wrong guesses.** The first generator found only the first cause, because its claims had no expiry. It also reported differences from 0.4.0 that were its
own: the tests' stub signatures are valid only in a test build, so it now uses real keys.

**Cost.** On a version 3 chain this binary agrees with 0.3.0, and therefore not with 0.4.0, in these two cases. CI builds two more trees.

**Tests.** `released_ledgers::recorded_random_blocks_give_the_released_states` holds six counterexamples. The other tests of that module compare with the released code.
