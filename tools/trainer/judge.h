// The loss: the auditor's two scores, and penalties for coming near a break of `reuse`. docs/dev/audit.md has their rules.
#pragma once

#include "sharing.h"

constexpr float besideWork = 0.2f; // misplaced watts matter less where work is scored too

struct Scores {
	double misplaced = 0, workLost = 0;						  // in percent
	double starts = 0, waited = 0, slowStarts = 0;			  // jobs that started late, their seconds of start_ms, and those with over 2.5 laps
	double writes = 0, runs = 0;							  // for each node and second
	double owedToMachine = 0, owedToJob = 0, lastingDebt = 0; // 1 if that rule of reuse broke

	bool broke() const { return owedToMachine + owedToJob + lastingDebt > 0; }
};

class Judge {
  public:
	// stake is how much misplaced_pct grows if one node's range is misplaced for a second.
	const float stake;

	Judge(const Machine &m, Tape &tape, const Water &water, const Workload &workload)
		: stake(100 / (m.cap() * m.secondsOf(m.ticks))), m(m), tape(tape), water(water), workload(workload), padded(m.padded()), cap(m.cap()),
		  allowance(0.005f + m.device.error + m.device.bias + 0.01f * m.lap() * (m.mixed ? 0.5f : 1)), memory(10 + std::ceil(m.lap() * 10 - 0.01f)),
		  synchronous(m.hasSynchronousJobs()), ideals(memory, 0), lowered(memory, 0), owedToJobs(workload.jobs.size()), started(workload.jobs.size()) {}

	// sample compares the bounds with the ideal, in an instant that stands for some hundredths of a second.
	void sample(int tick, const PerNode &bound, float hundredths) {
		water.solve(workload.demand, water.budget, ideal, idealDepth);
		float missed = 0, due = 0, lowest = m.lowest;
		for (int i = 0; i < padded; i++) {
			missed += water.weights[i] * max(ideal[i] - bound[i], 0.f), due += water.weights[i] * (ideal[i] + lowest);
			lacked[i] += hundredths * clamp((ideal[i] - bound[i]) * 500, 0, 1);
			leastUnhindered[i] = min(leastUnhindered[i], workload.unhindered[i]);
		}
		if (tick >= m.zero)
			misplaced += missed, idealEnergy += due;
		timeStarts(tick, bound, hundredths);
		judgeJobsWhole(ideal);
		for (int i = 0; i < padded; i++)
			leastIdeal[i] = min(leastIdeal[i], ideal[i]);
	}

	// endTick charges for the tick's misplaced watts, and every tenth of a second notes what is owed.
	void endTick(int tick, const Powers &bounds, bool cycleEnds) {
		float price = (synchronous ? besideWork : 1) * stake / 100;
		for (int i = 0; i < m.count(); i++) {
			if (lacked[i] > 0 && tick >= m.zero)
				tape.charge(bounds.ids[i], -water.weights[i] * lacked[i] * price * m.slots[m.nodes[i].slot].care);
			tape.charge(bounds.ids[i], -water.weights[i] * hurried[i] * stake / 100);
			lacked[i] = hurried[i] = 0;
		}
		if ((tick + 1) * m.kind->tick % 100 == 0)
			noteDebts(tick, bounds, cycleEnds);
	}

	Scores finish() {
		Scores &s = scores;
		s.misplaced = 100 * misplaced / idealEnergy;
		s.workLost = synchronous ? chargeForWork() : 0;
		float price = m.kind->price.reuse;
		s.owedToMachine = chargeForDebts(owed, price * 300 * allowance, m.kind->slow ? 0.6f : 0.8f);
		for (const vector<Value> &debts : owedToJobs)
			if (chargeForDebts(debts, price * 12, 0.65f))
				s.owedToJob = 1;
		s.lastingDebt = !synchronous && chargeForLastingDebts(price * (m.kind->slow ? 15 : 2));
		return s;
	}

  private:
	const Machine &m;
	Tape &tape;
	const Water &water;
	const Workload &workload;
	int padded;
	float cap, allowance;
	int memory; // in tenths of a second
	bool synchronous;

	double misplaced = 0, idealEnergy = 0;
	PerNode ideal, lacked, hurried;
	float idealDepth = 0.5f, loweredDepth = 0.5f;
	PerNode leastIdeal{9}, leastUnhindered{9}; // in this tenth of a second
	Ring<PerNode> ideals, lowered;			   // those of the last tenths

	// Each has a value for each tenth of a second. The first two are in units of their allowances, and the third is a part of the cap.
	vector<Value> owed;
	vector<vector<Value>> owedToJobs;
	vector<Value> lasting;
	vector<char> rested; // whether that is when the policy is to pay a lasting debt

	Scores scores;
	vector<char> started; // by job

