"""One round's routing and calls.

In the shapes, `S` is the round's sites, `N` tokens, `K` the experts that a token uses at a site, `V` the
visits that it makes to reach them and `E` the experts' width. A visit carries one input to one host, and
brings back the weighted sum of the outputs of the experts that it uses there.
"""

import math

import torch
from torch import Tensor
from torch.nn import functional

from .device import DEVICE, HALF, compiled
from .settings import Settings
from .wire import Crossing


def best(scores: Tensor, count: int) -> Tensor:
    """As `topk(count).indices`, which is slow for many short rows."""
    numbers, found = torch.arange(scores.shape[-1], device=scores.device), []
    for _ in range(count):
        found.append(scores.argmax(-1, keepdim=True))
        scores = torch.where(numbers == found[-1], -math.inf, scores)
    return torch.cat(found, -1)


def expert_scores(gate: Tensor, grid: tuple[int, ...]) -> Tensor:
    axes: tuple[Tensor, ...] = gate.float().split(list(grid), -1)
    scores = axes[0]
    for axis in axes[1:]:
        scores = (scores[..., None] + axis[..., None, :]).flatten(-2)
    return scores


@compiled
def choose(
    gate: Tensor, bias: Tensor, grid: tuple[int, ...], sigmoid: bool, top_k: int, group: int, visits: int
) -> tuple[Tensor, Tensor]:
    """Each token's experts, and which of its visits reaches each; both `[S, N, K]`."""
    scores = expert_scores(gate, grid)
    scores = (scores.sigmoid() if sigmoid else scores) + bias[:, None]
    if not group:
        chosen = best(scores, top_k)
        return chosen, torch.arange(top_k, device=gate.device).expand_as(chosen)
    # As in DeepSeek-V3, a group is ranked by the sum of its two best scores.
    groups = scores.unflatten(-1, (-1, group))
    hosts = best(groups.gather(-1, best(groups, 2)).sum(-1), visits)
    among = best(groups.gather(2, hosts[..., None].expand(-1, -1, -1, group)).flatten(2), top_k)
    return hosts.gather(2, among // group) * group + among % group, among // group


@compiled
def weigh(
    gate: Tensor, chosen: Tensor, visit: Tensor, answered: Tensor, grid: tuple[int, ...], sigmoid: bool
) -> tuple[Tensor, Tensor]:
    """Each expert's share of its visit, `[S, N, K]`, and each answered visit's of the site, `[S, N, V]`."""
    scores = expert_scores(gate, grid).gather(2, chosen)
    weights = (functional.logsigmoid(scores) if sigmoid else scores).softmax(-1) + 1e-9
    belongs = visit[..., None] == torch.arange(answered.shape[-1], device=gate.device)
    totals = (weights[..., None] * belongs).sum(2)
    arrived = totals * answered
    return weights / (totals[:, :, None] * belongs).sum(3), arrived / (arrived.sum(2, keepdim=True) + 1e-12)


@compiled
def squared_relu(x: Tensor) -> Tensor:
    return x.float().relu().square().to(HALF)


@compiled
def deal(sent: Tensor, message: Tensor) -> Tensor:
    return sent.float()[message].to(HALF)


@compiled
def collect(outputs: Tensor, shares: Tensor, order: Tensor, message: Tensor, messages: int) -> Tensor:
    sums = torch.zeros(messages, outputs.shape[1], device=outputs.device)
    return sums.index_add(0, message, outputs * shares.flatten()[order, None]).to(HALF)


@compiled
def mix(replies: Tensor, weights: Tensor, scale: float) -> Tensor:
    return (scale * (replies.view(*weights.shape, -1) * weights[..., None]).sum(2)).to(HALF)


def call_experts(
    s: Settings, rows: Tensor, gate: Tensor, bias: Tensor, first: Tensor, second: Tensor
) -> tuple[Tensor, Tensor]:
    """The mixed replies to `rows`, both `[S, N, E]`, and how many rows each expert was chosen for."""
    sites, tokens, _ = rows.shape
    chosen, visit = choose(gate.detach(), bias, s.grid, s.sigmoid, s.top_k, s.group, s.visits)
    answered = torch.rand(sites, tokens, s.visits, device=DEVICE) >= s.lost
    shares, weights = weigh(gate, chosen, visit.contiguous(), answered, s.grid, s.sigmoid)

    # The rows are sorted by expert, so that one grouped product serves all experts.
    experts = chosen + s.experts * torch.arange(sites, device=DEVICE)[:, None, None]
    experts, order = experts.flatten().short().sort(stable=True)
    numbers = torch.arange(len(first), device=DEVICE, dtype=torch.int16)
    ends = torch.searchsorted(experts, numbers, right=True, out_int32=True)
    message = order // s.top_k * s.visits + visit.flatten()[order]

    input_bits, output_bits, output_gradient_bits, input_gradient_bits = s.row_bits
    sent = rows[:, :, None].expand(-1, -1, s.visits, -1).flatten(0, 2)
    sent = Crossing.apply(sent, input_bits, input_gradient_bits, 0.0)
    hidden = squared_relu(torch._grouped_mm(deal(sent, message), first.mT, ends))
    replies = collect(torch._grouped_mm(hidden, second.mT, ends), shares, order, message, len(sent))
    replies = Crossing.apply(replies, output_bits, output_gradient_bits, s.lost)
    return mix(replies, weights, s.routed_scale), ends.diff(prepend=ends.new_zeros(1))
