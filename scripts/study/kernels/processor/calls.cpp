#include "common.h"

enum { INPUT, OUTPUT, LOST_FORWARD, LOST_BACKWARD, OUTPUT_GRADIENT, INPUT_GRADIENT, AWAITED };
constexpr long SLOTS_MAX = 32;

// For 1 to 4 bits. The edge between two levels is their mean.
static const Buffer LEVELS[] = {{0.7979f},
                                {0.4528f, 1.5104f},
                                {0.2451f, 0.756f, 1.344f, 2.152f},
                                {0.1284f, 0.3881f, 0.6568f, 0.9424f, 1.256f, 1.618f, 2.069f, 2.733f}};

static void round_to_levels(Out row, const Buffer &levels, bool unbiased, long E) {
  float square = dot(row, row, E), size = std::sqrt(square / E), overlap = 0, power = 0;
  for (long c = 0; c < E; c += 16) {
    Lanes x = lanes(row + c), magnitude = x < 0 ? -x : x, coded = levels[0] + Lanes{};
    for (size_t i = 1; i < levels.size(); i++)
      coded = magnitude > (levels[i - 1] + levels[i]) / 2 * size ? levels[i] + Lanes{} : coded;
    overlap += dot((float *)&coded, (float *)&magnitude, 16), power += dot((float *)&coded, (float *)&coded, 16);
    lanes(row + c) = x < 0 ? -coded : coded;
  }
  set(row, row, unbiased ? square / (overlap + 1e-36f) : overlap / power, E);
}

static void quantize(float *rows, long count, uint32_t seed, int bits, In turn, bool unbiased, long E) {
  if (!bits) return;
  Buffer signs(16 * E), turned(16 * E), back(E * E);
  transpose(&back[0], turn, E, E);
  for (long first = 0; first < count; first += 16, rows += 16 * E) {
    for (int i = 0; i < 16 * E; i++) rows[i] *= signs[i] = uniform(seed, first * E + i) < 0.5f ? -1.f : 1.f;
    multiply(&turned[0], rows, turn, 16, E, E);
    for (long i = 0; i < 16; i++) round_to_levels(&turned[i * E], LEVELS[bits - 1], unbiased, E);
    multiply(rows, &turned[0], &back[0], 16, E, E);
    for (long i = 0; i < 16 * E; i++) rows[i] *= signs[i];
  }
}

// One token's visits: the weight of each, the same or zero if it was lost, and the sum of those.
struct Visits {
  float sent[SLOTS_MAX], answered[SLOTS_MAX], arrived = 1e-12f;

  Visits(In weight, const int *visit, long n, long K, long V, uint32_t seed, float lost) {
    std::fill_n(sent, V, 1e-20f);
    for (long slot = n * K; slot < (n + 1) * K; slot++) sent[visit[slot]] += weight[slot];
    for (long v = 0; v < V; v++) arrived += answered[v] = uniform(seed, n * V + v) >= lost ? sent[v] : 0;
  }
};

KERNEL send(In ask, Out sent, In turn, In now, long salt, float bits, long A, long E, long V, long blocks) {
  for (long message = 0; message < 64 * blocks; message++) set(sent + message * E, ask + message / V * A, 1, E);
  quantize(sent, 64 * blocks, seed_of(now, salt + INPUT), bits, turn, false, E);
}

KERNEL mix_forward(In out, In weight, int *visit, Out reply, Out y, In turn, In now, long salt, float bits, float lost,
                   float scale, long E, long K, long V, long blocks) {
  long N = 16 * blocks;
  uint32_t seed = seed_of(now, salt + LOST_FORWARD);
  std::fill_n(reply, N * V * E, 0), std::fill_n(y, N * E, 0);
  for (long n = 0; n < N; n++) {
    Visits visits(weight, visit, n, K, V, seed, lost);
    for (long slot = n * K; slot < (n + 1) * K; slot++)
      add(reply + (n * V + visit[slot]) * E, out + slot * E, weight[slot] / visits.sent[visit[slot]], E);
  }
  quantize(reply, N * V, seed_of(now, salt + OUTPUT), bits, turn, false, E);
  for (long n = 0; n < N; n++) {
    Visits visits(weight, visit, n, K, V, seed, lost);
    for (long v = 0; v < V; v++) add(y + n * E, reply + (n * V + v) * E, scale * visits.answered[v] / visits.arrived, E);
  }
}

