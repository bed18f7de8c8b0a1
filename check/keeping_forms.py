"""Runs that put the keeping of the model at risk: snapshots, rollbacks, parts that wait, and a second founding."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import record
import watch
from plan import REST_S, Plan, claimed, together

RUINOUS_RATE = 10


class Organised(Plan):
    """The organiser gives orders from the joiner's link, which no fault touches."""

    def command(self, *words):
        command = [*self.links.inside(self.callers.joiner), self.options.hivemesh, *map(str, words)]
        result = subprocess.run([*command, "--invite", self.fresh_invite()], capture_output=True, text=True)
        print(time.strftime("%T"), *words, result.stdout, result.stderr, flush=True)
        return result

    def order(self, *words, ev="organiser", **fields):
        t0, result = time.time(), self.command("order", "--key", self.options.out / "run", *words)
        self.log.write(ev, t0=t0, words=words, code=result.returncode, said=result.stderr, **fields)


class Rollback(Organised):
    """The model is ruined twice. One rollback meets a sleeping owner and a dying leader, and the other a blackout."""

    LENGTH_S = 560
    TRAINING_S = 25
    #: An order spreads in seconds.
    SPREADING_S = 15

    def take(self, *arguments):
        self.log.write("exporter", code=self.callers.take(self.fresh_invite(), *arguments))

    def pull_shards(self):
        experts = record.read([self.options.out / "record"])["experts"][0]["names"]
        parts = max(part for node in self.nodes for part, *_ in (node.status or {}).get("parts", ())) + 1
        self.take("--shards", parts - len(experts))

    def snapshot(self):
        self.order("snapshot")
        listed = json.loads(self.command("snapshots", "--json").stdout)
        self.snapshots.append([snapshot["name"] for snapshot in listed if snapshot["ordered"]][-1])
        self.take("--midway", "--snapshot", self.snapshots[-1])

    def roll_back(self, faults, **fields):
        """The faults begin as soon as any node has heard of the order, which its rate shows."""
        with ThreadPoolExecutor(1) as pool:
            snapshot = self.snapshots[-1]
            order = pool.submit(self.order, "rollback", snapshot, ev="way_back", snapshot=snapshot, **fields)
            while not order.done() and not any((node.status or {}).get("rate") == 1 for node in self.nodes):
                time.sleep(0.05)
            faults()
        order.result()

    def snapshot_is_taken_while_training(self):
        self.snapshot()
        self.order("rate", RUINOUS_RATE)

    def rollback_meets_a_sleeper_and_a_dying_leader(self):
        """The sleeper wakes with ruined weights, and the leader returns with a disk from before the order."""
        owner = self.owner()
        leader = next(node for node in self.voters() if node is not owner)

        def strike():
            together(lambda act: act(), [lambda: self.crash([leader], (5, 10), ("stale",)), self.cut_off_some])

        with claimed([owner]):
            together(lambda act: act(), [lambda: owner.pause(25), lambda: self.roll_back(strike)])

    def cut_off_some(self):
        """Three trainers and hosts that have no vote miss the rollback."""
        nodes = [node for node in self.those(lambda status: not status["votes"]) if not node.busy.locked()][:3]
        with claimed(nodes):
            together(lambda node: node.blackhole(20), nodes)

    def snapshot_is_taken_at_rest(self):
        self.order("pause")
        time.sleep(self.options.saving_s)
        self.pull_shards()
        self.snapshot()
        self.order("rate", RUINOUS_RATE)
        self.order("resume")
        time.sleep(self.TRAINING_S)

    def rollback_meets_a_blackout(self):
        """Nobody trains, so the whole trunk must come back bit for bit."""
        self.order("pause")
        time.sleep(self.SPREADING_S)
        self.roll_back(lambda: (time.sleep(self.random.uniform(0, 2)), self.blackout()), at_rest=True)
        self.take("--midway")
        self.pull_shards()
        self.order("resume")
        time.sleep(REST_S)

    def run(self):
        self.snapshots = []
        self.act(self.snapshot_is_taken_while_training)
        self.act(self.owner_and_holder_lose_their_disks)
        self.act(self.rollback_meets_a_sleeper_and_a_dying_leader)
        self.act(self.snapshot_is_taken_at_rest)
        self.act(self.rollback_meets_a_blackout)
        self.act(self.blackout)
        time.sleep(2 * REST_S)
        for snapshot in self.snapshots:
            self.take("--midway", "--snapshot", snapshot)


class Absence(Organised):
    """A second founding, a starved owner and leader, a shard that waits, and an expert that is given up."""

    LENGTH_S = 440
    TWIN_S = 40
    #: Long enough for a failover, and for every member to hear that it failed.
    NOTICING_S = 30

    @classmethod
    def present_at_first(cls, nodes):
        """One trainer comes only when a shard waits, and so has to borrow it."""
        return [nodes[0], *nodes[2:]]

    def run_is_founded_again(self):
        """The organiser restores a backup from before the founding, at the address that the members know."""
        with claimed([founder := self.nodes[0]]):
            founder.kill()
            self.links.control("restore", founder.index)
            key, folder = self.options.out / "run-before-founding", self.options.out / "twin"
            command = [*founder.hivemesh, "join", "--key", key, "--found", "--dir", folder, "--no-port-mapping"]
            with (self.options.out / "logs" / "twin.log").open("w") as log:
                t0, twin = time.time(), subprocess.Popen(command, stdout=log, stderr=log)
            try:
                time.sleep(self.TWIN_S)
                self.log.write("twin", t0=t0, status=watch.status(founder.hivemesh, folder))
            finally:
                twin.kill()
                twin.wait()
            founder.start()

    def owner_and_leader_are_starved(self):
        with claimed(list({self.owner(), self.voters()[0]})) as nodes:
            together(lambda node: node.starve(30), nodes)

    def least_voters(self, are_shards):
        """The part whose holders can all go at the least cost to the council, and those holders."""
        saves = record.read([self.options.out / "record"])["saved"]
        ids = {
            e["part"]: e["holders"] for e in saves if "holders" in e and e["part"].startswith("trunk.") == are_shards
        }
        holders = {part: [n for n in self.nodes if n.status and n.status["id"] in ids[part]] for part in sorted(ids)}
        return min(holders.items(), key=lambda item: sum(bool(node.status["votes"]) for node in item[1]))

    def away(self, part, holders, meanwhile):
        with claimed(holders):
            together(lambda node: node.kill(), holders)
            time.sleep(self.NOTICING_S)
            t0 = time.time()
            end_t = meanwhile()
            self.log.write("absence", part=part, t0=t0, t=end_t)
            together(lambda node: node.start(), holders)

    def shard_waits(self):
        def newcomer_joins():
            self.nodes[1].start(self.fresh_invite())
            time.sleep(60 + self.options.absence_s)
            return time.time()

        self.away(*self.least_voters(are_shards=True), newcomer_joins)
        time.sleep(REST_S)

    def expert_is_given_up(self):
        part, holders = self.least_voters(are_shards=False)
        self.order("give-up", part, ev="needless_give_up")

        def give_up():
            time.sleep(5)
            ordered_t = time.time()
            self.order("give-up", part, ev="way_back", part=part)
            time.sleep(self.NOTICING_S)
            return ordered_t

        self.away(part, holders, give_up)

    def run(self):
        self.act(self.run_is_founded_again)
        self.act(self.owner_and_leader_are_starved)
        self.act(self.shard_waits)
        self.act(self.expert_is_given_up)
        self.act(self.blackout)
