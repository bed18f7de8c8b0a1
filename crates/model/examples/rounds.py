"""What do fewer rounds cost a deep model? Too much arithmetic for the study on a CPU, so this is the
architecture of docs/model.md in PyTorch, trained synchronously on one card.

    python rounds.py /usr/share/dictd/gcide.dict.dz 16 4 1
"""

import gzip
import math
import sys

import torch
import torch.nn.functional as F
from torch import nn

LAYERS, WIDTH, HEADS, CONTEXT = 16, 512, 6, 256
EXPERTS, EXPERT_WIDTH, EXPERT_HIDDEN = 8, 256, 704
SEQUENCES, STEPS = 128, 1000


def matrix(*shape, spread=1.0):
    return nn.Parameter(torch.randn(*shape) * spread / math.sqrt(shape[-1]))


def norm(h):
    return F.rms_norm(h, h.shape[-1:], eps=1e-6)


class Layer(nn.Module):
    def __init__(self):
        super().__init__()
        self.qkv, self.output = matrix(3 * HEADS * 64, WIDTH, spread=0.5), matrix(WIDTH, HEADS * 64, spread=0.1)
        self.gate, self.down, self.up = matrix(EXPERTS, WIDTH), matrix(EXPERT_WIDTH, WIDTH), matrix(WIDTH, EXPERT_WIDTH)
        self.inputs = matrix(EXPERTS * EXPERT_HIDDEN, EXPERT_WIDTH)
        self.outputs = matrix(EXPERT_WIDTH, EXPERTS * EXPERT_HIDDEN, spread=0.15)

    def forward(self, h, penalty, bias):
        """The stream after attention, the experts' reply, and each expert's load."""
        q, k, v = F.linear(norm(h), self.qkv).unflatten(-1, (3, HEADS, 64)).permute(2, 0, 3, 1, 4)
        h = h + F.linear(F.scaled_dot_product_attention(q, k, v, penalty).transpose(1, 2).flatten(2), self.output)
        x = norm(h)
        scores = F.linear(x, self.gate).float()
        chosen = scores + bias >= (scores + bias).topk(2).values[..., 1:]
        weights = scores.masked_fill(~chosen, -math.inf).softmax(-1).bfloat16()
        # Every expert computes every token, and the weights silence all but two.
        active = F.linear(F.linear(x, self.down), self.inputs).relu().unflatten(-1, (EXPERTS, -1))
        mixed = F.linear((active * active * weights[..., None]).flatten(2), self.outputs)
        return h, F.linear(mixed, self.up), chosen.float().mean((0, 1)) * EXPERTS / 2


class Model(nn.Module):
    def __init__(self, rounds):
        super().__init__()
        self.rounds = rounds
        self.embedding, self.head = nn.Parameter(torch.randn(256, WIDTH)), matrix(256, WIDTH, spread=0.5)
        self.layers = nn.ModuleList(Layer() for _ in range(LAYERS))
        distance = torch.arange(CONTEXT)[:, None] - torch.arange(CONTEXT)
        slopes = 2 ** (-6 * torch.arange(HEADS)[:, None, None] / HEADS)
        self.penalty = -(slopes * distance).clamp(max=30).masked_fill(distance < 0, math.inf)[None].bfloat16()
        self.biases = torch.zeros(LAYERS, EXPERTS)

    @torch.autocast("cuda", torch.bfloat16)
    def forward(self, tokens):
        runs = F.embedding(tokens[:, :-1], self.embedding).tensor_split([WIDTH * k // 16 for k in (6, 11, 14)], -1)
        h = torch.cat([F.pad(run, (0, 0, lag, -lag)) for lag, run in enumerate(runs)], -1)
        replies, loads = [], []
        for layer, bias in zip(self.layers, self.biases):
            h, reply, load = compiled_layer(layer, h, self.penalty, bias)
            replies.append(reply)
            loads.append(load)
            if len(replies) == LAYERS // self.rounds:
                h, replies = h + sum(replies), []
        self.biases = self.biases - 0.05 * ((torch.stack(loads) + 0.25) / 1.25).log()
        return F.cross_entropy(F.linear(norm(h), self.head).flatten(0, 1), tokens[:, 1:].flatten()) / math.log(2)


compiled_layer = torch.compile(Layer.forward)


def train(text, rounds, seed):
    torch.manual_seed(seed)
    model, cut, window = Model(rounds), len(text) * 98 // 100, torch.arange(CONTEXT + 1)
    held_out = torch.linspace(cut, len(text) - 2 * CONTEXT, 8 * SEQUENCES, dtype=torch.float64).long().view(8, -1, 1)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3, betas=(0.9, 0.95), weight_decay=0, fused=True)
    curve = []
    for step in range(1, STEPS + 1):
        optimizer.param_groups[0]["lr"] = 1e-3 * min(step / 50, 1.02 - step / STEPS)
        model(text[torch.randint(cut - CONTEXT, (SEQUENCES, 1)) + window]).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        if step % (STEPS // 5) == 0:
            curve.append(f"{sum(model(text[starts + window]).item() for starts in held_out) / 8:.4f}")
    print(f"{rounds} rounds, seed {seed}: held-out bits a byte", *curve, flush=True)


if __name__ == "__main__":
    torch.set_default_device("cuda")
    corpus = torch.frombuffer(bytearray(gzip.open(sys.argv[1]).read()), dtype=torch.uint8).cuda().long()
    for run in sys.argv[2:]:
        rounds, _, seed = run.partition(":")
        train(corpus, int(rounds), int(seed or 1))
