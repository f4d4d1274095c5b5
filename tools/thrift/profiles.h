// These are the kinds of demand that lessons have.
#pragma once
#include "lesson.h"

enum Kind { busy, light, flat, training, checkpointing, phases, irregular, drifting, sawtooth, wandering, warmingUp, shimmering, bursts, stages, kinds };

inline const std::vector<int> usualKinds = {busy, busy, busy, light, training, training, checkpointing, checkpointing, phases, stages};

// stepsOf makes steps until a life is over. next returns a level, and how long that lasts.
inline Profile stepsOf(double life, auto next) {
    Profile p;
    for (double at = 0; at < life;) {
        auto [level, lasts] = next(p.steps.size(), at);
        p.steps.push_back({at, level}), at += lasts;
    }
    return p;
}

// drawProfile stretches a job's phases by slowness. top is the demand of its busy ones.
inline Profile drawProfile(Dice& d, int kind, double life, double slowness, double top) {
    using Next = std::array<double, 2>;
    auto swing = [&](std::array<double, 3> a) { return Profile{{{0, top}, {a[0], a[2]}}, a[0] + a[1]}; };
    switch (kind) {
    case busy: return {{{0, top}}};
    case light: return {{{0, d.between(0.05, 0.6)}}};
    case flat: return {{{0, d.between(0.2, 0.9)}}};
    case training: return swing({slowness * d.spread(0.3, 4), slowness * d.between(0.15, 0.9), d.between(0.1, 0.55)});
    case checkpointing: return swing({slowness * d.between(5, 20), slowness * d.between(1, 8), d.between(0.05, 0.45)});
    case shimmering: return swing({d.between(0.04, 0.2), d.between(0.02, 0.08), d.between(0.1, 0.55)});
    case bursts: {
        double calm = slowness * d.between(2, 25);
        return {{{0, d.between(0.1, 0.6)}, {calm, top}}, calm * d.between(1.1, 2)};
    }
    case phases: {
        double usual = slowness * d.spread(4, 25);
        bool alternates = d.chance(0.5);
        return stepsOf(life, [&](int count, double) { return Next{alternates && count % 2 == 0 ? top : d.between(0.15, 0.95), usual * d.between(0.4, 1.6)}; });
    }
    case stages: return stepsOf(life, [&](int, double) { return Next{d.pick({top, top, d.between(0, 0.3), d.between(0.1, 0.9)}), d.spread(12, 90)}; });
    case irregular:
        return stepsOf(life, [&](int count, double) { return Next{count % 2 ? d.between(0.2, 0.65) : top, slowness * (0.2 + (count % 2 ? 1 : 3) * d.waiting())}; });
    case drifting: {
        double from = d.between(0.05, 0.5), rate = d.spread(0.001, 0.014);
        if (d.chance(0.5)) from = 1.05 - from, rate = -rate;
        return stepsOf(life, [&](int, double at) { return Next{std::max(from + rate * at, 0.05), 0.5}; });
    }
    case sawtooth: {
        double period = slowness * d.between(4, 20), bottom = d.between(0.1, 0.55);
        return {stepsOf(period, [&](int, double at) { return Next{toward(bottom, top, at / period), 0.5}; }).steps, period};
    }
    case wandering: {
        double level = d.between(0.3, 0.8), stride = d.spread(0.012, 0.12);
        return stepsOf(life, [&](int, double) { return Next{level = std::clamp(level + stride * d.normal(), 0.05, 1.), 0.5}; });
    }
    }
    // It reads its input first, and then runs like any other.
    Profile later = drawProfile(d, usualKinds[d.below(usualKinds.size())], life, slowness, top), p{{{0, d.between(0.05, 0.4)}}};
    for (double from = slowness * d.between(2, 15); from < life; from += later.period > 0 ? later.period : life)
        for (auto s : later.steps) p.steps.push_back({from + s.at, s.level});
    return p;
}
