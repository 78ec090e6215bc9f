// Prints a draw of each standard engine and of one of each width, in each precision, and the engine's next number.
#include <iostream>
#include <random>

template <class Engine> void print_draws() {
    Engine engine;
    std::cout << std::hexfloat << std::uniform_real_distribution<float>()(engine) << ' '
              << std::uniform_real_distribution<double>()(engine) << ' ' << engine() << ' ';
    std::uniform_real_distribution<long double>()(engine);
    std::cout << engine() << '\n';
}

template <size_t... indices> void print_draws_of_widths(std::index_sequence<indices...>) {
    for (auto print_width : {print_draws<std::independent_bits_engine<std::minstd_rand, indices + 1, uint64_t>>...})
        print_width();
}

int main() {
    print_draws<std::minstd_rand0>();
    print_draws<std::minstd_rand>();
    print_draws<std::mt19937>();
    print_draws<std::mt19937_64>();
    print_draws<std::ranlux24_base>();
    print_draws<std::ranlux48_base>();
    print_draws<std::ranlux24>();
    print_draws<std::ranlux48>();
    print_draws<std::knuth_b>();
    print_draws_of_widths(std::make_index_sequence<64>());
}
