// The tape records how each number of a play came from earlier ones, and then follows that backwards from the loss to the weights.
//
// A play is a loop through devices and networks that runs for thousands of steps, so its exact gradient explodes.
// The tape therefore damps and clips what passes through each run of a network.
#pragma once

#include "network.h"

#include <memory>
#include <stdexcept>

// Value is a number and its place on the tape. Constants have the place 0.
struct Value {
	float is = 0;
	int id = 0;
};

// Block is 16 numbers at consecutive places.
struct Block {
	float is[16] = {};
	int id = 0;

	Value operator[](int k) const { return {is[k], id + k}; }
};

struct Term {
	int id;
	float slope;
};

// Inputs are what a network is shown, as in network.run. A difference is its first value less its second.
struct Inputs {
	Value differences[16][2];
	float facts[16];
	int pinnedIds[2]; // the first two facts say what is pinned, and only they pass a gradient
	const Block *others[2];
	const float *plain[3]; // blocks that pass no gradient
};

class Tape {
  public:
	const Weights *weights = nullptr;

	void clear() {
		std::fill_n(pulls.get(), ids, 0.f);
		ids = 16; // a constant Block has the first 16 places
		linkCount = runCount = 0;
	}
	int runs() const { return runCount; }

	// reserve returns the first of some new places.
	int reserve(int count = 1) { return (ids += count) - count; }
	// link says how the value at one place changes with that at an earlier one.
	void link(int to, int from, float slope) { links[linkCount++] = {to, from, slope}; }
	void linkBlocks(int to, int from, float slope) { link(-to, from, slope); }
	// charge says how the loss changes with the value at a place.
	void charge(int id, float slope) { pulls[id] += slope; }

	Value make(float is, std::initializer_list<Term> terms) {
		int id = reserve();
		for (const Term &t : terms)
			link(id, t.id, t.slope);
		return {is, id};
	}
	Value plus(Value a, Value b) { return make(a.is + b.is, {{a.id, 1}, {b.id, 1}}); }
	Value minus(Value a, Value b) { return make(a.is - b.is, {{a.id, 1}, {b.id, -1}}); }
	Value toward(Value x, Value to, Value part) {
		return make(::toward(x.is, to.is, part.is), {{x.id, 1 - part.is}, {to.id, part.is}, {part.id, to.is - x.is}});
	}
	Value sigmoid(Value x) {
		float slope, y = ::sigmoid(x.is, slope);
		return make(y, {{x.id, slope}});
	}
	// fade keeps a value, and only a part of its gradient.
	Value fade(Value x, float part) { return make(x.is, {{x.id, part}}); }
	// clamp passes only a pull inwards once a value is beyond a limit and its slack. Any other would push for ever.
	Value clamp(Value x, float low, float high, float slack = 0) {
		float is = ::clamp(x.is, low, high);
		if (abs(x.is - is) <= slack)
			return {is, x.id};
		return make(is, {{-x.id, x.is < low ? 1.f : -1.f}});
	}

	// run is network.run. Its outputs' gradients are clipped in proportion to limit.
	Block run(Net net, const Inputs &inputs, Block &memory, int gates, int steps, float limit);
	// rewind adds the loss's gradient to a sum for each weight.
	void rewind(float *gradient);

  private:
	// A negative `to` marks a link between Blocks, and a negative `from` one of clamp.
	struct Link {
		int to, from;
		float slope;
	};
	struct Run {
		Activations activations;
		float slopes[::outputs], kept[16], excess[16], limit;
		Net net;
		int linksBefore, outputs, differences[16][2], pinned[2], memory, others[2];
	};

	// Pages that are never used cost nothing.
	static constexpr int mostIds = 64 << 20, mostLinks = 128 << 20, mostRuns = 1 << 20;
	std::unique_ptr<float[], void (*)(void *)> pulls{static_cast<float *>(calloc(mostIds, sizeof(float))), free}; // the loss's gradient at each place
	std::unique_ptr<Link[]> links{new Link[mostLinks]};
	std::unique_ptr<Run[]> allRuns{new Run[mostRuns]};
	int ids = 0, linkCount = 0, runCount = 0;

	void rewindLinks(int until);
	void rewindRun(const Run &r, Backwards &backwards);
};

