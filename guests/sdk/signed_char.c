/* Debian's libraries have an unsigned char, and a model has a signed one. wrap_chars.sh converts it in direct
 * calls. These functions replace those that a model reaches otherwise. */
#include <ctype.h>
#include <limits.h>
#include <locale.h>
#include <stddef.h>
#include <wchar.h>

/* The virtual functions of std::ctype. Both kinds of code call them, so `character` may have either extension. */
char gerdt_convert_to_upper(void *facet, long character) { return (void)facet, toupper(character & UCHAR_MAX); }

char gerdt_convert_to_lower(void *facet, long character) { return (void)facet, tolower(character & UCHAR_MAX); }

char gerdt_copy_char(void *facet, long character) { return (void)facet, character; }

wchar_t gerdt_widen_char(void *facet, long character) { return (void)facet, btowc(character & UCHAR_MAX); }

struct lconv *__real_localeconv(void);

/* The library marks an unavailable value with its own CHAR_MAX. */
struct lconv *__wrap_localeconv(void) {
    struct lconv *conventions = __real_localeconv();
    char *bytes = (char *)conventions;
    for (size_t offset = offsetof(struct lconv, int_frac_digits); offset < sizeof *conventions; offset++)
        bytes[offset] = bytes[offset] == (char)UCHAR_MAX ? CHAR_MAX : bytes[offset];
    return conventions;
}
