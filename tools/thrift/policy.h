// This is internal/policy/thrift, lane by lane. A test there replays a trace of it.
#pragma once
#include "lesson.h"
#include "network.h"

enum Phase { sensed, blind, idling, stray, phaseCount };
// A job's network gives four quantiles of its demand once a move has landed, and a high one of the lowest demand of that time.
// Then come the odds that it is synchronous and that it ends soon, and the mean.
enum Forecast { q15, q35, q55, q80, sustained, inStep, ending, expected, forecasts };
using JobNet = Network<52, 32, forecasts>;
// A node's gives the change of its tilt, and how wrong that may be.
using NodeNet = Network<20, 12, 2>;
constexpr float forecastUnit = 0.25, tiltUnit = 0.03;

enum Lever {
    boldness, margin, leeway, rise, fall, hope, keep, tilting, hastening,
    raiseCost, cutCost, lastRaise, lastCut, saving, reserve, patience, crumb, evening, leverCount
};
enum Sign {
    width, synchronous, endsSoon, churn, young, large, ranking, held, lacking, lingering,
    savings, restless, satisfied, plenty, belowUsual, steady, lasting, rich, touched, advanced, signs
};

// These are the signs that each lever heeds. With all of them, the noise of training outweighed what they told.
inline const std::vector<int> heeds[leverCount] = {
    {width, synchronous, large, held, ranking, churn, plenty, young, endsSoon, satisfied, lingering, steady, lasting},  // boldness
    {width, synchronous, held, plenty, large, young, touched, rich},  // margin
    {synchronous, large, held, width, ranking},  // leeway
    {width, held},  // rise
    {width, young, churn, synchronous, held, savings},  // fall
    {synchronous, large, ranking, plenty},  // hope
    {synchronous, churn, young, endsSoon, large, restless},  // keep
    {held, savings},  // tilting
    {synchronous, churn},  // hastening
    {young, large, lacking, belowUsual, savings, restless, synchronous},  // raiseCost
    {young, restless, synchronous, held, rich, savings},  // cutCost
    {churn, synchronous, large, rich},  // lastRaise
    {churn, synchronous, rich, satisfied},  // lastCut
    {advanced, churn},  // saving
    {rich, satisfied, advanced},  // reserve
    {lacking, rich},  // patience
    {young, large, savings},  // crumb
    {synchronous, savings},  // evening
};

// Levers turn a few signs into the policy's choices.
template <class Number>
struct Levers {
    Number links[leverCount][signs], phases[phaseCount][leverCount];

    static constexpr int count = leverCount * (int(signs) + phaseCount);
    Number& operator[](int i) { return reinterpret_cast<Number*>(this)[i]; }
};

template <class Number>
struct Weights {
    JobNet job;
    NodeNet node;
    Levers<Number> levers;
};

constexpr float lap = 11, beat = 1, period = 10;  // seconds
constexpr float leastWant = 0.03, restingWant = 0.01, leastClimb = 0.06, unannounced = 0.9, mostTilt = 0.3, farApart = 0.1, farBehind = 0.15, spareWorth = 0.5, settlingIn = 0.6;

// Budget counts a node's writes from time zero.
struct Budget {
    Vec paid = {};

    Vec unspent(float now) const { return least(now - paid, 60 - period); }
    Vec credit(float now) const { return (unspent(now) + 0.75f * std::clamp(60 - now, 0.f, 60.f)) * (1 / period); }
    void pay(float now, Mask m) { paid = m ? now - unspent(now) + period : paid; }
};

inline Vec dearth(Vec credit, Vec plenty = all(4)) {
    Vec lacking = most(plenty - credit, 0.f) / (plenty - 1);
    return lacking * lacking;
}

struct Terms {
    Vec raise, cut, lastRaise, lastCut, plenty, reserve, crumb, evening, peers;
};

struct Node {
    Vec want = {}, peak = {}, extra = {}, keeps = {}, setting = {}, share = {};
    Budget budget;
    Vec draw = {}, bound = {}, pinned = {}, until = all(-1e9), tilt = {}, doubt = {}, lead = {}, oftener = {}, top = {}, bottom = {};
    Mask fresh = {}, read = {};
    bool idle = true;
    Vec former = {};
    Vec resting = {};  // what its sensor reads while it idles, before any correction; 0 until that is known
    float joined = -1e9;
    const Terms* terms = nullptr;

