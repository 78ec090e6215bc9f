#!/usr/bin/env bash
# Rebuilds the runtime and the examples, which are committed so that cargo alone builds and tests the product.
#
# The other files in elf/ stay as this script built them in releases 0.3.0 (RV64IM) and 0.4.0 (RV64GC), because
# stored jobs name the kernels by hash, and benchmarks of all releases run the same binaries.
set -eu
cd "$(dirname "$0")"
runtime/build.sh ../crates/vm/src/runtime.bin
sdk/gerdt-cc examples/flood.c -o elf/flood.elf
sdk/gerdt-cc examples/terrain.c -o elf/terrain.elf
chmod a-x elf/{flood,terrain}.elf
