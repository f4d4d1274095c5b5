// This is internal/policy/thrift, lane by lane. A test there replays a trace of it.
#pragma once
#include "lesson.h"

enum Phase { sensed, blind, jobless, phaseCount };
enum Output {
    toPeak, toMean, step, margin, prior, trust, rise, fall, spare, lift, heed,
    learn, keep, bySlack, byPinned, own,
    raiseCost, cutCost, lastCost, reserve, spareWorth, wantedWorth, reach, depth,
    remember,
};
constexpr int units = 24, memories = 3, facts = 49, inputs = facts + memories, outputs = remember + memories;

template <class Number>
struct Weights {
    Number in[units][inputs], bias[units], out[outputs][units], phases[phaseCount][outputs];

    static constexpr int count = units * (inputs + 1 + outputs) + phaseCount * outputs;
    Number& operator[](int i) { return reinterpret_cast<Number*>(this)[i]; }
};

constexpr float lap = 11, beat = 1, period = 10;  // seconds
constexpr float leastWant = 0.03, leastClimb = 0.06, mostTilt = 0.3, farApart = 0.1;

// Budget counts a node's writes from time zero.
struct Budget {
    Vec paid = {};

    Vec unspent(float now) const { return least(now - paid, 60 - period); }
    Vec credit(float now) const { return (unspent(now) + 0.75f * std::clamp(60 - now, 0.f, 60.f)) * (1 / period); }
    void pay(float now, Mask m) { paid = m ? now - unspent(now) + period : paid; }
};

struct Terms {
    Vec raise, cut, last, reserve, spare, wanted, reach, depth;
};

struct Node {
    Vec want = {}, peak = {}, extra = {}, setting = {}, share = {};
    Budget budget;
    Vec draw = {}, bound = {}, pinned = {}, until = all(-1e9), tilt = {}, lead = {};
    Mask fresh = {};
    bool scout = false;
    float joined = -1e9;
    const Terms* terms = nullptr;

    void hear(float now, Mask steady, Vec drawn, Vec under, Mask atBound, bool hasJob) {
        under = clamp(under, 0.f, 1.f);
        if (!hasJob) atBound &= under >= leastWant * 3 / 4;
        draw = steady ? clamp(drawn, 0.f, under) : draw, bound = steady ? under : bound, pinned = steady ? is(atBound) : pinned;
        until = steady ? all(now + 2 * lap) : until, fresh |= steady;
    }

    Mask worthRaise(float now, Vec to) const {
        Vec split = clamp(want, setting, to), cost = (setting < leastWant * 3 / 4) & (to >= leastWant * 3 / 4) ? all(0) : terms->raise;
        return (to > setting) & affords(split - setting + terms->spare * (to - split), cost, budget.credit(now));
    }

    Mask worthCut(float now) const {
        Vec split = clamp(want, share, setting);
        return (share < setting) & affords(terms->wanted * (split - share) + setting - split, terms->cut, budget.credit(now) - terms->reserve);
    }

    Mask affords(Vec worth, Vec cost, Vec credit) const {
        Vec dearth = most(4 - credit, 0.f) * (1.f / 3);
        return (credit >= 1) & (worth >= cost + terms->last * dearth * dearth);
    }
};

// Sums is estimate.Part, times its nodes.
struct Sums {
    float nodes = 0;
    Vec want = {}, draw = {}, slack = {}, pinned = {}, seen = {};
    Vec scoutDraw = {}, scoutSlack = {}, scouts = {};
};

// Surroundings is what a job knows of its enclave and its machine.
struct Surroundings {
    float nodes = 0, turnover = 0;
    Vec level = {}, unrest = {}, shortage = {};
};

// Part is the nodes of one job in one enclave, or one node that has none.
struct Part {
    int job = -1, tier = normal;
    std::vector<Node*> members;
    float began = -1e9;
    bool followed = false, inherited = false;
    Vec want = {};
    Terms terms = {};

    Mask known = {};
    Vec last = {}, quick = {}, slow = {}, peak = {}, longPeak = {}, trough = {}, swing = {}, pinned = {}, longPinned = {}, pinnedAt = {}, freeAt = {}, stuck = {};
    Vec usualShare = {}, shareSwing = {}, gap = {}, apart = {}, memory[memories] = {};

    struct View {
        Vec draw, slack, pinned, seen, want, scouted = {}, scoutDraw = {}, scoutSlack = {}, setting = {}, share = {}, credit = {}, scatter = {}, persistence = {}, uneven = {};
        float nodes;
    };

    void addTo(Sums& s, float now) const {
        s.nodes += members.size(), s.want += want * float(members.size());
        for (Node* n : members) {
            Vec seen = is(now < n->until);
            if (n->scout) s.scoutDraw += seen * n->draw, s.scoutSlack += seen * (n->bound - n->draw), s.scouts += seen;
            else s.draw += seen * n->draw, s.slack += seen * (n->bound - n->draw), s.pinned += seen * n->pinned, s.seen += seen;
        }
    }

