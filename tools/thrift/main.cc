// This trains the weights of internal/policy/thrift; see README.md.
#include <atomic>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <memory>
#include <string>
#include <thread>

#include "author.h"
#include "play.h"

using Plain = Weights<float>;
using Slope = Levers<float>;

// Course is how one training runs.
struct Course {
    int steps, batch;
    float rate, noise;
    float breakPrice;  // of `reuse`, in points of work lost
    uint64_t seed;

    Vec cost(const Score& s, const Lesson& l) const {
        static float worse = K("worse", 1);
        constexpr float writePrice = 0.02;
        Vec near = clamp((s.owed - 0.45f) / 0.6f, 0.f, 1.f);
        return s.loss + worse * most(s.loss - l.evenLoss, 0.f) + writePrice * s.writes + breakPrice * (near * near * near + 0.8f * clamp(s.owed - 1.05f, 0.f, 1.f));
    }
};

// each calls work for 0 to count-1, on all cores.
static void each(int count, auto work) {
    std::atomic<int> next = 0;
    std::vector<std::jthread> threads;
    for (int t = getenv("THREADS") ? atoi(getenv("THREADS")) : std::thread::hardware_concurrency(); t > 0; t--)
        threads.emplace_back([&] {
            for (int i; (i = next++) < count;) work(i);
        });
}

static Plain load(const std::string& path) {
    Plain w;
    if (!std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(&w), sizeof w)) throw std::runtime_error(path + " does not hold weights");
    return w;
}

static void save(const std::string& path, const Plain& w) {
    if (!std::ofstream(path, std::ios::binary).write(reinterpret_cast<const char*>(&w), sizeof w)) throw std::runtime_error("cannot write " + path);
}

static std::unique_ptr<Weights<Vec>> inAllLanes(Plain w) {
    auto wide = std::make_unique<Weights<Vec>>();
    wide->job = w.job, wide->node = w.node;
    for (int i = 0; i < Slope::count; i++) wide->levers[i] = all(w.levers[i]);
    return wide;
}

static void playEven(Lesson& l) {
    static auto none = std::make_unique<Weights<Vec>>();
    Score s = Play(l, *none, 1).run(false, true);
    l.evenLoss = s.loss[0], l.evenLost = s.workLost[0], l.evenMisplaced = s.misplaced[0];
}

static std::vector<Lesson> drawLessons(uint64_t first, int count) {
    std::vector<Lesson> lessons(count);
    each(count, [&](int i) { lessons[i] = Author(first + i).draw(), playEven(lessons[i]); });
    return lessons;
}

// examine prints the means over lessons that are never trained on.
static void examine(const Course& c, const std::vector<Lesson>& exam, const Plain& w) {
    auto wide = inAllLanes(w);
    std::vector<Score> scores(exam.size());
    each(exam.size(), [&](int i) { scores[i] = Play(exam[i], *wide, i).run(); });
    float cost = 0, loss = 0, broken = 0, writes = 0, count = exam.size();
    int i = 0;
    for (auto& s : scores) cost += c.cost(s, exam[i++])[0], loss += s.loss[0], broken += s.owed[0] > 1, writes += s.writes[0];
    printf("cost %.3f, loss %.3f, %.1f%% broken, %.1f writes a minute\n", cost / count, loss / count, 100 * broken / count, writes / count);
    fflush(stdout);
}

// scaleOf returns how far one of the levers' weights is varied.
static float scaleOf(int i) { return i >= leverCount * int(signs) ? 1.5 : std::ranges::count(heeds[i / signs], i % signs); }

// slope plays one lesson with pairs of levers that differ from those of w in opposite ways. It points to where the cost rises.
static Slope slope(const Course& c, const Lesson& l, const Plain& w, Dice dice, Examples* examples) {
    auto wide = inAllLanes(w);
    Mask partner;
    Vec ways[Slope::count];
    for (int lane = 0; lane < lanes; lane++) partner[lane] = lane ^ 1;
    for (int i = 0; i < Slope::count; i++) {
        uint64_t bits = dice.bits();
        for (int lane = 0; lane < lanes; lane++) ways[i][lane] = (bits >> lane / 2 ^ lane) & 1 ? 1 : -1;
        wide->levers[i] += c.noise * scaleOf(i) * ways[i];
    }
    Vec cost = c.cost(Play(l, *wide, dice.bits(), examples).run(), l);
    Vec rises = 10 * squash(cost - __builtin_shuffle(cost, partner), 10);  // or a few lessons would drown the rest
    Slope s;
    for (int i = 0; i < Slope::count; i++) s[i] = total(rises * ways[i]);
    return s;
}

// pull moves the levers against the sum of some slopes, by about rate.
static void pull(Slope& levers, Slope& speed, std::vector<Slope>& slopes, float rate) {
    constexpr float momentum = 0.6, decay = 0.03;
    Slope sum = {};
    float square = 1e-9;
    for (auto& s : slopes)
        for (int i = 0; i < Slope::count; i++) sum[i] += s[i];
    for (int i = 0; i < Slope::count; i++) square += sum[i] * sum[i] / Slope::count;
    for (int i = 0; i < Slope::count; i++) {
        speed[i] = toward(sum[i] / std::sqrt(square), speed[i], momentum);
        levers[i] -= rate * (scaleOf(i) * speed[i] + decay * levers[i]);
    }
}

