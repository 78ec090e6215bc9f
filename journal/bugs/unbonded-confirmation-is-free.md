# A verifier without funds loses no bond for a false confirmation (open)

**Found by** the model that fixed [two-verifiers-bond-deadlock](two-verifiers-bond-deadlock.md), as that fix's cost.

**Symptom.** A verifier whose account is empty confirms a false trace, and loses only what its account holds when the trace is
eliminated. The executor loses its bond, and the payout is right.

**Cause.** Rule S8 waives the bond so that verifiers cannot deadlock.

**Why it stays.** That entry lists the designs that keep the bond, and how each stalls honest jobs. A debt would not bind an account
that its holder abandons.

**Test, expected to fail.** `a_false_confirmation_from_an_empty_account_loses_a_whole_bond`.
