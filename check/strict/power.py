"""A disk whose power can be cut, so that all is lost that wasn't synced. It needs root and a loop device."""

import fcntl
import os
import struct
import subprocess
import tempfile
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


def _new_image():
    """In memory, so that a sync takes no longer when the machine's own disk is busy."""
    return tempfile.NamedTemporaryFile(dir="/dev/shm")


class Disk:
    def __init__(self, path):
        self.path, self.image = path, _new_image()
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
        """Mounts a copy, since whoever has a file open or has copied the mounts keeps the dead disk in use."""
        subprocess.run(["umount", "--lazy", self.path], check=True)
        dead, self.image = self.image, _new_image()
        subprocess.run(["cp", "--sparse=always", dead.name, self.image.name], check=True)
        dead.close()
        self.mount()
