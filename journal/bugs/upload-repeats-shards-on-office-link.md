# A dataset's upload repeats its shards on a link of 20 to 50 Mbit/s

- **Found by** a model that tested uploads over real TCP, through a router with a queue of 200 ms. No release had it.
- **Symptom.** With four validators at 50 Mbit/s, 128 MiB took 132 s and 2.9 times the bytes of the shards, instead of 48 s.
- **Cause.** The [pipelined upload](../datasets.md#the-uploads-pipeline) had 192 requests ready, so only the transfer budget limited them. That multiplies one request's rate by the number running, which assumes equal shares.
  One lucky request started many more. All were then slow, and the budget cancelled them with their partly sent bodies. The simulated link has equal shares, so no test showed it.
- **Fix.** Each holder starts with one request. An upload that takes under 1 s adds one, and one that takes over 2 s removes one. A timeout also ends the requests that wait, so a frozen holder costs one timeout.
  One run each: 45 s and 0.97 times the bytes at 50 Mbit/s, 1.05 times at 20 Mbit/s, and 0.83 at 200 Mbit/s. Below 1, the last holder repairs the rest. 1 Gbit/s stays full with 4 and with 13 validators.
- **Cost.** A fast link to four validators needs a few round trips to fill. The budget's estimate is unchanged, so one request to each of 100 validators can still exceed it.
- **Test.** `only_fast_uploads_add_requests_and_slow_ones_remove_them` and `a_timeout_ends_the_waiting_requests_and_no_later_one`. No test has a link with unequal shares.
