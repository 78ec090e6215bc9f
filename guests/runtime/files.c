/* The files of a job. Looking for any other fails the job unless it is declared optional: a program that carried on
 * without its file could compute another number than with it. */
#include "runtime.h"

#include <asm/ioctls.h>
#include <asm/stat.h>
#include <asm/unistd.h>
#include <linux/fcntl.h>
#include <linux/fs.h>
#include <linux/stat.h>

#define MAX_DESCRIPTOR_COUNT 1024
#define MAX_PAYOUT_BYTES 1024
#define STANDARD_ERROR_BYTES (64u << 10)
/* A ring buffer with the last bytes of standard error. */
#define STANDARD_ERROR_RING ((uint8_t *)0x7e010000)

/* The first three equal their descriptors. */
enum file { STANDARD_INPUT, STANDARD_OUTPUT, STANDARD_ERROR, DATA, PAYOUT, NULL_DEVICE, ABSENT };

/* Duplicated descriptors share one. */
struct open_file {
    size_t offset;
    int flags;
    uint16_t descriptor_count;
    enum file file : 8;
};

static struct open_file open_files[MAX_DESCRIPTOR_COUNT], *descriptors[MAX_DESCRIPTOR_COUNT];
static bool closes_on_exec[MAX_DESCRIPTOR_COUNT];
/* Zeros follow the text. */
static char payout_text[MAX_PAYOUT_BYTES + 1];
static uint64_t payout_length;
static bool has_payout_file;

/* Returns what follows `prefix` in `text`, or NULL. */
static const char *strip_prefix(const char *text, const char *prefix) {
    while (*prefix)
        if (*text++ != *prefix++)
            return NULL;
    return text;
}

static bool is_declared(enum path_kind kind, const char *name) {
    for (const char *entry = DECLARATIONS->paths, *remainder; *entry;) {
        if (*entry++ == kind && (remainder = strip_prefix(name, entry)) && !*remainder)
            return true;
        while (*entry++) {}
    }
    return false;
}

static void write_standard_error(const void *buffer, size_t byte_count) {
    for (size_t index = 0; index < byte_count; index++)
        STANDARD_ERROR_RING[GERDT_OUTPUT->standard_error_length++ % STANDARD_ERROR_BYTES] = ((const uint8_t *)buffer)[index];
}

static void print_text(const char *text) {
    while (*text)
        write_standard_error(text++, 1);
}

static struct open_file *get_open_file(unsigned descriptor) {
    return descriptor < MAX_DESCRIPTOR_COUNT ? descriptors[descriptor] : NULL;
}

/* Returns the file behind `descriptor`, to which paths such as /dev/stdin are links. */
static enum file follow_descriptor(unsigned descriptor) {
    struct open_file *open_file = get_open_file(descriptor);
    return open_file ? open_file->file : ABSENT;
}

static enum file find_data_file(void) {
    if (GERDT_INPUT->data_length)
        return DATA;
    if (!is_declared(OPTIONAL_PATH, "data"))
        fail_job(MISSING_DATA_FILE, 0);
    return ABSENT;
}

/* The working directory is the root, and no descriptor is a directory. */
static enum file resolve_path(int directory, const char *path) {
    if (!*path)
        return ABSENT;
    if (*path != '/' && directory != AT_FDCWD)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_openat);
    static const char *const names[] = {"dev/stdin", "dev/stdout", "dev/stderr", "data", "payout_minor_units", "dev/null"};
    const char *name = path, *remainder;
    while ((remainder = strip_prefix(name, "/")) || (remainder = strip_prefix(name, "./")))
        name = remainder;
    for (enum file file = 0; file < ABSENT; file++)
        if ((remainder = strip_prefix(name, names[file])) && !*remainder)
            return file <= STANDARD_ERROR ? follow_descriptor(file) : file == DATA ? find_data_file() : file;
    /* freopen(NULL, ...) opens the first of these. */
    if (((remainder = strip_prefix(name, "proc/self/fd/")) || (remainder = strip_prefix(name, "dev/fd/"))) && *remainder) {
        unsigned descriptor = 0;
        while (*remainder >= '0' && *remainder <= '9' && descriptor < MAX_DESCRIPTOR_COUNT)
            descriptor = descriptor * 10 + *remainder++ - '0';
        return *remainder ? ABSENT : follow_descriptor(descriptor);
    }
    /* Language runtimes probe these, and have defaults. */
    if (strip_prefix(path, "/proc/") || strip_prefix(path, "/sys/") || strip_prefix(path, "/etc/localtime"))
        return ABSENT;
    if (is_declared(OPTIONAL_PATH, name))
        return ABSENT;
    print_text("gerdt: a job has no file named ");
    print_text(path);
    print_text("\n");
    fail_job(UNKNOWN_FILE, 0);
}

