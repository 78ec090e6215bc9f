/* Optional direct access to a job's input, data file, result and payout, for C and C++.
 * Linked with native.c, the same source runs on the host. */
#ifndef GERDT_H
#define GERDT_H

#include "gerdt_machine.h"

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Once a model uses the result buffer, its standard output goes to standard error instead of into the result. */
#ifdef __riscv
static inline void gerdt_divert_standard_output(void) {
    if (!GERDT_OUTPUT->is_standard_output_diverted)
        __asm__ volatile("li a7, %0\necall" : : "i"(GERDT_DIVERT_STANDARD_OUTPUT) : "a0", "a7", "memory");
}
#else
void gerdt_divert_standard_output(void);
#endif

/* Returns the job's read-only input, which zeros follow to the end of a page. Reading an empty one fails the job. */
static inline const void *gerdt_get_input(void) { return GERDT_INPUT->bytes; }

/* Returns the input's length in bytes. */
static inline size_t gerdt_get_input_length(void) { return GERDT_INPUT->input_length; }

/* Returns the batch's read-only data file. A load past its end fails the job; see docs/guides/own-model.md. */
static inline const void *gerdt_get_data(void) { return GERDT_DATA; }

/* Returns the data file's length in bytes, or 0 if the batch has none. */
static inline size_t gerdt_get_data_length(void) { return GERDT_INPUT->data_length; }

/* Returns the zero-initialized, 8-byte-aligned buffer of GERDT_MAX_RESULT_BYTES for the result. */
static inline void *gerdt_get_result_buffer(void) {
    gerdt_divert_standard_output();
    return GERDT_OUTPUT->bytes;
}

/* Makes the first `byte_count` bytes of the result buffer the job's result. */
static inline void gerdt_set_result_length(size_t byte_count) {
    gerdt_divert_standard_output();
    GERDT_OUTPUT->result_length = byte_count;
}

/* Sets the payout in minor units, such as cents. A negative value pays 0, and the ledger caps a positive one
 * at the job's limit. A magnitude above GERDT_MAX_PAYOUT fails the job. */
static inline void gerdt_set_payout_signed(int64_t minor_units) {
    GERDT_OUTPUT->payout = minor_units < -GERDT_MAX_PAYOUT || minor_units > GERDT_MAX_PAYOUT ? GERDT_INVALID_PAYOUT
                           : minor_units < 0                                                 ? 0
                                                                                             : minor_units;
}

/* Like gerdt_set_payout_signed(), rounding halves away from zero. NaN and the infinities fail the job. */
static inline void gerdt_set_payout_double(double minor_units) {
    /* The bits are compared because -ffast-math removes comparisons that only NaN fails. */
    uint64_t bits;
    __builtin_memcpy(&bits, &minor_units, sizeof bits);
    __asm__("" : "+r"(bits));
    int is_convertible = (bits >> 52 & 0x7ff) < 1023 + 62;
    gerdt_set_payout_signed(is_convertible ? __builtin_llround(minor_units) : GERDT_INVALID_PAYOUT);
}

/* The ledger reads `minor_units` as signed, except that UINT64_MAX, a converted NaN, fails the job. */
static inline void gerdt_set_payout_unsigned(uint64_t minor_units) { GERDT_OUTPUT->payout = (int64_t)minor_units; }

/* Calls the setter for the type of `minor_units`, which it evaluates once. */
#define gerdt_set_payout(minor_units)                                                       \
    ((__typeof__(+(minor_units)))0.5 > 0  ? gerdt_set_payout_double((double)(minor_units))  \
     : (__typeof__(+(minor_units)))-1 < 1 ? gerdt_set_payout_signed((int64_t)(minor_units)) \
                                          : gerdt_set_payout_unsigned((uint64_t)(minor_units)))

#ifdef __cplusplus
}
#endif

#endif
