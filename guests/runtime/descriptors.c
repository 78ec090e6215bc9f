/* Open files, and the system calls on their descriptors. */
#include "files.h"

#include <asm/ioctls.h>
#include <asm/stat.h>
#include <linux/fs.h>
#include <linux/stat.h>

#define IN_OWN_REGION __attribute__((section(".bss.descriptors")))

/* Duplicated descriptors share an open file. */
static IN_OWN_REGION struct open_file open_files[MAX_DESCRIPTOR_COUNT], *descriptors[MAX_DESCRIPTOR_COUNT];
static bool closes_on_exec[MAX_DESCRIPTOR_COUNT];

struct open_file *get_open_file(unsigned descriptor) { return descriptor < MAX_DESCRIPTOR_COUNT ? descriptors[descriptor] : NULL; }

static bool is_immutable(const struct file *file) { return file->kind == STANDARD_INPUT || file->kind == DATA || file->kind == DATASET_FILE; }

static bool is_seekable(const struct file *file) { return file->kind != STANDARD_ERROR && file->kind != NULL_DEVICE; }

static size_t get_size(const struct file *file) {
    return file->kind == DATASET_FILE ? file->size_bytes : has_node(file) ? file->node->length : get_content(file->kind).length;
}

static _Noreturn void fail_on_data(enum failure_reason reason, size_t offset, const struct file *file) {
    struct entry entry;
    char path[MAX_PATH_BYTES + 1];
    if (file->kind != DATASET_FILE)
        fail_job(reason, get_minimum(offset, UINT32_MAX));
    read_entry(file->entry_index, &entry, path);
    fail_on_file(reason, get_minimum(offset, UINT32_MAX), reason == READ_ONLY_FILE ? "a job cannot change " : "the job meets the end of ", path);
}

static _Noreturn void fail_read(const struct file *file, size_t offset) {
    fail_on_data(file->kind == STANDARD_INPUT ? ABSENT_INPUT : ABSENT_DATA, offset, file);
}

static void resize_file(const struct file *file, size_t length) {
    if (is_immutable(file))
        fail_on_data(READ_ONLY_FILE, 0, file);
    if (has_node(file))
        resize_node(file->node, length);
    else
        resize_content(file->kind, length);
    if (is_seekable(file))
        record_modification(get_times(file));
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

static long create_open_file(struct file file, int flags) {
    struct open_file *open_file = open_files;
    while (open_file->descriptor_count && open_file < open_files + MAX_DESCRIPTOR_COUNT - 1)
        open_file++;
    open_file->file = file;
    open_file->flags = (flags & (O_ACCMODE | O_APPEND | O_NONBLOCK | O_SYNC | O_DIRECTORY)) | O_LARGEFILE;
    open_file->offset = 0;
    if (has_node(&file))
        file.node->open_count++;
    return allocate_descriptor(open_file, 0, flags);
}

/* A routine reads the input from its start, and continues the model's output. */
void open_standard_streams(void) {
    create_open_file((struct file){.kind = STANDARD_INPUT}, O_RDONLY);
    create_open_file((struct file){.kind = GERDT_OUTPUT->is_standard_output_diverted ? STANDARD_ERROR : STANDARD_OUTPUT}, O_WRONLY);
    create_open_file((struct file){.kind = STANDARD_ERROR}, O_WRONLY);
    descriptors[STANDARD_OUTPUT]->offset = GERDT_OUTPUT->result_length;
    for (unsigned descriptor = STANDARD_OUTPUT; descriptor <= STANDARD_ERROR && !is_routine(); descriptor++)
        record_creation(get_times(&descriptors[descriptor]->file));
}

long open_file(int directory, const char *path, int flags, unsigned mode) {
    struct lookup lookup;
    struct file *file = &lookup.file;
    if (flags & O_PATH || (flags & O_ACCMODE) == O_ACCMODE)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_openat);
    /* The C library then creates a named file and removes it. */
    if (flags & __O_TMPFILE)
        return -EOPNOTSUPP;
    long error = resolve_path(directory, path, &lookup);
    if (flags & O_CREAT && *path && path[get_length(path) - 1] == '/')
        return file->kind != ABSENT ? -EISDIR : error ?: prepare_creation(&lookup, false) ?: -EISDIR;
    if (error)
        return error;
    bool is_new = file->kind == ABSENT;
    if (is_new && !(flags & O_CREAT))
        return report_absent_path(&lookup);
    if (!is_new && flags & O_CREAT && flags & O_EXCL)
        return -EEXIST;
    if (flags & O_DIRECTORY && file->kind != DIRECTORY)
        return -ENOTDIR;
    if (file->kind == DIRECTORY && flags & (O_ACCMODE | O_CREAT | O_TRUNC))
        return -EISDIR;
    if (is_new && is_equal(lookup.name, PAYOUT_NAME)) {
        *file = (struct file){.kind = PAYOUT};
        has_payout_file = true;
        resize_content(PAYOUT, 0);
    } else if (is_new) {
        if ((error = prepare_creation(&lookup, true)))
            return error;
        /* Without truncation, the program can tell whether the file existed. mkstemp() only needs an unused name. */
        if (flags & O_EXCL ? mode != (S_IRUSR | S_IWUSR) : !(flags & O_TRUNC))
            validate_absence(&lookup);
        *file = (struct file){SCRATCH_FILE, .node = create_node(lookup.name, false, mode)};
        /* Fortran opens an input like this, unless the program says that it must exist. */
        file->node->has_been_written = (flags & O_ACCMODE) == O_WRONLY || flags & O_EXCL || is_declared(OPTIONAL_PATH, lookup.name);
    }
    if (flags & O_TRUNC)
        resize_file(file, 0);
    if (is_new) {
        update_parent_time(lookup.name);
        record_creation(get_times(file));
    }
    return create_open_file(*file, flags);
}

