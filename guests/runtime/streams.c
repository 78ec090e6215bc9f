/* The files whose bytes lie at fixed addresses: the standard streams, the data file and the payout. */
#include "files.h"

#define MAX_PAYOUT_BYTES 1024
#define STANDARD_ERROR_BYTES (64u << 10)
/* A ring buffer with the last bytes of standard error. */
#define STANDARD_ERROR_RING ((uint8_t *)0x7e010000)

/* Zeros follow the text. */
static char payout_text[MAX_PAYOUT_BYTES + 1];
static uint64_t payout_length;
bool has_payout_file;
/* Whether the routine has not yet written the file, which was emptied at its start. */
bool is_payout_discarded;
/* The running program has written the files whose time is later. */
static uint64_t start_time;

void write_standard_error(const void *buffer, size_t byte_count) {
    for (size_t index = 0; index < byte_count; index++)
        STANDARD_ERROR_RING[GERDT_OUTPUT->standard_error_length++ % STANDARD_ERROR_BYTES] = ((const uint8_t *)buffer)[index];
}

static void print_text(const char *text) { write_standard_error(text, get_length(text)); }

/* A trap has no space for a path, so the last line of standard error names it. */
void fail_on_file(enum failure_reason reason, uint32_t detail, const char *message, const char *name) {
    print_text("gerdt: ");
    print_text(message);
    print_text(name);
    print_text("\n");
    fail_job(reason, detail);
}

struct content get_content(enum file_kind kind) {
    switch (kind) {
    case STANDARD_INPUT: return (struct content){(uint8_t *)GERDT_INPUT->bytes, GERDT_INPUT->input_length};
    case STANDARD_OUTPUT: return (struct content){GERDT_OUTPUT->bytes, GERDT_OUTPUT->result_length};
    case DATA: return (struct content){(uint8_t *)GERDT_DATA, GERDT_INPUT->data_length};
    case PAYOUT: return (struct content){(uint8_t *)payout_text, payout_length};
    default: return (struct content){NULL, 0};
    }
}

/* Bytes past a file's end are always zero. If output files replace standard output in the result, it is a log of any
 * length, of which only the start is stored. */
void resize_content(enum file_kind kind, size_t length) {
    struct content content = get_content(kind);
    size_t stored_bytes = get_minimum(content.length, GERDT_MAX_RESULT_BYTES);
    if (length < stored_bytes)
        zero_bytes(content.bytes + length, stored_bytes - length);
    if (kind == STANDARD_OUTPUT) {
        GERDT_OUTPUT->result_length = length;
        /* The machine traps with the limit's name. */
        if (length > GERDT_MAX_RESULT_BYTES && !find_declaration(OUTPUT_PATH, NULL))
            exit_machine(0);
    } else if (kind == PAYOUT) {
        is_payout_discarded = false;
        if ((payout_length = length) > MAX_PAYOUT_BYTES)
            fail_job(PAYOUT_NOT_A_NUMBER, 0);
    }
}

/* Only what the next program sets counts. It could otherwise append to the digits of the one before. */
void reset_payout(void) {
    GERDT_OUTPUT->payout = NO_PAYOUT;
    resize_content(PAYOUT, 0);
    is_payout_discarded = has_payout_file;
    start_time = read_time();
}

/* A program that has changed its directory probably means such a file as its payout. */
static void validate_no_nested_payout(void) {
    for (struct node *node = first_node; node; node = node->next)
        if (!node->is_directory && node->times.modification > start_time && matches_pattern("*/" PAYOUT_NAME, node->name))
            fail_on_file(NESTED_PAYOUT, 0, "the job has written ", node->name);
}

/* The payout file overrides gerdt_set_payout(), and either overrides the default. */
void finish_payout(void) {
    if (has_payout_file && !is_payout_discarded) {
        if (get_length(payout_text) < payout_length)
            fail_job(PAYOUT_NOT_A_NUMBER, 0);
        GERDT_OUTPUT->payout = parse_payout(payout_text);
    } else {
        validate_no_nested_payout();
    }
    if (GERDT_OUTPUT->payout == NO_PAYOUT && (GERDT_OUTPUT->payout = DECLARATIONS->default_payout) == NO_PAYOUT)
        fail_job(MISSING_PAYOUT, 0);
}
