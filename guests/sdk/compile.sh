#!/usr/bin/env bash
# The SDK's compiler driver: compile.sh gcc|g++|gfortran|clang [--machine 1|2] [compiler options]
set -eu
sdk_directory=$(dirname "$(realpath "$0")")
compiler=$1 machine_version=2
shift
if [ "${1-}" = --machine ]; then
    machine_version=${2-}
    shift 2 || true
fi

# Results equal those of a native x86-64 build, which has a signed char and does not contract to FMA.
options=(-O2 -ffp-contract=off -fno-pie -ffunction-sections -I "$sdk_directory")
[ "$compiler" = gfortran ] || options+=(-fsigned-char)
if [ "$compiler" = clang ]; then
    # Keep constants where the engine can fold them, and keep conditions as branches.
    options+=(-mllvm -disable-machine-licm -mllvm -disable-constant-hoisting -mllvm -jump-is-expensive=false)
else
    # The tuning model has fast unaligned accesses, like the engine. Scheduling before register
    # allocation and hoisting constants out of loops would use more registers than x86-64 has.
    options+=(-mno-strict-align -mtune=thead-c906 -fno-schedule-insns -fno-move-loop-invariants)
fi
sources=("$sdk_directory"/{memory,bits}.c)
link_options=(-static -s -Xlinker --gc-sections)
libraries=(-lm)

case $machine_version/$compiler in
2/gcc | 2/g++ | 2/gfortran) command=("riscv64-linux-gnu-$compiler") ;;
2/clang)
    # By itself, clang may select the libraries of riscv64-unknown-elf-gcc.
    gcc_directory=$(dirname "$(riscv64-linux-gnu-gcc -print-libgcc-file-name)")
    command=(clang --target=riscv64-linux-gnu -Qunused-arguments --sysroot=/usr/riscv64-linux-gnu
        -B "$gcc_directory" -L "$gcc_directory" --ld-path="$(command -v riscv64-linux-gnu-ld)")
    ;;
1/gcc) command=(riscv64-unknown-elf-gcc --specs=picolibc.specs --picolibc-buildtype=release -nostartfiles) ;;
1/clang)
    picolibc_directory=/usr/lib/picolibc/riscv64-unknown-elf
    command=(clang --target=riscv64-unknown-elf -Qunused-arguments -nostdlib -isystem "$picolibc_directory/include"
        --ld-path="$(command -v riscv64-unknown-elf-ld)" -L "$picolibc_directory/lib/release/rv64im/lp64")
    libraries+=(-lc "$(riscv64-unknown-elf-gcc -march=rv64im -mabi=lp64 -print-libgcc-file-name)")
    ;;
*)
    echo "error: --machine is '$machine_version', expected 2, or 1 for C" >&2
    exit 2
    ;;
esac
if [ "$machine_version" = 1 ]; then
    options+=(-march=rv64im -mabi=lp64 -mcmodel=medlow)
    sources+=("$sdk_directory"/v1/*.c)
    link_options+=(-T "$sdk_directory/v1/gerdt.ld"
        "-Wl,--wrap="{malloc,calloc,realloc,memalign,aligned_alloc,free,__adddf3,__subdf3,__muldf3,__divdf3,sqrt})
else
    sources+=("$sdk_directory/float_traps.c")
fi

# The SDK's sources are compiled apart, so that the model's language and options do not apply to them.
object_directory=$(mktemp -d)
trap 'rm -r "$object_directory"' EXIT
(cd "$object_directory" && "${command[@]}" "${options[@]}" -c -x c "${sources[@]}")
for object in "$object_directory"/*.o; do link_options+=(-Xlinker "$object"); done
"${command[@]}" "${options[@]}" "${link_options[@]}" "$@" "${libraries[@]}"
