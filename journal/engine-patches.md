# The first job of a large program

Figures are CPU seconds on a shared AMD EPYC at load averages of 60 to 140, from single runs unless stated. Trust them to about 15%.
SFINCS, SWMM and LISFLOOD-FP served for tuning. [Benchmarks](../docs/reference/benchmarks.md#short-runs-and-first-jobs) has the final figures.

## Problem

SFINCS on a million cells took 57 s, and still 23 and 32 s in its next two jobs, against 1.4 s natively. A log of the translations and a histogram of the misses showed three causes:

1. **After each `fesetround`, about 1,000 translated steps were interpreted.** libgfortran calls it twice for each number that it reads. The interpreter then
   passed every entry point until the current call had returned, and that call was `strtof`. No translation could repair this.
2. **Every new loop retranslated the whole program.** Set-up is a series of some 50 loops over the cells. A run of 40,000 cells made 24 drafts, which grew to 116 ms.
3. **An interpreted step cost over 20 ns**, with a `BTreeSet` lookup and a `match` to record it, and five locks for each miss.

## Roofline

That small run executes 37,000 edges, of which 14,000 run at least 16 times.

| Part | Rate | Least cost |
|---|---|--:|
| Loading: decoding, and two analyses of dead registers | 0.3 µs per instruction | 0.18 s |
| One optimized translation: a third each for the plan, the emitter and the proof | 13 µs per edge | 0.18 s |
| Interpreting each edge until it is hot | 10 ns per step | under 0.01 s |

So an engine that knew the future would add 0.4 s to a native run of 0.3 s. A first job of that length cannot take twice the native time.
One that does not know it should lose about as much to waiting as it spends on translating, and translates some code twice: about 1 s. We reached 1.2 to 1.5 s.

## Options

| Option | Result |
|---|---|
| Whole translations only, with cheaper misses | Not built. By calculation, each of 24 phases loses twice 70 ms |
| Patches of only the missed code, or of its function | Not built. A loop that calls `powf` would leave its patch in each iteration |
| **Patches of the missed code and of a short interpreted run around it, beside one optimized translation** | Chosen. A loop's patch takes 0.3 to 1 ms |
| Calls between translations without an exit | Not built. Each has its own frame and its own proof |
| Optimizing one patch instead of the whole program | Not built. The large case optimizes six times, for 0.82 s, of which this might save 0.5. SWMM would gain nothing |
| Translations or profiles on disk | Not built. A worker's process outlives its jobs, and stored code would need its proof again |

## Each change's own gain

Rows are cumulative. A pair is a process's first job and its third.

| Change | SFINCS, 10^6 cells | SFINCS, 40,000 | SWMM `user1` |
|---|---|---|---|
| Before | 57, 32 | 6.0, 1.4 | 2.7, 0.45 |
| Patches, entry at any entry point, flags per instruction in the profiler, one lock per 512 steps | 6.2, 3.9 | 2.4, 0.75 to 1.1 | 1.6, 0.46 |
| An unchanged rounding mode stays in translated code; hashed tables of calls. It includes the arithmetic without NaNs | 5.2, 2.6 | 2.3, 0.61 | 1.8, 0.36 |
| Usages are estimated again only where they change; the flags' cache outlives an exit | 5.5, 2.6 | 2.4, 0.67 | 1.6, 0.44 |
| Dead registers by basic blocks: loading alone | 0.35 to 0.21 | | 0.20 to 0.11 |
| A quarter of the samples after a patch, and fewer analyses for prefetching: first jobs, twice | 5.7 to 4.8, 5.8 to 5.4 | 2.1 to 2.2, 2.1 to 2.0 | 1.7 to 1.6, 1.7 to 1.5 |
| One dispatch for common floating-point steps: 6 x 10^8 steps on the interpreter, twice | | | 3.8 to 2.8, 3.7 to 2.7 |

The parts of the first two changes were not timed apart. The dense tables of calls took 8 bytes for every 2 bytes of code, and 4 to 10 ms in any patch with a call.
The third change is within the noise here, although its functions had a tenth of a first job's samples.

Six integer libraries kept their speed, within 15% for zstd and 5% for the others, although the optimized translation now omits edges that ran fewer than 16 times.
SQLite's first 4 x 10^9 steps went from 2.9 to 2.2 s, and QuickJS's from 2.4 to 1.6.

## Wrong guesses

**The thresholds hardly matter.** The sum of six first jobs, with the variants running at the same time:

| Variant | Seconds |
|---|--:|
| An optimization after a loss of 1,024 steps per edge, and as much more for each earlier one | 24.9 |
| 256, and half as much more | 24.6 |
| 512, and a quarter more. The following rows change this one | 24.6 |
| Edges are hot after 4 runs; after 1 | 24.8; 28.5 |
| Patches after 96 steps per edge instead of 256 | 24.7 |
| Four times as long a run before a patch | 26.3 |
| **No patch unless misses lose one step in 16, instead of 48** | 23.7 |

**Patches do not help a program with one large loop.** SWMM's time step has 18,000 hot edges, and meets new ones for 10^10 steps as its conduits fill. Each such miss costs
1.1 µs. A patch holds a third of the loop, so the exits go on until the next optimization. That is why its first job still loses 3 s.

**Counting every patch's loss towards an optimization** made the small case optimize three times in its first 4 x 10^8 steps. Only the share of old code counts now.

**The third of several short jobs takes twice as long as the fourth**, because of one more optimization. We blamed the rule that optimizes again after 32 times the steps, and f639b451
made it wait. Nothing changed, since the loss on rare edges causes the same optimization, so we reverted it.

**The documented worst case was too low.** A program with 131,072 functions took 1.4 GB, also before these changes. With a cost for each function it takes 0.28 GB.

## A job's fixed cost

An executor with 8 threads spent a quarter of its time in the kernel on jobs of 0.07 s. Each `mprotect` and `munmap` interrupts every thread, and a job made about 25.
Now a thread keeps the memories of its last jobs, and resets the chunks that their trees show as changed. A region that changed stays writable across a checkpoint or a job, and counts as written.

| Microseconds per job, with 8 threads | `stencil` | `montecarlo` | `scatter` | `inundation` |
|---|--:|--:|--:|--:|
| 10^4 to 10^5 steps: before, after | 3,600, 1,320 | 1,580, 560 | 8,250, 6,280 | 4,000, 1,560 |
| In the kernel | 2,260, 160 | 1,050, 190 | 3,370, 260 | 2,380, 240 |
| In the kernel, for 5,000 times the steps | 2,680, 1,520 | 1,300, 1,280 | 3,680, 1,320 | 13,070, 4,810 |

What remains is hashing and zeroing the pages that the job has written: a tiny `scatter` job touches nearly all of its 16 MiB.
