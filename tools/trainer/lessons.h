// The machines that the networks are trained on. To change what the estimator does in some case, add that case here.
#pragma once

#include "shapes.h"

#include <functional>
#include <optional>

// A Family is a kind of machine. Each has lessons with synchronous jobs and lessons without, apart from the last two.
enum Family { usualMachines, busyMachines, hardCases, scarceMachines, tinyMachines, familyCount };

class Lesson {
  public:
	Machine m;
	Family family;

	Lesson(const Class &kind, uint64_t seed) : r{seed * 0x2545f4914f6cdd1d}, slow(kind.slow) {
		family = drawFamily(kind);
		synchronous = family < scarceMachines && r.chance(kind.chance.synchronous);
		drawHardware(kind);
		testedTier = !r.chance(0.4f);
		if (family == tinyMachines)
			drawTinyMachine();
		else if (family == scarceMachines)
			drawScarceMachine();
		else if (family == hardCases)
			!synchronous ? drawHardCase() : r.chance(0.3f) ? drawClimbingJobs() : r.chance(0.25f) ? drawScatteredJobs() : r.chance(0.33f) ? drawLongClimb() : drawHardSynchronousCase();
		else if (family == busyMachines)
			drawBusyMachine();
		else if (r.chance(kind.chance.uneven))
			drawUnevenJob();
		else
			drawUsualMachine();
		m.budget = max(m.budget, (family == scarceMachines ? 0.007f : 0.03f) * m.ranges()) + m.idle * m.ranges();
		drawTroubles(family == tinyMachines ? 0.5f : 0.15f);
	}

  private:
	Random r;
	bool slow, synchronous, fragmented = false; // the last is whether most jobs are in many enclaves
	int zero, end;		// in hundredths
	int perAgent;		// how many nodes share the instants of their samples
	int testedTier;		// of the jobs of a hard case
	float demanded = 0; // by the jobs so far, on average

	// Style is how a job is made from a shape.
	struct Style {
		Job job;
		float spread = 0, skew = 0;
	};

	Family drawFamily(const Class &kind) {
		if (r.chance(kind.chance.tiny))
			return tinyMachines;
		if (r.chance(0.08f))
			return scarceMachines;
		if (r.chance(kind.chance.hard))
			return hardCases;
		return r.chance(0.35f) ? busyMachines : usualMachines;
	}

	// ---- Devices ----

	void drawHardware(const Class &kind) {
		m.kind = &kind, m.ticks = kind.length * 1000 / kind.tick;
		Device &d = m.device = drawDevice(r.chance(family == tinyMachines ? 0.7f : family == hardCases ? 0.3f : 0.17f));
		d.answers = d.settle > 0 && r.chance(kind.tick < 50 ? 0.5f : 0.15f);
		d.counts = r.chance(0.04f);
		// Real devices obey well before their sheets say. A node that follows a cut then seems to have watts to spare.
		if (r.chance(kind.chance.prompt))
			d.obeys = d.settle * r.uniform();
		if (r.chance(0.2f))
			m.lowest = family == tinyMachines && r.chance(0.2f) ? r.between(1, 4) : r.chance(0.4f) ? r.scale(0.02f, 0.2f) : r.between(0.15f, 1);
		m.idle = r.chance(0.85f) ? 0 : r.between(0, 0.15f);
		m.pools = r.chance(0.9f), m.mixed = slow && r.chance(family >= scarceMachines ? 0.3f : 0.1f);
		if (r.chance(0.55f))
			m.powerUp();
		else if (r.chance(0.85f)) // or else its jobs are running when the manager starts
			m.zero = (d.window + d.settle + d.sample) * r.between(0.6f, 1.5f) + 2, m.deafUntil = r.between(0, 1.2f) * (d.window + d.settle);
		zero = m.zero * kind.hundredths(), end = m.ticks * kind.hundredths();
		perAgent = r.oneOf({1, 1, 1, 8, 8, 32, 32});
	}

