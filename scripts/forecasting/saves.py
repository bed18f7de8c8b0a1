"""A host's saves, in a lane for each size of checkpoint (crates/custody/src/member/pace.rs and saver.rs)."""

from .figures import *


def keep(host, params, copies, share=1.0):
    """Gives a host a part to save, or a share of one."""
    size = params * EIGHT_BITS
    lane = (
        "small" if size <= SMALL_CHECKPOINT_BYTES_MAX else "medium" if size <= BUNDLE_BYTES_MAX else "large"
    )
    host.copies[lane].update(dict.fromkeys(range(copies - 1), size * share))


def keep_saving(host, lane):
    clock, swarm, partners = host.clock, host.swarm, host.partners()
    while not swarm.tally["visits"]:
        yield 1.0
    born = began = clock.now
    took_s = borrowed_s = 0.0
    while True:
        interval = interval_s(host, lane, clock.now - born, took_s)
        with_debt_s = max(interval, min(interval + borrowed_s, UNSAVED_AGE_AIM_S - took_s))
        wait_s = min(interval, FIRST_SAVE_AFTER_MAX_S) if began == born else with_debt_s
        if clock.now < began + wait_s:
            yield 0.5
            continue
        began, borrowed_s = clock.now, max(0.0, interval - wait_s)
        for place, size in host.copies[lane].items():
            yield from host.link.send_bulk(partners[place].link, swarm.trip_s(host, partners[place]), size)
        took_s = clock.now - began


def interval_s(host, lane, age_s, took_s):
    upload_s = {name: copies.total() / host.link.up_rate for name, copies in host.copies.items()}
    all_s = sum(upload_s.values())
    grown_s = max(all_s / SAVE_UPLINK_SHARE, SAVE_EVERY_S)
    young_s = max(all_s / SAVE_UPLINK_SHARE_YOUNG, age_s * SAVE_AGE_SHARE)
    newborn_s = max(
        (all_s if lane == "medium" else upload_s[lane]) / SAVE_UPLINK_SHARE_NEWBORN,
        age_s * (SAVE_AGE_SHARE_NEWBORN_SMALL if lane == "small" else SAVE_AGE_SHARE_NEWBORN),
    )
    return max(2.0, min(grown_s, young_s, newborn_s, UNSAVED_AGE_AIM_S - took_s))
