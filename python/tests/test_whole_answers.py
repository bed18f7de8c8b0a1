"""An answer is of the swarm's whole model as it is now, or it is an error."""

import contextlib
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from conftest import WIDTH, eventually
from torch import Tensor, nn

import hivemesh
from hivemesh.local import LocalSwarm
from hivemesh.torch import RemoteMoE, SharedParameters

Sharing = tuple[LocalSwarm, hivemesh.Swarm, SharedParameters]
SHARDS = [f"trunk.{shard}" for shard in range(8)]


@pytest.fixture
def sharing() -> Iterator[Sharing]:
    with (
        hivemesh.local_swarm(6, layers=1, grid=[2, 2], dense_params=65536) as local,
        hivemesh.connect(local.invite) as swarm,
    ):
        yield local, swarm, SharedParameters(swarm, [nn.Parameter(torch.zeros(65536))], timeout_s=120)


def owners(swarm: hivemesh.Swarm) -> list[str]:
    def spread() -> list[str]:
        found = [swarm.lookup(shard) for shard in SHARDS]
        hosts = [claims[0] for claims in found if claims]
        return hosts if len(hosts) == len(SHARDS) and len(set(hosts)) > 2 else []

    hosts: list[str] = eventually(spread)
    return hosts


def kill_all_but(local: LocalSwarm, *spared: str) -> None:
    """With so few left, no shard finds a new owner while a pull waits for it."""
    for node in set(local.nodes).difference(spared):
        local.kill(node)


def test_a_pull_that_lacks_a_shard_raises(sharing: Sharing) -> None:
    local, swarm, shared = sharing
    kill_all_but(local, owners(swarm)[0])
    with pytest.raises(hivemesh.CallError, match="still have older values"):
        shared.pull()


def test_a_step_bears_a_missed_shard_though_another_has_a_new_owner(sharing: Sharing) -> None:
    """A new owner begins an epoch, as a rollback does."""
    local, swarm, shared = sharing
    before = owners(swarm)
    moved = next(shard for shard, host in enumerate(before) if host != before[0])
    local.kill(before[moved])
    for shard in SHARDS:
        eventually(lambda shard=shard: swarm.pull(shard))
    after = owners(swarm)
    kill_all_but(local, after[0], after[moved])
    shared.step(tokens=4096)
    with pytest.raises(hivemesh.CallError, match="still have older values"):
        shared.pull()


def test_threads_take_turns_at_shared_parameters() -> None:
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as swarm,
        ThreadPoolExecutor(2) as pool,
    ):
        weights = nn.Parameter(torch.zeros(1024))
        shared = SharedParameters(swarm, [weights], timeout_s=120)

        def step() -> None:
            weights.grad = torch.ones(1024)
            shared.step(tokens=4096)

        def repeat(call: Callable[[], None]) -> None:
            for _ in range(100):
                with contextlib.suppress(hivemesh.CallError):
                    call()

        list(pool.map(repeat, [step, shared.pull]))
        eventually(lambda: repeat(shared.pull) or (weights < 0).all())


@pytest.mark.parametrize("kind", [torch.bool, torch.float32])
def test_tokens_may_be_the_sum_of_a_mask(kind: torch.dtype) -> None:
    with (
        hivemesh.local_swarm(3, layers=1, grid=[2, 2], dense_params=1024) as local,
        hivemesh.connect(local.invite) as swarm,
    ):
        weights = nn.Parameter(torch.zeros(1024))
        shared = SharedParameters(swarm, [weights], timeout_s=120)
        weights.grad = torch.ones(1024)
        with pytest.raises(ValueError, match="whole"):
            shared.step(tokens=torch.tensor(1.5))
        shared.step(tokens=torch.ones(4096, dtype=kind).sum())
        eventually(lambda: shared.pull() or (weights < 0).all())


def test_the_first_list_of_live_experts_is_whole(swarm: hivemesh.Swarm) -> None:
    assert swarm.live_experts() == swarm.experts()


def test_experts_learn_from_a_backward_pass_that_names_its_inputs(swarm: hivemesh.Swarm) -> None:
    moe = RemoteMoE(swarm)
    moe(torch.randn(8, WIDTH)).square().sum().backward(inputs=list(moe.parameters()))
    assert moe.visits.learned == moe.visits.answered > 0
    assert moe.gate.weight.grad is not None and moe.gate.weight.grad.any()


def test_without_gradients_a_trainer_chooses_as_a_new_connection_does() -> None:
    with (
        hivemesh.local_swarm(3, layers=1, grid=[32], expert_width=32) as local,
        hivemesh.connect(local.invite) as first,
        hivemesh.connect(local.invite) as second,
    ):
        ours, theirs = RemoteMoE(first), RemoteMoE(second)
        for moe in (ours, theirs):
            nn.init.eye_(moe.gate.weight)
        x = torch.randn(2000, 32)

        def send(moe: RemoteMoE, experts: list[int], tokens: int) -> None:
            with contextlib.suppress(hivemesh.CallError):
                moe(30 * torch.eye(32)[experts].sum(0).expand(tokens, -1))

        def neglect_all_but_two() -> None:
            until = time.monotonic() + 8
            eventually(lambda: send(theirs, [0, 1], 64) or time.monotonic() > until)

        def choices(moe: RemoteMoE) -> Tensor:
            return moe.submit(x).experts()

        # An expert with a positive bias draws far more than its share of one trainer's rows.
        neglect_all_but_two()
        with torch.no_grad():
            choices(ours)
        for _ in range(5):
            send(ours, [30, 31], 1000)
        neglect_all_but_two()
        with torch.no_grad():
            eventually(lambda: (one := choices(ours)).min() >= 0 and one.equal(choices(theirs)), timeout_s=60)
