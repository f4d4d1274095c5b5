// What the estimator reads, and the summaries of it that it shows to its networks. No gradient passes through those.
// All is named as in internal/policy/estimate. Times are in milliseconds.
#pragma once

#include "machine.h"
#include "tape.h"

namespace estimate {

// Timing is `device` in device.go.
struct Timing {
	const Class *kind;
	int hurried, calm, probeEnds, restBegins, round;
	float write, settle, sample, window, lap;
	float traits[6], lowest;
	int beat;

	explicit Timing(const Machine &m) : kind(m.kind) {
		const Device &d = m.device;
		hurried = (d.sample + 4) / 5 * kind->tick, calm = (3 * d.sample + 4) / 5 * kind->tick;
		write = m.secondsOf(d.write), settle = m.secondsOf(d.settle), sample = m.secondsOf(d.sample), window = m.secondsOf(d.window), lap = m.lap();
		restBegins = kind->cycle - (kind->slow ? 3000 : (2 * d.write + d.settle) * kind->tick * 9 / 8 + 160);
		probeEnds = min((d.write + d.settle + max(d.window + d.sample - d.settle, d.write) + 1) * kind->tick, restBegins);
		round = (d.lap() + d.write) * kind->tick + 300;
		float all[] = {write / lap, settle / lap, sample / lap, window / lap, squash(lap, 1), squash(m.lowest, 1)};
		std::copy_n(all, 6, traits);
		lowest = m.lowest, beat = max(d.lap() / 12 + 1, 2) * kind->tick;
	}

	float within(float seconds) const { return clamp(seconds, -kind->horizon, kind->horizon); }
};

enum Phase { probing, running, resting };

struct Reading {
	int at = 0;
	Value draw, bound, meanDraw, meanBound, pinned;
	float allPinned = 0, error = 0, doubt = 0, unsteady = 0, flag = 0;

	float margin() const { return 2 * error + 0.003f; }
};

struct Stand {
	float level = 0;
	int since = 0;

	void note(int now, float draw, float within) {
		if (abs(draw - level) > within)
			*this = {draw, now};
	}
};

struct Gain {
	float before = 0, highest = 0;
};

struct Rhythm {
	static constexpr float dipDepth = 0.1f;
	bool dipping = false;
	int dips = 0, began = 0, ended = 0, pinned = 0;
	float high = 0, low = 0, period = 0, length = 0, even = 0;

	bool regular(int now) const { return dips > 2 && even > 0.7f && seconds(now - began) < 3 * period; }

	void listen(int now, const Timing &d, float draw, float pinnedPart, float since) {
		int at = now - int(std::round((d.window + d.sample) * 500));
		if (!dipping) {
			high = max(draw, toward(high, draw, pinnedPart > 0.8f ? 1 : squash(since, 4 * d.lap + 2)));
			if (draw > high - dipDepth)
				return;
			if (++dips > 1) {
				float last = seconds(at - began), miss = abs(last - period) / last;
				even = toward(even, 1 - min(miss, 1.f), 0.5f);
				period = toward(period, last, miss >= 0.2f ? 1 : 0.35f);
			}
			dipping = true, began = at, low = draw, pinned = 0;
			return;
		}
		low = min(low, draw);
		if (pinnedPart < 0.75f)
			pinned = 0;
		else if (pinned == 0)
			pinned = at;
		if (draw < low + dipDepth)
			return;
		dipping = false, high = draw;
		ended = pinned == 0 ? at : max(pinned, at - int(std::round(2000 * d.lap)));
		length = toward(length, seconds(ended - began), length == 0 ? 1 : 0.5f);
	}

	std::array<float, 3> foretell(int now, const Timing &d) const {
		float since = seconds(now - began), freed = since + d.write + d.settle, phase = 0, inside = 0, turn = 0;
		if (period > 0 && since < 3 * period) {
			float x = std::fmod(freed, period), dip = length - d.write;
			inside = x < dip ? -min(x, dip - x) : min(x - dip, period - x);
		}
		if (dipping)
			phase = -since, turn = length > 0 ? freed + d.write - length : 0;
		else if (dips > 0)
			phase = seconds(now - ended), turn = period > 0 ? period - freed : 0;
		return {squash(d.within(phase), 2 * d.lap), squash(d.within(inside), d.sample), squash(d.within(turn), 2 * d.sample)};
	}
};

struct Past {
	float crests[2] = {}, trough = 0, unrest = 0, pinned[2] = {}, free = 0, held = 0, mean = 0, bound = 0, followed = 0, pushed = 0, sincePinned = 0, top = 0;
	float shown[16] = {};

