#!/bin/sh
# Rebuilds the ELF files in elf/, which are committed so that cargo alone builds the product.
# Step counts depend on the compiler: afterwards, `cargo test -p gerdt-engine` checks the cost table
# in crates/engine/src/workloads.rs.
set -eu
cd "$(dirname "$0")"
for source in kernels/*.c examples/*.c; do
    sdk/gerdt-cc -Wall -Wextra -Werror "$source" -o "elf/$(basename "$source" .c).elf"
done
chmod a-x elf/*.elf
