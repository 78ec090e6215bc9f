/* Reads the payout file: one decimal number, as C, C++, Fortran or Rust print it. */
#include "runtime.h"

/* Larger exponents change nothing, because the text is shorter than this. */
#define MAX_EXPONENT 10000
/* See crates/vm/src/payout.rs. */
#define EXACT_PAYOUT_TAG (0x47445433l << 32)
#define INVALID_OPERATION_FLAG 0x10

static bool is_digit(char character) { return character >= '0' && character <= '9'; }

static const char *skip_whitespace(const char *text) {
    while (*text == ' ' || (*text >= '\t' && *text <= '\r'))
        text++;
    return text;
}

/* Skips an optional sign, and returns whether it is a minus. */
static bool parse_sign(const char **text) { return (**text == '-' || **text == '+') && *(*text)++ == '-'; }

/* Skips an optional exponent, and returns its value. */
static long parse_exponent(const char **text) {
    char letter = **text | 0x20;
    if (letter != 'e' && letter != 'd')
        return 0;
    ++*text;
    bool is_negative = parse_sign(text);
    if (!is_digit(**text))
        fail_job(PAYOUT_NOT_A_NUMBER, 0);
    long exponent = 0;
    for (; is_digit(**text); ++*text)
        exponent = exponent < MAX_EXPONENT ? exponent * 10 + **text - '0' : exponent;
    return is_negative ? -exponent : exponent;
}

/* Rounds halves up. A negative number gives 0, and too large a magnitude GERDT_INVALID_PAYOUT. */
int64_t parse_payout(const char *text) {
    text = skip_whitespace(text);
    bool is_negative = parse_sign(&text);
    const char *digits = text;
    long digit_count = 0, point_index = -1;
    for (; is_digit(*text) || (*text == '.' && point_index < 0); text++)
        *text == '.' ? point_index = digit_count : digit_count++;
    long integer_digit_count = (point_index < 0 ? digit_count : point_index) + parse_exponent(&text);
    if (digit_count == 0 || *skip_whitespace(text))
        fail_job(PAYOUT_NOT_A_NUMBER, 0);

    int64_t minor_units = 0;
    for (long index = 0; index <= integer_digit_count && minor_units <= GERDT_MAX_PAYOUT; index++) {
        int digit = index < digit_count ? digits[index + (point_index >= 0 && index >= point_index)] - '0' : 0;
        minor_units = index < integer_digit_count ? minor_units * 10 + digit : minor_units + (digit >= 5);
    }
    if (minor_units > GERDT_MAX_PAYOUT)
        return GERDT_INVALID_PAYOUT;
    if (is_negative)
        return 0;
    /* C++ streams and %g print six digits by default, which would turn 8734568 into 8734570. */
    if (minor_units && integer_digit_count > digit_count)
        fail_job(PAYOUT_ROUNDED, 0);
    return minor_units;
}

/* The ledger fails these two payouts, because a NaN converts to them. That conversion raises a flag, so without the
 * flag the payout is what the model has computed. */
void tag_exact_payout(void) {
    unsigned long flags;
    __asm__ volatile("csrr %0, 1" : "=r"(flags));
    if ((GERDT_OUTPUT->payout == INT32_MAX || GERDT_OUTPUT->payout == UINT32_MAX) && !(flags & INVALID_OPERATION_FLAG))
        GERDT_OUTPUT->payout |= EXACT_PAYOUT_TAG;
}
