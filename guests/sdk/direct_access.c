/* libgfortran accepts a direct-access record that the end of its file cuts short, and sets no iostat. These wrappers
 * repeat such a short read, which has no effect on Linux, and fails the job if the file may be truncated.
 * The types are the starts of those in libgfortran's io.h and unix.h. */
#include <stddef.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* A model in another language has no libgfortran. */
#define WEAK __attribute__((weak))

enum { DIRECT_ACCESS = 1, UNFORMATTED = 1 };

struct unit_flags {
    int access, action, blank, delimiter, form;
};

struct stream {
    const struct stream_methods {
        ssize_t (*read)(struct stream *stream, void *buffer, ssize_t byte_count);
        void *other_methods[8];
    } *methods;
};

struct statement {
    int flags, unit;
};

WEAK struct stream *__real__gfortrani_open_external(struct statement *statement, struct unit_flags *flags);
WEAK char *__real__gfortrani_fbuf_read(void *unit, size_t *byte_count);
WEAK void __real__gfortrani_generate_error(struct statement *statement, int error_number, const char *message);
WEAK void __real__gfortran_st_read_done(struct statement *statement);
WEAK int _gfortrani_unit_to_fd(int unit);

/* Every unformatted file has the same methods. */
static const struct stream_methods *library_methods;

static ssize_t read_record_bytes(struct stream *stream, void *buffer, ssize_t byte_count) {
    ssize_t read_count = library_methods->read(stream, buffer, byte_count);
    if (read_count > 0 && read_count < byte_count)
        library_methods->read(stream, (char *)buffer + read_count, byte_count - read_count);
    return read_count;
}

struct stream *__wrap__gfortrani_open_external(struct statement *statement, struct unit_flags *flags) {
    static struct stream_methods record_methods;
    struct stream *stream = __real__gfortrani_open_external(statement, flags);
    if (stream && flags->access == DIRECT_ACCESS && flags->form == UNFORMATTED) {
        record_methods = *(library_methods = stream->methods);
        record_methods.read = read_record_bytes;
        stream->methods = &record_methods;
    }
    return stream;
}

/* This fetches a field of a formatted record. */
char *__wrap__gfortrani_fbuf_read(void *unit, size_t *byte_count) {
    size_t requested_bytes = *byte_count;
    char *bytes = __real__gfortrani_fbuf_read(unit, byte_count);
    if (!bytes || *byte_count == requested_bytes)
        return bytes;
    *byte_count = requested_bytes;
    return __real__gfortrani_fbuf_read(unit, byte_count);
}

/* libgfortran refuses a record beyond the end without a read, and the model may ignore its iostat. */
static const struct statement *refused_statement;

void __wrap__gfortrani_generate_error(struct statement *statement, int error_number, const char *message) {
    if (message && !strcmp(message, "Non-existing record number"))
        refused_statement = statement;
    __real__gfortrani_generate_error(statement, error_number, message);
}

/* The unit is locked until the statement ends. */
void __wrap__gfortran_st_read_done(struct statement *statement) {
    __real__gfortran_st_read_done(statement);
    if (statement != refused_statement)
        return;
    refused_statement = NULL;
    struct stat status;
    int descriptor = _gfortrani_unit_to_fd(statement->unit);
    /* A file with a time is the job's own, and cannot be truncated. */
    if (fstat(descriptor, &status) == 0 && status.st_mtime == 0)
        pread(descriptor, &(char){0}, 1, status.st_size);
}
