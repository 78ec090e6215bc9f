# A large batch was never submitted at 2 Mbit/s

**Found by** the tester of the clients, a model.

**Cause.** 64 chunks of 64 KiB shared the uplink. After a second each also went to the other validators, and all copies reached the fixed 20 s
of the client and of the validator together. Eight concurrent chunks of a data file exceeded their 15 s likewise.

**Fix.** A window limits concurrent uploads. It starts at one request, grows with each fast reply and shrinks with each slow one. A send's timeout grows
with its size, because socket buffers hide its progress from the client. The validator restarts its 20 s after each sixteenth of a body, and
at least 64 KiB. That is what reserving the body's memory again would cost, so holding the budget is no cheaper than before.

**Cost.** An upload takes a few more round trips to reach its full rate, and leaves a silent validator after 3 s instead of 1 s. If no validator replies,
a send of 64 KiB fails after 36 s instead of 20 s.

**Tests.** `slow_links::a_submission_that_is_being_sent_outlasts_the_timeout`, `slow_links::concurrent_bulk_sends_do_not_flood_a_shared_uplink_with_copies`,
`rpc::body::tests::a_body_times_out_only_without_progress`.