	// drawDevice returns the device that the class is named after, or any other of the class.
	Device drawDevice(bool odd) {
		const std::string &name = m.kind->name;
		auto any = [&](std::initializer_list<int> writes, std::initializer_list<int> settles, std::initializer_list<int> samples,
					   std::initializer_list<int> windows) {
			int tick = m.kind->tick, write = r.pick(writes) / tick, settle = r.pick(settles) / tick, sample = r.pick(samples) / tick;
			int window = r.chance(0.4f) ? sample : r.pick(windows) / tick;
			return Device{write,
						  settle,
						  sample,
						  window,
						  float(r.oneOf({0, 0.005, 0.01, 0.02, 0.02, r.between(0.02f, 0.05f)})),
						  float(r.oneOf({0, 0, 0.002, 0.01, 0.01, r.between(0.01f, 0.05f)})),
						  r.chance(0.3f)};
		};
		if (name == "quick" && !odd)
			return {0, 0, 5, 0, 0, 0, true};
		if (name == "middling" && !odd)
			return {1, 5, 5, 5, 0.01f, 0.002f, false};
		if (name == "slow" && !odd)
			return {5, 10, 10, 10, 0.005f, 0.01f, false};
		if (name == "sliding" && !odd)
			return {1, 10, 2, 10, 0.01f, 0.05f, false};
		if (name == "untimed" && !odd)
			return {20, 60, 20, 10, 0.005f, 0.01f, false};
		if (name == "untimed")
			return any({1000, 2000, 2000, 4000}, {3000, 6000, 6000, 9000}, {1000, 2000, 4000}, {1000, 2000});
		if (slow)
			return name == "slow" ? any({0, 100, 200, 500, 500}, {500, 1000, 2000, 2000}, {500, 1000, 1000}, {0, 1000})
								  : any({0, 100, 200, 500}, {500, 1000, 1000, 2000, 2000}, {100, 100, 200, 300}, {0, 1000, 1000});
		for (;;) {
			Device d = name == "quick"		? any({0, 0, 10, 20}, {0, 0, 30, 50}, {20, 50, 50, 100}, {0})
					   : name == "middling" ? any({0, 0, 20, 160}, {0, 40, 100, 300, 440}, {20, 60, 100, 240}, {0, 0, 100})
											: any({0, 0, 100, 150, 500}, {0, 50, 200, 300, 450}, {50, 100, 100, 250, 500, 1000}, {0, 500, 500, 1000});
			int lap = d.lap() * m.kind->tick;
			if (name == (lap < 150 ? "quick" : lap < 600 ? "middling" : "lagging"))
				return d;
		}
	}

	void drawPoorSensor() {
		Device &d = m.device;
		d.flag = false;
		if (r.chance(0.6f))
			d.bias = r.between(0.015f, 0.04f), d.error *= r.chance(0.3f);
		else
			d.error = r.between(0.02f, 0.05f);
	}

	// ---- Parts of machines ----

	// addSlot spreads its nodes over some enclaves. Its weight makes it stand for a larger job, which would be dear to play.
	Slot &addSlot(int size, std::optional<float> weight = {}, std::optional<int> enclave = {}) {
		int first = m.count(), firstEnclave = enclave.value_or(r.between(0, poolCount)), phase = 0;
		int parts = enclave || size == 1 ? 1 : size < 16 ? r.oneOf({1, 1, 2}) : r.oneOf({1, 2, 2, 3, 4});
		bool scattered = !enclave && r.chance(fragmented ? 0.8f : 0.1f);
		float splits = min(r.between(1, 7) / size, 0.5f);
		bool tail = !enclave && size > 4 && r.chance(0.15f); // one node is in an enclave of its own
		for (int i = 0, part = 0; i < size; i++) {
			phase = i % perAgent != 0 ? phase : r.between(0, m.device.sample);
			if (scattered)
				part = min(part + r.chance(splits), mostEnclaves - 1);
			else
				part = tail ? i == size - 1 : i * parts / size;
			m.nodes.push_back({int(m.slots.size()), (firstEnclave + part) % mostEnclaves, phase, m.device.bias * r.between(-1, 1)});
		}
		return m.slots.emplace_back(Slot{first, first + size, weight.value_or(r.between(0.5f, 1.5f) * std::sqrt(size + 8.f) / size)});
	}

	int wholeTicks(float hundredths) const { return min<int>(hundredths, end) / m.kind->hundredths() * m.kind->hundredths(); }
	float stretch() const { return std::sqrt(end / 9000.f); } // jobs are shorter in a short lesson
	int anyTier() { return r.oneOf({0, 1, 1, 1, 2}); }
	int lateStart() { return zero + r.between(0, 0.45f) * end; }

