#!/usr/bin/env bash
# The SDK's compiler driver: compile.sh gcc|g++|gfortran|clang [--machine 1|2] [--allow-nan] [compiler options]
set -eu
sdk_directory=$(dirname "$(realpath "$0")")
compiler=$1 machine_version=2
shift
if [ "${1-}" = --machine ]; then
    machine_version=${2-}
    shift 2 || true
fi
export GERDT_MACHINE_VERSION=$machine_version GERDT_ALLOWS_NAN=
if [ "${1-}" = --allow-nan ]; then
    GERDT_ALLOWS_NAN=1
    shift
fi

# Results equal those of a native x86-64 build, which has a signed char and does not contract to FMA.
options=(-O2 -ffp-contract=off -fno-pie -ffunction-sections -I "$sdk_directory")
if [ "$compiler" = gfortran ]; then options+=("-specs=$sdk_directory/fortran.specs"); else options+=(-fsigned-char); fi
# The checks of assembler/rewrite.awk, the plugin and the sanitizers fail a job where x86-64 would stop, or compute another number.
options+=(-B "$sdk_directory/assembler" -fsanitize-undefined-trap-on-error)
# An operation moves into the branch that uses it, so that no check fails on a value that merge discards.
# Nor does a conversion move out of a loop, before the condition that guards it.
# Jump threading would merge the branch of floor with that of a mask, which the plugin cannot follow.
if [ "$compiler" = gfortran ]; then options+=(--param=sink-frequency-threshold=100 -fno-tree-loop-im -fno-thread-jumps); fi
if [ "$compiler" = clang ]; then
    # Keep constants where the engine can fold them, and keep conditions as branches.
    options+=(-mllvm -disable-machine-licm -mllvm -disable-constant-hoisting -mllvm -jump-is-expensive=false)
    # gcc's sanitizers would change the order in which operands are evaluated, so only clang has these.
    options+=(-fno-integrated-as -ffixed-x31 -fsanitize={integer-divide-by-zero,float-cast-overflow})
    # The GNU assembler rejects the label differences in clang's DWARF 5.
    options+=(-fdebug-default-version=4)
    set -- "${@/#-gdwarf-5/-gdwarf-4}"
    # Inlined, copysign would be unchecked in integer registers, or move before the condition that guards it.
    options+=(-fno-builtin-copysign{,f,l} -include "$sdk_directory/gerdt_clang_builtins.h")
    # The check of signbit that gcc gets from the plugin. Without volatile, clang can turn it into an unguarded copysign.
    [ -n "$GERDT_ALLOWS_NAN" ] || options+=("-D__builtin_signbit(x)=__extension__({ volatile __auto_type __operand = (x); \
        __builtin_isnan(__operand) ? (__builtin_trap(), 0) : __builtin_signbit(__operand); })")
else
    # The tuning model has fast unaligned accesses, like the engine. Scheduling before register
    # allocation and hoisting constants out of loops would use more registers than x86-64 has.
    options+=(-mno-strict-align -mtune=thead-c906 -fno-schedule-insns -fno-move-loop-invariants -ffixed-t6)
    # Without errno, nint and lround are checked instructions, which if-conversion would execute unconditionally.
    case "$compiler $*" in gfortran* | *-fno-math-errno* | *-ffast-math* | *-Ofast*) options+=(-fno-if-conversion{,2}) ;; esac
fi
sources=("$sdk_directory"/{memory,bits,arithmetic,division,data_end}.c)
link_options=(-static -s -Xlinker --gc-sections "-Wl,--wrap="{__{,u}{div,mod}ti3,{l,ll}{round,rint}{,f,l}})
libraries=(-lm)
if [ -z "$GERDT_ALLOWS_NAN" ]; then
    sources+=("$sdk_directory/copysign.c")
    link_options+=("-Wl,--wrap=copysign"{,f,l,f{32,32x,64,64x,128}})
fi

object_directory=$(mktemp -d)
trap 'rm -r "$object_directory"' EXIT
case $machine_version/$compiler in
2/gcc | 2/g++ | 2/gfortran)
    plugin=$("$sdk_directory/plugin/build.sh" riscv64-linux-gnu-gcc "$object_directory")
    command=("riscv64-linux-gnu-$compiler" "-fplugin=$plugin")
    ;;
2/clang)
    # By itself, clang may select the libraries of riscv64-unknown-elf-gcc.
    gcc_directory=$(dirname "$(riscv64-linux-gnu-gcc -print-libgcc-file-name)")
    command=(clang --target=riscv64-linux-gnu -Qunused-arguments --sysroot=/usr/riscv64-linux-gnu
        -B "$gcc_directory" -L "$gcc_directory" --ld-path="$(command -v riscv64-linux-gnu-ld)")
    # clang would execute the checked instruction before the condition that guards it, but not a call.
    options+=(-fno-builtin-{floor,ceil,round,{l,ll}{round,rint}}{,f})
    ;;
