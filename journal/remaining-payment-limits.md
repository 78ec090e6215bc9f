# Limits of payments, tables and events that remain

## The problem

The guides listed behaviours as limits although each can give a wrong payment or report. A limit is honest only if no program can do better.
Each was judged by one question: is there a valid history with the same bytes, in which the same behaviour is right?

## Those that had a fix

| Limit | Fix |
|---|---|
| A payment that the bank executed twice was listed only if one file had both debits | [Debits of different days in any files are listed](bugs/double-execution-is-not-listed.md) |
| A declaration hid a later booking without a date | [The import lists it](bugs/declaration-hides-undated-booking.md) |
| A bundle had no bound on its memory | [Its replies are decoded one at a time](bugs/hostile-bundle-exhausts-memory.md) |
| A stolen submitter's key could add false rows to the index | Approvers refuse the run, and [a forged row uses no other policy's limit](bugs/forged-policy-row-uses-limit.md) |
| The dashboard had no login | [It serves other machines only with consent](bugs/dashboard-serves-network-without-consent.md) |
| Cut files, split limits and scales in titles | [Control totals are required](exact-tables.md#damage-that-has-the-bytes-of-a-valid-file) |

## Those with a valid twin

| Limit | The valid history with the same bytes |
|---|---|
| A return releases a payment whose second debit is in a file that was never imported | There was no second debit |
| Two debits of one day, in two files with different references | A notification and a statement of one debit. Both are ordinary |
| One debit that two files date differently is listed as a possible second one | A bank whose references restart each day has executed the file twice. The entry changes no amount |
| The hold of a rest above a limit also stops the repayment of its job, with status 0 | The owner has held the job because its beneficiary is in doubt. A hold that let a new file pay would break its promise. The summary counts it |
| `--confirm-rejections` on the report of a second copy pays again | The file was sent once, as the owner has just declared |
| Cancelling a run that has reached the bank, before any reply, pays twice | The files were deleted unsent, which is what a cancellation is for |
| Payments without policy columns do not count towards a later limit | They were of another policy or period. The ledger has neither for them, so a question would stop every policy's first night |
| A wrong `--retry-of` joins another event | A true retry with the same ids |
| A stolen submitter's key pays an accomplice | The exchange's own new beneficiary. Only an approver's copy of the jobs differs |
| An account with too few approver keys can never pay again | Any recovery without them would also serve a thief with the admin key |
| A bundle omits later runs | Nothing followed it. No file proves what happens after it was written, so `verify` prints its height |
| A rebuilt event log lacks past outages and risks | No process was running to observe them. A ledger without a quorum cannot record that it has none |

## Those that need a change that this release excludes

| Limit | Why it stays |
|---|---|
| Evidence does not check a file's execution date | The run's row has none, and a repeated export may choose another. It moves no amount and no account |
| Digests confirm a guess of all of a run's accounts, or of a receipt's adjacent row | A salt would have to reach every auditor, and would change stored digests. A random beneficiary reference is one for receipts |
| The Parquet library panics on some damaged pages, and trusts a page's size up to 2 GiB | The panic becomes the error "a page is damaged" before anything is submitted. A subprocess would bound the memory too, but would copy every cell, and the Python extension has no binary to start. It was not built |
| `limit (￥)` in GBK passes on a chain in USD | Its bytes are a dollar sign in EUC-KR, and refusing every legacy sign would refuse `Limit (€)` from Excel. Control totals in plain currency detect it |

## A wrong guess

From its code, the monitor seemed to keep counting a missing result after a late upload, and a fix was written first. Its test could never produce the state:
an overdue upload counts as pending, which is read again, and a result is missing only once nobody can upload it. The fix was removed.
