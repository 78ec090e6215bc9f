/* Prints what the C standard, with IEEE 754 arithmetic, guarantees of the library. A guest's result must
 * equal that of a native build. */
#include "gerdt.h"

#include <ctype.h>
#include <errno.h>
#include <float.h>
#include <inttypes.h>
#include <limits.h>
#include <math.h>
#include <setjmp.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>
#include <time.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define FOR_EACH(index, array) for (size_t index = 0; index < COUNT(array); index++)

static size_t result_length;

__attribute__((format(printf, 1, 2))) static void print_line(const char *format, ...) {
    char *result = gerdt_get_result_buffer();
    va_list arguments;
    va_start(arguments, format);
    result_length += vsprintf(result + result_length, format, arguments);
    va_end(arguments);
    result[result_length++] = '\n';
    gerdt_set_result_length(result_length);
}

static uint64_t generate_random(void) {
    static uint64_t state = 1;
    state = state * 6364136223846793005u + 1442695040888963407u;
    return state ^ state >> 29;
}

/* The standard leaves the sign and the payload of a NaN open. */
static uint64_t get_bits(double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return isnan(value) ? UINT64_MAX : bits;
}

static void check_integer_formatting(void) {
    print_line("%d %5d %-5d| %05d %+d % d %.3d %.0d|", INT_MIN, 42, 42, -42, 42, 42, 7, 0);
    print_line("%ld %lld %llu %zu %jd %td", LONG_MIN, LLONG_MAX, ULLONG_MAX, SIZE_MAX, INTMAX_MIN, PTRDIFF_MAX);
    print_line("%hhd %hu %#x %#X %#o %#x %*d %.*s %c %%", (signed char)-3, (unsigned short)7, 255, 255, 8, 0, -6, 1, 2, "abc", 'x');
    char buffer[8];
    int length = snprintf(buffer, 4, "%s", "truncated");
    print_line("%d %s %d", length, buffer, snprintf(NULL, 0, "%d", 12345));
}

static void check_float_formatting(void) {
    static const double values[] = {0, -0.0, 0.5, 1.5, 2.5, 0.125, 0.375, 1.005, 2.675, 0.045, 999.9995, 9.5, 0.1,
                                    1e-5, 123456.785, 1e15, 99999.95, 0.00009999995, 1.0 / 3, INFINITY};
    FOR_EACH(index, values) {
        double value = values[index];
        print_line("%.0f %.1f %.2f %.3f %e %.0e %g %#g %.10g %+012.2f %.17g", value, value, value, value, value, value,
                   value, value, value, value, value);
    }
    for (int index = 0; index < 300; index++) {
        double value = (double)(generate_random() % 100000000) / 1000;
        print_line("%.2f %.17g", value, value);
    }
    print_line("%.2Lf %d", 2.25L, 7);
}

static void check_number_parsing(void) {
    static const char *const integers[] = {"  -42x", "+7", "0x1f", "0x", "017", "", "-", "9223372036854775807",
                                           "9223372036854775808", "-9223372036854775809", "18446744073709551616", "-1"};
    FOR_EACH(index, integers) {
        char *end;
        errno = 0;
        long long value = strtoll(integers[index], &end, 0);
        print_line("strtoll %s: %lld %td %d", integers[index], value, end - integers[index], errno == ERANGE);
        errno = 0;
        unsigned long magnitude = strtoul(integers[index], &end, 10);
        print_line("strtoul %s: %lu %td %d", integers[index], magnitude, end - integers[index], errno == ERANGE);
    }
    static const char *const reals[] = {
        "0.1", "3,75", " -.5e1x", "1e", "1e+", "5.", ".", "0x1.8p1", "inf", "-Infinity", "nan", "1e400", "1e-400", "-0",
        "4.9e-324", "2.2250738585072014e-308", "1.7976931348623157e308", "9007199254740993", "0.30000000000000004",
        "1234567890.123456789", "000000000000000000000012.5", "0.000000000000000000000125", "100000000000000000000"};
    FOR_EACH(index, reals) {
        char *end;
        double value = strtod(reals[index], &end);
        print_line("strtod %s: %" PRIx64 " %td %" PRIx64, reals[index], get_bits(value), end - reals[index],
                   get_bits(strtof(reals[index], NULL)));
    }
}