    void hear(float now, Mask steady, Vec drawn, Vec under, Mask atBound, Vec raw, Vec error, bool hasJob) {
        under = clamp(under, 0.f, 1.f);
        if (!hasJob) {
            Mask rests = (resting > 0) & (under < leastWant) ? raw < resting + 1.5f * error : (drawn < leastWant * 2 / 3) & (~atBound | (under < leastWant * 3 / 4));
            Mask shows = steady & rests & (resting > 0 ? under >= restingWant * 3 / 4 : under >= leastWant * 3 / 4);
            resting = shows ? resting > 0 ? toward(resting, raw, 0.2f) : raw : resting, atBound = ~rests & (atBound | (under < leastWant)), drawn = rests ? all(0) : drawn;
        }
        draw = steady ? clamp(drawn, 0.f, under) : draw, bound = steady ? under : bound, pinned = steady ? is(atBound) : pinned;
        top = steady ? read ? most(toward(top, draw, 0.06f), draw) : draw : top, bottom = steady ? read ? least(toward(bottom, draw, 0.06f), draw) : draw : bottom;
        read |= steady, until = steady ? all(now + 2 * lap) : until, fresh |= steady;
    }

    Vec lowestWant() const { return idle ? resting > 0 ? all(restingWant) : all(leastWant) : all(leastWant); }

    Vec ahead() const { return setting - terms->peers * (1 + extra); }

    Mask worthRaise(float now, Vec to) const {
        Vec split = clamp(want, setting, to), cost = (setting < lowestWant() * 0.75f) & (to >= lowestWant() * 0.75f) ? all(0) : terms->raise;
        Mask spare = (cost > 0) & (setting >= most(peak, want)) & (budget.credit(now) < 4);
        return (to - setting >= 0.003f) & ~spare & affords(split - setting + spareWorth * (to - split) + terms->evening * clamp(-ahead(), 0.f, to - setting), cost, terms->lastRaise, budget.credit(now));
    }

    Mask worthCut(float now) const { return (share < setting) & affords(setting - share + terms->evening * clamp(ahead(), 0.f, setting - share), terms->cut, terms->lastCut, budget.credit(now), terms->reserve); }

    Mask affords(Vec worth, Vec cost, Vec last, Vec credit, Vec reserve = all(0)) const {
        return (credit >= 1) & (worth >= cost + last * dearth(credit - reserve, terms->plenty));
    }
};

// Sums is estimate.Part, times its nodes.
struct Sums {
    float nodes = 0;
    Vec aim = {}, draw = {}, slack = {}, pinned = {}, seen = {};
    Vec lag = {};
};

// Surroundings is what a job knows of its enclave and its machine.
struct Surroundings {
    float nodes = 0, turnover = 0;
    Vec level = {}, shortage = {};
    Vec familiar = {}, usual = {}, variety = {};  // of the jobs that have ended
};

inline Vec fine(Vec d) { return squash(d, 0.03); }
inline Vec coarse(Vec d) { return 2 * squash(d, 0.3); }

// Part is the nodes of one job in one enclave, or one node that has none.
struct Part {
    int job = -1, tier = normal;
    std::vector<Node*> members;
    float began = -1e9;
    bool followed = false, inherited = false;
    Vec aim = {}, want = {}, former = {};
    Terms terms = {};

    Mask known = {};
    Vec last = {}, quick = {}, slow = {}, peak = {}, longPeak = {}, trough = {}, swing = {}, pinned = {}, longPinned = {}, pinnedAt = {}, freeAt = {}, stuck = {};
    Vec read = {}, trend = {}, dipped = {}, run = {}, fallen = {}, fallenTo = {};
    Vec usualShare = {}, shareSwing = {}, gap = {}, apart = {};
    JobNet::Out forecast = {};

    struct View {
        Vec draw, slack, pinned, seen, aim;
        float nodes;
        Vec setting = {}, share = {}, credit = {}, uneven = {}, scatter = {}, persistence = {}, top = {}, bottom = {};

        Vec bound() const { return draw + slack; }
    };

    void addTo(Sums& s, float now) const {
        s.nodes += members.size(), s.aim += aim * float(members.size());
        for (Node* n : members) {
            Vec seen = is(now < n->until);
            s.draw += seen * n->draw, s.slack += seen * (n->bound - n->draw), s.pinned += seen * n->pinned, s.seen += seen;
            s.lag = most(s.lag, seen * n->pinned * is(n->bound < n->share - farBehind) * (1 - n->bound));
        }
    }

