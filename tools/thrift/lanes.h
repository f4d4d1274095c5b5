// Sixteen policies play one lesson side by side, each in its own lane of a vector. So the model selects where the product branches.
#pragma once
#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

constexpr int lanes = 16;
using Vec = float __attribute__((vector_size(4 * lanes)));
using Mask = int32_t __attribute__((vector_size(4 * lanes)));

inline Vec all(float x) { return Vec{} + x; }
inline Vec is(Mask m) { return m ? all(1) : all(0); }
inline Vec least(Vec x, auto y) { return x < y ? x : Vec{} + y; }
inline Vec most(Vec x, auto y) { return x > y ? x : Vec{} + y; }
inline Vec clamp(Vec x, auto low, auto high) { return least(most(x, low), high); }
inline Vec size(Vec x) { return most(x, -x); }
inline Vec squash(Vec x, float half) { return x / (size(x) + half); }
inline auto toward(auto x, auto to, auto part) { return x + part * (to - x); }

inline Vec root(Vec x) {
    for (int i = 0; i < lanes; i++) x[i] = std::sqrt(x[i]);
    return x;
}

inline float total(Vec x) {
    float sum = 0;
    for (int i = 0; i < lanes; i++) sum += x[i];
    return sum;
}

inline bool any(Mask m) {
    int32_t found = 0;
    for (int i = 0; i < lanes; i++) found |= m[i];
    return found != 0;
}

// Dice gives the same numbers on every system.
struct Dice {
    uint64_t state;

    uint64_t bits() {
        uint64_t z = state += 0x9e3779b97f4a7c15;
        z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
        z = (z ^ z >> 27) * 0x94d049bb133111eb;
        return z ^ z >> 31;
    }
    int below(int count) { return bits() % count; }
    double between(double low, double high) { return low + (high - low) * (bits() >> 11) * 0x1p-53; }
    double spread(double low, double high) { return std::exp(between(std::log(low), std::log(high))); }
    double normal() { return (between(0, 1) + between(0, 1) + between(0, 1) - 1.5) * 2; }
    double waiting() { return -std::log(between(1e-9, 1)); }
    bool chance(double odds) { return between(0, 1) < odds; }
    double pick(std::initializer_list<double> some) { return some.begin()[below(some.size())]; }
};

// Need is what some nodes want in one tier, and how quickly they rise with the level.
struct Need {
    int tier;
    Vec want, rate;

    Vec at(Vec level) const {
        Vec depth = level - float(tier);
        return depth < 1 ? clamp(depth * rate, 0.f, want) : want;
    }
};

// fill returns the level at which some needs take a budget, or the number of tiers.
inline Vec fill(const std::vector<Need>& needs, int tiers, Vec budget) {
    Vec wants[5] = {}, rates[5] = {}, tier = {}, rate = all(1);
    for (auto& n : needs) wants[n.tier] += n.want, rates[n.tier] += n.rate;
    for (int t = 0; t < tiers; t++) {
        Mask here = tier == float(t), full = here & (wants[t] <= budget);
        budget = full ? budget - wants[t] : budget, rate = here ? rates[t] + 1e-6f : rate, tier += is(full);
    }
    Vec depth = most(budget, 0.f) / rate;
    for (int round = 0; round < 6; round++) {
        Vec taken = {}, rising = {};
        for (auto& n : needs) {
            Mask here = tier == float(n.tier);
            taken = here ? taken + least(depth * n.rate, n.want) : taken;
            rising = here & (depth * n.rate < n.want) ? rising + n.rate : rising;
        }
        Vec more = rising > 0 ? most(budget - taken, 0.f) / (rising + 1e-6f) : all(0);
        depth += more;
        if (!any(more > 0.004f)) break;
    }
    return least(tier + least(depth, 0.9999f), float(tiers));
}