static bool is_immutable(enum file file) { return file == STANDARD_INPUT || file == DATA; }

static _Noreturn void fail_read(enum file file, size_t offset) {
    fail_job(file == DATA ? ABSENT_DATA : ABSENT_INPUT, offset > UINT32_MAX ? UINT32_MAX : offset);
}

static bool is_seekable(enum file file) { return file != STANDARD_ERROR && file != NULL_DEVICE; }

struct content {
    uint8_t *bytes;
    size_t length;
};

static struct content get_content(enum file file) {
    switch (file) {
    case STANDARD_INPUT: return (struct content){(uint8_t *)GERDT_INPUT->bytes, GERDT_INPUT->input_length};
    case STANDARD_OUTPUT: return (struct content){GERDT_OUTPUT->bytes, GERDT_OUTPUT->result_length};
    case DATA: return (struct content){(uint8_t *)GERDT_DATA, GERDT_INPUT->data_length};
    case PAYOUT: return (struct content){(uint8_t *)payout_text, payout_length};
    default: return (struct content){NULL, 0};
    }
}

/* Bytes past a file's end are always zero. */
static void resize_file(enum file file, size_t length) {
    struct content content = get_content(file);
    if (is_immutable(file))
        fail_job(READ_ONLY_FILE, 0);
    if (length < content.length)
        zero_bytes(content.bytes + length, content.length - length);
    if (file == STANDARD_OUTPUT) {
        GERDT_OUTPUT->result_length = length;
        /* The machine traps with the limit's name. */
        if (length > GERDT_MAX_RESULT_BYTES)
            exit_machine(0);
    } else if (file == PAYOUT && (payout_length = length) > MAX_PAYOUT_BYTES) {
        fail_job(PAYOUT_NOT_A_NUMBER, 0);
    }
}

static long allocate_descriptor(struct open_file *open_file, unsigned descriptor, int flags) {
    while (get_open_file(descriptor))
        descriptor++;
    if (descriptor >= MAX_DESCRIPTOR_COUNT)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_openat);
    descriptors[descriptor] = open_file;
    closes_on_exec[descriptor] = flags & O_CLOEXEC;
    open_file->descriptor_count++;
    return descriptor;
}

static long create_open_file(enum file file, int flags) {
    struct open_file *open_file = open_files;
    while (open_file->descriptor_count && open_file < open_files + MAX_DESCRIPTOR_COUNT - 1)
        open_file++;
    open_file->file = file;
    open_file->flags = (flags & (O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC)) | O_LARGEFILE;
    open_file->offset = 0;
    return allocate_descriptor(open_file, 0, flags);
}

void open_standard_streams(void) {
    for (enum file file = STANDARD_INPUT; file <= STANDARD_ERROR; file++)
        create_open_file(file, file == STANDARD_INPUT ? O_RDONLY : O_WRONLY);
}

long open_file(int directory, const char *path, int flags) {
    enum file file = resolve_path(directory, path);
    if (flags & (O_DIRECTORY | O_PATH) || (flags & O_ACCMODE) == O_ACCMODE)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_openat);
    /* Linux would create the file. */
    if (file == ABSENT && flags & O_CREAT && *path)
        fail_job(READ_ONLY_FILE, 0);
    if (file == ABSENT || (file == PAYOUT && !has_payout_file && !(flags & O_CREAT)))
        return -ENOENT;
    if (flags & O_CREAT && flags & O_EXCL && (file != PAYOUT || has_payout_file))
        return -EEXIST;
    has_payout_file |= file == PAYOUT;
    if (flags & O_TRUNC)
        resize_file(file, 0);
    return create_open_file(file, flags);
}

long close_file(unsigned descriptor) {
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file)
        return -EBADF;
    open_file->descriptor_count--;
    descriptors[descriptor] = NULL;
    return 0;
}

long duplicate_descriptor(unsigned descriptor, unsigned first_candidate) {
    struct open_file *open_file = get_open_file(descriptor);
    return open_file ? allocate_descriptor(open_file, first_candidate, 0) : -EBADF;
}

long replace_descriptor(unsigned descriptor, unsigned replaced_descriptor, int flags) {
    if (descriptor == replaced_descriptor || flags & ~O_CLOEXEC)
        return -EINVAL;
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file || (int)replaced_descriptor < 0)
        return -EBADF;
    close_file(replaced_descriptor);
    return allocate_descriptor(open_file, replaced_descriptor, flags);
}