    View look(float now, const Sums& whole) const {
        Mask waits = (2 * whole.pinned < whole.seen) & (whole.draw + whole.slack > whole.seen * (1 - whole.lag + farBehind));
        Mask seen = (whole.seen > 0.02f * whole.nodes) & ~waits;
        Vec over = seen ? 1 / (whole.seen + 1e-9f) : all(0), others = {};
        View v{seen ? whole.draw * over : want, whole.slack * over, whole.pinned * over, is(seen) * whole.seen / whole.nodes, whole.aim / whole.nodes, whole.nodes};
        float each = 1.f / members.size();
        for (Node* n : members) {
            Vec counts = is(seen & (now < n->until));
            v.setting += each * n->setting, v.share += each * n->share, v.credit += each * n->budget.credit(now);
            others += counts, v.scatter += counts * size(n->draw - v.draw), v.persistence += counts * size(n->lead);
            v.top += counts * (n->top - v.draw), v.bottom += counts * (n->bottom - v.draw);
        }
        for (Vec* x : {&v.scatter, &v.persistence, &v.top, &v.bottom}) *x /= most(others, 1.f);
        for (Node* n : members) v.uneven += each * size(n->share - n->setting - v.share + v.setting);
        return v;
    }

    static constexpr float over(float laps) { return beat / (beat + laps * lap); }

    void note(const View& v) {
        Mask seen = v.seen > 0;
        Vec rate = is(seen);
        for (Vec* x : {&last, &quick, &slow, &peak, &longPeak, &trough}) *x = known ? *x : v.draw;
        for (Vec* x : {&pinned, &longPinned}) *x = known ? *x : v.pinned;
        auto set = [&](Vec& x, Vec to) { x = seen ? to : x; };
        known |= seen, read += rate * (beat / lap);
        Mask dips = v.draw < longPeak - 0.15f;
        dipped = dips ? all(0) : dipped + beat / lap, run = dips ? run + beat / lap : all(0);
        fallen = dips & (v.pinned < 0.005f) ? fallen + beat / lap : all(0), fallenTo = fallen > 0.3f ? most(fallenTo, v.draw) : v.draw;
        trend = toward(trend, clamp(v.draw - last, -0.03f, 0.03f) * (1 - v.pinned), rate * over(0.7));
        swing = toward(swing, size(v.draw - last), rate * over(1)), set(last, v.draw);
        quick = toward(quick, v.draw, rate * over(0.4)), slow = toward(slow, v.draw, rate * over(2));
        set(peak, most(toward(peak, v.draw, over(1.5)), v.draw)), set(longPeak, most(toward(longPeak, v.draw, over(6)), v.draw));
        set(trough, least(toward(trough, v.draw, over(2)), v.draw));
        pinned = toward(pinned, v.pinned, rate * over(0.4)), longPinned = toward(longPinned, v.pinned, rate * over(2));
        pinnedAt = toward(pinnedAt, v.bound(), v.pinned * v.pinned);
        set(freeAt, most(toward(freeAt, v.draw, over(6)), toward(freeAt, v.draw, (1 - v.pinned) * (1 - v.pinned))));
        stuck = (stuck + beat / lap) * is((v.pinned > 0.9f) & (want < v.bound() + 2 * leastClimb));
        shareSwing = toward(shareSwing, size(v.share - usualShare), over(2)), usualShare = toward(usualShare, v.share, over(2));
        gap = toward(gap, v.share - v.setting, over(0.7)), apart = (apart + beat / lap) * is(size(v.share - v.setting) + v.uneven > farApart);
    }

    float youth(float now, float laps) const {
        float age = (now - began) / lap / laps;
        return 2 / (1 + age * age);
    }

