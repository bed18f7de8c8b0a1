"""Everything that the forecast is told: the code's limits, measured costs, and the models' sizes."""

from dataclasses import dataclass

# crates/train/src/limits.rs
ROUND_QUORUM, ROUND_GRACE, ROUND_OVERRUN, ROUND_SENDING_S = 0.9, 1.15, 1.4, 0.12
STEP_TOKENS_MIN, STEP_TOKENS_MAX, STEP_COMPUTING_S = 512, 3072, 0.15
MESSAGE_BYTES_WANTED, MESSAGES_PER_S, FULL_MESSAGES_PER_S, LINK_SHARE, LANES_MAX = 816, 200, 400, 0.4, 3
BACKLOG_MAX_S, BACKLOG_PATIENCE_S, FAILED_SHARE_MAX = 0.2, 5, 0.2
LINK_USED_MAX, BACKED_OFF_SPACING_S = 0.8, 8
TRUNK_BYTES_PER_S, PULL_BYTES_MAX, PUSHES_MAX, PUSH_ATTEMPTS = 208e3, 512 << 10, 14, 4
CHANGES_IN_A_ROW, EVERY_STEP_PERIOD_S = 7, 2
PULLED_BYTES_PER_WEIGHT = (0.3125 * CHANGES_IN_A_ROW + 1) / (CHANGES_IN_A_ROW + 1)
# crates/client/src/limits.rs and crates/net/src/limits.rs
GIVE_UP_AFTER_S, PRESSURE_PENALTY, USAGE_NEWEST_SHARE = 2.6, 3.0, 0.25
RATE_USED, DEADLINE_MARGIN_S, BOOKING_SLACK_S, PARITY_GROUP = 0.98, 0.2, 0.1, 16
VALVE_LINK_SHARE, VALVE_BURST_S, TRANSFER_SHARE, CALLS_HEADROOM = 0.75, 0.3, 0.25, 1.25
# crates/host/src/limits.rs
WAIT_MAX_S, FINISH_MAX_S, EXPERT_TICKET_LIFE_S = {"forward": 0.7, "backward": 1.0}, 1.5, 90
USAGE_HALF_LIFE_S, PRESSURE_RELIEF, LINK_USED_EASY, LINK_USED_FULL = 4, 0.9, 0.5, 0.8
# crates/model/src/limits.rs
SHARD_PARAMS_MAX, VOCABULARY_SHARDS = 1 << 17, 8
# crates/model/src/balance.rs, between its first and last gains
BIAS_GAIN_PER_S = 0.015
# crates/custody/src/limits.rs
EXPERT_COPIES, SHARD_COPIES, UNSAVED_AGE_AIM_S, SAVE_EVERY_S = 4, 6, 85, 10
SAVE_UPLINK_SHARE, SAVE_UPLINK_SHARE_YOUNG, SAVE_UPLINK_SHARE_NEWBORN = 0.03, 0.08, 0.3
SAVE_AGE_SHARE, SAVE_AGE_SHARE_NEWBORN, SAVE_AGE_SHARE_NEWBORN_SMALL = 0.1, 0.6, 0.3
FIRST_SAVE_AFTER_MAX_S, SMALL_CHECKPOINT_BYTES_MAX, BUNDLE_BYTES_MAX = 10, 64 << 10, 1 << 20
LINK_RESERVED_BYTES_PER_S, RATING_MAX, RATED_GAIN_MIN, PARTNERS_SOUGHT_WITHIN = 600e3, 64, 1.5, 14

# The scenarios' links.
MBPS, ROUND_TRIP_S, ROUTER_QUEUE_S, LOSS, PACKET_BYTES = (10, 50), (0.1, 1.0), 0.2, 0.005, 1320

# Measured: what headers, parity and acknowledgements add, and what a message adds to its rows.
PACKET_OVERHEAD, MESSAGE_BYTES, UPKEEP_BYTES_PER_S = 1.16, 65, 3.8e3
UNSAVED_MEAN_S = 40
EIGHT_BITS, FOUR_BITS, TWO_BITS = 66 / 64, 34 / 64, 20 / 64
# The spread of the logarithm of experts' loads: the top 5% draw a tenth of the calls, as in `loom-third`.
GATE_SPREAD = 0.35
# The one figure that was fitted: the share of its link that a node finds and keeps busy.
LINK_FOUND = 0.84


@dataclass(frozen=True)
class Model:
    experts: int
    layers: int
    rounds: int
    context: int
    row_bytes: int
    expert_params: int
    # The number of weights in each shard of the trunk.
    shards: list[int]
    # Measured on one core: the trunk's step for each token, and an expert's there and back.
    token_s: float
    call_s: float
    row_s: float
    top_k: int = 2

    @property
    def visits(self):
        return self.layers * self.top_k


def tiny(experts):
    shards = max(29, experts // 40)
    return Model(experts, 4, 1, 64, 34, 8192, [103_168 // shards] * shards, 0.06 / 784, 4e-6, 1e-6)


def loom(experts, layers, vocab):
    # Queries, keys and values; attention's output; down and up.
    layer = 3 * cut(768, 1024) + cut(1024, 768) + cut(512, 1024) + cut(1024, 512)
    embedding = cut(vocab, 1024, min(SHARD_PARAMS_MAX, vocab * 1024 // VOCABULARY_SHARDS))
    # 5.5 s for 16 layers in the `loom` runs. Of the two vocabulary matrices, only the head is multiplied by.
    token_s = 5.5 / 1024 * (layers * sum(layer) + sum(embedding)) / (16 * sum(layer))
    # A gate has a row for each place along the three sides of its layer's grid.
    gate, head_bias = cut(round(3 * (experts / layers) ** (1 / 3)), 1024), [vocab]
    rounds, shards = -(-layers // 4), layers * (layer + gate) + 2 * embedding + head_bias
    return Model(experts, layers, rounds, 1024, 272, 2 * 512 * 2816, shards, token_s, 1.4e-3, 0.13e-3)


def cut(rows, columns, params_max=SHARD_PARAMS_MAX):
    """A matrix's shards, whose rows are a power of two (crates/model/src/layout.rs)."""
    each = 1 << (params_max // columns).bit_length() - 1
    return [min(each, rows - start) * columns for start in range(0, rows, each)]
