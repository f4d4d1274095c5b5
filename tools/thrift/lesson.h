// A lesson is a small machine of redfish devices and its jobs. Powers are parts of a node's range, above its floor. Times are seconds or ticks.
#pragma once
#include <array>

#include "lanes.h"

constexpr int ticksPerSecond = 5, levelsPerSecond = 50;
constexpr float dt = 1.f / ticksPerSecond;
enum Tier { high, normal, low, peakTier, spareTier, tiers };

inline int ticksIn(double seconds) { return std::lround(seconds * ticksPerSecond); }

inline const auto noises = [] {
    std::array<float, 1024> table;
    Dice dice{1};
    for (float& x : table) x = dice.between(-1, 1);
    return table;
}();

// jitter keeps quick rhythms from falling into step with the ticks.
inline float jitter(int tick) { return dt * (1 + noises[tick & 1023]) / 2; }

struct Step {
    double at, level;
};

struct Profile {
    std::vector<Step> steps;
    double period = 0;
};

struct Job {
    std::vector<int> nodes;
    int start = 0, end = 0, tier = normal;
    bool announced = true, repeats = false;
    float spread = 0, noise = 0, skew = 0, sync = 0, wait = 1, curve = 1;
    std::vector<float> levels;      // its demand at even steps, over its period or its life
    std::vector<float> gain, late;  // by its nodes
    float due = 0;                  // its work under the ideal

    bool runs(int tick) const { return start <= tick && tick < end; }
    bool shimmers() const { return repeats && levels.size() < 2 * dt * levelsPerSecond; }

    void follow(const Profile& p) {
        double length = p.steps.size() == 1 ? 0 : p.period > 0 ? p.period : (end - start) * dt;
        repeats = p.period > 0 && length > 0;
        levels.resize(std::max<int>(std::lround(length * levelsPerSecond), 1));
        for (size_t i = 0, step = 0; i < levels.size(); i++) {
            while (step + 1 < p.steps.size() && p.steps[step + 1].at * levelsPerSecond <= i) step++;
            levels[i] = std::clamp(p.steps[step].level, 0., 1.);
        }
    }

    float levelAt(float clock) const {
        int i = std::max(clock, 0.f) * levelsPerSecond, count = levels.size();
        return levels[repeats ? i % count : std::min(i, count - 1)];
    }

    Vec levelAt(Vec clock) const {
        if (levels.size() == 1) return all(levels[0]);
        float count = levels.size();
        Vec place = most(clock, 0.f) * float(levelsPerSecond), found;
        if (repeats) place -= count * __builtin_convertvector(__builtin_convertvector(place * (1 / count), Mask), Vec);
        Mask index = __builtin_convertvector(clamp(place, 0.f, count - 1), Mask);
        for (int i = 0; i < lanes; i++) found[i] = levels[index[i]];
        return found;
    }

    // pace takes the fed part of a node's demand. A curve between a half and 1 counts as three quarters.
    Vec pace(Vec fed) const {
        if (curve == 1) return fed;
        Vec half = root(fed);
        return curve > 0.5 ? half * root(half) : half;
    }
};

struct Lesson {
    int nodes = 0, enclaveSize = 0, nodesPerProcess = 1;
    float floor = 0;             // a node's, as a part of its range
    bool obeysEarly = false;     // its devices do not take their time to settle
    std::vector<float> headroom; // by tick
    std::vector<float> level;    // the ideal's
    std::vector<Job> jobs;
    float evenLoss = 0;  // what an equal split loses

    int ticks() const { return headroom.size(); }

    // demand is that of a job's i-th node.
    Vec demand(const Job& j, int i, int tick, Vec level) const {
        float gain = j.gain[i] + j.noise * noises[(j.nodes[i] * 131 + (2 * tick + i) / 5 * 7) & 1023];
        return clamp(level * gain + floor * (gain - 1), 0.001f, 1.f);
    }

    // complete tells the jobs' nodes apart, and plays the ideal.
    void complete(Dice& dice) {
        for (auto& j : jobs)
            for (size_t i = 0; i < j.nodes.size(); i++) j.gain.push_back(1 + j.spread * dice.between(-1, 1)), j.late.push_back(dice.between(0, j.skew));
        std::vector<Need> needs;
        for (int tick = 0; tick < ticks(); tick++) {
            needs.clear();
            for (auto& j : jobs) {
                float clock = (j.sync > 0 ? j.due : (tick - j.start) * dt) + jitter(tick);
                for (size_t i = 0; j.runs(tick) && i < j.nodes.size(); i++) needs.push_back({j.tier, demand(j, i, tick, all(j.levelAt(clock - j.late[i]))), all(1)});
            }
            Vec now = fill(needs, peakTier, all(headroom[tick]));
            level.push_back(now[0]);
            auto need = needs.begin();
            for (auto& j : jobs) {
                if (!j.runs(tick)) continue;
                Vec ideal = {}, wanted = {};
                for (size_t i = 0; i < j.nodes.size(); i++, need++) ideal += need->at(now), wanted += need->want;
                j.due += dt * j.pace(ideal / wanted)[0];
            }
        }
    }
};
