// The estimator, on the tape. It is internal/policy/estimate step for step and name for name, and that package explains it.
// TestTheTrainersEstimatorIsTheProducts holds the two together. Times are in milliseconds.
#pragma once

#include "summaries.h"

#include <list>

namespace estimate {

struct Part {
	int nodes = 0;
	Value want, top;
	float draw = 0, pinned = 0;
};

enum Told {
	toldDraw,
	toldBound,
	toldDrawBefore,
	toldBoundBefore,
	toldGap,
	toldHigh,
	toldLow,
	toldNeed,
	toldPinned,
	toldFollowed,
	toldPushed,
	toldGapApart,
	toldLateAndLarge,
	toldFresh
};

struct Node;

struct Job {
	int key;
	vector<Node *> members;
	float kind = 0, priority = 0;
	int began = 0, stepped = 0;
	bool fresh = false, stirred = true;
	Phase phase = probing;
	Block memory, all;
	float context[16] = {};
	Rhythm rhythm;
	Echo echo;
	Value level, draws[2], lean, pull, lift, balance, hold, heed, aim, shift;
	float meanWant = 0, followed = 0, pushed = 0, dipDraw = 0, falls = 0, ordered = 0, freest = 0;
	Part part, sent, apart;
	int heard = 0;
	bool shifted = false;
	Stand still;
	Gain gain;
	float pinned = 0, raise = 0, slack = 0;
	int gaps = 0, round = 0, roundEnd = 0;

	float unused() const { return all.is[toldBound] - all.is[toldDraw]; }
};

// Published is a want or an extra, which moves only by more than a dead band.
struct Published : Value {
	int movedId = 0; // its place on the tape when it last moved
};

struct Node {
	// What the roster says of its job.
	int key = 0, tier = 1;
	bool hinted = false;

	Job *job = nullptr;
	int rank = 0;
	Reading last, before;
	bool sensed = false, listed = false;
	int began = 0, stepped = 0, freed = 0;
	Stand still;
	Gain gain;
	float offered = 0, lastJob = 0, prior = 0.5f, peak = 0, idle = 9, late = 0, size = 0;
	Block memory, told;
	Past past;
	Value high, low, mean, offset, need, lean, pull, lift, own;
	Published want{{1}}, extra;

	// These are for training only.
	float stake = 0;	 // how much the loss changes if the node's want is wrong by its whole range for a second
	float leverage = 1;	 // how many times more that is if its job waits for it
	float writeCost = 0; // the loss from one write
	bool met = false;	 // its share is its want
};

class Enclave {
  public:
	vector<Node *> nodes;
	std::list<Job> jobs;

	// leastStake is the stake below which no job's gradient is clipped any harder.
	Enclave(Tape &tape, const Timing &device, float leastStake) : tape(tape), device(device), leastStake(leastStake) {}

	void regroup(int now);
	void follow(int now, bool isScarce, bool isTight, bool isQuick) {
		tight = isTight, quick = isQuick;
		plenty = isScarce ? plenty : now;
		scarce = isTight || now - plenty > 1500;
	}
	// hear takes in a reading, and the want that the node's last manager had found, or a negative one.
	void hear(int now, Node &n, const Reading &r, float inherited);
	void hearWhole(int now, Job &j, const Part &whole);
	// update reports whether any want may have changed.
	bool update(int now);

  private:
	Tape &tape;
	const Timing &device;
	float leastStake;
	vector<Node *> heard;
	int plenty = 0;
	bool scarce = false, tight = false, quick = false;

