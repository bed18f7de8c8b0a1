"""Runs the whole black-box check on one Linux machine, as root, and judges it."""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import folders
import judge
import plan
from callers import SPARE_LINKS, Callers
from forms import FORMS
from record import Record
from reporting import PLANNED_TOKENS
from swarm import Links, Node

FORMING_S = 35
WARM_UP_S = 15


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hivemesh", required=True, help="the program")
    parser.add_argument("--homelinks", required=True, help="the program")
    parser.add_argument("--out", required=True, type=Path, help="a new folder")
    parser.add_argument("--data", help="text to train on; without it, only the recorders' gradients move the weights")
    parser.add_argument("--form", choices=FORMS, default="faults")
    parser.add_argument("--gap-s", type=float, default=5, help="between the deaths of two founders")
    parser.add_argument("--settle-s", type=float, default=0, help="more calm: before the founders die, or at the end")
    parser.add_argument("--absence-s", type=float, default=0, help="how much longer a shard's holders stay away")
    parser.add_argument("--saving-s", type=float, default=35, help="how long a paused run is given to save")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--trainers", type=int, default=10)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--grid", default="[4,4,3]")
    parser.add_argument("--preset", default="tiny")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to `init`")
    parser.add_argument("--download-weight", default="1", help="lower it for large experts, which would fill the links")
    parser.add_argument("--drive-per-s", default="0", help="each client's extra gradients to one large expert")
    parser.add_argument("--hold-s", default="60", help="raise it for large experts, whose versions move slowly")
    parser.add_argument("--join-every-s", default="4", help="rare misses need 0.7 or so")
    parser.add_argument("--nat-pct", default="0")
    parser.add_argument("--relay-rounds", type=int, default=0, help="first kills the likeliest relays this many times")
    parser.add_argument(
        "--all-stale", action="store_true", help="ends beyond what is promised, so the judge must object"
    )
    parser.add_argument("--prefix", default="check", help="of the namespaces")
    parser.add_argument("--subnet", default="10.91.0.0/16")
    options = parser.parse_args()
    options.hosts = options.nodes + options.clients + 1 + FORMS[options.form].STORMERS
    options.trainers *= bool(options.data)
    options.length_s = FORMS[options.form].LENGTH_S + options.settle_s + options.absence_s
    if options.relay_rounds:
        options.length_s += options.relay_rounds * plan.RELAY_ROUND_S + plan.REST_S
    return options


def found(nodes, options):
    run = options.out / "run"
    command = [
        options.hivemesh,
        "init",
        run,
        "--json",
        "--open",
        "--address",
        nodes[0].address,
        "--set",
        f"grid={options.grid}",
        "--bytes",
        f"--tokens={PLANNED_TOKENS}",
        "--preset",
        options.preset,
        *(f"--set={size}" for size in options.set),
    ]
    options.invite = json.loads(subprocess.check_output(command + ["--data", options.data] * bool(options.data)))[
        "invite"
    ]
    shutil.copytree(run, options.out / "run-before-founding")
    # The founder keeps its command line whatever becomes of its disk, and must never found the run again.
    nodes[0].flags += ["--key", run, "--found"]
    nodes[0].start()
    for node in nodes[1:]:
        time.sleep(0.2)
        node.start(options.invite)
    time.sleep(FORMING_S)


def check(options, links, nodes, callers, log):
    ending, form = threading.Event(), FORMS[options.form]
    for node in nodes:
        threading.Thread(target=node.watch, args=(ending,), daemon=True).start()
    counter = threading.Thread(target=folders.count_when_safe, args=(nodes, log, options), daemon=True)
    if options.data:
        counter.start()
    found(form.present_at_first(nodes), options)
    callers.start_recorders()
    callers.start_joiner(form.present_at_first(nodes))
    time.sleep(WARM_UP_S)
    faults = form(nodes, callers, links, log, options)
    faults.run()
    for process in callers.processes:
        process.wait()
    if counter.is_alive() and nodes[0].exists:
        log.write("never_safe")
    faults.look_at_disks()
    callers.take_the_model(faults.fresh_invite(), log)
    log.write("lag", **links.control("lag"))
    ending.set()
    callers.take_from_folders([node for node in nodes if node.exists], log)


def main():
    options = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (options.out / "logs").mkdir(parents=True)
    shape = [
        "-n",
        options.hosts + SPARE_LINKS,
        "--seed",
        options.seed,
        "--subnet",
        options.subnet,
        "--nat-pct",
        options.nat_pct,
    ]
    links = Links(options.homelinks, options.prefix, [*map(str, shape), "--threads", "2", "--realtime"])
    log, callers = Record(options.out / "record", "faults", "outside"), Callers(links, options)
    nodes = [Node(index, links, log, options) for index in range(options.nodes)]
    try:
        check(options, links, nodes, callers, log)
    finally:
        for node in nodes:
            process, node.process = node.process, None
            if process:
                process.kill()
        for process in callers.processes:
            process.kill()
        links.process.terminate()
        links.process.wait()
    return judge.main([str(options.out / "record")])


if __name__ == "__main__":
    sys.exit(main())
