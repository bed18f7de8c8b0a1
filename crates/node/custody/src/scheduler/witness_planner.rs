//! Keeps a council's list of witnesses close to its running members, but not so close that it follows them to bed.

use std::cmp::Reverse;
use std::time::Duration;

use hivemesh_ids::PeerId;

use super::members::MemberTable;
use super::placement::lottery_number;
use crate::limits::COPIES_MIN;
use crate::witness::WitnessList;
use crate::witness::list::{WITNESSES_MAX, WITNESSES_MIN, majority, restart_quorum};

/// While its members are only away, a list keeps up to three quarters of the most that it has had, within these bounds. One that
/// shrank with the swarm each evening would need the very last to go. From eight, a restart can spare two. With eighteen a club of
/// 24 wakes by its 17th member, and a swarm of 40 still saves with a quarter of them (journal/witnesses.md).
const FLOOR_MIN: usize = 8;
const FLOOR_MAX: usize = 18;
/// A list that has had this many is long.
const LONG_FROM: usize = 10;
/// A witness that is away for this long, while the others go on saving, is dropped even below the floor. A guess at more than
/// the last members stay up after the rest.
const FLOOR_KEPT_FOR: Duration = Duration::from_secs(6 * 3600);
/// A guess at a reboot. After that a long list no longer counts on a witness, and a short one drops it.
const WITNESS_AWAITED: Duration = Duration::from_secs(45);

/// The list that the next step should lead to, if there should be one.
pub fn plan(list: &WitnessList, members: &MemberTable, voters: &[PeerId], salt: u32) -> Option<Vec<PeerId>> {
    if let Some(next) = list.next() {
        return Some(next.to_vec());
    }
    let is_leaving = |peer| members.live(peer).is_some_and(|report| report.leaving);
    let can_sign = |peer| !members.is_dead(peer) && members.live(peer).is_none_or(|report| report.writable);
    let (mut leaving, staying): (Vec<_>, Vec<_>) = list.present().iter().partition(|&&peer| is_leaving(peer));
    let (mut wanted, mut absent): (Vec<_>, Vec<_>) = staying.into_iter().partition(|&peer| can_sign(peer));

    let newcomers = members.available().map(|(peer, _)| peer);
    wanted.extend(Vec::from_iter(newcomers.filter(|&peer| can_sign(peer) && !wanted.contains(&peer))));
    // Those who came together may go together, so every place is drawn by lot, and not only the free ones.
    wanted.sort_by_cached_key(|&peer| lottery_number(peer, salt));
    wanted.truncate(WITNESSES_MAX);
    if list.is_empty() && wanted.len() < COPIES_MIN {
        return None;
    }

    let running = wanted.len();
    // The last to leave stay on the list. They are the voters that stay, whose folders are needed anyway.
    leaving.sort_by_key(|peer| (!voters.contains(peer), Reverse(can_sign(*peer))));
    if wanted.len() < WITNESSES_MIN {
        let count =
            leaving.iter().filter(|peer| voters.contains(peer)).count().max(WITNESSES_MIN - wanted.len());
        wanted.extend(leaving.into_iter().take(count));
    }

    // Whoever can save must also be able to restart. But a swarm of nine or more may be going to bed, and must wake
    // without any two. So its list counts on those who have just gone, and keeps eight even if only five run.
    let has_just_gone = |&&peer: &&PeerId| members.is_dead(peer) && members.silence(peer) < WITNESS_AWAITED;
    let can_spare_two = list.most() > FLOOR_MIN && running >= majority(FLOOR_MIN);
    let counted_on = running + absent.iter().filter(|peer| can_spare_two && has_just_gone(peer)).count();
    absent.sort_by_key(|&peer| members.silence(peer));
    for peer in absent {
        let length = wanted.len() + 1;
        // Eight need the same majority as nine, so to drop one would only give up its signature.
        let is_wanted = length <= floor(list.most(), members.silence(peer)) || [7, 9].contains(&length);
        let can_restart = restart_quorum(length) <= counted_on.max(COPIES_MIN);
        if is_wanted && (can_restart || (can_spare_two && length <= FLOOR_MIN)) && majority(length) <= running
        {
            wanted.push(peer);
        }
    }
    wanted.sort();
    (wanted.len() >= WITNESSES_MIN && wanted != list.present()).then_some(wanted)
}

/// A change that lacks a majority of its new list can never end, and deaths are noticed only after seconds. So before a witness
/// that still signs is dropped, a majority of the rest must have reported since the `roll_call` began.
pub fn is_safe_to_begin(
    list: &WitnessList,
    to: &[PeerId],
    members: &MemberTable,
    roll_call: Duration,
) -> bool {
    let has_reported =
        |&&peer: &&PeerId| members.live(peer).is_some() && members.silence(peer) < members.now - roll_call;
    list.present().iter().all(|peer| to.contains(peer) || members.is_dead(*peer))
        || to.iter().filter(has_reported).count() >= majority(to.len())
}

/// A witness that has been `away` for so long stays on a list that would otherwise be shorter than this. An even length needs
/// no more promises than the odd one below it.
fn floor(most: usize, away: Duration) -> usize {
    let kept_for = if most >= LONG_FROM { FLOOR_KEPT_FOR } else { WITNESS_AWAITED };
    if away < kept_for { (most * 3 / 4).next_multiple_of(2).clamp(FLOOR_MIN, FLOOR_MAX) } else { COPIES_MIN }
}
