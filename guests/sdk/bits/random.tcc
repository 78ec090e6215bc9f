// libstdc++ counts an engine's bits as log(range) / log(2) in long double. For a range of 2^24 that truncates to 23
// here and to 24 on x86-64, so a float would take two draws instead of one.
#pragma once
#pragma GCC system_header
#include_next <bits/random.tcc>

namespace std {
template <> inline float generate_canonical<float, 24>(ranlux24 &__engine) { return __engine() / 16777216.0f; }
template <> inline float generate_canonical<float, 24>(ranlux24_base &__engine) { return __engine() / 16777216.0f; }
} // namespace std
