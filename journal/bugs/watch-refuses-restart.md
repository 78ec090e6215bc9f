# `gerdt watch` could not restart while it spent its reserve

**Found by** a model that tested the independent watcher.

**Symptom.** A watcher with 130 extended a lie, and was restarted at 98.06. It exited, and the lie became final, although the remaining extensions cost 69.

**Cause.** The start required `min_bond`, a check that is older than extensions.

**Fix.** If the account's paid fees cover the shortfall, it warns and runs. An account that was never funded is still refused.

**Cost.** An account that fees have emptied also starts, with the warning.

**Test.** `watch_restarts_after_fees_have_taken_its_balance_below_min_bond`.
