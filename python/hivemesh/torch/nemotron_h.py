"""A `nemotron_h` export in plain PyTorch, as `docs/reference/model.md` describes it.

`state_of` gives an export's tensors the modules' names. Shapes have the letters of `exported.py`.
"""

import re
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from .exported import NORM_EPSILON, Gate, LanguageModel, matrix, project, rms_norm


def state_of(tensors: dict[str, Tensor]) -> dict[str, Tensor]:
    """From either form that `transformers` knows: with a block's experts stacked, or a tensor for each."""
    state: dict[str, Tensor] = {}
    for name, tensor in tensors.items():
        key = re.sub(r"^model\.", "backbone.", name)
        experts, _, weight = key.rpartition(".")
        if experts.endswith(".experts"):
            state |= {f"{experts}.{index}.{weight}.weight": one.clone() for index, one in enumerate(tensor)}
        else:
            state[key] = tensor
    return state


def check_settings(config: Any) -> None:
    """Refuses those that would change the logits in `transformers`, and that this code doesn't read."""
    fixed = dict(
        is_causal=True,
        layer_norm_epsilon=NORM_EPSILON,
        mamba_hidden_act="silu",
        mlp_hidden_act="relu2",
        n_groups=1,
        norm_topk_prob=True,
        sliding_window=None,
        tie_word_embeddings=False,
    )
    for key, ours in fixed.items():
        theirs = getattr(config, key, ours)
        are_close = isinstance(theirs, float) and isinstance(ours, float) and abs(theirs / ours - 1) < 1e-6
        if theirs != ours and not are_close:
            raise ValueError(f"the model's {key} is {theirs}, and not {ours}; load it with transformers")
    # Infinity is not a number in JSON.
    least, most = getattr(config, "time_step_limit", None) or (0, None)
    if least > 0 or (isinstance(most, int | float) and most < float("inf")):
        raise ValueError("the model has a time_step_limit; load it with transformers")


def pattern_of(state: dict[str, Tensor]) -> str:
    """The kind of each block. `save_pretrained` leaves that key out of the config."""
    kinds = {"A_log": "M", "q_proj.weight": "*", "gate.weight": "E"}
    blocks = (re.fullmatch(r"backbone\.layers\.(\d+)\.mixer\.(.+)", name) for name in state)
    found = sorted((int(block[1]), kinds[block[2]]) for block in blocks if block and block[2] in kinds)
    return "".join(kind for _, kind in found)


class NemotronH(LanguageModel):
    """The model with all its experts. Its weights are unset until they are loaded."""

    def __init__(self, config: Any) -> None:
        super().__init__()
        self.config = config
        self.backbone = nn.Sequential()
        self.backbone.embeddings = nn.Embedding(config.vocab_size, config.hidden_size)
        self.backbone.layers = nn.Sequential(
            *(Block(config, kind) for kind in config.hybrid_override_pattern)
        )
        self.backbone.norm_f = Norm(config.hidden_size)
        self.lm_head = matrix(config.vocab_size, config.hidden_size)

    def forward(self, tokens: Tensor) -> Tensor:
        return project(self.backbone(tokens), self.lm_head)


class Block(nn.Module):
    def __init__(self, config: Any, kind: str) -> None:
        super().__init__()
        self.norm = Norm(config.hidden_size)
        self.mixer = {"M": Mamba, "*": Attention, "E": Mixture}[kind](config)

    def forward(self, h: Tensor) -> Tensor:
        mixed: Tensor = self.mixer(self.norm(h))
        return h + mixed


class Norm(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.empty(width))

    def forward(self, x: Tensor) -> Tensor:
        return rms_norm(x) * self.weight


