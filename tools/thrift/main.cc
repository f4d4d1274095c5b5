// This trains the weights of internal/policy/thrift by an evolution strategy. See README.md.
#include <atomic>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <iostream>
#include <memory>
#include <string>
#include <thread>

#include "author.h"
#include "play.h"

using Plain = Weights<float>;

// Course is how one training runs.
struct Course {
    int steps, batch;
    float rate, noise;
    float breakPrice;  // of `reuse`, in points of work lost
    uint64_t seed;

    Vec cost(const Score& s) const {
        constexpr float writePrice = 0.02;
        return s.loss + writePrice * s.writes + breakPrice * (clamp((s.owed - 0.8f) / 0.25f, 0.f, 1.f) + 0.5f * clamp(s.owed - 1.05f, 0.f, 3.f));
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
    for (int i = 0; i < Plain::count; i++) (*wide)[i] = all(w[i]);
    return wide;
}

static std::vector<Lesson> drawLessons(uint64_t first, int count) {
    std::vector<Lesson> lessons(count);
    each(count, [&](int i) { lessons[i] = Author(first + i).draw(); });
    return lessons;
}

// examine prints the means over lessons that are never trained on.
static void examine(const Course& c, const std::vector<Lesson>& exam, const Plain& w) {
    auto wide = inAllLanes(w);
    std::vector<Score> scores(exam.size());
    each(exam.size(), [&](int i) { scores[i] = Play(exam[i], *wide, i).run(); });
    float cost = 0, loss = 0, broken = 0, writes = 0, count = exam.size();
    for (auto& s : scores) cost += c.cost(s)[0], loss += s.loss[0], broken += s.owed[0] > 1, writes += s.writes[0];
    printf("cost %.3f, loss %.3f, %.1f%% broken, %.1f writes a minute\n", cost / count, loss / count, 100 * broken / count, writes / count);
    fflush(stdout);
}

// scaleOf returns how far a weight is varied. Biases have fewer partners than the others.
static float scaleOf(int i) { return i < units * inputs ? 1 : i < Plain::count - phaseCount * outputs ? 1.2 : 2.5; }

// slope plays one lesson with pairs of weights that differ from w in opposite ways. It points to where the cost rises.
static Plain slope(const Course& c, const Lesson& l, Plain w, Dice dice) {
    auto wide = std::make_unique<Weights<Vec>>();
    Mask bit, partner;
    for (int lane = 0; lane < lanes; lane++) bit[lane] = 1 << lane, partner[lane] = lane ^ lanes / 2;
    uint8_t ways[Plain::count];
    auto signs = [&](int i) { return (bit & (ways[i] | (ways[i] ^ 255) << 8)) != 0 ? all(1) : all(-1); };
    for (int i = 0; i < Plain::count; i++) ways[i] = dice.bits(), (*wide)[i] = w[i] + c.noise * scaleOf(i) * signs(i);
    Vec cost = c.cost(Play(l, *wide, dice.bits()).run());
    Vec rises = 4 * squash(cost - __builtin_shuffle(cost, partner), 4);  // or a few lessons would drown the rest
    float sums[256] = {};
    for (int way = 0; way < 256; way++)
        for (int lane = 0; lane < lanes / 2; lane++) sums[way] += way >> lane & 1 ? rises[lane] : -rises[lane];
    for (int i = 0; i < Plain::count; i++) w[i] = sums[ways[i]];
    return w;
}

static void train(const Course& c, Plain w, const std::string& to) {
    constexpr float decay = 0.01, momentum = 0.85;
    auto exam = drawLessons(0, 1000), lessons = drawLessons(c.seed << 32, 12000);
    auto began = std::chrono::steady_clock::now();
    std::vector<Plain> slopes(c.batch);
    Plain speed = {};
    for (int step = 0; step <= c.steps; step++) {
        if (step % 100 == 0 || step == c.steps) {
            printf("step %d, %.0f s: ", step, std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
            examine(c, exam, w), save(to, w);
        }
        each(c.batch, [&](int i) {
            Dice dice{Dice{(c.seed << 32) + step * c.batch + i}.bits()};
            const Lesson& l = lessons[dice.below(lessons.size())];
            slopes[i] = slope(c, l, w, dice);
        });
        Plain sum = {};
        float square = 1e-9, rate = c.rate * (1 - 0.9f * step / c.steps);
        for (auto& s : slopes)
            for (int i = 0; i < Plain::count; i++) sum[i] += s[i];
        for (int i = 0; i < Plain::count; i++) square += sum[i] * sum[i] / Plain::count;
        for (int i = 0; i < Plain::count; i++) {
            speed[i] = toward(sum[i] / std::sqrt(square), speed[i], momentum);
            w[i] -= rate * (scaleOf(i) * speed[i] + decay * w[i]);
        }
    }
}

#ifdef EXTRA
#include EXTRA
#endif

int main(int count, char** given) {
    std::vector<std::string> args(given + 1, given + count);
#ifdef EXTRA
    if (extra(args)) return 0;
#endif
    if (args.size() == 9 && args[0] == "learn") {
        Course c{stoi(args[3]), stoi(args[4]), stof(args[5]), stof(args[6]), stof(args[7]), stoul(args[8])};
        Dice dice{c.seed};
        train(c, args[1] == "plain" ? plainWeights(dice) : load(args[1]), args[2]);
        return 0;
    }
    fprintf(stderr, "usage: learn FROM|plain TO STEPS BATCH RATE NOISE BREAK_PRICE SEED\n");
    return 2;
}
