"""The way of the trunk's gradients to their shards' owners, and of the new weights back."""

import torch
from torch import Tensor

from .device import DEVICE, HALF, empty, zeros
from .kernels.columns import TRUNK_STEP
from .kernels.exchange import follow, push
from .owners import Owners
from .settings import TICKS, Settings

# The product's bits for each weight buy a push of rank 8, and 10.7 outer products in a turnaround, for a
# shard of 128 rows. These buy the same share of a shard of 32 by 128, and other shapes get the same bits.
PUSH_BITS = 2 * (32 * 8 + 128 * 3) / (32 * 128)
DELTA_BITS = 2.67 * (32 * 4 + 128 * 2) / (32 * 128)
LEAD_RATE = 0.25
LLOYD_MAX_ERRORS = {1: 0.3634, 2: 0.1175, 3: 0.0345, 4: 0.0095}


class Senders:
    """Trainers or relays, `count` in each tick, with their residuals."""

    def __init__(
        self, s: Settings, owners: Owners, count: int, bits: Tensor, lifetime: int, every: int
    ) -> None:
        rows, columns = owners.shape["R"], owners.shape["C"]
        self.owners, self.count = owners, count
        self.ranks = bits * rows * columns / (8 * rows + s.push_bits * columns)
        self.residuals = zeros(TICKS, count, *owners.master.shape, dtype=HALF)
        self.rules = every, lifetime, float(s.residual_decay), LLOYD_MAX_ERRORS[s.push_bits]

    def push(self, gradients: Tensor, sums: Tensor, tick: int, now: Tensor, salt: int) -> None:
        """The senders are shared out evenly among `sums`."""
        arrays = gradients, self.residuals[tick], sums, self.ranks, now
        layout = salt, self.owners.master.numel(), self.count // len(sums)
        push[(self.owners.count, self.count)](*arrays, *layout, *self.rules, **self.owners.shape)


class Exchange:
    """For the shards of one shape. Each gets its `need` times the mean's bytes."""

    def __init__(self, s: Settings, owners: Owners, need: Tensor) -> None:
        self.s, self.owners = s, owners
        need, shape = need.to(DEVICE), owners.master.shape
        # The model leaves one here for each of the tick's trainers.
        self.gradients = empty(s.trainers_in_tick, *shape)
        # Sums on their way to the owners, by the tick in which they were made.
        self.ring = zeros(TICKS, *shape)
        if s.pushes:
            bits = need * s.pushes * PUSH_BITS
            self.trainers = Senders(s, owners, s.trainers_in_tick, bits, s.residual, s.push_every)
        if s.fan_in:
            count, bits = s.trainers_in_tick // s.fan_in, need * s.relay_pushes * PUSH_BITS
            self.relays, self.at_relays = (
                Senders(s, owners, count, bits, s.relay_residual, 1),
                zeros(count, *shape),
            )
        rows, columns = owners.shape["R"], owners.shape["C"]
        versions = TICKS / s.publish_every if s.late else 1
        self.products = need * s.deltas * DELTA_BITS * rows * columns / (4 * rows + 2 * columns) / versions
        self.aim, self.published = owners.master.clone(), owners.master.clone()
        if s.lead_by_lag:
            owners.lead.zero_()

    def push(self, tick: int, slot: int, now: Tensor) -> None:
        sums = self.ring[slot : slot + 1]
        if self.s.fan_in:
            self.relays.push(self.at_relays, sums, tick, now, salt=1 << 24)
            sums = self.at_relays.zero_()
        if self.s.pushes:
            self.trainers.push(self.gradients, sums, tick, now, salt=100)
        else:
            sums += self.gradients.unflatten(0, (len(sums), -1)).sum(1, dtype=torch.float32)

    def step(self, slot: int, now: Tensor) -> None:
        self.owners.step(self.ring[slot], now[TRUNK_STEP:], self.aim)
        self.ring[slot].zero_()

    def publish(self, now: Tensor) -> None:
        owners = self.owners
        if self.s.deltas:
            weights = self.aim, self.published, owners.served
            sensitivity = owners.basis, owners.variances, owners.second
            numbers = self.products, now, owners.damping
            before = self.gaps() if self.s.lead_by_lag else None
            follow[(owners.count,)](*weights, *sensitivity, *numbers, P=owners.rank, **owners.shape)
            if before is not None:
                self.lead_by_lag(before, self.gaps())
        else:
            owners.served.copy_(self.aim)

    def gaps(self) -> Tensor:
        """How far each shard is from its aim, by the measure that its deltas use."""
        owners, columns = self.owners, self.owners.shape["C"]
        gap = (self.aim - self.published).view(owners.count, -1, columns)
        outside = columns - min(owners.rank, columns // 2)
        rest = (columns - owners.variances.sum(1, keepdim=True)).clamp_min(0) / outside
        along = (gap @ owners.basis.mT).square() * (owners.variances - rest).clamp_min(0)[:, None]
        by_row = gap.square().sum(2) * (rest + owners.damping) + along.sum(2)
        weights = (owners.second / (owners.second.mean(1, keepdim=True) + 1e-30) + 0.01).sqrt()
        return torch.sum(by_row * weights, 1).sqrt()

    def lead_by_lag(self, before: Tensor, left: Tensor) -> None:
        """Deltas that each close a share `s` of the gap follow a steady drift `(1 - s) / s` deltas behind."""
        behind = self.s.publish_every / TICKS * left / (before - left).clamp_min(1e-30)
        self.owners.lead.lerp_(behind.clamp_max(self.s.lead), LEAD_RATE * (left != before))
