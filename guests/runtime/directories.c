/* The system calls that list and change directories. */
#include "files.h"

#include <asm/stat.h>
#include <linux/fs.h>

/* An open directory's offset counts . and .., then the dataset's entries, and from this on the nodes' serial numbers. */
#define FIRST_ENTRY_OFFSET 2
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
    struct file file;
    size_t next_offset;
    char path[MAX_PATH_BYTES + 2];
};

/* Returns the part of `path` below `directory`, or NULL. */
static const char *strip_directory(const char *path, const struct node *directory) {
    const char *remainder = strip_prefix(path, directory->name);
    return !*directory->name ? remainder : remainder && *remainder == '/' ? remainder + 1 : NULL;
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
    child->file = (struct file){slash ? DIRECTORY : DATASET_FILE, .entry_index = index};
    child->next_offset = FIRST_ENTRY_OFFSET + index + 1;
    if (slash) {
        /* This digit follows the slash in ASCII, so the search skips the subdirectory. */
        copy_text(slash, "0");
        size_t end = find_first_entry(child->path);
        child->next_offset += end > index ? end - index - 1 : 0;
        *slash = 0;
    }
}

/* Returns false at the end of the directory. */
static bool find_child(struct node *directory, size_t offset, struct child *child) {
    child->name = NULL;
    if (offset < FIRST_ENTRY_OFFSET) {
        child->name = offset ? ".." : ".";
        child->file = (struct file){DIRECTORY, .node = directory};
        copy_text(child->path, directory->name);
        copy_text(child->path + get_length(child->path), *child->path ? "/" : "");
        child->next_offset = offset ? FIRST_ENTRY_OFFSET + find_first_entry(child->path) : 1;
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
        child->file = (struct file){node->is_directory ? DIRECTORY : SCRATCH_FILE, .node = node};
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
    size_t used_bytes = 0;
    for (struct child child; find_child(open_file->file.node, open_file->offset, &child); open_file->offset = child.next_offset) {
        if (!child.name)
            continue;
        size_t record_bytes = (offsetof(struct linux_dirent64, name) + get_length(child.name) + 8) & -8;
        if (used_bytes + record_bytes > capacity_bytes)
            return used_bytes ? (long)used_bytes : -EINVAL;
        struct linux_dirent64 *record = buffer + used_bytes;
        record->inode = get_inode(&child.file);
        record->next_offset = child.next_offset;
        record->record_bytes = record_bytes;
        record->type = child.file.kind == DIRECTORY ? DIRECTORY_TYPE : REGULAR_TYPE;
        copy_text(record->name, child.name);
        used_bytes += record_bytes;
    }
    return used_bytes;
}

long create_directory(int directory, const char *path) {
    struct lookup lookup;
    long error = resolve_path(directory, path, &lookup);
    if (!(error = lookup.file.kind != ABSENT ? -EEXIST : error ?: prepare_creation(&lookup)))
        create_node(lookup.name, true);
    return error;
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
    if (error || lookup.file.kind == ABSENT || (lookup.file.kind == PAYOUT && !has_payout_file))
        return error ?: get_absence_error(&lookup);
    if ((lookup.file.kind == DIRECTORY) != (flags == AT_REMOVEDIR))
        return flags ? -ENOTDIR : -EISDIR;
    struct node *removed_node = get_changeable_node(&lookup);
    for (struct node *node = first_node; node; node = node->next)
        if (strip_directory(node->name, removed_node))
            return -ENOTEMPTY;
    remove_node(removed_node);
    return 0;
}

long rename_path(int source_directory, const char *source_path, int directory, const char *path, unsigned flags) {
    struct lookup source, target;
    long error = resolve_path(source_directory, source_path, &source) ?: resolve_path(directory, path, &target);
    if (error || source.file.kind == ABSENT)
        return error ?: report_absent_path(&source);
    struct node *node = get_changeable_node(&source);
    if (node->is_directory || flags & ~RENAME_NOREPLACE)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_renameat2);
    if (path[get_length(path) - 1] == '/')
        error = -ENOTDIR;
    else if (target.file.kind == ABSENT)
        error = prepare_creation(&target);
    else if (flags || target.file.kind == DIRECTORY)
        error = flags ? -EEXIST : strip_directory(node->name, target.file.node) ? -ENOTEMPTY : -EISDIR;
    else if (get_changeable_node(&target) != node)
        remove_node(target.file.node);
    if (!error)
        copy_text(node->name, target.name);
    return error;
}
