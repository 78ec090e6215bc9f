# Machine 5: the runtime against qemu-user

## The problem

Testers settled wrong payouts with ordinary programs on machine 4, although its interpreter and translator agreed. The runtime decided by a path's
text before it looked at the job's files. Its differential test had one fixed tree, no absolute path, no data file and no routine, so it reached none of those cases.
The runtime is part of every state hash, so each later fix would cost another version.

## The test

`linux_equivalence.rs` generates a tree or a data file, and 300 operations for a model and perhaps a routine. The same binaries run under qemu-user.
The logs and the payouts must be equal. The only excused failure is a payout in a subdirectory.

On machine 4, its 200 seeds find six of the reported bugs by themselves: `directory-access-denied`, `probe-prefix-hides-dataset-files`, `listing-omits-data-file`,
`payout-after-chdir-is-ignored`, `routine-inherits-model-stack` and `directory-idioms-fail-job`. They also find the file times. A test keeps that so.
We did not see them reach `repeated-munmap-destroys-files`, which has a fixed script. Long logs, stale outputs and truncation are outside the generator, in `idioms.rs`.

It missed `created-tmp-directory-vanishes`, because it kept absolute paths away from `tmp` and `dev`, and a rewritten file's time, because it only compared times with 0.
It now has both, and files in Linux's `/tmp`, and finds both bugs in the runtime that had them. That changed what its 200 seeds reach: one version lost the nested payout of machine 4, and the next the stack.
So each operation now also has a case of its own.

It also found these, which nobody had reported. All are fixed:

- `O_CREAT` with a final slash gave `EISDIR` before it had resolved the parent, and `rename` gave `ENOTDIR` likewise.
- `stat(".")` in a removed directory gave `ENOENT` (seed 489). `rmdir(".")`, which we read beside it, succeeded.
- An empty `readv` of a directory gave `EISDIR`.
- `tmpfile` returned NULL if the dataset had a file `tmp`.
- A removed file stayed mapped after its `munmap`, in the first version of that fix.

**Wrong guess.** The first generator enabled 10 to 60% of the operations, and gave every case odd paths. Frequent differences in modes and error numbers then ended each
comparison early, and it found neither the payout, the stack nor the times. Now a case has 2, 4, 8 or 24 operations, and half of the cases have only plain paths.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| The routine's stack | Its first step replaces that subtree by zeros, with one more proof | Clearing or scanning 16 MiB takes over two million steps. Stopping at a gap of zeros misses a sparse frame |
| A long log | The first 32 MiB are stored | Storing none would break a routine that reads the model's standard output |
| The payout | It keeps its own buffer | As an ordinary file it would take a slab of 256 KiB from every job's heap |
| The invalid flag in translated code | A `csrs` also writes the flag at bit 9. That never equals the cached flags, so the existing slow path traps | Leaving translated code at each `csrs` would do so for each inexact 128-bit operation |

None of these rejected options was built or timed. The runtime grew from 19 to 25 KB.

### The working directory

We first kept it at `/`, because programs may rely on `/data`, and declarations on `tmp/x` for `/tmp/x`. That was wrong: `getcwd` plus `tmp` is then `/tmp`, and no rule can tell which a program means.

| Option | Result |
|---|---|
| `/tmp` is the job's `tmp`, and vanishes while it is empty | Built first. A model's own `tmp` vanished too, and three kinds of path failed valid jobs |
| Keep it once the job has called `getcwd`, or fail the job then | `realpath` beside `tmpfile` is ordinary, and would list or fail wrongly |
| **`getcwd` gives `/gerdt/1/2/3/4/5/6/job`, and `/tmp` is a tree of its own** | Chosen. Other absolute paths still mean the job's files, and declarations still say `tmp/x`. Only listing `/tmp` beside a dataset's `tmp`, and two outputs with one name, fail |

With only `/gerdt`, `realpath("../x")` gave `/x`, and so opened the job's `x`, as on machine 4. With `/gerdt/job`, a tester did the same with `../../x`.
It now takes eight `..`, which reach `/` from most directories on Linux too. Failing such paths once a job has called `getcwd` would refuse a model that logs its directory and reads `/data`.

### Libraries that hide the end

**glibc's mode `m`** maps the file, and calls `fstat` both at the end and after every `fseek`, so that call shows nothing. But it reads the file normally if its first `lseek` gives another offset.
The runtime answers that one call with 0, and fails the job unless glibc's `munmap` follows. That replaced the SDK's wrappers, and covers every build.

**Fortran's direct access** has no such fallback. One stock binary that takes its record length from its input makes the same 36 system calls for a whole record of 3,000 bytes and
for a record of 4,000 that is cut to 3,000: the only read is of 131,072 bytes. qemu-user pays the same for both. So no rule on system calls can fail only the second.

