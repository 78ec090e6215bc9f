/* Replaces the result by a tar archive of the declared output files, in the order of their creation. */
#include "files.h"

#define BLOCK_BYTES 512

/* In GNU's format, which has names of any length. */
struct header {
    char name[100], mode[8], user[8], group[8], size[12], time[12], checksum[8], type, link_name[100], magic[8];
};

/* Returns `byte_count` further zeros of the result, which is padded to a whole block. */
static void *extend_result(size_t byte_count) {
    size_t start = GERDT_OUTPUT->result_length;
    resize_content(STANDARD_OUTPUT, start + ((byte_count + BLOCK_BYTES - 1) & -BLOCK_BYTES));
    /* The machine traps with the limit's name. */
    if (GERDT_OUTPUT->result_length > GERDT_MAX_RESULT_BYTES)
        exit_machine(0);
    return GERDT_OUTPUT->bytes + start;
}

static void format_octal(char *field, size_t field_bytes, size_t value) {
    field[--field_bytes] = 0;
    for (; field_bytes--; value /= 8)
        field[field_bytes] = '0' + value % 8;
}

/* Returns the space for the member's content. */
static void *append_member(const char *name, char type, size_t size_bytes) {
    struct header *header = extend_result(BLOCK_BYTES);
    copy_bytes(header->name, name, get_minimum(get_length(name), sizeof header->name));
    format_octal(header->mode, sizeof header->mode, 0644);
    format_octal(header->user, sizeof header->user, 0);
    format_octal(header->group, sizeof header->group, 0);
    format_octal(header->size, sizeof header->size, size_bytes);
    format_octal(header->time, sizeof header->time, 0);
    header->type = type;
    copy_text(header->magic, "ustar  ");
    size_t checksum = ' ' * sizeof header->checksum;
    for (size_t index = 0; index < sizeof *header; index++)
        checksum += ((uint8_t *)header)[index];
    format_octal(header->checksum, sizeof header->checksum, checksum);
    return extend_result(size_bytes);
}

static _Noreturn void fail_on_stale_output(const char *name) { fail_on_file(STALE_OUTPUT, 0, "the dataset has the output ", name); }

/* The routine would take the dataset's file `name` for the model's output, although an earlier run may have left it. */
void validate_dataset_path(const char *name) {
    if (is_routine() && is_declared(OUTPUT_PATH, name))
        fail_on_stale_output(name);
}

static void validate_output(const char *pattern) {
    for (struct node *node = first_node; node; node = node->next)
        if (!node->is_directory && matches_pattern(pattern, get_declared_name(node->name)))
            return;
    if (!is_declared(OPTIONAL_PATH, pattern))
        fail_on_file(ABSENT_OUTPUT, 0, "the job has written no file named ", pattern);
    char name[MAX_PATH_BYTES + 2];
    if (get_length(pattern) <= MAX_PATH_BYTES && (copy_text(name, pattern), find_dataset_file(name).kind == DATASET_FILE))
        fail_on_stale_output(name);
}

void archive_outputs(void) {
    if (!find_declaration(OUTPUT_PATH, NULL))
        return;
    for (const char *pattern = NULL; (pattern = find_declaration(OUTPUT_PATH, pattern));)
        validate_output(pattern);
    /* A model can write to the result buffer beyond the length that it sets. */
    GERDT_OUTPUT->result_length = GERDT_OUTPUT->is_standard_output_diverted ? GERDT_MAX_RESULT_BYTES : GERDT_OUTPUT->result_length;
    resize_content(STANDARD_OUTPUT, 0);
    for (struct node *node = first_node; node; node = node->next) {
        if (node->is_directory || !is_declared(OUTPUT_PATH, node->name))
            continue;
        const char *name = get_declared_name(node->name);
        if (name != node->name && find_node(name))
            fail_on_file(UNSUPPORTED_ARGUMENTS, __NR_exit, AMBIGUOUS_PATH_MESSAGE, node->name);
        size_t name_bytes = get_length(name) + 1;
        if (name_bytes > sizeof ((struct header *)0)->name)
            copy_text(append_member("././@LongLink", 'L', name_bytes), name);
        transfer_node_bytes(node, 0, append_member(name, '0', node->length), node->length, false);
    }
    extend_result(2 * BLOCK_BYTES);
}
