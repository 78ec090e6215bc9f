/* The resolution of paths. Looking for an absent one fails the job unless it is declared optional: a program that
 * carried on without its file could compute another number than with it. */
#include "files.h"

#include <asm/stat.h>

/* What getcwd() calls the job's root. A path that a program builds from it cannot be taken for /tmp, /dev or /proc.
 * It is deep, because realpath() would otherwise turn ../../x into /x, which is the job's x. */
#define TOP_DIRECTORY "/gerdt"
#define ROOT_PATH TOP_DIRECTORY "/1/2/3/4/5/6/job"

/* NULL for the root. */
static struct node *working_directory;

/* Whether `name` is a directory outside the job's root. */
static bool is_outer_directory(const char *name) {
    const char *remainder = strip_prefix(ROOT_PATH, name);
    return (remainder && *remainder == '/') || is_equal(name, TEMPORARY_DIRECTORY);
}

static struct file wrap_node(struct node *node) { return (struct file){node->is_directory ? DIRECTORY : SCRATCH_FILE, .node = node}; }

/* Finds a directory or a regular file. The payout hides a dataset's file of its name, which a native run leaves. */
struct file find_file(char *name) {
    if (is_equal(name, PAYOUT_NAME))
        return (struct file){.kind = has_payout_file ? PAYOUT : ABSENT};
    if (is_equal(name, DATA_NAME) && !GERDT_INPUT->has_dataset && GERDT_INPUT->data_length)
        return (struct file){DATA, .has_exact_end = !is_declared(READ_TO_END_PATH, name)};
    struct node *node = find_node(name);
    if (node)
        return wrap_node(node);
    struct file file = *name && !is_outer_directory(name) ? find_dataset_file(name) : (struct file){.kind = DIRECTORY};
    if (file.kind == DIRECTORY)
        (file.node = create_node(name, true, 0777))->is_in_dataset = true;
    return file;
}

/* Returns the file behind `descriptor`, to which paths such as /dev/stdin are links. */
static struct file follow_descriptor(unsigned descriptor) {
    struct open_file *open_file = get_open_file(descriptor);
    return open_file ? open_file->file : (struct file){.kind = ABSENT};
}

/* Returns whether the absolute path `name` is a device or a descriptor, and then sets `file`. */
static bool find_device(const char *name, struct file *file) {
    static const char *const stream_names[] = {"dev/stdin", "dev/stdout", "dev/stderr"};
    for (unsigned descriptor = 0; descriptor <= STANDARD_ERROR; descriptor++)
        if (is_equal(name, stream_names[descriptor]))
            return *file = follow_descriptor(descriptor), true;
    if (is_equal(name, "dev/null"))
        return *file = (struct file){.kind = NULL_DEVICE}, true;
    /* freopen(NULL, ...) opens the first of these. */
    const char *digits = strip_prefix(name, "proc/self/fd/") ?: strip_prefix(name, "dev/fd/");
    if (!digits)
        return false;
    unsigned descriptor = 0;
    while (*digits >= '0' && *digits <= '9' && descriptor < MAX_DESCRIPTOR_COUNT)
        descriptor = descriptor * 10 + *digits++ - '0';
    *file = follow_descriptor(*digits ? MAX_DESCRIPTOR_COUNT : descriptor);
    return true;
}

/* Whether the absolute path `name` is one of Linux that language runtimes probe, and for which they have defaults. */
static bool is_system_path(const char *name) {
    static const char *const patterns[] = {"etc/localtime", "proc/cpuinfo", "proc/meminfo", "proc/self", "proc/stat",
                                           "proc/sys", "sys/devices", "sys/fs", "sys/kernel"};
    for (size_t index = 0; index < sizeof patterns / sizeof *patterns; index++)
        if (matches_pattern(patterns[index], name))
            return true;
    return false;
}

/* Whether the absolute path `name` is in /proc or /sys. If the job has that directory, the path is a missing input. */
static bool is_in_system_directory(const char *name) {
    char directory[sizeof "proc/"];
    copy_text(directory, strip_prefix(name, "proc/") ? "proc" : strip_prefix(name, "sys/") ? "sys" : "");
    return *directory && find_file(directory).kind == ABSENT;
}

void remove_last_component(char *name) {
    size_t length = get_length(name);
    while (length && name[--length] != '/') {}
    name[length] = 0;
}

void update_parent_time(const char *name) {
    char parent_name[MAX_PATH_BYTES + 2];
    copy_text(parent_name, name);
    remove_last_component(parent_name);
    record_modification(get_times(&(struct file){DIRECTORY, .node = find_node(parent_name)}));
}

/* Translates a `name` that has just gained a component, if that is one of Linux's tree. Clears `*is_in_linux_tree` when
 * the path enters the job's root. */
static void translate_name(char *name, bool *is_in_linux_tree) {
    if (is_equal(name, ROOT_PATH))
        *name = 0, *is_in_linux_tree = false;
    else if (*is_in_linux_tree && is_equal(name, get_declared_name(TOP_DIRECTORY)))
        copy_text(name, TOP_DIRECTORY);
    else if (*is_in_linux_tree && is_equal(name, get_declared_name(TEMPORARY_DIRECTORY)))
        copy_text(name, TEMPORARY_DIRECTORY);
    /* Like any other absolute path, one below /tmp finds the dataset's file. */
    else if (strip_prefix(name, TEMPORARY_DIRECTORY "/") && find_dataset_file(name + 1).kind != ABSENT)
        copy_text(name, name + 1);
}

/* Appends the components of `path` to `name`. It stops early, and returns false, if .. follows no directory.
 * The root is its own parent only at the end of the path, if `allows_root_parent` is set: ../x must not open x. */
