// A Play is one run of a lesson, in all lanes.
#pragma once
#include "judge.h"
#include "tree.h"

struct Score {
    Vec workLost, misplaced;  // percent, of the synchronous jobs and of the others
    Vec loss;                 // both, by their shares of the lesson
    Vec owed;                 // as Judge::worst
    Vec writes;               // of a node, in a minute
};

class Play {
public:
    // The seed decides the sensors, the beats and any takeover.
    Play(const Lesson& lesson, const Weights<Vec>& weights, uint64_t seed, Examples* examples = nullptr)
        : l(lesson), tree(l, weights, {l, examples, {seed + 1}}), runs(l.jobs.size()), levels(l.jobs.size()), dice{seed} {
        Vec even = all(std::min(l.headroom[0] / l.nodes, 1.f));
        for (int i = 0, phase = 0; i < l.nodes; i++) {
            if (i % l.nodesPerProcess == 0) phase = dice.below(sampleTicks);
            Device& n = tree.nodes[i];
            n.number = i, n.trueGain = 1 + sensorBias * dice.between(-1, 1), n.phase = phase, n.setting = n.share = n.landed = even;
        }
    }

    Score run(bool transcribes = false) {
        tree.transcribes = transcribes;
        int first = -15 - dice.below(ticksPerSecond), takeover = 1 + dice.below(10 * l.ticks());
        for (auto& e : tree.enclaves) tree.takeOver(first, e);
        for (int tick = first, weighs = 0; tick < l.ticks(); tick++) {
            float budget = l.headroom[std::max(tick, 0)];
            tree.teacher.tick = tick;
            for (auto& n : tree.nodes) n.land(tick), n.drawing = all(0);
            if (tick > 0 && budget != l.headroom[tick - 1]) tree.pour(budget), tree.lower(tick, budget);
            int sinceBeat = (tick - first) % ticksPerSecond;
            if (tick >= 0 && tick == weighs) tree.weigh(tick, budget);
            if (tick >= 0 && (tick == weighs || sinceBeat == 4)) tree.raise(tick, budget);
            bool changed = tree.followJobs(tick);
            if (tick == takeover && !transcribes) tree.takeOver(tick, tree.enclaves[dice.below(tree.enclaves.size())]);
            if (sinceBeat == 0) tree.think(tick * dt);
            if (changed || sinceBeat == 0) tree.pour(budget), weighs = tick + 1;
            for (size_t k = 0; k < l.jobs.size(); k++) work(tick, k);
            for (int i = 0; i < l.nodes; i++) tree.nodes[i].sense(tick, l.floor, noises[(i * 53 + tick * 11) & 1023], tree.transcribes);
            if (tick >= 0) judge.note(l, tick, tree.nodes, levels);
        }
        return sumUp();
    }

    // runEven plays an equal split, which follows the cap as soon as its devices can.
    Score runEven() {
        auto even = [&](int tick) { return all(std::min(l.headroom[std::max(tick, 0)] / l.nodes, 1.f)); };
        for (int tick = 0; tick < l.ticks(); tick++) {
            for (auto& n : tree.nodes) n.landed = even(tick - writeTicks), n.inForce = most(n.landed, even(tick - writeTicks - settleTicks));
            for (size_t k = 0; k < l.jobs.size(); k++) work(tick, k);
        }
        return sumUp();
    }

private:
    struct Run {
        std::vector<Vec> clocks, paces;  // by the job's nodes
        Vec barrier = {}, work = {};
    };

    const Lesson& l;
    Tree tree;
    Judge judge;
    std::vector<Run> runs;
    std::vector<Vec> levels;  // of each job's demand, at its slowest node's clock
    Dice dice;
    Vec misplaced = {}, ideal = {};

    Vec limitOf(const Device& n) const { return l.obeysEarly ? n.landed : n.inForce; }