	// addJob gives a slot a job, whose power the function fills in. The job counts towards `demanded`.
	template <class Fill> Job &addJob(Slot &s, const Style &style, float start, float finish, Fill fill) {
		Job &j = s.jobs.emplace_back(style.job);
		j.start = wholeTicks(start), j.end = wholeTicks(finish), j.wait = max(j.wait, m.idle);
		j.tier = j.announced ? j.tier : 1;
		j.power.resize(max(j.end - j.start, 0) + 2);
		Shaper shaper(r, j.power, slow ? 1 : 0.6f);
		fill(shaper);
		float mean = 0;
		for (float &power : j.power) {
			power = clamp(power, m.idle, 1);
			mean += power / j.power.size(), power += m.lowest;
		}
		for (int i = 0; i < s.size(); i++)
			j.size.push_back(1 + style.spread * r.between(-1, 1)), j.late.push_back(style.skew * r.uniform());
		demanded += s.whole() * (mean - m.idle) * (family == hardCases && finish >= end ? 1 : float(j.end - j.start) / (end - zero));
		return j;
	}

	Job &addShapedJob(Slot &s, Style style, float start, float finish, Shape shape) {
		if (shape == checkpoints && r.chance(style.job.sync > 0 ? 0.1f : 0.6f))
			style.skew = r.between(0, 300);
		if (shape == stairsUp && r.chance(0.4f))
			style.skew = r.between(0, 200);
		if (shape == shimmer && r.chance(0.7f))
			style.skew = 0;
		if (shape <= light && style.job.sync == 0 && r.chance(0.35f))
			style.job.noise = r.between(0.03f, 0.1f);
		Job &j = addJob(s, style, start, finish, [&](Shaper &shaper) { shaper.draw(shape); });
		if (s.size() > 3 && r.chance(0.04f)) // some ranks have little to do
			for (int i = s.size() * r.between(0.5f, 0.9f); i < s.size(); i++)
				j.size[i] = r.between(0.4f, 0.8f);
		return j;
	}

	// addStream gives a slot short and light jobs, one after another.
	void addStream(Slot &s, float length, float longestGap) {
		float level = r.between(0.05f, 0.5f), stepsDown = r.chance(0.25f) * r.between(0, 0.1f);
		for (float start = zero; start < end - 100;) {
			float lasts = length * r.between(0.8f, 1.2f), first = r.chance(0.93f) ? level : r.between(0.1f, 1);
			auto fill = [&](Shaper &shaper) {
				shaper.inTurn(0, [&](int turn) { return first + (turn == 0) * stepsDown; }, [&](int) { return lasts / 2 + 2; });
			};
			start = addJob(s, plainStyle(), start, start + lasts, fill).end + r.between(0, longestGap);
		}
	}

	// addUnannouncedArray adds copies of one job, which start in turn and then climb some stairs.
	void addUnannouncedArray() {
		Style style = plainStyle();
		style.job.announced = false, style.skew = r.chance(0.6f) * r.between(0, 250);
		int size = r.oneOf({4, 8, 16}), perEnclave = r.oneOf({2, 4, 6}), steps = r.oneOf({1, 2, 3, 4});
		float start = r.chance(0.4f) ? zero : toward(zero, lateStart(), 0.5f), apart = r.between(0, 300);
		float first = r.between(0.05f, 0.3f), rise = r.between(0.05f, 0.17f), setup = r.between(500, 2000) * stretch(), each = r.scale(100, 600);
		for (int k = 0; k < 6; k++)
			addJob(addSlot(size, 1, k / perEnclave), style, start + k * apart, end, [&](Shaper &shaper) {
				shaper.inTurn(0, [&](int turn) { return first + rise * min(turn, steps); }, [&](int turn) { return turn == 0 ? setup : each; });
			});
	}

	// A new manager finds the first job pinned or just raised, and knows nothing of how that came about.
	void takeOverInFirstChange() {
		const Job &j = m.slots[0].jobs[0];
		int change = std::adjacent_find(j.power.begin(), j.power.end(), std::not_equal_to()) - j.power.begin();
		m.takeover = {int((j.start + change) / m.kind->hundredths() + r.between(-0.5f, 1.5f) * m.device.lap()), m.nodes[0].enclave};
	}

