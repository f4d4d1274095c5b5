// How wants become settings: a model of the roots, the managers and the devices, with no messages and no delay of their own.
#pragma once

#include "water.h"

// Ring keeps something for each of the last ticks.
template <class T> class Ring {
  public:
	Ring(int ticks, const T &before) : items(2 << std::ilogb(ticks), before) {}
	T &operator[](int tick) { return items[tick & (items.size() - 1)]; }

  private:
	vector<T> items;
};

// Powers is a Value for each node.
struct Powers {
	PerNode is;
	PerNodeOf<int> ids;
};

// Sharing turns wants into shares.
class Sharing {
  public:
	Powers wants{1}, extras, shares;
	PerNode peaks;
	bool few = false, tight = false; // as Scarce and Tight in estimate.Supply

	Sharing(const Machine &m, Tape &tape, const Water &water) : m(m), tape(tape), water(water), ranges(m.ranges()) {}

	void pour() {
		for (int i = 0; i < m.count(); i++) {
			rates[i] = 1 + extras.is[i];
			shares.is[i] = min({wants.is[i], rates[i], water.most[i]});
			shares.ids[i] = shares.is[i] == wants.is[i] ? wants.ids[i] : shares.is[i] == rates[i] ? extras.ids[i] : 0;
		}
		Water::Level level = water.find(shares.is, rates, water.budget, depth);
		judgeScarcity(level);
		if (level.tier == 3)
			spreadSpare(level.left);
		else
			cutToLevel(level);
	}

  private:
	const Machine &m;
	Tape &tape;
	const Water &water;
	float ranges, depth = 0.5f;
	PerNode rates{1};

	// judgeScarcity follows allocate/scarce.go. It takes the slope a little above the level, past the nodes that lack only a margin.
	void judgeScarcity(const Water::Level &level) {
		constexpr float knot = 1.f / 32;
		float from = min(level.depth + 2 * knot, 1 - knot), rising = 0, farShort = 0, toPeaks = 0;
		for (int i = 0, end = m.padded(); i < end; i++) {
			float weight = water.weights[i], beyond = shares.is[i] - from;
			rising += (water.tiers[i] == level.tier) * weight * clamp(beyond / knot, 0, 1);
			farShort += weight * (water.tiers[i] == level.tier ? max(beyond, 0.f) : water.tiers[i] > level.tier ? shares.is[i] : 0);
			toPeaks += weight * max(peaks[i] - shares.is[i], 0.f);
		}
		few = level.tier == 3 ? few && level.left < toPeaks : (few || farShort > 0) && rising < (m.mixed ? 0.2f : 0.1f) * ranges;
		tight = water.budget < 0.008f * m.lap() * m.lowest * ranges;
	}

	// A tier that gets nothing does not change with the wants above it. But if those lack only a little, training should see that it could.
	int hopeOfNextTier(const Water::Level &level) {
		float lacking = -level.left, next = 0;
		for (int i = 0; i < m.count(); i++)
			lacking += (water.tiers[i] == level.tier) * water.weights[i] * shares.is[i], next += (water.tiers[i] > level.tier) * water.weights[i];
		if (next == 0 || lacking > 0.02f * ranges)
			return 0;
		int id = tape.reserve();
		for (int i = 0; i < m.count(); i++)
			if (water.tiers[i] <= level.tier)
				tape.link(id, shares.ids[i], -0.5f * water.weights[i] / max(next, 0.01f * ranges));
		return id;
	}

	void cutToLevel(const Water::Level &level) {
		if (level.depth < depth || level.depth > depth + 0.003f) // the root leaves a little unused, and so moves less
			depth = max(level.depth - 0.001f, 0.f);
		int hopeId = hopeOfNextTier(level), levelId = tape.reserve();
		float rising = max(level.rising, 0.01f * ranges);
		auto rises = [&](int i) { return water.tiers[i] == level.tier && level.depth * rates[i] < shares.is[i]; };
		for (int i = 0; i < m.count(); i++) {
			if (rises(i) && extras.ids[i] != 0)
				tape.link(levelId, extras.ids[i], -water.weights[i] * level.depth / rising);
			else if (!rises(i) && water.tiers[i] <= level.tier)
				tape.link(levelId, shares.ids[i], -water.weights[i] / rising);
		}
		for (int i = 0; i < m.count(); i++) {
			if (water.tiers[i] > level.tier) {
				shares.is[i] = 0, shares.ids[i] = hopeId;
			} else if (rises(i)) {
				shares.is[i] = depth * rates[i];
				shares.ids[i] = extras.ids[i] == 0 ? levelId : tape.make(0, {{levelId, rates[i]}, {extras.ids[i], level.depth}}).id;
			}
		}
	}

