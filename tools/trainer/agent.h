// A node's sensor, and what its agent tells of it. It follows gauge.go, apart from broken sensors and devices that disobey.
#pragma once

#include "estimator.h"
#include "sharing.h"

// Past is what an agent's samples are taken from.
struct Past {
	const Machine &m;
	Tape &tape;
	Devices &devices;
	Ring<Usage> &usage;
	const Workload &workload;
};

class Agent {
  public:
	Agent(const Machine &m, int node, int reported) : node(node), reported(reported), deafUntil(m.deafUntil), gain(1 - m.device.bias), foundAtFloor(m.granted > 0) {}

	// restart keeps the gain, since the manager makes up for its loss.
	void restart(const Machine &m, int tick) { foundAtFloor = false, deafUntil = tick + m.device.window + m.device.settle + 1; }

	// observe takes a sample at the end of a tick. isShort says that the node has less than its manager thinks it wants.
	void observe(const Past &past, int tick, bool isShort, Random &random) {
		const Machine &m = past.m;
		const Device &d = m.device;
		if (tick < deafUntil && !foundAtFloor)
			return;
		Sample s = measure(past, tick);
		float reads = 1 + m.nodes[node].bias + d.error * random.between(-1, 1), let = max(s.highest, past.devices.held[node]) + m.lowest;
		float shown = (s.draw * reads - watt / 2) / let - d.error;
		gain = max(gain - m.secondsOf(d.sample) / 300 * d.bias, 1 - d.bias);
		// A bound that comes close to the draw teaches the gain. Only lagging devices, which may leave so little unused, gain by knowing that.
		float heed = m.kind->name == "lagging";
		if (shown > gain)
			gain = shown, gainId = past.tape.make(gain, {{past.devices.bounds[tick].ids[node], heed * min(s.following - s.draw / let, 0.f) / let}}).id;
		if (tick < deafUntil)
			return;
		s.draw *= reads / gain, s.counted *= reads / gain, s.throttled = d.flag && s.over > watt / 2;
		if (!isAtBound(s, d) && reaches(s, s.setting, d) && (s.throttled || !d.flag))
			s.bound = clamp(s.draw, s.setting, s.bound);
		s.atBound = isAtBound(s, d);
		newest = s, sampled = tick;
		since.count++, since.pinned += s.atBound, since.draw += s.counted, since.bound += s.bound, since.following += s.following;
		judgeNews(m, isShort);
	}

	// isDue reports whether the agent has news that it may send, or must renew its lease.
	bool isDue(const Machine &m, int tick) const {
		return (news && spent - m.secondsOf(tick) < 1.3f) || (tick - reported) * m.kind->tick >= (m.kind->slow ? 400 : 480);
	}

	// tell returns whether there is a reading that the manager lacks, and fills it in. A new manager lacks any.
	bool tell(const Past &past, int tick, int now, bool toNewManager, estimate::Reading &r) {
		const Machine &m = past.m;
		const Sample &s = newest;
		reported = tick;
		if (since.count == 0 && !(toNewManager && sampled >= 0))
			return false;
		r = read(past);
		r.at = now - (tick - sampled) * m.kind->tick;
		if (news)
			told = s.draw, alike = 1, spent = max(spent, m.secondsOf(tick)) + 0.17f;
		toldOf = s, news = false, since = {};
		return true;
	}

  private:
	static constexpr float watt = 1 / 1900.f;

	// A Sample's powers count from no watts at all.
	struct Sample {
		float draw = 0, counted = 0, bound = 0, setting = 0, unsteady = 0, highest = 0, over = -9, following = 0;
		bool throttled = false, atBound = false;
	};
	int node, reported, deafUntil, sampled = -1, gainId = 0;
	float gain, told = -9, alike = 1, spent = -9;
	bool foundAtFloor, news = false;
	Sample newest, toldOf;
	struct {
		float count = 0, pinned = 0, draw = 0, bound = 0, following = 0;
	} since;

