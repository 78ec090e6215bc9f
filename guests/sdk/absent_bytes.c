/* What plugin/reads.cpp calls instead of a read whose result the model discards. */
#define _GNU_SOURCE
#include "gerdt_machine.h"

#include <ctype.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* data_end.c */
extern volatile uintptr_t gerdt_data_start;
extern uintptr_t gerdt_data_end;
_Noreturn void gerdt_fail_absent_data(void);

/* Models omit optional values from their input, so only the data file counts. */
static void fail_if_data(int descriptor) {
    struct stat status, data_status;
    if (gerdt_data_end > gerdt_data_start && !fstat(descriptor, &status) && !stat("data", &data_status) &&
        status.st_ino == data_status.st_ino)
        gerdt_fail_absent_data();
}

enum text_encoding { NO_ENCODING, UTF8_ENCODING, ANY_ENCODING };

/* Whether each byte above 127 belongs to a complete sequence of UTF-8. */
static bool is_utf8(const uint8_t *bytes, size_t byte_count) {
    int continuation_count = 0;
    for (size_t index = 0; index < byte_count; index++) {
        uint8_t byte = bytes[index];
        if (continuation_count ? byte >> 6 != 2 : byte >= 0x80 && (byte < 0xc2 || byte > 0xf4))
            return false;
        continuation_count = continuation_count ? continuation_count - 1 : (byte >= 0xc2) + (byte >= 0xe0) + (byte >= 0xf0);
    }
    return !continuation_count;
}

/* A text may be read into a larger buffer of zeros, which then terminate it. `NO_ENCODING` excludes a text. */
static void check_count(int descriptor, const uint8_t *bytes, size_t byte_count, size_t expected_count, enum text_encoding encoding) {
    if (byte_count >= expected_count)
        return;
    bool is_text = byte_count > 0 && (encoding == ANY_ENCODING || (encoding == UTF8_ENCODING && is_utf8(bytes, byte_count)));
    for (size_t index = 0; index < byte_count; index++)
        is_text &= bytes[index] >= ' ' || isspace(bytes[index]);
    if (!is_text)
        fail_if_data(descriptor);
}

#define DEFINE_READS(prefix, encoding)                                                                                \
    size_t prefix##fread(void *buffer, size_t element_bytes, size_t element_count, FILE *file) {                      \
        size_t expected_count = element_bytes * element_count, byte_count = fread(buffer, 1, expected_count, file);   \
        check_count(fileno(file), buffer, byte_count, expected_count, encoding);                                      \
        return element_bytes ? byte_count / element_bytes : 0;                                                        \
    }                                                                                                                 \
    ssize_t prefix##read(int descriptor, void *buffer, size_t byte_count) {                                           \
        ssize_t result = read(descriptor, buffer, byte_count);                                                        \
        check_count(descriptor, buffer, result, byte_count, encoding);                                                \
        return result;                                                                                                \
    }                                                                                                                 \
    ssize_t prefix##pread(int descriptor, void *buffer, size_t byte_count, off_t offset) {                            \
        ssize_t result = pread(descriptor, buffer, byte_count, offset);                                               \
        check_count(descriptor, buffer, result, byte_count, encoding);                                                \
        return result;                                                                                                \
    }

DEFINE_READS(gerdt_checked_, ANY_ENCODING)
DEFINE_READS(gerdt_checked_utf8_, UTF8_ENCODING)
DEFINE_READS(gerdt_checked_binary_, NO_ENCODING)

/* `buffer` is a pointer to void, so only several elements with the size of a number rule out a text. */
size_t gerdt_checked_untyped_fread(void *buffer, size_t element_bytes, size_t element_count, FILE *file) {
    bool is_binary = element_count > 1 && (element_bytes == 2 || element_bytes == 4 || element_bytes == 8);
    return (is_binary ? gerdt_checked_binary_fread : gerdt_checked_fread)(buffer, element_bytes, element_count, file);
}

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
