#include "common.h"

void transpose(Out to, In from, long rows, long columns) {
  for (long r = 0; r < rows; r += 16)
    for (long c = 0; c < columns; c += 16) {
      Lanes x[16], y[16];
      for (int i = 0; i < 16; i++) x[i] = lanes(from + (r + i) * columns + c);
      // Four perfect shuffles transpose a block.
      for (int round = 0; round < 4; round++) {
        for (int i = 0; i < 8; i++) {
          y[2 * i] = __builtin_shufflevector(x[i], x[i + 8], 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
          y[2 * i + 1] =
              __builtin_shufflevector(x[i], x[i + 8], 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
        }
        for (int i = 0; i < 16; i++) x[i] = y[i];
      }
      for (int i = 0; i < 16; i++) lanes(to + (c + i) * rows + r) = x[i];
    }
}

// Keeps M rows by V vectors of the result in registers. `down` and `across` are a's strides.
template <int M, int V>
static void tile(float *c, const float *a, const float *b, long n, long k, long down, long across, bool adds) {
  Lanes sums[M][V];
  for (int i = 0; i < M; i++)
    for (int v = 0; v < V; v++) sums[i][v] = adds ? lanes(c + i * n + 16 * v) : Lanes{};
  for (long l = 0; l < k; l++)
    for (int i = 0; i < M; i++)
      for (int v = 0; v < V; v++) sums[i][v] += a[i * down + l * across] * lanes(b + l * n + 16 * v);
  for (int i = 0; i < M; i++)
    for (int v = 0; v < V; v++) lanes(c + i * n + 16 * v) = sums[i][v];
}

template <int M, int V> static void tiles(float *c, const float *a, const float *b, long m, long n, long k, int form) {
  long down = form & TURNED ? 1 : k, across = form & TURNED ? m : 1;
  for (long i = 0, rows; i < m; i += rows) {
    rows = i + M <= m ? M : 1;
    for (long j = 0; j < n; j += 16 * V)
      (rows == M ? tile<M, V> : tile<1, V>)(c + i * n + j, a + i * down, b + j, n, k, down, across, form & ADDS);
  }
}

void multiply(float *c, const float *a, const float *b, long m, long n, long k, int form) {
  (n % 64 == 0 ? tiles<4, 4> : n % 32 == 0 ? tiles<8, 2> : tiles<8, 1>)(c, a, b, m, n, k, form);
}

void orthonormal(float *rows, Out lengths, long count, long columns, float least) {
  for (long j = 0; j < count; j++) {
    float *row = rows + j * columns;
    lengths[j] = std::sqrt(dot(row, row, columns) + 1e-24f);
    set(row, row, lengths[j] > least ? 1 / lengths[j] : 0, columns);
    for (long i = j + 1; i < count; i++) add(rows + i * columns, row, -dot(rows + i * columns, row, columns), columns);
  }
}
