"""A disk whose power can be cut, so that all is lost that wasn't synced. It needs root and a loop device."""

import fcntl
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

#: EXT4_IOC_SHUTDOWN, and its flag to write nothing more, not even the journal.
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
#: ext4 at its least forgiving: it writes no data because of a rename, and commits only when it is asked to.
OPTIONS = "loop,data=writeback,noauto_da_alloc,commit=600"


def build_shim(folder):
    shim = folder / "shim.so"
    if not shim.exists():
        source = Path(__file__).with_name("tools") / "shim.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", shim, source], check=True)
    return shim


class Disk:
    def __init__(self, path):
        # In memory, so that a sync takes no longer when the machine's own disk is busy.
        self.path, self.image = path, tempfile.NamedTemporaryFile(dir="/dev/shm")  # noqa: SIM115
        self.image.truncate(2**30)
        subprocess.run(["mkfs.ext4", "-q", "-J", "size=16", self.image.name], check=True)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", OPTIONS, self.image.name, self.path], check=True)

    def sync(self):
        subprocess.run(["sync", "--file-system", self.path], check=True)

    def cut(self):
        """Nothing more reaches the disk. Its users must have been stopped, or they would see errors."""
        handle = os.open(self.path, os.O_RDONLY)
        try:
            if os.fstat(handle).st_dev == self.path.parent.stat().st_dev:
                raise RuntimeError(f"{self.path} is not a disk of its own")
            fcntl.ioctl(handle, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(handle)

    def restore(self):
        """A `status` may still have a file open."""
        for _ in range(100):
            if not subprocess.run(["umount", self.path], capture_output=True).returncode:
                return self.mount()
            time.sleep(0.1)
        raise RuntimeError(f"{self.path} stays busy")
