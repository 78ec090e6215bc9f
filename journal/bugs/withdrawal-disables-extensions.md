# A withdrawal stopped a watcher's extensions

**Found by** the tester of the core, a model, as a lead.

**Symptom.** In the budget's test, a watcher whose account had withdrawn over half extended nothing while one selected job had a large bond.

**Cause.** The reserve for challenges was limited to half of the highest balance that the process had seen.

**Fix.** The limit is half of the current balance, the bonds and the fees that the account has paid since the process first needed an extension.

**Cost.** None.

**Test.** `extensions_need_enough_cores_and_leave_funds_for_a_challenge`.
