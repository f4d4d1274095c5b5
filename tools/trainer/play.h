// One play of a machine: tick by tick the sharing, the devices, the jobs, the agents and the estimator.
#pragma once

#include "agent.h"
#include "judge.h"

#include <cstdio>
#include <optional>

class Play {
  public:
	FILE *transcript = nullptr; // gets all that the first enclave's estimator is told, and what it then wants

	// The seed decides the noise, and where in the estimator's cycle the play begins.
	Play(const Machine &m, Tape &tape, uint64_t seed)
		: m(m), tape(tape), random{seed}, timing(m), workload(m), water(m), sharing(m, tape, water),
		  devices(m, tape, water, min(m.budgetAt(0) / m.ranges(), 1.f)), usage(m.device.lap() + 2, {m.granted > 0 ? 0 : m.kind->hundredths() * m.idle, 0, 0, -1}),
		  judge(m, tape, water, workload), past{m, tape, devices, usage, workload}, nodes(m.count()), posted(workload.jobs.size() + 1) {
		tape.clear();
		now = m.kind->cycle + int(random.between(0, m.kind->cycle)) / m.kind->tick * m.kind->tick;
		for (int i = 0; i < m.count(); i++)
			agents.emplace_back(m, i, -random.between(0, 400 / m.kind->tick));
	}

	Scores run() {
		workload.turnOver(0);
		water.followJobs(workload);
		for (int e = 0; e < mostEnclaves; e++)
			startManager(e);
		for (int tick = 0; tick < m.ticks; tick++) {
			if (tick == m.takeover.at)
				startManager(m.takeover.enclave);
			share(tick);
			devices.step(tick, sharing.shares);
			draw(tick);
			now += m.kind->tick;
			judge.endTick(tick, devices.bounds[tick], now % m.kind->cycle > m.kind->cycle - 100);
			announceJobs(tick);
			report(tick);
			poolJobs();
			updateWants();
		}
		Scores scores = judge.finish();
		scores.writes = devices.writes / (m.ranges() * m.secondsOf(m.ticks));
		scores.runs = tape.runs() / (m.count() * m.secondsOf(m.ticks));
		return scores;
	}

  private:
	const Machine &m;
	Tape &tape;
	Random random;
	estimate::Timing timing;
	Workload workload;
	Water water;
	Sharing sharing;
	Devices devices;
	Ring<Usage> usage;
	Judge judge;
	Past past;
	vector<Agent> agents;
	vector<estimate::Node> nodes;
	std::optional<estimate::Enclave> enclaves[mostEnclaves];
	vector<std::array<estimate::Part, mostEnclaves>> posted; // what the root has of each job's parts, by its key

	int now;		   // by the root leader's clock
	bool stale = true; // the shares are

	template <class... Fields> void note(int enclave, const char *format, Fields... fields) {
		if (transcript && enclave == 0)
			fprintf(transcript, format, fields...);
	}

	// A new manager knows only the wants that the agents were last told.
	void startManager(int e) {
		enclaves[e].emplace(tape, timing, 0.1f * judge.stake * m.ranges());
		for (int i = 0; i < m.count(); i++) {
			if (m.nodes[i].enclave != e)
				continue;
			nodes[i] = {};
			nodes[i].stake = judge.stake * water.weights[i];
			nodes[i].writeCost = m.kind->price.write * water.weights[i] / (m.ranges() * m.secondsOf(m.ticks));
			enclaves[e]->nodes.push_back(&nodes[i]);
		}
		note(e, "start %d %d\n", now, int(enclaves[e]->nodes.size()));
		sendRoster(e);
	}

	void sendRoster(int e) {
		int place = 0;
		for (estimate::Node *n : enclaves[e]->nodes) {
			int slot = m.nodes[n - nodes.data()].slot;
			const Progress *p = workload.running[slot];
			bool known = p && p->job->announced;
			n->key = known ? p->key : 0, n->hinted = known && p->job->hinted, n->tier = workload.tier(slot);
			n->leverage = workload.isSynchronous(slot) ? 2 * std::sqrt(m.slots[slot].size()) : 1;
			note(e, "member %d %d %d %d %d\n", now, place++, n->key, n->hinted, n->tier);
		}
		note(e, "regroup %d\n", now);
		enclaves[e]->regroup(now);
	}

	void share(int tick) {
		bool limitsChanged = water.followLimits(tick);
		if (limitsChanged || tick == 0 || (m.kind->inRounds() ? now % m.kind->cycle == 0 : stale))
			sharing.pour();
		stale = false;
	}

	// draw plays the hundredths of a tick. In a long tick only some are scored, since the ideal is dear.
	void draw(int tick) {
		const Powers &bounds = devices.bounds[tick];
		Usage &u = usage[tick];
		int padded = m.padded(), each = m.kind->hundredths(), stride = min(each, 5);
		for (int i = 0; i < padded; i++)
			u.drawn[i] = u.following[i] = u.working[i] = 0, u.over[i] = -9;
		workload.drawNoise(tick, random);
		int scored = random.between(0, stride);
		for (int k = 0; k < each; k++) {
			workload.findDemand(tick * each + k);
			workload.work(bounds.is, u);
#pragma GCC ivdep
			for (int i = 0; i < padded; i++) {
				float over = workload.demand[i] - bounds.is[i];
				u.drawn[i] += min(workload.demand[i], bounds.is[i]), u.following[i] += over > 0 ? 1.f : 0.f, u.over[i] = max(u.over[i], over);
			}
			if (k % stride == scored)
				judge.sample(tick, bounds.is, stride);
		}
		workload.record(tape, bounds.ids, (tick + 1) * each);
	}

