#!/usr/bin/env bash
# Rebuilds the programs of machine version 2 in elf/ and the runtime, which are committed so that cargo alone builds the
# product. Afterwards, `cargo test -p gerdt-engine` checks the cost table in crates/engine/src/workloads.rs and the
# digest in self_test.rs.
#
# The other files in elf/ are for machine version 1. They stay as this script built them in release 0.3.0, because
# stored jobs name the kernels by hash, and benchmarks of all releases run the same binaries.
set -eu
cd "$(dirname "$0")"
runtime/build.sh ../crates/vm/src/runtime.bin
sdk/gerdt-cc -Wall -Wextra -Werror -ffinite-math-only -fno-math-errno kernels/inundation.c -o elf/inundation.elf
for name in montecarlo scatter stencil; do
    sdk/gerdt-cc -Wall -Wextra -Werror -nostdlib -Wl,-z,separate-code kernels/start.S kernels/$name.c -o elf/$name.v2.elf
done
chmod a-x elf/*.elf
