"""Runs other than a fixed swarm under passing faults. Each ends with a blackout, to show what the disks hold."""

import itertools
import subprocess
import time

import record
from folders import copies_of_text
from keeping_forms import Absence, Rollback
from plan import REST_S, Plan, claimed, together


class Founders(Plan):
    """A crowd joins, and then all the founders die for good, one after another."""

    LENGTH_S = 250
    FOUNDERS = 9
    ALONE_S = 15

    @classmethod
    def present_at_first(cls, nodes):
        return nodes[: cls.FOUNDERS]

    def crowd_joins(self):
        invite, crowd = self.fresh_invite(), self.nodes[self.FOUNDERS :]
        together(lambda node: node.start(invite), crowd)
        time.sleep(REST_S)
        self.callers.start_joiner(crowd)

    def founders_die(self):
        """The leader goes whenever it is a founder, then the voters, so the council loses all that it can."""
        while founders := [node for node in self.voters() if node.index < self.FOUNDERS]:
            due = time.time() + self.options.gap_s
            founders[0].destroy()
            time.sleep(max(0, due - time.time()))

    def look_at_disks(self):
        """Reads the nodes' folders, so that lost text is seen even if no node reports it."""
        self.log.write("text", copies=copies_of_text(self.options, [node for node in self.nodes if node.exists]))

    def run(self):
        time.sleep(self.ALONE_S)
        self.act(self.crowd_joins)
        time.sleep(self.options.settle_s)
        self.act(self.founders_die)
        time.sleep(2 * REST_S)
        self.act(self.blackout)


class Recovery(Plan):
    """Twice the council loses its majority and restarts by itself. The second time, the dead return afterwards."""

    LENGTH_S = 350
    #: Time for the council to restart, after which it must refuse an order to recover it.
    HEADLESS_S = 45
    REBUILDING_S = 35

    def majority(self):
        """The leader and enough other voters, chosen so that every save seen so far keeps as many copies as can be."""
        leader, *others = [node for node in self.voters() if node.status and 0 in node.status["votes"]]
        saves = record.read([self.options.out / "record"])["saved"]
        holders = {e["part"]: set(e["holders"]) for e in saves if "holders" in e}.values()

        def copies_left(victims):
            ids = {node.status["id"] for node in victims}
            return min(len(names - ids) for names in holders)

        choices = [(leader, *rest) for rest in itertools.combinations(others, (len(others) + 1) // 2)]
        return max(choices, key=copies_left)

    def order(self, ev):
        """The order is given on any node, even one that has never been a voter."""
        node, t0 = self.those(lambda _: True)[0], time.time()
        order = [*node.hivemesh, "order", "--key", self.options.out / "run", "--dir", node.folder, "recover", "0"]
        self.log.write(ev, t0=t0, on=node.host, code=subprocess.run(order, check=False).returncode)

    def recover(self):
        time.sleep(self.HEADLESS_S)
        self.order("needless_recover")
        time.sleep(self.REBUILDING_S)

    def majority_is_destroyed(self):
        together(lambda node: node.destroy(), self.majority())
        self.recover()

    def majority_returns_after_recovery(self):
        victims = self.majority()
        together(lambda node: node.destroy(), victims)
        self.recover()
        together(lambda node: node.start(), victims)
        time.sleep(REST_S)

    def run(self):
        self.order("needless_recover")
        self.act(self.majority_is_destroyed)
        self.act(self.majority_returns_after_recovery)
        self.act(self.blackout)


class Strain(Plan):
    """An owner is stormed, one has its disk corrupted, one is told to pause and one to leave."""

    LENGTH_S = 290
    STORMERS = 8
    STORM_S = 30
    #: Together more than any home link carries.
    STORMER_MBPS = 8

    def owner_is_stormed(self):
        self.callers.storm(self.fresh_invite(), "--mbps", self.STORMER_MBPS, "--seconds", self.STORM_S)

    def owner_and_holder_are_corrupted(self):
        owner = self.owner()
        self.crash([owner, next(node for node in self.holders() if node is not owner)], (1, 3), ("corrupt", "corrupt"))

    def owner_pauses(self):
        with claimed([owner := self.owner()]):
            owner.rest(30)

    def owner_leaves(self):
        with claimed([owner := self.owner()]):
            owner.leave()
            time.sleep(35)
            owner.start()

    def run(self):
        acts = [self.owner_is_stormed, self.owner_and_holder_are_corrupted, self.owner_pauses, self.owner_leaves]
        for act in self.random.sample(acts, len(acts)):
            self.act(act)
        self.act(self.blackout)


class Waking(Plan):
    """Owners wake while their council has no majority. Then orders and an export go through a stopped node."""

    LENGTH_S = 380
    #: Shorter than a failover, longer than one, and longer than a record or a lease lives.
    SLEEPS_S = (6, 15, 34)
    SLEEPERS = 3
    #: Every join that began as they woke has had its time.
    HEADLESS_S = 18
    OBEYING_S = 24
    #: The commands end about when the stopped node's records must be gone, so it stays down for this much longer.
    LONG_DEAD_S = 20

    def owners_wake_to_no_council(self, sleep_s):
        """The council sleeps first, so that it gives nobody else their parts."""
        voters = [node for node in self.voters() if node.status and 0 in node.status["votes"]]
        majority = voters[: len(voters) // 2 + 1]
        owners = [node for node in self.those(lambda status: status["parts"]) if node not in majority][: self.SLEEPERS]

        def sleep(node):
            if node in majority:
                return node.pause(sleep_s + self.HEADLESS_S)
            time.sleep(0.5)
            node.pause(sleep_s)
            self.log.write("woke", host=node.host)

        with claimed(majority + owners):
            together(sleep, majority + owners)

    def owners_sleep(self):
        for sleep_s in self.random.sample(self.SLEEPS_S, len(self.SLEEPS_S)):
            self.owners_wake_to_no_council(sleep_s)
            time.sleep(REST_S)

    def stopped_node_is_the_way_in(self):
        """Nobody gives an invite, so the commands have only the members that it last knew."""
        with claimed([node := self.owner()]):
            node.kill()

            def run(*words):
                t0, code = time.time(), subprocess.run([*node.hivemesh, *words, "--dir", node.folder]).returncode
                return {"t0": t0, "code": code}

            # The node has stopped, and its machine has not.
            self.links.control("restore", node.index)
            order = ("order", "--key", self.options.out / "run")
            self.log.write("order", command="pause", **run(*order, "pause"))
            time.sleep(self.OBEYING_S)
            self.log.write("order", command="resume", **run(*order, "resume"))
            self.log.write("order", command="export", **run("export", self.options.out / "early-model"))
            time.sleep(self.LONG_DEAD_S)
            node.start()

    def run(self):
        self.act(self.owners_sleep)
        self.act(self.stopped_node_is_the_way_in)
        self.act(self.blackout)


FORMS = {"faults": Plan} | {
    form.__name__.lower(): form for form in (Founders, Recovery, Strain, Waking, Rollback, Absence)
}