	// timeStarts charges extra for what a new job lacks until it has nearly all its ideal, and the more the longer that takes.
	// On a slow device, a leap for a job that came with no notice holds watts for so long that it may break reuse.
	void timeStarts(int tick, const PerNode &bound, float hundredths) {
		for (size_t k = 0; k < m.slots.size(); k++) {
			const Progress *p = workload.running[k];
			if (!p || started[p->key - 1] || p->job->start <= m.zero * m.kind->hundredths())
				continue;
			const Slot &s = m.slots[k];
			float due = 0, drawn = 0, waited = (tick * m.kind->hundredths() - p->job->start) / 100.f, laps = waited / (m.lap() + 0.1f);
			for (int i = s.first; i < s.end; i++)
				due += ideal[i], drawn += min(workload.demand[i], bound[i]);
			if (drawn >= 0.95f * due) {
				started[p->key - 1] = true;
				scores.starts++, scores.waited += waited, scores.slowStarts += laps > 2.5f;
				continue;
			}
			for (int i = s.first; i < s.end; i++)
				hurried[i] += hundredths * min(0.3f * laps * (1 + laps), 5.f) * (p->job->announced || !m.kind->slow ? 1 : 0.3f) * (ideal[i] > bound[i]);
		}
	}

	void judgeJobsWhole(PerNode &x) const {
		for (size_t k = 0; synchronous && k < m.slots.size(); k++) {
			const Slot &s = m.slots[k];
			float sum = 0;
			for (int i = s.first; workload.isSynchronous(k) && i < s.end; i++)
				sum += x[i];
			if (workload.isSynchronous(k))
				std::fill(&x[s.first], &x[s.end], sum / s.size());
		}
	}

	void noteDebts(int tick, const Powers &bounds, bool cycleEnds) {
		int tenth = owed.size();
		PerNode demand = workload.unhindered, has = bounds.is, &low = lowered[tenth];
		if (m.circuit.during.has(tick)) // a job is owed only what keeps pace with its nodes that are held back
			for (int i = 0; i < m.slots[m.nodes[m.circuit.nodes - 1].slot].end; i++)
				demand[i] = min(demand[i], m.circuit.level);
		water.solve(demand, max(water.budget - allowance * cap, 0.f), low, loweredDepth);
		for (int i = 0; i < padded; i++)
			ideals[tenth][i] = leastIdeal[i], low[i] = leastUnhindered[i] = min(low[i], leastUnhindered[i]);
		for (int k = 1; k < memory; k++) {
			const PerNode &whole = ideals[tenth - k], &less = lowered[tenth - k];
#pragma GCC ivdep
			for (int i = 0, end = padded; i < end; i++)
				leastIdeal[i] = min(leastIdeal[i], whole[i]), leastUnhindered[i] = min(leastUnhindered[i], less[i]);
		}
		judgeJobsWhole(has), judgeJobsWhole(leastUnhindered);
		for (size_t k = 0; k < m.slots.size(); k++) {
			const Slot &s = m.slots[k];
			for (int i = s.first; !workload.isSynchronous(k) && i < s.end; i++)
				leastUnhindered[i] = min(leastUnhindered[i], leastIdeal[i]);
			float allowed = (!m.kind->slow || (m.mixed && k + 1 == m.slots.size()) ? 0.08f : 0.16f) * s.whole();
			if (workload.running[k])
				owedToJobs[workload.running[k]->key - 1].push_back(debt(s.first, s.end, leastUnhindered, has, bounds, allowed, 0.3f));
		}
		Value machine = debt(0, m.count(), leastIdeal, has, bounds, cap, 0.002f);
		owed.push_back(tape.make(machine.is / allowance, {{machine.id, 1 / allowance}}));
		Value unused = m.steady || m.lap() < 0.06f ? shortfall(bounds) : Value{};
		lasting.push_back(unused.is > machine.is ? unused : machine);
		rested.push_back(m.kind->slow || cycleEnds);
		leastIdeal = leastUnhindered = 9;
	}

	// debt returns what some nodes lack, as a part of a whole. It leaves a small one off the tape.
	Value debt(int first, int end, const PerNode &due, const PerNode &has, const Powers &bounds, float whole, float small) {
		Value x;
		for (int i = first; i < end; i++)
			x.is += water.weights[i] * max(due[i] - has[i], 0.f) / whole;
		if (x.is <= small)
			return x;
		x.id = tape.reserve();
		for (int i = first; i < end; i++)
			if (due[i] > has[i])
				tape.link(x.id, bounds.ids[i], -water.weights[i] / whole);
		return x;
	}