	void announceJobs(int tick) {
		if (!workload.turnOver((tick + 1) * m.kind->hundredths()))
			return;
		water.followJobs(workload), stale = true;
		for (int e = 0; e < mostEnclaves; e++)
			sendRoster(e);
	}

	void report(int tick) {
		int silent = m.circuit.silent && m.circuit.during.has(tick) ? m.circuit.nodes : 0;
		const PerNode &offers = devices.offers[tick].is;
		for (int i = silent; i < m.count(); i++) {
			if (tick == m.agentsRestart.at && i < m.agentsRestart.nodes)
				agents[i].restart(m, tick);
			if ((tick + m.nodes[i].phase) % m.device.sample == 0)
				agents[i].observe(past, tick, sharing.wants.is[i] > offers[i] + 1 / 1900.f, random);
			estimate::Node &n = nodes[i];
			if (tick < m.granted || (n.sensed && !devices.freed[i] && !agents[i].isDue(m, tick)))
				continue;
			if (estimate::Reading r; agents[i].tell(past, tick, now, !n.sensed, r))
				hear(i, r, m.takeover.at >= 0 && tick >= m.takeover.at ? sharing.wants.is[i] : 0);
		}
	}

	void hear(int i, const estimate::Reading &r, float inherited) {
		int e = m.nodes[i].enclave;
		estimate::Enclave &enclave = *enclaves[e];
		enclave.follow(now, sharing.few, sharing.tight, m.mixed);
		if (transcript)
			note(e, "hear %d %d %d %g %g %g %g %g %g %g %g %g %g %g %d %d %d\n", now,
				 int(std::find(enclave.nodes.begin(), enclave.nodes.end(), &nodes[i]) - enclave.nodes.begin()), r.at, r.draw.is, r.bound.is, r.meanDraw.is,
				 r.meanBound.is, r.pinned.is, r.allPinned, r.error, r.doubt, r.unsteady, r.flag, inherited, sharing.few, sharing.tight, m.mixed);
		enclave.hear(now, nodes[i], r, inherited);
	}

	// poolJobs plays the root, which answers each part of a job with the whole. Each manager asks five times a second.
	void poolJobs() {
		for (int e = 0; m.pools && e < mostEnclaves; e++) {
			if ((now + 50 * e) % 200 >= m.kind->tick)
				continue;
			note(e, "parts %d\n", now);
			for (estimate::Job &j : enclaves[e]->jobs) {
				if (j.key == 0 || j.part.nodes == 0)
					continue;
				posted[j.key][e] = j.sent = j.part;
				int count = 0;
				for (const estimate::Part &p : posted[j.key])
					count += p.nodes;
				if (count == j.part.nodes)
					continue;
				estimate::Part whole = merge(posted[j.key], count);
				note(e, "whole %d %d %d %g %g %g %g\n", now, j.key, whole.nodes, whole.want.is, whole.top.is, whole.draw, whole.pinned);
				enclaves[e]->hearWhole(now, j, whole);
			}
		}
	}

	estimate::Part merge(const std::array<estimate::Part, mostEnclaves> &parts, int count) {
		estimate::Part whole{count, {0, tape.reserve()}, {-1}};
		for (const estimate::Part &p : parts) {
			float share = float(p.nodes) / count;
			whole.want.is += share * p.want.is, whole.draw += share * p.draw, whole.pinned += share * p.pinned;
			tape.link(whole.want.id, p.want.id, share);
			if (p.nodes > 0 && p.top.is > whole.top.is)
				whole.top = p.top;
		}
		return whole;
	}

	// Two things change the scores too little for training to mind them. A want that sinks to the node's share makes watts
	// seem scarce to the roots. And nodes that do not wait for each other should have exactly equal shares.
	void chargeForManners() {
		constexpr float modesty = 0.02f;
		for (int i = 0; i < m.count(); i++) {
			float stake = nodes[i].stake * m.secondsOf(1);
			if (!nodes[i].met && sharing.wants.is[i] < workload.unhindered[i])
				tape.charge(sharing.wants.ids[i], -modesty * stake);
			if (sharing.extras.is[i] != 0 && !workload.isSynchronous(m.nodes[i].slot))
				tape.charge(sharing.extras.ids[i], std::copysign(m.kind->price.tilt * stake, sharing.extras.is[i]));
		}
	}

	void updateWants() {
		for (int i = 0; i < m.count(); i++)
			nodes[i].met = sharing.shares.is[i] >= sharing.wants.is[i] - 1e-4f;
		chargeForManners();
		for (int e = 0; e < mostEnclaves; e++) {
			note(e, "update %d\n", now);
			if (!enclaves[e]->update(now))
				continue;
			int place = 0;
			for (const estimate::Node *n : enclaves[e]->nodes) {
				int i = n - nodes.data();
				if (n->own.id != 0) {
					sharing.wants.is[i] = n->want.is, sharing.wants.ids[i] = n->want.id;
					sharing.extras.is[i] = n->extra.is, sharing.extras.ids[i] = n->extra.id;
					sharing.peaks[i] = min(n->peak, 1.f), stale = true;
					note(e, "wants %d %d %g %g\n", now, place, n->want.is, n->extra.is);
				}
				place++;
			}
		}
	}
};
