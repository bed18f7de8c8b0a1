#!/usr/bin/env python3
"""Runs the Windows archive under Wine, in a swarm of nodes from the Linux one.

    scripts/release/under-wine.py FOLDER

FOLDER is what scripts/release/build made. The Windows node must join, train, have its experts saved and keep
others' saves. Then it is killed, and must come back as the same member, with its disk. All traffic stays on
loopback. It needs Debian's `wine`, `wine64` and `gcc-mingw-w64-x86-64-win32`.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TEXT = Path(__file__).resolve().parents[2] / "journal"
JOIN = ["--no-port-mapping", "--bind", "127.0.0.1", "--cpu-cores", "0.3"]
PATIENCE_S = 120

# Every Windows 10 has these, and Wine 8 lacks all or part of them. Rust's standard library takes its randomness
# from the first. The second counts the processor's load, and here only says that it can't.
COUNTERS = """AddEnglishCounterW CloseQuery CollectQueryData CollectQueryDataEx EnumObjectsW
              GetFormattedCounterValue OpenQueryW RemoveCounter""".split()
STAND_INS = {
    "bcryptprimitives": """
        #include <windows.h>
        #include <ntsecapi.h>
        BOOL WINAPI ProcessPrng(PBYTE data, SIZE_T size) { return RtlGenRandom(data, size); }
    """,
    "pdh": "".join(f"int Pdh{name}(void) {{ return -1; }}" for name in COUNTERS),
}
# quinn-udp asks even an IPv4 socket whether it is only for IPv6. Windows answers, but Wine 8 passes on Linux's refusal.
SOCKET_STAND_IN = """
    #include <netinet/in.h>
    #include <sys/syscall.h>
    #include <unistd.h>
    int getsockopt(int fd, int level, int name, void *value, socklen_t *size) {
        int result = syscall(SYS_getsockopt, fd, level, name, value, size);
        if (result == 0 || level != IPPROTO_IPV6 || name != IPV6_V6ONLY) return result;
        *(int *)value = 1;
        return 0;
    }
"""


class Node:
    def __init__(self, program: list[str], name: str):
        self.program, self.name = program, name

    def start(self, *args: str):
        with open(f"{self.name}.log", "a") as log:
            command = [*self.program, "join", "--dir", self.name, *JOIN, *args]
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.started = time.monotonic()

    def ask(self, *args: str) -> subprocess.CompletedProcess:
        return subprocess.run([*self.program, *args, "--dir", self.name], capture_output=True, text=True)

    def until(self, what: str, holds) -> dict:
        began, status = time.monotonic(), {}
        while not (status.get("node") and holds(status)):
            if time.monotonic() - began > PATIENCE_S or self.process.poll() is not None:
                sys.exit(f"FAILED: {what}\n{status}\n{Path(f'{self.name}.log').read_text()}")
            time.sleep(0.5)
            status = json.loads(self.ask("status", "--json").stdout or "{}")
        print(f"{time.monotonic() - self.started:5.1f} s after its start, {what}", flush=True)
        return status

    def kill(self):
        self.process.kill()
        self.process.wait()


def unpack(archives: Path, system: str, program: str) -> Path:
    (archive,) = archives.glob(f"hivemesh-*-{system}-*")
    shutil.unpack_archive(archive, system)
    (path,) = Path(system).resolve().glob(f"*/{program}")
    return path


def drill(archives: Path, nodes: list[Node]):
    linux, windows = unpack(archives, "linux", "hivemesh"), unpack(archives, "windows", "hivemesh.exe")
    for name, source in STAND_INS.items():
        compiler = ["x86_64-w64-mingw32-gcc", "-shared", "-x", "c", "-", "-o", windows.with_name(f"{name}.dll")]
        subprocess.run(compiler, input=source, text=True, check=True)
    subprocess.run(["gcc", "-shared", "-x", "c", "-", "-o", "sockets.so"], input=SOCKET_STAND_IN, text=True, check=True)
    subprocess.run(["wine", windows, "--version"], check=True, stderr=subprocess.DEVNULL)
    init = [linux, "init", "run", "--data", TEXT, "--address", "127.0.0.1:17423"]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)

    def started(program, name, *args):
        nodes.append(Node(program, name))
        nodes[-1].start(*args)
        return nodes[-1]

    founder = started([linux], "founder", "--key", "run", "--found")
    founder.until("the founder hosts", lambda status: status["node"]["host"]["parts"])
    invite = Path("run/invite.txt").read_text().strip()
    for name in "second", "third":
        started([linux], name, invite)
    node = started(["env", f"LD_PRELOAD={Path.cwd()}/sockets.so", "wine", windows], "windows-node", invite)
    node.until("the Windows node trains", lambda status: status["totals"]["tokens"] > 0)
    node.until("it answers for its experts", lambda status: status["totals"]["answers"] > 0)
    time.sleep(20)
    before = node.until("it keeps saves, and its own work is saved", is_saving)

    node.kill()
    # With nobody to send it any, the saves that it has at its next start can only be from its disk.
    for other in nodes[:-1]:
        other.kill()
    node.start()
    after = node.until("it is back with its saves", lambda status: status["node"]["custody"]["copies_held"] > 0)
    if after["id"] != before["id"] or after["node"]["custody"]["unreadable"]:
        sys.exit(f"FAILED: it came back as another member, or with a damaged disk\n{after}")
    for other in nodes[:-1]:
        other.start()
    tokens = after["totals"]["tokens"]
    node.until("it trains again", lambda status: status["totals"]["tokens"] > tokens)
    time.sleep(20)
    node.until("its work is saved again", is_saving)
    left = node.ask("leave")
    if left.returncode != 0 or node.process.wait(PATIENCE_S) != 0:
        sys.exit(f"FAILED: it could not leave\n{left.stderr}")
    print("It handed over and left. All is well.")


def is_saving(status: dict) -> bool:
    """Call it only when the node's parts have been learning for longer than the age that it allows."""
    custody = status["node"]["custody"]
    return custody["owned"] and custody["copies_held"] > 0 and custody["unsaved_age_s"] < 10


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    archives, nodes = Path(sys.argv[1]).resolve(), []
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ |= {"WINEPREFIX": f"{folder}/wine", "WINEDEBUG": "-all", "WINEDLLOVERRIDES": "pdh=n"}
        try:
            drill(archives, nodes)
        finally:
            for node in nodes:
                node.kill()
            subprocess.run(["wineserver", "--kill"], stderr=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
