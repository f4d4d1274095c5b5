// Small functions that every part of the trainer uses. Those with a namesake in internal/policy/estimate are the same as it.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <initializer_list>
#include <vector>

using std::abs, std::max, std::min, std::vector;

inline float clamp(float x, float low, float high) { return min(max(x, low), high); }
inline float squash(float x, float half) { return x / (abs(x) + half); }
inline float toward(float x, float to, float part) { return x + part * (to - x); }
inline float seconds(int millis) { return millis / 1000.f; }

// sigmoid rises from 0 to 1 much as the logistic function does, and is cheaper.
inline float sigmoid(float x, float &slope) {
	float y = x * (0.5f + x * x / 16), scale = 1 / std::sqrt(1 + y * y);
	slope = scale * scale * scale * (0.25f + x * x * (3.f / 32));
	return 0.5f + 0.5f * y * scale;
}

// Sixteen is a vector register's worth of numbers, at any address.
typedef float Sixteen __attribute__((vector_size(64), aligned(4)));
inline Sixteen &sixteen(float *first) { return *reinterpret_cast<Sixteen *>(first); }
inline const Sixteen &sixteen(const float *first) { return *reinterpret_cast<const Sixteen *>(first); }

// Random is the generator splitmix64.
struct Random {
	uint64_t state;

	float uniform() {
		uint64_t x = state += 0x9e3779b97f4a7c15;
		x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
		x = (x ^ x >> 27) * 0x94d049bb133111eb;
		return ((x ^ x >> 31) >> 40) / 16777216.f;
	}
	float between(float low, float high) { return toward(low, high, uniform()); }
	// scale is between on a logarithmic scale.
	float scale(float low, float high) { return low * std::pow(high / low, uniform()); }
	bool chance(float p) { return uniform() < p; }
	template <class T> T pick(std::initializer_list<T> among) { return among.begin()[int(uniform() * among.size())]; }
	// oneOf is pick for numbers of any type.
	double oneOf(std::initializer_list<double> among) { return pick(among); }
};
