/* The job's dataset. Its manifest may hold anything, which can only make the job fail or find other files. */
#include "files.h"

#define LEAF_BYTES 256
#define HEADER_BYTES 32

void read_dataset_leaves(void *leaves, uint64_t offset, size_t leaf_count);

void read_dataset(void *buffer, uint64_t offset, size_t byte_count) {
    static _Alignas(LEAF_BYTES) uint8_t leaves[PAGE_BYTES];
    while (byte_count) {
        size_t start = offset % LEAF_BYTES, part_bytes = get_minimum(byte_count, sizeof leaves - start);
        read_dataset_leaves(leaves, offset, (start + part_bytes + LEAF_BYTES - 1) / LEAF_BYTES);
        copy_bytes(buffer, leaves + start, part_bytes);
        buffer += part_bytes, offset += part_bytes, byte_count -= part_bytes;
    }
}

size_t count_entries(void) {
    static uint32_t entry_count;
    if (GERDT_INPUT->has_dataset && !entry_count)
        read_dataset(&entry_count, 0, sizeof entry_count);
    return entry_count;
}

/* `path` needs space for MAX_PATH_BYTES and a zero. */
void read_entry(size_t index, struct entry *entry, char *path) {
    read_dataset(entry, HEADER_BYTES + index * sizeof *entry, sizeof *entry);
    entry->path_bytes = get_minimum(entry->path_bytes, MAX_PATH_BYTES);
    read_dataset(path, entry->path_offset, entry->path_bytes);
    path[entry->path_bytes] = 0;
}

/* Returns the index of the first entry whose path is not below `path`. */
size_t find_first_entry(const char *path) {
    size_t start = 0, end = count_entries();
    while (start < end) {
        struct entry entry;
        char candidate[MAX_PATH_BYTES + 1];
        size_t middle = (start + end) / 2, index = 0;
        read_entry(middle, &entry, candidate);
        while (path[index] && candidate[index] == path[index])
            index++;
        if ((uint8_t)candidate[index] < (uint8_t)path[index])
            start = middle + 1;
        else
            end = middle;
    }
    return start;
}

/* Returns whether an entry starts with `prefix`, and reads the first that does. */
static bool find_entry(const char *prefix, struct file *file, struct entry *entry, char *path) {
    if ((file->entry_index = find_first_entry(prefix)) >= count_entries())
        return false;
    read_entry(file->entry_index, entry, path);
    return strip_prefix(path, prefix);
}

/* Returns a DATASET_FILE, a DIRECTORY without its node, or ABSENT. `name` needs space for one more byte. */
struct file find_dataset_file(char *name) {
    struct file file = {.kind = ABSENT};
    struct entry entry;
    char path[MAX_PATH_BYTES + 1];
    if (!find_entry(name, &file, &entry, path))
        return file;
    if (is_equal(path, name)) {
        file.kind = DATASET_FILE;
        file.has_exact_end = !entry.is_text && !is_declared(READ_TO_END_PATH, name);
        file.dataset_offset = entry.offset;
        file.size_bytes = entry.size_bytes;
        return file;
    }
    char *end = name + get_length(name);
    copy_text(end, "/");
    file.kind = find_entry(name, &file, &entry, path) ? DIRECTORY : ABSENT;
    *end = 0;
    return file;
}