    View look(float now, const Sums& whole) const {
        Mask seen = whole.seen > 0.02f * whole.nodes;
        Vec over = seen ? 1 / (whole.seen + 1e-9f) : all(0), mean = whole.want / whole.nodes;
        View v{.draw = seen ? whole.draw * over : mean, .slack = whole.slack * over, .pinned = whole.pinned * over, .seen = is(seen) * whole.seen / whole.nodes, .want = mean, .nodes = whole.nodes};
        Mask scouted = seen & (whole.scouts > 0);
        v.scouted = is(scouted), over = 1 / (whole.scouts + 1e-9f);
        v.scoutDraw = scouted ? whole.scoutDraw * over : v.draw, v.scoutSlack = scouted ? whole.scoutSlack * over : v.slack;
        float each = 1.f / members.size();
        for (Node* n : members) {
            Vec counts = is(now < n->until) * (n->scout ? 0 : each);
            v.setting += each * n->setting, v.share += each * n->share, v.credit += each * n->budget.credit(now);
            v.scatter += counts * size(n->draw - v.draw), v.persistence += counts * size(n->lead);
        }
        for (Node* n : members) v.uneven += each * size(n->share - n->setting - v.share + v.setting);
        return v;
    }

    static constexpr float over(float laps) { return beat / (beat + laps * lap); }

    void note(const View& v) {
        Mask seen = v.seen > 0, first = seen & ~known;
        Vec bound = v.draw + v.slack, rate = is(seen);
        for (Vec* x : {&last, &quick, &slow, &peak, &longPeak, &trough}) *x = known ? *x : v.draw;
        for (Vec* x : {&pinned, &longPinned}) *x = first ? v.pinned : *x;
        auto set = [&](Vec& x, Vec to) { x = seen ? to : x; };
        known |= seen;
        swing = toward(swing, size(v.draw - last), rate * over(1)), set(last, v.draw);
        quick = toward(quick, v.draw, rate * over(0.4)), slow = toward(slow, v.draw, rate * over(2));
        set(peak, most(toward(peak, v.draw, over(1.5)), v.draw)), set(longPeak, most(toward(longPeak, v.draw, over(6)), v.draw));
        set(trough, least(toward(trough, v.draw, over(2)), v.draw));
        pinned = toward(pinned, v.pinned, rate * over(0.4)), longPinned = toward(longPinned, v.pinned, rate * over(2));
        pinnedAt = toward(pinnedAt, bound, v.pinned * v.pinned);
        set(freeAt, most(toward(freeAt, v.draw, over(6)), toward(freeAt, v.draw, (1 - v.pinned) * (1 - v.pinned))));
        stuck = (stuck + beat / lap) * is((v.pinned > 0.9f) & (v.want < bound + 2 * leastClimb));
        shareSwing = toward(shareSwing, size(v.share - usualShare), over(2)), usualShare = toward(usualShare, v.share, over(2));
        gap = toward(gap, v.share - v.setting, over(0.7)), apart = (apart + beat / lap) * is(size(v.share - v.setting) + v.uneven > farApart);
    }

    std::array<Vec, inputs> describe(float now, const View& v, const Surroundings& s) const {
        auto fine = [](Vec d) { return squash(d, 0.03); };
        auto coarse = [](Vec d) { return 2 * squash(d, 0.3); };
        Vec bound = v.draw + v.slack;
        float age = (now - began) / lap;
        return {
            3 * v.draw - 1.5f, fine(v.slack), coarse(v.slack), 2 * v.pinned - 1, squash(v.pinned, 0.1), 2 * pinned - 1, 2 * longPinned - 1, 1 - v.seen,
            coarse(v.want - bound), coarse(v.want - peak), fine(v.setting - bound), coarse(v.setting - bound), fine(v.share - v.want), coarse(v.share - v.setting),
            coarse(quick - v.draw), coarse(slow - v.draw), coarse(peak - v.draw), coarse(longPeak - peak), coarse(peak - trough), fine(swing),
            coarse(peak - pinnedAt), coarse(freeAt - bound), fine(v.scatter), least(v.persistence / (v.scatter + 0.005f), 2.f),
            all(2 / (1 + 4 * age * age)), all(2 / (1 + age * age / 4)), all(job < 0), all(followed), is(~known), all(1 - tier),
            all(2 * std::sqrt(v.nodes / s.nodes)), all(1 / v.nodes), v.credit / 2 - 1.5f,
            clamp(s.level - float(tier) - 0.5f, -1.f, 2.f), clamp(s.level - (peakTier - 0.5f), -1.f, 1.f), 2 * squash(all(s.turnover), 0.15), 2 * squash(s.unrest, 0.08),
            coarse(usualShare - v.share), 2 * squash(shareSwing, 0.1), coarse(gap), 2 * squash(apart, 1), 2 * s.shortage - 1, fine(v.uneven), 3 * v.setting - 1.5f,
            coarse(v.want - v.setting), v.scouted, coarse(v.scoutDraw - v.draw), fine(v.scoutSlack - v.slack), coarse(v.scoutDraw + v.scoutSlack - bound),
            memory[0], memory[1], memory[2],
        };
    }