    JobNet::In describe(float now, const View& v, const Surroundings& s) const {
        Vec bound = v.bound(), had = is(forecast[q80] > 0);
        return {
            3 * v.draw - 1.5f, fine(v.slack), coarse(v.slack), 2 * v.pinned - 1, squash(v.pinned, 0.1), 2 * pinned - 1, 2 * longPinned - 1, squash(longPinned, 0.05),
            1 - v.seen, fine(v.setting - bound), coarse(v.setting - bound), coarse(quick - v.draw), fine(quick - v.draw), coarse(slow - v.draw), coarse(peak - v.draw), coarse(longPeak - peak),
            coarse(trough - v.draw), fine(swing), coarse(swing), coarse(pinnedAt - v.draw), coarse(freeAt - v.draw), fine(v.scatter), coarse(v.scatter), fine(v.persistence),
            coarse(v.top), fine(v.top - v.slack), coarse(v.bottom), 2 * squash(trend, 0.01), 2 * squash(stuck, 0.5), 2 * squash(dipped, 1) - 1, 2 * squash(run, 0.7), coarse(freeAt - bound),
            all(youth(now, 0.4)), all(youth(now, 1.5)), all(youth(now, 5)), all(job < 0), all(followed), is(~known), all(1 / v.nodes), 2 * squash(all(s.turnover), 0.15),
            had * coarse(forecast[q15] - v.draw), had * coarse(forecast[q35] - v.draw), had * fine(forecast[q35] - v.draw), had * coarse(forecast[q55] - v.draw),
            had * coarse(forecast[q80] - v.draw), had * coarse(forecast[sustained] - v.draw), had * (2 * forecast[inStep] - 1), had,
            s.familiar * coarse(s.usual - v.draw), s.familiar * (2 * squash(s.variety, 0.1) - 1), s.familiar, coarse(former - v.draw),
        };
    }

    std::array<Vec, signs> signsOf(float now, const View& v, const Surroundings& s) const {
        return {
            2 * squash(forecast[q80] - forecast[q15], 0.1) - 1, 2 * forecast[inStep] - 1, 3 * forecast[ending] - 1, 2 * squash(all(s.turnover), 0.15) - 0.5f,
            all(youth(now, 1) - 0.5f), all(2 * std::sqrt(v.nodes / s.nodes) - 1), all(1 - tier), 2 * v.pinned - 1,
            coarse(gap), 2 * squash(stuck, 0.5) - 0.5f, v.credit / 2 - 1.5f,
            2 * squash(shareSwing, 0.1) - 0.7f, fine(v.share - want), clamp(s.level - float(tier) - 1, -1.f, 1.f), coarse(usualShare - v.share),
            2 * longPinned - 1, all(youth(now, 5) - 1), coarse(v.setting - 0.55f), 2 * squash(pinned, 0.1) - 1, all(1.5f * std::clamp(2 - now / 30, 0.f, 1.f) - 0.5f),
        };
    }

    // think shows a teacher each network's inputs.
    void think(float now, const Sums& whole, const Surroundings& s, const Weights<Vec>& w, auto& teacher) {
        View v = look(now, whole);
        note(v);
        auto in = describe(now, v, s);
        teacher.seeJob(*this, in, v.draw), forecast = w.job.run(in);
        for (int k : {q15, q35, q55, q80, sustained, expected}) forecast[k] = clamp(v.draw + forecastUnit * forecast[k], 0.001f, 1.f);
        for (int k : {inStep, ending}) forecast[k] = clamp(forecast[k], 0.f, 1.f);
        Vec pulls[leverCount];
        Mask strays = followed ? known & (most(longPeak, longPinned) > 0.05f) : ~Mask{};
        auto shown = signsOf(now, v, s);
        for (int i = 0; i < leverCount; i++) {
            Vec sum = job < 0 ? (strays ? w.levers.phases[stray][i] : w.levers.phases[idling][i]) : known ? w.levers.phases[sensed][i] : w.levers.phases[blind][i];
            for (int k : heeds[i]) sum += w.levers.links[i][k] * shown[k];
            pulls[i] = clamp(0.5f + 0.625f * squash(sum, 1), 0.f, 1.f);
        }
        pulls[keep] *= std::min(youth(now, 6) / 2 + 10 * s.turnover, 1.f);
        if (inherited && job >= 0) pulls[fall] = read < settlingIn ? all(0) : pulls[fall];
        follow(v, pulls), setTerms(v, pulls, s);
        if (v.nodes > 1) tilt(now, v, w.node, teacher);
        publish(pulls);
    }

