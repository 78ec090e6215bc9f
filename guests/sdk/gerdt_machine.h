/* The memory-mapped regions of the machine. Models use the functions of gerdt.h instead. */
#ifndef GERDT_MACHINE_H
#define GERDT_MACHINE_H

#include <stdint.h>

#define GERDT_RESULT_ADDRESS 0x7c000000
#define GERDT_MAX_RESULT_BYTES (32u << 20)
#define GERDT_INPUT_ADDRESS 0x50000000
#define GERDT_DATA_ADDRESS 0x60000000
#define GERDT_MAX_INPUT_BYTES (64u << 10)
#define GERDT_MAX_DATA_BYTES (256u << 20)
#define GERDT_MAX_PAYOUT ((int64_t)1 << 53)
#define GERDT_INVALID_PAYOUT INT64_MIN

/* The system call that empties the result and sends standard output to standard error from then on. */
#define GERDT_DIVERT_STANDARD_OUTPUT 0x4700

struct gerdt_input_region {
    uint8_t bytes[GERDT_MAX_INPUT_BYTES];
    uint64_t input_length;
    uint64_t data_length;
    uint64_t ram_end;
    uint64_t has_dataset;
    uint64_t argument_count;
    uint64_t has_data_file;
    uint64_t reserved[6];
    char arguments[4000];
};

struct gerdt_output_region {
    uint8_t bytes[GERDT_MAX_RESULT_BYTES];
    int64_t payout;
    uint64_t result_length;
    uint64_t standard_error_length;
    uint64_t is_standard_output_diverted;
};

#ifdef __riscv
#define GERDT_INPUT ((const struct gerdt_input_region *)GERDT_INPUT_ADDRESS)
#define GERDT_DATA ((const uint8_t *)GERDT_DATA_ADDRESS)
#define GERDT_OUTPUT ((struct gerdt_output_region *)GERDT_RESULT_ADDRESS)
#else
/* native.c defines these. */
extern struct gerdt_input_region GERDT_INPUT[1];
extern uint8_t GERDT_DATA[];
extern struct gerdt_output_region GERDT_OUTPUT[1];
#endif

#endif
