/* Expands define(function, type, ...) for each variant of the math function `name`. Only glibc has those of _FloatN. */
#define FOR_EACH_FLOAT_TYPE(define, name, ...)    \
    define(name, double, ##__VA_ARGS__)           \
    define(name##f, float, ##__VA_ARGS__)         \
    define(name##l, long double, ##__VA_ARGS__)   \
    FOR_EACH_FLOAT_N_TYPE(define, name, ##__VA_ARGS__)

#ifdef __linux__
#define FOR_EACH_FLOAT_N_TYPE(define, name, ...)   \
    define(name##f32, float, ##__VA_ARGS__)        \
    define(name##f32x, double, ##__VA_ARGS__)      \
    define(name##f64, double, ##__VA_ARGS__)       \
    define(name##f64x, long double, ##__VA_ARGS__) \
    define(name##f128, long double, ##__VA_ARGS__)
#else
#define FOR_EACH_FLOAT_N_TYPE(...)
#endif
