"""The experts of all sites: their weights, a site's calls, and the balance of their loads."""

from collections.abc import Callable

import torch
from torch import Tensor

from .device import DEVICE, HALF, empty, uniform_weights, zeros
from .kernels.calls import mix_backward, mix_forward, send, send_back
from .kernels.columns import EXPERT_STEP, IN_LAST_TENTH
from .kernels.experts import CHUNK, experts_backward, experts_forward
from .kernels.routing import route, sort_slots
from .owners import Owners
from .schedule import EXPERT_SLOTS, EXPERT_TICKS
from .settings import TICKS, Settings

# How far a bias moves in a turnaround, for a load of e times its share.
BALANCE_RATE = 0.2 / 8


def excess(loads: Tensor, share: float) -> Tensor:
    return (loads * (0.8 / share)).add_(0.2).log_()


class Experts:
    def __init__(self, s: Settings) -> None:
        self.s = s
        latent, rows = s.latent, s.sites * s.experts * s.hidden
        # A large expert is optimized in blocks of its hidden units.
        block = min(s.hidden, 16384 // latent)
        rates = torch.full((rows // block,), 0.07 * s.expert_rate, device=DEVICE)
        first, second = (
            uniform_weights(rows, latent, latent**-0.5),
            uniform_weights(rows, latent, 0.05 * s.hidden**-0.5),
        )
        self.halves = [
            Owners(
                first, rates * latent**-0.5, block, latent, rank=32 if latent >= 64 else 16, recipe=s.recipe
            ),
            Owners(second, rates * s.hidden**-0.5, latent, block, rank=16, recipe=s.recipe, flipped=True),
        ]
        # Each half's gradients, on their way to a step.
        self.rings = zeros(2, EXPERT_SLOTS if s.late else 1, rows, latent, dtype=HALF)
        self.biases = zeros(s.sites, s.experts)
        # Each expert's rows and each group's visits: in the last tick, and over the run's last tenth.
        self.rows, self.late_rows = zeros(s.sites, s.experts, dtype=torch.int32), zeros(s.sites, s.experts)
        self.visits = zeros(s.sites, s.experts // s.group, dtype=torch.int32) if s.group > 1 else self.rows
        self.late_visits = zeros(*self.visits.shape)
        self.rotation = torch.linalg.qr(torch.randn(latent, latent)).Q.contiguous().to(DEVICE, HALF)

    def call(
        self, ask: Tensor, site: int, now: Tensor, exact: bool
    ) -> tuple[Tensor, Callable[[Tensor], Tensor]]:
        """The mixed replies, and the way from their gradient to `ask`'s. Letters are the kernels'."""
        s = self.s
        (N, A), E, F, X, K, V = ask.shape, s.latent, s.hidden, s.experts, s.top_k, s.messages
        bits = [0.0 if exact else float(each) for each in s.bits]
        mixing = 0.0 if exact else float(s.lost), float(s.routed_scale)
        wire = self.rotation, now, 8 * site
        sizes = dict(E=E, K=K, V=V, num_warps=min(8, max(2, K * E // 128)))
        tiles = dict(E=E, F=F, num_stages=2, num_warps=8 if E > 64 else 4)
        weights = [half.served.chunk(s.sites)[site] for half in self.halves]

        chosen, visit, place, slot, message = empty(5, N, K, dtype=torch.int32)
        weight, rows, visits = (
            empty(N, K, dtype=torch.float32),
            self.rows[site].zero_(),
            self.visits[site].zero_(),
        )
        found = chosen, visit, weight, place, rows, visits
        route[(N,)](ask, self.biases[site], *found, A=A, X=X, G=s.group, K=K, V=V, num_warps=1)
        ends = rows.cumsum(0, dtype=torch.int32)
        sort_slots[(N * K // 256,)](chosen, visit, place, rows, ends, slot, message, K=K, V=V)
        queues = slot, message, rows, ends

        sent, out, reply, mixed = empty(N * V, E), empty(N * K, E), empty(N * V, E), empty(N, E)
        send[(N * V // 64,)](ask, sent, *wire, bits[0], A=A, E=E, V=V)
        experts_forward[(X, min(4, 1 + N * K // X // 32))](sent, *weights, *queues, out, **tiles)
        mix_forward[(N // 16,)](out, weight, visit, reply, mixed, *wire, bits[1], *mixing, **sizes)

        def backward(dmixed: Tensor) -> Tensor:
            chunks = F // CHUNK.value
            dout, dx, dask = torch.empty_like(out), empty(chunks, N * K, E), torch.zeros_like(ask)
            arrays = out, weight, visit, chosen, reply, dmixed, dout, dask
            awaited, numbers = float(s.awaited), V < K and s.expert_numbers
            mix_backward[(N // 16,)](*arrays, *wire, bits[2], *mixing, awaited, A=A, NUMBERS=numbers, **sizes)
            rings = [ring[0].chunk(s.sites)[site] for ring in self.rings]
            strides = N * K, self.rings.stride(1)
            experts_backward[(chunks, X)](sent, dout, *weights, *queues, dx, *rings, now, *strides, **tiles)
            send_back[(N // 16,)](
                dx, visit, dask, *wire, bits[3], awaited, N * K, A=A, CHUNKS=chunks, **sizes
            )
            return dask

        return mixed, backward

    def learn(self, tick: int, now: Tensor) -> None:
        s = self.s
        if (tick + 1) % (EXPERT_TICKS if s.late else TICKS) == 0:
            for half, ring in zip(self.halves, self.rings, strict=True):
                half.step(ring, now[EXPERT_STEP:], half.served)
        share = s.tokens_in_tick / s.experts
        self.biases.sub_(excess(self.rows, share * s.top_k), alpha=s.balance * BALANCE_RATE / TICKS)
        if s.group_balance:
            by_group, busy = (
                self.biases.view(s.sites, -1, s.group),
                excess(self.visits, share * s.group * s.visits),
            )
            by_group.sub_(busy[..., None], alpha=s.group_balance * BALANCE_RATE / TICKS)
        self.biases.clamp_(-1, 1)
        self.late_rows.addcmul_(self.rows, now[int(IN_LAST_TENTH)])
        self.late_visits.addcmul_(self.visits, now[int(IN_LAST_TENTH)])

    def balance(self) -> dict[str, float]:
        """Over the run's last tenth, as multiples of the mean: experts' rows, and groups' visits."""
        rows, visits = self.late_rows / self.late_rows.mean(), self.late_visits / self.late_visits.mean()
        found = dict(
            rows_spread=rows.std(), rows_max=rows.max(), visits_spread=visits.std(), visits_max=visits.max()
        )
        return {name: value.item() for name, value in found.items()}
