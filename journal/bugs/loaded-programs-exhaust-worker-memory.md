# Eight cached programs took 2 GiB

**Found by** a model that tested the machine.

**How it showed.** After eight nights of a model of 8 MB with different `--env` values, an idle worker held over 2,000 MiB.

**Cause.** The cache counted programs, and a loaded one takes about 64 bytes for each listed instruction.

**Fix.** Before a load, unused programs beyond 192 MiB are evicted. Their size comes from the listing, because a file of 4 KB can declare 8 MiB of code.
That alone left peaks of 592 to 828 MiB, because a load needs twice the program's size and the allocator frees the last one late. So the listing also ends with the last executable section, and omits the constants.

**Cost.** Large programs whose jobs alternate with pauses are loaded again.

**Test.** `unused_programs_are_evicted_by_size` and `sections_change_the_size_of_a_loaded_program_but_not_its_trace`.