	// addFiller adds a job that wants all that is left, and sets the budget so that it gets a part of that.
	void addFiller(float leastPart, float chanceOfLow) {
		int size = r.oneOf({2, 4, 8, 16});
		float others = demanded, level = r.chance(0.7f) ? 1 : r.between(0.8f, 1);
		Slot &s = addSlot(size, m.ranges() * (r.chance(0.12f) ? r.scale(0.04f, 0.3f) : slow && family == hardCases ? r.scale(0.2f, 1.5f) : r.between(0.3f, 1.7f)) / size);
		Style style;
		style.job.tier = 1 + r.chance(chanceOfLow), style.job.noise = r.oneOf({0, 0, 0.01}), style.spread = r.oneOf({0, 0, 0, 0.03});
		addJob(s, style, zero, end, [&](Shaper &shaper) { shaper.flat(level); });
		m.budget = others + s.whole() * r.between(leastPart, 0.65f);
	}

	void setBudgetByDemand() { m.budget = demanded * (r.chance(0.85f) ? r.between(0.65f, 0.97f) : r.between(0.3f, 1.2f)); }

	Style plainStyle() {
		Style style;
		style.job.noise = r.oneOf({0, 0, 0.01, 0.01, 0.02});
		style.spread = r.oneOf({0, 0, 0, 0.02, 0.03, 0.03, 0.05}) * (r.chance(0.9f) ? 1 : 2), style.skew = r.chance(0.8f) ? 0 : r.between(0, 30);
		return style;
	}

	Style synchronousStyle() {
		Style style;
		Job &j = style.job;
		j.sync = std::round(r.scale(5, slow ? 500 : 400)), j.wait = r.chance(0.25f) ? 1 : r.chance(0.85f) ? r.between(0.13f, 0.62f) : r.between(0, 0.13f);
		j.curve = r.oneOf({1, 0.75, 0.5}), j.noise = r.oneOf({0, 0.005, 0.005, 0.005, 0.01, 0.02}), j.hinted = r.chance(0.1f);
		style.spread = r.oneOf({0, 0.03, 0.03, 0.08}) * r.between(0.5f, 1.2f), style.skew = r.chance(0.1f) * r.between(0, 30);
		return style;
	}

	Shape anyShape(bool ofSynchronousJob) {
		if (r.chance(0.25f))
			return r.pick({shimmer, sawtooth, wander, levels, stairs, fading, twoLevels, phases, phases, phases, stepsAndCheckpoints, stepsAndCheckpoints,
						   bursts, bursts, setup, setup, wave});
		if (ofSynchronousJob)
			return r.pick({heavy, heavy, light, training, training, checkpoints});
		return r.pick({heavy, light, light, training, training, checkpoints, checkpoints, shimmer, drift, sawtooth, wander, levels, levels, oneRise});
	}

	int anySize(bool isLargest, bool ofSynchronousJob) {
		if (isLargest)
			return r.oneOf({ofSynchronousJob ? 8. : 1., 4, 16, 32, 32, 48, 64});
		return ofSynchronousJob ? r.oneOf({2, 4, 8, 8, 16, 16, 32}) : r.oneOf({1, 1, 2, 4, 8, 12, 16, 24});
	}

	// ---- The families ----

	// The nodes of a throttled job differ, and show that only in its dips. Unequal shares help it if it is synchronous, and otherwise harm it.
	void drawUnevenJob() {
		Style style = synchronous ? synchronousStyle() : plainStyle();
		style.spread = r.between(0.03f, 0.1f), style.skew = 0, style.job.wait = r.chance(0.7f) ? 1 : style.job.wait,
		style.job.hinted = synchronous && r.chance(0.35f);
		addShapedJob(addSlot(r.oneOf({16, 32, 48})), style, zero, end, r.pick({training, training, checkpoints, heavy}));
		m.budget = demanded * r.between(0.7f, 1);
		if (r.chance(0.5f)) {
			float level = m.budget / m.ranges();
			addFiller(0.15f, 0);
			m.budget = level * m.ranges();
		}
	}

