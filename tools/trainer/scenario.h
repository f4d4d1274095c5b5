// Reads a machine that a test has made from one of the product's scenarios, so that both can play it.
//
//	machine SECONDS BUDGET WRITE SETTLE SAMPLE WINDOW ERROR BIAS FLAG           the four times are in milliseconds
//	slot SIZE ENCLAVE...
//	job START END TIER ANNOUNCED SYNC WAIT CURVE SPREAD NOISE SKEW PERIOD STEPS AT POWER...   on the last slot; times are in hundredths
#pragma once

#include "machine.h"

#include <istream>
#include <stdexcept>

inline Job readJob(std::istream &in, const Machine &m, Random &random) {
	Job j;
	float spread, skew;
	int period, count, each = m.kind->hundredths();
	in >> j.start >> j.end >> j.tier >> j.announced >> j.sync >> j.wait >> j.curve >> spread >> j.noise >> skew >> period >> count;
	j.start = (j.start / each + m.zero) * each, j.end = (j.end / each + m.zero) * each;
	j.power.resize(j.end - j.start + 2);
	for (int step = 0, at; step < count; step++) {
		float power;
		in >> at >> power;
		for (size_t t = 0; t < j.power.size(); t++)
			if (int(period > 0 ? t % period : t) >= at)
				j.power[t] = power + m.lowest;
	}
	for (int i = 0; i < m.slots.back().size(); i++)
		j.size.push_back(1 + spread * random.between(-1, 1)), j.late.push_back(skew * random.uniform());
	return j;
}

inline Machine readMachine(std::istream &in, const Class &kind) {
	Machine m{&kind};
	Device &d = m.device;
	Random random{1};
	std::string word;
	in >> word >> m.ticks >> m.budget >> d.write >> d.settle >> d.sample >> d.window >> d.error >> d.bias >> d.flag;
	for (int *time : {&d.write, &d.settle, &d.sample, &d.window})
		*time /= kind.tick;
	d.obeys = d.settle, m.powerUp(), m.ticks = m.ticks * 1000 / kind.tick + m.zero;
	while (in >> word) {
		if (word == "job" && !m.slots.empty()) {
			m.slots.back().jobs.push_back(readJob(in, m, random));
			continue;
		}
		int size = 0, first = m.count();
		if (in >> size; word != "slot" || first + size > mostNodes)
			throw std::invalid_argument("the machine is too large, or has a stray " + word);
		for (int i = 0, enclave; i < size && in >> enclave; i++)
			m.nodes.push_back({int(m.slots.size()), enclave % mostEnclaves, int(random.between(0, d.sample)), d.bias * random.between(-1, 1)});
		m.slots.push_back({first, m.count(), 1});
	}
	return m;
}
