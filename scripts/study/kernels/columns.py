"""The columns of a tick's row in the schedule."""

from triton.language import constexpr

SEED = constexpr(0)
# Where the experts' gradients go in their ring, and whether that slot has some already.
SLOT_TO_FILL, ADDS_TO_SLOT = constexpr(1), constexpr(2)
TURNAROUND, VERSION, IN_LAST_TENTH = constexpr(3), constexpr(4), constexpr(5)
# Where the columns of each kind of owner begin.
TRUNK_STEP, EXPERT_STEP, STEP_COLUMNS = 8, 16, 8

# An owner's columns.
HAS_GRADIENT, SLOT_TO_READ = constexpr(0), constexpr(1)
MOMENTUM_RATE, SECOND_RATE, RATE = constexpr(2), constexpr(3), constexpr(4)
# The share of a turnaround that one step stands for.
SHARE = constexpr(5)
VELOCITY_RATE, BIAS_RATE = constexpr(6), constexpr(7)
