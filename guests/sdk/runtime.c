/* Start-up code, and the two system calls that picolibc needs. */
#include "gerdt.h"

/* RAM below the initial stack pointer that malloc() never uses. */
#define STACK_RESERVE_BYTES (256u << 10)

extern char __heap_start[];
extern void (*__init_array_start[])(void), (*__init_array_end[])(void);
int main(int argument_count, char **arguments);

/* The machine has already set sp and zeroed RAM. */
__asm__(".pushsection .text.start, \"ax\"\n"
        ".globl _start\n"
        "_start:\n"
        ".option push\n"
        ".option norelax\n"
        "    la gp, __global_pointer$\n"
        "    la tp, __tls_base\n"
        ".option pop\n"
        "    tail gerdt_run_main\n"
        ".popsection");

_Noreturn void _exit(int exit_code) {
    register long argument __asm__("a0") = exit_code;
    register long syscall_number __asm__("a7") = 93;
    __asm__ volatile("ecall" : : "r"(argument), "r"(syscall_number) : "memory");
    __builtin_unreachable();
}

__attribute__((used)) _Noreturn void gerdt_run_main(void) {
    static char *arguments[] = {NULL};
    for (void (**constructor)(void) = __init_array_start; constructor != __init_array_end; constructor++)
        (*constructor)();
    _exit(main(0, arguments));
}

void *sbrk(ptrdiff_t increment) {
    static char *heap_end = __heap_start;
    if (increment > (ptrdiff_t)(GERDT_INPUT->ram_end - STACK_RESERVE_BYTES - (uintptr_t)heap_end))
        return (void *)-1;
    heap_end += increment;
    return heap_end - increment;
}
