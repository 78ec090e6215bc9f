/* The resolution of paths. Looking for an absent one fails the job unless it is declared optional: a program that
 * carried on without its file could compute another number than with it. */
#include "files.h"

#include <asm/stat.h>

/* NULL for the root. */
static struct node *working_directory;

static struct file wrap_node(struct node *node) { return (struct file){node->is_directory ? DIRECTORY : SCRATCH_FILE, .node = node}; }

/* Finds a scratch file, a file of the dataset, or a directory. */
static struct file find_file(char *name) {
    struct node *node = find_node(name);
    if (node)
        return wrap_node(node);
    struct file file = *name ? find_dataset_file(name) : (struct file){.kind = DIRECTORY};
    if (file.kind == DIRECTORY)
        (file.node = create_node(name, true))->is_in_dataset = true;
    return file;
}

/* Returns the file behind `descriptor`, to which paths such as /dev/stdin are links. */
static struct file follow_descriptor(unsigned descriptor) {
    struct open_file *open_file = get_open_file(descriptor);
    return open_file ? open_file->file : (struct file){.kind = ABSENT};
}

/* Returns whether the name of `lookup` is reserved, and then sets its file. */
static bool find_special_file(struct lookup *lookup) {
    static const char *const names[] = {"dev/stdin", "dev/stdout", "dev/stderr", "data", "payout_minor_units", "dev/null"};
    const char *name = lookup->name, *digits;
    for (enum file_kind kind = 0; kind <= NULL_DEVICE; kind++) {
        if (!is_equal(name, names[kind]) || (kind == DATA && (GERDT_INPUT->has_dataset || !GERDT_INPUT->data_length)))
            continue;
        bool has_exact_end = kind == DATA && !is_declared(READ_TO_END_PATH, name);
        lookup->file = kind <= STANDARD_ERROR ? follow_descriptor(kind) : (struct file){kind, .has_exact_end = has_exact_end};
        return true;
    }
    /* freopen(NULL, ...) opens the first of these. */
    if (!((digits = strip_prefix(name, "proc/self/fd/")) || (digits = strip_prefix(name, "dev/fd/"))))
        return false;
    unsigned descriptor = 0;
    while (*digits >= '0' && *digits <= '9' && descriptor < MAX_DESCRIPTOR_COUNT)
        descriptor = descriptor * 10 + *digits++ - '0';
    lookup->file = follow_descriptor(*digits ? MAX_DESCRIPTOR_COUNT : descriptor);
    return true;
}

static void remove_last_component(char *name) {
    size_t length = get_length(name);
    while (length && name[--length] != '/') {}
    name[length] = 0;
}

/* Appends the components of `path` to `name`. It stops early, and returns false, if .. follows no directory. */
static bool append_path(char *name, const char *path) {
    for (size_t length; *path; path += length + (path[length] == '/')) {
        for (length = 0; path[length] && path[length] != '/';)
            length++;
        size_t start = get_length(name);
        if (length == 2 && strip_prefix(path, "..")) {
            if (!*name)
                fail_on_file(UNKNOWN_FILE, 0, ABSENT_PATH_MESSAGE, path);
            if (find_file(name).kind != DIRECTORY)
                return false;
            remove_last_component(name);
        } else if (length > 1 || (length == 1 && *path != '.')) {
            if (start)
                name[start++] = '/';
            if (start + length > MAX_PATH_BYTES)
                fail_on_file(UNSUPPORTED_ARGUMENTS, __NR_openat, "this path exceeds 1024 bytes: ", path);
            copy_bytes(name + start, path, length);
            name[start + length] = 0;
        }
    }
    return true;
}

