# Account keys and approvals

## Problem

An account was one key. The scheduler's copy of it could submit, release, export and transfer the whole balance, which has to cover a night's
limits. The key could not be replaced, because batches and the payment history are stored under it. The transaction envelope cannot change, but it
already has a `signer` and a `principal`.

## Schema

| Table | Key | Value |
|---|---|---|
| `KeyPolicies` | account | Up to 32 keys with their roles, the approval count and the daily fee limit. Absent until the first change, so the migration writes nothing |
| `KeyProposals` | account, approver | The one proposal that it approves |
| `RunTallies` | batch, sequence | Each key's latest vote, and the latest verdict |
| `KeyFees` | account, key | The fees of its current day |

`Action::get_authority` is an exhaustive match, so a new action does not compile until someone has decided who may sign it.

## How a stolen nightly key could still move money

| Route | What stops it |
|---|---|
| Transfer, or change the keys | They need `admin` |
| Authorize a worker, which loses bonds to an accomplice | It needs `admin`. The account's revoked original key is no worker either |
| Submit trivial jobs with a huge `expected_steps`, whose fees go to an accomplice's executor | The daily fee limit |
| Release an unverified or duplicate job, move a batch to another event, fake a bank's rejection, or abort a correction | They need `reviewer`. A submitter's declaration must be its batch's first entry |
| Record a run that says it needs no approval | The ledger compares each chunk with the current policy |
| Add its own accounts to an approved run, or to one from before the policy | The ledger refuses later accounts in both cases |
| Record other accounts | The approver computes the digests from its own bank details |
| Record payments that the rules do not give | The approver plans the run again at the run's sequence number, and compares its rows in the index of policies |
| Record an invalid run, which stops its batch's exports and evidence | A cancellation, after which nobody validates it |
| Fill the mempool's queue in which its revocation waits | Each such key has a queue of its own |
| Submit jobs that pay an accomplice | Nothing on the ledger. The approver sees the model and the verifiers, and can compare its own jobs file |
| Write a file by hand | Nothing on the ledger. `evidence verify` refuses the file |

A forged run could also omit or replace rows of `PaidKeys`, after which a copy of a paid batch was paid without a question. Now the approver
checks that the rows exist, and a row's key has its run's sequence number. Rows that are written once were rejected: a half-sent run could
then occupy a key before the genuine run, and the ledger cannot read archived rows. The sequence number adds 8 bytes to a key.
A forged run can still add keys. That raises a question about the genuine batch, and names the forged one as the payer.

## Options

| Who counts the approvals | Cost | Verdict |
|---|---|---|
| The exporter, from signatures in the log | Every reader needs the history of the policy, to know who was an approver at each vote | Rejected |
| The ledger, with every vote as a log entry | k entries per run, each of which discards a half-sent run. Counting scans the batch's entries | Rejected |
| The ledger, in a tally, with one entry for the verdict | One row per run. Readers and evidence get the keys from the entries that they read anyway | Chosen |

| Who changes the keys | Revoking a stolen nightly key | One person can pay alone | Verdict |
|---|---|---|---|
| One admin | 1 person | Yes, by naming new approvers | Rejected |
| Always the approvers | k people | No | Rejected: too slow at night |
| One admin, unless the approvers or their count change | 1 person | No | Chosen |

A proposal names the policy that it changes, unless it is made with `--overwrite`. Otherwise a stolen admin key could invalidate each proposal to revoke it.
For the same reason the fee limit, which an admin sets, does not apply to a key that only approves.

| The fee limit | State per key | Most that a key can spend in 24 hours | Verdict |
|---|--:|--:|---|
| None; keep the balance low | 0 | The balance, which must cover 800 million of limits in the measured night, against fees of 8,512 | Rejected |
| A budget that an admin refills | 8 bytes | The budget | Rejected: the night stops when someone forgets |
| Fixed days of blocks | 16 bytes | Twice the limit | Chosen |

An external signer is a command, because every hardware module and key service can be wrapped in one, and a PKCS #11 binding serves only some.
It does not sign credentials: those are created inside a request's timeout, once per validator, and would ask for a PIN on every read.

## Checks

The adversary signs 500 random actions with random keys in each of 40 seeds. Its checker sees only the accepted transactions, and keeps its own tallies.
It finds each of six planted faults: a stale proposal that applies, a revoked original key that still works, an admin that changes the approvers, a revoked approver's vote, accounts
added to an old run, and a fee limit without execution fees. An exhaustive search gives the same checker every order of proposals, and of votes, in 1,258
states. It finds the first four faults.

## Wrong guesses

- Without transfers, the nightly key seemed unable to take ledger money. But an execution fee follows the declared steps, so a batch is a transfer to executors.
- No proposal was to name its previous policy, because of that stolen admin key. An old proposal then restored a key that an admin had revoked meanwhile.
- The digest of the accounts seemed to bind a run. A run could get its accounts later, though, and so could every old CSV run.
- Repeating an export needed no transaction. Once a run can be cancelled, a lagging validator could have it written again, so an export with a key now proves that its state is current.
