# The machine: instruction set, layout and state hash

## Problem

Three users of one definition pull in different directions. An executor runs up to 10^12 steps and needs near-native
speed. A validator checks one step from a few kilobytes, on states that a liar may have fabricated. The ledger derives
c_0 for 40,000 jobs a night and reads each payout without the job's memory. Any difference between them slashes an
honest bond or finalizes a wrong payout.

## Instruction set

Throwaway prototypes, in millions of RV64IM-equivalent steps per second on one core of a busy AMD EPYC, without
commitments. Repeats of the memory-heavy kernels varied by up to 3x.

| Engine | Stencil, 8 MiB | Monte Carlo | Random writes, 16 MiB |
|---|--:|--:|--:|
| Native `gcc -O2` | 7,283 | 2,403 | 2,112 |
| wasmtime with fuel (no exact stop) | 5,708 | 2,001 | 1,893 |
| RV64IM translator, exact stop, dirty tracking | 4,958 | 2,329 | 1,117 |
| Pre-decoded block interpreter | 706 | 546 | 182 |
| Plain interpreter | 232 | 199 | 87 |
| Cartesi machine 0.23 | 195 | 360 | 65 |

We chose RV64IM: its translator is in wasmtime's class and stops at any step, C compiles to it, and qemu is an
independent oracle. Soft-float doubles took 41 to 61 times the steps of hardware floats, so models should use fixed
point until a later version adds F and D ([machine-2.md](machine-2.md)).

## Tree

The prototypes hashed 256-byte leaves with BLAKE3 at 0.6 GB/s one at a time, 2.8 batched with AVX2 and 6.5 with AVX-512;
SHA-256 reached 1.2. BLAKE3 wins only when batched. So the domain is in the key, not in a prefix, and no hash includes
its position: inputs are exactly 256 or 64 bytes, and zero subtrees are 24 constants. Roots took 61% of the stencil's
run time at stride 2^24, 15% at 2^26 and 3.7% at 2^28, the default.

## Layout

These options were compared by reasoning, not built.

| Option | Verdict |
|---|---|
| A region table, where holes trap | A lookup on every load |
| Fixed regions between code and RAM | One range for stores, but default linker scripts put `.bss` right after the code, where a large one would collide |
| RAM right after the code, fixed regions high, holes read as zero | Chosen. One range for loads, two for stores, all page-aligned and below 2^31 |

The first version checked all 64 bits of a data address, which costs a translator a compare and a branch per access.
With addresses modulo 2^32, guard pages suffice. The price: a guest's out-of-bounds pointer that is off by a multiple
of 4 GiB aliases valid memory instead of trapping. It does so identically for everyone.

## Binding the result

A guest can write anything past its result's length, yet a reader must check the bytes against `result_root`.

| Option | Verdict |
|---|---|
| The region's subtree root | One byte past the length makes the honest result uncheckable |
| Trap unless the tail is zero | Fails a job that used the region as scratch space |
| Merkle paths in the terminal preimage | Over 1 KB more in every trace on the ledger |
| The halting step computes the truncated root | Chosen. Zeroing the last leaf's tail and its right siblings needs one proof. A halted state's preimage is 89 bytes |

Terminal states therefore have their own hash key. A forged payout is a wrong post-state of the last step, and
bisection finds it like any other.

## Witness memory

Prover and verifier run the same step on the same partial memory, so they cannot disagree on the leaves. All proofs are
under the pre-state's root. A store across a leaf boundary must therefore open both leaves before it changes either,
and update each one's sibling in the other's proof. The two paths can meet as high as the root, which a test covers.

## State transfer

An exported state omits read-only memory: otherwise each replay would carry the 256 MiB data file, and a fabricated
state could change code that is already translated. A fabricated start state with other code or limits thus cannot be
imported. That gives a liar nothing beyond withholding the state, which ends in a whole-job replay (D6).

## Measured

Release build, one core of a busy AMD EPYC, range of three runs.

| Operation | Time |
|---|--:|
| c_0, 32-byte input | 7.8-8.2 µs |
| New machine with 1 GiB of RAM | 7.6-7.9 µs |
| Create a three-leaf witness | 36.5-37.0 µs |
| Verify it | 20.6-21.1 µs |
| `result_root` of 2 MB | 0.62-0.64 ms |
| Load a 4 MB ELF file | 3.2-3.8 ms |
| Hash a 256 MiB data file, once per process | 173-178 ms |
| Page hashes of 16 MiB, one hash at a time | 39.2-39.7 ms |
| The same, batched | 4.7-5.0 ms |
| Reference interpreter, 10^8 steps, a third of them loads and stores | 1.21-1.26 s |

## Wrong guesses

- We expected the variable-length copy to dominate the reference interpreter's loads and stores. A masked 8-byte fast
  path moved the median of nine runs, alternated in threes, from 1.19 s to 1.06 s, with overlapping ranges
  (0.92-1.29 and 0.76-1.19). We dropped it: the reference should be simple, and speed is the engine's job.
- We assumed that `-Ttext=0x10000` gives segments that start there and are disjoint. GNU ld starts the code segment at
  `0xf000`, and lld emits a header segment that overlaps the code. The first loader's rules refused both. Eight
  compiler and linker combinations are now a test.

## Can the tests fail?

We planted nine bugs, one at a time, and ran the tests that need no tools.

| Planted bug | Failing tests |
|---|--:|
| `mulhsu` treats both operands as signed | 1 |
| `jalr` keeps the low bit | 2 |
| Merkle paths are not checked | 3 |
| A straddling store opens its second leaf late | 7 |
| Only the number of leaves is compared | 2 |
| The result's last leaf is not truncated | 3 |
| Import keeps static data that the guest had zeroed | 2 |
| A store trusts a fabricated `ram_end` | 1 |
| A leaf index outside the tree is accepted | 0 |

The last was masked by the comparison of leaf lists, which refuses the same witnesses; it now has its own test.
One longer fuzzing run (10^6 ELF files, 10^6 witnesses, 5 x 10^5 exported states, 2.5 x 10^6 fabricated states) found nothing.
