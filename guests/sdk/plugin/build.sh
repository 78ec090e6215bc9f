#!/usr/bin/env bash
# Prints the path of the plugin for the compiler $1, which it first compiles unless the user's cache has it.
# Without a writable cache, it uses the directory $2.
set -eu
fallback_directory=$(realpath "${2:?usage: build.sh GCC FALLBACK_DIRECTORY}") compiler=$1
# The model's search paths are for RISC-V, and the plugin is for the host.
unset CPATH CPLUS_INCLUDE_PATH LIBRARY_PATH
cd "$(dirname "$0")"
include_directory=$("$compiler" -print-file-name=plugin)/include
if [ ! -d "$include_directory" ] || ! command -v g++ > /dev/null; then
    packages=g++
    [ -d "$include_directory" ] || packages+=" gcc-$("$compiler" -dumpversion)-plugin-dev-${compiler%-gcc}"
    echo "error: cannot compile the SDK's plugin for $compiler; run: sudo apt-get install $packages" >&2
    exit 1
fi
digest=$({ "$compiler" --version && uname -m && cat ./* ../gerdt_machine.h; } | sha256sum | cut -c 1-32)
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