// train fits the networks to what the policy meets, and meanwhile moves the levers.
static void train(const Course& c, Plain w, const std::string& to) {
    constexpr int warmUp = 3;  // steps before the levers move
    auto exam = drawLessons(0, 1000), lessons = drawLessons(c.seed << 32, K("lessons", 6000));
    auto began = std::chrono::steady_clock::now();
    Pupil<JobNet> ofJobs;
    Pupil<NodeNet> ofNodes;
    Slope speed = {};
    float losses[2] = {};
    for (int step = 1; step <= c.steps; step++) {
        std::vector<Slope> slopes(c.batch);
        std::vector<Examples> examples(c.batch);
        each(c.batch, [&](int i) {
            Dice dice{Dice{(c.seed << 32) + step * c.batch + i}.bits()};
            const Lesson& l = lessons[dice.below(lessons.size())];
            slopes[i] = slope(c, l, w, dice, &examples[i]);
        });
        for (auto& e : examples) ofJobs.remember(e.jobs), ofNodes.remember(e.nodes);
        float left = 1 - 0.95f * step / c.steps, rate = K("net", 0.0006) * left * std::min(1.f * step / 30, 1.f);
        each(2, [&](int i) { if (rate > 0) losses[i] = i == 0 ? ofJobs.study(w.job, c.batch / 3, rate, judgeForecast) : ofNodes.study(w.node, c.batch / 4, rate, judgeTilt); });
        if (step > warmUp) pull(w.levers, speed, slopes, c.rate * left);
        if (step % 50 == 0 || step == 1 || step == c.steps) {
            printf("step %d, %.0f s: forecasts %.3f, tilts %.3f, ", step, std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count(), losses[0], losses[1]);
            examine(c, exam, w), save(to, w);
        }
    }
}

static std::vector<std::string> names;
static std::vector<Lesson> readLessons(const std::string& path) {
    std::ifstream in(path);
    std::vector<Lesson> ls;
    names.clear();
    for (std::string name; in >> name;) {
        Lesson& l = ls.emplace_back();
        names.push_back(name);
        double D; int k;
        in >> l.nodes >> l.enclaveSize >> l.nodesPerProcess >> l.floor >> D >> k;
        l.headroom.resize(ticksIn(D));
        while (k--) { double at, h; in >> at >> h; std::fill(l.headroom.begin() + ticksIn(at), l.headroom.end(), h); }
        in >> k;
        while (k--) {
            Job& j = l.jobs.emplace_back();
            int n; in >> n; j.nodes.resize(n);
            for (int& x : j.nodes) in >> x;
            double a, b; Profile p;
            in >> a >> b >> j.tier >> j.announced >> j.spread >> j.noise >> j.skew >> j.sync >> j.wait >> j.curve >> p.period >> n;
            j.start = ticksIn(a), j.end = ticksIn(b), p.steps.resize(n);
            for (auto& s : p.steps) in >> s.at >> s.level;
            j.follow(p);
        }
    }
    each(ls.size(), [&](int i) { Dice d{uint64_t(i)}; ls[i].complete(d), playEven(ls[i]); });
    return ls;
}

int main(int count, char** given) {
    std::vector<std::string> args(given + 1, given + count);
    if (args.size() == 9 && args[0] == "learn") {
        Course c{stoi(args[3]), stoi(args[4]), stof(args[5]), stof(args[6]), stof(args[7]), stoul(args[8])};
        Dice dice{c.seed};
        train(c, args[1] == "plain" ? plainWeights(dice) : load(args[1]), args[2]);
        return 0;
    }
    if (args[0] == "score") {
        auto ls = readLessons(args[2]);
        auto wide = inAllLanes(load(args[1]));
        std::vector<Score> s(ls.size());
        each(ls.size(), [&](int i) { s[i] = Play(ls[i], *wide, i).run(); });
        for (size_t i = 0; i < ls.size(); i++) { printf("%s %f %f %f %f", names[i].c_str(), s[i].workLost[0], s[i].misplaced[0], s[i].owed[0], s[i].writes[0]); for (Vec v : s[i].by) printf(" %f", v[0]); printf(" %f %f\n", ls[i].evenLost, ls[i].evenMisplaced); }
        return 0;
    }
    if (args.size() == 3 && args[0] == "transcribe") {
        Lesson l = Author(stoul(args[2])).draw();
        l.enclaveSize = l.nodes, printf("0 machine %d %f\n", l.nodes, l.floor);
        Play(l, *inAllLanes(load(args[1])), 1).run(true);
        return 0;
    }
    fprintf(stderr, "usage: learn FROM|plain TO STEPS BATCH RATE NOISE BREAK_PRICE SEED\n       transcribe WEIGHTS LESSON\n");
    return 2;
}