static bool append_path(char *name, const char *path, bool allows_root_parent, bool *is_in_linux_tree) {
    for (size_t length; *path; path += length + (path[length] == '/')) {
        for (length = 0; path[length] && path[length] != '/';)
            length++;
        size_t start = get_length(name);
        if (length == 2 && strip_prefix(path, "..")) {
            if (!*name && !(allows_root_parent && (is_equal(path, "..") || is_equal(path, "../"))))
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
            translate_name(name, is_in_linux_tree);
        }
    }
    return true;
}

/* Such a directory has no children, and its name may belong to another one by now. */
static long look_up_removed_directory(struct node *directory, const char *path, struct lookup *lookup) {
    while (*path == '/' || is_equal(path, ".") || strip_prefix(path, "./"))
        path++;
    if (matches_pattern("..", path))
        fail_on_file(UNSUPPORTED_ARGUMENTS, __NR_openat, "a job cannot leave the removed directory ", directory->name);
    if (*path)
        return -ENOENT;
    lookup->file = wrap_node(directory);
    return 0;
}

static long look_up_path(int directory, const char *path, struct lookup *lookup, bool allows_root_parent) {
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
    copy_text(lookup->name, start ? start->name : "");
    if (start && start->is_removed)
        return look_up_removed_directory(start, path, lookup);
    lookup->is_in_linux_tree = *path == '/';
    bool is_complete = append_path(lookup->name, path, allows_root_parent, &lookup->is_in_linux_tree);
    struct file file = {.kind = ABSENT};
    /* glibc probes /proc/self/exe in every job, and a search of the dataset would cost a fetch. */
    bool is_linux_file = lookup->is_in_linux_tree && (find_device(lookup->name, &file) || is_system_path(lookup->name));
    if (!is_linux_file)
        file = find_file(lookup->name);
    lookup->is_probe = file.kind == ABSENT && (is_linux_file || is_equal(lookup->name, PAYOUT_NAME)
                                               || (lookup->is_in_linux_tree && is_in_system_directory(lookup->name)));
    if (!is_complete || (file.kind != DIRECTORY && ends_with_dot(path)))
        return file.kind == ABSENT ? report_absent_path(lookup) : -ENOTDIR;
    if (!is_linux_file && file.kind == DATASET_FILE)
        validate_dataset_path(lookup->name);
    lookup->file = file;
    return lookup->file.kind < DIRECTORY && path[get_length(path) - 1] == '/' ? -ENOTDIR : 0;
}

/* Returns zero, also for an absent file, or a negative error number. */
long resolve_path(int directory, const char *path, struct lookup *lookup) { return look_up_path(directory, path, lookup, false); }

/* A job whose dataset holds an output that is declared by its exact path fails, so that path is never a forgotten input.
 * A pattern or a directory proves nothing: it can match an input besides the outputs. */
static bool is_named_output(const char *name) {
    const char *path = NULL;
    while ((path = find_declaration(OUTPUT_PATH, path)) && !is_equal(path, get_declared_name(name))) {}
    return path;
}

void validate_absence(const struct lookup *lookup) {
    if (lookup->is_probe || is_declared(OPTIONAL_PATH, lookup->name) || is_named_output(lookup->name))
        return;
    bool is_data = is_equal(lookup->name, DATA_NAME) && !GERDT_INPUT->has_dataset;
    fail_on_file(is_data ? MISSING_DATA_FILE : UNKNOWN_FILE, 0, ABSENT_PATH_MESSAGE, get_declared_name(lookup->name));
}

/* Returns ENOTDIR if a file stands where the absent path needs a directory. */
long get_absence_error(const struct lookup *lookup) {
    if (lookup->is_probe)
        return -ENOENT;
    struct lookup parent = *lookup;
    do
        remove_last_component(parent.name);
    while ((parent.file = find_file(parent.name)).kind == ABSENT);
    return parent.file.kind == DIRECTORY ? -ENOENT : -ENOTDIR;
}

long report_absent_path(const struct lookup *lookup) {
    validate_absence(lookup);
    return get_absence_error(lookup);
}

/* Returns zero if the absent path of `lookup` can be created. */
long prepare_creation(struct lookup *lookup, bool reports_absent_parent) {
    struct lookup parent = *lookup;
    remove_last_component(parent.name);
    enum file_kind kind = find_file(parent.name).kind;
    if (kind == ABSENT && !reports_absent_parent)
        return get_absence_error(&parent);
    if (lookup->is_probe)
        fail_on_file(READ_ONLY_FILE, 0, "a job cannot create ", lookup->name);
    return kind == DIRECTORY ? 0 : kind == ABSENT ? report_absent_path(&parent) : -ENOTDIR;
}

long describe_path(int directory, const char *path, struct stat *status) {
    struct lookup lookup;
    return look_up_path(directory, path, &lookup, true)
               ?: lookup.file.kind == ABSENT ? report_absent_path(&lookup) : describe_file(&lookup.file, status);
}

long change_path_mode(int directory, const char *path, unsigned mode) {
    struct lookup lookup;
    return resolve_path(directory, path, &lookup) ?: lookup.file.kind == ABSENT ? report_absent_path(&lookup) : change_file_mode(&lookup.file, mode);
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
    const char *prefix = *name == '/' ? "" : *name ? ROOT_PATH "/" : ROOT_PATH;
    size_t byte_count = get_length(prefix) + get_length(name) + 1;
    if (capacity_bytes < byte_count)
        return -ERANGE;
    copy_text(buffer, prefix);
    copy_text(buffer + get_length(prefix), name);
    return byte_count;
}