	void begin(float level) { *this = {{level, level}, level, 0, {}, level, level, level, level}; }

	void note(const Timing &d, const Reading &r, const Reading &before, float want, float since) {
		float draw = r.draw.is, soon = squash(since, 2 * d.lap + 0.5f), late = squash(since, 4 * d.lap + 8), both = (1 - r.pinned.is) * (1 - before.pinned.is);
		float push = both * squash(r.bound.is - before.bound.is, 0.03f), moved = draw - before.draw.is;
		crests[0] = max(draw, toward(crests[0], draw, soon)), crests[1] = max(draw, toward(crests[1], draw, late));
		trough = min(draw, toward(trough, draw, soon));
		unrest = toward(unrest, both * abs(moved), soon);
		pinned[0] = toward(pinned[0], r.allPinned, soon), pinned[1] = toward(pinned[1], r.allPinned, late);
		free = toward(draw, free, r.pinned.is), held = toward(held, r.bound.is, r.pinned.is), sincePinned = (1 - r.pinned.is) * (sincePinned + since);
		mean = toward(mean, r.meanDraw.is, soon), bound = toward(bound, r.meanBound.is, soon);
		followed = (1 - late) * followed + push * squash(moved, 0.03f), pushed = (1 - late) * pushed + push * push;
		top = max(top, draw);
		float all[16] = {squash(crests[0] - draw, 0.05f), squash(crests[1] - draw, 0.1f), squash(draw - trough, 0.05f), squash(unrest, 0.03f), pinned[0], pinned[1],
						 squash(free - draw, 0.05f), squash(held - r.bound.is, 0.05f), squash(d.within(sincePinned), 2 * d.lap + 1), squash(draw - mean, 0.03f), squash(crests[0] - want, 0.03f),
						 squash(crests[1] - want, 0.05f), squash(r.bound.is - bound, 0.03f), followed / (pushed + 0.5f), squash(top - draw, 0.15f), squash(bound - mean, 0.05f)};
		std::copy_n(all, 16, shown);
	}
};

struct Echo {
	static constexpr int length = 160;
	float draws[length] = {}, misses[length] = {}; // the newest first
	int count = 0, at = 0;
	float crest = 0, shown[16] = {}, coming = 0;

	void listen(int now, const Timing &d, float draw, float pinned) {
		if (count == 0)
			at = now - d.beat;
		at = max(at, now - length * d.beat);
		float x = toward(draw, crest = max(crest, draw), 0.5f * pinned * pinned);
		for (; at + d.beat <= now; at += d.beat) {
			float next = at + 2 * d.beat <= now && count > 0 ? draws[0] : x;
			std::copy_backward(draws, draws + length - 1, draws + length);
			draws[0] = next, count++;
			for (int lag = 1, end = min(count, length); lag < end; lag++)
				misses[lag] += (abs(next - draws[lag]) - misses[lag]) / min<float>(count - lag, lag + 30);
			crest = toward(crest, draw, 1.f / length);
		}
		int period = 0;
		float sum = 0, best = 1;
		for (int lag = 1; lag < min(count, length); lag++) {
			sum += misses[lag];
			float miss = (misses[lag] + 0.01f) / (sum / lag + 0.01f) + 0.001f * lag + 2.f / (count - lag);
			if (miss < best)
				best = miss, period = lag;
		}
		auto ahead = [&](int beats) { return period == 0 ? x : draws[(period - beats % period) % period]; };
		float lap = d.lap * 1000 / d.beat;
		coming = 0;
		for (int beats = lap * 0.4f; beats <= lap * 1.01f + 1; beats++)
			coming = max(coming, ahead(beats));
		for (int k = 0; k < 6; k++)
			shown[k] = squash(ahead(0.25f * (k + 1) * lap + 0.51f) - x, 0.1f) * (1 - best);
		for (int k = 0; k < 5; k++)
			shown[6 + k] = squash(draws[min(2 << k, min(count, length) - 1)] - x, 0.1f);
		shown[11] = 1 - best, shown[12] = squash(period, 3 * lap), shown[13] = squash(coming - draw, 0.1f), shown[14] = squash(misses[3], 0.02f), shown[15] = squash(crest - draw, 0.1f);
	}
};

} // namespace estimate