    void follow(const View& v, const Vec* pulls) {
        Vec own = forecast[q15] + 0.1f * (pulls[margin] - 0.5f);
        for (int k : {q15, q35, q55}) own += (forecast[k + 1] - forecast[k]) * clamp(3 * pulls[boldness] - float(k), 0.f, 1.f);
        own = clamp(most(own, forecast[sustained] - 0.3f * pulls[leeway] * pulls[leeway]), 0.f, 1.f);
        Vec to = v.aim + own - aim, next = toward(want, to, to > want ? pulls[rise] : pulls[fall]);
        next = fallen > 0.65f ? least(next, fallenTo + 0.04f + (fallen > 2 ? all(0.04) : 0.8f * pulls[hope] * pulls[hope])) : next;
        if (job < 0) next = (v.pinned > 0.5f) & (pinned > 0.3f) ? most(next, unannounced) : next;
        Mask moves = (v.seen > 0) | (inherited ? Mask{} : ~known);
        aim = moves ? own : aim, want = moves ? clamp(stuck > 1 ? most(next, v.bound() + leastClimb) : next, 0.f, 1.f) : want;
    }

    void setTerms(const View& v, const Vec* pulls, const Surroundings& s) {
        auto cost = [](Vec x) { return 0.003f + 0.4f * x * x * x; };
        terms = {cost(pulls[raiseCost]), cost(pulls[cutCost]), cost(pulls[lastRaise]), cost(pulls[lastCut]), 2.5f + 3.5f * pulls[saving],
                 1.5f * pulls[reserve], 0.9f * pulls[crumb], 8 * pulls[evening] * pulls[evening], v.setting};
        terms.raise = apart > 1.5f ? least(terms.raise, 0.03f) : terms.raise, terms.cut = s.shortage > 0.2f + 0.6f * pulls[patience] ? 0.003f * is(s.shortage < 0.9f) : terms.cut;
    }

    void tilt(float now, const View& v, const NodeNet& net, auto& teacher) {
        for (Node* n : members) {
            Mask fresh = n->fresh & (v.seen > 0);
            if (!any(fresh)) continue;
            Vec lead = n->draw - v.draw;
            NodeNet::In in = {
                fine(lead - n->tilt), coarse(lead), fine(n->bound - n->draw), 2 * n->pinned - 1, 2 * squash(n->bound - v.bound(), 0.1), 15 * n->tilt, 30 * n->doubt, 2 * v.pinned - 1,
                fine(v.slack), fine(v.scatter), fine(swing), fine(n->lead), 3 * n->oftener, fine(n->top - v.draw - v.top), fine(n->bottom - v.draw - v.bottom), 2 * forecast[inStep] - 1,
                coarse(forecast[q80] - v.draw), fine(v.persistence), all(1 / v.nodes), all(youth(now, 1.5)),
            };
            teacher.seeNode(*this, *n, in, fresh);
            auto out = net.run(in);
            n->tilt = fresh ? clamp(n->tilt + tiltUnit * out[0], -0.25f, 0.25f) : n->tilt, n->doubt = fresh ? clamp(tiltUnit * out[1], 0.f, 0.1f) : n->doubt;
            n->lead = toward(n->lead, lead, is(fresh) * 0.15f), n->oftener = toward(n->oftener, n->pinned - v.pinned, is(fresh) * 0.15f), n->fresh &= ~fresh;
        }
    }

    void publish(const Vec* pulls) {
        Vec hastens = 2 * pulls[hastening] / most(forecast[q80], 0.3f);
        for (Node* n : members) {
            n->want = clamp(want + 2 * pulls[tilting] * n->tilt, n->lowestWant(), 1.f), n->extra = clamp(n->tilt * hastens, -mostTilt, mostTilt);
            n->peak = clamp(forecast[q80] + n->tilt, n->want, 1.f), n->keeps = pulls[keep] * float(tier == low);
            if (job >= 0) n->former = known ? forecast[q55] : n->former;
        }
    }
};

// plainWeights returns where training starts.
inline Weights<float> plainWeights(Dice& dice) {
    Weights<float> w = {};
    w.job.scatter(dice), w.node.scatter(dice);
    for (auto& b : w.levers.phases) {
        b[boldness] = -0.3, b[margin] = 0.3, b[leeway] = 0.6, b[rise] = 1, b[fall] = 0.7, b[tilting] = b[hastening] = -0.4, b[keep] = -0.3;
        b[raiseCost] = -0.8, b[lastRaise] = b[lastCut] = 0.5, b[evening] = -0.5;
    }
    return w;
}
