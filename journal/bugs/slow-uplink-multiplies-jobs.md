# With many validators, a slow uplink filled with copies of the jobs

**Found by** the tester of declarations, a model. With 100 URLs at 512 kbit/s, 4,000 jobs (0.5 MB) caused 20 MB of requests and were not saved in 150 s.

**Cause.** The upload window counted sends, not copies. The first chunks went to three validators at once, which took over 3 s. The fan-out then doubled
every 3 s while the copies were still leaving, and none was cancelled.

**Fix.** A bulk send adds one validator at a time, with a delay that doubles, and the first reply cancels the other copies. Each reply then starts two
further copies, for one second or while a transaction has only refusals.

**Cost.** Redundant copies start one round trip later. If replies take over a second, resend k reaches k + 1 validators instead of 10^k.

**Tests.** `slow_links::a_slow_bulk_send_is_not_copied_to_many_validators`, `slow_links::each_bulk_resend_reaches_more_validators_on_a_slow_uplink`.

**Small sends.** A send below 16 KiB still doubled its fan-out every second. With 100 URLs, a program of 5 KiB stalled three of five
submissions at 128 kbit/s. Now it is paced too if its copies for all validators exceed 64 KiB, unless it has claims or moves. It then fails over to one
validator a second, and more slowly once its copies total 16 KiB. Test: `slow_links::a_slow_small_send_is_not_copied_to_many_validators`.
