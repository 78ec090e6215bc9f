#!/usr/bin/env bash
# The SDK's compiler driver: compile.sh gcc|g++|gfortran|clang [compiler options]
# It only chooses options and libraries. The machine's rules hold for every compiler.
set -eu
sdk_directory=$(dirname "$(realpath "$0")")
compiler=$1
shift
if [ "${1-}" = --allow-nan ]; then
    echo "warning: --allow-nan has no effect; pass --handles-nans to gerdt when you run the model" >&2
    shift
fi

# As on x86-64, char is signed and nothing is contracted to FMA.
options=(-O2 -ffp-contract=off -fno-pie -ffunction-sections -I "$sdk_directory")
if [ "$compiler" = gfortran ]; then options+=("-specs=$sdk_directory/fortran.specs"); else options+=(-fsigned-char); fi
if [ "$compiler" = clang ]; then
    # By itself, clang may select the libraries of riscv64-unknown-elf-gcc.
    gcc_directory=$(dirname "$(riscv64-linux-gnu-gcc -print-libgcc-file-name)")
    command=(clang --target=riscv64-linux-gnu -Qunused-arguments --sysroot=/usr/riscv64-linux-gnu
        -B "$gcc_directory" -L "$gcc_directory" --ld-path="$(command -v riscv64-linux-gnu-ld)")
    # Keep constants where the engine can fold them, and keep conditions as branches.
    options+=(-mllvm -disable-machine-licm -mllvm -disable-constant-hoisting -mllvm -jump-is-expensive=false)
else
    command=("riscv64-linux-gnu-$compiler")
    # The tuning model has fast unaligned accesses, like the engine. Scheduling before register
    # allocation and hoisting constants out of loops would use more registers than x86-64 has.
    options+=(-mno-strict-align -mtune=thead-c906 -fno-schedule-insns -fno-move-loop-invariants)
fi
# Compilers would classify a number by ordering it, which fails the job for a NaN. A header of the SDK cannot prevent
# that: a dependency file would name it, although it may be temporary. __gerdt_call evaluates its `builtin` only for a
# constant or without math.h, which defines _MATH_H as 1. Otherwise it calls glibc's `function`, which uses fclass.
options+=('-D__gerdt_paste(left, right)=left##right' '-D__gerdt_expand(left, right)=__gerdt_paste(left, right)'
    '-D__gerdt_call(function, builtin, number)=__gerdt_expand(__gerdt_call, _MATH_H)(function, builtin, number)'
    '-D__gerdt_call_MATH_H(function, builtin, number)=builtin'
    '-D__gerdt_call1(function, builtin, number)=(__builtin_constant_p(__builtin_isnan(number)) ? builtin : __gerdt_select(function, number))'
    '-D__builtin_isinf_sign(number)=__gerdt_call(__isinf, __builtin_isinf_sign(number), number)')
# fpclassify tests for a NaN first, but the optimizer of clang joins its tests to an ordering again.
# __gerdt_select converts nothing implicitly, on which a model's -Werror could stop.
if [ "$compiler" = clang ]; then
    options+=('-D__gerdt_select(function, number)=(__extension__ _Generic((number), float: function##f, long double: function##l, default: function)(number))')
    class='__gerdt_call(__fpclassify, __builtin_fpclassify(0, 1, 4, 3, 2, (number)), number)'
    options+=("-D__builtin_isfinite(number)=($class > 1)" "-D__builtin_isnormal(number)=($class == 4)")
else
    options+=('-D__gerdt_select(function, number)=(sizeof(number) == 4 ? function##f((float)(number)) : sizeof(number) == 8 ? function((double)(number)) : function##l((long double)(number)))')
    options+=('-D__builtin_isfinite(number)=__builtin_fpclassify(0, 0, 1, 1, 1, (number))'
        '-D__builtin_isnormal(number)=__builtin_fpclassify(0, 0, 1, 0, 0, (number))'
        '-D__builtin_isinf(number)=__builtin_fpclassify(0, 1, 0, 0, 0, (number))')
fi
if [ "$compiler" != gfortran ]; then options+=(-fno-builtin-{finite,isinf}{,f,l}); fi
if [ "$compiler" != clang ] && ! command -v "${command[0]}" >/dev/null; then
    echo "error: ${command[0]} is not installed; run: sudo apt-get install $compiler-riscv64-linux-gnu" >&2
    exit 1
fi
for argument; do
    case $argument in -c | -E | -S | -M | -MM | --version) exec "${command[@]}" "${options[@]}" "$@" ;; esac
done

object_directory=$(mktemp -d)
trap 'rm -r "$object_directory"' EXIT
sources=("$sdk_directory"/{memory,bits,float_traps,signed_char,direct_access,invalid_flag}.c)
link_options=(-static -s -Xlinker --gc-sections "-Wl,--wrap="{localeconv,feupdateenv,fesetexceptflag}
    "-Wl,--wrap=_gfortran_"{ieee_procedure_exit,st_read_done} "-Wl,--wrap=_gfortrani_"{open_external,fbuf_read,generate_error})
if [[ "$compiler $*" =~ ^g\+\+|-lstdc\+\+ ]]; then
    bash "$sdk_directory/wrap_chars.sh" >"$object_directory/char_wrappers.s"
    sources+=("$object_directory/char_wrappers.s")
    # With --wrap, a wrapper could call the model's own instantiation of its function, which expects a signed char.
    sed -n 's/^\(_Z.*\):$/\1 __real_\1/p' "$object_directory/char_wrappers.s" >"$object_directory/renamed_symbols"
    riscv64-linux-gnu-objcopy --redefine-syms="$object_directory/renamed_symbols" \
        "$(riscv64-linux-gnu-gcc -print-file-name=libstdc++.a)" "$object_directory/libstdc++.a"
    link_options+=(-L "$object_directory" "-Wl,--defsym=_ZNKSt5ctypeIwE8do_widenEc=gerdt_widen_char"
        "-Wl,--defsym=_ZNKSt5ctypeIcE"{8do_widenEc,9do_narrowEcc}"=gerdt_copy_char"
        "-Wl,--defsym=_ZNKSt5ctypeIcE10do_to"{upperEc=gerdt_convert_to_upper,lowerEc=gerdt_convert_to_lower})
fi
# libgfortran calls these through weak references once OpenMP has linked any part of the thread library.
# Any driver may link it, also through a response file.
link_options+=("-Wl,-u,pthread_"{mutex_{init,destroy,trylock},cond_{init,destroy,wait,broadcast}})

# The SDK's sources are compiled apart, so that the model's language and options do not apply to them.
# g++ would compile them as C++, even with -x c.
(cd "$object_directory" && "${command[@]/%g++/gcc}" "${options[@]}" -c "${sources[@]}")
# They precede --defsym, which refers to their symbols.
for object in "$object_directory"/*.o; do link_options=(-Xlinker "$object" "${link_options[@]}"); done
"${command[@]}" "${options[@]}" "${link_options[@]}" "$@" -lm