static void check_float_parsing(void) {
    for (int index = 0; index < 300; index++) {
        char text[40];
        uint64_t digits = generate_random();
        sprintf(text, "%" PRIu64 ".%03de%d", digits % 1000000000000, index, (int)(digits >> 58) - 32);
        double scanned = 0;
        float single = 0;
        int count = sscanf(text, "%lf", &scanned) + sscanf(text, "%f", &single);
        print_line("%s: %d %" PRIx64 " %" PRIx64 " %" PRIx64, text, count, get_bits(atof(text)), get_bits(scanned),
                   get_bits(single));
    }
}

static void check_scanning(void) {
    static const char *const lines[] = {"12 3.5 abc,9", "12", "", "x", "-0x1f 1e2 a,", "7 nan b,1", "7 .e1", "010 -inf c,2"};
    FOR_EACH(index, lines) {
        long integer = -1;
        double real = -1;
        char word[8] = "";
        int offset = -1, last = -1;
        int count = sscanf(lines[index], "%li %lf %7[a-c]%n,%d", &integer, &real, word, &offset, &last);
        print_line("sscanf %s: %d %ld %" PRIx64 " %s %d %d", lines[index], count, integer, get_bits(real), word, offset, last);
    }
    long long wide = 0;
    int year = 0, month = 0;
    int count = sscanf("20270108 skip 9007199254740993", "%4d%2d%*d %*s %lld", &year, &month, &wide);
    print_line("%d %d %d %lld", count, year, month, wide);
}

static void check_exact_mathematics(void) {
    static volatile double values[] = {0, -0.0, 0.5, -0.5, 0.49999999999999994, 1.5, 2.5, -2.5, 1e-310, 7.25, -1e9 - 0.5,
                                       4503599627370497.0, 1e300, INFINITY, NAN};
    static double (*const unary_functions[])(double) = {floor, ceil, trunc, round, rint, nearbyint, fabs, sqrt, logb};
    static double (*const binary_functions[])(double, double) = {fmod, remainder, fdim, nextafter};
    FOR_EACH(index, values) {
        double value = values[index], whole;
        int exponent;
        FOR_EACH(function, unary_functions)
            print_line("unary %zu %zu: %" PRIx64, function, index, get_bits(unary_functions[function](value)));
        FOR_EACH(function, binary_functions)
            FOR_EACH(other, values)
                print_line("binary %zu %zu %zu: %" PRIx64, function, index, other,
                           get_bits(binary_functions[function](value, values[other])));
        print_line("parts %zu: %" PRIx64 " %" PRIx64 " %" PRIx64 " %" PRIx64 " %" PRIx64, index, get_bits(modf(value, &whole)),
                   get_bits(frexp(value, &exponent)), get_bits(ldexp(value, -1030)), get_bits(fmax(value, 1)),
                   get_bits(roundf((float)value)));
        if (fabs(value) < 1e18)
            print_line("integers %zu: %lld %ld %lld %ld", index, llround(value), lround(value), llrint(value), lroundf(value));
    }
    volatile double tenth = 0.1, zero = 0;
    print_line("fma %" PRIx64 " %" PRIx64, get_bits(fma(tenth, 10, -1)), get_bits(tenth * 10 - 1));
    print_line("special %g %g %g %g %g", pow(NAN, zero), exp(zero), log(zero), cos(zero), hypot(INFINITY, NAN + zero));
}

static int compare_integers(const void *left, const void *right) {
    return (*(const int *)left > *(const int *)right) - (*(const int *)left < *(const int *)right);
}

