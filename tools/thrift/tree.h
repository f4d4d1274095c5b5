// A Tree stands for the root and the managers together. It follows manager/thrift.go and allocate.Ration.
#pragma once
#include <cstdio>
#include <list>

#include "teacher.h"

struct Enclave {
    int first, end;
    std::list<Part> parts;
    Surroundings around;
    int ended = 0;
};

struct Tree {
    const Lesson& l;
    const Weights<Vec>& weights;
    Teacher teacher;
    std::vector<Device> nodes;
    std::vector<Enclave> enclaves;
    std::vector<Need> needs;
    Vec level = {}, writes = {};
    Mask isShort = {};
    bool transcribes = false;  // prints what the first lane's policy is told and answers, for a test of the product

    Tree(const Lesson& lesson, const Weights<Vec>& w, Teacher t) : l(lesson), weights(w), teacher(t), nodes(l.nodes) {
        for (int first = 0; first < l.nodes; first += l.enclaveSize) enclaves.push_back({first, std::min(first + l.enclaveSize, l.nodes)});
    }

    // begin makes a part of some nodes. One that is inherited has had another manager.
    void begin(float now, Enclave& e, int job, const std::vector<int>& members, bool inherited) {
        std::erase_if(e.parts, [&](Part& p) {
            std::erase_if(p.members, [&](Node* n) { return std::ranges::count(members, static_cast<Device*>(n)->number) > 0; });
            return p.members.empty();
        });
        if (transcribes) {
            transcribeStanding(now), printf("%.1f begins %d %d", now, job + 1, job < 0 ? normal : l.jobs[job].tier);
            for (int i : members) printf(" %d", i);
            puts("");
        }
        Part& p = e.parts.emplace_back();
        p.job = job, p.tier = job < 0 ? normal : l.jobs[job].tier, p.inherited = inherited, p.began = inherited ? -1e9 : now;
        for (int i : members) {
            Device& n = nodes[i];
            if (n.job >= 0 && !inherited) {
                Surroundings& s = e.around;
                float weight = 1.f / (e.end - e.first);
                s.familiar = toward(s.familiar, 1.f, weight), s.variety = toward(s.variety, size(n.former - s.usual) * is(s.usual > 0), weight / s.familiar);
                s.usual = toward(s.usual, n.former, weight / s.familiar);
            }
            if (inherited) n.former = n.resting = all(0);
            e.ended += n.job >= 0 && !inherited, n.hadJob = !inherited && (n.hadJob || n.job >= 0), p.followed |= n.hadJob;
            n.job = job, n.tier = p.tier, n.terms = &p.terms, n.joined = now, n.until = all(-1e9), n.tilt = n.doubt = n.lead = n.oftener = all(0), n.fresh = n.read = Mask{};
            p.former += n.former / float(members.size());
            n.idle = job < 0;
            p.members.push_back(&n), p.want += clamp(n.setting, leastWant, 1.f) / float(members.size());
        }
        Sums own;
        p.usualShare = p.aim = p.want, p.addTo(own, now), e.around.nodes = l.nodes;
        p.think(now, own, e.around, weights, teacher);
    }

    std::vector<int> partOf(const Enclave& e, const Job& j) const {
        std::vector<int> members;
        std::ranges::copy_if(j.nodes, std::back_inserter(members), [&](int i) { return e.first <= i && i < e.end; });
        return members;
    }

    // followJobs announces the starts and the ends, and reports whether there were any.
    bool followJobs(int tick) {
        bool told = false;
        for (bool starts : {false, true})
            for (size_t k = 0; k < l.jobs.size(); k++) {
                const Job& j = l.jobs[k];
                if ((starts ? j.start : j.end) != tick || !j.announced || j.end <= j.start) continue;
                told = true;
                for (auto& e : enclaves) {
                    auto members = partOf(e, j);
                    if (starts && !members.empty()) begin(tick * dt, e, k, members, false);
                    if (!starts)
                        for (int i : members) begin(tick * dt, e, -1, {i}, false);
                }
            }
        return told;
    }

    // takeOver forgets all that a manager knew.
    void takeOver(int tick, Enclave& e) {
        e.around = {.shortage = is(isShort)};
        for (size_t k = 0; k < l.jobs.size(); k++)
            if (auto members = partOf(e, l.jobs[k]); !members.empty() && nodes[members[0]].job == int(k)) begin(tick * dt, e, k, members, true);
        for (int i = e.first; i < e.end; i++)
            if (nodes[i].job < 0) begin(tick * dt, e, -1, {i}, true);
    }

    void transcribeStanding(float now) const {
        for (auto& n : nodes)
            if (transcribes) printf("%.1f stands %d %f %f %f\n", now, n.number, n.setting[0], n.share[0], n.budget.unspent(now)[0]);
    }

