/* Fast paths for double arithmetic, which RV64IM does in software. The linker's --wrap option routes
 * the operations here. Each returns the exact IEEE 754 result, rounded to nearest, and leaves zeros,
 * subnormals, infinities, NaNs and extreme exponents to the library. They avoid branches that depend
 * on the operands' bits, which the host would mispredict. */
#include <stdint.h>

#define SIGN_BIT ((uint64_t)1 << 63)
#define EXPONENT_BIAS 1023
#define MAX_EXPONENT 2046

double __real___adddf3(double, double), __real___muldf3(double, double), __real___divdf3(double, double);
double __real_sqrt(double);

union representation {
    double value;
    uint64_t bits;
};

static inline uint64_t get_bits(double value) { return (union representation){.value = value}.bits; }

static inline double create_double(uint64_t bits) { return (union representation){.bits = bits}.value; }

static inline uint64_t get_exponent(uint64_t bits) { return bits >> 52 & 0x7ff; }

/* Returns the significand of a normal number, with its leading one at bit 63. */
static inline uint64_t get_significand(uint64_t bits) { return bits << 11 | SIGN_BIT; }

static inline int is_normal(uint64_t exponent) { return exponent - 1 < MAX_EXPONENT; }

/* `significand` has its leading one at bit 62, and bit 0 set if it is inexact. The leading one adds 1
 * to `sign_and_exponent`, and so does a carry from rounding. */
static inline double round_result(uint64_t sign_and_exponent, uint64_t significand) {
    return create_double((sign_and_exponent << 52) + ((significand + 0x1ff + (significand >> 10 & 1)) >> 10));
}

/* `exponent` applies if the leading one of `significand` is at bit 62. It may also be at bit 63. */
static inline double normalize_result(uint64_t sign_source, uint64_t exponent, uint64_t significand) {
    uint64_t excess = significand >> 63;
    return round_result((sign_source >> 63 << 11) + exponent - 1 + excess, significand >> excess | (significand & 1));
}

double __wrap___adddf3(double left, double right) {
    uint64_t large = get_bits(left), small = get_bits(right);
    uint64_t swap_mask = (large ^ small) & -(uint64_t)(large << 1 < small << 1);
    large ^= swap_mask, small ^= swap_mask;
    /* Cancellation lowers the exponent by less than 64. */
    if (get_exponent(small) <= 64 || get_exponent(large) >= MAX_EXPONENT)
        return __real___adddf3(left, right);
    uint64_t distance = get_exponent(large) - get_exponent(small), addend = get_significand(small) >> 2;
    if (distance > 63)
        return create_double(large);
    addend = addend >> distance | (addend >> distance << distance != addend);
    uint64_t negation_mask = (int64_t)(large ^ small) >> 63;
    uint64_t sum = (get_significand(large) >> 2) - negation_mask + (addend ^ negation_mask);
    /* Two bits for each value of the sum's top four: its leading zeros among them. */
    uint64_t shift = 0x55ac >> (sum >> 59 << 1) & 3;
    if (sum >> 59 == 0) {
        if (sum == 0)
            return 0;
        shift = __builtin_clzll(sum) - 1;
    }
    return round_result((large >> 52) - shift, sum << shift);
}

double __wrap___subdf3(double left, double right) {
    return __wrap___adddf3(left, create_double(get_bits(right) ^ SIGN_BIT));
}

double __wrap___muldf3(double left_value, double right_value) {
    uint64_t left = get_bits(left_value), right = get_bits(right_value);
    uint64_t exponent = get_exponent(left) + get_exponent(right) - EXPONENT_BIAS;
    if (!is_normal(get_exponent(left)) || !is_normal(get_exponent(right)) || exponent - 1 >= MAX_EXPONENT - 1)
        return __real___muldf3(left_value, right_value);
    unsigned __int128 product = (unsigned __int128)get_significand(left) * get_significand(right);
    return normalize_result(left ^ right, exponent, (uint64_t)(product >> 64) | ((uint64_t)product != 0));
}

double __wrap___divdf3(double left_value, double right_value) {
    uint64_t left = get_bits(left_value), right = get_bits(right_value);
    uint64_t exponent = get_exponent(left) - get_exponent(right) + EXPONENT_BIAS - 1;
    if (!is_normal(get_exponent(left)) || !is_normal(get_exponent(right)) || exponent - 1 >= MAX_EXPONENT - 1)
        return __real___divdf3(left_value, right_value);
    uint64_t remainder = get_significand(left) >> 11, divisor = get_significand(right) >> 11, quotient = 0;
    /* Each estimate of 28 bits is exact or one too small, so `remainder` stays below twice `divisor`. */
    uint64_t reciprocal = SIGN_BIT / ((divisor >> 21) + 1);
#pragma GCC unroll 2
    for (int index = 0; index < 2; index++) {
        uint64_t estimate = (remainder >> 22) * reciprocal >> 34;
        remainder = (remainder << 28) - estimate * divisor;
        quotient = (quotient << 28) + estimate;
    }
    quotient += remainder >= divisor;
    return normalize_result(left ^ right, exponent, quotient << 7 | ((remainder != 0) & (remainder != divisor)));
}

double __wrap_sqrt(double value) {
    uint64_t sign_and_exponent = get_bits(value) >> 52;
    if (!is_normal(sign_and_exponent))
        return __real_sqrt(value);
    /* `square` has 61 or 62 bits. Newton's method finds its root, and then 24 more bits. */
    uint64_t square = get_significand(get_bits(value)) >> (2 + sign_and_exponent % 2);
    uint64_t root = (square >> 31) + (1 << 29);
#pragma GCC unroll 4
    for (int index = 0; index < 4; index++)
        root = (root + square / root) / 2;
    /* Newton's step overestimates and the division rounds towards zero, so `root` is not too small. */
    root = (root << 24) + (int64_t)((square - root * root) << 23) / (int64_t)root;
    while ((int64_t)((square << 48) - root * root) < 0)
        root--;
    return round_result((sign_and_exponent + EXPONENT_BIAS) / 2 - 1, root << 8 | (square << 48 != root * root));
}
