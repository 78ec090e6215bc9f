# Replays outside the validator's process

## Problem

Release 0.3.0 ran strangers' programs on threads of the consensus process, which aborts on a panic. A replay is assigned to every
validator sooner or later and resumes after a restart, so one translator bug would have crash-looped all of them. Four 1 GiB
machines, two running and two paused, took a validator to 4 GiB. A job's class followed its `expected_steps`, so a job of 16
strides and 1 GiB was served level with the segments of real disputes.

## Choices

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Process per replay, or a pool? | One per batch and program, reused for 10 s | Per replay: a storm would translate one program thousands of times. One for all: a program that takes it over could falsify other owners' replays |
| Keys | A new executable image, no inherited descriptors, and a seccomp allowlist | `fork` alone keeps the keys in memory. Another user or a namespace needs privileges that the service lacks |
| Memory limit | The validator samples resident memory every 25 ms | `RLIMIT_AS` and `RLIMIT_DATA` count the gigabytes that each machine reserves, so they cannot tell 64 MiB from 1 GiB. A cgroup needs delegation |
| Time limit | CPU time, at a fifth of the slowest measured rate | Wall time would kill honest replays on a loaded host, at niceness 19 |
| Priority | Slots per class, and niceness between classes | Pausing processes as the thread pool paused threads: more code for the same 70% share |
| Fairness | The owner with the least CPU time starts next; nothing is preempted | Preemption needs a paused machine's memory per owner. Classes of similar cost bound the wait instead |

A wrong guess: we assumed that the child inherits no descriptor, because Rust opens all with `O_CLOEXEC`. The first run of the
test found one that the shell had passed to the validator. A key given as `/dev/fd/3` would have been readable in the same way.
