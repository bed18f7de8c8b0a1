#include "common.h"

static float inverse_size(In x, long n) { return 1 / std::sqrt(dot(x, x, n) / n + 1e-6f); }

KERNEL norm_forward(In h, Out x, Out inverse, long W, long blocks) {
  for (long n = 0; n < 16 * blocks; n++) set(x + n * W, h + n * W, inverse[n] = inverse_size(h + n * W, W), W);
}

KERNEL norm_backward(Out dh, In dx, In x, In inverse, long W, long blocks) {
  for (long n = 0; n < 16 * blocks; n++) {
    add(dh + n * W, dx + n * W, inverse[n], W);
    add(dh + n * W, x + n * W, -inverse[n] * dot(dx + n * W, x + n * W, W) / W, W);
  }
}

static void convolve(Out mixed, In wide, In taps, long n, long C, long T) {
  std::fill_n(mixed, C, 0);
  for (long lag = 0; lag < std::min(4L, n % T + 1); lag++)
    for (long c = 0; c < C; c++) mixed[c] += wide[(n - lag) * 2 * C + C + c] * taps[(3 - lag) * C + c];
}

KERNEL convolution_forward(In wide, In taps, Out y, long C, long T, long blocks) {
  for (long n = 0; n < 8 * blocks; n++, y += C) {
    In z = wide + n * 2 * C;
    convolve(y, wide, taps, n, C, T);
    for (long c = 0; c < C; c++) y[c] *= sigmoid(y[c]) * z[c] * sigmoid(z[c]);
    set(y, y, inverse_size(y, C), C);
  }
}

KERNEL gating_backward(In wide, In taps, Out dy, Out dwide, long C, long T, long blocks) {
  Buffer room(4 * C);
  float *m = room.data(), *sm = m + C, *sz = sm + C, *y = sz + C;
  for (long n = 0; n < 8 * blocks; n++, dy += C, dwide += 2 * C) {
    In z = wide + n * 2 * C;
    convolve(m, wide, taps, n, C, T);
#pragma GCC ivdep
    for (long c = 0; c < C; c++) {
      sm[c] = sigmoid(m[c]), sz[c] = sigmoid(z[c]);
      y[c] = m[c] * sm[c] * z[c] * sz[c];
    }
    float inverse = inverse_size(y, C), along = dot(dy, y, C) / C * inverse * inverse;
#pragma GCC ivdep
    for (long c = 0; c < C; c++) {
      float dp = (dy[c] - y[c] * along) * inverse * sm[c] * sz[c];
      dwide[c] = dp * m[c] * (1 + z[c] * (1 - sz[c]));
      dy[c] = dp * z[c] * (1 + m[c] * (1 - sm[c]));
    }
  }
}

KERNEL taps_backward(In wide, In taps, In dm, Out dwide, Out dtaps, long C, long T, long blocks) {
  for (long n = 0; n < 64 * blocks; n++) {
    long u = n * 2 * C + C;
    std::fill_n(dwide + u, C, 0);
    for (long lag = 0; lag < std::min(4L, T - n % T); lag++)
      for (long c = 0; c < C; c++) {
        dwide[u + c] += dm[(n + lag) * C + c] * taps[(3 - lag) * C + c];
        dtaps[(3 - lag) * C + c] += dm[(n + lag) * C + c] * wide[u + c];
      }
  }
}

KERNEL squared_relu_forward(Out x, long blocks) {
  for (long i = 0; i < 2048 * blocks; i++) x[i] *= std::max(x[i], 0.f);
}

KERNEL squared_relu_backward(In y, Out dy, long blocks) {
  for (long i = 0; i < 2048 * blocks; i++) dy[i] *= 2 * std::sqrt(y[i]);
}

KERNEL cross_entropy(Out x, const int16_t *targets, Out loss, long VOCAB, long tokens) {
  for (long n = 0; n < tokens; n++, x += VOCAB) {
    float top = x[0], own = x[targets[n]], total = 0;
    for (long c = 0; c < VOCAB; c++) top = std::max(top, x[c]);
    for (long c = 0; c < VOCAB; c++) total += x[c] = exponential(x[c] - top);
    set(x, x, 1 / total, VOCAB);
    x[targets[n]] -= 1;
    loss[n] = std::log(total) + top - own;
  }
}