1/gcc)
    plugin=$("$sdk_directory/plugin/build.sh" riscv64-unknown-elf-gcc "$object_directory")
    command=(riscv64-unknown-elf-gcc "-fplugin=$plugin" --specs=picolibc.specs --picolibc-buildtype=release -nostartfiles)
    ;;
1/clang)
    picolibc_directory=/usr/lib/picolibc/riscv64-unknown-elf
    # Without --gcc-toolchain, clang ignores -fno-integrated-as for this target, and so bypasses rewrite.awk.
    command=(clang --target=riscv64-unknown-elf --gcc-toolchain=/usr -Qunused-arguments -nostdlib -isystem "$picolibc_directory/include"
        --ld-path="$(command -v riscv64-unknown-elf-ld)" -L "$picolibc_directory/lib/release/rv64im/lp64")
    libraries+=(-lc "$(riscv64-unknown-elf-gcc -march=rv64im -mabi=lp64 -print-libgcc-file-name)")
    ;;
*)
    echo "error: --machine is '$machine_version', expected 2, or 1 for C" >&2
    exit 2
    ;;
esac
if [ "$machine_version" = 1 ]; then
    export GERDT_ASSEMBLER=riscv64-unknown-elf-as GERDT_CHECKS_READS=
    options+=(-march=rv64im -mabi=lp64 -mcmodel=medlow)
    sources+=("$sdk_directory"/v1/*.c)
    link_options+=(-T "$sdk_directory/v1/gerdt.ld"
        "-Wl,--wrap="{malloc,calloc,realloc,memalign,aligned_alloc,free,__adddf3,__subdf3,__muldf3,__divdf3,sqrt})
else
    export GERDT_ASSEMBLER=riscv64-linux-gnu-as GERDT_CHECKS_READS=1
    sources+=("$sdk_directory"/{absent_bytes,float_traps,ilogb,packed_elements,signed_char}.c)
    link_options+=("-Wl,--wrap="{localeconv,{i,l}logb{,f,l}} "-Wl,--defsym=_ZNKSt5ctypeIwE8do_widenEc=gerdt_widen_char"
        "-Wl,--defsym=_ZNKSt5ctypeIcE"{8do_widenEc,9do_narrowEcc}"=gerdt_copy_char"
        "-Wl,--defsym=_ZNKSt5ctypeIcE10do_to"{upperEc=gerdt_convert_to_upper,lowerEc=gerdt_convert_to_lower})
    link_options+=("-Wl,--wrap="{{l,ll}{round,rint},{i,l}logb}f{32,32x,64,64x,128})
    # libgfortran calls these through weak references once OpenMP has linked any part of the thread library.
    if [ "$compiler" = gfortran ]; then link_options+=("-Wl,-u,pthread_"{mutex_{init,destroy,trylock},cond_{init,destroy,wait,broadcast}}); fi
fi

# The SDK's sources are compiled apart, so that the model's language and options do not apply to them.
# g++ would compile them as C++, even with -x c.
(cd "$object_directory" && unset GERDT_MAPS_DATA && "${command[@]/%g++/gcc}" "${options[@]}" -c "${sources[@]}")
# division.c follows the model's archives, whose members the linker takes only for undefined symbols.
mv "$object_directory"/division.{o,obj}
# The others precede --defsym, which refers to their symbols.
for object in "$object_directory"/*.o; do link_options=(-Xlinker "$object" "${link_options[@]}"); done

build_model() {
    # Link-time optimization would hide from rewrite.awk the language of a function, and which object defines it.
    # rewrite.awk recognizes a compiler's output by its .ident directive.
    # The toolchain has no library for the sanitizer's reports, so a failed check always traps.
    "${command[@]}" "${options[@]}" "${link_options[@]}" "$@" -fno-lto -fident -fsanitize-undefined-trap-on-error \
        -Xlinker "$object_directory/division.obj" "${libraries[@]}"
}

# A source that maps the data file may pass the pointer to the others, so these are compiled again with checked loads.
# Standard input and pipes can be read only once.
for argument; do if [ "$argument" = - ] || [ -p "$argument" ]; then export GERDT_MAPS_DATA=1; fi; done
GERDT_REPORT_DIRECTORY=$object_directory build_model "$@"
if [ -e "$object_directory/checked" ] && [ -e "$object_directory/unchecked" ]; then GERDT_MAPS_DATA=1 build_model "$@" -w; fi
