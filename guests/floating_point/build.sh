#!/usr/bin/env bash
# Builds the floating-point benchmarks for `gerdt bench vm --programs OUTPUT_DIRECTORY/SET`: NAME natively, NAME.elf
# with the SDK, and NAME.stock.elf with Debian's compiler alone. None contracts to FMA, so their results are equal.
# The engine is tuned on the set `tuning`, and only measured on `held_out`.
set -eu
mkdir -p "${1:?usage: build.sh OUTPUT_DIRECTORY}"/{tuning,held_out}
output_directory=$(realpath "$1")
cd "$(dirname "$0")"

# build_program SET SOURCE
build_program() {
    local output=$output_directory/$1/${2%.*} sources=("$2") sdk_compiler=gerdt-cc compiler=gcc
    case $2 in
    *.cpp) sdk_compiler=gerdt-c++ compiler=g++ ;;
    *.f90) sdk_compiler=gerdt-fortran compiler=gfortran sources+=(fortran_main.c) ;;
    esac
    "../sdk/$sdk_compiler" "${sources[@]}" -o "$output.elf"
    "riscv64-linux-gnu-$compiler" -O2 -ffp-contract=off -static -s "${sources[@]}" -lm -o "$output.stock.elf"
    "$compiler" -O2 -ffp-contract=off "${sources[@]}" -lm -o "$output"
}

for source in inertial.c riemann.c catastrophe.c gemm.c spectral.cpp surge.f90; do
    build_program tuning $source
done
for source in groundwater.c kriging.c tracers.c spill.cpp runoff.f90; do
    build_program held_out $source
done
