#include "common.h"

static int largest_below(const int *keys, long count, int limit) {
  int most = 0;
  for (long i = 0; i < count; i++) most = std::max(most, keys[i] & -(keys[i] < limit));
  return most;
}

KERNEL route(In ask, In bias, int *chosen, int *visit, Out weight, int *place, int *rows, int *visits, long A, long X,
             long G, long K, long V, long tokens) {
  int keys[1024], ranks[512], numbers[512], open[1024];
  float scores[1024], odds[48];
  for (long n = 0; n < tokens; n++) {
    // A score is a sum over the axes, so its exponential is a product.
    for (int j = 0; j < 48; j++) odds[j] = exponential(-std::min(std::max(ask[n * A + A - 64 + j], -25.f), 25.f));
    for (long row = 0; row < X / 16; row++)
      lanes(scores + 16 * row) = 1 / (1 + odds[16 + row % 16] * odds[32 + row / 16] * lanes(odds));
    for (int j = 0; j < X; j++) keys[j] = int((scores[j] + bias[j] + 2) * 262144) << 10 | j;
    if (G > 1) {
      for (int group = 0; group < X / G; group++) {
        int first = 0, second = 0;
        for (long j = group * G; j < (group + 1) * G; j++)
          second = std::max(second, std::min(first, keys[j])), first = std::max(first, keys[j]);
        ranks[group] = ((first >> 11) + (second >> 11)) << 10 | group;
      }
      for (int v = 0, last = INT32_MAX; v < V; v++) {
        int group = (last = largest_below(ranks, X / G, last)) & 1023;
        numbers[group] = v, visits[group]++;
        std::copy_n(keys + group * G, G, open + v * G);
      }
    }
    for (int k = 0, last = INT32_MAX; k < K; k++) {
      last = G > 1 ? largest_below(open, V * G, last) : largest_below(keys, X, last);
      long expert = last & (X - 1), slot = n * K + k;
      chosen[slot] = expert, visit[slot] = G > 1 ? numbers[expert / G] & (V - 1) : k;
      weight[slot] = scores[expert] + 1e-9f, place[slot] = rows[expert]++;
    }
  }
}

KERNEL sort_slots(int *chosen, int *visit, int *place, int *rows, int *ends, int *slots, int *messages, long K, long V,
                  long blocks) {
  for (int slot = 0; slot < 256 * blocks; slot++) {
    int at = ends[chosen[slot]] - rows[chosen[slot]] + place[slot];
    slots[at] = slot, messages[at] = slot / int(K) * V + visit[slot];
  }
}