long close_file(unsigned descriptor) {
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file)
        return -EBADF;
    if (!--open_file->descriptor_count && has_node(&open_file->file))
        release_node(open_file->file.node);
    descriptors[descriptor] = NULL;
    return 0;
}

void close_all_files(void) {
    for (unsigned descriptor = 0; descriptor < MAX_DESCRIPTOR_COUNT; descriptor++)
        close_file(descriptor);
    release_mappings(0, UINT32_MAX);
}

/* The payout has one buffer, so a descriptor cannot keep a file that is removed or replaced. */
void validate_closed_payout(void) {
    for (unsigned descriptor = 0; descriptor < MAX_DESCRIPTOR_COUNT; descriptor++)
        if (descriptors[descriptor] && descriptors[descriptor]->file.kind == PAYOUT)
            fail_on_file(READ_ONLY_FILE, 0, "a job cannot remove or replace the open file ", PAYOUT_NAME);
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
    if (request == FIONREAD && is_seekable(&open_file->file) && open_file->file.kind != DIRECTORY) {
        if (open_file->file.kind == STANDARD_INPUT && !GERDT_INPUT->input_length)
            fail_read(&open_file->file, 0);
        /* This is how readsome() and in_avail() of C++ meet the end. */
        validate_read(descriptor, 1, NULL);
        *argument = get_size(&open_file->file) - open_file->offset;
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
    if (!is_seekable(&open_file->file))
        return open_file->file.kind == NULL_DEVICE ? 0 : -ESPIPE;
    if (origin < SEEK_SET || origin > SEEK_END)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_lseek);
    offset += origin == SEEK_CUR ? open_file->offset : origin == SEEK_END ? get_size(&open_file->file) : 0;
    return offset < 0 ? -EINVAL : (long)(open_file->offset = offset);
}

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
    if (!open_file || !open_file->file.has_exact_end || (long)byte_count <= 0 || (offset && (long)*offset < 0))
        return;
    size_t start = offset ? *offset : open_file->offset, length = get_size(&open_file->file);
    if (start + (is_buffer_size(byte_count) ? 1 : byte_count) > length)
        fail_on_data(END_OF_FILE, length, &open_file->file);
}

