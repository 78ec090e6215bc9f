# Accounts by night, the JSON API and events

## An account's money by night

An executor that had been slashed saw "This account has no batch". The ledger had lifetime totals and a row for each slash, but no
record of when an account earned or paid a fee, and few blocks had a time.

| Option | Cost | Result |
|---|---|---|
| Sum the jobs in the client | Every claim of every batch | Wrong: a fee goes to whoever stored the result, and transaction fees leave no row |
| The dashboard samples the totals | Nothing on the ledger | A process that was down has no sample, and `account statement` has no process |
| A row per account and batch | A read and a write per job | Rejected unbuilt. Transaction fees have no batch |
| The totals after each block | A write per account and block | Rejected unbuilt. It doubles the writes of a block of transfers |
| A night's number in `Account` | A comparison per change | The first plan. It changes a row that the migration and `account show` expose, and depends on the order of two updates |
| **At a block's end, save the parent state's totals if the night has no row** | A read per account and block, and a row per account and night | Chosen. No rule changes |

Differences of these rows add up to the lifetime totals by construction, also across an upgrade, whose first row is the undated rest.
They stay live: 1,000 accounts add about 28 MB in a year.

A night is fixed, from noon to noon in UTC. Hourly rows would let a reader choose the boundary, at 24 times the rows, and two
readers would then disagree about a date. A night from 21:00 to 06:00 fits in every zone from UTC-6 to UTC+9.

## The OpenAPI document

`utoipa` has its own schema trait, which `Amount`, `PublicKey` and the states lack. Each such field would need an annotation, and each enum a copy.
It was not built. They have `schemars`' trait already, and `aide` derives the document from the handlers' own types. Its release for `schemars` 1 is an alpha, so
its version is pinned, and a test compares its output with the published file.

Schemathesis (944 cases) found one kind of fault: `schemars` gives a `u32` no maximum, so the server refused numbers that the document allowed.
A validator of OpenAPI documents found another: `aide` writes a tuple in the syntax of an older JSON Schema.

## Events

| Option | Why not |
|---|---|
| Events as ledger rows | A cut-off is the owner's own, and a ledger without a quorum cannot record that |
| A height as the cursor, and no log | It loses the observations. Pages of a large batch also come from different heights |
| A log that the dashboard owns | `gerdt events` would need a running server |
| **A log that any process appends to, under a file lock** | Chosen |

An event's id follows from its cause, so detection is idempotent, and a restart needs no state but the log. A batch's end is written after its
fraud, so a batch that has that event is never read again.

A plain sequence number is unsafe as a cursor: a log that is rebuilt has the same events in another order, and the reader would skip some.
The cursor therefore includes a hash chain of the ids, and one that does not match starts at the first event.

One `cutoff.at_risk` per batch would be spent on the first minutes, when the projection is pessimistic. It repeats each half hour, which
needs no state either.

Wrong guess: that a snapshot which is refreshed on request is enough. For a running batch of 400,000 jobs, a click then waited for the whole read,
10 s in a development build on a busy machine. A request now gets the previous snapshot after 100 ms, with its age.