	// A few jobs of any shapes, which may take turns.
	void drawUsualMachine() {
		bool filled = r.chance(synchronous ? 0.25f : 0.8f), ranked = r.chance(filled ? 0.2f : 0.5f), alike = r.chance(0.5f), mixed = r.chance(0.2f),
			 turns = r.chance(0.25f);
		int count = r.oneOf({1, 1, 2, 3, 4, 5}) + (!filled && !synchronous);
		Shape common = anyShape(false);
		for (int k = 0; k < count; k++) {
			bool waits = synchronous && (k == 0 || !mixed || r.chance(0.5f));
			Slot &s = addSlot(anySize(k == 0 && count < 4, waits));
			s.weight *= k == 0 && r.chance(0.3f) ? r.between(2, 6) : 1; // a giant
			if (r.chance(k > 0 ? 0.15f : synchronous ? 0 : 0.06f))
				continue; // its nodes are idle
			if (!synchronous && r.chance(0.08f)) {
				addStream(s, r.between(400, 2000), 100);
				continue;
			}
			bool announced = r.chance(0.95f), ends = turns && r.chance(0.8f);
			for (float start = !announced || r.chance(0.08f) ? lateStart() : zero; start < end - 100;) {
				Style style = waits ? synchronousStyle() : plainStyle();
				style.job.announced = announced, style.job.tier = ranked ? anyTier() : 1;
				Job &j =
					addShapedJob(s, style, start, ends ? start + r.between(1000, 4500) * stretch() : end, alike && !synchronous ? common : anyShape(waits));
				start = j.end + r.between(0, 800) * stretch();
			}
		}
		filled ? addFiller(0.15f, 0.7f) : setBudgetByDemand();
	}

	// A full machine of small jobs that follow each other closely.
	void drawBusyMachine() {
		fragmented = true;
		float longestGap = r.oneOf({100, 100, 800});
		for (int k = 0; k < 8; k++) {
			Slot &s = k == 0 ? addSlot(24, r.scale(0.25f, 1)) : addSlot(r.oneOf({2, 4, 8, 8, 12}));
			for (float start = zero; start < end - 100;) {
				Style style = synchronous && (k == 0 || r.chance(0.8f)) ? synchronousStyle() : plainStyle();
				style.job.announced = r.chance(0.9f), style.job.tier = anyTier();
				style.spread = r.between(0.01f, 0.05f), style.job.noise = r.scale(0.005f, 0.04f);
				Shape shape = r.chance(0.3f)
								  ? anyShape(synchronous)
								  : r.pick({nearlyFull, nearlyFull, nearlyFull, heavy, light, twoLevels, twoLevels, checkpoints, checkpoints, training});
				start = addShapedJob(s, style, start, start + r.between(400, 6000) * stretch(), shape).end + r.between(0, longestGap);
			}
		}
		setBudgetByDemand();
	}

