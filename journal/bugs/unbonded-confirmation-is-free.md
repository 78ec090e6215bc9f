# A verifier without funds lost no bond for a false confirmation

**Found by** the model that fixed [two-verifiers-bond-deadlock](two-verifiers-bond-deadlock.md), as that fix's cost.

**Symptom.** A verifier whose balance was below the bond confirmed a false trace, and lost only that balance. Funds that were locked
elsewhere came back untouched, and it could withdraw the rest when it saw the challenge.

**Cause.** Rule S8 waived the bond so that verifiers cannot deadlock, and recorded nothing in its place.

**Fix.** The missing bond is a lien, which no transfer may take from the balance. An elimination slashes the whole bond. What the balance
lacks becomes a debt, which takes every later credit. A debtor gets no further lien. Confirmations still wait for no funds.

Debts are collected between transactions. Collecting at each credit would take a lease's refund before the same claim posts it as its bond.

**Rejected.**

- Requiring funds of one bond anywhere in the account. A verifier that has withdrawn its funds would again hold up the owner's smaller
  jobs ([unfunded-claims-block-verifier](unfunded-claims-block-verifier.md)).
- Requiring only `min_bond` in the balance and bonds of a verifier other than the owner. With that rule,
  `owners_whose_funds_are_all_in_escrow_verify_each_others_batches` deadlocked.

**Limit.** An account that owns nothing and is abandoned never pays its debt. The honest parties share only the part that the balance
covered, beside the bond of the trace's first claim.

No rule removes this limit and keeps the fixes above. An account cannot lose more than it owns, so the ledger would have to refuse or ignore
its confirmation. A right and a false confirmation look the same until a challenge, so that would apply to both.
`a_verifier_without_one_batchs_bond_verifies_both_batches` requires that a right one counts from an account with 720 against a bond of 1,100.

**Cost.** A transfer makes one more read, and its estimated time rises from 10 to 13 µs. A lien costs two writes. Statements have a new
kind, `debt`, which release 0.4.0 shows as `unrecorded_in`.

**Tests.** In the ledger's `waiting_jobs`: `a_false_confirmation_from_an_empty_account_loses_a_whole_bond`,
`a_verifier_cannot_withdraw_returning_funds_after_a_false_confirmation` and `a_verifier_with_a_debt_confirms_nothing_until_it_has_paid`.
After every block of an audited test, each standing claim's bond must be posted or under a lien.
