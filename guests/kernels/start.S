/* Start-up without the C library, which would add 400 KB to a kernel. */
    .globl _start
_start:
    .option push
    .option norelax
    lla gp, __global_pointer$
    .option pop
    call main
    li a7, 93
    ecall
