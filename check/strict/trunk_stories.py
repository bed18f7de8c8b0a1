"""A story for a trunk whose shards are large enough to be pulled, and saved, as deltas."""

import time

from strict.rig import Rig, each
from strict.stories import _kill_as_it_writes, recover_if_stuck

#: Smaller shards are sent whole, and an export may split one among several tensors.
LARGE_SHARD_BYTES = 4 * 8192
#: After a pause, for the last steps to be saved.
SETTLE_S = 40


def _compare_export(rig: Rig, after: str) -> None:
    """A shard is consecutive rows of one matrix, so its bytes must lie in the export as they are."""
    folder = rig.options.out / f"model after {after}"
    code = rig.command("export", folder, "--dtype", "f32")["code"]
    files = [folder / "model.safetensors", *folder.glob("hivemesh.factors")] if code == 0 else []
    exported = b"".join(path.read_bytes() for path in files)
    large = [path for path in (rig.options.out / "shards").iterdir() if path.stat().st_size > LARGE_SHARD_BYTES]
    missing = [path.name for path in large if path.read_bytes() not in exported]
    rig.log.write("trunk_export", after=after, code=code, shards=len(large), missing=missing)
    rig.say("trunk", after=after, shards=len(large), missing=missing)


def deltas(rig: Rig, rounds: str = "3") -> None:
    """Shards' owners are killed, each with a holder that is writing a copy. Then the run is paused.

    What was saved by then must export bit for bit, also after a blackout from which two members never return.
    """
    rig.found()
    names = rig.part_names()
    shards = sorted(part for part in rig.saves if "trunk" in part)
    for part in rig.random.sample(shards, int(rounds)):
        owner = rig.owner(names.index(part))
        holder = rig.random.choice([node for node in rig.holders(part) if node is not owner])
        rig.say("kill", part=part, owner=owner.host, holder=holder.host)
        _kill_as_it_writes(holder)
        owner.kill()
        time.sleep(rig.random.uniform(1, 20))
        each(lambda node: node.start(), (owner, holder))
        recover_if_stuck(rig, "a shard's owner and a holder")
    rig.order("pause", ev="must_succeed", promise="P35")
    time.sleep(SETTLE_S)
    rig.client("trunk_reader", rig.fresh_invite()).process.wait(120)
    _compare_export(rig, "a pause")
    running = rig.running()
    gone = sorted(running, key=lambda node: sum(names[part] in shards for part, _, _ in node.status["parts"]))[-2:]
    each(lambda node: node.destroy() if node in gone else node.restart(rig.random.uniform(2, 8)), running)
    time.sleep(SETTLE_S)
    _compare_export(rig, "a blackout")
    rig.order("resume", ev="must_succeed", promise="P35")
    recover_if_stuck(rig, "a blackout")


ALL = (deltas,)