	Sample measure(const Past &past, int tick) const {
		const Device &d = past.m.device;
		Sample s;
		float each = past.m.kind->hundredths(), lowest = 9;
		for (int k = 0, count = max(d.window, 1); k < count; k++) {
			const Usage &usage = past.usage[tick - k];
			float bound = past.devices.believed[tick - k][node];
			s.draw += usage.drawn[node] / (each * count), s.bound += bound / count, s.over = max(s.over, usage.over[node]);
			s.setting += (past.devices.settings[tick - k][node] + past.m.lowest) / count;
			lowest = min(lowest, bound), s.highest = max(s.highest, bound);
		}
		if (d.window == 0) {
			float demand = past.workload.demand[node], bound = past.devices.bounds[tick].is[node];
			s.draw = min(demand, bound), s.over = demand - bound;
		}
		for (int k = 0, count = d.counts ? d.sample : max(d.window, d.sample); k < count; k++) { // an energy counter covers the time between two windows
			s.counted += past.usage[tick - k].drawn[node] / (each * count);
			s.following += past.usage[tick - k].following[node] / (each * count);
		}
		s.unsteady = s.highest - lowest, s.draw += past.m.lowest, s.counted += past.m.lowest, s.bound += past.m.lowest;
		return s;
	}

	static bool reaches(const Sample &s, float limit, const Device &d) { return s.draw + watt >= (limit - s.unsteady / 12) * (1 - d.error); }

	static bool isAtBound(const Sample &s, const Device &d) {
		bool near = reaches(s, s.bound, d);
		return d.flag ? s.throttled && (near || s.unsteady == 0) : near;
	}

	void judgeNews(const Machine &m, bool isShort) {
		const Sample &s = newest;
		float tolerance = s.draw * m.device.error * (1 + 1 / alike) + 0.005f;
		bool freed = s.bound - toldOf.bound > tolerance / 3 && toldOf.atBound && !s.atBound;
		if (m.secondsOf(m.device.sample) >= 0.5f)
			news = true;
		else if (isShort && s.atBound && toldOf.atBound)
			told = s.draw, toldOf = s, alike = 1;
		else if (abs(s.draw - told) > tolerance || freed || (s.throttled && !toldOf.throttled))
			news = true;
		else
			told += (s.draw - told) / ++alike;
	}

	// read puts on the tape how the newest reading depends on the node's bounds, and on its job's speed.
	estimate::Reading read(const Past &past) const {
		const Machine &m = past.m;
		const Device &d = m.device;
		const Sample &s = newest;
		Tape &tape = past.tape;
		auto part = [&](float power) { return clamp(power - m.lowest, -0.1f, 1.1f); };
		estimate::Reading r;
		r.draw = {part(s.draw), tape.reserve()}, r.bound = {part(s.bound), tape.reserve()};
		tape.link(r.draw.id, gainId, -s.draw / gain);
		float each = m.kind->hundredths(), working = 0;
		for (int k = 0, count = max(d.window, 1); k < count; k++) {
			const Usage &usage = past.usage[sampled - k];
			int boundId = past.devices.bounds[sampled - k].ids[node];
			tape.link(r.bound.id, boundId, 1.f / count);
			tape.link(r.draw.id, boundId, usage.following[node] / (each * count));
			working += usage.working[node] / (each * count);
		}
		if (const Progress *p = past.workload.running[m.nodes[node].slot]; p && working > 0)
			tape.link(r.draw.id, p->speed.id, working * p->speed.is);

		r.meanDraw = r.draw, r.meanBound = r.bound, r.allPinned = s.atBound;
		if (since.count > 1 || (since.count == 1 && (d.window < d.sample || d.counts))) {
			r.meanDraw = tape.make(part(since.draw / since.count), {{r.bound.id, since.following / since.count}, {gainId, -s.draw / gain}});
			r.meanBound.is = part(since.bound / since.count), r.allPinned = since.pinned / since.count;
		}

		// Being pinned has no slope, so it takes that of a soft step.
		constexpr float soft = 0.003f;
		float heeded = m.kind->name == "middling" ? 1 : 0.7f, slope;
		sigmoid((d.flag ? s.over : s.draw - s.bound * (1 - d.error)) / soft, slope);
		slope *= heeded / soft;
		r.pinned = tape.make(s.atBound, {{r.bound.id, -slope}, {r.draw.id, d.flag ? 0 : slope}});
		r.error = s.draw * d.error, r.doubt = s.draw * (1 - gain / (1 + d.bias)), r.unsteady = s.unsteady, r.flag = d.flag;
		return r;
	}
};
