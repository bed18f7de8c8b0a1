#include "common.h"

constexpr long RANK_MAX = 16;

KERNEL push(In gradients, Out residuals, Out sums, In ranks, In now, long salt, long stride, long fan_in, long every,
            long lifetime, float decay, float error, long R, long C, long shards, long senders) {
  long size = R * C;
  Buffer left(RANK_MAX * R), right(RANK_MAX * C), lengths(RANK_MAX), sent(size);
  for (long sender = 0; sender < senders; sender++)
    for (long shard = 0; shard < shards; shard++) {
      long age = sender + long(now[TURNAROUND]), at = sender * stride + shard * size;
      float *g = residuals + at, kept = (age + shard % every) % (lifetime / every * every) ? decay : 0;
      for (long i = 0; i < size; i++) g[i] = gradients[at + i] + kept * g[i];
      uint32_t seed = seed_of(now, salt + sender * 4096 + shard);
      long rank = std::min(RANK_MAX, long(ranks[shard] * every + uniform(seed + 1, shard)));
      if ((age + shard + 1) % every || !rank) continue;
      float norm = std::sqrt(dot(g, g, size)) + 1e-15f;
      for (int i = 0; i < rank * C; i++) right[i] = uniform(seed, i) - 0.5f;
      for (float unit : {norm, norm * norm}) {
        for (long r = 0; r < R; r++)
          for (long p = 0; p < rank; p++) left[p * R + r] = dot(&right[p * C], g + r * C, C) / unit;
        orthonormal(&left[0], &lengths[0], rank, R, 1e-5f);
        multiply(&right[0], &left[0], g, rank, C, R);
      }
      for (long p = 0; p < rank; p++) {
        float noise = std::sqrt(12 * error * (1 - error) * dot(&right[p * C], &right[p * C], C) / C);
        for (int i = p * C; i < (p + 1) * C; i++)
          right[i] = (1 - error) * right[i] + noise * (uniform(seed + 2, i) - 0.5f);
      }
      multiply(&sent[0], &left[0], &right[0], R, C, rank, TURNED);
      add(g, &sent[0], -1, size), add(sums + sender / fan_in * stride + shard * size, &sent[0], 1, size);
    }
}

KERNEL follow(In aim, Out published, Out served, In basis, In variances, In second, In products, In now,
              float damping, long R, long C, long P, long shards) {
  long size = R * C;
  Buffer gap(size), left(R), right(C), weighted(C), sums(C), weights(R);
  for (long shard = 0; shard < shards; shard++, basis += P * C, variances += P, second += R) {
    long at = shard * size;
    for (long i = 0; i < size; i++) gap[i] = aim[at + i] - published[at + i];
    float rest = remaining_variance(variances, C, P), mean = 1e-30f;
    for (long r = 0; r < R; r++) mean += second[r] / R;
    for (long r = 0; r < R; r++) weights[r] = std::sqrt(second[r] / mean + 0.01f);
    auto weigh_right = [&] {
      set(&weighted[0], &right[0], rest + damping, C);
      for (long p = 0; p < P; p++)
        add(&weighted[0], basis + p * C, dot(basis + p * C, &right[0], C) * std::max(variances[p] - rest, 0.f), C);
    };
    float each = products[shard], version = now[VERSION] + shard;
    for (int i = 0; i < int(each * (version + 1)) - int(each * version); i++) {
      for (int c = 0; c < C; c++) right[c] = uniform(seed_of(now, 50 + i), shard * C + c) - 0.5f;
      float squares = 0;
      for (int round = 0; round < 3; round++) {
        weigh_right();
        float top = 1e-30f;
        for (long r = 0; r < R; r++) top = std::max(top, std::abs(left[r] = dot(&gap[r * C], &weighted[0], C)));
        std::ranges::fill(sums, 0), squares = 0;
        for (long r = 0; r < R; r++) {
          left[r] = std::floor(left[r] * 7 / top + 0.5f);
          add(&sums[0], &gap[r * C], left[r] * weights[r], C), squares += left[r] * left[r] * weights[r];
        }
        float power = dot(&sums[0], &sums[0], C) / C;
        for (long c = 0; c < C; c++) right[c] = (sums[c] * sums[c] > power ? 3.f : 1.f) * (sums[c] < 0 ? -1.f : 1.f);
      }
      weigh_right();
      float factor = dot(&sums[0], &weighted[0], C) / (squares * dot(&right[0], &weighted[0], C) + 1e-30f);
      for (long r = 0; r < R; r++) add(&gap[r * C], &right[0], -factor * left[r], C);
    }
    for (long i = 0; i < size; i++) published[at + i] = served[at + i] = aim[at + i] - gap[i];
  }
}
