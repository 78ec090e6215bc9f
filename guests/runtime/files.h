/* The files of a job: its streams, its read-only data, and the scratch files that it creates beside them. */
#ifndef FILES_H
#define FILES_H

#include "runtime.h"

#include <asm/unistd.h>
#include <linux/fcntl.h>

/* As in a dataset's manifest. */
#define MAX_PATH_BYTES 1024
#define POINTERS_PER_PAGE (PAGE_BYTES / sizeof(uint32_t))
#define MAX_FILE_BYTES (1ul << 30)
#define DATA_NAME "data"
#define PAYOUT_NAME "payout_minor_units"
/* A name that starts with a slash is outside the job's root, and no relative path from there reaches it. */
#define TEMPORARY_DIRECTORY "/tmp"
#define ABSENT_PATH_MESSAGE "a job has no file named "
#define AMBIGUOUS_PATH_MESSAGE "both Linux and the job have a file named "

/* The first three equal their descriptors. */
enum file_kind { STANDARD_INPUT, STANDARD_OUTPUT, STANDARD_ERROR, DATA, PAYOUT, NULL_DEVICE, DATASET_FILE, SCRATCH_FILE, DIRECTORY, ABSENT };

/* `change` is that of the content, the mode or the name. */
struct file_times {
    uint64_t access, modification, change;
};

/* A scratch file, or a directory that the job has created or visited. It fills at most a page. */
struct node {
    /* In the order of creation. */
    struct node *next;
    size_t length;
    struct file_times times;
    uint32_t serial_number, open_count;
    /* Every mapping of the file lies between these addresses. The end is zero if there is none. */
    uint32_t mapping_start, mapping_end;
    uint16_t permissions;
    bool is_directory, is_in_dataset, is_removed, has_been_written;
    char name[MAX_PATH_BYTES + 1];
    /* Each is zero, or the address of a page with the addresses of the file's pages. */
    uint32_t tables[MAX_FILE_BYTES / PAGE_BYTES / POINTERS_PER_PAGE];
};

/* An element of a dataset's manifest; see crates/vm/src/dataset/manifest.rs. */
struct entry {
    uint64_t offset, size_bytes;
    uint32_t path_offset, path_bytes;
    uint64_t is_text;
};

struct file {
    enum file_kind kind : 8;
    /* Whether the job fails if it meets the end. */
    bool has_exact_end;
    /* These three are those of a DATASET_FILE. */
    uint32_t entry_index;
    uint64_t dataset_offset;
    union {
        uint64_t size_bytes;
        /* That of a SCRATCH_FILE or a DIRECTORY. */
        struct node *node;
    };
};

static inline bool has_node(const struct file *file) { return file->kind == SCRATCH_FILE || file->kind == DIRECTORY; }

/* A resolved path. */
struct lookup {
    struct file file;
    /* Whether the path may be absent without a declaration. Only an absent one can be a probe. */
    bool is_probe;
    /* Whether the path is absolute, and does not start with the job's root. */
    bool is_in_linux_tree;
    /* Relative to the root, which is the empty name. There is space for one more slash. */
    char name[MAX_PATH_BYTES + 2];
};

/* text.c */
size_t get_length(const char *text);
const char *strip_prefix(const char *text, const char *prefix);
bool is_equal(const char *left, const char *right);
void copy_text(char *destination, const char *source);
bool ends_with_dot(const char *path);
bool matches_pattern(const char *pattern, const char *name);
const char *get_declared_name(const char *name);
bool is_declared(enum declaration_kind kind, const char *name);

/* streams.c */
struct content {
    uint8_t *bytes;
    size_t length;
};
struct content get_content(enum file_kind kind);
void resize_content(enum file_kind kind, size_t length);
void write_standard_error(const void *buffer, size_t byte_count);
_Noreturn void fail_on_file(enum failure_reason reason, uint32_t detail, const char *message, const char *name);
extern bool has_payout_file, is_payout_discarded;

/* times.c */
struct __kernel_timespec;
/* Whether the current system call has called advance_time(). */
extern bool has_advanced_time;
uint64_t read_time(void);
uint64_t advance_time(void);
uint64_t read_clock(int clock);
long simulate_sleep(uint64_t start_us, const struct __kernel_timespec *end);
/* A DIRECTORY without a node is the root. */
struct file_times *get_times(const struct file *file);
void record_creation(struct file_times *times);
void record_modification(struct file_times *times);
void record_change(struct file_times *times);
void record_access(struct file_times *times);

/* dataset.c */
void read_dataset(void *buffer, uint64_t offset, size_t byte_count);
size_t count_entries(void);
void read_entry(size_t index, struct entry *entry, char *path);
size_t find_first_entry(const char *path);
struct file find_dataset_file(char *name);

/* scratch.c */
extern struct node *first_node;
struct node *find_node(const char *name);
struct node *create_node(const char *name, bool is_directory, unsigned mode);
const char *strip_directory(const char *path, const struct node *directory);
bool has_children(const struct node *directory);
void remove_node(struct node *node);
void release_node(struct node *node);
void resize_node(struct node *node, size_t length);
void transfer_node_bytes(struct node *node, size_t offset, void *buffer, size_t byte_count, bool is_write);

/* outputs.c */
void validate_dataset_path(const char *name);

/* paths.c */
struct file find_file(char *name);
void remove_last_component(char *name);
void update_parent_time(const char *name);
long resolve_path(int directory, const char *path, struct lookup *lookup);
long get_absence_error(const struct lookup *lookup);
void validate_absence(const struct lookup *lookup);
long report_absent_path(const struct lookup *lookup);
long prepare_creation(struct lookup *lookup, bool reports_absent_parent);

/* descriptors.c */
struct open_file {
    size_t offset;
    int flags;
    uint16_t descriptor_count;
    struct file file;
};
struct open_file *get_open_file(unsigned descriptor);
void validate_closed_payout(void);
long change_file_mode(const struct file *file, unsigned mode);
uint64_t get_directory_inode(const char *name);
uint64_t get_inode(const struct file *file);
long describe_file(const struct file *file, struct stat *status);

#endif
