# Machine 5: the runtime against qemu-user

## The problem

Testers settled wrong payouts with ordinary programs on machine 4, although its interpreter and translator agreed. The runtime decided by a path's
text before it looked at the job's files. Its differential test had one fixed tree, no absolute path, no data file and no routine, so it reached none of those cases.
The runtime is part of every state hash, so each later fix would cost another version.

## The test

`linux_equivalence.rs` generates a tree or a data file, and 300 operations for a model and perhaps a routine. The same binaries run under qemu-user.
The logs and the payouts must be equal. The only excused failures are a payout in a subdirectory, and three absolute paths that both Linux and the job could mean.

On machine 4, its 200 seeds find six of the reported bugs by themselves: `directory-access-denied`, `probe-prefix-hides-dataset-files`, `listing-omits-data-file`,
`payout-after-chdir-is-ignored`, `routine-inherits-model-stack` and `directory-idioms-fail-job`. They also find the file times. A test keeps that so.
We did not see them reach `repeated-munmap-destroys-files`, which has a fixed script. Long logs, stale outputs and truncation are outside the generator, in `idioms.rs`.

It also found these, which nobody had reported. All are fixed:

- `O_CREAT` with a final slash gave `EISDIR` before it had resolved the parent, and `rename` gave `ENOTDIR` likewise.
- An empty `readv` of a directory gave `EISDIR`.
- `tmpfile` returned NULL if the dataset had a file `tmp`. The job now fails.
- A removed file stayed mapped after its `munmap`, in the first version of that fix.

**Wrong guess.** The first generator enabled 10 to 60% of the operations, and gave every case odd paths. Frequent differences in modes and error numbers then ended each
comparison early, and it found neither the payout, the stack nor the times. Now a case has 2, 4, 8 or 24 operations, and half of the cases have only plain paths.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The working directory | It stays `/`. A path that could mean both Linux's file and the job's fails the job | `/job` would separate the two, but programs and declarations may rely on `/data` and on `tmp/x` for `/tmp/x` |
| The routine's stack | Its first step replaces that subtree by zeros, with one more proof | Clearing or scanning 16 MiB takes over two million steps. Stopping at a gap of zeros misses a sparse frame |
| A long log | The first 32 MiB are stored | Storing none would break a routine that reads the model's standard output |
| The payout | It keeps its own buffer | As an ordinary file it would take a slab of 256 KiB from every job's heap |
| A short direct-access record | The SDK wraps the statement | Unbuffered reads need a variable in every job's environment, cost a system call for each item, and still excuse records of 4,096 and 8,192 bytes and formatted ones |
| The invalid flag in translated code | A `csrs` also writes the flag at bit 9. That never equals the cached flags, so the existing slow path traps | Leaving translated code at each `csrs` would do so for each inexact 128-bit operation |

None of the rejected options was built or timed. The runtime grew from 19 to 23 KB.
SWMM 5.2.4 ran one synthetic network of 150 conduits, with the same declarations and the same result root on both machines. It took 7,971,651,252 steps on machine 4,
and 6,791 more with the new SDK on machine 5. It was not timed. LISFLOOD-FP and SFINCS were not run, so neither their outputs nor their speed are confirmed.

## What no rule can catch

In each of these, qemu-user pays the same, and a valid model executes the same instructions or system calls.

| Case | The valid model that looks the same |
|---|---|
| The order of a call's arguments, and the other differences from x86-64 | Any. The binary has one order, which the language allows |
| A `scanf` that converts too few values, or an ignored `iostat` | One that reads values until the text ends |
| A floating-point division by zero | One that bounds a time step by `fmin(limit, distance / speed)` in still water |
| A quiet NaN that only meets `==`, printing or `pow(x, 0)` | One that skips or copies a raster's missing cells |
| A conversion that saturates | One that converts a raster's missing value, -3.4e38, and then skips the cell |
| `--handles-nans` disables all checks, and a discarded NaN fails without it | Whether a NaN matters depends on later instructions. Neither the harmless nor the harmful one is marked |
| A text that is cut after a line break, or an ignored short read of a buffer's size | One that reads the whole of a shorter file. Only the digest tells them apart |
| An unflushed output that reaches the routine | One that writes exactly those bytes and calls `_exit` |
| glibc's `memcpy` at the end of a mapped file | Here it is the valid one: its load of a whole word equals that of a truncated 64-bit number. It stays an expected failure |

Stored batches of machines 2 to 4 keep their runtimes, because their claims and hashes are final.

## Leads that remain

- A trampoline, `setlocale` and `iconv_open` fail, as runtime.md now says. A slab in the middle of the heap can make a routine need more `memory_bytes`.
- The proof rejects a translation of `fadd.d; fmv.x.d; srli 63` inside libgcc's conversion to 128 bits, with "a register differs". The code is then interpreted, and the result is right.
  `guests/tests/invalid_flag.c` shows it if the sum is a `double`. The rejected tree has no `csrs`, and a tester saw the same on machine 4. We have not found which side errs.
- The translator's passes have no common budget. The loops that we read are bounded by the sizes of the graph, a tree and a proof, or grow a finite mask, but that is no proof.
  A panic aborts the process, so a budget needs an error path through every pass, or a child process as validators have.