long read_file(unsigned descriptor, void *buffer, size_t byte_count, size_t *offset) {
    if (offset && (long)*offset < 0)
        return -EINVAL;
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file || (open_file->flags & O_ACCMODE) == O_WRONLY)
        return -EBADF;
    const struct file *file = &open_file->file;
    if (file->kind == DIRECTORY || (long)byte_count < 0)
        return file->kind == DIRECTORY ? -EISDIR : -EFAULT;
    size_t length = get_size(file);
    offset = offset ? offset : &open_file->offset;
    /* A loop that reads blocks until the end starts less than one block past it. A program that starts further out
     * expects a longer file. */
    bool is_far_past_end = *offset >= length + (byte_count > PAGE_BYTES ? byte_count : PAGE_BYTES);
    if (is_immutable(file) && byte_count && ((file->kind == STANDARD_INPUT && length == 0) || is_far_past_end))
        fail_read(file, *offset);
    if (file->kind == SCRATCH_FILE && byte_count && !file->node->has_been_written)
        fail_on_file(UNKNOWN_FILE, 0, ABSENT_PATH_MESSAGE, file->node->name);
    if (file->kind == PAYOUT && byte_count && is_payout_discarded)
        fail_on_file(UNKNOWN_FILE, 0, "a routine cannot read the model's ", "payout_minor_units");
    if (byte_count)
        record_access(get_times(file));
    byte_count = *offset < length ? get_minimum(byte_count, length - *offset) : 0;
    /* These bytes of the log are not stored. The machine traps with the limit's name. */
    if (file->kind == STANDARD_OUTPUT && byte_count && *offset + byte_count > GERDT_MAX_RESULT_BYTES)
        exit_machine(0);
    if (file->kind == DATASET_FILE)
        read_dataset(buffer, file->dataset_offset + *offset, byte_count);
    else if (file->kind == SCRATCH_FILE)
        transfer_node_bytes(file->node, *offset, buffer, byte_count, false);
    else
        copy_bytes(buffer, get_content(file->kind).bytes + *offset, byte_count);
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
    const struct file *file = &open_file->file;
    /* Output files replace standard output in the result, so it is only a log. */
    if (file->kind == STANDARD_ERROR || (file->kind == STANDARD_OUTPUT && find_declaration(OUTPUT_PATH, NULL)))
        write_standard_error(buffer, byte_count);
    if (file->kind == STANDARD_ERROR && byte_count)
        record_modification(get_times(file));
    if (!is_seekable(file) || byte_count == 0)
        return byte_count;
    size_t length = get_size(file);
    offset = offset ? offset : &open_file->offset;
    size_t start = open_file->flags & O_APPEND ? length : *offset;
    if ((long)(start + byte_count) < 0)
        return -EINVAL;
    *offset = start + byte_count;
    resize_file(file, *offset > length ? *offset : length);
    if (file->kind == SCRATCH_FILE)
        transfer_node_bytes(file->node, start, (void *)buffer, byte_count, true);
    else if (start < GERDT_MAX_RESULT_BYTES)
        copy_bytes(get_content(file->kind).bytes + start, buffer, get_minimum(byte_count, GERDT_MAX_RESULT_BYTES - start));
    return byte_count;
}

long truncate_file(unsigned descriptor, size_t length) {
    if ((long)length < 0)
        return -EINVAL;
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file)
        return -EBADF;
    if (!is_seekable(&open_file->file) || (open_file->flags & O_ACCMODE) == O_RDONLY)
        return -EINVAL;
    resize_file(&open_file->file, length);
    return 0;
}

long change_file_mode(const struct file *file, unsigned mode) {
    if (is_immutable(file))
        fail_on_data(READ_ONLY_FILE, 0, file);
    if (has_node(file))
        file->node->permissions = mode & 07777;
    record_change(get_times(file));
    return 0;
}

long change_descriptor_mode(unsigned descriptor, unsigned mode) {
    struct open_file *open_file = get_open_file(descriptor);
    return open_file ? change_file_mode(&open_file->file, mode) : -EBADF;
}

/* A listed directory may have no node yet, and none is ever renamed. So this is FNV-1a of its name. */
uint64_t get_directory_inode(const char *name) {
    uint64_t hash = 0xcbf29ce484222325;
    while (*name)
        hash = (hash ^ (uint8_t)*name++) * 0x100000001b3;
    return hash << 8 | (DIRECTORY + 1);
}

/* Fortran refuses to open two files that have the same. */
uint64_t get_inode(const struct file *file) {
    if (file->kind == DIRECTORY)
        return get_directory_inode(file->node->name);
    return (uint64_t)(has_node(file) ? file->node->serial_number : file->entry_index) << 8 | (file->kind + 1);
}

