// A random rainfall field by fast Fourier transforms, with std::complex and std::vector.
#define DEFAULT_ITERATION_COUNT 300
#include "benchmark.h"

#include <complex>
#include <vector>

using Signal = std::vector<std::complex<double>>;

constexpr size_t SIZE = 256;

// Halves the angle with square roots, which every processor rounds alike.
static Signal create_roots_of_unity() {
    Signal roots{1, {0, -1}};
    while (roots.size() < SIZE / 2) {
        std::complex<double> bisector = roots[0] + roots[1];
        bisector /= std::sqrt(std::norm(bisector));
        Signal refined;
        for (auto root : roots)
            refined.insert(refined.end(), {root, root * bisector});
        roots = refined;
    }
    return roots;
}

static void transform(Signal &signal) {
    static const Signal roots = create_roots_of_unity();
    for (size_t index = 1, reversed = 0; index < SIZE; index++) {
        for (size_t bit = SIZE / 2; !((reversed ^= bit) & bit);)
            bit /= 2;
        if (index < reversed)
            std::swap(signal[index], signal[reversed]);
    }
    for (size_t half = 1; half < SIZE; half *= 2)
        for (size_t start = 0, stride = SIZE / 2 / half; start < SIZE; start += 2 * half)
            for (size_t offset = 0; offset < half; offset++) {
                auto even = signal[start + offset], odd = signal[start + offset + half] * roots[offset * stride];
                signal[start + offset] = even + odd;
                signal[start + offset + half] = even - odd;
            }
}

static uint64_t run_iteration(uint64_t *random_state) {
    std::vector<Signal> field(SIZE, Signal(SIZE));
    for (size_t row = 0; row < SIZE; row++)
        for (size_t column = 0; column < SIZE; column++)
            field[row][column] = (sample_uniform(random_state) - 0.5) / double(1 + row * row + column * column);
    for (int pass = 0; pass < 4; pass++) {
        for (auto &row : field)
            transform(row);
        for (size_t row = 0; row < SIZE; row++)
            for (size_t column = 0; column < row; column++)
                std::swap(field[row][column], field[column][row]);
    }
    double power = 0;
    for (const auto &row : field)
        for (auto value : row)
            power += std::norm(value);
    return get_bits(power);
}
