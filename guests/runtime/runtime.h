/* The runtime of machine version 5: it starts a static Linux program and handles its system calls.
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
/* The unit of times(). */
#define TICKS_PER_SECOND 100
/* Enough for 4,000 empty arguments and the largest environment. entry.S repeats it. */
#define INITIAL_STACK_BYTES (52ul << 10)
#define MAX_DESCRIPTOR_COUNT 1024
#define PROCESS_ID 1
#define FILE_MODE_MASK 022
#define SECOND_US 1000000
/* Times are microseconds since 1970. The dataset's files have the time 0, a whole second before the job starts. */
#define START_TIME_US SECOND_US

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
    ABSENT_OUTPUT = 17,
    NESTED_PAYOUT,
    STALE_OUTPUT,
};

/* The payout until the program sets one. gerdt.h sets no other negative value than GERDT_INVALID_PAYOUT. */
#define NO_PAYOUT (INT64_MIN + 1)

enum declaration_kind { OPTIONAL_PATH = 1, READ_TO_END_PATH, OUTPUT_PATH, ENVIRONMENT_VARIABLE };

/* Written by the loader; see crates/vm/src/model.rs. */
struct declarations {
    /* NO_PAYOUT if there is none. */
    int64_t default_payout;
    /* Only the step function reads these. */
    bool handles_nans, reads_data_to_end;
    /* Each is a declaration_kind and a zero-terminated text. A zero follows the last. */
    char entries[];
};

#define DECLARATIONS ((const struct declarations *)0xe740)

static inline size_t get_minimum(size_t left, size_t right) { return left < right ? left : right; }

/* Returns what to add to a pointer so that the machine traps on an access at or beyond `end`. See crates/vm/src/pointer.rs. */
static inline uint64_t create_bound(uintptr_t end) { return end << 32 | 1ul << 31; }

/* Returns the address of `pointer`, which may be a bounded one. */
static inline uintptr_t remove_bound(uintptr_t pointer) { return pointer >> 32 && pointer >> 31 & 1 ? pointer & INT32_MAX : pointer; }

/* start.c */
_Noreturn void finish_process(int exit_code);
bool is_routine(void);

/* text.c: returns the declaration of `kind` that follows `previous`, or the first. */
const char *find_declaration(enum declaration_kind kind, const char *previous);

/* system_calls.c */
_Noreturn void call_machine(long number, long value);
_Noreturn void fail_job(enum failure_reason reason, uint32_t detail);
_Noreturn void exit_machine(long exit_code);
void fill_random(uint8_t *buffer, size_t byte_count);

/* memory.c */
void copy_bytes(void *destination, const void *source, size_t byte_count);
void zero_bytes(void *destination, size_t byte_count);
void initialize_heap(uintptr_t image_end, size_t replaced_bytes);
void *allocate_file_page(void);
void free_file_page(void *page);
void *relocate_file_page(void *page);
void compact_slabs(void);
long set_break(uintptr_t address);
long map_memory(size_t byte_count, int protection, int flags, int descriptor, size_t offset);
long unmap_memory(uintptr_t address, size_t byte_count);
long protect_memory(uintptr_t address, int protection);
long advise_memory(uintptr_t address, size_t byte_count, int advice);

/* scratch.c */
void relocate_nodes(void);

/* descriptors.c */
struct stat;
void open_standard_streams(void);
void close_all_files(void);
long open_file(int directory, const char *path, int flags, unsigned mode);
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
/* Returns the bytes of a file that needs no copy, or else NULL. */
const uint8_t *prepare_mapping(unsigned descriptor, size_t offset, size_t byte_count, bool is_writable);
bool has_exact_end(unsigned descriptor);
void record_mapping(unsigned descriptor, uintptr_t start, uintptr_t end);
void release_mappings(uintptr_t start, uintptr_t end);
long change_descriptor_mode(unsigned descriptor, unsigned mode);
void divert_standard_output(void);

/* paths.c */
long change_path_mode(int directory, const char *path, unsigned mode);
long describe_path(int directory, const char *path, struct stat *status);
long change_directory(const char *path);
long change_to_descriptor(unsigned descriptor);
void reset_working_directory(void);
long get_working_directory(char *buffer, size_t capacity_bytes);

/* directories.c */
long list_directory(unsigned descriptor, void *buffer, unsigned capacity_bytes);
long create_directory(int directory, const char *path, unsigned mode);
long remove_path(int directory, const char *path, int flags);
long rename_path(int source_directory, const char *source_path, int directory, const char *path, unsigned flags);

/* streams.c */
void reset_payout(void);
void finish_payout(void);

/* outputs.c */
void archive_outputs(void);

/* payout.c */
int64_t parse_payout(const char *text);
void tag_exact_payout(void);

#endif
