# Custom engines and `long double` took another count of draws

- **Found by:** A model, while fixing [random-stream-differs](random-stream-differs.md).
- **Symptom:** After one `long double` from `mt19937`, or one `float` from a custom engine of 24 bits, the stream differed from x86-64's.
- **Cause:** `generate_canonical` derives the count from the digits of `long double`, and from a quotient of logarithms in that type.
- **Fix:** The SDK's `bits/random.tcc` replaces the template. It takes at most 64 bits, and rounds the logarithms and their quotient to 64 bits.
- **Rejected:** The exact logarithm. x86-64 truncates too, such as to 52 for a range of 2^53.
- **Cost:** None. A model with four distributions takes the same steps at `-O2`. The first version's rounding was not `constexpr`, and took 5 times the steps at `-O0`.
- **Tests:** `standard_engines_give_the_streams_of_x86_64`, with engines of 1 to 64 bits, `a_long_double_takes_as_many_draws_as_on_x86_64` and `a_custom_engine_gives_the_stream_of_x86_64`.