	// Cases in which an estimator is likely to hold watts that others are owed, or to miss a rise.
	void drawHardCase() {
		auto addJobs = [&](int count, Shape shape, float spread = 0) {
			for (int k = 0; k < count; k++) {
				Style style = plainStyle();
				style.spread = max(style.spread, spread), style.job.tier = testedTier;
				addShapedJob(addSlot(count > 6 ? 1 : count > 3 ? 12 : anySize(k == 0, false)), style, zero, end, shape);
			}
		};
		auto addUnannounced = [&](Slot &s, Shape shape) {
			Style style = plainStyle();
			style.job.announced = false;
			addShapedJob(s, style, lateStart(), end, shape);
		};
		int few = r.oneOf({1, 1, 2, 3});
		enum { calm, risesInTurn, rises, swings, loners, brief, uneven, climbs, fades, wakes, crowd };
		bool poorSensor = m.kind->name == "lagging" && r.chance(0.4f);
		if (poorSensor)
			drawPoorSensor();
		switch (poorSensor ? calm : r.pick({calm,	calm,  loners, risesInTurn, risesInTurn, rises, rises, rises, rises, swings, swings, swings, swings, swings, loners, loners,
											loners, brief, brief,  uneven, climbs, climbs, climbs, crowd, crowd, crowd, climbs, climbs,		 fades, wakes, wakes,	wakes,	wakes,	crowd,	crowd})) {
		case calm:
			addJobs(few, r.pick({heavy, light}));
			for (Slot &s : m.slots)
				s.jobs[0].noise *= r.chance(0.3f);
			break;
		case rises:
			addJobs(few, r.pick({oneRise, oneRise, stairsUp}));
			if (r.chance(0.7f))
				takeOverInFirstChange();
			break;
		case risesInTurn:
			for (int k = 0, size = r.oneOf({2, 8, 8}); k < 6; k++)
				addShapedJob(addSlot(size, 1), plainStyle(), zero, end, oneRise);
			break;
		case swings: addJobs(r.oneOf({1, 1, 2, 3, 6}), r.chance(slow ? 0.5f : 0.2f) ? training : shimmer); break;
		case loners: addJobs(20, levels); break;
		case uneven: addJobs(few, r.pick({heavy, light}), r.between(0.1f, 0.3f)); break;
		case climbs: addJobs(few, r.pick({stairs, stairsUp, stairsUp})); break;
		case fades: addJobs(few, fading); break;
		case brief:
			for (int k = 0; k < few; k++) {
				float length = r.scale(150, 900);
				addStream(addSlot(anySize(k == 0, false)), length, length > 400 ? 100 : 0);
			}
			break;
		case wakes: // a few among many idle nodes
			addUnannounced(addSlot(r.oneOf({1, 1, 4, 8, 32}), 1, 0), r.pick({heavy, light}));
			addSlot(r.oneOf({8, 32, 56}), 1, 0);
			break;
		case crowd:
			if (r.chance(0.6f))
				addUnannouncedArray();
			else
				for (int k = 0; k < 8; k++)
					addUnannounced(addSlot(r.oneOf({4, 8, 12}), 1, 0), stairsUp);
		}
		addFiller(0.15f, 0.85f);
	}

	// A synchronous job that gets too little waits more, and so seems to want little. In these cases it has to be found out.
	void drawHardSynchronousCase() {
		enum { rises, startsLate, unannounced, freed, heldBack, capRises, dips };
		auto trial = r.pick({rises, rises, rises, rises, rises, rises, rises, startsLate, unannounced, unannounced, unannounced, unannounced, unannounced, freed, heldBack, capRises, dips, dips, dips, dips});
		Style style = synchronousStyle();
		if (trial != dips && r.chance(0.7f))
			style.job.wait = r.between(0, 0.12f), style.job.sync = std::round(r.scale(5, 50)), style.job.curve = 1;
		style.job.announced = trial != unannounced, style.job.tier = trial == freed ? 1 : testedTier;
		if (trial == rises && r.chance(0.3f))
			style.spread = r.between(0.03f, 0.12f), style.job.hinted = r.chance(0.5f);
		float peaks = 0;
		for (int k = 0, count = trial == unannounced || trial == freed ? 1 : r.oneOf({1, 1, 2, 3, 8}); k < count; k++) {
			Slot &s = addSlot(count > 3 ? r.oneOf({2, 4, 8}) : anySize(k == 0, true));
			Job &j = addShapedJob(s, style, trial == startsLate || trial == unannounced ? lateStart() : zero, end,
								  trial == rises  ? oneRise
								  : trial == dips ? r.pick({training, checkpoints})
												  : heavy);
			peaks += s.whole() * (*std::max_element(j.power.begin(), j.power.end()) - m.lowest - m.idle);
		}
		if (trial == unannounced) // idle nodes, mostly beside it
			addSlot(r.oneOf({8, 32, 56}), r.between(0.5f, 3) * m.slots[0].weight, r.chance(0.7f) ? std::optional(m.nodes[0].enclave) : std::nullopt);
		if (trial == rises && r.chance(0.15f))
			takeOverInFirstChange();
		if (trial == freed) { // a job of high priority has the watts at first
			Style first = plainStyle();
			first.job.tier = 0;
			addShapedJob(addSlot(anySize(false, false)), first, zero, end * r.between(0.2f, 0.45f), heavy);
		}
		if (trial == heldBack)
			m.circuit = {{int(m.ticks * r.between(0.05f, 0.15f)), int(m.ticks * r.between(0.2f, 0.55f))},
						 max<int>(m.slots[0].end * r.between(0.1f, 0.5f), 1),
						 r.between(0.1f, 0.4f) + m.idle};
		demanded = peaks;
		addFiller(0.02f, 0.85f);
		if (trial == capRises)
			m.otherCap = {{0, int(m.ticks * r.between(0.15f, 0.45f))}, peaks * r.between(0.1f, 0.6f) + m.idle * m.ranges()};
	}

