"""PyTorch layers over a swarm. They need `pip install ".[torch]"`."""

from .exported import ExportedModel
from .loading import load_export
from .moe import Pending, RemoteMoE, Visits
from .shared import SharedParameters

__all__ = ["ExportedModel", "Pending", "RemoteMoE", "SharedParameters", "Visits", "load_export"]
