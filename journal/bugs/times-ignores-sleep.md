# times() counted no elapsed time

**Found by** a model that tested [the clocks](../file-times.md).

**Symptom.** After a sleep of 2 s, `times()` still returned 0, where qemu-user counts 200 ticks. A comparison of every call that reports elapsed time showed the same for the uptime of `sysinfo` and for `CLOCK_TAI`.
`gettimeofday`, `time` and Fortran's `system_clock` were right.

**Cause.** These calls were constants from before the clocks advanced, and the tests compared only some clocks.

**Fix.** They read the same counter, as do the two alarm clocks. The uptime is rounded down, although Linux rounds it up: from a start at 0, the first microsecond would otherwise count as a second.

**Not changed.** Processor time (`clock`, `getrusage`, the fields of `struct tms`) stays 0, as documented.

**Test.** `every_call_that_reports_elapsed_time_counts_a_sleep_as_under_qemu`. It omits the alarm clocks, which need a host with a real-time clock device.
