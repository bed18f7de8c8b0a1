#include "common.h"

constexpr float NESTEROV = 0.35f, WEIGHT_DECAY = 0.003f;

namespace {

// The room in which one shard after another is stepped.
struct Shard {
  long R, C, P;
  float damping, epsilon;
  long size = R * C, side = std::min(R, C);
  Buffer turned = Buffer(C * P), along = Buffer(R * P), more = Buffer(P);
  Buffer x = Buffer(size), next = Buffer(size), gram = Buffer(side * side), factor = Buffer(side * side);
  float gain = 0, *basis = nullptr;

  void precondition(In g, float *own_basis, Out variances, float rate) {
    basis = own_basis;
    if (float power = dot(g, g, size) / C; power > 1e-24f) {
      transpose(&turned[0], basis, P, C);
      multiply(&along[0], g, &turned[0], R, P, C);
      set(&along[0], &along[0], rate / power, R * P);
      for (long p = 0; p < P; p++) set(basis + p * C, basis + p * C, (1 - rate) * variances[p] + 1e-3f, C);
      multiply(basis, &along[0], g, P, C, R, TURNED | ADDS);
      orthonormal(basis, variances, std::min(P, C / 2), C);
    }
    transpose(&turned[0], basis, P, C);
    float rest = remaining_variance(variances, C, P);
    gain = 1 / std::sqrt(rest + damping);
    for (long p = 0; p < P; p++) more[p] = 1 / std::sqrt(std::max(variances[p], rest) + damping) - gain;
  }

  void whiten(float *w) {
    multiply(&along[0], w, &turned[0], R, P, C);
    for (long r = 0; r < R; r++)
      for (long p = 0; p < P; p++) along[r * P + p] *= more[p];
    set(w, w, gain, size);
    multiply(w, &along[0], basis, R, C, P, ADDS);
  }

  // On the matrix's tall form.
  void newton_schulz(float *w) {
    set(w, w, 1 / (std::sqrt(dot(w, w, size)) + 1e-15f), size);
    R > C ? set(&x[0], w, 1, size) : transpose(&x[0], w, R, C);
    for (int round = 0; round < 4; round++) {
      multiply(&gram[0], &x[0], &x[0], side, side, size / side, TURNED);
      multiply(&factor[0], &gram[0], &gram[0], side, side, side);
      for (long i = 0; i < side * side; i++) factor[i] = 2.0315f * factor[i] - 4.775f * gram[i];
      for (long i = 0; i < side; i++) factor[i * side + i] += 3.4445f;
      multiply(&next[0], &x[0], &factor[0], size / side, side, side);
      std::swap(x, next);
    }
    R > C ? set(w, &x[0], 1, size) : transpose(w, &x[0], C, R);
    set(w, w, 1 / std::sqrt(dot(w, w, size) / size + 1e-30f), size);
  }

  void scale_rows(float *w, float *g, Out second, float rate) {
    whiten(g);
    float sum = 0;
    for (long r = 0; r < R; r++) sum += second[r] += (dot(g + r * C, g + r * C, C) / C - second[r]) * rate;
    for (long r = 0; r < R; r++, w += C) {
      float floor = std::sqrt(second[r]) + epsilon * std::sqrt(sum / R) + 1e-15f;
      set(w, w, 1 / std::max(floor, std::sqrt(dot(w, w, C) / C)), C);
    }
  }
};

} // namespace

KERNEL step_matrices(In gradient, Out master, Out momentum, Out basis, Out variances, Out second, Out velocity, Out aim,
                     In rates, In lead, In step, long ring_stride, float damping, float epsilon, long R, long C, long P,
                     long FLIPPED, long ADAM, long WHITENS_AFTER, long LEADS, long shards) {
  if (!step[HAS_GRADIENT]) return;
  Shard room{R, C, P, damping, epsilon};
  long size = R * C;
  Buffer g(size), w(size), stored(size);
  gradient += long(step[SLOT_TO_READ]) * ring_stride;
  for (long shard = 0, at = 0; shard < shards; shard++, at += size) {
    for (long i = 0; i < size; i++) {
      momentum[at + i] += (gradient[at + i] - momentum[at + i]) * step[MOMENTUM_RATE];
      stored[i] = momentum[at + i] + (gradient[at + i] - momentum[at + i]) * NESTEROV;
    }
    if (FLIPPED) transpose(&g[0], gradient + at, C, R), transpose(&w[0], &stored[0], C, R);
    else set(&g[0], gradient + at, 1, size), std::swap(w, stored);
    room.precondition(&g[0], basis + shard * P * C, variances + shard * P, step[SECOND_RATE]);
    room.whiten(&w[0]);
    ADAM ? room.scale_rows(&w[0], &g[0], second + shard * R, step[SECOND_RATE]) : room.newton_schulz(&w[0]);
    if (WHITENS_AFTER) room.whiten(&w[0]);
    FLIPPED ? transpose(&stored[0], &w[0], R, C) : std::swap(w, stored);
    set(&stored[0], &stored[0], -step[RATE] * rates[shard], size);
    for (long i = 0; i < size; i++)
      aim[at + i] = master[at + i] = master[at + i] * (1 - step[RATE] * WEIGHT_DECAY) + stored[i];
    for (long i = 0; LEADS && i < size; i++) {
      velocity[at + i] += (stored[i] / step[SHARE] - velocity[at + i]) * step[VELOCITY_RATE];
      aim[at + i] += lead[shard] * velocity[at + i];
    }
  }
}

KERNEL step_vectors(In g, Out master, Out momentum, Out second, In step, long taps, float epsilon, long blocks) {
  for (long first = 0; step[HAS_GRADIENT] && first < 1024 * blocks; first += 1024) {
    float sum = 0;
    for (long i = first; i < first + 1024; i++) {
      momentum[i] += (g[i] - momentum[i]) * step[MOMENTUM_RATE];
      sum += second[i] += (g[i] * g[i] - second[i]) * step[SECOND_RATE];
    }
    for (long i = first; i < first + 1024; i++) {
      float update = momentum[i] + (g[i] - momentum[i]) * NESTEROV;
      update /= std::max(std::sqrt(second[i]) + epsilon * std::sqrt(sum / 1024) + 1e-15f, std::abs(update));
      master[i] -= update * step[RATE] * (i < taps ? 0.02f : step[BIAS_RATE]);
    }
  }
}
