/* The system calls that list and change directories. */
#include "files.h"

#include <asm/stat.h>
#include <linux/fs.h>

/* An open directory's offset counts ., .., the data file and the payout, then the dataset's entries, and then the nodes'
 * serial numbers. */
#define DATA_OFFSET 2
#define FIRST_ENTRY_OFFSET 4
#define FIRST_NODE_OFFSET (1l << 33)
#define DIRECTORY_TYPE 4
#define REGULAR_TYPE 8

struct linux_dirent64 {
    uint64_t inode, next_offset;
    uint16_t record_bytes;
    uint8_t type;
    char name[];
};

struct child {
    /* Null if the offset has no child. */
    const char *name;
    bool is_directory;
    uint64_t inode;
    size_t next_offset;
    char path[MAX_PATH_BYTES + 2];
};

static void set_child_file(struct child *child, struct file file) {
    child->is_directory = file.kind == DIRECTORY;
    child->inode = child->is_directory ? get_directory_inode(child->path) : get_inode(&file);
}

static const char *find_slash(const char *name) {
    while (*name && *name != '/')
        name++;
    return *name ? name : NULL;
}

static void find_dataset_child(const struct node *directory, size_t index, struct child *child) {
    struct entry entry;
    child->next_offset = FIRST_NODE_OFFSET;
    if (index >= count_entries())
        return;
    read_entry(index, &entry, child->path);
    const char *name = strip_directory(child->path, directory);
    char *slash = name ? (char *)find_slash(name) : NULL;
    if (!name)
        return;
    child->name = *name ? name : NULL;
    child->next_offset = FIRST_ENTRY_OFFSET + index + 1;
    if (slash) {
        /* This digit follows the slash in ASCII, so the search skips the subdirectory. */
        copy_text(slash, "0");
        size_t end = find_first_entry(child->path);
        child->next_offset += end > index ? end - index - 1 : 0;
        *slash = 0;
    }
    if (is_equal(child->path, PAYOUT_NAME))
        child->name = NULL;
    if (child->name && !slash)
        validate_dataset_path(child->path);
    set_child_file(child, (struct file){slash ? DIRECTORY : DATASET_FILE, .entry_index = index});
}

/* Returns false at the end of the directory. */
static bool find_child(struct node *directory, size_t offset, struct child *child) {
    child->name = NULL;
    child->next_offset = offset + 1;
    if (offset < DATA_OFFSET) {
        child->name = offset ? ".." : ".";
        copy_text(child->path, directory->name);
        if (offset)
            remove_last_component(child->path);
        set_child_file(child, (struct file){.kind = DIRECTORY});
    } else if (offset < FIRST_ENTRY_OFFSET && !*directory->name) {
        copy_text(child->path, offset == DATA_OFFSET ? DATA_NAME : PAYOUT_NAME);
        /* The sample would take find_file() for a use of an absent data file. */
        struct file file = offset == DATA_OFFSET && !GERDT_INPUT->has_data_file ? (struct file){.kind = ABSENT} : find_file(child->path);
        child->name = file.kind == DATA || file.kind == PAYOUT ? child->path : NULL;
        set_child_file(child, file);
    } else if (offset < FIRST_ENTRY_OFFSET) {
        copy_text(child->path, directory->name);
        copy_text(child->path + get_length(child->path), "/");
        child->next_offset = FIRST_ENTRY_OFFSET + find_first_entry(child->path);
    } else if (offset < FIRST_NODE_OFFSET) {
        find_dataset_child(directory, offset - FIRST_ENTRY_OFFSET, child);
    } else {
        struct node *node = first_node;
        const char *name = NULL;
        while (node && (node->serial_number < offset - FIRST_NODE_OFFSET || node->is_in_dataset
                        || !(name = strip_directory(node->name, directory)) || find_slash(name)))
            node = node->next;
        if (!node)
            return false;
        child->name = name;
        copy_text(child->path, node->name);
        set_child_file(child, (struct file){node->is_directory ? DIRECTORY : SCRATCH_FILE, .node = node});
        child->next_offset = FIRST_NODE_OFFSET + node->serial_number + 1;
    }
    return true;
}

long list_directory(unsigned descriptor, void *buffer, unsigned capacity_bytes) {
    struct open_file *open_file = get_open_file(descriptor);
    if (!open_file || open_file->file.kind != DIRECTORY)
        return open_file ? -ENOTDIR : -EBADF;
    if (open_file->file.node->is_removed)
        return -ENOENT;
    /* The program may expect the dataset's files there. */
    char name[sizeof TEMPORARY_DIRECTORY + 1] = TEMPORARY_DIRECTORY;
    if (is_equal(open_file->file.node->name, TEMPORARY_DIRECTORY) && find_dataset_file(name + 1).kind == DIRECTORY)
        fail_on_file(UNSUPPORTED_ARGUMENTS, __NR_getdents64, AMBIGUOUS_PATH_MESSAGE, name);
    record_access(get_times(&open_file->file));
    size_t used_bytes = 0;
    for (struct child child; find_child(open_file->file.node, open_file->offset, &child); open_file->offset = child.next_offset) {
        if (!child.name)
            continue;
        size_t record_bytes = (offsetof(struct linux_dirent64, name) + get_length(child.name) + 8) & -8;
        if (used_bytes + record_bytes > capacity_bytes)
            return used_bytes ? (long)used_bytes : -EINVAL;
        struct linux_dirent64 *record = buffer + used_bytes;
        record->inode = child.inode;
        record->next_offset = child.next_offset;
        record->record_bytes = record_bytes;
        record->type = child.is_directory ? DIRECTORY_TYPE : REGULAR_TYPE;
        copy_text(record->name, child.name);
        used_bytes += record_bytes;
    }
    return used_bytes;
}

