/* The runtime copies a writable mapping to the heap. This tracks each copy's tail: the rest of the page in which the data
 * file ends. A load from a tail fails the job, unless the model has written there, for example to append a sentinel. */
#define _GNU_SOURCE
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE_BYTES 4096ul

/* data_end.c */
extern volatile uintptr_t gerdt_data_start;
extern uintptr_t gerdt_data_end;
_Noreturn void gerdt_fail_absent_data(void);
/* absent_bytes.c */
bool gerdt_is_data_file(int descriptor);
/* plugin/reads.cpp defines this in each object that could write a sentinel unobserved. */
extern char gerdt_has_unchecked_stores[] __attribute__((weak));

static struct tail {
    uintptr_t start, end;
    struct tail *next;
} *tails;

/* The range that contains all tails. plugin/reads.cpp reports each access that ends in it. */
uintptr_t gerdt_tails_start, gerdt_tails_bytes;

static void update_range(void) {
    uintptr_t start = tails ? tails->start : 0, end = 0;
    for (struct tail *tail = tails; tail; tail = tail->next) {
        start = MIN(start, tail->start);
        end = MAX(end, tail->end);
    }
    gerdt_tails_start = start;
    gerdt_tails_bytes = end - start;
}

/* Returns the link to the first tail that overlaps `byte_count` bytes at `address`, or else the final null link. */
static struct tail **find_tail(uintptr_t address, size_t byte_count) {
    struct tail **link = &tails;
    while (*link && MAX(address, (*link)->start) >= MIN(address + byte_count, (*link)->end))
        link = &(*link)->next;
    return link;
}

void gerdt_remove_tails(uintptr_t address, size_t byte_count) {
    for (struct tail **link; *(link = find_tail(address, byte_count));) {
        struct tail *tail = *link;
        *link = tail->next;
        update_range();
        free(tail);
    }
}

/* `byte_count` excludes a possible terminator, so it is 0 for a load of one byte. */
void gerdt_check_tail_load(uintptr_t address, size_t byte_count) {
    struct tail *tail = *find_tail(address + byte_count - 1, 1);
    if (!tail || address >= tail->end)
        return;
    /* A library function such as strcat writes unobserved. */
    bool is_written = false;
    for (uintptr_t position = tail->start; position < tail->end; position++)
        is_written |= *(const uint8_t *)position;
    if (!is_written)
        gerdt_fail_absent_data();
    gerdt_remove_tails(tail->start, 1);
}

/* The plugin would redirect calls of mmap and munmap in this file too. */
void *gerdt_checked_mmap(void *address, size_t byte_count, int protection, int flags, int descriptor, off_t offset) {
    void *pages = (void *)syscall(SYS_mmap, address, byte_count, protection, flags, descriptor, offset);
    if (pages == MAP_FAILED || !(protection & PROT_WRITE) || flags & MAP_ANONYMOUS || gerdt_has_unchecked_stores ||
        !gerdt_is_data_file(descriptor))
        return pages;
    uintptr_t start = (uintptr_t)pages + (gerdt_data_end - gerdt_data_start) - offset;
    uintptr_t end = (uintptr_t)pages + roundup(byte_count, PAGE_BYTES);
    if (start < end) {
        struct tail *tail = malloc(sizeof *tail);
        *tail = (struct tail){start, end, tails};
        tails = tail;
        update_range();
    }
    return pages;
}

__typeof__(gerdt_checked_mmap) gerdt_checked_mmap64 __attribute__((alias("gerdt_checked_mmap")));

int gerdt_checked_munmap(void *address, size_t byte_count) {
    gerdt_remove_tails((uintptr_t)address, roundup(byte_count, PAGE_BYTES));
    return syscall(SYS_munmap, address, byte_count);
}