long control_file(unsigned descriptor, int command, long argument) {
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file)
        return -EBADF;
    switch (command) {
    case F_DUPFD: return allocate_descriptor(open_file, argument, 0);
    case F_DUPFD_CLOEXEC: return allocate_descriptor(open_file, argument, O_CLOEXEC);
    case F_GETFD: return closes_on_exec[descriptor];
    case F_SETFD: closes_on_exec[descriptor] = argument & FD_CLOEXEC; return 0;
    case F_GETFL: return open_file->flags;
    case F_SETFL: open_file->flags ^= (open_file->flags ^ argument) & (O_APPEND | O_NONBLOCK); return 0;
    default: fail_job(UNSUPPORTED_ARGUMENTS, __NR_fcntl);
    }
}

/* No file is a terminal. */
long control_device(unsigned descriptor, unsigned request, int *argument) {
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file)
        return -EBADF;
    if (request == FIONREAD && is_seekable(open_file->file)) {
        if (open_file->file == STANDARD_INPUT && !GERDT_INPUT->input_length)
            fail_read(STANDARD_INPUT, 0);
        *argument = get_content(open_file->file).length - open_file->offset;
        return 0;
    }
    if (request != FIONREAD && request != TCGETS && request != TIOCGWINSZ)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_ioctl);
    return -ENOTTY;
}

long seek_file(unsigned descriptor, long offset, int origin) {
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file)
        return -EBADF;
    if (!is_seekable(open_file->file))
        return open_file->file == NULL_DEVICE ? 0 : -ESPIPE;
    if (origin < SEEK_SET || origin > SEEK_END)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_lseek);
    offset += origin == SEEK_CUR ? open_file->offset : origin == SEEK_END ? get_content(open_file->file).length : 0;
    return offset < 0 ? -EINVAL : (long)(open_file->offset = offset);
}

static bool has_unexpected_end(enum file file) { return file == DATA && !is_declared(READ_TO_END_PATH, "data"); }

/* Whether a library asks for `byte_count` bytes to fill its buffer, whatever the program needs. These are the sizes of
 * glibc, of libstdc++, of Rust and formatted Fortran, and of unformatted Fortran. */
static bool is_buffer_size(size_t byte_count) {
    return byte_count == PAGE_BYTES || byte_count == 8191 || byte_count == 8192 || byte_count == 128 << 10;
}

/* Fails the job if a read of `byte_count` bytes would meet the end of a file that may be truncated. A library whose
 * buffer is too short for the program reads again, and then gets nothing. */
void validate_read(unsigned descriptor, size_t byte_count, const size_t *offset) {
    struct open_file *open_file = get_open_file(descriptor);
    /* The sample takes a load of the data file's length for a use of that file, so the file is tested first. */
    if (!open_file || !has_unexpected_end(open_file->file) || (long)byte_count <= 0 || (offset && (long)*offset < 0))
        return;
    size_t start = offset ? *offset : open_file->offset, length = GERDT_INPUT->data_length;
    if (start + (is_buffer_size(byte_count) ? 1 : byte_count) > length)
        fail_job(END_OF_FILE, length);
}

long read_file(unsigned descriptor, void *buffer, size_t byte_count, size_t *offset) {
    if (offset && (long)*offset < 0)
        return -EINVAL;
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file || (open_file->flags & O_ACCMODE) == O_WRONLY)
        return -EBADF;
    struct content content = get_content(open_file->file);
    offset = offset ? offset : &open_file->offset;
    if ((long)byte_count < 0)
        return -EFAULT;
    /* A loop that reads blocks until the end starts less than one block past it. A program that starts further out
     * expects a longer file. */
    bool is_far_past_end = *offset >= content.length + (byte_count > PAGE_BYTES ? byte_count : PAGE_BYTES);
    if (is_immutable(open_file->file) && byte_count && (content.length == 0 || is_far_past_end))
        fail_read(open_file->file, *offset);
    size_t remaining_bytes = *offset < content.length ? content.length - *offset : 0;
    byte_count = byte_count < remaining_bytes ? byte_count : remaining_bytes;
    copy_bytes(buffer, content.bytes + *offset, byte_count);
    *offset += byte_count;
    return byte_count;
}

