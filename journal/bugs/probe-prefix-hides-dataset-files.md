# A dataset's `proc` and `sys` were invisible

**Found by** a model that tested the machine. An absolute path into either directory was silently absent, and the job paid 125,000.00 for 25,000.00.

**Cause.** The runtime classified a path as a probe by its text, before any lookup. It likewise hid a dataset's `dev/null`, and left a `tmp` behind after `tmpfile`.

**Fix.** In [machine 5](../machine-5.md) only an absent path can be a probe, and only an absolute one a device. If the job has such a directory, a path that is missing from it fails the job unless it is one of Linux's own.

**Test.** `generated_system_calls_agree_with_qemu`.
