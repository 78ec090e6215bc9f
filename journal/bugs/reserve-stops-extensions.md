# A watcher reserved a posted bond again, and stopped extending

**Found by** the tester of bonds, a model.

**Symptom.** After a challenge that locked over half of its funds, a watcher with 4,899.58 refused an extension of 1.18, and a lie became final.

**Cause.** Its reserve was the largest bond of its other jobs, challenged ones included, up to half of its funds, bonded ones included. That could
exceed the balance.

**Fix.** The reserve is the price of all extensions of one job that it has not challenged, which no limit raises. They reach a replay without a bond.
Bonded funds no longer count towards the half.

**Cost.** A watcher that has spent most of its funds on extensions stops a later lie by a replay, which is slower than a game and earns nothing.

**Tests.** `a_posted_bond_is_not_reserved_again`, `extensions_need_enough_cores_and_leave_funds_for_a_challenge`.
