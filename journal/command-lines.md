# A job as a command line

## The problem

None of six public flood and loss models ran: they take arguments, read several files and write others, and none sets a payout.

## Reading a dataset

The address space has 2 GiB, and a dataset 20 GB or more.

| Option | Why not |
|---|---|
| Map a window of it | A table of windows in the state, and a fault handler that downloads |
| Load by hash, with the file's root in registers | A guest can name a root whose bytes nobody has, so a step would have no successor |
| Graft a whole page in one step | The undo log and partial snapshots record words. 16 leaf proofs would be needed otherwise |
| **Copy one leaf per step, by its offset under the dataset's root** | Chosen. 5,026 bytes of witness at most. The instruction repeats itself, so the engine leaves translated code once per 4 KiB |

Fetching must cost steps, or an owner could make a watcher download 20 GB within the window of 20,000 steps.

| Option | Why not |
|---|---|
| The runtime spins on a first read | A program can jump past it, or change its table. It also burns 20 ms of CPU per chunk |
| Add to `step_count` | A bisection needs a state for every step |
| A bit per chunk in memory that the guest cannot write | A job could cycle over more chunks than a host keeps, and each cheap step would cost a download |
| **32 resident chunks and a counter among the registers** | Chosen. 176 more bytes of state. A wait changes only two counters, so the engines skip it |

The cost: random access to more than 32 MiB pays 2^26 steps for each miss. A measured rate counts those steps at the default rate, because they take no time on the owner's machine.

## The payout routine

Code is immutable, the engine translates one range, and every stock executable is linked at the same address.

| Option | Why not |
|---|---|
| Link the routine into the model | It shares the model's heap, buffers and symbols, and needs a rebuild for each routine |
| A second code range | The routine needs a linker script of ours, and its data a third writable range |
| Run it outside the code range, on the reference | About 50 times slower than translated code, on grids of millions of cells |
| **One step replaces the low subtree of memory by the routine's image** | Chosen. Any executable works, the witness is that of one leaf, and each program has its own translation |

Scratch files are in the heap, above that subtree, so `memory_bytes` bounds them and no limit of a state or a worker changes, except for the difference of the two code sizes.
A chain of more programs would need an index instead of the flag `runs_routine`, and arguments for each.

## Absent paths

gfortran calls `stat` on an output before it creates it, and creates an absent input unless the program says `status='old'`.

| Option | Why not |
|---|---|
| Every absent `stat` needs a declaration | Users would declare `*` |
| Declared outputs are optional | `--output-file '*'` would make every input optional |
| Forgive a path that the job creates at any later time | A model that lacks its restart file starts cold, and writes one at its end |
| Forgive a `stat` only if the next system calls create the path | Built first. A model that tested its restart file, computed without any system call and then wrote that file still paid. It was a guess |
| **Every look needs a declaration, and an output's exact path is one; fail a read of a file that was never written** | Chosen. A job whose dataset holds that path fails, because it can neither write the file nor leave it unwritten. So the path cannot be a forgotten input |

The cost: a Fortran model needs a declaration for each log that it does not return, and `fopen` with `"a"` needs one, because the file's size shows whether it existed.

A write to a dataset's file fails the job. A private copy would be closer to Linux, but a stale output in the directory could then reach the routine.

## What a routine inherits

The routine used to find the model's `payout_minor_units`. After the model's `500`, a routine's `7` paid 5007 with `"a"` and 700 with `"r+"`. The file is now emptied.
A routine that read it, to apply a deductible for example, would then have parsed nothing and might have paid 0, so that read fails the job.

An unflushed buffer is ordinary memory, and the machine cannot tell it from any other. Nor can it know how long a file should be. Neither differs from Linux: a model that writes 5,000 bytes
through `stdio` and calls `_exit(0)` leaves 4,096 both under qemu and here. The other causes of a partial file on Linux are a signal, a full disk and a shared mapping, and each fails the job.

## Checks

400 seeds of 400 random system calls agree with qemu line by line. They found four wrong error numbers: for a file used as a directory, twice for a trailing slash, and for renaming a file onto its own directory.

## Programs of 32 MiB

Any chunk could complete a program, so each was charged for loading it: 512 chunks at 360 ms of a block's budget. Now only the last one completes it, which costs an upload one more round trip.

The engines' tables take up to 64 bytes per byte of code. A file of nothing but instructions took 258 MB at 4 MiB. Listing only the first 8 MiB bounds that: 537 MB at 30 MiB, and 731 MB for a model
and a routine of 14 MiB each.

## Real models

Each was built from unchanged sources with the SDK, and with `gcc -O2 -ffp-contract=off` for x86-64. None needed a declaration but its outputs.

| Model | Inputs | Compared with the native build |
|---|---|---|
| EPA SWMM | 31 of its regression suite | 29 give the same binary output, and the same report except for the clock. One needs more than the default memory. One names a file with a backslash, which is absent on Linux too |
| LISFLOOD-FP 5.9 | A synthetic valley of 14,400 cells, with three solvers | All 32 files are equal |
| SFINCS, with netCDF but without HDF5 | The same valley under a surge, with binary output | The maxima are equal. Two water levels are 0 instead of -0, as under qemu |

On a devnet with two lying executors among three, ten such jobs with a routine each settled as verified, and seven lies were eliminated. The seven whose files we fetched had their native outputs and payouts.
A first job, translation included, took 2.2 to 6.8 times the native CPU time on a busy machine.
SFINCS's text output fails natively too. LISFLOOD-FP runs `mkdir` through a shell if its output directory is absent.
