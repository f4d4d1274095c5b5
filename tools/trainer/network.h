// The two networks, forwards and backwards. Forwards they are those of network.go.
#pragma once

#include "maths.h"

constexpr int width = 48; // units in a hidden layer
constexpr int outputs = 48;	 // a block of results, and two that update the memory

enum Net { nodeNet, jobNet };

// A network's inputs come in blocks of 16. Those of others are the job's memory for a node, and two means of its nodes' memories for a job.
enum InputBlock { fineAt = 0, coarseAt = 16, factsAt = 32, memoryAt = 48, othersAt = 64 };
constexpr int tracedOf[2] = {80, 96}; // the inputs that pass a gradient
constexpr int inputsOf[2] = {112, 144}; // the rest are the context, the past and a job's echo

// Each network has three layers. A layer is a matrix with a row for each input, and a last row of biases.
constexpr int layerCount = 6, rowsOf[layerCount] = {inputsOf[nodeNet], width, width, inputsOf[jobNet], width, width};
constexpr int columnsOf(int layer) { return layer % 3 == 2 ? outputs : width; }
constexpr int layerAt(int layer) { return layer == 0 ? 0 : layerAt(layer - 1) + (rowsOf[layer - 1] + 1) * columnsOf(layer - 1); }
constexpr int weightCount = layerAt(layerCount);

struct Weights {
	alignas(64) float forwards[weightCount];
	alignas(64) float backwards[weightCount]; // the same matrices, transposed

	void transpose() {
		for (int layer = 0; layer < layerCount; layer++)
			for (int row = 0, rows = layer % 3 == 0 ? tracedOf[layer / 3] : width, at = layerAt(layer); row < rows; row++)
				for (int k = 0; k < columnsOf(layer); k++)
					backwards[at + k * rows + row] = forwards[at + row * columnsOf(layer) + k];
	}
};

template <int rows, int columns> void multiply(const float *matrix, const float *in, float *out, bool withBiases) {
	constexpr int blocks = columns / 16;
	Sixteen even[blocks] = {}, odd[blocks] = {}; // two sums keep the processor busy
	for (int k = 0; withBiases && k < blocks; k++)
		even[k] = sixteen(matrix + rows * columns + 16 * k);
	for (int row = 0; row < rows; row += 2)
		for (int k = 0; k < blocks; k++) {
			even[k] += in[row] * sixteen(matrix + row * columns + 16 * k);
			odd[k] += in[row + 1] * sixteen(matrix + (row + 1) * columns + 16 * k);
		}
	for (int k = 0; k < blocks; k++)
		sixteen(out + 16 * k) = even[k] + odd[k];
}

// Activations are what one run of a network leaves for the way back.
struct Activations {
	float in[inputsOf[jobNet]], first[width], second[width];
};

inline void runForwards(const Weights &weights, Net net, Activations &a, float *out) {
	auto matrix = [&](int layer) { return weights.forwards + layerAt(3 * net + layer); };
	if (net == nodeNet)
		multiply<inputsOf[nodeNet], width>(matrix(0), a.in, a.first, true);
	else
		multiply<inputsOf[jobNet], width>(matrix(0), a.in, a.first, true);
	for (float &x : a.first)
		x = max(x, 0.f);
	multiply<width, width>(matrix(1), a.first, a.second, true);
	for (float &x : a.second)
		x = max(x, 0.f);
	multiply<width, outputs>(matrix(2), a.second, out, true);
}

// Backwards takes one network's runs backwards, and adds the gradient of its weights to a sum.
// It does that for 32 runs at a time, which keeps the sums in registers.
class Backwards {
  public:
	Backwards(const Weights &weights, Net net, float *gradient) : weights(weights), net(net), gradient(gradient) {}
	~Backwards() { flush(); }

	// run takes the gradient of the last layer's sums, and gives that of the inputs.
	void run(const Activations &a, const float *ofOutputs, float *ofInputs) {
		auto matrix = [&](int layer) { return weights.backwards + layerAt(3 * net + layer); };
		auto &d = ofSums[waiting];
		std::copy_n(ofOutputs, outputs, d[2]);
		multiply<outputs, width>(matrix(2), d[2], d[1], false);
		for (int k = 0; k < width; k++)
			d[1][k] = a.second[k] > 0 ? d[1][k] : 0;
		multiply<width, width>(matrix(1), d[1], d[0], false);
		for (int k = 0; k < width; k++)
			d[0][k] = a.first[k] > 0 ? d[0][k] : 0;
		if (net == nodeNet)
			multiply<width, tracedOf[nodeNet]>(matrix(0), d[0], ofInputs, false);
		else
			multiply<width, tracedOf[jobNet]>(matrix(0), d[0], ofInputs, false);
		runs[waiting++] = &a;
		if (waiting == batch)
			flush();
	}

  private:
	static constexpr int batch = 32;
	const Weights &weights;
	Net net;
	float *gradient;
	int waiting = 0;
	const Activations *runs[batch];
	alignas(64) float ofSums[batch][3][width];

	void flush() {
		flush<width>(0), flush<width>(1), flush<outputs>(2);
		waiting = 0;
	}

	template <int columns> void flush(int layer) {
		constexpr int blocks = columns / 16, together = 8;
		float *matrix = gradient + layerAt(3 * net + layer);
		int rows = rowsOf[3 * net + layer];
		for (int first = 0; first < rows; first += together) {
			Sixteen sums[together][blocks] = {};
			for (int r = 0; r < waiting; r++) {
				const float *in = (layer == 0 ? runs[r]->in : layer == 1 ? runs[r]->first : runs[r]->second) + first;
				for (int row = 0; row < together; row++)
					for (int k = 0; k < blocks; k++)
						sums[row][k] += in[row] * sixteen(ofSums[r][layer] + 16 * k);
			}
			for (int row = 0; row < together; row++)
				for (int k = 0; k < blocks; k++)
					sixteen(matrix + (first + row) * columns + 16 * k) += sums[row][k];
		}
		for (int r = 0; r < waiting; r++)
			for (int k = 0; k < columns; k++)
				matrix[rows * columns + k] += ofSums[r][layer][k];
	}
};
