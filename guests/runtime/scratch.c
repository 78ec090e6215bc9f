/* Scratch files and directories. They live in the heap, so `memory_bytes` bounds them. */
#include "files.h"

_Static_assert(sizeof(struct node) <= PAGE_BYTES);

struct node *first_node;
static uint32_t node_count;

/* Returns the part of `path` below `directory`, or NULL. */
const char *strip_directory(const char *path, const struct node *directory) {
    const char *remainder = strip_prefix(path, directory->name);
    return !*directory->name ? remainder : remainder && *remainder == '/' ? remainder + 1 : NULL;
}

bool has_children(const struct node *directory) {
    struct node *node = first_node;
    while (node && !strip_directory(node->name, directory))
        node = node->next;
    return node;
}

struct node *find_node(const char *name) {
    struct node *node = first_node;
    while (node && !is_equal(node->name, name))
        node = node->next;
    return node;
}

/* Returns the pointer that leads to `node`, which may be NULL for the end of the list. */
static struct node **find_link(const struct node *node) {
    struct node **link = &first_node;
    while (*link != node)
        link = &(*link)->next;
    return link;
}

struct node *create_node(const char *name, bool is_directory, unsigned mode) {
    struct node *node = allocate_file_page();
    node->serial_number = ++node_count;
    node->is_directory = is_directory;
    node->permissions = mode & (is_directory ? 01777 : 07777) & ~FILE_MODE_MASK;
    copy_text(node->name, name);
    return *find_link(NULL) = node;
}

/* The node lasts until its last open file is closed. */
void remove_node(struct node *node) {
    *find_link(node) = node->next;
    node->is_removed = true;
    record_change(&node->times);
    node->open_count++;
    release_node(node);
}

void release_node(struct node *node) {
    if (--node->open_count || !node->is_removed)
        return;
    node->mapping_end = 0;
    resize_node(node, 0);
    free_file_page(node);
}

/* Returns the page at the address in `pointer`. If there is none and `is_write` is set, it allocates one. */
static void *follow_pointer(uint32_t *pointer, bool is_write) {
    if (!*pointer && is_write)
        *pointer = (uintptr_t)allocate_file_page();
    return (void *)(uintptr_t)*pointer;
}

/* Returns the page that holds `offset`, or NULL for a hole unless `is_write` is set. */
static uint8_t *find_page(struct node *node, size_t offset, bool is_write) {
    uint32_t *table = follow_pointer(&node->tables[offset / PAGE_BYTES / POINTERS_PER_PAGE], is_write);
    return table ? follow_pointer(&table[offset / PAGE_BYTES % POINTERS_PER_PAGE], is_write) : NULL;
}

static void free_pointer(uint32_t *pointer) {
    if (*pointer)
        free_file_page(follow_pointer(pointer, false));
    *pointer = 0;
}

/* Bytes past a file's end are always zero. Every write calls this first. */
void resize_node(struct node *node, size_t length) {
    /* A mapping is a copy, which Linux would keep up to date. */
    if (node->mapping_end)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_mmap);
    if (length > MAX_FILE_BYTES)
        fail_on_file(UNSUPPORTED_ARGUMENTS, __NR_write, "this file exceeds 1 GiB: ", node->name);
    for (size_t page = (node->length + PAGE_BYTES - 1) / PAGE_BYTES; page-- > (length + PAGE_BYTES - 1) / PAGE_BYTES;) {
        uint32_t *table_pointer = &node->tables[page / POINTERS_PER_PAGE], *table = follow_pointer(table_pointer, false);
        if (table)
            free_pointer(&table[page % POINTERS_PER_PAGE]);
        if (page % POINTERS_PER_PAGE == 0)
            free_pointer(table_pointer);
    }
    uint8_t *last_page = length < node->length ? find_page(node, length, false) : NULL;
    if (last_page)
        zero_bytes(last_page + length % PAGE_BYTES, PAGE_BYTES - length % PAGE_BYTES);
    node->length = length;
    node->has_been_written = true;
}

static void relocate_pointers(uint32_t *pointers, size_t pointer_count, bool are_tables) {
    for (; pointer_count--; pointers++) {
        if (*pointers && are_tables)
            relocate_pointers(follow_pointer(pointers, false), POINTERS_PER_PAGE, false);
        if (*pointers)
            *pointers = (uintptr_t)relocate_file_page(follow_pointer(pointers, false));
    }
}

/* Applies relocate_file_page() to every pointer. No file may be open. */
void relocate_nodes(void) {
    for (struct node **link = &first_node, *node; (node = *link); link = &node->next) {
        relocate_pointers(node->tables, sizeof node->tables / sizeof *node->tables, true);
        *link = relocate_file_page(node);
    }
}

/* The bytes must lie within the file's length. */
void transfer_node_bytes(struct node *node, size_t offset, void *buffer, size_t byte_count, bool is_write) {
    while (byte_count) {
        size_t start = offset % PAGE_BYTES, part_bytes = get_minimum(byte_count, PAGE_BYTES - start);
        uint8_t *page = find_page(node, offset, is_write);
        if (!page)
            zero_bytes(buffer, part_bytes);
        else
            copy_bytes(is_write ? page + start : buffer, is_write ? buffer : page + start, part_bytes);
        buffer += part_bytes, offset += part_bytes, byte_count -= part_bytes;
    }
}