	Value shortfall(const Powers &bounds) {
		Value x{0, tape.reserve()};
		for (int i = 0; i < m.count(); i++) {
			x.is += water.weights[i] * (ideal[i] - min(workload.demand[i], bounds.is[i])) / cap;
			if (workload.demand[i] > bounds.is[i])
				tape.link(x.id, bounds.ids[i], -water.weights[i] / cap);
		}
		return x;
	}

	// dueWork plays the jobs again, each with its ideal divided to suit its nodes.
	vector<float> dueWork() const {
		Workload due(m);
		Water supply(m);
		PerNode gets;
		Usage ignored;
		float depth = 0.5f;
		for (int each = m.kind->hundredths(), at = 0; at < m.ticks * each; at++) {
			if (at % each == 0 && (supply.followLimits(at / each), due.turnOver(at) || at == 0))
				supply.followJobs(due);
			due.findDemand(at);
			supply.solve(due.demand, supply.budget, gets, depth);
			for (const Slot &s : m.slots) {
				float sum = 0, needs = 1e-9, idle = m.idle;
				for (int i = s.first; i < s.end; i++)
					sum += gets[i] - idle, needs += due.demand[i] - idle;
				for (int i = s.first; i < s.end; i++)
					gets[i] = idle + (due.demand[i] - idle) * sum / needs;
			}
			due.work(gets, ignored);
		}
		vector<float> done;
		for (const Progress &p : due.jobs)
			done.push_back(p.done);
		return done;
	}

	// chargeForWork returns work_lost_pct. A job that does more than its due earns nothing for that.
	float chargeForWork() {
		vector<float> due = dueWork(), nodes;
		for (const Slot &s : m.slots)
			nodes.insert(nodes.end(), s.jobs.size(), s.whole());
		float all = 0, lost = 0;
		for (size_t k = 0; k < due.size(); k++)
			all += due[k] * nodes[k], lost += max(due[k] - workload.jobs[k].done, 0.f) * nodes[k];
		all = max(all, 0.2f * m.ranges() * m.ticks * m.kind->hundredths()); // or one small job would outweigh many lessons
		for (size_t k = 0; k < due.size(); k++) {
			float behind = clamp(0.5f + (due[k] - workload.jobs[k].done) / (0.02f * due[k] + 1), 0, 1);
			for (int id : workload.jobs[k].workIds)
				tape.charge(id, -m.kind->price.work * 100 * nodes[k] / all * behind);
		}
		return 100 * lost / all;
	}

	// chargeForDebts pushes against debts that are near a part of their allowance for more than 5.5 s in 20. It reports whether they broke the rule.
	bool chargeForDebts(const vector<Value> &debts, float price, float near) {
		int count = debts.size();
		vector<float> nearly(count + 1), over(count + 1); // running counts of tenths, of which the first is smooth
		for (int t = 0; t < count; t++) {
			float y = debts[t].is / near;
			y *= y, y *= y;
			nearly[t + 1] = nearly[t] + y / (1 + y), over[t + 1] = over[t] + (debts[t].is > 1);
		}
		bool broke = false;
		for (int t = 0; count >= 100 && t < count; t++) {
			broke |= over[t + 1] - over[max(t - 199, 0)] >= 100;
			float longest = 0, y = debts[t].is / near;
			for (int from = t - 180; debts[t].id != 0 && from < t; from += 40)
				longest = max(longest, nearly[min(from + 200, count)] - nearly[max(from, 0)]);
			if (longest > 55)
				tape.charge(debts[t].id, price * min(longest - 55, 70.f) / 300 * y * y / (1 + y * y * y) / m.secondsOf(m.ticks));
		}
		return broke;
	}

	// chargeForLastingDebts pushes down the best rested moments of each 10 s, if the debt is never well under its limit.
	bool chargeForLastingDebts(float price) {
		float allowed = m.kind->slow ? 0.04f : 0.005f;
		bool broke = false;
		for (size_t from = 0; from + 100 <= lasting.size(); from += 10) {
			float lowest = 9, best = 9, lowestOfAll = 9;
			for (size_t t = from; t < from + 100; t++) {
				lowestOfAll = min(lowestOfAll, lasting[t].is);
				if (t >= from + 15) // which leaves some slack
					lowest = min(lowest, lasting[t].is), best = rested[t] ? min(best, lasting[t].is) : best;
			}
			broke |= lowestOfAll > allowed;
			float excess = lowest / allowed;
			vector<int> moments;
			for (size_t t = from + 15; excess > 0.6f && t < from + 100; t++)
				if (rested[t] && lasting[t].is < 1.15f * best)
					moments.push_back(lasting[t].id);
			for (int id : moments)
				tape.charge(id, price * min(excess - 0.6f, 0.5f) / std::sqrt(max(excess, 1.f)) / (allowed * m.secondsOf(m.ticks) * moments.size()));
		}
		return broke;
	}
};
