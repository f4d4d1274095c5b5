// Filling nodes by priority and then by equal parts of their ranges. The sharing and the ideal both do that.
#pragma once

#include "workload.h"

class Water {
  public:
	const PerNode weights, ones{1};
	PerNode tiers;
	PerNode most{1}; // what a circuit lets each node have
	float budget;

	explicit Water(const Machine &m) : weights(m.weights()), budget(m.budget), m(m), padded(m.padded()) {}

	void followJobs(const Workload &workload) {
		for (int i = 0; i < m.count(); i++) {
			tiers[i] = workload.tier(m.nodes[i].slot);
			for (int t = 0; t < 3; t++)
				weightsIn[t][i] = t == tiers[i] ? weights[i] : 0;
		}
	}

	// followLimits reports whether any has changed.
	bool followLimits(int tick) {
		float wasBudget = budget, wasMost = most[0];
		budget = m.budgetAt(tick);
		std::fill_n(most.begin(), m.circuit.nodes, m.circuit.during.has(tick) ? m.circuit.level : 1);
		return budget != wasBudget || most[0] != wasMost;
	}

	struct Level {
		int tier = 0;	  // the one that is being filled, or 3 if all are full
		float depth = 0;  // in it
		float rising = 0; // the weights of the nodes that rise with the depth
		float left = 0;	  // the watts that the tiers before it have left
	};

	// find returns the level at which nodes that rise at their own rates take some watts. It starts to look from a guess.
	Level find(const PerNode &wants, const PerNode &rates, float watts, float guess) const {
		for (int tier = 0; tier < 3; tier++) {
			float sum = 0;
			for (int i = 0; i < padded; i++)
				sum += weightsIn[tier][i] * wants[i];
			if (sum > watts) {
				Level level = fill(weightsIn[tier], wants, rates, watts, guess);
				level.tier = tier;
				return level;
			}
			watts -= sum;
		}
		return {3, guess, 0, watts};
	}

	// fill is find within one tier, by Newton's method.
	Level fill(const PerNode &among, const PerNode &wants, const PerNode &rates, float watts, float depth) const {
		float rising = 0;
		for (int round = 0; round < 40; round++) {
			float taken = 0;
			rising = 0;
			for (int i = 0; i < padded; i++) {
				float has = depth * rates[i];
				taken += among[i] * min(has, wants[i]);
				rising += has < wants[i] ? among[i] * rates[i] : 0.f;
			}
			float step = rising < 1e-6f ? -depth : (watts - taken) / rising;
			depth = max(depth + step, 0.f);
			if (abs(step) < 5e-5f)
				break;
		}
		return {0, depth, rising, watts};
	}

	// solve finds the ideal of docs/dev/audit.md. depth is kept from call to call, as a guess.
	void solve(const PerNode &demands, float watts, PerNode &ideal, float &depth) const {
		for (int i = 0; i < padded; i++)
			ideal[i] = min(demands[i], most[i]);
		Level level = find(ideal, ones, watts, depth);
		float tier = level.tier, filled = depth = level.depth;
		for (int i = 0; i < padded; i++)
			ideal[i] = min(ideal[i], tiers[i] < tier ? 1.f : tiers[i] == tier ? filled : 0.f);
	}

  private:
	const Machine &m;
	int padded;
	PerNode weightsIn[3];
};
