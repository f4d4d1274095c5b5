// The shapes that a job's power may have over its work.
#pragma once

#include "machine.h"

enum Shape {
	heavy,
	light,
	nearlyFull,
	training,
	checkpoints,
	shimmer,
	drift,
	sawtooth,
	wander,
	levels,
	oneRise,
	stairs,
	fading,
	stairsUp,
	twoLevels,
	phases,
	bursts,
	stepsAndCheckpoints,
	setup,
	wave
};

// Shaper fills in a power for each hundredth of a second.
class Shaper {
  public:
	// pace shortens the longest phases, for short lessons.
	Shaper(Random &r, vector<float> &power, float pace) : r(r), power(power), length(power.size()), pace(pace) {}

	void flat(float level) {
		fill([&](int) { return level; });
	}

	void draw(Shape shape) {
		switch (shape) {
		case heavy: return flat(r.between(0.68, 0.92));
		case light: return flat(r.between(0.05, 0.7));
		case nearlyFull: return flat(r.between(0.8, 1));
		case training: return swing(r.scale(0.4, 5), anyDuty());
		case checkpoints: return swing(r.scale(6, 25) * (r.chance(0.5) ? pace : 1), anyDuty());
		case shimmer: return swing(r.chance(0.25) ? r.oneOf({0.06, 0.11, 0.16}) : r.scale(0.05, 0.25), anyDuty());
		case drift: return drawDrift();
		case sawtooth: return drawSawtooth();
		case wander: return drawWander();
		case levels: return drawLevels();
		case oneRise: return drawOneRise();
		case stairs: return drawStairs();
		case fading: return drawFading();
		case stairsUp: return drawStairsUp();
		case twoLevels: return drawTwoLevels();
		case phases: return drawPhases();
		case bursts: return drawBursts();
		case stepsAndCheckpoints: return drawStepsAndCheckpoints();
		case setup: return drawSetup();
		case wave: return drawWave();
		}
	}

	// inTurn holds levels for lengths of time, one after another from a first time on. Both functions take the turn's number.
	template <class Level, class Length> void inTurn(int first, Level level, Length lasts) {
		for (int t = first, turn = 0; t < length; turn++) {
			float held = level(turn);
			for (int end = t + max<int>(lasts(turn), 1); t < min(end, length); t++)
				if (t >= 0)
					power[t] = held;
		}
	}

  private:
	Random &r;
	vector<float> &power;
	int length;
	float pace;

	template <class Level> void fill(Level at) {
		for (int t = 0; t < length; t++)
			power[t] = at(t);
	}
	float anyDuty() { return r.chance(0.8) ? r.between(0.55, 0.9) : r.between(0.15, 0.55); }

	void swing(float seconds, float duty) {
		float high = r.chance(0.75) ? r.between(0.7, 1) : r.between(0.3, 0.7);
		float low = high * (r.chance(0.85) ? r.between(0.1, 0.6) : r.between(0.6, 0.9));
		float jitter = r.chance(0.6) ? 0 : r.between(0, 0.5), wobble = r.chance(0.8) ? 0 : r.between(0, 0.1);
		int up = seconds * duty * 100, down = seconds * (1 - duty) * 100;
		if (min(up, down) >= 10 && r.chance(0.35)) // it keeps step with the sensors, so the same nodes always see a dip first
			up -= up % 10, down -= down % 10;
		inTurn(
			r.chance(0.8) ? 0 : -r.uniform() * (up + down), [&](int turn) { return (turn % 2 ? low : high) + wobble * r.between(-1, 1); },
			[&](int turn) { return (turn % 2 ? down : up) * (1 + jitter * r.between(-1, 1)); });
	}

	void drawDrift() {
		float rate = r.scale(1e-5, 2e-4) * r.oneOf({-1, 1}), first = rate > 0 ? r.between(0.05, 0.4) : r.between(0.7, 1);
		fill([&](int t) { return first + rate * (t / 50 * 50); });
	}

	void drawSawtooth() {
		float period = r.between(400, 2000), from = r.between(0.1, 0.55), to = r.between(0.8, 1);
		if (r.chance(0.15))
			std::swap(from, to);
		fill([&](int t) { return toward(from, to, std::fmod(float(t / 50 * 50), period) / period); });
	}

