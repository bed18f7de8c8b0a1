"""Trains a byte-level language model of our own, whose feed-forward layer is a swarm.

python language_model.py TEXT_FILE                   on a swarm inside this process
python language_model.py TEXT_FILE --invite INVITE   on a real one; start as many trainers as you like
"""

import argparse
import contextlib
import math
from pathlib import Path

import torch
from torch import nn
from torch.nn import functional

import hivemesh
from hivemesh.torch import RemoteMoE, SharedParameters

CONTEXT, SEQUENCES = 32, 32


class Model(nn.Module):
    def __init__(self, swarm):
        super().__init__()
        width = swarm.run.expert_width
        self.embedding = nn.Embedding(256, width)
        self.memory = nn.GRU(width, width, batch_first=True)
        self.norm = nn.LayerNorm(width)
        self.experts = RemoteMoE(swarm)
        # The experts' outputs grow as they learn, and without this norm the loss would jump about.
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 256))

    def forward(self, tokens):
        h = self.embedding(tokens)
        h = h + self.memory(h)[0]
        return self.head(h + self.experts(self.norm(h)))


def train(swarm, text, steps):
    # Every trainer starts from the same weights, but must draw batches of its own.
    torch.manual_seed(swarm.run.seed)
    model = Model(swarm)
    shared = SharedParameters(swarm, model.parameters())
    torch.seed()

    for step in range(steps + 1):
        batch = text[torch.randint(len(text) - CONTEXT, (SEQUENCES, 1)) + torch.arange(CONTEXT + 1)]
        try:
            loss = functional.cross_entropy(model(batch[:, :-1]).flatten(0, 1), batch[:, 1:].flatten())
            loss.backward()  # The experts get their gradients here...
            shared.step(tokens=SEQUENCES * CONTEXT)  # ...and the rest of the model here.
        except hivemesh.CallError as error:
            print(f"step {step} skipped: {error}")
            model.zero_grad()
            continue
        if step % 50 == 0:
            print(f"step {step}: {loss.item() / math.log(2):.2f} bits per byte")
    return model


@torch.no_grad()
def sample(model, length):
    tokens = list(b"The ")
    for _ in range(length):
        logits = model(torch.tensor([tokens[-CONTEXT:]]))[0, -1]
        tokens.append(torch.multinomial((logits / 0.7).softmax(0), 1).item())
    return bytes(tokens).decode(errors="replace")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("text", type=Path)
    parser.add_argument("--invite")
    parser.add_argument("--steps", type=int, default=1000)
    arguments = parser.parse_args()
    text = torch.frombuffer(bytearray(arguments.text.read_bytes()), dtype=torch.uint8).long()
    torch.set_num_threads(1)  # The model is too small to gain from more.

    with contextlib.ExitStack() as stack:
        invite = arguments.invite
        if invite is None:
            local = hivemesh.local_swarm(layers=1, grid=[4, 4], dense_params=60_000)
            invite = stack.enter_context(local).invite
        swarm = stack.enter_context(hivemesh.connect(invite))
        print(sample(train(swarm, text, arguments.steps), 200))


if __name__ == "__main__":
    main()
