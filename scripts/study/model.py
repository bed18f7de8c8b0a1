"""`loom` as a `nemotron_h`. Each block adds to the stream `h`, and returns its own backward pass."""

from collections.abc import Callable

import torch
from torch import Tensor

from .device import CUDA, DEVICE, HALF, empty, zeros
from .experts import Experts
from .kernels import layers
from .settings import Settings
from .trunk import Trunk, feed_forward_parts

HEAD_WIDTH = 64
# Takes the stream's gradient after a block, and makes it that before the block.
Backward = Callable[[Tensor], None]


def norm(h: Tensor) -> tuple[Tensor, Callable[[Tensor, Tensor], None]]:
    """The second result adds to `dh` what `dx` gives."""
    x, inverse, (tokens, width) = torch.empty_like(h), empty(len(h), dtype=torch.float32), h.shape
    layers.norm_forward[(tokens // 16,)](h, x, inverse, W=width)
    return x, lambda dh, dx: layers.norm_backward[(tokens // 16,)](dh, dx, x, inverse, W=width)


def attention(*qkv: Tensor) -> tuple[Tensor, Callable[[Tensor], tuple[Tensor, ...]]]:
    """Causal, without autograd, whose own thread and stream a captured graph can't use."""
    aten = torch.ops.aten
    if CUDA:
        kept = aten._scaled_dot_product_flash_attention(*qkv, 0.0, True)
        back, rest = aten._scaled_dot_product_flash_attention_backward, (*kept[:6], 0.0, True, *kept[6:8])
    else:
        kept = aten._scaled_dot_product_flash_attention_for_cpu(*qkv, 0.0, True)
        back, rest = aten._scaled_dot_product_flash_attention_for_cpu_backward, (*kept, 0.0, True)
    return kept[0], lambda dy: back(dy, *qkv, *rest)


class Model:
    def __init__(self, s: Settings, now: Tensor) -> None:
        self.s, self.now, self.trunk = s, now, Trunk(s)
        self.experts = Experts(s) if s.experts else None
        self.w = self.trunk.weights

    def back_through(self, name: str, dy: Tensor, x: Tensor) -> Tensor:
        """Leaves each trainer's gradient of a matrix, and returns its input's."""
        self.leave_gradients(name, dy, x)
        return dy @ self.w[name]

    def leave_gradients(self, name: str, dy: Tensor, x: Tensor) -> None:
        by_trainer = (self.s.trainers_in_tick, -1)
        torch.bmm(dy.unflatten(0, by_trainer).mT, x.unflatten(0, by_trainer), out=self.trunk.gradients[name])

    def convolve(self, h: Tensor, site: int) -> Backward:
        (x, back), tokens, channels = norm(h), len(h), 2 * self.s.width
        wide, taps, y = x @ self.w[f"in{site}"].T, self.trunk.taps[site], empty(tokens, channels)
        sizes = dict(C=channels, T=self.s.context)
        layers.convolution_forward[(tokens // 8,)](wide, taps, y, **sizes)
        h.addmm_(y, self.w[f"out{site}"].T)

        def backward(dh: Tensor) -> None:
            dy, dwide = self.back_through(f"out{site}", dh, y), torch.empty_like(wide)
            dtaps = self.trunk.taps_gradient[site]
            layers.gating_backward[(tokens // 8,)](wide, taps, dy, dwide, **sizes)
            layers.taps_backward[(tokens // 64, channels // 64)](wide, taps, dy, dwide, dtaps, **sizes)
            back(dh, self.back_through(f"in{site}", dwide, x))

        return backward

    def attend(self, h: Tensor, site: int) -> Backward:
        x, back = norm(h)

        def apart(rows: Tensor) -> Tensor:
            return rows.view(len(h) // self.s.context, self.s.context, -1, HEAD_WIDTH).transpose(1, 2)

        def joined(heads: Tensor) -> Tensor:
            return heads.transpose(1, 2).reshape(h.shape)

        attended, back_through_attention = attention(*apart(x @ self.w[f"qkv{site}"].T).chunk(3, 1))
        y = joined(attended)
        h.addmm_(y, self.w[f"o{site}"].T)

        def backward(dh: Tensor) -> None:
            dqkv = back_through_attention(apart(self.back_through(f"o{site}", dh, y)))
            back(dh, self.back_through(f"qkv{site}", torch.cat([joined(each) for each in dqkv], 1), x))

        return backward

    def feed_forward(self, h: Tensor, site: int, layer: int) -> Backward:
        x, back = norm(h)
        names = [f"{site}.{layer}.{part}" for part in range(feed_forward_parts(self.s))]
        hidden = {name: x @ self.w[f"first{name}"].T for name in names}
        for name, y in hidden.items():
            layers.squared_relu_forward[(y.numel() // 2048,)](y)
            h.addmm_(y, self.w[f"second{name}"].T)

        def backward(dh: Tensor) -> None:
            dx = torch.zeros_like(x)
            for name, y in hidden.items():
                dy = self.back_through(f"second{name}", dh, y)
                layers.squared_relu_backward[(y.numel() // 2048,)](y, dy)
                dx += self.back_through(f"first{name}", dy, x)
            back(dh, dx)

        return backward

    def call(self, experts: Experts, h: Tensor, site: int, exact: bool) -> Backward:
        x, back = norm(h)
        y, back_through_experts = experts.call(x @ self.w[f"ask{site}"].T, site, self.now, exact)
        h.addmm_(y, self.w[f"up{site}"].T)

        def backward(dh: Tensor) -> None:
            dask = back_through_experts(self.back_through(f"up{site}", dh, y))
            back(dh, self.back_through(f"ask{site}", dask, x))

        return backward

    def losses(self, windows: Tensor, scoring: bool = False) -> Tensor:
        """Each token's loss. It leaves their sum's gradients, unless `scoring`, which has exact calls."""
        s, trunk = self.s, self.trunk
        inputs, targets = windows[:, :-1].long().flatten(), windows[:, 1:].contiguous()
        h, tape = self.w["embedding"].index_select(0, inputs), []
        for site in range(s.sites):
            tape.append(self.convolve(h, site))
            if self.experts:
                tape += [self.attend(h, site), self.call(self.experts, h, site, scoring)]
            else:
                tape += [self.feed_forward(h, site, 0), self.attend(h, site), self.feed_forward(h, site, 1)]
        x, back = norm(h)
        head = torch.add(self.w["head"], trunk.head_bias[:, None], alpha=2 / s.width).to(HALF)
        logits, losses = x @ head.T, empty(len(h), dtype=torch.float32)
        layers.cross_entropy[(len(h),)](logits, targets, losses, VOCAB=s.vocab)
        if scoring:
            return losses

        self.leave_gradients("head", logits, x)
        trunk.taps_gradient.zero_()
        # Adam ignores the factor of 2 / width.
        torch.sum(trunk.gradients["head"], (0, 2), dtype=torch.float32, out=trunk.head_bias_gradient)
        dh = torch.zeros_like(h)
        back(dh, logits @ head)
        del logits
        while tape:
            tape.pop()(dh)
        trainer = torch.arange(len(h), device=DEVICE) // (len(h) // s.trainers_in_tick)
        summed = zeros(s.trainers_in_tick * s.vocab, s.width).index_add_(
            0, trainer * s.vocab + inputs, dh.float()
        )
        trunk.gradients["embedding"].copy_(summed.unflatten(0, (-1, s.vocab)))
        return losses