	void drawWander() {
		float level = r.between(0.05, 0.95), stride = r.scale(0.012, 0.12);
		auto nearlyNormal = [&] { return 2 * (r.uniform() + r.uniform() + r.uniform() - 1.5f); };
		inTurn(0, [&](int) { return level = clamp(level + stride * nearlyNormal(), 0.05, 1); }, [](int) { return 50; });
	}

	void drawLevels() {
		float hold = r.scale(400, 2000) * pace;
		inTurn(0, [&](int) { return r.between(0.1, 1); }, [&](int) { return hold * r.between(0.5, 1.5); });
	}

	void drawOneRise() {
		float before = r.between(0.05, 0.45), after = r.chance(0.7) ? r.between(before + 0.15f, 0.95) : before + r.between(-0.08, 0.08);
		int at = r.between(0.15, 0.55) * length;
		fill([&](int t) { return t < at ? before : after; });
	}

	// A swing whose middle jumps now and then.
	void drawStairs() {
		swing(r.scale(1, 6), r.between(0.2, 0.95));
		vector<float> swings = power;
		float depth = r.between(0.1, 1);
		inTurn(0, [&](int) { return r.between(0.1, 0.9); }, [&](int) { return r.between(300, 1500); });
		fill([&](int t) { return power[t] + depth * (swings[t] - 0.5f); });
	}

	void drawFading() {
		swing(r.scale(0.3, 3), r.between(0.7, 0.95));
		float top = *std::max_element(power.begin(), power.end()), from = r.between(0.1, 0.5) * length, rate = r.scale(5e-5, 4e-4);
		fill([&](int t) { return min(power[t], max(top - rate * (t - from), 0.3f)); });
	}

	void drawStairsUp() {
		int steps = r.oneOf({0, 1, 2, 3, 4}), from = r.between(0, 2500 * pace), each = r.scale(150, 1500);
		float rise = r.between(0.05, 0.17), first = r.between(0.08, 0.3);
		fill([&](int t) { return first + rise * (t < from ? 0 : min(1 + (t - from) / each, steps)); });
	}

	void drawTwoLevels() {
		float high = r.between(0.8, 1), low = r.between(0.4, 0.9), up = r.between(200, 800), down = r.between(200, 800);
		inTurn(0, [&](int turn) { return turn % 2 ? low : high; }, [&](int turn) { return turn % 2 ? down : up; });
	}

	// A cycle of several phases.
	void drawPhases() {
		int count = r.between(3, 7);
		float scale = r.scale(20, 600), level[7], lasts[7];
		for (int k = 0; k < count; k++)
			level[k] = r.between(k == 0 ? 0.7 : 0.1, 1), lasts[k] = scale * r.scale(0.3, 3);
		inTurn(0, [&](int turn) { return level[turn % count]; }, [&](int turn) { return lasts[turn % count]; });
	}

	// Two levels, held for times that have no rhythm.
	void drawBursts() {
		float up = r.scale(50, 1500), down = r.scale(30, 600), high = r.between(0.6, 1), low = high * r.between(0.1, 0.7);
		inTurn(0, [&](int turn) { return turn % 2 ? low : high; }, [&](int turn) { return 5 - (turn % 2 ? down : up) * std::log(r.between(0.01, 1)); });
	}

	void drawStepsAndCheckpoints() {
		swing(r.scale(0.15, 3), anyDuty());
		int period = r.between(800, 4000), pause = r.between(0.08, 0.35) * period;
		float low = r.between(0.05, 0.45);
		fill([&](int t) { return t % period > period - pause ? low : power[t]; });
	}

	// It reads its input, ramps up, and then works.
	void drawSetup() {
		swing(r.scale(0.3, 12), r.between(0.75, 0.99));
		int from = r.scale(100, 1500);
		float rate = r.scale(3e-4, 0.05), first = r.between(0.05, 0.4);
		fill([&](int t) { return min(power[t], first + rate * max(t - from, 0)); });
	}

	void drawWave() {
		float period = r.scale(200, 4000), depth = r.between(0.05, 0.35), middle = r.between(0.4, 0.8);
		fill([&](int t) { return middle + depth * std::sin(6.283f * t / period); });
	}
};
