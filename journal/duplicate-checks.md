# The index of paid jobs says who has paid, not only that someone has

Four double payments had one cause: the check for copies took "not in the index" for "not paid". The index had only the first payer of a content,
only jobs with a payment, and only one spelling. Stored keys cannot change, and no kind of log entry can be added, because clients of 0.6.0 must decode the log.
The options below were compared by reasoning and by their sizes, not by timing.

## Who writes a content key

| Option | Result |
|---|---|
| The first payer, as before | An answer about it hides every later payer |
| The first payer, and read the batches that declared themselves distinct from it | No row leads from a batch to those that name it |
| Once for each event | If a retry pays after its original was rejected, and then moves to another event, that event has no key |
| **Once for each batch that pays it** | 8 bytes for each paid job. A reading that is equal on N nights needs N - 1 answers on the last, in one command |

An answer counts in both directions. Otherwise the older batch would be asked about the newer one when it repays a returned payment.

## Results without a payment

A lower correction pays nothing, but a copy of it would pay in full. So a run also indexes each result whose key is paid.
`settle` and pain.001 have no file for such a batch, and recorded nothing.

| Option | Result |
|---|---|
| Record the empty run under the requested id | At a cutoff with unsettled jobs, the repeat finds its run, and never pays them |
| Look for corrections when the copy is exported | The index leads only to the first payer of an id |
| **An empty run under a derived id** | The requested id stays free. It also applies a correction to 0.00, which a later abort would withdraw |

An approver derives only the keys of a run's payments, because it cannot know which other jobs had settled.

## Spellings

A job whose beneficiary changes under normalization has two content keys. Readers need only the normalized one, but 0.6.0 looks up the other.
A run holds 2 keys for each of 1,000,000 jobs, so 3 keys fit up to about 667,000. Refusing a larger run would refuse an ordinary batch.
So the spelled keys fill the space that is left.

Other notations of an id, such as `1.2E4`, cannot be keys. They are compared among the event's jobs, which are loaded anyway, and raise a question:
`1.000` may be 1 or 1000.

## Runs of earlier releases

Those lack the normalized keys, and corrections without a payment. A machine version does not identify them, because a program's SDK decides that.
So each run now adds a constant key to each group that it writes, and a run without it is an old one. The first version had only one such key for a run, which doubled the rows of a lookup. The figures are calculated for a year of 40,000 jobs a night.

| Option | Result |
|---|---|
| The first export adds the missing keys to every old batch | Exact, but about 30,000 transactions on the first night, and a preview or an approver cannot send them |
| Take each id's old spelling from its first payer | Two reads for each job in every export, and wrong if old nights had several spellings |
| Read every old batch that has a row in the job's content group | Exact, and 0.4 batches if each night has its own data. Without data files it is all 14.6 million jobs, in every export and bundle |
| **The same for the nearest 400,000 jobs, and look up each padding of a number** | Exact with data files. Without, the reads end ten nights after the upgrade, and leading zeros are still found at any distance |

Old corrections have no row, so they are found through the owner's declarations, with a bound of their own.

### Why a bound remains

An old key is a hash of one of infinitely many spellings. Take a history in which one distant job is a respelled copy, and one in which it has another input.
Their indexes differ in one such hash, so a reader that has not guessed the spelling must read that job. An exact answer thus reads every old job of the group at least once.

| Option | Why it was not built |
|---|---|
| Read them once, and index the normalized keys | Without data files, the first night's export, approval and bundle read 14.6 million jobs instead of 400,000 |
| The same in steps of 400,000 jobs a night | 37 nights instead of ten read that much, and the bug stays until the last |
| Refuse if old batches remain unread | That is every night of such an owner |
| Sample the first payers' spellings, and read on only after a change | More reads every night, a full read after each lasting change of spelling, and still not exact |

So the lookup guesses what spreadsheets do to numbers, also between slashes. The rest needs a one-time pass outside the nightly export, which would be a new command.

## What stays open

- A copy beyond those bounds, if it differs by more than the padding of its numbers (`released-index-misses-distant-copies`).
- A correction that is never exported has no key.
- Other notations of an id are not compared across events.