	Phase phaseAt(int now) const {
		int into = now % device.kind->cycle;
		return into < device.probeEnds ? probing : into < device.restBegins ? running : resting;
	}
	bool isLive(int now, const Node &n) const { return n.stepped != 0 && seconds(now - n.stepped) < 3 + device.lap; }
	bool isDue(int now, const Job &j) const;
	// The tape cannot see that a reading which becomes pinned, or free, soon corrects a level. So it forgets a level's past.
	void forget(Value &level, float since) { level = tape.fade(level, 1 / (1 + since / device.kind->forgetting)); }
	float limitFor(float stake) const { return 6 * stake * (1 + device.lap); }
	void step(int now, Node &n, bool moved);
	void step(int now, Job &j);
	void setContext(int now, Job &j);
	void blend(Node &n);
	void sumUp(int now, Job &j);
	void publish(int now, Job &j);
	void publish(int now, Node &n);
	float least(int now, const Node &n) const { return max(max(probe(now, n), watch(n)), tried(n)); }
	static constexpr float firstRaise = 0.02f, stillDraw = 0.025f, tightGap = 0.06f;
	float tried(const Node &n) const;
	void tryRaise(int now, Job &j, float since);
	bool mayBeHeld(int now, const Node &n) const;
	bool hasFollowed(const Node &n, float size) const;
	template <class TakesPart> void beginRound(int now, Job &j, float draw, float raise, TakesPart takesPart);
	float watch(const Node &n) const;
	float probe(int now, const Node &n) const;
	float most(int now, const Node &n) const { return min(mostIfIdle(n), mostIfSteady(now, n)); }
	float mostIfIdle(const Node &n) const;
	float mostIfSteady(int now, const Node &n) const;
	void move(Published &x, Value to, float band, float cost, bool forced = false);
};

inline void Enclave::regroup(int now) {
	for (Job &j : jobs)
		j.members.clear();
	vector<Node *> moved;
	for (Node *n : nodes) {
		auto known = std::find_if(jobs.begin(), jobs.end(), [&](Job &j) { return j.key == n->key; });
		Job &j = known != jobs.end() ? *known : jobs.emplace_back(Job{n->key}), *before = n->job;
		if (j.members.empty())
			j.kind = n->hinted ? 1 : n->key != 0 ? 0.5f : 0, j.priority = 1 - n->tier;
		n->job = &j, n->rank = j.members.size();
		j.members.push_back(n);
		if (before == nullptr) {
			n->began = now;
		} else if (before != &j) {
			if (before->key != 0)
				n->lastJob = seconds(now - n->began), n->prior = n->want.is;
			else
				n->prior = max(n->prior, n->last.draw.is);
			if (!device.kind->slow || now - n->began > 60000)
				n->lastJob = 0, n->memory = {};
			n->began = now, n->peak = 0, j.stirred = before->stirred = true;
			moved.push_back(n);
		}
	}
	jobs.remove_if([](Job &j) { return j.members.empty(); });
	for (Job &j : jobs)
		setContext(now, j);
	for (Node *n : moved)
		step(now, *n, true);
}

inline void Enclave::hear(int now, Node &n, const Reading &r, float inherited) {
	bool stirs = r.pinned.is != n.last.pinned.is || abs(r.draw.is - n.last.draw.is) > 0.01f + 2 * n.last.error;
	bool held = r.allPinned * n.last.pinned.is == 1 && max(r.bound.is, n.last.bound.is) < n.want.is - 0.03f;
	if (n.sensed && held && now - n.stepped < 450)
		return;
	if (!n.sensed)
		n.last = r, n.freed = now;
	if (n.stepped == 0) {
		n.mean = {r.bound.is};
		n.high = n.low = {inherited > 0 ? inherited : r.bound.is};
	}
	if (r.pinned.is == 0)
		n.freed = now;
	if (r.pinned.is == 0 && n.job->key == 0)
		n.idle = min(n.idle, r.draw.is);
	n.still.note(now, r.draw.is, r.margin());
	n.gain.highest = max(n.gain.highest, r.draw.is);
	if (seconds(r.at - n.began) >= device.window && r.draw.is > n.peak + 0.03f)
		n.peak = r.draw.is;
	n.before = n.last, n.last = r, n.sensed = true, n.job->stirred |= stirs;
	if (!n.listed)
		heard.push_back(&n);
	n.listed = true;
}

inline void Enclave::hearWhole(int now, Job &j, const Part &whole) {
	if (j.sent.nodes == 0)
		return;
	const Part &own = j.sent;
	j.apart = {whole.nodes - own.nodes, tape.minus(whole.want, own.want), tape.minus(whole.top, own.want), whole.draw - own.draw, whole.pinned - own.pinned};
	j.heard = now, j.shifted = true;
}

inline bool Enclave::isDue(int now, const Job &j) const {
	if (j.stepped == 0)
		return j.fresh;
	if (j.stirred || phaseAt(now) != j.phase)
		return now - j.stepped >= device.hurried;
	return (j.fresh || j.rhythm.regular(now)) && now - j.stepped >= device.calm;
}

inline bool Enclave::update(int now) {
	bool changed = !heard.empty();
	for (Node *n : heard)
		step(now, *n, false);
	for (Job &j : jobs) {
		bool due = isDue(now, j);
		if (due) {
			step(now, j);
			sumUp(now, j);
		}
		if (due || j.shifted) {
			publish(now, j);
			changed = true;
		}
	}
	for (Node *n : heard) {
		n->listed = false;
		if (n->job->stepped != 0 && n->job->stepped != now) {
			blend(*n);
			publish(now, *n);
		}
	}
	heard.clear();
	return changed;
}

inline void Enclave::step(int now, Node &n, bool moved) {
	Job &j = *n.job;
	const Reading &r = n.last;
	const Block &all = j.all;
	Value gap = tape.minus(r.meanBound, r.meanDraw);
	float since = n.stepped == 0 ? 1e3f : seconds(now - n.stepped);
	if (moved || n.stepped == 0 || seconds(r.at - n.began) <= device.window)
		n.past.begin(r.draw.is);
	else
		n.past.note(device, r, n.before, n.want.is, since);
	Inputs inputs = {
		{{r.bound, r.draw},
		 {r.draw, n.before.draw},
		 {r.bound, n.before.bound},
		 {r.draw, n.high},
		 {r.draw, n.low},
		 {r.draw, n.mean},
		 {n.want, r.bound},
		 {r.meanDraw, r.draw},
		 {r.draw, all[toldDraw]},
		 {gap, all[toldGap]},
		 {j.level, n.high},
		 {r.bound, all[toldBound]},
		 {gap, {}},
		 {n.need, all[toldNeed]},
		 {n.offset, {}},
		 {r.draw, {}}},
		{r.pinned.is, r.allPinned, squash(r.unsteady, 0.05f), squash(r.doubt, 0.02f), squash(r.error, 0.02f), squash(since, 3 * device.sample),
		 squash(device.within(seconds(now - n.began)), 3 * device.lap), moved ? 0 : clamp(seconds(r.at - n.began) / (device.window + 0.001f), 0, 1), float(moved), j.kind,
		 1 / std::sqrt(float(j.members.size())), squash(n.lastJob, 15), squash(device.within(seconds(now - n.freed)), 2 + device.lap), float(n.rank % 4 == 0), r.flag,
		 float(r.bound.is > 0.995f)},
		{r.pinned.id, r.pinned.id},
		{&j.memory},
		{j.context, n.past.shown},
	};
	Block o = tape.run(nodeNet, inputs, n.memory, 12, 15, limitFor(max(n.stake, leastStake / j.members.size()) * n.leverage));
	float gapApart = gap.is - all.is[toldGap];
	if (moved) {
		n.high = n.low = n.mean = j.key != 0 ? tape.toward({n.prior}, {1.05f}, o[11])
											 : tape.toward({n.idle < 9 ? max(n.idle, 0.f) : 0}, {n.prior}, device.kind->slow ? o[11] : Value{});
		n.offset = n.need = {};
	} else {
		forget(n.high, since), forget(n.low, since), forget(n.need, since / 3);
		n.offset = tape.toward(n.offset, tape.minus(r.draw, all[toldDraw]), o[0]);
		n.mean = tape.toward(n.mean, r.meanDraw, o[1]);
		Value high = tape.toward(tape.toward(tape.toward(n.high, tape.plus(j.level, n.offset), o[2]), n.mean, o[3]), r.draw, o[4]);
		n.high = tape.clamp(tape.plus(high, o[12]), -0.05f, 1.1f);
		n.low = tape.clamp(tape.plus(tape.toward(tape.toward(n.low, n.mean, o[5]), r.draw, o[6]), o[13]), -0.05f, 1.1f);
		float scale = 1 / (max(all.is[toldDraw], 0.f) + 0.1f), heeded = o.is[8];
		Value need = tape.toward(n.need, tape.make(n.offset.is * scale, {{n.offset.id, scale}}), o[7]);
		need = tape.make(need.is - heeded * gapApart + o.is[14] / 4,
						 {{need.id, 1}, {o[8].id, -gapApart}, {gap.id, -heeded}, {all[toldGap].id, heeded}, {o[14].id, 0.25f}});
		n.need = tape.clamp(need, -0.5f, 0.5f);
	}
	if (moved) {
		n.late = n.size = n.offered = 0, n.gain = {};
	} else if (r.pinned.is < n.before.pinned.is && r.draw.is < n.before.draw.is - Rhythm::dipDepth / 2) {
		j.falls = min<float>(j.falls + 1, j.members.size());
		j.dipDraw = toward(j.dipDraw, r.draw.is, 1 / j.falls);
		n.late = toward(n.late, 1 - 2 * all.is[toldPinned], 0.3f), n.size = toward(n.size, r.draw.is - j.dipDraw, 0.3f);
	}
	n.pull = o[9], n.lift = o[10], n.lean = o[15], n.stepped = now, j.fresh = true;
	if (moved && j.key == 0)
		n.pull = n.lift = {};
	float pushed = moved || r.pinned.is > 0 || n.before.pinned.is > 0 ? 0 : squash(r.bound.is - n.before.bound.is, 0.05f);
	Value told[] = {r.draw,
					r.bound,
					n.before.draw,
					n.before.bound,
					gap,
					n.high,
					n.low,
					n.need,
					r.pinned,
					{pushed * squash(r.draw.is - n.before.draw.is, 0.05f)},
					{pushed * pushed},
					{abs(gapApart)},
					{n.late * squash(n.size, 0.02f)},
					{1}};
	n.told.id = tape.reserve(16);
	for (int k = 0; k <= toldFresh; k++) {
		n.told.is[k] = told[k].is;
		if (k <= toldPinned)
			tape.link(n.told.id + k, told[k].id, 1);
	}
}

inline void Enclave::setContext(int now, Job &j) {
	if (now - j.heard >= 1000)
		j.apart = {};
	const Part &p = j.apart;
	float news[] = {float(scarce),
					j.priority,
					float(j.phase == resting),
					squash(p.nodes, max(j.sent.nodes, 1)),
					float(quick || !device.kind->slow),
					squash(p.want.is, 0.015f),
					j.ordered,
					squash(p.top.is, 0.05f),
					squash(p.draw, 0.05f),
					p.pinned};
	std::copy_n(news, 10, std::copy_n(device.traits, 6, j.context));
}

inline void Enclave::step(int now, Job &j) {
	float size = 0, freshCount = 0, stake = 0;
	for (Node *n : j.members)
		if (isLive(now, *n))
			size++, freshCount += n->told.is[toldFresh], stake += n->stake;
	float since = j.began == 0 ? 0 : seconds(now - j.stepped);
	j.stepped = now, j.fresh = j.stirred = false, j.phase = phaseAt(now);
	if (size == 0)
		return;
	Block all, fresh, allMemories, freshMemories;
	for (Block *mean : {&all, &fresh, &allMemories, &freshMemories})
		mean->id = tape.reserve(16);
	auto add = [&](Block &mean, const Block &x, float part) {
		sixteen(mean.is) += part * sixteen(x.is);
		tape.linkBlocks(mean.id, x.id, part);
	};
	Value top{-1};
	float pasts[16] = {};
	for (Node *n : j.members) {
		if (!isLive(now, *n))
			continue;
		sixteen(pasts) += sixteen(n->past.shown) / size;
		add(all, n->told, 1 / size), add(allMemories, n->memory, 1 / size);
		if (n->told.is[toldFresh] > 0 || freshCount == 0) {
			float part = 1 / (freshCount > 0 ? freshCount : size);
			add(fresh, n->told, part), add(freshMemories, n->memory, part);
		}
		n->told.is[toldFresh] = 0;
		if (n->last.draw.is > top.is)
			top = n->last.draw;
	}
	if (j.began == 0)
		j.level = j.draws[0] = j.draws[1] = all[toldHigh], j.began = now;
	float age = seconds(now - j.began), kept = 1 - squash(since, 2 * device.lap + 1), freshPart = all.is[toldFresh];
	Value draw = all[toldDraw], newest = fresh[toldDraw];
	j.followed = kept * j.followed + fresh.is[toldFollowed] * freshPart;
	j.pushed = kept * j.pushed + fresh.is[toldPushed] * freshPart;
	Rhythm &y = j.rhythm;
	if (age > device.lap + 0.0005f) {
		y.listen(now, device, draw.is, all.is[toldPinned], since);
		if (device.kind->slow)
			j.echo.listen(now, device, draw.is, all.is[toldPinned]);
	}
	auto [outOfDip, inside, turn] = y.foretell(now, device);
	float passed = float(now % device.kind->cycle) / device.kind->cycle;
	setContext(now, j);
	Inputs inputs = {
		{{newest, fresh[toldDrawBefore]},
		 {fresh[toldBound], newest},
		 {fresh[toldBound], fresh[toldBoundBefore]},
		 {all[toldGap], {}},
		 {newest, draw},
		 {newest, j.level},
		 {draw, j.draws[0]},
		 {draw, j.draws[1]},
		 {all[toldHigh], newest},
		 {all[toldLow], newest},
		 {{j.meanWant}, all[toldBound]},
		 {top, draw},
		 {{y.high}, {draw.is}},
		 {{0.25f * j.followed / (j.pushed + 0.05f)}, {}},
		 {{all.is[toldGapApart]}, {}},
		 {draw, {}}},
		{all.is[toldPinned], fresh.is[toldPinned], freshPart, 1 / std::sqrt(size), j.kind, squash(device.within(age), 3 * device.lap), squash(since, device.sample),
		 float(j.phase == resting), passed, float(scarce), outOfDip, 1 - squash(1 - y.even, 0.1f), inside, turn, squash(device.within(y.length), device.lap),
		 squash(device.within(y.period), 3 * device.lap)},
		{all[toldPinned].id, fresh[toldPinned].id},
		{&allMemories, &freshMemories},
		{j.context, pasts, j.echo.shown},
	};
	Block o = tape.run(jobNet, inputs, j.memory, 7, 9, 2 * limitFor(max(stake, leastStake)));
	tape.charge(all[toldNeed].id, 0.02f * stake * since * all.is[toldNeed]); // nothing else keeps the needs' mean near 0
	forget(j.level, since);
	j.draws[0] = tape.toward(j.draws[0], draw, o[0]), j.draws[1] = tape.toward(j.draws[1], draw, o[1]);
	j.level = tape.clamp(tape.plus(tape.toward(tape.toward(tape.toward(j.level, all[toldHigh], o[2]), top, o[3]), newest, o[4]), o[7]), -0.05f, 1.1f);
	if (j.echo.count > 0)
		j.level = tape.toward(j.level, {j.echo.coming}, tape.sigmoid(o[13]));
	j.hold = tape.sigmoid(o[12]);
	j.pull = o[5], j.balance = o[6], j.lift = o[8], j.lean = o[9], j.heed = tape.sigmoid(o[10]), j.aim = tape.sigmoid(o[11]);
	j.all = all, j.freest = max(j.freest, age > device.lap + 0.0005f ? 1 - all.is[toldPinned] : 0);
	j.ordered = max(j.ordered, 3 * (all.is[toldLateAndLarge] - 0.8f / std::sqrt(size)));
	tryRaise(now, j, since);
}

// blend is on the tape as one step, since it runs for every node whenever its job steps.
inline void Enclave::blend(Node &n) {
	const Job &j = *n.job;
	float slope, lean = sigmoid(n.lean.is + j.lean.is, slope), alone = toward(n.low.is, n.high.is, lean);
	float pull = n.pull.is * j.pull.is, rest = 1 - pull, way = j.level.is + n.offset.is - alone, byLean = rest * slope * (n.high.is - n.low.is);
	n.own = tape.make(alone + pull * way + 2 * n.lift.is * j.lift.is, {{n.low.id, rest * (1 - lean)},
																	   {n.high.id, rest * lean},
																	   {n.lean.id, byLean},
																	   {j.lean.id, byLean},
																	   {n.pull.id, j.pull.is * way},
																	   {j.pull.id, n.pull.is * way},
																	   {j.level.id, pull},
																	   {n.offset.id, pull},
																	   {n.lift.id, 2 * j.lift.is},
																	   {j.lift.id, 2 * n.lift.is}});
	if (float under = n.past.crests[0] + n.last.error - n.own.is; under > 0)
		n.own = tape.make(n.own.is + j.hold.is * under, {{n.own.id, 1 - j.hold.is}, {j.hold.id, under}});
}

inline void Enclave::sumUp(int now, Job &j) {
	j.part = {0, {}, {}, clamp(j.all.is[toldDraw], 0, 1), j.all.is[toldPinned]};
	for (Node *n : j.members)
		if (n->sensed) {
			blend(*n);
			j.part.nodes += isLive(now, *n);
		}
	Value &mean = j.part.want;
	mean.id = tape.reserve();
	for (Node *n : j.members)
		if (n->sensed && isLive(now, *n)) {
			mean.is += clamp(n->own.is, 0, 1) / j.part.nodes;
			if (0 < n->own.is && n->own.is < 1)
				tape.link(mean.id, n->own.id, 1.f / j.part.nodes);
		}
	j.part.top = mean;
}

inline void Enclave::publish(int now, Job &j) {
	j.shift = j.apart.nodes > 0 ? tape.toward({}, tape.toward(j.apart.want, j.apart.top, j.aim), j.heed) : Value{};
	j.shifted = false, j.meanWant = 0;
	for (Node *n : j.members) {
		if (n->own.id != 0)
			publish(now, *n);
		j.meanWant += isLive(now, *n) ? n->want.is / max(j.part.nodes, 1) : 0;
	}
}

inline float Enclave::tried(const Node &n) const {
	const Job &j = *n.job;
	bool isAhead = n.last.bound.is - n.last.draw.is > Rhythm::dipDepth;
	bool fell = n.last.pinned.is == 0 && n.last.draw.is < n.gain.before - Rhythm::dipDepth;
	return (j.round == 1 && j.phase != probing) || fell ? 0 : min({n.offered, isAhead ? n.last.draw.is + Rhythm::dipDepth : 1, 1.f});
}

inline void Enclave::tryRaise(int now, Job &j, float since) {
	float draw = j.all.is[toldDraw], pinned = j.all.is[toldPinned], size = j.members.size() + j.apart.nodes;
	if (j.apart.nodes > 0)
		draw = j.sent.draw + j.apart.draw, pinned = j.sent.pinned + j.apart.pinned;
	j.still.level = toward(j.still.level, draw, squash(since, 2 * device.lap + 1));
	j.still.note(now, draw, stillDraw);
	j.pinned = toward(j.pinned, pinned, squash(since, 1)), j.gain.highest = max(j.gain.highest, draw);
	int gaps = now / 8000;
	if (j.round > 0 && j.key != 0 && pinned < 0.02f && j.unused() > j.slack + 0.5f * j.raise) {
		beginRound(now, j, draw, 0, [](Node &) { return false; });
	} else if (j.round > 0 && now >= j.roundEnd) {
		beginRound(now, j, draw, 3 * j.raise, [&](Node &n) { return hasFollowed(n, size); });
	} else if (j.round == 0 && gaps != j.gaps && (gaps % 4 == 0 || !scarce) && j.phase == probing && size > 1) {
		float raise = j.key != 0 ? clamp(4 * firstRaise / std::sqrt(size), 0.007f, 2 * firstRaise) : firstRaise;
		beginRound(now, j, j.still.level, raise, [&](Node &n) { return !device.kind->inRounds() && isLive(now, n) && mayBeHeld(now, n); });
	}
	j.gaps = gaps;
}

inline bool Enclave::hasFollowed(const Node &n, float size) const {
	const Job &j = *n.job;
	Gain g = j.key != 0 ? j.gain : n.gain;
	float noise = n.last.error / (j.key != 0 ? std::sqrt(size) : 2);
	return n.offered > 0 && n.offered < 1 && g.highest - g.before > 0.5f * j.raise + noise;
}

inline bool Enclave::mayBeHeld(int now, const Node &n) const {
	const Job &j = *n.job;
	const Reading &r = n.last;
	if (j.key == 0)
		return r.error < firstRaise && r.draw.is > 0.1f && max(n.want.is, r.bound.is) - r.draw.is < tightGap && n.past.crests[0] - n.past.trough < 2 * stillDraw;
	return j.pinned > 0.02f && j.unused() < tightGap && seconds(now - j.still.since) > max(device.lap, 1.f) + 0.0005f;
}

template <class TakesPart> void Enclave::beginRound(int now, Job &j, float draw, float raise, TakesPart takesPart) {
	int round = 0;
	for (Node *n : j.members)
		if (const Reading &r = n->last; takesPart(*n))
			n->offered = max(n->offered, min(r.bound.is, r.draw.is + tightGap)) + raise, n->gain = {r.draw.is, r.draw.is}, round = j.round + 1;
		else
			n->offered = 0, n->gain = {};
	j.round = round, j.raise = raise, j.gain = {draw, draw}, j.slack = j.unused(), j.roundEnd = now + device.round;
}

inline float Enclave::watch(const Node &n) const {
	return device.kind->slow && !device.kind->inRounds() && n.job->key == 0 && !scarce && n.job->phase != resting && n.last.draw.is < 0.02f ? n.last.margin() : 0;
}

inline float Enclave::probe(int now, const Node &n) const {
	const Reading &r = n.last;
	float pinnedFor = seconds(now - n.freed), probe = r.bound.is + r.margin();
	if (r.pinned.is == 0 || pinnedFor <= device.lap)
		return 0;
	int turns = 1 + tight;
	if (pinnedFor > turns * seconds(device.kind->cycle) + 2 * device.lap)
		return min(probe + (scarce ? 0 : 0.05f), 1.f);
	return n.job->phase == probing && (now / device.kind->cycle + n.rank) % turns == 0 ? min(probe, 1.f) : 0;
}

inline float Enclave::mostIfIdle(const Node &n) const {
	const Reading &r = n.last;
	float draw = max(r.draw.is, r.meanDraw.is);
	if (n.job->key != 0 || r.at <= n.began)
		return 1;
	if ((scarce || (n.job->phase == resting && r.pinned.is == 0)) && !device.kind->slow && draw <= r.error + 0.003f)
		return r.margin();
	return r.pinned.is == 0 && draw < 0.02f ? 0.1f : 1;
}

inline float Enclave::mostIfSteady(int now, const Node &n) const {
	const Reading &r = n.last;
	int patience = device.kind->cycle * (n.job->key != 0 && n.job->rhythm.length > 0 ? 3 : 1);
	if (device.kind->slow || r.pinned.is > 0 || now - max(n.still.since, n.began) <= patience)
		return 1;
	return min(max(r.draw.is, 0.f) + r.margin() * (n.job->phase == resting ? 1 : 2), 1.f);
}

inline void Enclave::publish(int now, Node &n) {
	const Job &j = *n.job;
	float lowest = least(now, n), band = device.kind->slight * clamp(1.6f * (n.want.is + device.lowest), 0.2f, 1);
	Value want = tape.clamp(j.shift.id != 0 ? tape.plus(n.own, j.shift) : n.own, lowest, max(most(now, n), lowest), 0.01f);
	move(n.want, want, band, n.met ? n.writeCost : 0, want.is == 0 || want.is == 1 || n.want.is < lowest);
	if (j.key == 0 || j.members.size() == 1 || (device.kind->slow && j.freest <= 0.1f)) {
		n.extra = {};
		return;
	}
	float apart = n.need.is - j.all.is[toldNeed], times = 2 * j.balance.is;
	Value extra = tape.make(times * apart, {{j.balance.id, 2 * apart}, {n.need.id, times}, {j.all[toldNeed].id, -times}});
	extra.is -= clamp(extra.is, -0.01f, 0.01f);
	move(n.extra, tape.clamp(extra, -0.3f, 0.3f), min(2 * device.kind->slight, 0.012f), n.met ? 0 : n.writeCost, extra.is == 0);
}

// move lets the gradient pass as if there were no dead band. A write is charged as a smooth function of the change that caused it.
inline void Enclave::move(Published &x, Value to, float band, float cost, bool forced) {
	float change = to.is - x.is;
	x.id = to.id;
	if (change == 0 || (abs(change) <= band && !forced))
		return;
	float slope = cost * std::copysign(0.5f, change) / (abs(change) + 2 * band);
	tape.charge(to.id, slope), tape.charge(x.movedId, -slope);
	x.is = to.is, x.movedId = to.id;
}

} // namespace estimate