    void work(int tick, int k) {
        const Job& j = l.jobs[k];
        if (!j.runs(tick)) return;
        j.sync > 0 ? keepInStep(tick, j, runs[k], levels[k]) : followClock(tick, j, levels[k]);
        tree.teacher.clocks[k] = j.sync > 0 ? runs[k].work : all((tick + 1 - j.start) * dt);
        for (size_t i = 0; j.shimmers() && i < j.nodes.size(); i++) {  // its sensors read the mean of swings that are quicker than the ticks
            Device& n = tree.nodes[j.nodes[i]];
            float tops = std::ranges::count(j.levels, j.levels[0]) / float(j.levels.size());
            n.drawing = toward(least(l.demand(j, i, tick, all(j.levels.back())), limitOf(n)), least(l.demand(j, i, tick, all(j.levels[0])), limitOf(n)), tops);
        }
    }

    void followClock(int tick, const Job& j, Vec& level) {
        float clock = (tick - j.start) * dt + jitter(tick), depth = std::clamp(l.level[tick] - j.tier, 0.f, 1.f);
        level = all(j.levelAt(clock));
        for (size_t i = 0; i < j.nodes.size(); i++) {
            Device& n = tree.nodes[j.nodes[i]];
            Vec demand = l.demand(j, i, tick, j.skew > 0 ? all(j.levelAt(clock - j.late[i])) : level), due = least(demand, depth);
            n.drawing = least(demand, limitOf(n));
            misplaced += most(due - n.drawing, 0.f), ideal += due;
        }
    }

    // keepInStep lets each node work until the barrier, and wait there for the slowest. Barriers that are closer than a tick count as one.
    void keepInStep(int tick, const Job& j, Run& r, Vec& level) {
        if (r.clocks.empty()) r.clocks.resize(j.nodes.size()), r.paces = r.clocks, r.barrier = all(j.sync);
        Vec slowest = all(1), longest = {};
        level = j.levelAt(r.work + jitter(tick));
        for (size_t i = 0; i < j.nodes.size(); i++) {
            Device& n = tree.nodes[j.nodes[i]];
            Vec demand = l.demand(j, i, tick, j.sync > 3 * dt ? j.levelAt(least(r.clocks[i] + jitter(tick), r.barrier)) : level);
            n.drawing = least(demand, limitOf(n)), r.paces[i] = j.pace(n.drawing / demand) + 1e-6f;
            slowest = least(slowest, r.paces[i]), longest = most(longest, (r.barrier - r.clocks[i]) / r.paces[i]);
        }
        r.work = all(1e9);
        for (size_t i = 0; i < j.nodes.size(); i++) {
            Device& n = tree.nodes[j.nodes[i]];
            Vec worked = (j.sync <= dt ? dt * slowest : r.barrier - r.clocks[i]) / r.paces[i];
            if (j.sync > dt) worked = longest < dt ? worked + dt - longest : least(worked, dt);
            r.clocks[i] += worked * r.paces[i], r.work = least(r.work, r.clocks[i]);
            n.drawing -= (1 - worked * (1 / dt)) * most(n.drawing - j.wait, 0.f);
        }
        r.barrier = longest < dt ? r.barrier + j.sync : r.barrier;
    }

    Score sumUp() const {
        constexpr float misplacedPrice = 1.8;  // in points of work lost
        Vec lost = {};
        float due = 1, inStep = 0, whole = 1;
        for (size_t k = 0; k < l.jobs.size(); k++) {
            const Job& j = l.jobs[k];
            float count = j.nodes.size();
            whole += count * (j.end - j.start);
            if (j.sync > 0) lost += count * most(j.due - runs[k].work, 0.f), due += count * j.due, inStep += count * (j.end - j.start);
        }
        Score s{100 * lost / due, 100 * misplaced / (ideal + 0.6f * (l.nodes * l.ticks() - inStep) + 1), {}, judge.worst, tree.writes / (l.nodes * l.ticks() * dt / 60)};
        s.loss = toward(misplacedPrice * s.misplaced, s.workLost, inStep / whole);
        return s;
    }
};
