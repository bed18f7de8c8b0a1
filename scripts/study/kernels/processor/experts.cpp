#include "common.h"

constexpr long CHUNK = 128, BATCH = 16;

static void gather(Out to, In from, const int *which, long count, long E) {
  for (long i = 0; i < count; i++) set(to + i * E, from + which[i] * E, 1, E);
}

static void scatter(Out to, In from, const int *which, long count, long E) {
  for (long i = 0; i < count; i++) set(to + which[i] * E, from + i * E, 1, E);
}

KERNEL experts_forward(In sent, In first, In second, int *slots, int *messages, int *rows, int *ends, Out out, long E,
                       long F, long experts) {
  Buffer x(BATCH * E), h(BATCH * F), turned(E * F);
  for (long expert = 0; expert < experts; expert++, first += F * E, second += F * E) {
    transpose(&turned[0], first, F, E);
    for (long r = ends[expert] - rows[expert]; r < ends[expert]; r += BATCH) {
      long n = std::min(BATCH, ends[expert] - r);
      gather(&x[0], sent, messages + r, n, E);
      multiply(&h[0], &x[0], &turned[0], n, F, E);
      for (long i = 0; i < n * F; i++) h[i] *= std::max(h[i], 0.f);
      multiply(&x[0], &h[0], second, n, E, F);
      scatter(out, &x[0], slots + r, n, E);
    }
  }
}

KERNEL experts_backward(In sent, In dout, In first, In second, int *slots, int *messages, int *rows, int *ends, Out dx,
                        Out dfirst, Out dsecond, In now, long slot_count, long ring_stride, long E, long F, long chunks,
                        long experts) {
  long size = CHUNK * E, ring = long(now[SLOT_TO_FILL]) * ring_stride;
  Buffer x(BATCH * E), g(BATCH * E), h(BATCH * CHUNK), dh(BATCH * CHUNK), turned(2 * size), sums(2 * size);
  for (long part = 0; part < experts * chunks; part++) {
    long expert = part / chunks, at = part * size;
    transpose(&turned[0], first + at, CHUNK, E), transpose(&turned[size], second + at, CHUNK, E);
    // The sums are kept transposed, since long rows multiply faster.
    std::ranges::fill(sums, 0);
    if (now[ADDS_TO_SLOT])
      transpose(&sums[0], dfirst + ring + at, CHUNK, E), transpose(&sums[size], dsecond + ring + at, CHUNK, E);
    for (long r = ends[expert] - rows[expert]; r < ends[expert]; r += BATCH) {
      long n = std::min(BATCH, ends[expert] - r);
      gather(&x[0], sent, messages + r, n, E), gather(&g[0], dout, slots + r, n, E);
      multiply(&h[0], &x[0], &turned[0], n, CHUNK, E), multiply(&dh[0], &g[0], &turned[size], n, CHUNK, E);
      for (long i = 0; i < n * CHUNK; i++) {
        float on = std::max(h[i], 0.f);
        dh[i] *= 2 * on, h[i] = on * on;
      }
      multiply(&sums[0], &x[0], &dh[0], E, CHUNK, n, TURNED | ADDS);
      multiply(&sums[size], &g[0], &h[0], E, CHUNK, n, TURNED | ADDS);
      multiply(&x[0], &dh[0], first + at, n, E, CHUNK);
      scatter(dx + part % chunks * slot_count * E, &x[0], slots + r, n, E);
    }
    transpose(dfirst + ring + at, &sums[0], E, CHUNK), transpose(dsecond + ring + at, &sums[size], E, CHUNK);
  }
}
