// Input: "long_double" or "custom_engine". Prints the engine's next number after one draw.
#include <iostream>
#include <random>
#include <string>

template <class Engine, class Real> void print_next_number() {
    Engine engine;
    std::uniform_real_distribution<Real>()(engine);
    std::cout << engine();
}

int main() {
    std::string mode;
    std::cin >> mode;
    if (mode == "long_double")
        print_next_number<std::mt19937, long double>();
    else
        print_next_number<std::discard_block_engine<std::ranlux24_base, 389, 24>, float>();
}