class Mamba(nn.Module):
    def __init__(self, config: Any) -> None:
        super().__init__()
        self.heads, self.state_size = config.mamba_num_heads, config.ssm_state_size
        self.inner = self.heads * config.mamba_head_dim
        channels, taps = self.inner + 2 * self.state_size, config.conv_kernel
        self.in_proj = matrix(self.inner + channels + self.heads, config.hidden_size)
        self.conv1d = nn.Conv1d(channels, channels, taps, padding=taps - 1, groups=channels, bias=False)
        self.A_log, self.D, self.dt_bias = (nn.Parameter(torch.empty(self.heads)) for _ in range(3))
        self.norm = Norm(self.inner)
        self.out_proj = matrix(config.hidden_size, self.inner)

    def forward(self, x: Tensor) -> Tensor:
        z, raw, dt = project(x, self.in_proj).tensor_split([self.inner, -self.heads], 2)
        convolved = functional.silu(self.conv1d(raw.mT).mT[:, : x.shape[1]])
        u, b, c = convolved.float().tensor_split([self.inner, self.inner + self.state_size], 2)
        u = u.unflatten(2, (self.heads, -1))  # [B, T, H, D]
        steps = functional.softplus(dt.float() + self.dt_bias)[..., None, None]
        decays = torch.exp(-self.A_log.float().exp()[:, None, None] * steps)
        state, recalled = u.new_zeros(*u[:, 0].shape, self.state_size), []
        for t in range(x.shape[1]):
            state = decays[:, t] * state + steps[:, t] * u[:, t, ..., None] * b[:, t, None, None]
            recalled.append((state * c[:, t, None, None]).sum(3))
        y = (torch.stack(recalled, 1) + self.D[:, None] * u).flatten(2).to(z.dtype)
        return project(self.norm(y * functional.silu(z)), self.out_proj)


class Attention(nn.Module):
    def __init__(self, config: Any) -> None:
        super().__init__()
        self.heads = config.num_attention_heads
        width, attention_width = config.hidden_size, self.heads * config.head_dim
        self.q_proj, self.k_proj, self.v_proj = (matrix(attention_width, width) for _ in range(3))
        self.o_proj = matrix(width, attention_width)

    def forward(self, x: Tensor) -> Tensor:
        query, key, value = (
            project(x, weight).unflatten(2, (self.heads, -1)).transpose(1, 2)  # [B, H, T, D]
            for weight in (self.q_proj, self.k_proj, self.v_proj)
        )
        attended = functional.scaled_dot_product_attention(query, key, value, is_causal=True)
        return project(attended.transpose(1, 2).flatten(2), self.o_proj)


class BiasedGate(Gate):
    e_score_correction_bias: Tensor

    def __init__(self, experts: int, width: int) -> None:
        super().__init__(experts, width)
        self.register_buffer("e_score_correction_bias", torch.empty(experts))


class Expert(nn.Module):
    def __init__(self, width: int, hidden: int) -> None:
        super().__init__()
        self.up_proj, self.down_proj = matrix(hidden, width), matrix(width, hidden)

    def forward(self, x: Tensor) -> Tensor:
        return project(project(x, self.up_proj).relu().square(), self.down_proj)


class Mixture(nn.Module):
    def __init__(self, config: Any) -> None:
        super().__init__()
        self.top_k, self.scale = config.num_experts_per_tok, config.routed_scaling_factor
        self.groups, self.groups_per_token = getattr(config, "n_group", 1), getattr(config, "topk_group", 1)
        width, latent, count = config.hidden_size, config.moe_latent_size, config.n_routed_experts
        self.gate = BiasedGate(count, width)
        self.experts = nn.ModuleList(
            Expert(latent or width, config.moe_intermediate_size) for _ in range(count)
        )
        self.shared_experts = Expert(width, config.moe_shared_expert_intermediate_size)
        self.fc1_latent_proj = matrix(latent, width) if latent else None
        self.fc2_latent_proj = matrix(width, latent) if latent else None

    def choose(self, biased: Tensor) -> Tensor:
        """`[N, K]` experts, within the groups whose two best scores have the highest sums."""
        if self.groups > 1:
            grouped = biased.unflatten(1, (self.groups, -1))
            best = grouped.topk(2).values.sum(2).topk(self.groups_per_token).indices
            closed = torch.ones_like(grouped[..., 0], dtype=torch.bool).scatter(1, best, False)
            biased = grouped.masked_fill(closed[..., None], -torch.inf).flatten(1)
        return biased.topk(self.top_k).indices

    def forward(self, x: Tensor) -> Tensor:
        shared: Tensor = self.shared_experts(x)
        x = x.flatten(0, 1)
        scores = self.gate(x).sigmoid()
        chosen = self.choose(scores + self.gate.e_score_correction_bias)
        weights = scores.gather(1, chosen)
        weights = (self.scale * weights / weights.sum(1, keepdim=True)).to(x.dtype)
        x = project(x, self.fc1_latent_proj)
        mixed = torch.zeros_like(x, dtype=weights.dtype)  # [N, E]
        for expert in chosen.unique().tolist():
            rows, ranks = (chosen == expert).nonzero(as_tuple=True)
            mixed.index_add_(0, rows, weights[rows, ranks, None] * self.experts[expert](x[rows]))
        return shared + project(mixed, self.fc2_latent_proj).view_as(shared)