| Attempt | Records of 4,000, 4,096 and 8,192 bytes, cut to 3,000 | Cost |
|---|---|---|
| None | All pay | |
| `GFORTRAN_UNFORMATTED_BUFFER_SIZE=1` in every job | The first fails. The others pay, because their reads look like glibc's and Rust's buffers | A strided read of 100,000 values takes 51.0 million steps instead of 17.4. `getenv` differs from Linux |
| No excuse for a short read of 131,072 bytes | All fail, and so does every whole file | Each such model declares `--read-to-end`, and loses all checks. Not built |
| The first, and no excuse for a short read on a descriptor with `O_CLOEXEC`, which libgfortran sets. Formatted files get a buffer of 8,191 bytes, which keeps its excuse | All fail, and a short last record stays valid. But a record of 8,191 bytes still pays, as does a formatted one that is read as one field | A million small sequential records take 16 times the CPU time (3.56 s for 0.22), and a strided read of 500,000 values 6 times. The runtime cannot tell a direct-access file, so every unformatted one pays that. Built, and dropped |
| **The SDK wraps libgfortran's reads** | All fail | Chosen. A build without the SDK stays `stock-libraries-hide-truncation` |

With libgfortran's own buffers, the length that a statement needs never reaches a system call, formatted or not. A fix must therefore disable those buffers, as above, or change the library, as the SDK does.
Reading that length from the library's registers would hold for one build of it, and was not tried.

## Real models

Each has unchanged sources, and was built by the SDK of the release that ran it. SFINCS has binary output, and was linked without netCDF's C library. The inputs are synthetic.
Both machines needed only `--output-file` and a default payout, and gave the same result root, before [the clock moved](file-times.md) by a second.

| Model | Steps with 0.6.0 | On machine 5 |
|---|--:|--:|
| SWMM, 150 conduits | 2,786,426,647 | 6,279 more |
| LISFLOOD-FP 5.9, 14,400 cells, acceleration solver | 2,512,973,092 | 20,878 fewer |
| The same, Roe solver | 3,543,192,911 | 8,614 fewer |
| The same, diffusive solver | 2,201,402,581 | 2,904 fewer |
| SFINCS, 14,400 cells | 15,325,079,477 | 527,697 more |

**Machine 5 is as fast as machine 4.** These are CPU times of `gerdt vm run` over those of 0.6.0, for the same binary and other synthetic inputs. The three builds ran at the same time on one pinned processor of a busy host.

| Program | Runs | Before [the clock counted steps](file-times.md#computing) | After |
|---|---|--:|--:|
| SWMM, about 19 billion steps | 7 inputs | 0.98 (0.91 to 1.06) | 1.00 (0.92 to 1.09) |
| LISFLOOD-FP, acceleration solver, about 11 billion | 7 inputs | 0.99 (0.93 to 1.04) | 0.99 (0.95 to 1.01) |
| SFINCS, 64 billion | 1 input, 3 times | 0.99 (0.98 to 1.00) | 0.99 (0.98 to 1.00) |
| The 20 programs of `gerdt bench vm` | 3 seeds | 1.00 (0.99 to 1.02) | 1.00 (0.99 to 1.02) |

**Wrong guess.** On its first input SWMM was 5 to 7% slower in each of three runs, which we took for a regression. Six other inputs showed as much in both directions.
The steps are equal within 0.001%, so we suppose that the profiler's samples fall on other instructions, and select another translation.

A Rust model that uses `/tmp`, listings, `canonicalize`, file times and a `BufReader` printed and paid what it does under qemu-user, and failed on a truncated file.

## What no rule can catch

In each of these, qemu-user pays the same, and a valid model executes the same instructions or system calls.

| Admitted failure of 0.6.0 | Case | The valid model that looks the same |
|---|---|---|
| `argument-order-changes-payout`, `other-x86-divergences` | The order of a call's arguments, `ilogb(0)`, `ranlux`, and narrow integers between Fortran and C | Any. The binary has one behaviour, which the language allows |
| `unchecked-short-input-pays` | A `scanf` that converts too few values, or an ignored `iostat` | One that reads values until the text ends |
| `float-division-by-zero-pays-limit` | A floating-point division by zero | One that bounds a time step by `fmin(limit, distance / speed)` in still water |
| `quiet-nan-pays` | A quiet NaN that only meets `==`, printing or `pow(x, 0)` | One that skips or copies a raster's missing cells |
| `saturating-conversion-pays` | A conversion that saturates | One that converts a raster's missing value, -3.4e38, and then skips the cell |
| `handles-nans-disables-checks`, `discarded-nan-fails-valid-job` | `--handles-nans` disables all checks, and a discarded NaN fails without it | Whether a NaN matters depends on later instructions. Neither the harmless nor the harmful one is marked |
| `truncated-data-still-pays` | A text that is cut after a line break, or an ignored short read of a buffer's size | One that reads the whole of a shorter file. Only the digest tells them apart |
| `partial-output-reaches-routine` | An unflushed output that reaches the routine | One that writes exactly those bytes and calls `_exit` |
| `stock-memcpy-fails-at-file-end` | glibc's `memcpy` at the end of a mapped file | Here it is the valid one: its load of a whole word equals that of a truncated 64-bit number. It stays an expected failure |

Two more rows were about models. `translator-may-not-terminate` has [its own entry](translator-budgets.md). `old-batches-keep-unsafe-runtime` stays:
stored batches of machines 2 to 4 keep their runtimes, because their claims and hashes are final.

## Leads that remain

- A trampoline needs executable memory, and the code of a job is immutable. `setlocale` and `iconv_open` load files of the host, which a job has not. They fail visibly, as runtime.md says.
- A formatted direct-access read with `x` in the last 80 bytes of a file makes libgfortran read at the end. The job fails visibly without `--read-to-end`.