long describe_file(const struct file *file, struct stat *status) {
    zero_bytes(status, sizeof *status);
    status->st_ino = get_inode(file);
    status->st_mode = file->kind == DIRECTORY ? S_IFDIR : is_seekable(file) ? S_IFREG : S_IFCHR;
    status->st_mode |= has_node(file) ? file->node->permissions : is_seekable(file) ? 0666 & ~FILE_MODE_MASK : 0666;
    const struct file_times *times = get_times(file);
    status->st_atime = times->access / SECOND_US, status->st_atime_nsec = times->access % SECOND_US * 1000;
    status->st_mtime = times->modification / SECOND_US, status->st_mtime_nsec = times->modification % SECOND_US * 1000;
    status->st_ctime = times->change / SECOND_US, status->st_ctime_nsec = times->change % SECOND_US * 1000;
    status->st_nlink = !has_node(file) || !file->node->is_removed;
    status->st_size = get_size(file);
    status->st_blksize = PAGE_BYTES;
    status->st_blocks = (status->st_size + 511) / 512;
    return 0;
}

long describe_descriptor(unsigned descriptor, struct stat *status) {
    struct open_file *open_file = get_open_file(descriptor);
    return open_file ? describe_file(&open_file->file, status) : -EBADF;
}

bool has_exact_end(unsigned descriptor) { return descriptors[descriptor]->file.has_exact_end; }

static bool has_mapped_scratch_file;

void record_mapping(unsigned descriptor, uintptr_t start, uintptr_t end) {
    if (descriptors[descriptor]->file.kind != SCRATCH_FILE)
        return;
    struct node *node = descriptors[descriptor]->file.node;
    node->mapping_start = node->mapping_end ? get_minimum(node->mapping_start, start) : start;
    node->mapping_end = node->mapping_end > end ? node->mapping_end : end;
    has_mapped_scratch_file = true;
}

static void release_mapping(struct node *node, uintptr_t start, uintptr_t end) {
    if (start <= node->mapping_start && node->mapping_end <= end)
        node->mapping_end = 0;
}

/* Lets the files change again whose mappings all lie in start..end. Only a descriptor leads to a removed one. */
void release_mappings(uintptr_t start, uintptr_t end) {
    if (!has_mapped_scratch_file)
        return;
    for (struct node *node = first_node; node; node = node->next)
        release_mapping(node, start, end);
    for (unsigned descriptor = 0; descriptor < MAX_DESCRIPTOR_COUNT; descriptor++)
        if (descriptors[descriptor] && has_node(&descriptors[descriptor]->file))
            release_mapping(descriptors[descriptor]->file.node, start, end);
}

/* On Linux, an access past the file's last page raises SIGBUS. The machine traps there too, but only in the data file's
 * own region. So a mapping that is copied, or that leaves the region, must end within the last page. */
const uint8_t *prepare_mapping(unsigned descriptor, size_t offset, size_t byte_count, bool is_writable) {
    struct open_file *open_file = get_open_file(descriptor);
    size_t end;
    if (!open_file || !(is_immutable(&open_file->file) || open_file->file.kind == SCRATCH_FILE)
        || (open_file->flags & O_ACCMODE) == O_WRONLY || __builtin_add_overflow(offset, byte_count, &end))
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_mmap);
    const struct file *file = &open_file->file;
    size_t length = get_size(file), page_end = (length + PAGE_BYTES - 1) & -PAGE_BYTES;
    if (end > page_end && (is_writable || file->kind != DATA || end > GERDT_MAX_DATA_BYTES))
        fail_read(file, page_end);
    if (is_writable || (file->kind != DATA && file->kind != STANDARD_INPUT))
        return NULL;
    return get_content(file->kind).bytes + offset;
}

void divert_standard_output(void) {
    if (!find_declaration(OUTPUT_PATH, NULL))
        write_standard_error(GERDT_OUTPUT->bytes, GERDT_OUTPUT->result_length);
    resize_content(STANDARD_OUTPUT, 0);
    for (size_t index = 0; index < MAX_DESCRIPTOR_COUNT; index++)
        if (open_files[index].file.kind == STANDARD_OUTPUT)
            open_files[index].file.kind = STANDARD_ERROR;
    GERDT_OUTPUT->is_standard_output_diverted = true;
}
