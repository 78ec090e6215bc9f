# Groups of claims

## Problem

Each claim was a transaction with its own signature, mempool entry and checks. A tiny job has two. The rule that replaces this is C11 in
[protocol.md](../docs/reference/protocol.md). Leases need no transaction, and releases and returns already name many jobs.

## What a member may be

Only a claim that is free and uses the `claim` lane: a lease holder's, or any claim under a verifier's bond. Such a claim reserves no funds, needs no
receipt and never changes its lane, so a group has one lane and no price. A member that has become a bonded challenge is skipped.

The model checker and the random adversary check that a group has exactly the effect of those of its members that are such claims. Groups
then reach no new state, and every other property holds without a larger search. Each finds a planted fault: a group that takes a challenge, and
(the adversary only, because the model has one job) a group that ends at a refused member.

## Who pays for refused members

| A mempool holds a group while | Free bytes per prepaid byte | Verdict |
|---|--:|---|
| Its first member is valid | 3,000 | Rejected. One digest of 42 bytes carries 128 KiB, and one abort drops 255 other owners' claims |
| Any member is valid | 3,000 | Rejected |
| Any is valid, and all were at its admission | 100 | Rejected. Each of 100 validators gets the same large members beside a different small one |
| All are valid | 1 | Rejected. A race for one job drops the group, about every block in a night with hoarders |
| Refused members pay the fee | 1 | Rejected. A verifier needs no balance (P10), and a lease holder's claim has no fee (P8) |
| **Half of its bytes are valid (chosen)** | 2 | A block still applies every valid member of any group |

A group takes the turn of each *valid* member. With the turns of all, a verifier's faulty key could keep its honest key's claims out of the
mempool.

A dropped group can hold valid claims, and the lane's watermark does not wait for them. That affects only lease deadlines, which cost nothing, and
the verification deadline, a day later. The worker sends a claim in at most two groups and then alone, and it never groups a disagreement.

A refusal costs a validator at most the checks of half of the members. Per byte, that is 1.7 times the cost of refusing single claims. A forged
group of valid members costs 3.4 times as much, because signatures are checked last.

## When a worker sends

A claim waits only while a job is running that is declared as at most half a block, and then for half a block. Long jobs are claimed at once.
A watcher's claims become possible a block at a time, so they form groups without waiting.

**Found on the way:** the comparison meters each single claim, which the adversary had never done. A claim that ended several leases exceeded its
estimate in `cost.rs`, by 76 µs against 72. Each further lease now adds 30 µs.