/* Whether Linux may have the parent of the absolute path `name`, although the job lacks it. */
static bool is_in_linux_directory(const char *name) {
    static const char *const prefixes[] = {"dev/", "home/", "mnt/", "opt/", "root/", "run/", "usr/", "var/"};
    for (size_t index = 0; index < sizeof prefixes / sizeof *prefixes; index++)
        if (strip_prefix(name, prefixes[index]))
            return true;
    return false;
}

/* mkdir -p starts with the deepest directory, so an absent parent needs no declaration, unless Linux may have it. */
long create_directory(int directory, const char *path, unsigned mode) {
    struct lookup lookup;
    long error = resolve_path(directory, path, &lookup);
    if ((error = lookup.file.kind != ABSENT ? -EEXIST : error ?: prepare_creation(&lookup, lookup.is_in_linux_tree && is_in_linux_directory(lookup.name))))
        return error;
    update_parent_time(lookup.name);
    record_creation(&create_node(lookup.name, true, mode)->times);
    return 0;
}

static struct node *get_changeable_node(const struct lookup *lookup) {
    enum file_kind kind = lookup->file.kind;
    if ((kind != SCRATCH_FILE && kind != DIRECTORY) || lookup->file.node->is_in_dataset)
        fail_on_file(READ_ONLY_FILE, 0, "a job cannot change ", lookup->name);
    return lookup->file.node;
}

/* Programs delete the outputs of an earlier run, so an absent path needs no declaration here. */
long remove_path(int directory, const char *path, int flags) {
    struct lookup lookup;
    long error = flags & ~AT_REMOVEDIR ? -EINVAL : resolve_path(directory, path, &lookup);
    if (error || lookup.file.kind == ABSENT)
        return error ?: get_absence_error(&lookup);
    if ((lookup.file.kind == DIRECTORY) != (flags == AT_REMOVEDIR))
        return flags ? -ENOTDIR : -EISDIR;
    if (flags && ends_with_dot(path))
        return -EINVAL;
    if (lookup.file.kind == PAYOUT) {
        validate_closed_payout();
        has_payout_file = false;
    } else if (has_children(get_changeable_node(&lookup))) {
        return -ENOTEMPTY;
    } else {
        remove_node(lookup.file.node);
    }
    update_parent_time(lookup.name);
    return 0;
}

/* Renames the scratch file `node` to the payout. */
static void replace_payout(struct node *node) {
    validate_closed_payout();
    if (node->open_count)
        fail_on_file(UNSUPPORTED_ARGUMENTS, __NR_renameat2, "a job must close this file before it becomes the payout: ", node->name);
    has_payout_file = true;
    resize_content(PAYOUT, node->length);
    transfer_node_bytes(node, 0, get_content(PAYOUT).bytes, node->length, false);
    *get_times(&(struct file){.kind = PAYOUT}) = node->times;
    remove_node(node);
}

long rename_path(int source_directory, const char *source_path, int directory, const char *path, unsigned flags) {
    struct lookup source, target;
    long error = resolve_path(source_directory, source_path, &source) ?: resolve_path(directory, path, &target);
    if (error || source.file.kind == ABSENT)
        return error ?: report_absent_path(&source);
    struct node *node = get_changeable_node(&source);
    if (node->is_directory || flags & ~RENAME_NOREPLACE)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_renameat2);
    bool is_payout = is_equal(target.name, PAYOUT_NAME);
    if (target.file.kind == ABSENT && !is_payout && (error = prepare_creation(&target, true)))
        return error;
    if (ends_with_dot(path))
        error = flags ? -EEXIST : -EBUSY;
    else if (path[get_length(path) - 1] == '/')
        error = -ENOTDIR;
    else if (target.file.kind == ABSENT)
        error = 0;
    else if (flags || target.file.kind == DIRECTORY)
        error = flags ? -EEXIST : strip_directory(node->name, target.file.node) ? -ENOTEMPTY : -EISDIR;
    else if (!is_payout && get_changeable_node(&target) == node)
        return 0;
    else if (!is_payout)
        remove_node(target.file.node);
    if (error)
        return error;
    record_change(&node->times);
    if (is_payout)
        replace_payout(node);
    else
        copy_text(node->name, target.name);
    update_parent_time(source.name);
    update_parent_time(target.name);
    return 0;
}