	// Spare watts go out in coarse steps: up to the peaks, and then to the highest settings.
	void spreadSpare(float spare) {
		PerNode ceiling;
		float toPeaks = 0;
		for (int i = 0; i < m.count(); i++) {
			ceiling[i] = clamp(peaks[i], shares.is[i], water.most[i]);
			toPeaks += water.weights[i] * (ceiling[i] - shares.is[i]);
		}
		if (toPeaks < spare) {
			for (int i = 0; i < m.count(); i++)
				if (ceiling[i] != shares.is[i])
					shares.is[i] = ceiling[i], shares.ids[i] = 0;
			spare -= toPeaks, ceiling = water.most;
		}
		auto shareAt = [&](float level, int i) { return min(shares.is[i] + int(level * 6 + (i * 37 & 63) / 64.f) / 6.f, ceiling[i]); };
		float low = 0, high = 1;
		for (int round = 0; round < 8; round++) {
			float level = (low + high) / 2, taken = 0;
			for (int i = 0, end = m.padded(); i < end; i++)
				taken += water.weights[i] * (shareAt(level, i) - shares.is[i]);
			(taken > spare ? high : low) = level;
		}
		for (int i = 0; i < m.count(); i++)
			shares.is[i] = shareAt(low, i);
	}
};

// Devices takes shares to the nodes. A raise needs watts that nobody holds, and a cut frees them only once it has landed and settled.
class Devices {
  public:
	Ring<Powers> offers, bounds;
	Ring<PerNode> settings, believed; // the second is the bounds by the data sheet, which a device may beat
	PerNode held;
	PerNodeOf<int> freed; // whether each node has just acknowledged a cut
	double writes = 0;

	Devices(const Machine &m, Tape &tape, const Water &water, float first)
		: offers(m.device.lap() + 2, {first}), bounds(m.device.lap() + 2, {first}), settings(m.device.lap() + 2, first), believed(m.device.lap() + 2, first),
		  held(first), m(m), d(m.device), tape(tape), water(water), padded(m.padded()), ranges(m.ranges()), asked(first) {
		for (int i = 0; i < m.count(); i++)
			members[m.nodes[i].enclave % poolCount].push_back(i), weightsIn[m.nodes[i].enclave % poolCount][i] = water.weights[i];
	}

	void step(int tick, const Powers &shares) {
		offer(tick, shares);
		write(tick);
		findBounds(tick);
		findHeld(tick);
	}

  private:
	const Machine &m;
	const Device &d;
	Tape &tape;
	const Water &water;
	int padded;
	float ranges;
	PerNode asked, flying{-1}, waiting{-1}; // the newest write, the one under way and the one after it; negative for none
	PerNodeOf<int> lands;
	vector<int> members[poolCount];
	PerNode weightsIn[poolCount], lacks;
	PerNodeOf<int> heldIds;

	// findHighestOffer gives the places on the tape of the highest offers in some ticks. Of equal ones it takes the oldest.
	void findHighestOffer(int from, int to, PerNodeOf<int> &ids) {
		alignas(64) float highest[mostNodes];
		std::fill_n(highest, padded, -1);
		for (int tick = from; tick <= to; tick++) {
			const Powers &offer = offers[tick];
#pragma GCC ivdep
			for (int i = 0, end = padded; i < end; i++) {
				ids[i] += (offer.is[i] > highest[i] + 1e-6f) * (offer.ids[i] - ids[i]);
				highest[i] = max(highest[i], offer.is[i]);
			}
		}
	}

	// In each enclave, room goes to the nodes that lack most, until they lack as little as the others.
	// An enclave that holds more than its nodes' shares raises none of them, even within what that node holds.
	void offer(int tick, const Powers &shares) {
		Powers &offer = offers[tick];
		std::copy_n(shares.is.begin(), padded, offer.is.begin());
		std::copy_n(shares.ids.begin(), padded, offer.ids.begin());
		if (d.write + d.settle == 0)
			return;
		findHighestOffer(tick - d.write - d.settle, tick - 1, heldIds);
		for (int i = 0; i < padded; i++)
			lacks[i] = max(shares.is[i] - held[i], 0.f);
		Value needs[poolCount], granted = shareRoom(shares, needs);
		const Powers &before = offers[tick - 1];
		for (int e = 0; e < poolCount; e++) {
			float slack = 5e-4f * sum(weightsIn[e], water.ones);
			bool barred = needs[e].is < -slack;
			Value left = barred || granted.is == 0 ? Value{1} : evenLack(e, shares, {needs[e].is + slack, needs[e].id}, granted);
			for (size_t k = 0; left.is > 0 && k < members[e].size(); k++) {
				int i = members[e][k];
				float keeps = barred ? before.is[i] : held[i];
				if (lacks[i] > left.is)
					offer.is[i] -= left.is, offer.ids[i] = tape.make(0, {{shares.ids[i], 1}, {left.id, -1}}).id;
				else if (shares.is[i] > keeps)
					offer.is[i] = keeps, offer.ids[i] = shares.is[i] - keeps < 0.005f ? shares.ids[i] : barred ? before.ids[i] : heldIds[i];
			}
		}
	}

