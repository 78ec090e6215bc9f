/* The runtime of machine version 4: it starts a static Linux program and handles its system calls.
 *
 * It runs inside the guest, so one system call is many ordinary steps, each with a small witness. The loader copies it
 * into every program image, so any change to the compiled bytes is a new machine version. */
#ifndef RUNTIME_H
#define RUNTIME_H

#include <linux/errno.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "../sdk/gerdt_machine.h"

#define PAGE_BYTES 4096ul
#define STACK_BYTES (16ul << 20)
#define PROCESS_ID 1

/* crates/vm/src/runtime.rs describes each reason. */
enum failure_reason {
    UNSUPPORTED_SYSTEM_CALL,
    UNSUPPORTED_ARGUMENTS,
    UNKNOWN_FILE,
    MISSING_DATA_FILE,
    READ_ONLY_FILE,
    OUT_OF_MEMORY,
    SIGNAL,
    PAYOUT_NOT_A_NUMBER,
    PAYOUT_ROUNDED,
    ABSENT_INPUT,
    ABSENT_DATA,
    MISSING_PAYOUT,
    END_OF_FILE,
};

/* The payout until the program sets one. gerdt.h sets no other negative value than GERDT_INVALID_PAYOUT. */
#define NO_PAYOUT (INT64_MIN + 1)

enum path_kind { OPTIONAL_PATH = 1, READ_TO_END_PATH };

/* Written by the loader; see crates/vm/src/model.rs. */
struct declarations {
    /* NO_PAYOUT if there is none. */
    int64_t default_payout;
    /* Only the step function reads it. */
    bool handles_nans;
    /* Each entry is a path_kind and a zero-terminated path. A zero follows the last. */
    char paths[];
};

#define DECLARATIONS ((const struct declarations *)0xf3e0)

/* Returns what to add to a pointer so that the machine traps on an access at or beyond `end`. See crates/vm/src/pointer.rs. */
static inline uint64_t create_bound(uintptr_t end) { return end << 32 | 1ul << 31; }

/* Returns the address of `pointer`, which may be a bounded one. */
static inline uintptr_t remove_bound(uintptr_t pointer) { return pointer >> 32 && pointer >> 31 & 1 ? pointer & INT32_MAX : pointer; }

/* system_calls.c */
_Noreturn void fail_job(enum failure_reason reason, uint32_t detail);
_Noreturn void exit_machine(long exit_code);
void fill_random(uint8_t *buffer, size_t byte_count);

/* memory.c */
void copy_bytes(void *destination, const void *source, size_t byte_count);
void zero_bytes(void *destination, size_t byte_count);
void initialize_heap(uintptr_t image_end);
long set_break(uintptr_t address);
long map_memory(size_t byte_count, int protection, int flags, int descriptor, size_t offset);
long unmap_memory(uintptr_t address, size_t byte_count);
long advise_memory(uintptr_t address, size_t byte_count, int advice);

/* files.c */
struct stat;
void open_standard_streams(void);
long open_file(int directory, const char *path, int flags);
long close_file(unsigned descriptor);
long duplicate_descriptor(unsigned descriptor, unsigned first_candidate);
long replace_descriptor(unsigned descriptor, unsigned replaced_descriptor, int flags);
long control_file(unsigned descriptor, int command, long argument);
long control_device(unsigned descriptor, unsigned request, int *argument);
long seek_file(unsigned descriptor, long offset, int origin);
/* These use and advance the file's own offset if `offset` is NULL. */
long read_file(unsigned descriptor, void *buffer, size_t byte_count, size_t *offset);
long write_file(unsigned descriptor, const void *buffer, size_t byte_count, size_t *offset);
void validate_read(unsigned descriptor, size_t byte_count, const size_t *offset);
long truncate_file(unsigned descriptor, size_t length);
long describe_descriptor(unsigned descriptor, struct stat *status);
long describe_path(int directory, const char *path, struct stat *status);
void bound_data_pointers(void);
const uint8_t *get_mapped_bytes(unsigned descriptor, size_t offset, size_t byte_count, bool is_copied);
bool has_exact_end(unsigned descriptor);
void divert_standard_output(void);
void finish_payout(void);

/* payout.c */
int64_t parse_payout(const char *text);
void tag_exact_payout(void);

#endif
