# One large replay blocked other owners' large replays

**Found by** the tester of the core, a model.

**Symptom.** A replay above 128 MiB waited for the whole of a long one in another class.

**Cause.** Three classes shared one large slot.

**Fix.** One overflow slot at a time may hold a large replay of another owner.

**Cost.** The worst case for any job rises from 20 to 29 GiB.

**Test.** `a_large_replay_delays_no_large_replay_of_another_owner`.