	// shareRoom plays the root. It fills in what each enclave needs on top of what it holds, and returns the part of that for which there is room.
	Value shareRoom(const Powers &shares, Value *needs) {
		Value room{water.budget - sum(water.weights, held), tape.reserve()}, needed{1e-9f, tape.reserve()};
		for (int e = 0; e < poolCount; e++) {
			needs[e] = {sum(weightsIn[e], shares.is) - sum(weightsIn[e], held), tape.reserve()};
			for (int i : members[e]) {
				tape.link(needs[e].id, shares.ids[i], water.weights[i]);
				tape.link(needs[e].id, heldIds[i], -water.weights[i]);
				tape.link(room.id, heldIds[i], -water.weights[i]);
			}
			if (needs[e].is > 0)
				needed.is += needs[e].is, tape.link(needed.id, needs[e].id, 1);
		}
		float part = clamp((room.is + 1e-4f * ranges) / needed.is, 0, 1), least = max(needed.is, 0.002f * ranges);
		return part == 0 || part == 1 ? Value{part} : tape.make(part, {{room.id, 1 / least}, {needed.id, -part / least}});
	}

	// evenLack returns what an enclave's nodes still lack, once they have shared the part of its need that was granted.
	Value evenLack(int e, const Powers &shares, Value need, Value granted) {
		float unmet = sum(weightsIn[e], lacks) - granted.is * need.is;
		if (unmet <= 0)
			return {};
		Water::Level level = water.fill(weightsIn[e], lacks, water.ones, unmet, 0);
		float slope = 1 / max(level.rising, 1e-3f);
		Value left = tape.make(level.depth, {{need.id, -granted.is * slope}, {granted.id, -need.is * slope}});
		for (int i : members[e])
			if (lacks[i] > left.is) {
				tape.link(left.id, shares.ids[i], water.weights[i] * slope);
				tape.link(left.id, heldIds[i], -water.weights[i] * slope);
			}
		return left;
	}

	float sum(const PerNode &weights, const PerNode &x) const {
		float total = 0;
		for (int i = 0; i < padded; i++)
			total += weights[i] * x[i];
		return total;
	}

	// Writes go one at a time, and a newer one replaces one that waits.
	void write(int tick) {
		const PerNode &offer = offers[tick].is, &before = settings[tick - 1];
		PerNode &setting = settings[tick];
		float landed = 0;
		for (int i = 0; i < padded; i++) {
			bool differs = abs(offer[i] - asked[i]) > 2e-4f;
			setting[i] = before[i], waiting[i] = differs ? offer[i] : waiting[i], asked[i] = differs ? offer[i] : asked[i];
		}
		for (int twice = 0; twice < 2; twice++) // a write that takes no time lands in the tick in which it begins
#pragma GCC ivdep
			for (int i = 0, end = padded, due = tick + d.write; i < end; i++) {
				float under = flying[i], next = waiting[i], was = setting[i];
				bool ends = (under >= 0) & (lands[i] <= tick), free = ends | (under < 0);
				landed += ends * water.weights[i];
				setting[i] = ends ? under : was, flying[i] = free ? next : under, waiting[i] = free ? -1.f : next;
				lands[i] += free * (due - lands[i]);
			}
		writes += landed;
	}

	void findHighestSetting(int from, int to, PerNode &highest) {
		for (int tick = from; tick <= to; tick++) {
			const PerNode &setting = settings[tick];
#pragma GCC ivdep
			for (int i = 0, end = padded; i < end; i++)
				highest[i] = max(highest[i], setting[i]);
		}
	}

	void findBounds(int tick) {
		Powers &bound = bounds[tick];
		std::fill_n(bound.is.begin(), padded, 0);
		findHighestSetting(tick - d.obeys, tick, bound.is);
		findHighestOffer(tick - d.write - d.obeys, tick - d.write, bound.ids);
		std::copy_n(bound.is.begin(), padded, believed[tick].begin());
		findHighestSetting(tick - d.settle, tick - d.obeys - 1, believed[tick]);
	}

	void findHeld(int tick) {
		PerNode holds;
		for (int i = 0; i < padded; i++)
			holds[i] = max(flying[i], asked[i]);
		findHighestSetting(tick - d.settle - d.answers + 1, tick, holds);
		for (int i = 0; i < padded; i++)
			freed[i] = holds[i] < held[i] - 2e-4f, held[i] = holds[i];
	}
};
