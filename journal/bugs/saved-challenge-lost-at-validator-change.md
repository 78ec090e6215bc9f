# A saved challenge was lost at a validator change

**Found by** a model that checked client histories.

**How it showed.** The watcher got receipts from three of four validators, logged that its challenge was saved, and was killed. One of
the three was retired, one crashed and one censored. The lie became final.

**Cause.** `fetch_receipt_height` accepted a quorum of the set that the client knew. The deadline expired under the approved successor,
whose quorum need not share an honest holder with it.

**Fix.** After collecting receipts, the client reads the active set and its approved successor, and needs a quorum of each. The members
that both sets share suffice, because they are a quorum of the successor (V2).

**Cost.** Two reads for each saved challenge. Between an approval and the switch, one crashed validator can keep the watcher from
reporting a challenge as saved; it repeats the challenge in any case.

A change that is approved after the receipts has [its own fix](validator-change-drops-saved-challenge.md).

**Test.** `receipts_need_a_quorum_of_the_approved_successor_too`.
