# Rewrites a compiler's assembly where RISC-V would silently compute another result than x86-64, and no compiler option
# prevents it. Handwritten and inline assembly stay unchanged.
# The inserted code's TEMP is t6, which compile.sh reserves. clang 14 ignores that, so in a file that uses t6, TEMP is
# a register that is saved below the stack pointer. No signal handler can overwrite it there.

# Returns a temporary register that `instructions` do not name.
function find_unnamed_register(instructions,    number) {
    number = 6
    while (instructions ~ ("[ \t,]t" number))
        number--
    return "t" number
}

function emit_code(instructions) {
    if (uses_t6 && !saved_register && instructions ~ /TEMP/) {
        saved_register = find_unnamed_register(line)
        print "\tsd " saved_register ",-8(sp)"
    }
    gsub(/TEMP/, saved_register ? saved_register : "t6", instructions)
    print "\t" instructions
}

# `base` holds the stack pointer at which the register was saved.
function restore_register(base) {
    if (saved_register)
        print "\tld " saved_register ",-8(" base ")"
    saved_register = ""
}

# Returns a new local label.
function create_label() { return ".Lgerdt" (++label_count) }

# x86-64 raises SIGFPE for a divisor of 0, and for the smallest integer divided by -1.
function check_division(dividend, divisor,    suffix, label) {
    suffix = opcode ~ /w$/ ? "w" : ""
    label = create_label()
    emit_code("addi" suffix " TEMP," divisor ",0; bnez TEMP," label "; ebreak; " label ":")
    if (opcode !~ /u/) {
        label = create_label()
        emit_code("addi" suffix " TEMP," divisor ",1; bnez TEMP," label)
        emit_code("slli TEMP," dividend "," (suffix ? 33 : 1) "; bnez TEMP," label)
        emit_code("addi" suffix " TEMP," dividend ",0; beqz TEMP," label "; ebreak; " label ":")
    }
    print line
}

# An invalid conversion saturates. Access to fflags is slow, so only a result at a bound is converted again.
function check_conversion(result,    suffix, bound_label, label) {
    suffix = opcode ~ /\.w\./ ? "w" : ""
    bound_label = create_label()
    label = create_label()
    print line
    emit_code("addi" suffix " TEMP," result ",1; blt TEMP," result "," bound_label)
    emit_code("addi" suffix " TEMP," result ",-1; blt TEMP," result "," label)
    emit_code(bound_label ": fsflags TEMP,zero")
    print line
    emit_code("fsflags TEMP,TEMP; andi TEMP,TEMP,16; beqz TEMP," label "; ebreak; " label ":")
}

# Fortran's min and max of a NaN, and the sign of a computed NaN, depend on the processor.
function check_not_nan(register,    label) {
    if (ENVIRON["GERDT_ALLOWS_NAN"])
        return
    label = create_label()
    emit_code("feq" substr(opcode, length(opcode) - 1) " TEMP," register "," register "; bnez TEMP," label "; ebreak; " label ":")
}

# If `magnitude` is a NaN, so is the result on every processor.
function check_sign_copy(magnitude, sign,    label) {
    label = create_label()
    emit_code("feq" substr(opcode, length(opcode) - 1) " TEMP," magnitude "," magnitude "; beqz TEMP," label)
    check_not_nan(sign)
    emit_code(label ":")
    print line
}

# A frame of 16 MiB or more faults in the gap below the stack, and a smaller one is probed. So none skips the gap.
# On machine version 1, the model sets the stack's size, and the limit is the 2 GiB of unwritable addresses below it.
function check_frame(    label, size, limit_shift) {
    limit_shift = ENVIRON["GERDT_MACHINE_VERSION"] == 1 ? 31 : 24
    label = create_label()
    emit_code("mv TEMP,sp")
    size = uses_t6 ? find_unnamed_register(line " " saved_register) : "TEMP"
    if (uses_t6)
        emit_code("sd " size ",-16(sp)")
    print line
    emit_code("sub " size ",TEMP,sp; srai " size "," size "," limit_shift "; blez " size "," label "; li sp,0x7a000000; " label ":")
    if (uses_t6)
        emit_code("ld " size ",-16(TEMP)")
    restore_register(saved_register)
    emit_code("sd zero,-8(sp)")
}

