/* Strings, and the model's declarations. */
#include "files.h"

size_t get_length(const char *text) {
    size_t length = 0;
    while (text[length])
        length++;
    return length;
}

/* Returns what follows `prefix` in `text`, or NULL. */
const char *strip_prefix(const char *text, const char *prefix) {
    while (*prefix)
        if (*text++ != *prefix++)
            return NULL;
    return text;
}

bool is_equal(const char *left, const char *right) { return (left = strip_prefix(left, right)) && !*left; }

void copy_text(char *destination, const char *source) { copy_bytes(destination, source, get_length(source) + 1); }

/* Whether the last component of `path` is a dot. */
bool ends_with_dot(const char *path) {
    size_t end = get_length(path);
    while (end && path[end - 1] == '/')
        end--;
    return end && path[end - 1] == '.' && (end == 1 || path[end - 2] == '/');
}

/* Whether `pattern`, in which a star stands for any text, matches `name` or a directory that contains it. */
bool matches_pattern(const char *pattern, const char *name) {
    const char *star = NULL, *star_end = NULL;
    while (*pattern || (*name && *name != '/')) {
        if (*pattern == '*')
            star = ++pattern, star_end = name;
        else if (*name && *pattern == *name)
            pattern++, name++;
        else if (star && *star_end)
            pattern = star, name = ++star_end;
        else
            return false;
    }
    return true;
}

const char *find_declaration(enum declaration_kind kind, const char *previous) {
    const char *entry = previous ? previous + get_length(previous) + 1 : DECLARATIONS->entries;
    while (*entry && *entry != kind)
        entry += get_length(entry) + 1;
    return *entry ? entry + 1 : NULL;
}

/* Declarations and the result have only relative paths, so tmp/x also stands for /tmp/x. */
const char *get_declared_name(const char *name) { return name + (*name == '/'); }

bool is_declared(enum declaration_kind kind, const char *name) {
    const char *pattern = NULL;
    while ((pattern = find_declaration(kind, pattern)) && !matches_pattern(pattern, get_declared_name(name))) {}
    return pattern;
}
