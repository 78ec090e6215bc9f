# What payments cannot know

Release 0.6.0 admitted eleven failures of payments. Three are fixed: [a second debit](bugs/double-execution-is-not-listed.md), [an undated one](bugs/declaration-hides-undated-booking.md)
and [a bundle's memory](bugs/hostile-bundle-exhausts-memory.md). For most of the others, a harmful history and an ordinary one give Gerdt the same bytes, so a rule that stops one stops both.
This is reasoning; none of the options was built.

| Failure | The ordinary history with the same bytes | What would tell them apart |
|---|---|---|
| A return releases a payment whose second debit was never imported | A debit and its return | Proof that no statement is missing. Their sequence numbers are optional, and the second debit can follow the last import. Once imported, it makes the repayment recoverable |
| A run that has reached the bank is cancelled before any reply, and paid again | A written file that was never sent | Gerdt sends no file. The first reply ends the cancellation, and lists the repayment |
| Payments without the policy columns do not count towards a limit | The beneficiary's payments under another policy or period | Nothing that those jobs store. Give a later night what is left of the limit |
| A mistaken `--retry-of` joins another event | A true retry, with the same ids | Only the owner. Other readings or beneficiaries raise a question, and one declaration moves the batch |
| A bundle omits later runs | A bundle of a batch that has no later run | A file cannot prove what happens after it. It states its height, and a fresh one has the rest |
| A stolen submitter's key submits jobs for an accomplice, or spends fees | The owner's own night | The approver's copy of the jobs file and of the bank details. Its [index rows](bugs/forged-policy-row-uses-limit.md) can no longer withhold money; false keys only raise a question |
| Too few approver keys remain to pay or to replace them | Someone who has the other keys claims that those are lost | A recovery without the quorum also serves a thief, and removes what approvals are for. Keep more approvers than the count |

Two could be changed, but not as a fix:

- **A digest confirms a guess of all of a run's accounts**, and a receipt's path that of the adjacent job. A salt helps only if it is secret. Every exporter, approver and auditor would need it,
  its loss would make a recorded run unwritable, and the digests of released runs are public already.
- **A file's execution date is not checked**, because no run stores it. A new field is an entry that clients of 0.6.0 cannot decode, and a run could no longer be written again for a later day.
