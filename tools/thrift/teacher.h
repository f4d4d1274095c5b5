// A Teacher knows a lesson's future, and so can say what the networks should have answered.
#pragma once
#include "device.h"

struct Examples {
    std::vector<Example<JobNet>> jobs;
    std::vector<Example<NodeNet>> nodes;
};

// A move that is decided now counts from soonest to latest, in seconds.
constexpr float soonest = 6, latest = 26;

struct Teacher {
    const Lesson& l;
    Examples* examples;  // null if none are wanted
    Dice dice;
    std::vector<Vec> clocks = std::vector<Vec>(l.jobs.size());  // of the jobs that have started
    int tick = 0;

    // demandOf returns what a node will demand in some seconds. A job that is announced is taken to go on.
    Vec demandOf(const Part& p, int node, float later) const {
        if (p.job >= 0) return l.jobs[p.job].levelAt(clocks[p.job] + later);
        for (size_t k = 0; k < l.jobs.size(); k++)
            if (const Job& j = l.jobs[k]; j.runs(std::min(tick + ticksIn(later), l.ticks() - 1)) && std::ranges::count(j.nodes, node) > 0)
                return j.levelAt(j.start <= tick ? clocks[k] + later : all(later - (j.start - tick) * dt));
        return all(0);
    }

    void seeJob(const Part& p, const JobNet::In& in, Vec draw) {
        if (!examples || tick < 0 || !dice.chance(0.02 + 0.3 * p.members.size() / l.nodes)) return;
        int node = static_cast<Device*>(p.members[0])->number;
        const Job* j = p.job < 0 ? nullptr : &l.jobs[p.job];
        JobNet::Out truth;
        for (int k : {q15, q35, q55, q80, expected}) truth[k] = demandOf(p, node, dice.between(soonest, latest)) + float(j ? j->noise * (l.floor + 0.6) * dice.between(-1, 1) : 0);
        truth[sustained] = all(1);
        for (float later = 0; later < 12; later += dice.between(0.1, 0.5)) truth[sustained] = least(truth[sustained], demandOf(p, node, later));
        for (int k : {q15, q35, q55, q80, expected, sustained}) truth[k] = (truth[k] - draw) / forecastUnit;
        truth[inStep] = all(j && j->sync > 0), truth[ending] = all(j && j->end < l.ticks() && j->end < tick + ticksIn(latest));
        examples->jobs.emplace_back(in, truth, dice.below(lanes));
    }

    void seeNode(const Part& p, const Node& n, const NodeNet::In& in, Mask fresh) {
        int lane = examples && dice.chance(0.04) ? dice.below(lanes) : -1;
        if (lane < 0 || !fresh[lane]) return;
        const Job& j = l.jobs[p.job];
        float mean = 0, gain = j.gain[std::ranges::find(j.nodes, static_cast<const Device&>(n).number) - j.nodes.begin()];
        for (float g : j.gain) mean += g / j.gain.size();
        Vec level = *std::ranges::max_element(j.levels) * 0.9f + all(l.floor);
        examples->nodes.emplace_back(in, NodeNet::Out{((gain - mean) * level - n.tilt) / tiltUnit}, lane);
    }
};

// These two add to a loss, and return its slopes by the outputs.

inline JobNet::Out judgeForecast(const JobNet::Out& out, const JobNet::Out& truth, Vec& loss) {
    constexpr float quantiles[forecasts] = {0.15, 0.35, 0.55, 0.8, 0.9};
    JobNet::Out by;
    for (int k = 0; k < forecasts; k++) {
        Vec over = out[k] - truth[k];
        by[k] = quantiles[k] > 0 ? is(over > 0) - quantiles[k] : (k == expected ? 0.2f : 0.6f) * over;
        loss += by[k] * over;
    }
    return by;
}

inline NodeNet::Out judgeTilt(const NodeNet::Out& out, const NodeNet::Out& truth, Vec& loss) {
    Vec over = out[0] - truth[0];
    loss += over * over;
    return {over, 0.5f * (out[1] - size(over))};
}
