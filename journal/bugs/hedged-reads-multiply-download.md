# Hedged reads multiplied a watcher's download

**Found by** the tester of the core, a model. At 5 Mbit/s a watcher downloaded 40 MiB of copies of 12 MiB of jobs, and missed a window.

**Cause.** A query went to one more validator every second, although its reply was arriving.

**Fix.** While a reply arrives, the next request accepts only 64 KiB. If its reply is larger, further copies are 15 s apart, unless the bytes stop.
Never hedging an arriving reply was rejected: one validator could withhold a small change by sending garbage slowly.

**Cost.** A Byzantine validator can delay a read above 64 KiB by 15 s, and two together any read.

**Result.** The same watcher downloads 18 MiB, and challenges in time.

**Tests.** `slow_links::a_large_page_that_is_arriving_is_not_requested_from_every_validator`, `hedging::tests`.
