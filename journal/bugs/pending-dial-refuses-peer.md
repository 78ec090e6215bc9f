# A validator whose address dropped packets could not connect by dialing

**Found by** the tester of unreproduced reports, a model.

**Symptom.** After a restart it lacked a quorum for over 60 s, although its outbound connections worked.

**Cause.** The library refuses a peer while it dials that peer, and repeats a dial that has timed out at once.

**Fix.** An address or name that does not answer is not dialed for the next 5 s. The validator voted after 4.9 s. A name's other addresses
are dialed 250 ms after the first. A shorter dial timeout would not help, since the next dial still follows at once.

**Cost.** After a partition that drops packets, reconnecting can take up to 6 s longer.

**Tests.** `a_validator_whose_address_drops_packets_connects_by_dialing`, `a_silent_address_of_a_name_falls_back_to_another`.