static void check_strings_and_searching(void) {
    char text[32] = "a,b;;c", padded[6];
    for (char *token = strtok(text, ",;"); token; token = strtok(NULL, ",;"))
        print_line("token %s", token);
    strncpy(memset(padded, 'x', sizeof padded), "ab", 5);
    print_line("%d %d %s %s %zu %d", padded[4], padded[5], strstr("aabaabc", "aabc"), strrchr("a/b/c", '/'),
               strcspn("level=3", "=:"), strcmp("\xe9", "z") > 0);
    for (int code = EOF; code <= UCHAR_MAX; code++)
        print_line("%d: %d%d%d%d %d", code, !isalpha(code), !isspace(code), !ispunct(code), !isxdigit(code), toupper(code));
    /* clang turns some calls of memcmp() into bcmp(). */
    print_line("%d %d", !bcmp(padded, "ab", 3), !bcmp(padded, "ac", 3));
    int values[500];
    FOR_EACH(index, values)
        values[index] = (int)(generate_random() % 200) - 100;
    qsort(values, COUNT(values), sizeof *values, compare_integers);
    FOR_EACH(index, values)
        print_line("%d %d", values[index], !bsearch(&(int){index}, values, COUNT(values), sizeof *values, compare_integers));
    print_line("%d %ld %d", div(-7, 2).rem, ldiv(-7, 2).quot, CHAR_MIN);
}

static void check_allocation(void) {
    unsigned char *blocks[64] = {0};
    size_t sizes[64] = {0}, error_count = 0;
    for (int round = 0; round < 3000; round++) {
        size_t index = generate_random() % COUNT(blocks), size = 1 + generate_random() % (round % 7 ? 300 : 200000);
        for (size_t offset = 0; offset < sizes[index]; offset += 61)
            error_count += blocks[index][offset] != index;
        if (round % 3 == 0) {
            blocks[index] = realloc(blocks[index], size);
            error_count += sizes[index] && blocks[index][0] != index;
        } else {
            free(blocks[index]);
            blocks[index] = round % 3 == 1 ? calloc(size, 1) : aligned_alloc(64, (size + 63) / 64 * 64);
            error_count += round % 3 == 1 ? blocks[index][0] || blocks[index][size - 1] : (uintptr_t)blocks[index] % 64;
        }
        error_count += (uintptr_t)blocks[index] % _Alignof(max_align_t) != 0;
        memset(blocks[index], index, sizes[index] = size);
    }
    volatile size_t huge_size = SIZE_MAX - 8;
    print_line("allocation %zu %d %d", error_count, !malloc(huge_size), !calloc(huge_size / 2, 4));
}

static void check_control_flow(void) {
    static jmp_buf context;
    volatile int jump_count = 0;
    if (setjmp(context) != 3)
        longjmp(context, ++jump_count);
    print_line("jumps %d", jump_count);
}

static void check_calendar(void) {
    char text[40];
    struct tm date = {.tm_year = 128, .tm_mon = 0, .tm_mday = 60, .tm_hour = 12};
    mktime(&date);
    strftime(text, sizeof text, "%Y-%m-%d %j %a %U", &date);
    print_line("%s", text);
}

static void print_first_handler(void) { print_line("first handler"); }

static void print_second_handler(void) { print_line("second handler"); }

__attribute__((constructor)) static void print_constructor(void) { print_line("constructor"); }

__attribute__((destructor)) static void print_destructor(void) {
    print_line("destructor");
    gerdt_set_payout(4200);
}

int main(int argument_count, char **arguments) {
    print_line("%d %d", argument_count, arguments[0] && !arguments[argument_count]);
    check_integer_formatting();
#ifndef SKIP_DECIMAL_ROUNDING
    check_float_formatting();
    check_float_parsing();
#endif
    check_number_parsing();
    check_scanning();
    check_exact_mathematics();
    check_strings_and_searching();
    check_allocation();
    check_control_flow();
    check_calendar();
    atexit(print_first_handler);
    for (int index = 0; index < 30; index++)
        atexit(print_second_handler);
    return 0;
}
