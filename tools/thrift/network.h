// A Network has two hidden layers. It learns from examples, sixteen at a time.
#pragma once
#include <array>

#include "lanes.h"

template <int inputs, int outputs>
struct Layer {
    float weights[outputs][inputs + 1];  // the last of each row is its bias

    std::array<Vec, outputs> run(const std::array<Vec, inputs>& in, bool hidden) const {
        static_assert(outputs % 2 == 0 && inputs % 4 == 0);
        std::array<Vec, outputs> out;
        for (int o = 0; o < outputs; o += 2) {
            Vec sums[2][4] = {{all(weights[o][inputs])}, {all(weights[o + 1][inputs])}};
            for (int i = 0; i < inputs; i += 4)
                for (int k = 0; k < 8; k++) sums[k / 4][k % 4] += weights[o + k / 4][i + k % 4] * in[i + k % 4];
            for (int k : {0, 1}) {
                Vec sum = sums[k][0] + sums[k][1] + sums[k][2] + sums[k][3];
                out[o + k] = hidden ? most(sum, 0.f) : sum;
            }
        }
        return out;
    }

    // back takes the loss's slope by each output. It adds those by the weights to slopes, and returns those by the hidden inputs.
    std::array<Vec, inputs> back(const std::array<Vec, inputs>& in, const std::array<Vec, outputs>& by, Vec* slopes) const {
        std::array<Vec, inputs> before = {};
        for (int o = 0; o < outputs; o++) {
            for (int i = 0; i < inputs; i++) *slopes++ += by[o] * in[i], before[i] += by[o] * weights[o][i];
            *slopes++ += by[o];
        }
        for (int i = 0; i < inputs; i++) before[i] = in[i] > 0 ? before[i] : all(0);
        return before;
    }

    void scatter(Dice& dice, float scale) {
        for (auto& row : weights)
            for (float& x : row) x = scale * dice.normal() / std::sqrt(inputs);
    }
};

template <int inputCount, int units, int outputCount>
struct Network {
    static constexpr int inputs = inputCount, outputs = outputCount;
    using In = std::array<Vec, inputs>;
    using Out = std::array<Vec, outputs>;

    Layer<inputs, units> first;
    Layer<units, units> second;
    Layer<units, outputs> last;

    Out run(const In& in) const { return last.run(second.run(first.run(in, true), true), false); }

    // back adds the loss's slopes by the weights to slopes. by turns the outputs into the slopes by those.
    void back(const In& in, auto by, Vec* slopes) const {
        auto a = first.run(in, true), b = second.run(a, true);
        Vec *ofSecond = slopes + sizeof first / sizeof(float), *ofLast = ofSecond + sizeof second / sizeof(float);
        first.back(in, second.back(a, last.back(b, by(last.run(b, false)), ofLast), ofSecond), slopes);
    }

    void scatter(Dice& dice) { first.scatter(dice, 1), second.scatter(dice, 1.2), last.scatter(dice, 0.05); }
};

// Example is one lane of a network's inputs, and what turned out to be true.
template <class Net>
struct Example {
    std::array<float, Net::inputs> in;
    std::array<float, Net::outputs> truth;

    Example(const typename Net::In& inputs, const typename Net::Out& truths, int lane) {
        for (int i = 0; i < Net::inputs; i++) in[i] = inputs[i][lane];
        for (int i = 0; i < Net::outputs; i++) truth[i] = truths[i][lane];
    }
};

// A Pupil keeps recent examples, and fits a network to them with Adam.
template <class Net>
class Pupil {
public:
    void remember(const std::vector<Example<Net>>& more) {
        for (auto& e : more)
            if (examples.size() < room) examples.push_back(e);
            else examples[dice.below(room)] = e;
    }

    // study returns the mean loss. judge takes outputs and truths, adds to a loss, and returns its slopes.
    float study(Net& net, int steps, float rate, auto judge) {
        Vec loss = {};
        for (int step = 0; step < steps; step++) {
            std::vector<Vec> slopes(count);
            for (int round = 0; round < rounds; round++) {
                typename Net::In in;
                typename Net::Out truth;
                for (int lane = 0; lane < lanes; lane++) {
                    auto& e = examples[dice.below(examples.size())];
                    for (int i = 0; i < Net::inputs; i++) in[i][lane] = e.in[i];
                    for (int i = 0; i < Net::outputs; i++) truth[i][lane] = e.truth[i];
                }
                net.back(in, [&](const auto& out) { return judge(out, truth, loss); }, slopes.data());
            }
            seen = toward(seen, 1.f, 0.005f);
            for (int i = 0; i < count; i++) {
                float slope = total(slopes[i]), &weight = reinterpret_cast<float*>(&net)[i];
                mean[i] = toward(mean[i], slope, 0.1f), square[i] = toward(square[i], slope * slope, 0.005f);
                weight -= rate * (mean[i] / std::sqrt(square[i] / seen + 1e-10f) + 0.02f * weight);
            }
        }
        return total(loss) / (lanes * rounds * steps);
    }

private:
    static constexpr size_t room = 600000;
    static constexpr int count = sizeof(Net) / sizeof(float), rounds = 16;
    std::vector<Example<Net>> examples;
    std::vector<float> mean = std::vector<float>(count), square = mean;
    float seen = 0;
    Dice dice{7};
};
