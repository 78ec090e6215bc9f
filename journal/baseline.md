# The baseline and the night benchmark

## The commit

The tag `baseline` is 94377b376b6d0eb5c7d95af975f5b7c168ac468c: the first commit that settles a batch on real processes with
tests. It has the reference interpreter, direct block broadcast, and no replay service, result storage or state sync.

Both runs below used its code on a 32-core AMD EPYC that was also compiling (load average 16 to 200).

| Command | Result |
|---|---|
| `taskset -c 0,1 gerdt demo` | 37 s; the lie was narrowed from 146 million steps to one in 7 rounds of 4 blocks |
| `gerdt bench night --validators 100 --executors 8 --job-count 100 --max-steps 1000000000` | 177 s against a floor of 53 s and a window of 12 s; no violation; 0.57 s per block; 55 MiB per validator |

In that night the interpreter ran 58 million steps a second, and the validators used 1,475 s of CPU against the workers' 888 s:
47 ms per block and validator. So on one machine, 100 idle validators need about 19 cores to keep 250 ms blocks, and a
single-machine night measures consensus more than anything else.

## How the benchmark decides things

- **The floor is measured, not modelled.** It is twice the thread CPU time of one local execution of every job, without
  intermediate hashes, over the workers' cores. Commitments and result encoding therefore count against us. A figure in steps
  per second would not do: the kernels differ by a factor of five.
- **Every outcome is compared with local execution.** For 40,000 jobs that is more work than the benchmark's own machine should
  do, so `--expected` takes the output of `batch run-local`, which can be split over machines, and only the floor is sampled.
- **Phases come from heights in the ledger**, converted by a client that samples the certified height. No node is trusted for
  a time.

## Stopping every process

| Option | Problem |
|---|---|
| A signal handler in the parent | SIGKILL leaves the nodes running |
| `PR_SET_PDEATHSIG` | Fires when the spawning thread exits, and needs `unsafe` before `exec` |
| **Nodes exit when a pipe on their stdin closes** | One idle thread per node; chosen |

Ports are taken below the ephemeral range, so that an outgoing connection cannot take the port of a stopped node. Concurrent
devnets reserve a TCP port by holding the UDP port of the same number.

## Against the baseline

On an idle 32-core machine, with one liar and seed 5, three alternating runs of that night took 110, 105 and 90 s at the
baseline and 44, 34 and 34 s at 12bb0a9. The floor fell from about 50 s to 4.6 s. Of the gain, 8 s is a shorter window,
because devnet durations now assume the translator's speed. What remains is mostly waiting: a window closes only after 34
different leaders have proposed (T4), so it took 12 to 14 s against a nominal 5.
