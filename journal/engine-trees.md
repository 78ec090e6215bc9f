# Redesigning the translator around trees

## Problem

The [first translator](engine-translator.md) reached 0.9 x native on small kernels and about 0.65 on large programs. Before changing
anything we chose six new libraries as a hold-out set: Argon2, Expat, Oniguruma, QuickJS, tree-sitter and xz. They measured 0.605.

Figures are CPU times on one pinned thread of a shared AMD EPYC (Zen 5) virtual machine at load averages around 100. Two copies
of one variant differed by up to 6% for one program, and by 1% in a mean of 14.

## Roofline

Instructions per guest step, for gcc's builds. Native counts are callgrind's. Ours weight the disassembly by the profile;
the old figures are slightly high, because they count a block's outgoing moves on both of its paths.

| Program | Native x86 | Old | of which frame accesses | metering | New | of which frame accesses | metering |
|---|--:|--:|--:|--:|--:|--:|--:|
| SQLite | 1.00 | 1.67 | 0.34 | 0.17 | 1.22 | 0.13 | 0.06 |
| Lua | 0.99 | 1.69 | 0.23 | 0.18 | 1.32 | 0.12 | 0.07 |
| secp256k1 | 0.89 | 2.05 | 0.60 | 0.03 | 1.45 | 0.24 | 0.01 |
| zlib | 0.89 | 1.66 | 0.14 | 0.24 | 1.04 | 0.07 | 0.05 |
| Brotli | 0.84 | 1.67 | 0.32 | 0.23 | 1.21 | 0.12 | 0.05 |
| PCRE2 | 0.83 | 1.53 | 0.17 | 0.18 | 1.11 | 0.09 | 0.07 |
| zstd | 0.83 | 1.38 | 0.29 | 0.10 | 1.20 | 0.17 | 0.04 |
| bzip2 | 0.83 | 1.68 | 0.31 | 0.21 | 0.96 | 0.04 | 0.05 |

RV64IM itself therefore costs at most 1.2 x, and the old translator added about 1.65 x. Bounds checks and write tracking cost no
instructions. The GS prefix adds one cycle to a load (5.4 against 4.4 in a pointer chase) and does not slow store forwarding.
Commitments take 1% to 6%.

The earlier entry concluded from two single experiments that instruction counts are not the limit. That was wrong: each term is worth
only a few percent, so none showed above the noise.

## Decisions

**Translate only what has run.** Unseen edges become exits, so they neither split blocks nor dilute known bits. We did not keep the old
translator as a first tier, which would have doubled the code that can lose a bond. The price is the warm-up below.

**Trees, not one SSA graph.** The host enters translated code after every sample and slice. If only guest registers cross a join,
every join is an entry point, and the host merely checks the facts that the tree assumes.

**Conventions by vote.** A tree expects each register where its predecessors leave it most often. Three passes let backward edges vote.

## Each change's own gain

Speed with the change over speed without it, as a geometric mean of the libraries above except bzip2, from gcc and clang, in 11
alternating runs. The other column is the weighted instruction count without the change, which has no noise.

| Change | Speed | Instructions | Kept |
|---|---|--:|---|
| Inlining | 1.06; SQLite 1.13 and 1.19 | +6.0% | yes |
| Folded addresses | 1.05 | +5.9% | yes |
| Three allocation passes instead of one | 1.04 | +9.4% | yes |
| Fused byte loads, stores and swaps | 1.03; clang's zstd 1.17 | +3.8% | yes |
| `adc` for carries | secp256k1 1.12 and 1.14 | +1.9% | yes |
| Sinking values into rare paths | 1.02 | +3.5% | yes |
| Conditional moves | 1.02 | | yes |
| Tail duplication and unrolling | 1.02 | +4.2% | yes |
| A copy of a switch's jump in each case | 1.02 | | yes |
| Constants and known bits across trees | 1.01 | +3.2% | yes |
| Passing words without their sign extension | within noise | +0.8%, zlib +4% | yes |
| `add` directly to a slot | matrix 1.16 and 1.24 (together with the next) | | yes |
| Loads as memory operands | within noise | +0.7% | no |
| Forwarding stores to loads | 1.01 | +0.3% | no |
| Aligning jump targets to 32 bytes | within noise | | no |
| Upper bound, unsound: classical liveness with the ABI's rules | within noise | 3.5% fewer with it | no |

