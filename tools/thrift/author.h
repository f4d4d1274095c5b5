// An Author draws one lesson. The same seed gives the same one.
#pragma once
#include <numeric>

#include "profiles.h"

class Author {
public:
    explicit Author(uint64_t seed) : d{seed} {}

    Lesson draw() {
        if (d.chance(0.22)) return drawContest();
        l.nodes = d.pick({32, 48, 48}), seconds = d.pick({60, 90, 90, 120, 180, 240}), highs = {d.pick({0.65, 0.72, 0.82}), d.pick({0.88, 1, 1})};
        l.enclaveSize = l.nodes / d.pick({1, 2, 4, 4}), l.nodesPerProcess = d.pick({1, 1, 2, 8, 24});
        l.floor = d.pick({0.63, 0.6, d.between(0.1, 1.2)}), l.obeysEarly = d.chance(0.12);
        slowness = d.pick({1, 1, 1, 1, 2, 4}), inStep = d.pick({0, 0.8, 0.9, 1, 1, 1, 1}), ranked = d.chance(0.5), silent = d.pick({0, 0, 0, 0, 0, 0.1, 0.1, 0.15, d.pick({0, 1})});
        if (d.chance(0.5)) mix = usualKinds;
        else if (d.chance(0.3)) mix = {d.below(kinds), d.below(kinds)};

        std::vector<int> nodes = shuffledNodes(), hungry;
        if (d.chance(0.15)) {  // one job wants all that the others leave
            hungry = take(nodes, d.between(0.2, 0.65) * l.nodes), ranked = ranked && d.chance(0.3);
            if (d.chance(0.7)) mix = {d.below(kinds)};
        }
        double life = d.pick({1000, 1000, 1000, d.spread(12, 45), d.spread(25, 80), d.spread(40, 250), d.spread(60, 250)}), gap = d.pick({0.6, 4, 4, 4, 8});
        idle = d.pick({0, 0, 0, 0.1, 0.5}), alike = life < 300 && d.chance(0.3) ? d.bits() : 0;
        schedule(nodes, life, gap, nodes.size() * d.pick({1, 0.8, 0.6, 0.5, 0.5, 0.3, 0.15, 0.15, 0.05}));
        double headroom = energy / seconds * d.pick({d.between(0.7, 1.05), d.between(0.7, 1.05), d.between(0.66, 0.95), d.between(0.5, 1.3)});
        if (!hungry.empty()) {
            headroom = energy / seconds + hungry.size() * d.between(0.2, 0.65);
            Job& j = addJob(hungry, 0, seconds);
            j.follow({{{0, d.pick({1, 1, d.between(0.75, 1)})}}});
            j.tier = d.pick({low, low, normal}), j.announced = true;
        }
        for (double part = 1, until = d.between(10, 6 * seconds); l.ticks() < ticksIn(seconds);) {
            if (l.ticks() > ticksIn(until)) part = d.between(0.4, 1.4), until += d.between(15, 80);
            l.headroom.push_back(std::max(part * headroom, 0.08 * l.nodes));
        }
        l.complete(d);
        return l;
    }

    // drawStrays is for the levers of nodes with no announced jobs.
    Lesson drawStrays() {
        if (d.chance(0.3)) return drawStorm();
        allSilent = d.chance(0.5);
        return draw();
    }

private:
    // drawStorm has a few nodes with no announced jobs. Their demands and the cap jump about at first, and later only now and then.
    Lesson drawStorm() {
        l.nodes = 8, l.enclaveSize = 4, l.floor = 0.63, seconds = 90, silent = 1;
        std::vector<double> turns = {0};
        while (turns.back() < seconds) turns.push_back(turns.back() + (turns.back() < 18 ? d.between(1, 8) : d.between(21, 30)));
        for (int node = 0; node < l.nodes; node++) {
            Job& j = addJob({node}, 0, seconds);
            j.follow(stepsOf(seconds, [&](int i, double) { return std::array{d.pick({0, 1, 1, d.between(0, 1)}), turns[i + 1] - turns[i]}; }));
            j.noise = j.spread = j.skew = 0;
        }
        for (double at : turns) l.headroom.resize(ticksIn(std::min(at, seconds)), at < 25 || l.headroom.empty() ? d.between(0.2, 0.9) * l.nodes : l.headroom.back());
        l.complete(d);
        return l;
    }

    Dice d;
    Lesson l;
    double seconds = 0, slowness = 1;
    double inStep = 0, silent = 0;  // the shares of its jobs that are synchronous, and unannounced
    double idle = 0;  // the share of its sets of nodes that begin with no job
    std::array<double, 2> highs = {0.68, 1};
    bool ranked = false, allSilent = false;
    bool dormant = false;  // few nodes ever get a job
    uint64_t alike = 0;    // if not 0, most jobs follow the profile of this seed
    std::vector<int> mix;  // of kinds; empty for all
    double energy = 0;     // that its jobs demand

