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
    bool strays;  // its lessons have many unannounced jobs, and it moves only the levers of the last phase

    // cost counts twice what is lost beyond an equal split. Breaks are too rare to learn from, so debts that come near one cost something too.
    Vec cost(const Score& s, const Lesson& l) const {
        constexpr float writePrice = 0.02, broken = 1.05;
        Vec way = clamp((s.owed - near) / (broken - near), 0.f, 1.f);
        return s.loss + most(s.loss - l.evenLoss, 0.f) + writePrice * s.writes + breakPrice * (way * way * way + 0.8f * clamp(s.owed - broken, 0.f, 1.f));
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

static std::vector<Lesson> drawLessons(const Course& c, uint64_t first, int count) {
    std::vector<Lesson> lessons(count);
    auto none = inAllLanes({});
    each(count, [&](int i) {
        lessons[i] = c.strays ? Author(first + i).drawStrays() : Author(first + i).draw();
        lessons[i].evenLoss = Play(lessons[i], *none, 1).runEven().loss[0];
    });
    return lessons;
}

// examine prints the means over lessons that are never trained on.
static void examine(const Course& c, const std::vector<Lesson>& exam, const Plain& w) {
    auto wide = inAllLanes(w);
    std::vector<Score> scores(exam.size());
    each(exam.size(), [&](int i) { scores[i] = Play(exam[i], *wide, i).run(); });
    float cost = 0, loss = 0, broken = 0, writes = 0, count = exam.size();
    for (size_t i = 0; auto& s : scores) cost += c.cost(s, exam[i++])[0], loss += s.loss[0], broken += s.owed[0] > 1, writes += s.writes[0];
    printf("cost %.3f, loss %.3f, %.1f%% broken, %.1f writes a minute\n", cost / count, loss / count, 100 * broken / count, writes / count);
    fflush(stdout);
}

// scaleOf returns how far one of the levers' weights is varied.
static float scaleOf(const Course& c, int i) {
    if (c.strays) return 1.5 * (i >= Slope::count - leverCount);
    return i >= leverCount * int(signs) ? 1.5 : std::ranges::count(heeds[i / signs], i % signs);
}

// slope plays one lesson with pairs of levers that differ from those of w in opposite ways. It points to where the cost rises.
static Slope slope(const Course& c, const Lesson& l, const Plain& w, Dice dice, Examples* examples) {
    auto wide = inAllLanes(w);
    Mask partner;
    Vec ways[Slope::count];
    for (int lane = 0; lane < lanes; lane++) partner[lane] = lane ^ 1;
    for (int i = 0; i < Slope::count; i++) {
        uint64_t bits = dice.bits();
        for (int lane = 0; lane < lanes; lane++) ways[i][lane] = (bits >> lane / 2 ^ lane) & 1 ? 1 : -1;
        wide->levers[i] += c.noise * scaleOf(c, i) * ways[i];
    }
    Vec cost = c.cost(Play(l, *wide, dice.bits(), examples).run(), l);
    Vec rises = 10 * squash(cost - __builtin_shuffle(cost, partner), 10);  // or a few lessons would drown the rest
    Slope s;
    for (int i = 0; i < Slope::count; i++) s[i] = total(rises * ways[i]);
    return s;
}

// pull moves the levers against the sum of some slopes, by about rate.
static void pull(const Course& c, Slope& levers, Slope& speed, std::vector<Slope>& slopes, float rate) {
    constexpr float momentum = 0.6, decay = 0.03;
    Slope sum = {};
    float square = 1e-9;
    for (auto& s : slopes)
        for (int i = 0; i < Slope::count; i++) sum[i] += s[i];
    for (int i = 0; i < Slope::count; i++) square += sum[i] * sum[i] / Slope::count;
    for (int i = 0; i < Slope::count; i++) {
        speed[i] = toward(sum[i] / std::sqrt(square), speed[i], momentum);
        if (scaleOf(c, i) > 0) levers[i] -= rate * (scaleOf(c, i) * speed[i] + decay * levers[i]);
    }
}

// train fits the networks to what the policy meets, and meanwhile moves the levers.
static void train(const Course& c, Plain w, const std::string& to) {
    constexpr int warmUp = 10;  // steps before the levers move
    auto exam = drawLessons(c, 0, 1000), lessons = drawLessons(c, c.seed << 32, c.strays ? 3000 : 12000);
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
        float left = 1 - 0.95f * step / c.steps, rate = 0.015f * c.rate * left * std::min(1.f * step / warmUp, 1.f);
        each(c.strays ? 0 : 2, [&](int i) { losses[i] = i == 0 ? ofJobs.study(w.job, c.batch / 2, rate, judgeForecast) : ofNodes.study(w.node, c.batch / 3, rate, judgeTilt); });
        if (step > warmUp) pull(c, w.levers, speed, slopes, c.rate * left);
        if (step % 50 == 0 || step == c.steps) {
            printf("step %d, %.0f s: forecasts %.3f, tilts %.3f, ", step, std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count(), losses[0], losses[1]);
            examine(c, exam, w), save(to, w);
        }
    }
}

int main(int count, char** given) {
    std::vector<std::string> args(given + 1, given + count);
    if (args.size() == 9 && (args[0] == "learn" || args[0] == "strays")) {
        Course c{stoi(args[3]), stoi(args[4]), stof(args[5]), stof(args[6]), stof(args[7]), stoul(args[8]), args[0] == "strays"};
        Dice dice{c.seed};
        train(c, args[1] == "plain" ? plainWeights(dice) : load(args[1]), args[2]);
        return 0;
    }
    if (args.size() == 3 && args[0] == "transcribe") {
        Lesson l = Author(stoul(args[2])).draw();
        l.enclaveSize = l.nodes, printf("0 machine %d %f\n", l.nodes, l.floor);
        Play(l, *inAllLanes(load(args[1])), 1).run(true);
        return 0;
    }
    fprintf(stderr, "usage: learn|strays FROM|plain TO STEPS BATCH RATE NOISE BREAK_PRICE SEED\n       transcribe WEIGHTS LESSON\n");
    return 2;
}