Multiplication for constant divisors was not timed alone. It slowed gcc's transform from 0.78 to 0.72, so a predicted unsigned 64-bit
division keeps the older checked sequence. No allocator parameter moved the instruction count by more than 1.1%. A quarter as many samples, at
longer intervals, gained 1.03.

| Change to the SDK | Speed | Kept |
|---|---|---|
| Overlapping copies instead of byte loops, word-wise `memcmp`, branch-free `__clzdi2` | 1.01; gcc's zstd 1.07 | yes |
| No hoisting of constants; clang keeps conditions as branches | 1.02 | yes |
| Free lists by address range | SQLite 1.02 to 1.07 | yes |
| Fast paths for `double` | 1.7 on two floating-point models | yes |
| Six fewer saved registers; no strength reduction; `-O3` | 0.98 to 0.99 each | no |

Floating point is by far the largest loss: those two models went from 0.033 x native to 0.041 with the translator and 0.070 with the SDK.

## Result

`gerdt bench vm --steps 2000000000 --repeats 5 --programs DIRECTORY`, medians, gcc and clang.

| Hold-out program | Before | After |
|---|--:|--:|
| Argon2 | 0.59, 0.48 | 0.78, 0.71 |
| Expat | 0.69, 0.71 | 0.94, 1.02 |
| Oniguruma | 0.57, 0.57 | 0.91, 0.94 |
| QuickJS | 0.60, 0.49 | 0.71, 0.61 |
| tree-sitter | 0.64, 0.55 | 0.74, 0.74 |
| xz | 0.71, 0.73 | 0.86, 0.83 |
| Geometric mean | 0.605 | 0.809 |

We measured the hold-out set twice at the end. The first time gave 0.828, and 0.786 for the old SDK's binaries. The tuning set then showed
the needless entry points below, and we also added the free lists and the fast paths. So the target is met within the noise, and
only for rebuilt programs. The eight tuned libraries reach 0.81 and the bundled programs 0.97, from 0.90. On a second machine,
single runs of the bundled programs, which include the warm-up, went from 0.80 to 0.87.

Medians hide that warm-up. A process's first job of 2 x 10^9 steps took 4.5 s instead of 0.47 s for SQLite, and 1.1 s instead of 0.3 s
for Lua. The old translator needed 0.9 s and 0.5 s, loading included. A single flood job of 10^8 steps went from 33 to 113 ms.

## What went wrong

- Translated code took an unseen edge and exited at its target, so the profile never learned the edge, and Lua ran at 0.02 x native.
  Exits now report their source.
- The interpreter could enter a callee whose caller had inlined it, and which then had nothing to return to. It now prefers to enter
  in the caller.
- Harmless misses after samples added entry points to secp256k1 for ever, each with a new translation. Rare misses are now ignored.
- One miscompilation: a sign extension stayed in a block that the budget exit bypasses. Real programs and the extended generator both showed it.
- LZ4, jq, libsodium and libwebp, added late as a second tuning set, showed that clang rotates words with 64-bit shifts
  (libsodium 0.71 to 0.79).

## Do the tests find bugs?

The generator gained functions with frames, recursion, altered return addresses, jump tables, rare paths and near misses of each new fusion.
We planted 45 bugs, and nine survived. One changed nothing. The others showed gaps, now closed: byte loads with another base, width or block;
a 32-bit sum under a 64-bit one; a bit test's width; flags reused after `adc`; a faulting load of an unused value; and recursion
beyond the host's stack.

After the last change, six fuzz tests passed 20,000 new seeds each, and 40 builds of 20 programs matched the interpreter at 1,000
states each. The fast paths matched the processor on 3 x 10^8 operand pairs.