inline Block Tape::run(Net net, const Inputs &inputs, Block &memory, int gates, int steps, float limit) {
	if (runCount == mostRuns || linkCount > mostLinks / 2 || ids > mostIds / 2)
		throw std::length_error("the machine is too large for the tape");
	Run &r = allRuns[runCount++];
	r.net = net, r.limit = limit, r.linksBefore = linkCount, r.outputs = reserve(32), r.memory = memory.id;
	float *in = r.activations.in, differences[16];
	for (int k = 0; k < 16; k++) {
		auto &[a, b] = inputs.differences[k];
		differences[k] = a.is - b.is;
		r.differences[k][0] = a.id, r.differences[k][1] = b.id;
	}
	for (int k = 0; k < 16; k++) {
		in[fineAt + k] = squash(differences[k], 0.015f);
		in[coarseAt + k] = squash(differences[k], 0.25f);
	}
	sixteen(in + factsAt) = sixteen(inputs.facts);
	sixteen(in + memoryAt) = sixteen(memory.is);
	std::copy_n(inputs.pinnedIds, 2, r.pinned);
	for (int k = 0; k <= net; k++) {
		sixteen(in + othersAt + 16 * k) = sixteen(inputs.others[k]->is);
		r.others[k] = inputs.others[k]->id;
	}
	for (int k = 0; tracedOf[net] + 16 * k < inputsOf[net]; k++)
		sixteen(in + tracedOf[net] + 16 * k) = sixteen(inputs.plain[k]);

	float sums[outputs], gated[outputs];
	runForwards(*weights, net, r.activations, sums);
	for (int k = 0; k < outputs; k++)
		gated[k] = ::sigmoid(sums[k], r.slopes[k]);
	Block out;
	out.id = r.outputs, memory.id = r.outputs + 16;
	for (int k = 0; k < 16; k++) {
		float gate = gated[16 + k], change = 2 * gated[32 + k] - 1 - memory.is[k], x = sums[k];
		memory.is[k] += gate * change;
		r.kept[k] = 1 - gate, r.slopes[16 + k] *= change, r.slopes[32 + k] *= 2 * gate;
		out.is[k] = k < gates ? gated[k] : k < steps ? 0.01f * x * (1 + abs(x)) : x;
		r.slopes[k] = k < gates ? r.slopes[k] : k < steps ? 0.01f + 0.02f * abs(x) : 1;
		r.excess[k] = x - ::clamp(x, -5, 5);
	}
	return out;
}

inline void Tape::rewind(float *gradient) {
	Backwards backwards[2] = {{*weights, nodeNet, gradient}, {*weights, jobNet, gradient}};
	for (int k = runCount - 1; k >= 0; k--) {
		for (size_t line = 0; k >= 2 && line < sizeof(Run); line += 64)
			__builtin_prefetch(reinterpret_cast<char *>(&allRuns[k - 2]) + line);
		rewindLinks(allRuns[k].linksBefore);
		rewindRun(allRuns[k], backwards[allRuns[k].net]);
	}
}

inline void Tape::rewindLinks(int until) {
	constexpr float inwards = 0.2f; // the part of a pull that passes a limit
	float *pull = pulls.get();
	for (int k = linkCount - 1; k >= until; k--) {
		Link l = links[k];
		if (l.to < 0)
			sixteen(pull + l.from) += l.slope * sixteen(pull - l.to);
		else if (l.from < 0)
			pull[-l.from] += inwards * l.slope * min(l.slope * pull[l.to], 0.f);
		else
			pull[l.from] += l.slope * pull[l.to];
	}
	linkCount = until;
}

inline void Tape::rewindRun(const Run &r, Backwards &backwards) {
	constexpr float damping = 0.9f, taming = 1e-5f; // the second pulls outputs back from where a sigmoid is flat
	auto clip = [&](float x, float times) { return ::clamp(x, -times * r.limit, times * r.limit); };
	float *pull = pulls.get(), ofSums[outputs], ofMemory[16], ofInputs[tracedOf[jobNet]] = {}, ofDifferences[16];
	for (int k = 0; k < 16; k++) {
		ofMemory[k] = clip(pull[r.outputs + 16 + k], 0.1f);
		ofSums[k] = clip(pull[r.outputs + k], 3) * r.slopes[k] + taming * r.limit * r.excess[k];
		ofSums[16 + k] = ofMemory[k] * r.slopes[16 + k];
		ofSums[32 + k] = ofMemory[k] * r.slopes[32 + k];
	}
	backwards.run(r.activations, ofSums, ofInputs);
	for (int k = 0; k < 16; k++) {
		float fine = 1 - abs(r.activations.in[fineAt + k]), coarse = 1 - abs(r.activations.in[coarseAt + k]);
		ofDifferences[k] = clip(damping * ofInputs[fineAt + k] * fine * fine / 0.015f + ofInputs[coarseAt + k] * coarse * coarse / 0.25f, 1);
	}
	for (int k = 0; k < 16; k++) {
		pull[r.differences[k][0]] += ofDifferences[k];
		pull[r.differences[k][1]] -= ofDifferences[k];
	}
	for (int k = 0; k < 2; k++)
		pull[r.pinned[k]] += clip(ofInputs[factsAt + k], 0.02f);
	if (r.net == nodeNet) // its first difference is of the bound and the draw, which go back into the devices
		for (int id : r.differences[0])
			pull[id] = clip(pull[id], 1);
	sixteen(pull + r.memory) += damping * sixteen(ofInputs + memoryAt) + sixteen(ofMemory) * sixteen(r.kept);
	for (int k = 0; k <= r.net; k++)
		sixteen(pull + r.others[k]) += damping * sixteen(ofInputs + othersAt + 16 * k);
}
