"""A swarm on drawn links: who holds what, where rows go, and what is counted."""

import random
from collections import Counter, defaultdict
from statistics import median

from .clock import Clock
from .figures import *
from .host import Host
from .link import Link
from .saves import keep, keep_saving
from .trainer import Trainer

# A larger swarm is played by this many of its nodes, and a round by this many calls.
NODES_MAX, CALLS_MAX = 128, 32


class Swarm:
    def __init__(self, model, options, seed):
        nodes, cores = options.nodes, options.cores
        self.model, self.clock, self.rng, self.nodes = model, Clock(), random.Random(seed), nodes
        self.token_s, self.training_cores = model.token_s * options.slowness, cores - min(cores / 2, 1.0)
        self.forward_messages = min(model.experts, nodes * model.rounds)
        self.tally, self.outcomes, self.samples = Counter(), Counter(), defaultdict(list)
        self._trips_s = defaultdict(lambda: self.rng.uniform(*ROUND_TRIP_S))

        played = min(nodes, NODES_MAX)
        mbps = options.links or [(self.rng.uniform(*MBPS), self.rng.uniform(*MBPS)) for _ in range(played)]
        self.hosts = [Host(self, Link(self.clock, self.rng, up, down)) for up, down in mbps[:played]]
        self.place(played / nodes)
        for host in self.hosts:
            saves = [keep_saving(host, lane) for lane in host.copies]
            for activity in (host.keep_up(), *saves, Trainer(host).train()):
                self.clock.start(activity, self.rng.random())

    def place(self, played_share):
        """Experts are spread evenly, and so are shards until links have been rated."""
        model, hosts = self.model, self.hosts
        experts = [hosts[index % len(hosts)] for index in range(round(model.experts * played_share))]
        self.rng.shuffle(experts)
        self.layers = [experts[layer :: model.layers] for layer in range(model.layers)]
        for host in experts:
            keep(host, model.expert_params, EXPERT_COPIES)

        owners = self.spread(max(1, round(len(model.shards) * played_share)))
        self.rng.shuffle(owners)
        self.owners = [owners[shard % len(owners)] for shard in range(len(model.shards))]
        for host, params in zip(self.owners, model.shards, strict=True):
            keep(host, params, SHARD_COPIES, played_share)

    def spread(self, shards):
        """An owner for each shard, once no move to a faster link is worth making."""
        counts = Counter(self.hosts[shard % len(self.hosts)] for shard in range(shards))
        while True:
            giver = max(counts, key=lambda host: counts[host] / host.capacity())
            taker = min(self.hosts, key=lambda host: (counts[host] + 1) / host.capacity())
            if (counts[taker] + 1) / taker.capacity() * RATED_GAIN_MIN >= counts[giver] / giver.capacity():
                return list(counts.elements())
            counts.update({giver: -1, taker: 1})

    def trip_s(self, one, other):
        return self._trips_s[frozenset((one, other))]

    def route(self, index, tokens):
        """One round's calls: each a host, its rows, and the real messages that it stands for."""
        model, rows = self.model, Counter()
        each = model.layers // model.rounds
        for experts in self.layers[index * each : (index + 1) * each]:
            weights = [host.attraction() * self.rng.lognormvariate(0, GATE_SPREAD) for host in experts]
            for host, share in zip(experts, shares(weights, model.top_k), strict=True):
                rows[host] += tokens * share
        chosen = self.rng.sample(list(rows), min(len(rows), CALLS_MAX))
        scale = rows.total() / sum(rows[host] for host in chosen)
        messages = max(1.0, self.forward_messages / model.rounds / len(chosen))
        return [(host, rows[host] * scale, messages) for host in chosen]

    def measure(self, start_s, end_s):
        """Plays the run, and returns its figures between these times."""
        self.clock.run_until(start_s)
        for counts in (self.tally, self.outcomes, self.samples, *(host.link.sent for host in self.hosts)):
            counts.clear()
        self.clock.run_until(end_s)
        node_s = len(self.hosts) * (end_s - start_s)
        sent = sum((host.link.sent for host in self.hosts), Counter())
        largest = max(self.model.shards)
        return {
            "useful": self.nodes * self.tally["visits"] / self.model.visits / node_s,
            "tokens": self.nodes * self.tally["tokens"] / node_s,
            "step_s": median(self.samples["step_s"]),
            "missed": median(self.samples["failed"]),
            "trunk_s": self.model.shards.count(largest) * node_s / max(1, self.tally["pushes", largest]),
            "ok": self.outcomes["ok"] / self.outcomes.total(),
            **{purpose: sent[purpose] / node_s for purpose in ("calls", "trunk", "saves")},
        }


def shares(weights, top_k):
    """Of a layer's tokens, the share that visits each expert. None can have more than all."""
    found = [0.0] * len(weights)
    left, weight_left = top_k, sum(weights)
    for index in sorted(range(len(weights)), key=lambda index: -weights[index]):
        found[index] = min(1.0, left * weights[index] / weight_left)
        left, weight_left = left - found[index], max(weight_left - weights[index], 1e-12)
    return found
