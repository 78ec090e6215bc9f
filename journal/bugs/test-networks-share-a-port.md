# Two test networks could be allocated the same port

**Found by** a test whose validator once found its port taken, and a model that read the harness. Which cause it met is unknown.

**Symptom.** 30 runs of `devnet create` allocated 4 ports twice.

**Cause.** A devnet's reservations end with the process that created it, so a network that commands create and start had none while it was stopped. The allocator's probe also listened, and a process that another thread spawns holds a copy of it until `exec`. Outgoing connections were a wrong guess: devnet ports are below the ephemeral range. Only one test of consensus used ephemeral ports without a reservation.

**Fix.** Those tests hold reservations, and the probe only binds.

**It recurred**, as a devnet's `Address already in use` and as a `demo` that exited with 1 during its start. Starting 160 networks at once reproduced neither, because those all hold reservations. Beside a stopped devnet, 5 of 600 new ones were allocated one of its ports. Whichever starts second then loses a validator, so the victim can be a correct test. The last such network in CI was that of `clients/python/benchmark.py`, which restarted only to raise `slot_count`. It now uses the default and never stops. That the `demo` met this cause is an inference: its message was not kept.

A random loopback address for each devnet would remove the need for reservations. It was rejected, because `no_proxy` lists and certificates name `127.0.0.1`.

**Cost.** None. Outside tests, a stopped devnet still has no reservation.

**Test.** `a_probe_detects_a_listener_and_does_not_block_one`. No test provokes a collision.
