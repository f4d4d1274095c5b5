// What the nodes demand, and how synchronous jobs advance, by the rules of docs/dev/scenarios.md.
#pragma once

#include "machine.h"
#include "tape.h"

// Progress is a job that has started.
struct Progress {
	const Job *job = nullptr;
	int key = 0;		 // from 1, over the whole machine
	float barrier = 0;	 // the next, on the work clocks
	float done = 0;		 // the lowest work clock
	bool passed = false; // a barrier, since its speed was last put on the tape

	// The work between two barriers is that of the slowest nodes, so it depends on their bounds in all that time.
	struct Cause {
		int node, boundId;
		float slope;
	};
	vector<Cause> causes;
	vector<int> workIds; // of each stretch between barriers
	Value speed;		 // of the last, on the scale of a part of its work
};

// Usage sums up what the nodes did in one tick, over its hundredths.
struct Usage {
	PerNode drawn;
	PerNode following; // how much that changes with the bound
	PerNode working;   // the part of it that comes of working and not waiting, and so follows the job's speed
	PerNode over;	   // the most that the demand was above the bound; negative if it stayed under
};

class Workload {
  public:
	PerNode demand;
	PerNode unhindered; // what each node would demand if it did not wait
	vector<Progress> jobs;
	vector<Progress *> running; // by slot

	explicit Workload(const Machine &m) : running(m.slots.size()), m(m) {
		for (const Slot &s : m.slots)
			for (const Job &j : s.jobs)
				jobs.push_back({&j, int(jobs.size()) + 1, j.sync});
	}

	bool isSynchronous(int slot) const { return running[slot] && running[slot]->job->sync > 0; }
	int tier(int slot) const { return running[slot] ? running[slot]->job->tier : 1; }

	// turnOver starts and ends jobs, and reports whether there were any.
	bool turnOver(int hundredth) {
		bool changed = false;
		Progress *next = jobs.data();
		for (size_t k = 0; k < m.slots.size(); k++) {
			const Slot &s = m.slots[k];
			Progress *now = nullptr;
			for (const Job &j : s.jobs) {
				if (j.start <= hundredth && hundredth < j.end)
					now = next;
				next++;
			}
			if (now == running[k])
				continue;
			running[k] = now, changed = true;
			for (int i = s.first; now && i < s.end; i++)
				factor[i] = now->job->size[i - s.first], late[i] = now->job->late[i - s.first], clock[i] = could[i] = 0;
		}
		return changed;
	}

	// drawNoise renews each node's noise twice a second.
	void drawNoise(int tick, Random &random) {
		int each = m.kind->hundredths();
		for (size_t k = 0; k < m.slots.size(); k++) {
			const Slot &s = m.slots[k];
			const Job *j = running[k] ? running[k]->job : nullptr;
			for (int i = s.first; j && j->noise > 0 && i < s.end; i++)
				if ((tick * each + i * 137 / 10) % 50 < each)
					factor[i] = j->size[i - s.first] + j->noise * random.between(-1, 1);
		}
	}

	void findDemand(int hundredth) {
		for (size_t k = 0; k < m.slots.size(); k++)
			findDemand(m.slots[k], running[k], hundredth);
	}

	// work advances the work clocks by a hundredth of a second.
	void work(const PerNode &bound, Usage &usage) {
		for (size_t k = 0; k < m.slots.size(); k++)
			if (isSynchronous(k))
				work(m.slots[k], *running[k], bound, usage);
	}

	// record puts a tick's work on the tape.
	void record(Tape &tape, const PerNodeOf<int> &boundIds, int hundredth) {
		for (size_t k = 0; k < m.slots.size(); k++) {
			if (!isSynchronous(k))
				continue;
			const Slot &s = m.slots[k];
			Progress &p = *running[k];
			for (int i = s.first; i < s.end; i++) {
				if (gain[i] > 0)
					p.causes.push_back({i, boundIds[i], gain[i]});
				gain[i] = 0;
			}
			if (p.passed || hundredth >= p.job->end)
				recordStretch(tape, s, p);
		}
	}

