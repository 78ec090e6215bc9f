# Two test networks could be allocated the same port

**Found by** a test whose validator once found its port taken, and a model that read the harness. Which cause it met is unknown.

**Symptom.** 30 runs of `devnet create` allocated 4 ports twice.

**Cause.** A devnet's reservations end with the process that created it, so a network that commands create and start had none while it was stopped. The allocator's probe also listened, and a process that another thread spawns holds a copy of it until `exec`. Outgoing connections were a wrong guess: devnet ports are below the ephemeral range. Only one test of consensus used ephemeral ports without a reservation.

**Fix.** Those tests hold reservations, and the probe only binds.

**Cost.** None. Outside tests, a stopped devnet still has no reservation.

**Test.** `a_probe_detects_a_listener_and_does_not_block_one`. No test provokes a collision.
