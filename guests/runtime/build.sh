#!/bin/sh
# Compiles the runtime with Debian 12's gcc-riscv64-linux-gnu: build.sh OUTPUT_FILE
# The result is committed as crates/vm/src/runtime.bin, so that cargo alone builds the product.
set -eu
output=$(realpath "${1:?usage: build.sh OUTPUT_FILE}")
cd "$(dirname "$0")"
# Relaxation would use gp, which belongs to the program.
riscv64-linux-gnu-gcc -march=rv64imc_zicsr -mabi=lp64 -mcmodel=medlow -mno-relax -O2 -Wall -Wextra -Werror \
    -ffreestanding -fno-pie -fno-stack-protector -fno-tree-loop-distribute-patterns -fno-jump-tables \
    -nostdlib -static -Wl,--build-id=none -T runtime.ld \
    entry.S start.c system_calls.c memory.c payout.c \
    text.c streams.c dataset.c scratch.c paths.c descriptors.c directories.c outputs.c -o "$output"
riscv64-linux-gnu-objcopy --output-target binary --only-section .text "$output"
chmod a-x "$output"