	// The nodes are alike, and draw little while they wait. So half way up, any that is ahead of the others reads as if the job had enough.
	void drawLongClimb() {
		Style style = synchronousStyle();
		Job &j = style.job;
		j.wait = r.between(0, 0.12f), j.sync = std::round(r.scale(5, 50)), j.curve = r.oneOf({1, 1, 0.75}), j.noise *= r.chance(0.5f), j.tier = testedTier;
		style.spread = r.oneOf({0, 0, 0.01, 0.03}), perAgent = r.oneOf({1, 8, 32, 32});
		float before = r.between(0.05f, 0.35f), after = r.between(0.6f, 0.95f), setup = r.scale(0.05f, 0.5f) * end;
		m.ticks = min<int>(m.ticks, m.zero + (setup + 2800) / m.kind->hundredths()), end = m.ticks * m.kind->hundredths();
		Slot &s = addSlot(r.oneOf({16, 32, 32, 48}), {}, r.chance(0.5f) ? std::optional(0) : std::nullopt);
		j.announced = r.chance(0.55f); // or else it starts on idle nodes, with no setup
		addJob(s, style, j.announced ? zero : zero + setup, end, [&](Shaper &shaper) {
			shaper.inTurn(0, [&](int turn) { return turn == 0 && j.announced ? before : after; }, [&](int turn) { return turn == 0 ? setup : end; });
		});
		demanded = s.whole() * (after - m.idle);
		if (!j.announced) {
			// Some of them are held back for a moment, and so are found later than the others.
			if (int from = (zero + setup) / m.kind->hundredths(); r.chance(0.4f))
				m.circuit = {{from - m.device.lap(), from + int(r.between(0.3f, 1.5f) * m.device.lap())}, int(s.size() * r.between(0.1f, 0.7f)), m.idle};
			addSlot(r.oneOf({8, 32, 32}), r.between(0.5f, 3) * s.weight, m.nodes[0].enclave);
		}
		addFiller(0.1f, 0.9f);
	}

	// Noisy and uneven jobs whose demands rise in any way, and which the cap has room for. Each rise only makes their nodes wait longer.
	void drawClimbingJobs() {
		fragmented = r.chance(0.5f);
		float peaks = 0;
		for (int k = 0; k < 5; k++) {
			Style style = synchronousStyle();
			Job &j = style.job;
			j.wait = r.chance(0.6f) ? r.between(0, 0.2f) : j.wait, j.noise = r.scale(0.004f, 0.08f), j.hinted = false;
			j.announced = r.chance(0.75f), j.tier = r.oneOf({0, 1}), style.spread = r.oneOf({0, 0.01, 0.03, 0.05, 0.1});
			Slot &s = addSlot(r.oneOf({4, 8, 8, 12, 20}));
			Job &added = addShapedJob(s, style, r.chance(0.5f) ? zero : toward(zero, lateStart(), 0.5f), end,
									  r.pick({oneRise, oneRise, stairsUp, stairsUp, drift, drift, setup, heavy, checkpoints}));
			peaks += s.whole() * (*std::max_element(added.power.begin(), added.power.end()) - m.lowest - m.idle);
		}
		demanded = toward(demanded, peaks, 0.8f);
		addFiller(0.1f, 0.95f);
	}

	// Small jobs in crumbs, which meet at barriers more often than a sensor reads. Each crumb's waits hide what the others lack.
	void drawScatteredJobs() {
		fragmented = true;
		for (int k = 0; k < 5; k++) {
			Style style = synchronousStyle();
			Job &j = style.job;
			j.sync = std::round(r.scale(5, 20 + 100 * m.lap())), j.wait = r.between(0.05f, 0.6f), j.noise = r.scale(0.005f, 0.045f);
			j.announced = r.chance(0.7f), j.tier = r.oneOf({0, 1}), style.spread = r.between(0.01f, 0.055f);
			addShapedJob(addSlot(r.oneOf({6, 8, 12, 20})), style, r.chance(0.3f) ? zero : toward(zero, lateStart(), 0.6f), end,
						 r.pick({nearlyFull, nearlyFull, heavy, twoLevels, twoLevels, checkpoints}));
			demanded += 0.15f * m.slots.back().whole();
		}
		addFiller(0.15f, 0.85f);
	}