    // drawContest has jobs of one kind, with high peaks and no barriers, beside one that wants all that is left.
    Lesson drawContest() {
        l.nodes = 48, l.enclaveSize = d.pick({24, 48}), l.nodesPerProcess = d.pick({1, 2, 8}), l.floor = 0.63, seconds = d.pick({60, 60, 100, 140}), silent = d.chance(0.1);
        std::vector<int> nodes(l.nodes);
        std::iota(nodes.begin(), nodes.end(), 0);
        std::vector<int> hungry = take(nodes, d.between(0.25, 0.65) * l.nodes);
        mix = {int(d.pick({shimmering, training, training, checkpointing, drifting, sawtooth, wandering, phases, light, flat, flat, irregular, bursts, stages, stages, stages}))}, highs = {0.84, 1};
        if (dormant = d.chance(0.08); dormant) mix = {busy}, schedule(nodes, 1000, 4, d.between(1, 6));
        else if (d.chance(0.1)) mix = {light}, alike = d.bits(), schedule(nodes, d.between(4, 20), 0.4, d.pick({1, 2}));
        else schedule(nodes, 1000, 4, nodes.size() * d.pick({1, 1, 0.5, 0.125, 0.125, mix[0] == phases ? 0. : 1}));
        l.headroom.assign(ticksIn(seconds), energy / seconds + hungry.size() * d.between(0.25, 0.6));
        Job& j = addJob(hungry, 0, seconds);
        j.follow({{{0, 1}}}), j.tier = d.chance(0.7) ? low : normal, j.announced = true, j.noise = j.spread = 0;
        l.complete(d);
        return l;
    }

    static std::vector<int> take(std::vector<int>& nodes, size_t count) {
        auto end = nodes.begin() + std::min(count, nodes.size());
        std::vector<int> taken(nodes.begin(), end);
        nodes.erase(nodes.begin(), end);
        return taken;
    }

    // shuffledNodes returns all nodes, in runs of neighbours.
    std::vector<int> shuffledNodes() {
        std::vector<int> nodes(l.nodes);
        std::iota(nodes.begin(), nodes.end(), 0);
        int run = d.pick({1, 4, 16, 48});
        for (int i = l.nodes / run - 1; i > 0; i--) {
            int other = d.below(i + 1);
            for (int k = 0; k < run; k++) std::swap(nodes[i * run + k], nodes[other * run + k]);
        }
        return nodes;
    }

    // schedule keeps some nodes busy. Either each set of them has its own queue, or nodes that come free together are divided anew.
    void schedule(std::vector<int> nodes, double life, double gap, double largest) {
        if (dormant) idle = 1, silent = 0.8;
        bool mixes = d.chance(0.4) && !dormant;
        auto count = [&] { return std::max<int>(largest * d.pick({1, d.between(0.15, 1)}), 1); };
        std::vector<std::pair<double, std::vector<int>>> free;
        while (!nodes.empty()) free.push_back({d.chance(idle) && (!free.empty() || inStep == 0) ? d.between(10, (dormant ? 8 : 4) * seconds) : 0, take(nodes, count())});
        for (std::ranges::sort(free); free[0].first < seconds - 4; std::ranges::sort(free)) {
            auto [start, rest] = free[0];
            free.erase(free.begin());
            for (double until = std::min(start + gap, seconds - 4); mixes && start > 0 && !free.empty() && free[0].first < until; free.erase(free.begin()))
                start = free[0].first, rest.insert(rest.end(), free[0].second.begin(), free[0].second.end());
            while (!rest.empty()) {
                double end = std::min(start + life * d.between(0.35, 1.65), seconds);
                Job& j = addJob(take(rest, mixes && start > 0 ? count() : rest.size()), start, end);
                energy += j.nodes.size() * (end - start) * std::accumulate(j.levels.begin(), j.levels.end(), 0.) / j.levels.size();
                free.push_back({end + 0.2 + gap * d.between(0, 1.9), j.nodes});
            }
        }
    }

    Job& addJob(std::vector<int> nodes, double start, double end) {
        Job& j = l.jobs.emplace_back();
        j.nodes = nodes, j.start = ticksIn(start), j.end = ticksIn(end), j.announced = !d.chance(silent) && !allSilent;
        j.spread = d.pick({0, 0.01, 0.03, 0.03, 0.05, 0.08}), j.noise = d.pick({0.005, 0.005, 0.01, 0.02, d.between(0, 0.05)});
        if (ranked && j.announced) j.tier = d.pick({high, low, normal, normal, normal});
        Dice own{alike != 0 && d.chance(0.9) ? alike : d.bits()};
        int kind = mix.empty() ? own.below(kinds) : mix[own.below(mix.size())];
        j.follow(drawProfile(own, kind, end - start, slowness, own.between(highs[0], highs[1])));
        if (d.chance(inStep)) {
            j.sync = d.spread(0.06, 5), j.wait = d.pick({0.15, 0.3, 0.53, 1}), j.curve = d.pick({1, 0.75, 0.5});
            return j;
        }
        if (d.chance(0.6)) j.spread = 0;
        if (d.chance(0.15)) j.noise = d.between(0.04, 0.1);
        if (d.chance(0.25)) j.skew = d.between(0, 3);
        return j;
    }
};