    void think(float now) {
        transcribeStanding(now);
        std::vector<Sums> wholes(l.jobs.size());
        for (auto& e : enclaves)
            for (auto& p : e.parts)
                if (p.job >= 0) p.addTo(wholes[p.job], now);
        for (auto& e : enclaves) {
            Surroundings& s = e.around;
            s.level = level;
            for (auto& p : e.parts) {
                Sums own;
                if (p.job < 0) p.addTo(own, now);
                p.think(now, p.job < 0 ? own : wholes[p.job], s, weights, teacher);
            }
            float count = e.end - e.first;
            s.turnover = toward(s.turnover, e.ended / count * lap / beat, Part::over(4)), e.ended = 0;
            s.shortage = toward(s.shortage, is(isShort), Part::over(0.5));
        }
        if (!transcribes) return;
        printf("%.1f beat %f %d\n", now, level[0], isShort[0] != 0);
        for (auto& n : nodes) printf("%.1f wants %d %f %f %d %d %f\n", now, n.number, n.want[0], n.extra[0], n.worthRaise(now, n.share)[0] != 0, n.worthCut(now)[0] != 0, n.keeps[0]);
        for (auto& p : enclaves[0].parts) printf("%.1f settles %d %f\n", now, static_cast<Device*>(p.members[0])->number, p.want[0]);
    }

    // pour finds the shares.
    void pour(float budget) {
        level = all(0);
        for (float more = 4; more > 0.0008; more /= 2) {
            Vec taken = {}, tried = level + more;
            for (auto& n : nodes) taken += shareAt(n, tried);
            level = (taken <= 0.9995f * budget) & (tried <= float(tiers)) ? tried : level;
        }
        for (auto& n : nodes) n.share = shareAt(n, level);
    }

    static Vec shareAt(const Device& n, Vec level) {
        Vec rate = 1 + n.extra, want = least(n.want, rate), peak = most(n.peak, want);
        Vec own = least(most(level - float(n.tier), n.keeps * clamp(level - float(normal), 0.f, 1.f)) * rate, want);
        Vec beyond = level < float(spareTier) ? least(want + (level - float(peakTier)) * rate, peak) : least(peak + (level - float(spareTier)) * rate, 1.f);
        return level < float(peakTier) ? own : beyond;
    }

    // weigh finds the raises that are worth their writes, and makes the cuts that those need.
    void weigh(int tick, float budget) {
        Vec room = all(budget), raises = {};
        for (auto& n : nodes) {
            n.lacks = n.worthRaise(tick * dt, n.share) ? n.share - n.setting : all(0);
            room -= n.setting, raises += n.lacks;
        }
        Vec missing = raises > 0 ? 0.9f * raises - room : all(0);
        cut(tick, missing, true);
    }

    void lower(int tick, float budget) {
        Vec missing = all(-budget);
        for (auto& n : nodes) missing += n.setting;
        cut(tick, missing, false);
    }

    // cut makes the largest cuts, until they free some watts. Those of like sizes are made before the root can answer. A lowering's leave no debts.
    void cut(int tick, Vec missing, bool paid) {
        if (isShort = missing > 0; !any(isShort)) return;
        needs.clear();
        for (auto& n : nodes) {
            Vec above = most(n.setting - n.share, 0.f);
            if (paid) above = n.worthCut(tick * dt) & ~n.isWriting(tick) ? above : all(0);
            needs.push_back({0, above, paid ? most(above, least(n.setting, 0.003f) * is(above > 0)) : above});
        }
        Vec bar = {};
        for (float more = 0.5; more > 0.003; more /= 2) {
            Vec freed = {}, tried = bar + more;
            for (auto& n : needs) freed = n.want >= tried ? freed + n.rate : freed;
            bar = freed >= missing ? tried : bar;
        }
        for (int i = 0; i < l.nodes; i++) {
            Mask goes = isShort & (needs[i].want > 0) & (needs[i].want >= (paid ? 0.85f * bar : bar));
            nodes[i].write(tick, goes, nodes[i].setting - needs[i].rate), missing -= is(goes) * needs[i].rate;
            nodes[i].budget.pay(tick * dt, paid ? goes : goes & (nodes[i].budget.credit(tick * dt) >= 1)), writes += is(goes);
        }
        isShort = missing > 0;
    }

    // raise divides the room among the enclaves by what they lack. In each, the nodes that lack most rise until they lack as little as the others.
    void raise(int tick, float budget) {
        Vec room = all(budget), lacks = {}, wished = {};
        auto needed = [](const Device& n) { return n.lacks > 0 ? most(n.share - n.held, 0.f) : all(0); };
        for (auto& n : nodes) room -= n.held, lacks += needed(n), wished += n.lacks;
        if (!any(wished > 0)) return;
        Vec unmet = clamp(1 - room / (lacks + 1e-6f), 0.f, 1.f);
        for (auto& e : enclaves) {
            needs.clear(), lacks = all(0);
            for (int i = e.first; i < e.end; i++) needs.push_back({0, needed(nodes[i]), all(1)}), lacks += needs.back().want;
            Vec left = fill(needs, 1, lacks * unmet);
            for (int i = e.first; i < e.end; i++) {
                Device& n = nodes[i];
                Vec piece = least(most(n.share - left, least(n.share, n.held)) - n.setting, n.lacks);
                Mask goes = (n.lacks > 0) & (piece >= most(n.terms->crumb, 0.8f * dearth(most(n.budget.credit(tick * dt) - 0.5f, 1.f))) * least(n.lacks, 0.4f)) & ~n.isWriting(tick) & n.worthRaise(tick * dt, n.setting + piece);
                n.write(tick, goes, n.setting + piece), n.budget.pay(tick * dt, goes);
                n.lacks = goes ? all(0) : n.lacks, writes += is(goes);
            }
        }
    }
};
