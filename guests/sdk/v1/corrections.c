/* Replaces the parts of picolibc 1.8 that break the C standard. */
#include <math.h>
#include <stdint.h>
#include <string.h>

/* picolibc's trunc() clears significant bits of values from 2^64. */
double trunc(double value) { return value < 0 ? ceil(value) : floor(value); }

/* picolibc's fma() rounds twice. Here the product is exact, and the sum is rounded to odd first. */
double fma(double left, double right, double addend) {
    long double product = (long double)left * right, sum = product + addend, addend_part = sum - product;
    long double error = (product - (sum - addend_part)) + (addend - addend_part);
    unsigned __int128 bits;
    memcpy(&bits, &sum, sizeof bits);
    if (sum - sum == 0 && error != 0 && bits % 2 == 0)
        bits += (error > 0) == (sum > 0) ? 1 : -1;
    memcpy(&sum, &bits, sizeof bits);
    return sum;
}

/* With a signed char, <ctype.h> indexes this table from -127, but the library was built without it. */
extern const char _ctype_[257];
char _ctype_b[127 + sizeof _ctype_];

__attribute__((constructor(101))) static void copy_character_classes(void) {
    memcpy(_ctype_b + 127, _ctype_, sizeof _ctype_);
}
