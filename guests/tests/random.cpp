// Prints a draw of each standard engine but ranlux, in single and double precision, and the engine's next number.
#include <iostream>
#include <random>

template <class... Engines> void print_draws() {
    auto print_engine = [](auto engine) {
        std::cout << std::hexfloat << std::uniform_real_distribution<float>()(engine) << ' '
                  << std::uniform_real_distribution<double>()(engine) << ' ' << engine() << '\n';
    };
    (print_engine(Engines()), ...);
}

int main() { print_draws<std::minstd_rand0, std::minstd_rand, std::mt19937, std::mt19937_64, std::knuth_b>(); }
