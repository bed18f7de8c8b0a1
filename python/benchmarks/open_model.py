"""Teaches an open model a text in one of three ways, on the same tokens, and prints its held-out loss.

python open_model.py TEXT_FILE experts        on a swarm inside this process
python open_model.py TEXT_FILE lora --rate 1e-3
python open_model.py TEXT_FILE full --rate 1e-4
"""

import argparse
import contextlib
import json
import math
import tempfile
import time
from pathlib import Path
from typing import Any

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

CONTEXT, SEQUENCES, HELD_OUT_SEQUENCES = 128, 4, 32
SWARM: dict[str, Any] = dict(
    layers=4, grid=[8, 4], top_k=2, expert_width=128, expert_hidden=256, dense_params=600_000
)


@torch.no_grad()
def bits(model: Any, held_out: torch.Tensor) -> float:
    losses = [model(batch, labels=batch).loss.item() for batch in held_out.split(SEQUENCES)]
    return round(float(sum(losses)) / len(losses) / math.log(2), 4)


def with_optimizer(model: Any, batches: list[torch.Tensor], rate: float) -> None:
    """AdamW, with a warm-up over the first twentieth and then a linear decay."""
    optimizer = torch.optim.AdamW([one for one in model.parameters() if one.requires_grad], rate, fused=True)
    for step, batch in enumerate(batches):
        optimizer.param_groups[0]["lr"] = rate * min(20 * (step + 1) / len(batches), 1 - step / len(batches))
        model(batch, labels=batch).loss.backward()
        optimizer.step()
        optimizer.zero_grad()


def with_experts(model: Any, batches: list[torch.Tensor], folder: str) -> dict[str, float]:
    import hivemesh
    from hivemesh.torch import add_experts

    with hivemesh.local_swarm(3, **SWARM) as local, hivemesh.connect(local.invite) as swarm:
        added, failed = add_experts(model, swarm), 0
        for batch in batches:
            try:
                model(batch, labels=batch).loss.backward()
                added.step(tokens=batch[:, 1:].numel())
            except hivemesh.CallError:
                added.zero_grad()
                failed += 1
        began = time.monotonic()
        added.save(folder)
        return dict(failed_steps=failed, save_s=round(time.monotonic() - began, 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("text", type=Path)
    parser.add_argument("method", choices=["experts", "lora", "full"])
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M")
    parser.add_argument("--steps", type=int, default=80)
    parser.add_argument("--rate", type=float, default=1e-3, help="the experts have the swarm's own")
    arguments = parser.parse_args()

    torch.manual_seed(0)
    tokenizer: Any = AutoTokenizer.from_pretrained(arguments.model)
    tokens = torch.tensor(tokenizer(arguments.text.read_text(), verbose=False).input_ids)
    windows = tokens[: len(tokens) // CONTEXT * CONTEXT].view(-1, CONTEXT)
    windows = windows[torch.randperm(len(windows))]
    held_out = windows[:HELD_OUT_SEQUENCES]
    batches = list(windows[HELD_OUT_SEQUENCES:].split(SEQUENCES)[: arguments.steps])

    def load() -> Any:
        return AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)

    model = load()
    report = dict(method=arguments.method, tokens=sum(batch.numel() for batch in batches))
    with contextlib.ExitStack() as stack:
        stack.enter_context(torch.autocast("cpu", torch.bfloat16, cache_enabled=False))
        report["bits_before"], began = bits(model, held_out), time.monotonic()
        if arguments.method == "experts":
            from hivemesh.torch import load_experts

            folder = stack.enter_context(tempfile.TemporaryDirectory())
            report |= with_experts(model, batches, folder)
            model = load_experts(load(), folder)
        else:
            if arguments.method == "lora":
                from peft import LoraConfig, get_peft_model

                model = get_peft_model(model, LoraConfig(r=16, lora_alpha=32, target_modules="all-linear"))
            with_optimizer(model, batches, arguments.rate)
            report["rate"] = arguments.rate
        report["train_s"], report["bits_after"] = round(time.monotonic() - began), bits(model, held_out)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
