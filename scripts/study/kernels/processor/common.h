// Seeded noise, and arithmetic on matrices whose rows are a multiple of 16 long.
#pragma once
#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

#define KERNEL extern "C" void
using In = const float *__restrict;
using Out = float *__restrict;
using Buffer = std::vector<float>;
typedef float Lanes __attribute__((vector_size(64), aligned(4), may_alias));

// As in columns.py.
enum { SEED, SLOT_TO_FILL, ADDS_TO_SLOT, TURNAROUND, VERSION };
enum { HAS_GRADIENT, SLOT_TO_READ, MOMENTUM_RATE, SECOND_RATE, RATE, SHARE, VELOCITY_RATE, BIAS_RATE };

inline uint32_t scramble(uint32_t x) {
  x = (x ^ x >> 16) * 0x7FEB352D;
  x = (x ^ x >> 15) * 0x2C1B3C6D;
  return x ^ x >> 15;
}

inline uint32_t seed_of(In now, long salt) { return scramble(scramble(now[SEED]) + salt); }

inline float uniform(uint32_t seed, uint32_t index) {
  return int(scramble(scramble(index) + seed) >> 8) * (1.f / 16777216);
}

// Unlike the library's, a loop can vectorize it.
inline float exponential(float x) {
  x = std::min(std::max(x, -60.f), 60.f) * 1.44269504f;
  float whole = std::floor(x + 0.5f), f = x - whole;
  float tail = 0.05550327f + f * (0.00961806f + f * (0.00134004f + f * 0.00015461f));
  return (1 + f * (0.69314718f + f * (0.24022650f + f * tail))) * std::bit_cast<float>((int(whole) + 127) << 23);
}

inline float sigmoid(float x) { return 1 / (1 + exponential(-x)); }

inline Lanes &lanes(const float *at) { return *(Lanes *)at; }

inline float dot(const float *x, const float *y, long n) {
  Lanes sums{};
  for (long i = 0; i < n; i += 16) sums += lanes(x + i) * lanes(y + i);
  float sum = 0;
  for (int i = 0; i < 16; i++) sum += sums[i];
  return sum;
}

inline void add(float *to, const float *from, float by, long n) {
  for (long i = 0; i < n; i += 16) lanes(to + i) += by * lanes(from + i);
}

inline void set(float *to, const float *from, float by, long n) {
  for (long i = 0; i < n; i += 16) lanes(to + i) = by * lanes(from + i);
}

inline float remaining_variance(In variances, long C, long P) {
  float rest = C;
  for (long p = 0; p < P; p++) rest -= variances[p];
  return std::max(rest, 0.f) / (C - std::min(P, C / 2));
}

void transpose(Out to, In from, long rows, long columns);

enum Form { PLAIN = 0, TURNED = 1, ADDS = 2 };
// c[m, n] = a[m, k] b[k, n]. If TURNED, a is [k, m].
void multiply(float *c, const float *a, const float *b, long m, long n, long k, int form = PLAIN);

// Modified Gram-Schmidt. A row that is left no longer than `least` becomes zero.
void orthonormal(float *rows, Out lengths, long count, long columns, float least = 0);
