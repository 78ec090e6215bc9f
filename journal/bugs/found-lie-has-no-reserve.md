# A watcher reserved nothing for a lie that it could not bond

**Found by** the tester of the watcher's fixes, a model. A regression of the fix of [reserve-stops-extensions](reserve-stops-extensions.md).

**Symptom.** A watcher with 280 found a lie whose extensions cost 116.80. Before they were due it spent 202 on two honest jobs, and the lie became final.

**Cause.** The reserve for a later lie omitted found ones, and their bonds were reserved only if all were affordable. Claims were sent without regard
to the reserve, so one bond could also take the funds for another lie's extensions.

**Fix.** One pure function, `Budget::plan_spending`, allocates the balance. Every found lie first gets the cheaper of its bond and its remaining
extensions. Bonds, the reserve for a later lie and unexecuted jobs follow. A claim waits while its bond would take another lie's funds.

**Cost.** A watcher that cannot bond all of its lies stops more of them by a replay, which earns nothing. It extends no unexecuted job while
a found lie is unfunded. The bond of an only lie is posted at once, even if it leaves nothing for a later one.

**Tests.** `no_found_lie_is_final_if_the_balance_covers_the_extensions_of_all` on random cases, `an_unaffordable_bond_does_not_release_the_funds_of_another`,
`a_bond_waits_until_it_leaves_the_extensions_of_another_lie`.
