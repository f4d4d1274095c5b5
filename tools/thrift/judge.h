// A Judge applies `reuse` as it stands on redfish devices. It takes a job as one node, and looks once a second.
#pragma once
#include "device.h"

constexpr float machineAllowance = 0.13, jobAllowance = 0.16;
constexpr float unbrokenAllowance = 0.04;  // of the older rule, which holds while no job is synchronous
constexpr float near = 0.45;               // the part of an allowance from which a debt counts in the training
constexpr int lookBack = 12, window = 20, within = 10;  // seconds

// Debts are what was owed in each of the last seconds, as a share of the allowance.
struct Debts {
    Vec owed[window] = {};

    // note returns the most that was owed for long enough, if that is near the allowance. It leaves half a second for the model's errors.
    Vec note(int second, Vec now) {
        owed[second % window] = now;
        if (!any(now > near)) return all(0);
        Vec highest[within] = {};
        for (Vec x : owed)
            for (Vec& h : highest) {
                Vec lower = least(h, x);
                h = most(h, x), x = lower;
            }
        return now > near ? (highest[within - 1] + highest[within - 2]) / 2 : all(0);
    }
};

// Streak is the same for the older rule, under which the seconds must follow each other.
struct Streak {
    Vec owed[within] = {};

    Vec note(int second, Vec now) {
        Vec shorter = owed[second % within] = now;
        for (int back = 1; back < within - 1; back++) shorter = least(shorter, owed[(second + within - back) % within]);
        return (shorter + least(shorter, owed[(second + 1) % within])) / 2;
    }
};

// Lowest keeps the lowest values of the last seconds.
struct Lowest {
    Vec bySecond[lookBack] = {};

    void note(int tick, Vec now) {
        Vec& slot = bySecond[tick / ticksPerSecond % lookBack];
        slot = tick % ticksPerSecond == 0 ? now : least(slot, now);
    }

    Vec value() const {
        Vec lowest = bySecond[0];
        for (Vec x : bySecond) lowest = least(lowest, x);
        return lowest;
    }
};

struct Judge {
    struct Account {
        Lowest demand, whole, lowered;  // the last two are the level: under the cap, and under the lowered one
        Debts debts;
    };

    std::vector<Account> accounts;
    Debts machine;
    Streak streak;
    Vec worst = {};  // the nearest that it has come to a break, which is above 1
    std::vector<Need> needs;

    static Vec owedTo(const Lesson& l, const Job& j, const std::vector<Device>& nodes, Vec demand, Vec level) {
        Vec depth = clamp(level - float(j.tier), 0.f, 1.f), owed = {};
        for (size_t i = 0; i < j.nodes.size(); i++) {
            float gain = j.sync > 0 ? j.gain[i] : j.gain[i] - 0.85f * j.noise;
            Vec lacks = least((demand + l.floor) * gain - l.floor, depth) - nodes[j.nodes[i]].inForce;
            owed += j.sync > 0 ? lacks : most(lacks, 0.f);
        }
        return most(owed, 0.f);
    }

    // demands has each job's.
    void note(const Lesson& l, int tick, const std::vector<Device>& nodes, const std::vector<Vec>& demands) {
        bool inStep = false, ends = (tick + 1) % ticksPerSecond == 0;
        needs.clear(), accounts.resize(l.jobs.size());
        for (size_t k = 0; k < l.jobs.size(); k++)
            if (float count = l.jobs[k].nodes.size(); l.jobs[k].runs(tick)) needs.push_back({l.jobs[k].tier, count * demands[k], all(count)}), inStep |= l.jobs[k].sync > 0;
        float headroom = l.headroom[tick], cap = headroom + l.floor * l.nodes;
        Vec whole = fill(needs, peakTier, all(headroom)), lowered = fill(needs, peakTier, all(headroom - machineAllowance * cap)), sum = {};
        int second = tick / ticksPerSecond;
        for (size_t k = 0; k < l.jobs.size(); k++) {
            const Job& j = l.jobs[k];
            if (!j.runs(tick)) continue;
            Account& a = accounts[k];
            a.demand.note(tick, demands[k]), a.whole.note(tick, whole), a.lowered.note(tick, lowered);
            if (!ends || tick - j.start < lookBack * ticksPerSecond - 1) continue;
            Vec demand = a.demand.value();
            sum += owedTo(l, j, nodes, demand, a.whole.value());
            worst = most(worst, a.debts.note(second, owedTo(l, j, nodes, demand, a.lowered.value()) / (jobAllowance * j.nodes.size())));
        }
        if (ends) worst = most(worst, most(machine.note(second, sum / (machineAllowance * cap)), streak.note(second, inStep ? all(0) : sum / (unbrokenAllowance * cap))));
    }
};