    static Vec dot(const Vec* x, const Vec* y, int count) {
        Vec sums[4] = {};
        for (int i = 0; i < count; i += 4)
            for (int k = 0; k < 4; k++) sums[k] += x[i + k] * y[i + k];
        return sums[0] + sums[1] + sums[2] + sums[3];
    }

    void think(float now, const Sums& whole, const Surroundings& s, const Weights<Vec>& w) {
        View v = look(now, whole);
        note(v);
        auto in = describe(now, v, s);
        Vec hidden[units], out[outputs];
        for (int i = 0; i < units; i++) hidden[i] = squash(w.bias[i] + dot(w.in[i], in.data(), inputs), 1);
        for (int i = 0; i < outputs; i++) {
            Vec bias = job < 0 ? w.phases[jobless][i] : known ? w.phases[sensed][i] : w.phases[blind][i];
            out[i] = 0.5f + 0.5f * squash(bias + dot(w.out[i], hidden, units), 1) * 1.25f, out[i] = clamp(out[i], 0.f, 1.f);
        }
        for (int k = 0; k < memories; k++) memory[k] = toward(memory[k], 4 * out[remember + k] - 2, over(0.5));
        want = (v.seen > 0) | (inherited ? Mask{} : ~known) ? nextWant(v, out) : want;
        auto cost = [](Vec x) { return 0.003f + 0.4f * x * x * x; };
        terms = {cost(out[raiseCost]), s.shortage > 0.6f ? all(0.003) : cost(out[cutCost] * 0.6f), cost(out[lastCost]), 1.5f * out[reserve], 0.1f + 0.9f * out[spareWorth], 0.4f + 0.6f * out[wantedWorth],
                 0.2f + 0.8f * out[reach], 0.3f + 0.7f * out[depth]};
        terms.raise = apart > 1.5f ? least(terms.raise, 0.03f) : terms.raise;
        publish(now, v, out);
    }

    Vec nextWant(const View& v, const Vec* out) const {
        Vec base = toward(toward(v.draw, peak, out[toPeak]), slow, out[toMean]);
        Vec heeded = out[heed] * v.pinned * clamp(20 * (v.scoutDraw + v.scoutSlack - v.draw - v.slack), 0.f, 1.f), shown = heeded * least(50 * v.scoutSlack, 1.f);
        base = toward(base, v.scoutDraw, heeded);
        Vec aim = toward(toward(base, 1.f, (v.pinned - shown) * out[step]) + 0.3f * (out[margin] - 0.5f), out[prior], out[trust] * out[trust]);
        Vec next = toward(v.want, aim, aim > v.want ? out[rise] : out[fall]);
        return clamp(stuck > 1 ? most(next, v.draw + v.slack + leastClimb) : next, leastWant, 1.f);
    }

    void publish(float now, const View& v, const Vec* out) {
        Vec perShare = 1 / most(v.share, 0.2f);
        for (Node* n : members) {
            Mask seen = v.nodes > 1 ? now < n->until : Mask{}, fresh = seen & n->fresh;
            if (n->scout) fresh &= n->bound - n->tilt < v.draw + v.slack + 0.04f;
            Vec shown = 1.2f * out[keep] * (n->bound - v.draw - v.slack) + 2 * out[bySlack] * clamp(v.slack - n->bound + n->draw, -0.15f, 0.15f) + 0.1f * out[byPinned] * (n->pinned - v.pinned);
            n->tilt = fresh ? clamp(toward(n->tilt, shown, out[learn] * out[learn]), -0.2f, 0.2f) : n->tilt;
            n->lead = fresh ? toward(n->lead, n->draw - v.draw, 0.15f) : n->lead, n->fresh &= ~seen;
            n->want = clamp(want + n->tilt + is(seen) * out[own] * (n->lead - n->tilt), leastWant, 1.f);
            if (n->scout) n->want = toward(n->want, 1.f, out[lift] * out[lift]);
            n->peak = toward(n->want, 1.f, out[spare]), n->extra = clamp(n->tilt * perShare, -mostTilt, mostTilt);
        }
    }
};

// plainWeights returns where training starts: a rule that heeds none of the network's inputs.
inline Weights<float> plainWeights(Dice& dice) {
    Weights<float> w = {};
    for (auto& row : w.in)
        for (float& x : row) x = 0.15 * dice.normal();
    for (auto& b : w.phases) {
        b[toPeak] = 0.8, b[toMean] = -1.5, b[step] = -0.3, b[margin] = 0.05, b[prior] = 0.3, b[trust] = -2, b[rise] = 1.5, b[fall] = -0.6, b[spare] = -1;
        b[learn] = -0.3, b[keep] = 1.1, b[byPinned] = -0.6, b[own] = -1.5, b[raiseCost] = -0.5, b[cutCost] = -0.4, b[lastCost] = 0.1, b[reserve] = 0.2, b[reach] = b[depth] = 1.5;
        b[lift] = -0.3, b[heed] = 2;
    }
    w.phases[blind][trust] = 0, w.phases[jobless][step] = 0.8, w.phases[jobless][toPeak] = 0;
    return w;
}
