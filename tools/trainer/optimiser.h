// Adam, in the bases in which a layer's gradients are uncorrelated. That is known as SOAP.
#pragma once

#include "network.h"

struct Matrix {
	int rows, columns;
	vector<float> cells;

	Matrix(int rows, int columns, float diagonal = 0) : rows(rows), columns(columns), cells(rows * columns) {
		for (int i = 0; i < min(rows, columns); i++)
			(*this)[i][i] = diagonal;
	}
	float *operator[](int row) { return &cells[row * columns]; }
	const float *operator[](int row) const { return &cells[row * columns]; }

	Matrix operator*(const Matrix &other) const {
		Matrix product(rows, other.columns);
		for (int i = 0; i < rows; i++)
			for (int k = 0; k < columns; k++)
				addTo(product[i], other[k], (*this)[i][k], other.columns);
		return product;
	}
	Matrix transposed() const {
		Matrix turned(columns, rows);
		for (int i = 0; i < rows; i++)
			for (int j = 0; j < columns; j++)
				turned[j][i] = (*this)[i][j];
		return turned;
	}
	void moveToward(const Matrix &other, float part) {
		for (size_t k = 0; k < cells.size(); k++)
			cells[k] = toward(cells[k], other.cells[k], part);
	}

	// orthonormalise is Gram and Schmidt's method, done twice over for accuracy.
	void orthonormalise() {
		for (int i = 0; i < rows; i++)
			for (int twice = 0; twice < 2; twice++) {
				for (int k = 0; k < i; k++)
					addTo((*this)[i], (*this)[k], -dot(i, k), columns);
				float length = std::sqrt(dot(i, i) + 1e-30f);
				for (int j = 0; j < columns; j++)
					(*this)[i][j] /= length;
			}
	}

  private:
	static void addTo(float *__restrict sum, const float *__restrict x, float times, int count) {
		for (int j = 0; j < count; j++)
			sum[j] += times * x[j];
	}
	float dot(int a, int b) const {
		float sum = 0;
		for (int j = 0; j < columns; j++)
			sum += (*this)[a][j] * (*this)[b][j];
		return sum;
	}
};

// Optimiser moves one layer's weights.
class Optimiser {
  public:
	explicit Optimiser(int layer) : rows(rowsOf[layer] + 1), columns(columnsOf(layer)), left(rows), right(columns), mean(rows, columns), square(rows, columns) {}

	void step(float *weights, const float *gradient, float rate) {
		constexpr float decay = 0.08f; // of all but the biases
		Matrix g(rows, columns);
		std::copy_n(gradient, g.cells.size(), g.cells.begin());
		left.moments.moveToward(g * g.transposed(), 0.01f);
		right.moments.moveToward(g.transposed() * g, 0.01f);
		mean.moveToward(g, 0.1f);
		Matrix back = right.basis.transposed(), turned = left.basis * g * back, move = left.basis * mean * back;
		steps++;
		for (size_t k = 0; k < g.cells.size(); k++) {
			square.cells[k] = toward(square.cells[k], turned.cells[k] * turned.cells[k], max(0.02f, 1.f / steps));
			move.cells[k] = clamp(move.cells[k] / (std::sqrt(square.cells[k]) + 1e-9f), -1, 1);
		}
		move = left.basis.transposed() * move * right.basis;
		for (int k = 0; k < rows * columns; k++)
			weights[k] -= rate * (move.cells[k] + (k < (rows - 1) * columns ? decay * weights[k] : 0));
		if (steps < 10 || steps % 10 == 0)
			left.refine(), right.refine();
	}

  private:
	// Side is the second moments of the gradients' rows or columns, and a basis that follows their eigenvectors.
	struct Side {
		Matrix moments, basis;

		explicit Side(int size) : moments(size, size), basis(size, size, 1) {}
		void refine() { // by one step of the power method
			Matrix scaled = moments;
			float trace = 1e-20f;
			for (int i = 0; i < scaled.rows; i++)
				trace += scaled[i][i];
			for (float &x : scaled.cells)
				x /= trace;
			for (int i = 0; i < scaled.rows; i++)
				scaled[i][i] += 1e-5f;
			basis = basis * scaled;
			basis.orthonormalise();
		}
	};
	int rows, columns, steps = 0;
	Side left, right;
	Matrix mean, square;
};
