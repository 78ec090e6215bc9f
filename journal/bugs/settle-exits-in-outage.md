# An outage ended `settle` at five of its steps

**Found by** three models that tested payments, clients and recorded histories. With a distant cutoff, 5 s without validators gave status 6 while the command loaded its jobs,
planned or sent an upload, executed `--min-executions` or wrote the evidence. Python had the same gaps.

**Cause.** One function listed the errors that mean an outage. Some steps ran outside its loop, and others had turned their error into text.

**Fix.** The client itself waits at the request that fails ([design](../outages.md)).

**Cost.** An upload that validators refuse for good, as with full disks, now waits until the cutoff and prints the refusal. If its packs expire meanwhile, it pays for them again.

**Tests.** `settle_outages` of the command, `a_lost_quorum_or_transaction_at_each_write_only_delays_the_night`, `a_stalled_upload_is_an_outage`,
and Python's `test_a_night_survives_an_outage_at_each_request`.
