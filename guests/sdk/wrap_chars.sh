#!/usr/bin/env bash
# Prints wrappers of the compiled functions of libstdc++ that depend on the upper bits of a char.
# The ABI extends a char to 64 bits by its type, which is signed in the model and unsigned in the library.
# Each wrapper has its function's name, and calls it as __real_NAME. A model's own definition may replace it.
set -euo pipefail
library=$(riscv64-linux-gnu-gcc -print-file-name=libstdc++.a)
ios='St9basic_iosI[cw]St11char_traitsI[cw]EE'
riscv64-linux-gnu-nm --quiet --defined-only --format=just-symbols "$library" | grep -E '^_Z.*(c|cm|S4_|4fillEv)$' | sort -u |
    while read -r symbol; do
        register='' returns_char=''
        if [[ $symbol =~ ^_ZNK(Ss|St7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE)[0-9]+r?find[a-z_]*Ecm$ ||
            $symbol =~ ^_ZN(So3put|Si7putback|St15basic_streambufIcSt11char_traitsIcEE[0-9]+sput[a-z]+)Ec$ ||
            $symbol =~ ^_ZNK$ios(5widenEc|6narrowEcc)$ ||
            $symbol =~ ^_ZStlsIw?St11char_traitsI[cw]EERSt13basic_ostreamI[cT_0]+ES[56]_c$ ]]; then
            register=a1
        elif [[ $symbol == _ZNSi3getERSt15basic_streambufIcSt11char_traitsIcEEc ||
            $symbol =~ ^_ZSt7getlineIcSt11char_traitsIcESaIcEE.*T1_EE?S4_$ ]]; then
            register=a2
        elif [[ $symbol =~ ^_ZNSi(3get|7getline)EPclc$ ]]; then
            register=a3
        fi
        if [[ $symbol =~ ^_ZNK${ios}6narrowE[cw]c$ || $symbol =~ ^_ZNK?St9basic_iosIcSt11char_traitsIcEE(5widenEc|4fillE[cv])$ ]]; then
            returns_char=1
        fi
        [ -n "$register$returns_char" ] || continue
        printf '%s\n' ".section .text.wrapper$symbol,\"ax\"; .align 1; .weak $symbol" "$symbol:"
        echo ".cfi_startproc; ${register:+andi $register, $register, 255}"
        if [ -n "$returns_char" ]; then
            echo "addi sp, sp, -16; sd ra, 8(sp); .cfi_def_cfa_offset 16; .cfi_offset ra, -8; call __real_$symbol"
            echo "slli a0, a0, 56; srai a0, a0, 56; ld ra, 8(sp); addi sp, sp, 16; ret; .cfi_endproc"
        else
            echo "tail __real_$symbol; .cfi_endproc"
        fi
    done
