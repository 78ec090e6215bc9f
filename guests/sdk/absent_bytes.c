/* What the code of plugin/reads.cpp calls: its failure, and the replacements of reads whose result a model discards. */
#define _GNU_SOURCE
#include "gerdt_machine.h"

#include <ctype.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define PAGE_BYTES 4096ul

/* The sample takes the file's address in the code, or a load from that of its length, for a model that needs the file.
 * So the address is a variable, and the length comes from a load that starts 4 bytes earlier. */
static volatile uintptr_t data_start = GERDT_DATA_ADDRESS;
uintptr_t gerdt_data_end;

__attribute__((constructor(101))) static void initialize_data_end(void) {
    gerdt_data_end = data_start + (*(const volatile uint64_t *)((uintptr_t)&GERDT_INPUT->data_length - 4) >> 32);
}

/* Machine version 3 traps on the load, with a reason that the sample understands. */
_Noreturn void gerdt_fail_absent_data(void) {
    *(const volatile uint8_t *)((gerdt_data_end + PAGE_BYTES - 1) & -PAGE_BYTES);
    __builtin_trap();
}

/* Models omit optional values from their input, so only the data file counts. */
static void fail_if_data(int descriptor) {
    struct stat status, data_status;
    if (gerdt_data_end > data_start && !fstat(descriptor, &status) && !stat("data", &data_status) &&
        status.st_ino == data_status.st_ino)
        gerdt_fail_absent_data();
}

/* A text may be read into a larger buffer of zeros, which then terminate it. */
static void check_count(int descriptor, const uint8_t *bytes, size_t byte_count, size_t expected_count, bool may_be_text) {
    if (byte_count >= expected_count)
        return;
    bool is_text = may_be_text && byte_count > 0;
    for (size_t index = 0; index < byte_count; index++)
        is_text &= bytes[index] >= ' ' || isspace(bytes[index]);
    if (!is_text)
        fail_if_data(descriptor);
}

#define DEFINE_READS(prefix, may_be_text)                                                                           \
    size_t prefix##fread(void *buffer, size_t element_bytes, size_t element_count, FILE *file) {                    \
        size_t expected_count = element_bytes * element_count, byte_count = fread(buffer, 1, expected_count, file); \
        check_count(fileno(file), buffer, byte_count, expected_count, may_be_text);                                 \
        return element_bytes ? byte_count / element_bytes : 0;                                                      \
    }                                                                                                               \
    ssize_t prefix##read(int descriptor, void *buffer, size_t byte_count) {                                         \
        ssize_t result = read(descriptor, buffer, byte_count);                                                      \
        check_count(descriptor, buffer, result, byte_count, may_be_text);                                           \
        return result;                                                                                              \
    }                                                                                                               \
    ssize_t prefix##pread(int descriptor, void *buffer, size_t byte_count, off_t offset) {                          \
        ssize_t result = pread(descriptor, buffer, byte_count, offset);                                             \
        check_count(descriptor, buffer, result, byte_count, may_be_text);                                           \
        return result;                                                                                              \
    }

DEFINE_READS(gerdt_checked_, true)
DEFINE_READS(gerdt_checked_binary_, false)

char *gerdt_checked_fgets(char *buffer, int capacity, FILE *file) {
    char *line = fgets(buffer, capacity, file);
    if (!line && feof(file))
        fail_if_data(fileno(file));
    return line;
}

/* Returns the number of values that `format` assigns from the file. */
static int count_assignments(const char *format) {
    int count = 0;
    while ((format = strchr(format, '%'))) {
        bool is_suppressed = *++format == '*';
        format += strspn(format, "*'$0123456789hjlLmqtz");
        count += !is_suppressed && !strchr("%n", *format);
        if (*format == '[')
            format = strchrnul(format + 2 + (format[1] == '^'), ']');
        format += *format != 0;
    }
    return count;
}

int gerdt_checked_fscanf(FILE *file, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    int count = vfscanf(file, format, arguments);
    va_end(arguments);
    if (feof(file) && (count == EOF ? 0 : count) < count_assignments(format))
        fail_if_data(fileno(file));
    return count;
}
