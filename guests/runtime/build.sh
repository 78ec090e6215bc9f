#!/bin/sh
# Compiles the runtime with Debian 12's gcc-riscv64-linux-gnu: build.sh OUTPUT_FILE
# The result is committed as crates/vm/src/runtime.bin, so that cargo alone builds the product.
set -eu
output=$(realpath "${1:?usage: build.sh OUTPUT_FILE}")
cd "$(dirname "$0")"
# Relaxation would use gp, which belongs to the program.
compile_sources() {
    riscv64-linux-gnu-gcc -march=rv64imc_zicsr -mabi=lp64 -mcmodel=medlow -mno-relax -O2 -Wall -Wextra -Werror \
        -ffreestanding -fno-pie -fno-stack-protector -fno-tree-loop-distribute-patterns -fno-jump-tables \
        -nostdlib -static -Wl,--build-id=none "$@"
}
# The code must fit 26,368 bytes, so what no read or write executes is optimized for size. -Os would call memcpy.
small_object=$(mktemp)
trap 'rm "$small_object"' EXIT
compile_sources -fno-inline-functions -fno-inline-small-functions -fno-partial-inlining -fno-thread-jumps -fno-tree-ch \
    -freorder-blocks-algorithm=simple -r payout.c paths.c directories.c outputs.c -o "$small_object"
compile_sources -T runtime.ld entry.S start.c system_calls.c memory.c text.c streams.c dataset.c scratch.c \
    descriptors.c times.c "$small_object" -o "$output"
riscv64-linux-gnu-objcopy --output-target binary --only-section .text "$output"
chmod a-x "$output"
