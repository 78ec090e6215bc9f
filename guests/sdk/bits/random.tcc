// libstdc++ counts an engine's bits as log(range) / log(2) in long double. For a range of 2^24 that truncates to 23
// here and to 24 on x86-64, so a float would take two draws instead of one. This counts with the 64 digits of x86-64.
#pragma once
#pragma GCC system_header
#define generate_canonical __gerdt_unused_generate_canonical
#include_next <bits/random.tcc>
#undef generate_canonical

namespace std {

constexpr long double __gerdt_round_to_64_bits(long double __value) {
    return __builtin_scalbnl(__builtin_roundl(__builtin_scalbnl(__value, 63 - __builtin_ilogbl(__value))), __builtin_ilogbl(__value) - 63);
}

template <typename _Real, size_t __bits, typename _Engine> _Real generate_canonical(_Engine &__engine) {
    static_assert(is_floating_point<_Real>::value, "template argument must be a floating point type");
    const size_t __bit_count = std::min<size_t>(std::min(+numeric_limits<_Real>::digits, 64), __bits);
    const long double __range = static_cast<long double>(__engine.max()) - __engine.min() + 1;
    const size_t __bits_per_draw = __gerdt_round_to_64_bits(__gerdt_round_to_64_bits(__builtin_logl(__range)) /
                                                            __gerdt_round_to_64_bits(__builtin_logl(2)));
    _Real __sum = 0, __scale = 1;
    for (size_t __count = std::max<size_t>(1, (__bit_count + __bits_per_draw - 1) / __bits_per_draw); __count; __count--) {
        __sum += _Real(__engine() - __engine.min()) * __scale;
        __scale *= __range;
    }
    const _Real __result = __sum / __scale;
    return __builtin_expect(__result >= 1, 0) ? 1 - numeric_limits<_Real>::epsilon() / 2 : __result;
}

} // namespace std
