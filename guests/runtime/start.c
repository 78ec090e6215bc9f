/* Process start-up: the initial stack of the System V ABI. */
#include "runtime.h"

#include <linux/auxvec.h>

#define PROGRAM_HEADER_BYTES 56
#define EXTENSION_BIT(letter) (1ul << ((letter) - 'a'))

/* Written by the loader. */
struct program_info {
    uint64_t entry, program_headers, program_header_count, image_end;
};

struct initial_registers {
    const void *stack_pointer;
    uint64_t pc;
};

/* Fills the top page of the stack. The C library sets up thread-local storage from the program headers. */
struct initial_registers prepare_process(void) {
    const struct program_info *program = (const struct program_info *)0xffe0;
    char *stack = (char *)GERDT_OUTPUT - PAGE_BYTES, *name = stack + PAGE_BYTES - 32, *random_bytes = name + 16;
    copy_bytes(name, "model", sizeof "model");
    fill_random((uint8_t *)random_bytes, 16);
    const uint64_t words[] = {
        /* argc, argv and an empty environment. */
        1, (uintptr_t)name, 0, 0,
        AT_PHDR, program->program_headers,
        AT_PHENT, PROGRAM_HEADER_BYTES,
        AT_PHNUM, program->program_header_count,
        AT_ENTRY, program->entry,
        AT_PAGESZ, PAGE_BYTES,
        AT_CLKTCK, 100,
        AT_HWCAP, EXTENSION_BIT('i') | EXTENSION_BIT('m') | EXTENSION_BIT('a') | EXTENSION_BIT('f') | EXTENSION_BIT('d')
            | EXTENSION_BIT('c'),
        AT_SECURE, 0,
        AT_RANDOM, (uintptr_t)random_bytes,
        AT_EXECFN, (uintptr_t)name,
        AT_NULL, 0,
    };
    copy_bytes(stack, words, sizeof words);
    initialize_heap(program->image_end);
    open_standard_streams();
    bound_data_pointers();
    GERDT_OUTPUT->payout = NO_PAYOUT;
    return (struct initial_registers){stack, program->entry};
}
