# A watcher's own dataset downloads made it miss its windows

**Found by** a model that acted as a hostile owner, on a devnet with a lying executor and no verifier.

**Symptom.** `gerdt watch` had 16 threads and a downlink of 600 kB/s, which a proxy divided among its connections. It reported 19 jobs that read
different packs as covered, and all 19 lies became final. With one thread and 300 kB/s every payout was right. A devnet's `base_window_blocks` last 3 s, and production's 60 s.

**Cause.** Every thread downloaded a pack at once. Each download was then slow enough to be hedged to every validator, so 76 connections shared the
link, and the polls got 9 kB/s. The extensions came after their deadlines.

**Fix.** Downloads of packs and indexes share the window that uploads use. It starts at two packs, shrinks after a download of over 4 s, and grows only while it is full.
In the same experiment there were then 4 to 9 connections, and all 19 payouts were right. Validators replayed 16 of those jobs, whose extensions cost the watcher 1,638.

**The first fix counted a fast failure as a fast download.** With every validator killed for 4 s in that experiment, the queued downloads failed at once
and opened the window. There were then 26 or 27 connections, and 3 and 7 lies became final in two runs. Now a failure never grows the window: at most 13
connections, and all 19 payouts right in two runs.

**Still open.** A window that a fast link has opened shrinks only as slow downloads end. After a batch at full speed the link was throttled, and 64 connections
shared it for over 45 s. At 600 kB/s all 19 payouts were right, and at 400 kB/s 16 were wrong (one run each).

**Wrong guess.** The first experiment lost a lie with one thread. The validators' replays had used the throttled link too.

**Not measured.** With 100 validators, a pack needs 34 connections instead of 2.

**Tests.** `slow_downloads_of_stored_data_do_not_all_run_at_once`, `failed_downloads_do_not_open_the_window` and `only_a_full_window_grows_and_each_step_is_the_weight_of_its_request`.