  private:
	const Machine &m;
	PerNode factor, late, clock;
	PerNode could; // the work that each node could have done since the last barrier, had it not waited
	PerNode gain;  // how much that has changed with its bound, in this tick
	PerNode blame;

	void findDemand(const Slot &s, const Progress *p, int hundredth) {
		int first = s.first, end = s.end;
		float idle = m.idle, lowest = m.lowest;
		if (!p) {
			for (int i = first; i < end; i++)
				demand[i] = unhindered[i] = idle;
			return;
		}
		const float *__restrict power = p->job->power.data();
		float barrier = p->barrier, wait = p->job->wait, done = hundredth - p->job->start;
		if (p->job->sync == 0) {
			for (int i = first; i < end; i++)
				demand[i] = unhindered[i] = clamp(power[int(max(done - late[i], 0.f))] * factor[i] - lowest, idle, 1);
			return;
		}
		for (int i = first; i < end; i++) {
			unhindered[i] = clamp(power[int(max(min(clock[i], barrier - 0.01f) - late[i], 0.f))] * factor[i] - lowest, idle, 1);
			demand[i] = min(unhindered[i], clock[i] >= barrier ? wait : 1.f);
		}
	}

	// The loop has no branches and no pow, so that it runs on vectors. A curve is thus taken to be 1, 0.75 or 0.5.
	void work(const Slot &s, Progress &p, const PerNode &bound, Usage &usage) {
		int first = s.first, end = s.end;
		float lowest = 1e9, barrier = p.barrier, curve = p.job->curve, wait = p.job->wait, idle = m.idle;
		float straight = curve > 0.9f, root = curve < 0.6f, between = 1 - straight - root;
#pragma GCC ivdep
		for (int i = first; i < end; i++) {
			float needs = max(unhindered[i] - idle, 1e-4f), moves = clock[i] < barrier ? 1.f : 0.f, held = bound[i] < unhindered[i] ? 1.f : 0.f;
			float gets = max(clamp((bound[i] - idle) / needs, 1e-6f, 1), 1 - held), half = std::sqrt(gets);
			float speed = straight * gets + root * half + between * std::sqrt(gets * half);
			gain[i] += held * curve * min(speed / gets, 3.f) / max(needs, 0.1f);
			could[i] += speed, clock[i] += moves * speed;
			lowest = min(lowest, clock[i] + (1 - moves) * 1e8f);
			// A node that is given more reaches the barrier sooner, and waits for longer.
			float working = moves * max(min(bound[i], unhindered[i]) - wait, 0.f);
			usage.working[i] += working;
			usage.following[i] -= held * curve * working / max(bound[i] - idle, 0.02f);
		}
		p.done = lowest;
		if (lowest < barrier)
			return;
		p.barrier += p.job->sync, p.passed = true;
		for (int i = first; i < end; i++)
			clock[i] = lowest;
	}

	// recordStretch shares the blame among the nodes that were nearly the slowest, since any of them may be next time.
	void recordStretch(Tape &tape, const Slot &s, Progress &p) {
		constexpr float nearly = 0.012f;
		float slowest = *std::min_element(&could[s.first], &could[s.end]), sum = 0;
		for (int i = s.first; i < s.end; i++) {
			sum += blame[i] = std::exp(max((slowest - could[i]) / (nearly * slowest + 0.01f), -20.f));
			could[i] = 0;
		}
		p.speed = {1 / max(slowest, 3.f), tape.reserve()};
		p.workIds.push_back(p.speed.id);
		for (const Progress::Cause &c : p.causes)
			if (blame[c.node] > 0.01f)
				tape.link(p.speed.id, c.boundId, c.slope * blame[c.node] / sum);
		p.causes.clear(), p.passed = false;
	}
};
