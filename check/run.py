"""Runs the whole black-box check on one Linux machine, as root, and judges it."""

import argparse
import ipaddress
import json
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import judge
import plan
from record import Record
from swarm import Links, Node

HERE = Path(__file__).parent
FORMING_S = 35
WARM_UP_S = 15


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hivemesh", required=True, help="the program")
    parser.add_argument("--homelinks", required=True, help="the program")
    parser.add_argument("--out", required=True, type=Path, help="a new folder")
    parser.add_argument("--data", help="text to train on; without it, only the recorders' gradients move the weights")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--trainers", type=int, default=10)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--grid", default="[4,4,3]")
    parser.add_argument("--join-every-s", default="4", help="rare misses need 0.7 or so")
    parser.add_argument("--nat-pct", default="0")
    parser.add_argument("--relay-rounds", type=int, default=0, help="first kills the likeliest relays this many times")
    parser.add_argument(
        "--all-stale", action="store_true", help="ends beyond what is promised, so the judge must object"
    )
    parser.add_argument("--prefix", default="check", help="of the namespaces")
    parser.add_argument("--subnet", default="10.91.0.0/16")
    options = parser.parse_args()
    options.hosts = options.nodes + options.clients + 1
    options.trainers *= bool(options.data)
    options.length_s = plan.LENGTH_S
    if options.relay_rounds:
        options.length_s += options.relay_rounds * plan.RELAY_ROUND_S + plan.REST_S
    return options


def address(options, node):
    return str(ipaddress.ip_network(options.subnet)[node.index + 1])


def found(nodes, options):
    run = options.out / "run"
    command = [
        options.hivemesh,
        "init",
        run,
        "--json",
        "--address",
        address(options, nodes[0]),
        "--set",
        f"grid={options.grid}",
    ]
    options.invite = json.loads(subprocess.check_output(command + ["--data", options.data] * bool(options.data)))[
        "invite"
    ]
    # The founder keeps its command line whatever becomes of its disk, and must never found the run again.
    nodes[0].flags += ["--key", run]
    nodes[0].start()
    for node in nodes[1:]:
        time.sleep(0.2)
        node.start(options.invite)
    time.sleep(FORMING_S)


def check(options, links, nodes, helpers, log):
    ending = threading.Event()
    for node in nodes:
        threading.Thread(target=node.watch, args=(ending,), daemon=True).start()
    found(nodes, options)

    def start(index, script, *arguments):
        common = ["--out", options.out / "record", "--host", f"host{index}", "--seconds", str(options.length_s)]
        environment = {**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        command = [*links.inside(index), sys.executable, HERE / script, *arguments, *common]
        helpers.append(subprocess.Popen(command, env=environment))

    clients = list(range(options.nodes, options.hosts - 1))
    for index in clients:
        start(index, "recorder.py", options.invite)
    # A node with a router in front of it is no way in, and one that moves leaves its old address dead.
    table = links.control("links")["hosts"]
    doors = [node for node in nodes if not node.roams and not table[node.index]["nat"]]
    invites = [f"{node.host}={node.invite('--address', f'{address(options, node)}:{node.port}')}" for node in doors]
    start(options.hosts - 1, "joiner.py", *invites, "--every-s", options.join_every_s)
    time.sleep(WARM_UP_S)
    faults = plan.Plan(nodes, clients, links, log, options)
    faults.run()
    for helper in helpers:
        helper.wait()
    export = [options.hivemesh, "export", options.out / "record" / "model", "--invite", faults.fresh_invite()]
    subprocess.run([*links.inside(options.hosts - 1), *export], check=False)
    log.write("lag", **links.control("lag"))
    ending.set()


def main():
    options = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (options.out / "logs").mkdir(parents=True)
    shape = [
        "-n",
        options.hosts,
        "--seed",
        options.seed,
        "--subnet",
        options.subnet,
        "--nat-pct",
        options.nat_pct,
    ]
    links = Links(options.homelinks, options.prefix, [*map(str, shape), "--threads", "2", "--realtime"])
    log, helpers = Record(options.out / "record", "faults", "outside"), []
    nodes = [Node(index, links, log, options) for index in range(options.nodes)]
    try:
        check(options, links, nodes, helpers, log)
    finally:
        for node in nodes:
            process, node.process = node.process, None
            helpers += [process] if process else []
        for process in helpers:
            process.kill()
        links.process.terminate()
        links.process.wait()
    return judge.main([str(options.out / "record")])


if __name__ == "__main__":
    sys.exit(main())
