"""Stories of paths that carry less than the usual ones."""

import json

from strict.load_stories import churn
from strict.places import Place
from strict.rig import Rig

NARROW_PATH = """
table ip narrow {
    counter oversized {}
    counter passed {}
    chain arriving {
        type filter hook prerouting priority -500
        iifname home0 ip length > 1280 counter name oversized drop
        iifname home0 counter name passed
    }
}
"""


def narrow(rig: Rig, gap: str = "25", deaths: str = "4") -> None:
    """`churn`, where every path silently drops each packet of over 1,280 bytes, and counts those."""
    places = [Place(rig, index) for index in range(len(rig.table) - len(rig.spare_links))]
    for place in places:
        place.run("nft", "-f", "-", input=NARROW_PATH)
    churn(rig, gap, deaths)
    packets = {"oversized": 0, "passed": 0}
    for place in places:
        for item in json.loads(place.run("nft", "-j", "list", "counters", capture_output=True).stdout)["nftables"]:
            if counter := item.get("counter"):
                packets[counter["name"]] += counter["packets"]
    rig.log.write("packets", **packets)


ALL = (narrow,)
