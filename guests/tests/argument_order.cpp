// Prints the order in which the arguments of each kind of call are evaluated.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <functional>
#include <iostream>
#include <map>
#include <string>
#include <tuple>
#include <vector>

static int counter;

static int get_next() { return ++counter; }

struct Pair {
    long first, second;
};

struct Noisy {
    int value = get_next();
    Noisy() = default;
    Noisy(int left, int right) : value(100 * left + right) {}
    Noisy(const Noisy &other) : value(other.value) {}
    ~Noisy() { printf("~%d ", value); }
    virtual void print_values(int left, int right) const { printf("%d %d %d\n", value, left, right); }
};

static int operator-(const Noisy &left, const Noisy &right) { return left.value - right.value; }

static Pair create_pair() { return {get_next(), get_next()}; }

static void print_integers(int left, int right) { printf("%d %d\n", left, right); }

static void print_objects(Noisy first, Pair second, const std::string &third, Noisy fourth) {
    printf("%d %ld %s %d\n", first.value, second.first, third.c_str(), fourth.value);
}

static auto select_function() { return get_next() ? print_integers : nullptr; }

int main() {
    print_integers(get_next(), get_next());
    print_integers(counter, get_next());
    print_integers(get_next(), counter);
    print_integers(get_next() ? get_next() : 0, std::max(get_next(), -get_next()));
    printf("%d %d %d\n", get_next(), get_next(), get_next());
    printf("%g\n", std::fmod(get_next(), get_next() - 0.5));
    printf("%g\n", fdim(get_next(), get_next()));
    select_function()(get_next(), get_next());
    std::function<void(int, int)>{print_integers}(get_next(), get_next());
    print_objects(Noisy(), create_pair(), std::to_string(get_next()), Noisy(get_next(), get_next()));
    Noisy().print_values(get_next(), get_next());
    printf("%d\n", Noisy() - Noisy());
    printf("%d\n", Noisy{get_next(), get_next()}.value);
    printf("%d\n", std::get<0>(std::make_tuple(get_next(), get_next())));
    printf("%s\n", (std::to_string(get_next()) + std::to_string(get_next())).c_str());
    std::vector<int> values(get_next(), get_next());
    std::map<int, Noisy> objects;
    objects[get_next()] = Noisy();
    std::cout << values.size() << ' ' << objects.begin()->first << ' ' << get_next() << ' ' << get_next() << '\n';
}
