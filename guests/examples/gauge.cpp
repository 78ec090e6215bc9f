// The model of gauge.c in C++.
#include <cmath>
#include <fstream>
#include <iomanip>
#include <iostream>

int main() {
    double level_m, site_value, deductible, loss = 0;
    std::ifstream sites("data");
    std::cin.exceptions(std::ios::failbit);
    std::cin >> level_m >> site_value >> deductible;
    std::cout << std::fixed << std::setprecision(2);
    for (double elevation_m; sites >> elevation_m;) {
        double damage_ratio = elevation_m >= level_m ? 0 : 1 - std::exp((elevation_m - level_m) / 2);
        std::cout << std::setw(6) << 100 * damage_ratio << '\n';
        loss += site_value * damage_ratio;
    }
    if (!sites.eof())
        return 2;
    std::cerr << "loss before the deductible: " << std::fixed << std::setprecision(2) << loss << '\n';
    std::ofstream("payout_minor_units") << std::fixed << 100 * (loss - deductible) << '\n';
}
