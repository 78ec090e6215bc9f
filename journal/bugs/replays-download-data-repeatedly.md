# Two owners' replays downloaded their data files repeatedly

**Found by** a model that followed earlier testers' leads.

**How it showed.** 80 replays with two files of 128 MiB made the validators read 21 GiB.

**Cause.** A validator kept one file, and downloaded the next under the mutex that all replays need. Its slots alternate between owners.

**Fix.** It keeps the latest 512 MiB of data files and four datasets, each with its own lock, and evicts none that a replay uses.

**Cost.** Up to 256 MiB of files and three datasets more in memory. Files that alternate and exceed 512 MiB in all are still downloaded again.

**Test.** `two_alternating_inputs_are_loaded_once_and_a_third_evicts_only_an_unused_one` and `a_download_does_not_block_the_request_for_another_input`.
