// A Device is a redfish node with its agent's gauge. It takes one write at a time.
#pragma once
#include <cstdio>

#include "policy.h"

constexpr int writeTicks = 10, settleTicks = 30, sampleTicks = 10, windowTicks = 5;
// A manager hears that a cut has settled so many ticks afterwards.
constexpr int ackTicks = 2;
constexpr float sensorError = 0.005, sensorBias = 0.01;

struct Device : Node {
    Vec landed = {}, landsAt = all(-1e9), inForce = {}, held = {}, drawing = {};
    Vec earlier[2] = {}, settledAt[2] = {all(-1e9), all(-1e9)};  // the settings that it may still draw, the older first
    Vec lacks = {};                                             // the raise that it waits for
    int number = 0, tier = normal, job = -1;
    bool hadJob = false;

    float trueGain = 1;
    int phase = 0;
    Vec gain = all(1 - sensorBias), inRow = {}, drawn = {}, bounded = {}, lowest = all(1), highest = {};

    Mask isWriting(int tick) const { return landsAt > float(tick); }

    void write(int tick, Mask m, Vec to) {
        landsAt = m ? most(landsAt, float(tick)) + float(writeTicks) : landsAt;
        setting = m ? to : setting, held = most(held, setting);
    }

    void land(int tick) {
        float now = tick;
        Mask lands = landsAt == now, cut = lands & (setting < landed), shifts = cut & (settledAt[0] + float(ackTicks) <= now);
        earlier[0] = shifts ? earlier[1] : earlier[0], settledAt[0] = shifts ? settledAt[1] : settledAt[0];
        earlier[1] = shifts ? landed : cut ? most(earlier[1], landed) : earlier[1], settledAt[1] = cut ? all(now + settleTicks) : settledAt[1];
        landed = lands ? setting : landed, inForce = landed, held = most(landed, setting);
        for (int i : {0, 1}) {
            inForce = now < settledAt[i] ? most(inForce, earlier[i]) : inForce;
            held = now - ackTicks < settledAt[i] ? most(held, earlier[i]) : held;
        }
    }

    // sense follows estimate.Gauge and thrift.Node.Hear.
    void sense(int tick, float floor, float noise, bool transcribes) {
        int place = unsigned(tick + 1000 + phase) % sampleTicks;
        if (place >= windowTicks) return;
        if (place == 0) drawn = bounded = highest = all(0), lowest = all(1);
        drawn += drawing, bounded += inForce, lowest = least(lowest, inForce), highest = most(highest, inForce);
        if (place < windowTicks - 1) return;
        Vec raw, read = (drawn / float(windowTicks) + floor) * (trueGain * (1 + sensorError * noise)), under = bounded / float(windowTicks) + floor;
        gain = most(most(gain - sensorBias / 150, 1 - sensorBias), read / (highest + floor) - (sensorError + 0.0001f)), raw = read, read /= gain;
        auto atBound = [&] { return read + 0.0005f >= (under - (highest - lowest) / 12) * (1 - sensorError); };
        Mask obeyed = (setting < want) & (inRow >= 4) & ~atBound() & (read + 0.0005f >= (landed + floor) * (1 - sensorError));
        under = obeyed ? read : under, inRow = atBound() ? inRow + 1 : all(0);
        float now = (tick + 1) * dt;
        if (transcribes) printf("%.1f reads %d %f %f %d %f %f\n", now, number, read[0] - floor, under[0] - floor, atBound()[0] != 0, (highest - lowest)[0], raw[0] - floor);
        if (now - windowTicks * dt < joined - dt / 2) return;
        hear(now, highest - lowest <= 0.04f, read - floor, under - floor, atBound(), raw, sensorError * read, job >= 0);
    }
};
