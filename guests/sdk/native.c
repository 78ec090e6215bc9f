/* Runs a model that uses gerdt.h on the host, for debugging and for speed comparisons:
 *
 *     cc -O2 -I guests/sdk model.c guests/sdk/native.c -lm -o model
 *     GERDT_DATA_FILE=data.bin ./model < input > result
 *
 * The payout in minor units and the CPU time of main() go to stderr. */
#define _POSIX_C_SOURCE 200809L
#include "gerdt.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

struct gerdt_output_region GERDT_OUTPUT[1];
struct gerdt_input_region GERDT_INPUT[1];
_Alignas(16) uint8_t GERDT_DATA[GERDT_MAX_DATA_BYTES];

static clock_t start_time;
static FILE *result_file;

static size_t read_file(FILE *file, const char *name, uint8_t *buffer, size_t capacity_bytes) {
    size_t byte_count = file ? fread(buffer, 1, capacity_bytes, file) : 0;
    if (!file || ferror(file) || fgetc(file) != EOF) {
        fprintf(stderr, "%s is unreadable or exceeds %zu bytes\n", name, capacity_bytes);
        _Exit(EXIT_FAILURE);
    }
    return byte_count;
}

__attribute__((constructor(101))) static void read_inputs(void) {
    const char *data_path = getenv("GERDT_DATA_FILE");
    GERDT_INPUT->input_length = read_file(stdin, "stdin", GERDT_INPUT->bytes, GERDT_MAX_INPUT_BYTES);
    /* The model may read its input from stdin too. */
    FILE *input_copy = tmpfile();
    fwrite(GERDT_INPUT->bytes, 1, GERDT_INPUT->input_length, input_copy);
    rewind(input_copy);
    dup2(fileno(input_copy), STDIN_FILENO);
    clearerr(stdin);
    if (data_path)
        GERDT_INPUT->data_length = read_file(fopen(data_path, "rb"), data_path, GERDT_DATA, GERDT_MAX_DATA_BYTES);
    start_time = clock();
}

void gerdt_divert_standard_output(void) {
    if (!result_file) {
        result_file = fdopen(dup(STDOUT_FILENO), "wb");
        dup2(STDERR_FILENO, STDOUT_FILENO);
    }
}

__attribute__((destructor(101))) static void write_outputs(void) {
    double cpu_s = (double)(clock() - start_time) / CLOCKS_PER_SEC;
    fprintf(stderr, "{\"payout\": %" PRId64 ", \"cpu_s\": %.6f}\n", GERDT_OUTPUT->payout, cpu_s);
    if (GERDT_OUTPUT->payout == GERDT_INVALID_PAYOUT) {
        fprintf(stderr, "payout is NaN or infinite or has overflowed\n");
        _Exit(EXIT_FAILURE);
    }
    if (GERDT_OUTPUT->result_length > GERDT_MAX_RESULT_BYTES) {
        fprintf(stderr, "result length exceeds %u bytes\n", GERDT_MAX_RESULT_BYTES);
        _Exit(EXIT_FAILURE);
    }
    if (result_file)
        fwrite(GERDT_OUTPUT->bytes, 1, GERDT_OUTPUT->result_length, result_file);
}