/* Returns zero, also for an absent file, or a negative error number. */
long resolve_path(int directory, const char *path, struct lookup *lookup) {
    struct node *start = *path == '/' ? NULL : working_directory;
    lookup->file.kind = ABSENT;
    if (!*path)
        return -ENOENT;
    if (*path != '/' && directory != AT_FDCWD) {
        struct file file = follow_descriptor(directory);
        if (file.kind != DIRECTORY)
            return file.kind == ABSENT ? -EBADF : -ENOTDIR;
        start = file.node;
    }
    if (start && start->is_removed)
        return -ENOENT;
    copy_text(lookup->name, start ? start->name : "");
    /* Language runtimes probe these, and have defaults. */
    lookup->is_probe = strip_prefix(path, "/proc/") || strip_prefix(path, "/sys/") || strip_prefix(path, "/etc/localtime");
    char temporary_name[sizeof "tmp/"] = "tmp";
    if ((strip_prefix(path, "/tmp/") || is_equal(path, "/tmp")) && find_file(temporary_name).kind == ABSENT)
        create_node(temporary_name, true);
    if (!append_path(lookup->name, path))
        return find_file(lookup->name).kind == ABSENT ? report_absent_path(lookup) : -ENOTDIR;
    if (find_special_file(lookup))
        lookup->is_probe = true;
    else
        lookup->file = lookup->is_probe ? (struct file){.kind = ABSENT} : find_file(lookup->name);
    return lookup->file.kind < DIRECTORY && path[get_length(path) - 1] == '/' ? -ENOTDIR : 0;
}

/* A job whose dataset holds an output that is declared by its exact path fails, so that path is never a forgotten input.
 * A pattern or a directory proves nothing: it can match an input besides the outputs. */
static bool is_named_output(const char *name) {
    const char *path = NULL;
    while ((path = find_declaration(OUTPUT_PATH, path)) && !is_equal(path, name)) {}
    return path;
}

void validate_absence(const struct lookup *lookup) {
    if (lookup->is_probe || is_declared(OPTIONAL_PATH, lookup->name) || is_named_output(lookup->name))
        return;
    bool is_data = is_equal(lookup->name, "data") && !GERDT_INPUT->has_dataset;
    fail_on_file(is_data ? MISSING_DATA_FILE : UNKNOWN_FILE, 0, ABSENT_PATH_MESSAGE, lookup->name);
}

/* Returns ENOTDIR if a file stands where the absent path needs a directory. */
long get_absence_error(const struct lookup *lookup) {
    struct lookup parent = *lookup;
    do
        remove_last_component(parent.name);
    while (!lookup->is_probe && (parent.file = find_file(parent.name)).kind == ABSENT);
    return lookup->is_probe || parent.file.kind == DIRECTORY ? -ENOENT : -ENOTDIR;
}

long report_absent_path(const struct lookup *lookup) {
    validate_absence(lookup);
    return get_absence_error(lookup);
}

/* Returns zero if the absent path of `lookup` can be created. */
long prepare_creation(struct lookup *lookup) {
    if (lookup->is_probe)
        fail_on_file(READ_ONLY_FILE, 0, "a job cannot create ", lookup->name);
    struct lookup parent = *lookup;
    remove_last_component(parent.name);
    enum file_kind kind = find_file(parent.name).kind;
    return kind == DIRECTORY ? 0 : kind == ABSENT ? report_absent_path(&parent) : -ENOTDIR;
}

long describe_path(int directory, const char *path, struct stat *status) {
    struct lookup lookup;
    long error = resolve_path(directory, path, &lookup);
    if (error || (lookup.file.kind == PAYOUT && !has_payout_file))
        return error ?: -ENOENT;
    return lookup.file.kind == ABSENT ? report_absent_path(&lookup) : describe_file(&lookup.file, status);
}

static long enter_directory(struct file file) {
    if (file.kind != DIRECTORY)
        return -ENOTDIR;
    file.node->open_count++;
    reset_working_directory();
    working_directory = file.node;
    return 0;
}

void reset_working_directory(void) {
    if (working_directory)
        release_node(working_directory);
    working_directory = NULL;
}

long change_directory(const char *path) {
    struct lookup lookup;
    return resolve_path(AT_FDCWD, path, &lookup) ?: lookup.file.kind == ABSENT ? report_absent_path(&lookup) : enter_directory(lookup.file);
}

long change_to_descriptor(unsigned descriptor) { return get_open_file(descriptor) ? enter_directory(follow_descriptor(descriptor)) : -EBADF; }

long get_working_directory(char *buffer, size_t capacity_bytes) {
    const char *name = working_directory ? working_directory->name : "";
    if (working_directory && working_directory->is_removed)
        return -ENOENT;
    if (capacity_bytes < get_length(name) + 2)
        return -ERANGE;
    *buffer = '/';
    copy_text(buffer + 1, name);
    return get_length(name) + 2;
}
