// How wants become settings: a model of the roots, the managers and the devices, as one pool with no delay of its own.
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
	bool scarce = false; // few nodes would get more if watts were freed

	Sharing(const Machine &m, Tape &tape, const Water &water) : m(m), tape(tape), water(water), ranges(m.ranges()) {}

	void pour() {
		for (int i = 0; i < m.count(); i++) {
			rates[i] = 1 + extras.is[i];
			shares.is[i] = min({wants.is[i], rates[i], water.most[i]});
			shares.ids[i] = shares.is[i] == wants.is[i] ? wants.ids[i] : shares.is[i] == rates[i] ? extras.ids[i] : 0;
		}
		Water::Level level = water.find(shares.is, rates, water.budget, depth);
		scarce = isTight() || (level.tier < 3 && level.rising <= (m.mixed ? 0.2f : 0.1f) * ranges);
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

	bool isTight() const { return water.budget < 0.008f * m.lap() * m.lowest * ranges; }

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
		  held(first), m(m), d(m.device), tape(tape), water(water), padded(m.padded()), ranges(m.ranges()), asked(first) {}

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

	// Room goes to the nodes that lack most, until they lack as little as the others.
	void offer(int tick, const Powers &shares) {
		Powers &offer = offers[tick];
		std::copy_n(shares.is.begin(), padded, offer.is.begin());
		std::copy_n(shares.ids.begin(), padded, offer.ids.begin());
		if (d.write + d.settle == 0)
			return;
		PerNode lacks;
		float room = water.budget, lacking = 0, left = 0;
		for (int i = 0; i < padded; i++) {
			lacks[i] = max(shares.is[i] - held[i], 0.f);
			room -= water.weights[i] * held[i], lacking += water.weights[i] * lacks[i], left = max(left, lacks[i]);
		}
		if (lacking <= room + 1e-4f * ranges)
			return;
		PerNodeOf<int> heldIds;
		findHighestOffer(tick - d.write - d.settle, tick - 1, heldIds);
		int leftId = 0;
		if (room > 1e-4f * ranges) {
			Water::Level level = water.fill(water.weights, lacks, water.ones, lacking - room, 0);
			left = level.depth, leftId = tape.reserve();
			for (int i = 0; i < m.count(); i++)
				tape.link(leftId, lacks[i] > left ? shares.ids[i] : heldIds[i], water.weights[i] / max(level.rising, 0.02f * ranges));
		}
		for (int i = 0; i < m.count(); i++) {
			if (lacks[i] > left)
				offer.is[i] -= left, offer.ids[i] = tape.make(0, {{shares.ids[i], 1}, {leftId, -1}}).id;
			else if (lacks[i] > 0)
				offer.is[i] = held[i], offer.ids[i] = lacks[i] > 0.005f ? heldIds[i] : shares.ids[i];
		}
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
