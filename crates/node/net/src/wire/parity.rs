//! Forward error correction: one extra packet from which any one of a group can be rebuilt, without waiting a round
//! trip.
//!
//! It is the XOR of packets that are already encrypted, so it needs no trust: QUIC authenticates what is rebuilt like
//! anything else. A group is the packets that its connection sent just before the parity, so the header need not list
//! them. Layout: a count, the connection's id, and the XORs of the packets' tags, lengths and bytes.

use std::collections::VecDeque;

use crate::limits::PARITY_GROUP;

/// The packets kept for rebuilding a lost one. That is 40 ms of a 50 Mbps link.
const RECENT_PACKETS: usize = 192;

const _: () = assert!(RECENT_PACKETS >= PARITY_GROUP && PARITY_GROUP <= u8::MAX as usize);

/// `group` must be the last packets that were sent on their connection.
pub fn write(group: &[&[u8]], out: &mut Vec<u8>) {
    let labels = || group.iter().map(|packet| Label::of(packet));
    out.push(group.len() as u8);
    out.extend(labels().next().unwrap_or_default().connection);
    out.extend(labels().fold(0, |xor, label| xor ^ label.tag).to_le_bytes());
    out.extend(group.iter().fold(0, |xor, packet| xor ^ packet.len() as u16).to_le_bytes());
    let start = out.len();
    out.resize(start + group.iter().map(|packet| packet.len()).max().unwrap_or(0), 0);
    group.iter().for_each(|packet| xor_into(&mut out[start..], packet));
}

/// What can be read of a packet without its keys.
#[derive(Clone, Copy, Default)]
struct Label {
    connection: [u8; 4],
    /// Its last bytes, which are part of its authentication tag and so as good as a hash.
    tag: u32,
}

impl Label {
    fn of(packet: &[u8]) -> Self {
        Self {
            connection: packet.get(1..).and_then(<[u8]>::first_chunk).copied().unwrap_or_default(),
            tag: u32::from_le_bytes(packet.last_chunk().copied().unwrap_or_default()),
        }
    }
}

/// The packets that arrived last, from all peers, the oldest first.
#[derive(Default)]
pub struct RecentPackets(VecDeque<(Label, Vec<u8>)>);

impl RecentPackets {
    pub fn remember(&mut self, packet: &[u8]) {
        let is_full = self.0.len() == RECENT_PACKETS;
        let (_, mut bytes) = self.0.pop_front_if(|_| is_full).unwrap_or_default();
        packet.clone_into(&mut bytes);
        self.0.push_back((Label::of(packet), bytes));
    }

    /// The group's missing packet, if exactly one is missing.
    pub fn rebuild(&mut self, parity: &[u8]) -> Option<Vec<u8>> {
        let (&count, rest) = parity.split_first().filter(|(count, _)| **count <= PARITY_GROUP as u8)?;
        let (&connection, rest) = rest.split_first_chunk()?;
        let (&tags, rest) = rest.split_first_chunk()?;
        let (&lengths, xor) = rest.split_first_chunk()?;

        let arrived = self.last_of(connection, 2 * usize::from(count));
        let (earlier, present) = arrived.split_at_checked((arrived.len() + 1).checked_sub(count.into())?)?;
        let missing = present.iter().fold(u32::from_le_bytes(tags), |xor, (tag, _)| xor ^ tag);
        if earlier.last().is_some_and(|&(tag, _)| tag == missing) {
            return None;
        }
        let (mut packet, mut length) = (xor.to_vec(), usize::from(u16::from_le_bytes(lengths)));
        for (_, other) in present {
            xor_into(&mut packet, other);
            length ^= other.len();
        }
        packet.truncate(length);
        // If more are missing, older packets have taken their places. QUIC discards what this check lets through.
        let label = Label::of(&packet);
        ((label.connection, label.tag) == (connection, missing)).then(|| {
            self.remember(&packet);
            packet
        })
    }

    /// Of a connection's last `count` packets, the first copy of each, with its tag.
    fn last_of(&self, connection: [u8; 4], count: usize) -> Vec<(u32, &[u8])> {
        let newest_first = self.0.iter().rev().filter(|(label, _)| label.connection == connection);
        let mut distinct = Vec::with_capacity(count);
        for (label, packet) in newest_first.take(count) {
            distinct.retain(|&(tag, _)| tag != label.tag);
            distinct.push((label.tag, &packet[..]));
        }
        distinct.reverse();
        distinct
    }
}

fn xor_into(sum: &mut [u8], packet: &[u8]) {
    sum.iter_mut().zip(packet).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn packets(connection: u8) -> impl Strategy<Value = Vec<Vec<u8>>> {
        let packet =
            vec(any::<u8>(), 21..200).prop_map(move |rest| [&[0x40][..], &[connection; 4], &rest].concat());
        vec(packet, 1..=PARITY_GROUP)
    }

    fn parity_of(group: &[Vec<u8>]) -> Vec<u8> {
        let mut parity = Vec::new();
        write(&group.iter().map(Vec::as_slice).collect::<Vec<_>>(), &mut parity);
        parity
    }

    proptest! {
        #[test]
        fn any_one_packet_of_a_group_is_rebuilt(group in packets(1), lost: usize) {
            let (lost, parity) = (lost % group.len(), parity_of(&group));
            let mut recent = RecentPackets::default();
            for (_, packet) in group.iter().enumerate().filter(|(index, _)| *index != lost) {
                prop_assert_eq!(recent.rebuild(&parity), None);
                recent.remember(packet);
            }
            prop_assert_eq!(&recent.rebuild(&parity).unwrap(), &group[lost]);
            recent.remember(&group[lost]);
            prop_assert_eq!(recent.rebuild(&parity), None);
        }

        #[test]
        fn earlier_packets_other_peers_copies_and_a_changed_order_do_not_hinder_that(
            earlier in packets(1), group in packets(1), others in packets(2), lost: usize,
        ) {
            let lost = lost % group.len();
            let mut recent = RecentPackets::default();
            earlier.iter().for_each(|packet| recent.remember(packet));
            for (index, packet) in group.iter().enumerate().rev().filter(|(index, _)| *index != lost) {
                [packet, &others[index % others.len()], packet].iter().for_each(|packet| recent.remember(packet));
            }
            prop_assert_eq!(&recent.rebuild(&parity_of(&group)).unwrap(), &group[lost]);
        }

        #[test]
        fn noise_rebuilds_nothing_longer_than_itself(seen in vec(vec(0..2u8, 0..9), 0..300), noise in vec(0..3u8, 0..40)) {
            let mut recent = RecentPackets::default();
            seen.iter().for_each(|packet| recent.remember(packet));
            prop_assert!(recent.rebuild(&noise).unwrap_or_default().len() <= noise.len());
        }
    }
}
