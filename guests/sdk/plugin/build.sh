#!/usr/bin/env bash
# Prints the path of the plugin for riscv64-linux-gnu-gcc, which it first compiles unless the user's cache has it.
# Without the packages for that, it prints only a warning. Without a writable cache, it uses the directory $1.
set -eu
fallback_directory=$(realpath "${1:?usage: build.sh FALLBACK_DIRECTORY}")
# The model's search paths are for RISC-V, and the plugin is for the host.
unset CPATH CPLUS_INCLUDE_PATH LIBRARY_PATH
cd "$(dirname "$0")"
include_directory=$(riscv64-linux-gnu-gcc -print-file-name=plugin)/include
if [ ! -d "$include_directory" ] || ! command -v g++ > /dev/null; then
    echo "warning: this build lacks the SDK's plugin, so its payouts can differ from x86-64's (docs/own-model.md);" \
        "install g++ and gcc-$(riscv64-linux-gnu-gcc -dumpversion)-plugin-dev-riscv64-linux-gnu" >&2
    exit
fi
digest=$({ riscv64-linux-gnu-gcc --version && uname -m && cat ./* ../gerdt_machine.h; } | sha256sum | cut -c 1-32)
# The XDG specification ignores a relative path.
case ${XDG_CACHE_HOME-} in /*) cache_directory=$XDG_CACHE_HOME/gerdt ;; *) cache_directory=~/.cache/gerdt ;; esac
plugin=$cache_directory/$digest.so
if [ ! -f "$plugin" ]; then
    mkdir -p "$cache_directory" 2> /dev/null && [ -w "$cache_directory" ] || plugin=$fallback_directory/$digest.so
    g++ -O2 -Wall -Wextra -shared -fPIC -fno-rtti -fno-exceptions -isystem "$include_directory" ./*.cpp -o "$plugin.$$"
    # Parallel builds of a model never load a partial file.
    mv "$plugin.$$" "$plugin"
fi
echo "$plugin"
