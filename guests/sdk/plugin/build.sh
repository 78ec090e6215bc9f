#!/bin/sh
# Compiles the plugin for this host's riscv64-linux-gnu-gcc: build.sh OUTPUT_FILE
# The result for Debian 12 on x86-64 is committed, so that its users need no further package.
set -eu
output=$(realpath "${1:?usage: build.sh OUTPUT_FILE}")
cd "$(dirname "$0")"
include_directory=$(riscv64-linux-gnu-gcc -print-file-name=plugin)/include
if [ ! -d "$include_directory" ]; then
    echo "error: the SDK's plugin needs the packages g++ and gcc-$(riscv64-linux-gnu-gcc -dumpversion)-plugin-dev-riscv64-linux-gnu" >&2
    exit 1
fi
g++ -O2 -Wall -Wextra -Werror -shared -fPIC -fno-rtti -fno-exceptions -s -isystem "$include_directory" plugin.cpp calls.cpp reads.cpp -o "$output.$$"
chmod a-x "$output.$$"
# Parallel builds of a model never load a partial file.
mv "$output.$$" "$output"
