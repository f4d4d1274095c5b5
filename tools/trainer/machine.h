// What the trainer knows of a machine before it plays it.
//
// Powers are parts of a node's range, counted from its lowest setting. Jobs' times are in hundredths of a second, as in the
// product's simulator. Devices and managers move in ticks, whose length depends on the class of device.
#pragma once

#include "maths.h"

#include <string>

// Class is a kind of device that has weights of its own. Its first fields are those of `policy` in device.go.
struct Class {
	std::string name;
	int tick, cycle; // in milliseconds
	float slight;	 // a change of a want that is not worth a write
	float horizon;	 // the longest time, in seconds, that the networks are told of
	bool slow;

	int length;		  // of a lesson, in seconds
	float forgetting; // the seconds after which a level's past no longer counts in the gradient
	// The loss is misplaced_pct, plus these times work_lost_pct, each node's writes in a second, the nearness
	// to a break of reuse, and the tilt of shares among nodes that do not wait for each other.
	struct {
		float work, write, reuse, tilt;
	} price;
	// The chances that a lesson is a tiny machine, or else a hard case, or else an uneven job. That it has synchronous jobs, and that its devices obey early.
	struct {
		float tiny, hard, uneven, synchronous, prompt;
	} chance;

	int hundredths() const { return tick / 10; }
	bool inRounds() const { return name == "untimed"; } // its devices have a budget of one write in a cycle
};

// clang-format off
inline const Class classes[] = {
	{"quick",     10,  4000, 0.002, 15, false, 24,  2, {0.5, 0.06, 3,   4  }, {0.12, 0.3, 0.3,  0.5 , 0.08}},
	{"middling",  20,  4000, 0.004, 15, false, 34,  3, {0.9, 0.1,  3,   3  }, {0.12, 0.4, 0.15, 0.55, 0.08}},
	{"lagging",   50,  4000, 0.004, 25, false, 45,  8, {0.4, 0.2,  8,   1  }, {0.35, 0.5, 0.12, 0.5 , 0.6 }},
	{"slow",     100,  8000, 0.006, 40, true,  75, 15, {1,   0.55, 6,   0.6}, {0.12, 0.45, 0.08, 0.5 , 0.25}},
	{"sliding",  100,  8000, 0.012, 40, true,  60, 15, {1,   0.2,  4,   0.1}, {0.12, 0.4, 0.08, 0.6 , 0.25}},
	{"untimed",  100, 10000, 0.006, 70, true,  90, 40, {0.5, 0,    0.3, 0.1}, {0.05, 0.3, 0.08, 0.5 , 0.08}},
};
// clang-format on

// Device has the fields of a data sheet, with its times in ticks.
struct Device {
	int write, settle, sample, window;
	float error, bias;
	bool flag;
	int obeys = settle;	 // how long a cut really takes
	bool counts = false; // it has an energy counter, though its windows overlap
	int answers = 0;	 // how much longer its watts stay held

	int lap() const { return write + settle + sample + window; }
};

// Job has the fields of a scenario's job.
struct Job {
	int start = 0, end = 0;
	int tier = 1; // 0 for high priority, and 2 for low
	bool announced = true, hinted = false;
	float sync = 0, wait = 1, curve = 1, noise = 0;
	vector<float> power;	  // for each hundredth of its work, counted from no watts at all
	vector<float> size, late; // for each node: the factor on its power, and the hundredths by which it is behind
};

// Slot is some nodes that run jobs together, one after another.
struct Slot {
	int first, end;
	float weight; // how many real nodes each stands for
	vector<Job> jobs;
	float care = 1; // the watts that it lacks count this many times

	int size() const { return end - first; }
	float whole() const { return weight * size(); }
};

struct Place {
	int slot, enclave;
	int phase;	// of its samples
	float bias; // of its sensor
};

// Stretch is a time in ticks.
struct Stretch {
	int from = 0, to = 0;

	bool has(int tick) const { return from <= tick && tick < to; }
};

constexpr int mostNodes = 272, mostEnclaves = 8;
// A real enclave has many more nodes than one here, and they hand watts to each other. So in that, several here act as one.
constexpr int poolCount = 4;

// PerNode is a number for each node. Loops over it run to Machine::padded, so that they need no remainder.
template <class T> struct alignas(64) PerNodeOf : std::array<T, mostNodes> {
	PerNodeOf(T each = 0) { this->fill(each); }
};
using PerNode = PerNodeOf<float>;

struct Machine {
	const Class *kind;
	Device device;
	int ticks, zero = 0;		  // its length, and when scoring begins
	int deafUntil = 0;			  // an agent that has just started cannot use its readings yet
	int granted = 0;			  // until then the nodes have no manager, and are at their floors
	float lowest = 1200 / 1900.f; // the lowest setting, counted from no watts at all
	float idle = 0;
	float budget = 0;	 // the cap, less the floors
	bool pools = true;	 // its roots tell a job's parts of each other
	bool mixed = false;	 // its devices are slow, but stand for some that are not, whose jobs may be owed less
	bool steady = false; // its demands stand still for long, so that every watt should come to be drawn
	vector<Slot> slots;
	vector<Place> nodes;

	// A circuit may hold the first nodes back for a while. If they are silent, it stands for an outage.
	struct {
		Stretch during;
		int nodes = 0;
		float level = 0;
		bool silent = false;
	} circuit;
	struct {
		Stretch during;
		float budget = 0;
	} otherCap;
	struct {
		int at = -1, enclave = 0;
	} takeover;
	struct {
		int at = -1, nodes = 0; // the first so many
	} agentsRestart;

	// powerUp has the machine begin as a cluster that is started does. Electing a leader takes about half a second.
	void powerUp() {
		granted = max(500 / kind->tick, device.settle + 150 / kind->tick);
		zero = granted + device.write, deafUntil = (device.window + device.settle) * 1.06f;
	}

	int count() const { return nodes.size(); }
	int padded() const { return (count() + 15) / 16 * 16; }
	float secondsOf(int ticks) const { return seconds(ticks * kind->tick); }
	float lap() const { return secondsOf(device.lap()); }
	float budgetAt(int tick) const { return tick < granted ? 0 : otherCap.during.has(tick) ? otherCap.budget : budget; }
	float cap() const { return budget + lowest * ranges(); }
	float ranges() const {
		float sum = 0;
		for (const Slot &s : slots)
			sum += s.whole();
		return sum;
	}
	PerNode weights() const {
		PerNode each;
		for (int i = 0; i < count(); i++)
			each[i] = slots[nodes[i].slot].weight;
		return each;
	}
	bool hasSynchronousJobs() const {
		for (const Slot &s : slots)
			for (const Job &j : s.jobs)
				if (j.sync > 0)
					return true;
		return false;
	}
};
