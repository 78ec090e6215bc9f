# A watcher that could not fund a challenge let the window close

**Found by** the tester of the core, a model, as a lead.

**Symptom.** A watcher had executed a job and seen the lie, but its balance was below the bond, because of the job's limit, other challenges or
the job's own extensions. It repeated a refused claim until the lie was final.

**Cause.** Only unexecuted jobs were extended. The reserve for challenges also counted a due job's own bond, which stopped its extensions.

**Fix.** While its pending challenges exceed its balance, it extends their windows first and without a reserve. The last extension leaves the job
to a replay. Extensions of other jobs leave the bonds of funded challenges untouched.

**Cost.** It pays up to `min_bond` and two replay shares for such a lie, and earns no reward.

**Tests.** `a_watcher_without_the_bond_extends_the_window_of_a_lie_until_its_replay`, `extensions_need_enough_cores_and_leave_funds_for_a_challenge`.
