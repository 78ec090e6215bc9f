# Prefetching for scattered accesses

## Problem

Half of the `scatter` defender's time was execution, at 10 to 20 ns per store. We had called that a limit of memory latency, because
native code was as slow. That was wrong: the processor overlaps too few of the misses by itself. In C, on a busy Zen 5, over 16 MiB:

| Loop | ns per store |
|---|--:|
| Unchanged | 19 to 32 |
| The same within 256 KiB: the roofline | 2.1 |
| `prefetchw` just before the access | 26 to 29 |
| A second generator prefetches 8, 16, 32, 64 iterations ahead | 16, 11, 7.2, 4.3 |
| A separate loop prefetches the next 64; the next 1,024 | 7.5; 4.2 |

## Decision

A separate loop is as good as an interleaved one. It needs no change to translated code or to its proof, and cannot affect a result.
It doubles the address arithmetic, which is a loss if the table is cached. That depends on the host and its other tenants, so the engine
times both ways.

## Results

Milliseconds for 10^7 iterations, gcc, three alternating pairs. These programs were written after the first version.

| Program | Without | With |
|---|--:|--:|
| Bloom filter, 16 MiB, three probes | 514, 532, 597 | 112, 151, 113 |
| Fisher-Yates shuffle, 24 MB | 141, 160, 240 | 81, 75, 76 |
| Capped losses per policy, 24 MB, xoroshiro128+ | 331, 310, 303 | 253, 218, 211 |
| Random updates whose generator compiles to a branch: not predicted | 176, 124, 114 | 129, 165, 113 |
| Histogram of 800 KB: the trials turn it off | 15.2, 15.5, 15.4 | 15.4, 15.8, 16.2 |

So a loop that qualifies and gains nothing loses 2 to 6%. `scatter` went from 0.9 to 1.0 times native speed to 2.9 to 4.0 on Zen 5, and from 1.05
to 1.4 to 1.75 to 2.15 on a quiet Zen 3. No other bundled program has a qualifying loop. Five of 28 builds of third-party libraries have one or two; we did
not time those.

## What failed

- The first version sped up little but `scatter`. Compilers reload 64-bit constants inside loops, and it refused any address that
  depended on a load. Loads from a fixed address that the loop does not write are now part of the slice.
- About a quarter of a dissection's runs entered the loop past its start and were not prefetched. A run now begins with short budgets.
- Whole runs were sometimes as slow as before. On memory that the virtual machine had just faulted in, `prefetcht1` often had no effect:
  up to 25 ns per store, against 4.4 to 9.6 with `prefetcht0`. A test that reused one buffer had shown no difference. We do not know the
  mechanism. The hashing kernel had the same fault.
- Bursts of 256 to 2,048 accesses differed by less than the noise.
