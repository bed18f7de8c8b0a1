"""Scores an exported model again, from docs/reference/model.md alone, to see whether its reported loss is earned.

Each byte is predicted from an array that holds only the bytes before it, so no later byte can leak in.
"""

import argparse
import gzip
import json
import sys
from pathlib import Path

import numpy as np

HELD_OUT_SHARE = 0.02
#: Two samples of the same text differ by chance; this many standard errors are allowed.
ERRORS_ALLOWED = 3


def tensors(path):
    raw = path.read_bytes()
    start = 8 + int.from_bytes(raw[:8], "little")
    return {
        name: np.frombuffer(raw, "<f4", int(np.prod(entry["shape"])), start + entry["data_offsets"][0]).reshape(
            entry["shape"]
        )
        for name, entry in json.loads(raw[8:start]).items()
        if name != "__metadata__"
    }


def norm(v):
    return v / np.sqrt((v * v).mean(-1, keepdims=True) + 1e-6)


def softmax(v):
    v = np.exp(v - v.max(-1, keepdims=True))
    return v / v.sum(-1, keepdims=True)


class Model:
    def __init__(self, folder):
        self.config, self.w = (
            json.loads((folder / "config.json").read_text()),
            tensors(folder / "model.safetensors"),
        )

    def embed(self, tokens):
        cuts, whole = (
            [self.config["width"] * k // 16 for k in (0, 6, 11, 14, 16)],
            self.w["embedding"][tokens],
        )
        if not self.config.get("lagged_embedding", True):
            return whole
        h = np.zeros_like(whole)
        for back in range(min(4, tokens.shape[1])):
            channels = slice(cuts[back], cuts[back + 1])
            h[:, back:, channels] = whole[:, : tokens.shape[1] - back, channels]
        return h

    def attend(self, layer, x):
        (batch, length, _), heads = x.shape, self.config["heads"]
        q, k, v = (
            (x @ self.w[f"layers.{layer}.{name}"].T).reshape(batch, length, heads, -1).swapaxes(1, 2)
            for name in ("query", "key", "value")
        )
        gap = np.arange(length)[:, None] - np.arange(length)
        slopes = 2.0 ** (-6 * np.arange(heads) / heads)
        penalty = np.where(gap >= 0, np.minimum(30, gap * slopes[:, None, None]), np.inf).astype(np.float32)
        mixed = softmax(q @ k.swapaxes(2, 3) / q.shape[-1] ** 0.5 - penalty) @ v
        return mixed.swapaxes(1, 2).reshape(batch, length, -1) @ self.w[f"layers.{layer}.output"].T

    def mixture(self, layer, x):
        """`x` is [rows, width]. The choice is the exhaustive top k, which the beam search nearly always finds."""
        grid, layers = self.config["grid"], self.config["layers"]
        firsts = [c for c in range(grid[0]) if c * layers // grid[0] == layer]
        shape = [len(firsts), *grid[1:]]
        places = np.indices(shape).reshape(len(shape), -1)
        gate = x @ self.w[f"layers.{layer}.gate"].T
        scores = sum(gate[:, sum(shape[:axis]) + places[axis]] for axis in range(len(shape)))
        steer = (self.w["routing.bias"] + self.w["routing.skew"]).reshape(grid)[firsts].ravel()
        chosen = np.argsort(-(scores + steer), axis=1)[:, : self.config["top_k"]]
        shares = softmax(np.take_along_axis(scores, chosen, 1))
        narrow = f"layers.{layer}.down" in self.w
        x = x @ self.w[f"layers.{layer}.down"].T if narrow else x
        y = np.zeros_like(x)
        for expert in np.unique(chosen):
            name = "experts." + ".".join(map(str, [firsts[places[0, expert]], *places[1:, expert]]))
            rows, slots = np.nonzero(chosen == expert)
            hidden = np.maximum(x[rows] @ self.w[f"{name}.input"].T, 0) ** 2
            y[rows] += shares[rows, slots, None] * (hidden @ self.w[f"{name}.output"].T)
        return y @ self.w[f"layers.{layer}.up"].T if narrow else y

    def next_byte(self, prefixes):
        """The chances of the byte after each of `prefixes`, which is [batch, length]."""
        h, layers, rounds = self.embed(prefixes), self.config["layers"], self.config["rounds"]
        for index in range(rounds):
            # Nothing reads the last round's replies except at the last position.
            wanted, replies = slice(-1 if index == rounds - 1 else 0, None), 0
            for layer in range(index * layers // rounds, (index + 1) * layers // rounds):
                h = h + self.attend(layer, norm(h))
                x = norm(h[:, wanted])
                replies += self.mixture(layer, x.reshape(-1, x.shape[-1])).reshape(x.shape)
            h = h[:, wanted] + replies
        return softmax(norm(h[:, -1]) @ self.w["head"].T + self.w["head_bias"].ravel())

    def score(self, text, count):
        """Bits per byte and its standard error, over bytes drawn at random, with 1 to `context` bytes before each."""
        chance, context, bits = np.random.default_rng(0), self.config.get("hivemesh", self.config)["context"], []
        for length in range(1, context + 1):
            at = chance.integers(length, len(text), max(1, count // context))
            chances = self.next_byte(text[at[:, None] + np.arange(-length, 0)])
            bits.extend(-np.log2(chances[np.arange(len(at)), text[at]]))
        return float(np.mean(bits)), float(np.std(bits) / len(bits) ** 0.5)


def sigmoid(v):
    return 0.5 + 0.5 * np.tanh(v / 2)


class NemotronH(Model):
    """In each method, `w` gives the block's tensors by name."""

    def mamba(self, w, x):
        (batch, length, _), heads, size = x.shape, self.config["mamba_num_heads"], self.config["ssm_state_size"]
        inner = heads * self.config["mamba_head_dim"]
        z, raw, steps = np.split(x @ w("in_proj.weight").T, [inner, -heads], axis=2)
        raw = np.pad(raw, [(0, 0), (3, 0), (0, 0)])
        u = sum(raw[:, tap : tap + length] * w("conv1d.weight")[:, 0, tap] for tap in range(4))
        u, b, c = np.split(u * sigmoid(u), [inner, inner + size], axis=2)
        u, steps = u.reshape(batch, length, heads, -1), np.logaddexp(0, steps + w("dt_bias"))
        y, state = u * w("D")[:, None], 0
        for t in range(length if b.any() else 0):
            step, rate = steps[:, t, :, None, None], np.exp(w("A_log"))[:, None, None]
            state = np.exp(-rate * step) * state + step * u[:, t, :, :, None] * b[:, t, None, None]
            y[:, t] += (state * c[:, t, None, None]).sum(-1)
        return norm(y.reshape(z.shape) * z * sigmoid(z)) @ w("out_proj.weight").T

    def attend(self, w, x):
        (batch, length, _), heads = x.shape, self.config["num_attention_heads"]
        q, k, v = ((x @ w(f"{name}_proj.weight").T).reshape(batch, length, heads, -1).swapaxes(1, 2) for name in "qkv")
        scores = np.where(np.tri(length, dtype=bool), q @ k.swapaxes(2, 3) / q.shape[-1] ** 0.5, -np.inf)
        return (softmax(scores) @ v).swapaxes(1, 2).reshape(batch, length, -1) @ w("o_proj.weight").T

    def mixture(self, w, x):
        shares, narrow = sigmoid(x @ w("gate.weight").T), self.config["moe_latent_size"]
        groups = (shares + w("gate.e_score_correction_bias")).reshape(*x.shape[:2], self.config["n_group"], -1)
        places = np.argsort(np.argsort(-np.sort(groups)[..., -2:].sum(3)))
        allowed = np.where(places[..., None] < self.config["topk_group"], groups, -np.inf).reshape(shares.shape)
        chosen = np.argsort(-allowed)[..., : self.config["num_experts_per_tok"]]
        shares = np.take_along_axis(shares, chosen, 2)
        shares *= self.config["routed_scaling_factor"] / shares.sum(2, keepdims=True)
        x = x @ w("fc1_latent_proj.weight").T if narrow else x
        y = np.zeros_like(x)
        for expert in np.unique(chosen):
            at = np.nonzero(chosen == expert)
            hidden = np.maximum(x[at[:2]] @ w("experts.up_proj")[expert].T, 0) ** 2
            y[at[:2]] += shares[at][:, None] * (hidden @ w("experts.down_proj")[expert].T)
        return y @ w("fc2_latent_proj.weight").T if narrow else y

    def next_byte(self, prefixes):
        h = self.w["model.embeddings.weight"][prefixes]
        for block, kind in enumerate(self.config["hybrid_override_pattern"]):
            mixer = {"M": self.mamba, "*": self.attend, "E": self.mixture}[kind]
            h = h + mixer(lambda name, block=block: self.w[f"model.layers.{block}.mixer.{name}"], norm(h))
        return softmax(norm(h[:, -1]) @ self.w["lm_head.weight"].T)


def read_text(path):
    raw = path.read_bytes()
    return np.frombuffer(gzip.decompress(raw) if raw[:2] == b"\x1f\x8b" else raw, np.uint8)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="a lab run's folder, with model/ and report.json")
    parser.add_argument("--data", type=Path, required=True, help="the run's corpus, as one file")
    parser.add_argument("--bytes", type=int, default=32768, help="how many to score in each stretch")
    options = parser.parse_args()
    is_stock = json.loads((options.run / "model/config.json").read_text()).get("model_type") == "nemotron_h"
    model, text = (NemotronH if is_stock else Model)(options.run / "model"), read_text(options.data)
    size = int(len(text) * HELD_OUT_SHARE)
    # A model that had trained on the held-out text would find it easier than the text beside it.
    stretches = {
        "held out": text[-size:],
        "trained on, just before it": text[-2 * size : -size],
        "trained on, all": text[:-size],
    }
    scores = {name: model.score(stretch, options.bytes) for name, stretch in stretches.items()}
    for name, (bits, error) in scores.items():
        print(f"{name}: {bits:.3f} ± {error:.3f} bits per byte")
    reported = json.loads((options.run / "report.json").read_text())["saved_bpb"][-1][1]
    print(f"reported: {reported:.3f}")
    bits, error = scores["held out"]
    sys.exit(0 if abs(bits - reported) <= ERRORS_ALLOWED * error else 1)
