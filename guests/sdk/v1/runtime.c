/* Start-up code, and the system interface that picolibc needs. */
#include "gerdt.h"

#include <stdio.h>
#include <stdlib.h>

extern char __heap_start[];
extern void (*__init_array_start[])(void), (*__init_array_end[])(void);
int main(int argument_count, char **arguments);

/* The machine has already zeroed RAM. */
__asm__(".pushsection .text.start, \"ax\"\n"
        ".globl _start\n"
        "_start:\n"
        ".option push\n"
        ".option norelax\n"
        "    la gp, __global_pointer$\n"
        "    la sp, __stack_end\n"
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
    static char *arguments[] = {"model", NULL};
    for (void (**constructor)(void) = __init_array_start; constructor != __init_array_end; constructor++)
        (*constructor)();
    exit(main(1, arguments));
}

void *sbrk(ptrdiff_t increment) {
    static char *heap_end = __heap_start;
    if (increment > (ptrdiff_t)(GERDT_INPUT->ram_end - (uintptr_t)heap_end))
        return (void *)-1;
    heap_end += increment;
    return heap_end - increment;
}

/* abort() and a failed assert() exit with code 134, as in a shell. */
int getpid(void) { return 1; }
int kill(__attribute__((unused)) int process_id, int signal_number) { _exit(128 + signal_number); }

/* The machine has no console, so printf() output is discarded. */
static int discard_character(char character, __attribute__((unused)) FILE *file) {
    return (unsigned char)character;
}

static FILE null_stream = FDEV_SETUP_STREAM(discard_character, NULL, NULL, _FDEV_SETUP_WRITE);
FILE *const stdin = &null_stream, *const stdout = &null_stream, *const stderr = &null_stream;