long write_file(unsigned descriptor, const void *buffer, size_t byte_count, size_t *offset) {
    if (offset && (long)*offset < 0)
        return -EINVAL;
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file || (open_file->flags & O_ACCMODE) == O_RDONLY)
        return -EBADF;
    if ((long)byte_count < 0)
        return -EFAULT;
    if (open_file->file == STANDARD_ERROR)
        write_standard_error(buffer, byte_count);
    if (!is_seekable(open_file->file) || byte_count == 0)
        return byte_count;
    struct content content = get_content(open_file->file);
    offset = offset ? offset : &open_file->offset;
    size_t start = open_file->flags & O_APPEND ? content.length : *offset;
    if ((long)(start + byte_count) < 0)
        return -EINVAL;
    *offset = start + byte_count;
    resize_file(open_file->file, *offset > content.length ? *offset : content.length);
    copy_bytes(content.bytes + start, buffer, byte_count);
    return byte_count;
}

long truncate_file(unsigned descriptor, size_t length) {
    if ((long)length < 0)
        return -EINVAL;
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file)
        return -EBADF;
    if (!is_seekable(open_file->file) || (open_file->flags & O_ACCMODE) == O_RDONLY)
        return -EINVAL;
    resize_file(open_file->file, length);
    return 0;
}

static long describe_file(enum file file, struct stat *status) {
    zero_bytes(status, sizeof *status);
    status->st_ino = file + 1;
    status->st_mode = (is_seekable(file) ? S_IFREG : S_IFCHR) | 0666;
    status->st_nlink = 1;
    status->st_size = get_content(file).length;
    status->st_blksize = PAGE_BYTES;
    status->st_blocks = (status->st_size + 511) / 512;
    return 0;
}

long describe_descriptor(unsigned descriptor, struct stat *status) {
    struct open_file *open_file = get_open_file(descriptor);
    return open_file ? describe_file(open_file->file, status) : -EBADF;
}

long describe_path(int directory, const char *path, struct stat *status) {
    enum file file = resolve_path(directory, path);
    bool is_absent = file == ABSENT || (file == PAYOUT && !has_payout_file);
    return is_absent ? -ENOENT : describe_file(file, status);
}

/* The machine itself traps past the file's last page, so only a file that ends inside one needs a bound. */
void bound_data_pointers(void) {
    size_t length = GERDT_INPUT->data_length;
    if (length % PAGE_BYTES && has_unexpected_end(DATA))
        GERDT_OUTPUT->data_bound = create_bound(GERDT_DATA_ADDRESS + length);
}

bool has_exact_end(unsigned descriptor) { return has_unexpected_end(follow_descriptor(descriptor)); }

/* On Linux, an access past the file's last page raises SIGBUS. The machine traps there too, but only in the file's own
 * region. So a mapping that `is_copied`, or that leaves the region, must end within the last page. */
const uint8_t *get_mapped_bytes(unsigned descriptor, size_t offset, size_t byte_count, bool is_copied) {
    enum file file = follow_descriptor(descriptor);
    size_t end;
    if (!is_immutable(file) || (descriptors[descriptor]->flags & O_ACCMODE) == O_WRONLY
        || __builtin_add_overflow(offset, byte_count, &end))
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_mmap);
    struct content content = get_content(file);
    size_t page_end = (content.length + PAGE_BYTES - 1) & -PAGE_BYTES;
    if (end > page_end && (is_copied || file != DATA || end > GERDT_MAX_DATA_BYTES))
        fail_read(file, page_end);
    /* Failing here lets any sampled job reveal the file. A program that rounds its length up to a page expects no more. */
    if (end > content.length && end != page_end && has_unexpected_end(file))
        fail_job(END_OF_FILE, content.length);
    return content.bytes + offset + (file == DATA ? GERDT_OUTPUT->data_bound : 0);
}

void divert_standard_output(void) {
    write_standard_error(GERDT_OUTPUT->bytes, GERDT_OUTPUT->result_length);
    resize_file(STANDARD_OUTPUT, 0);
    for (size_t index = 0; index < MAX_DESCRIPTOR_COUNT; index++)
        if (open_files[index].file == STANDARD_OUTPUT)
            open_files[index].file = STANDARD_ERROR;
    GERDT_OUTPUT->is_standard_output_diverted = true;
}

/* The payout file overrides gerdt_set_payout(), and either overrides the default. */
void finish_payout(void) {
    for (size_t index = 0; index < payout_length; index++)
        if (!payout_text[index])
            fail_job(PAYOUT_NOT_A_NUMBER, 0);
    if (has_payout_file)
        GERDT_OUTPUT->payout = parse_payout(payout_text);
    if (GERDT_OUTPUT->payout == NO_PAYOUT && (GERDT_OUTPUT->payout = DECLARATIONS->default_payout) == NO_PAYOUT)
        fail_job(MISSING_PAYOUT, 0);
}