# Returns the register of the char parameter whose upper bits the libstdc++ function `symbol` depends on, if any.
function find_char_register(symbol) {
    if (symbol ~ /^_ZNK(Ss|St7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE)[0-9]+r?find[a-z_]*Ecm$/ ||
        symbol ~ /^_ZN(So3put|Si7putback|St15basic_streambufIcSt11char_traitsIcEE[0-9]+sput[a-z]+)Ec$/ ||
        symbol ~ /^_ZNK(St9basic_iosI[cw]St11char_traitsI[cw]EE|St5ctypeIcE)(5widenEc|6narrowEcc)$/ ||
        symbol ~ /^_ZStlsIw?St11char_traitsI[cw]EERSt13basic_ostreamI[cT_0]+ES[56]_c$/)
        return "a1"
    if (symbol ~ /^_ZNSi3getERSt15basic_streambufIcSt11char_traitsIcEEc$/ ||
        symbol ~ /^_ZSt7getlineIcSt11char_traitsIcESaIcEE.*T1_EE?S4_$/)
        return "a2"
    return symbol ~ /^_ZNSi(3get|7getline)EPclc$/ ? "a3" : ""
}

# The ABI extends a char to 64 bits by its type, which is signed in the model and unsigned in libstdc++.
function convert_chars(symbol,    register) {
    if (register = find_char_register(symbol))
        emit_code("andi " register "," register ",255")
    print line
    if (symbol ~ /^_ZNK?(St9basic_iosI[cw]St11char_traitsI[cw]EE|St5ctypeIcE)6narrowE[cw]c$/ ||
        symbol ~ /^_ZNK?St9basic_iosIcSt11char_traitsIcEE(5widenEc|4fillE[cv])$/)
        emit_code("slli a0,a0,56; srai a0,a0,56")
}

# Replaces the address of such a function with that of a thunk, so that a call through a pointer converts the char too.
function redirect_address(    symbol) {
    symbol = match(line, /[ \t,(]_Z[A-Za-z0-9_]+/) ? substr(line, RSTART + 1, RLENGTH - 1) : ""
    if (symbol && find_char_register(symbol) && !((symbol ":") in labels)) {
        if (!has_thunk[symbol]++)
            thunks[++thunk_count] = symbol
        sub(symbol, "gerdt_thunk" symbol, line)
    }
    print line
}

# The linker keeps one thunk per function, so pointers from all objects compare equal.
function emit_thunk(symbol,    name) {
    name = "gerdt_thunk" symbol
    print "\t.section .text." name ",\"axG\",@progbits," name ",comdat; .align 1; .weak " name "; " name ":"
    line = "\ttail " symbol
    convert_chars(symbol)
}

function rewrite_line(    text, fields, symbol) {
    text = line
    sub(/^[ \t]+/, "", text)
    split(text, fields, /[ \t,@]+/)
    opcode = fields[1]
    symbol = fields[2]
    if (opcode ~ /^(div|rem)u?w?$/)
        check_division(fields[3], fields[4])
    # In C and C++, the plugin or the sanitizer has checked the casts, which round toward zero, or to even after roundeven.
    else if (opcode ~ /^fcvt\.[wl]\.[sd]$/ && (is_fortran || fields[4] !~ /^(rtz|rne)$/))
        check_conversion(fields[2])
    else if (opcode ~ /^f(min|max)\.[sd]$/ && is_fortran) {
        check_not_nan(fields[3])
        check_not_nan(fields[4])
        print line
    } else if (opcode ~ /^fsgnjn?\.[sd]$/)
        check_sign_copy(fields[3], fields[4])
    else if (opcode ~ /^(add|sub|mv)$/ && fields[2] == "sp")
        check_frame()
    else if (opcode ~ /^(call|tail)$/ && !((symbol ":") in labels))
        convert_chars(symbol)
    else if (opcode ~ /^(lui|addi|l?la|\.dword|\.quad)$/)
        redirect_address()
    # clang's trap.
    else if (opcode == "unimp")
        emit_code("ebreak")
    else
        print line
    restore_register("sp")
}

{ lines[NR] = $0 }
$1 ~ /:$/ { labels[$1] }
/[ \t,(]t6/ { uses_t6 = 1 }
$1 == ".ident" { is_compiled = 1 }
$1 == ".file" && $2 ~ /^"/ { is_fortran = tolower($0) ~ /\.f([0-9][0-9]|or|pp|tn)?"$/ }
# The plugin's marker follows every .file directive.
$0 == "# gerdt: Fortran" { is_fortran = 1 }

END {
    for (line_number = 1; line_number <= NR; line_number++) {
        line = lines[line_number]
        if (line ~ /^[ \t]*#(NO_)?APP/)
            is_inline_assembly = line !~ /NO_/
        if (is_compiled && !is_inline_assembly)
            rewrite_line()
        else
            print line
    }
    for (thunk_index = 1; thunk_index <= thunk_count; thunk_index++)
        emit_thunk(thunks[thunk_index])
}
