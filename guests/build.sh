#!/usr/bin/env bash
# Rebuilds the ELF files in elf/, which are committed so that cargo alone builds the product.
# Step counts depend on the compiler: afterwards, `cargo test -p gerdt-engine` checks the cost table
# in crates/engine/src/workloads.rs and the digest in self_test.rs.
set -eu
cd "$(dirname "$0")"
warnings=(-Wall -Wextra -Werror)
# The kernels keep gcc's default tuning, so that benchmarks of all versions run the same binaries.
for source in kernels/*.c; do
    sdk/gerdt-cc "${warnings[@]}" -mstrict-align -mtune=rocket -fschedule-insns -fmove-loop-invariants \
        -Wl,--defsym=__stack_bytes=32768 "$source" -o "elf/$(basename "$source" .c).elf"
done
for source in benchmarks/*.c examples/*.c; do
    sdk/gerdt-cc "${warnings[@]}" "$source" -o "elf/$(basename "$source" .c).elf"
done
for source in kernels/*.c benchmarks/*.c; do
    sdk/gerdt-clang "${warnings[@]}" "$source" -o "elf/$(basename "$source" .c).clang.elf"
done
chmod a-x elf/*.elf