	// One small job pays for all that the others leave unused. Some idle nodes may start work with no notice.
	void drawScarceMachine() {
		bool idle = r.chance(0.6f);
		if (r.chance(idle ? 0.5f : 0.1f)) {
			Style style = plainStyle();
			style.job.announced = false;
			addShapedJob(addSlot(r.oneOf({1, 2, 4, 8}), 0.5f, 0), style, lateStart(), end, nearlyFull);
			demanded *= r.uniform();
		}
		Slot &many = addSlot(r.oneOf({24, 48}), {r.between(1, 2.5f)}, 0);
		if (!idle)
			addShapedJob(many, plainStyle(), zero, end, r.pick({heavy, light}));
		float others = demanded, part = r.scale(0.007f, m.mixed ? 0.2f : 0.1f);
		Slot &small = addSlot(2, part * m.ranges() / 2);
		Style style;
		style.job.tier = 1 + r.chance(0.7f), small.care = clamp(0.08f / part, 1, 4);
		addJob(small, style, zero, end, [](Shaper &shaper) { shaper.flat(1); });
		m.budget = others + small.whole() * r.between(0.4f, 1);
	}

	// A few nodes with nothing in common, whose demands stand still between jumps. Each node's margin counts for much there.
	void drawTinyMachine() {
		m.steady = true;
		int enclaves = r.oneOf({1, 2, 2, 3, 4}), size = r.oneOf({1, 2, 2, 3, 3, 6});
		float jumps[] = {r.between(0.05f, 0.35f) * end, r.between(0.1f, 0.6f) * end, float(end)};
		auto anyLevel = [&](int) { return r.pick<float>({0, 1, 1, r.uniform(), r.uniform()}); };
		for (int e = 0; e < max(enclaves, 3 - size); e++) {
			bool inOneJob = r.chance(0.2f);
			for (int k = 0; k < (inOneJob ? 1 : size); k++) {
				Slot &s = addSlot(inOneJob ? size : 1, r.chance(0.9f) ? 1 : r.scale(0.2f, 2.4f), e);
				Style style;
				style.job.announced = inOneJob || r.chance(0.1f), style.job.tier = anyTier();
				Job &j = addJob(s, style, zero, end, [&](Shaper &shaper) { shaper.inTurn(0, anyLevel, [&](int turn) { return jumps[min(turn, 2)]; }); });
				for (int i = 1; i < s.size(); i++)
					j.size[i] = r.scale(0.35f, 2.8f);
			}
		}
		m.budget = m.ranges() * r.between(0.12f, 0.8f);
	}

	// Each trouble comes with that chance: a circuit or an outage, another cap, a restart of agents, and a new manager.
	void drawTroubles(float chance) {
		if (m.circuit.nodes == 0 && r.chance(chance)) {
			int from = m.ticks * r.between(0.05f, 0.45f), lasts = r.scale(1000, 10000) / m.kind->tick;
			bool outage = !m.kind->inRounds() && r.chance(0.6f);
			m.circuit = {{from, from + lasts}, max<int>(m.count() * r.between(0.05f, 1), 1), outage ? 0 : r.between(0.05f, 0.6f) + m.idle, outage};
		}
		if (m.otherCap.budget == 0 && r.chance(chance)) {
			int from = m.ticks * r.between(0.1f, 0.5f), lasts = m.ticks * r.scale(0.05f, 1);
			m.otherCap = {{from, from + lasts}, toward(m.idle * m.ranges(), m.budget, r.chance(0.3f) ? r.between(0.02f, 0.5f) : r.between(0.6f, 1.5f))};
		}
		if (r.chance(chance))
			m.agentsRestart = {int(m.ticks * r.between(0.15f, 0.7f)), int(m.count() * r.uniform())};
		if (m.takeover.at < 0 && r.chance(chance))
			m.takeover = {int(m.ticks * r.between(0.15f, 0.6f)), m.nodes[int(r.between(0, m.count()))].enclave};
	}
};
