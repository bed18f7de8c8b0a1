"""PyTorch layers over a swarm. They need `pip install ".[torch]"`."""

from .exported import ExportedModel
from .loading import load_export
from .moe import Pending, RemoteMoE, Visits
from .open_model import AddedExperts, add_experts, load_experts
from .shared import SharedParameters

__all__ = [
    "AddedExperts",
    "ExportedModel",
    "Pending",
    "RemoteMoE",
    "SharedParameters",
    "Visits",
    "add_experts",
    "load_experts",
    "load_export",
]
