"""What snapshots cost a volunteer, by arithmetic (crates/custody/src/snapshots)."""

from .figures import EIGHT_BITS, EXPERT_COPIES, PACKET_OVERHEAD

SNAPSHOT_COPIES = 5
# The default rule takes one an hour and keeps at most 7. The organiser may have 16 more.
TAKEN_PER_HOUR, KEPT_MAX = 1, 7 + 16


def snapshot_costs(model, nodes, crashes_per_hour):
    """A node's mean upload in bytes a second, and its disk in bytes, at worst: no crashed holder ever returns."""
    experts = model.experts * model.expert_params * EIGHT_BITS
    held = (experts + sum(model.shards) * EIGHT_BITS) * SNAPSHOT_COPIES * KEPT_MAX
    # The holders of a save keep it, so only the copies beyond theirs are sent. A shard's save has enough.
    taking = experts * (SNAPSHOT_COPIES - EXPERT_COPIES) * TAKEN_PER_HOUR
    return (taking + held * crashes_per_hour) * PACKET_OVERHEAD / 3600 / nodes, held / nodes