KERNEL mix_backward(In out, In weight, int *visit, int *chosen, In reply, In dy, Out dout, Out dask, In turn, In now,
                    long salt, float bits, float lost, float scale, float awaited, long A, long E, long K, long V,
                    long NUMBERS, long blocks) {
  long N = 16 * blocks;
  uint32_t forward = seed_of(now, salt + LOST_FORWARD), backward = seed_of(now, salt + LOST_BACKWARD);
  uint32_t waiting = seed_of(now, salt + AWAITED);
  Buffer received(N * V * E);
  for (long n = 0; n < N; n++) {
    Visits visits(weight, visit, n, K, V, forward, lost);
    for (long v = 0; v < V; v++)
      if (uniform(backward, n * V + v) >= lost)
        set(&received[(n * V + v) * E], dy + n * E, scale * visits.answered[v] / visits.arrived, E);
  }
  quantize(&received[0], N * V, seed_of(now, salt + OUTPUT_GRADIENT), bits, turn, true, E);
  for (long n = 0; n < N; n++) {
    Visits visits(weight, visit, n, K, V, forward, lost);
    float dvisits[SLOTS_MAX], numbers[SLOTS_MAX], mean_numbers[SLOTS_MAX], mean = 0, *gate = dask + n * A + A - 64;
    for (long v = 0; v < V; v++) {
      dvisits[v] = dot(reply + (n * V + v) * E, dy + n * E, E) * scale / visits.arrived;
      mean += dvisits[v] * visits.answered[v] / visits.arrived, mean_numbers[v] = 0;
    }
    for (long k = 0, slot = n * K; k < K; k++, slot++) {
      long v = visit[slot];
      float share = weight[slot] / visits.sent[v], *g = &received[(n * V + v) * E];
      set(dout + slot * E, g, share, E);
      numbers[k] = NUMBERS && uniform(waiting, n * V + v) < awaited ? dot(g, out + slot * E, E) : 0;
      mean_numbers[v] += share * numbers[k];
    }
    for (long k = 0, slot = n * K; k < K; k++, slot++) {
      long v = visit[slot], expert = chosen[slot];
      if (!visits.answered[v]) continue;
      float dweight = dvisits[v] - mean + (numbers[k] - mean_numbers[v]) / visits.sent[v];
      for (long column : {expert % 16, 16 + expert / 16 % 16, 32 + expert / 256})
        gate[column] += dweight * weight[slot] * (1 - weight[slot]);
    }
  }
}

KERNEL send_back(In dx, int *visit, Out dask, In turn, In now, long salt, float bits, float awaited, long slots, long A,
                 long E, long CHUNKS, long K, long V, long blocks) {
  long N = 16 * blocks;
  uint32_t waiting = seed_of(now, salt + AWAITED);
  Buffer g(N * V * E);
  for (long chunk = 0; chunk < CHUNKS; chunk++)
    for (long n = 0; n < N; n++)
      for (long slot = n * K; slot < (n + 1) * K; slot++)
        add(&g[(n * V + visit[slot]) * E], dx + (chunk * slots + slot) * E, 1, E);
  quantize(&g[0], N * V, seed_of(now, salt + INPUT_GRADIENT), bits, turn, true, E);
  for (long message = 0; message < N * V; message++)
    if (uniform(waiting, message) < awaited) add(dask + message / V * A, &g[message * E], 1, E);
}
