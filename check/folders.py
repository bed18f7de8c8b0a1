"""What the nodes' folders hold, found by reading them and not by asking the nodes."""

import hashlib
from contextlib import suppress
from math import inf


def digests(folder, written_by_t=inf):
    """The names of its files by the hash of their contents. A running node may be deleting some."""
    found = {}
    for path in sorted(folder.rglob("*")):
        with suppress(FileNotFoundError):
            if path.is_file() and path.stat().st_mtime <= written_by_t:
                found[hashlib.sha256(path.read_bytes()).digest()] = path.name
    return found


def copies_of_text(options, nodes, written_by_t=inf):
    held = [digests(node.folder, written_by_t) for node in nodes]
    return {
        name: sum(piece in disk for disk in held) for piece, name in digests(options.out / "run" / "corpus").items()
    }
