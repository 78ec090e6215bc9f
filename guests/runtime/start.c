/* Process start-up, for the model and then for its payout routine: the initial stack of the System V ABI. */
#include "files.h"

#include <linux/auxvec.h>

#define PROGRAM_HEADER_BYTES 56
#define EXTENSION_BIT(letter) (1ul << ((letter) - 'a'))
#define START_ROUTINE_CALL 0x4702

/* Written by the loader. */
struct program_info {
    uint64_t entry, program_headers, program_header_count, image_end;
};

struct initial_registers {
    const void *stack_pointer;
    uint64_t pc;
};

/* The memory that the routine's image has replaced, or zero while the model runs. */
static size_t replaced_bytes;

bool is_routine(void) { return replaced_bytes; }

/* Copies `text` below `*top`, and returns its address. */
static uintptr_t push_text(char **top, const char *text) {
    copy_text(*top -= get_length(text) + 1, text);
    return (uintptr_t)*top;
}

/* Fills at most the top INITIAL_STACK_BYTES of the stack. The C library sets up thread-local storage from the program headers. */
struct initial_registers prepare_process(void) {
    const struct program_info *program = (const struct program_info *)0xffe0;
    char *random_bytes = (char *)GERDT_OUTPUT - 16, *top = random_bytes;
    fill_random((uint8_t *)random_bytes, 16);
    uintptr_t name = push_text(&top, "model");
    const uint64_t auxiliary_vector[] = {
        AT_PHDR, program->program_headers,
        AT_PHENT, PROGRAM_HEADER_BYTES,
        AT_PHNUM, program->program_header_count,
        AT_ENTRY, program->entry,
        AT_PAGESZ, PAGE_BYTES,
        AT_CLKTCK, TICKS_PER_SECOND,
        AT_HWCAP, EXTENSION_BIT('i') | EXTENSION_BIT('m') | EXTENSION_BIT('a') | EXTENSION_BIT('f') | EXTENSION_BIT('d')
            | EXTENSION_BIT('c'),
        AT_SECURE, 0,
        AT_RANDOM, (uintptr_t)random_bytes,
        AT_EXECFN, name,
        AT_NULL, 0,
    };
    uint64_t *stack = (uint64_t *)((char *)GERDT_OUTPUT - INITIAL_STACK_BYTES), *word = stack;
    *word++ = 1 + GERDT_INPUT->argument_count;
    *word++ = name;
    const char *text = GERDT_INPUT->arguments;
    for (size_t index = 0; index < GERDT_INPUT->argument_count; index++, text += get_length(text) + 1)
        *word++ = push_text(&top, text);
    *word++ = 0;
    for (text = NULL; (text = find_declaration(ENVIRONMENT_VARIABLE, text));)
        *word++ = push_text(&top, text);
    *word++ = 0;
    copy_bytes(word, auxiliary_vector, sizeof auxiliary_vector);
    initialize_heap(program->image_end, replaced_bytes);
    open_standard_streams();
    reset_payout();
    return (struct initial_registers){stack, program->entry};
}

void finish_process(int exit_code) {
    /* The size of the routine's image, or zero; see crates/vm/src/routine.rs. */
    size_t routine_bytes = *(const uint64_t *)0xe700;
    if (exit_code == 0 && routine_bytes) {
        replaced_bytes = routine_bytes;
        close_all_files();
        reset_working_directory();
        compact_slabs();
        __asm__ volatile("csrw 3, zero");
        /* This also clears the stack. */
        call_machine(START_ROUTINE_CALL, 0);
    }
    if (exit_code == 0) {
        finish_payout();
        archive_outputs();
    }
    tag_exact_payout();
    exit_machine(exit_code);
}
