"""Call a Hivemesh swarm's experts from Python.

This module needs only NumPy. The PyTorch layers are in `hivemesh.torch`.

    with hivemesh.connect(invite) as swarm:
        output, version, ticket = swarm.forward("3.0.15", rows)
        input_gradient = swarm.backward(ticket, output_gradient)
"""

from ._native import Ticket
from .errors import (
    Busy,
    CallError,
    Closed,
    ConnectError,
    Duplicate,
    Error,
    Expired,
    InDoubt,
    Invalid,
    Moved,
    Stale,
    TimedOut,
    Unavailable,
)
from .local import LocalSwarm, local_swarm
from .swarm import Answer, ExpertWeights, Run, Saved, ShardWeights, Swarm, Version, connect

__all__ = [
    "Answer",
    "Busy",
    "CallError",
    "Closed",
    "ConnectError",
    "Duplicate",
    "Error",
    "ExpertWeights",
    "Expired",
    "InDoubt",
    "Invalid",
    "LocalSwarm",
    "Moved",
    "Run",
    "Saved",
    "ShardWeights",
    "Stale",
    "Swarm",
    "Ticket",
    "TimedOut",
    "Unavailable",
    "Version",
    "connect",
    "local_swarm",
]
