// Priority-flood inundation and a loss distribution: comparisons of doubles in a heap and in std::sort, and virtual calls.
#define DEFAULT_ITERATION_COUNT 200
#include "benchmark.h"

#include <algorithm>
#include <memory>
#include <queue>
#include <vector>

constexpr int SIZE = 200;

struct DamageCurve {
    virtual ~DamageCurve() = default;
    virtual double compute_ratio(double depth_m) const = 0;
};

struct RootCurve : DamageCurve {
    double compute_ratio(double depth_m) const override { return std::min(1.0, 0.4 * std::sqrt(depth_m)); }
};

struct TableCurve : DamageCurve {
    std::vector<double> depths_m{0, 0.2, 0.5, 1, 2, 100}, ratios{0, 0.1, 0.3, 0.5, 0.8, 1};

    double compute_ratio(double depth_m) const override {
        size_t index = std::upper_bound(depths_m.begin(), depths_m.end(), depth_m) - depths_m.begin();
        double fraction = (depth_m - depths_m[index - 1]) / (depths_m[index] - depths_m[index - 1]);
        return ratios[index - 1] + fraction * (ratios[index] - ratios[index - 1]);
    }
};

static uint64_t run_iteration(uint64_t *random_state) {
    const std::unique_ptr<DamageCurve> curves[] = {std::make_unique<RootCurve>(), std::make_unique<TableCurve>()};
    std::vector<double> ground(SIZE * SIZE), losses;
    std::generate(ground.begin(), ground.end(), [&] { return 3 * sample_uniform(random_state); });
    std::vector<bool> is_queued(ground.size());
    using Entry = std::pair<double, int>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    for (queue.emplace(ground[0], 0), is_queued[0] = true; !queue.empty();) {
        auto [level, cell] = queue.top();
        queue.pop();
        losses.push_back(250000 * curves[cell / 7 % 2]->compute_ratio(level - ground[cell]));
        for (int neighbor : {cell - SIZE, cell - 1, cell + 1, cell + SIZE})
            if (neighbor >= 0 && neighbor < SIZE * SIZE && !is_queued[neighbor]) {
                is_queued[neighbor] = true;
                queue.emplace(std::max(level, ground[neighbor]), neighbor);
            }
    }
    std::sort(losses.begin(), losses.end());
    double weighted_sum = 0;
    for (size_t rank = 0; rank < losses.size(); rank++)
        weighted_sum += losses[rank] * double(rank) / double(losses.size());
    return get_bits(weighted_sum);
}
