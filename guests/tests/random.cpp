// Prints a draw of each standard engine in each precision, and the engine's next number.
#include <iostream>
#include <random>

template <class Engine> void print_draws() {
    Engine engine;
    std::cout << std::hexfloat << std::uniform_real_distribution<float>()(engine) << ' '
              << std::uniform_real_distribution<double>()(engine) << ' ' << engine() << '\n';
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
}
