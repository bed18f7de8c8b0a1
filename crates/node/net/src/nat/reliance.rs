//! Whether this node relies on relays for most of its peers. Parts move when that changes, so it changes seldom.

/// A relay sends both halves of a call, which are 2.5 times its reply. So above this share of relayed callers, open
/// members would send less if they answered the calls themselves (journal/cost-of-nat.md).
const BREAK_EVEN_SHARE: f32 = 0.4;
const HEAVY_SHARE: f32 = 0.5;
/// New connections are relayed until their holes are punched, which takes a few round trips.
const TICKS_TO_BEGIN: u8 = 5;
/// Relayed peers fall silent when a relay dies, and are forgotten when they have had no reason to call.
const TICKS_TO_END: u8 = 240;

#[derive(Default)]
pub struct Reliance {
    is_heavy: bool,
    ticks_in_doubt: u8,
}

impl Reliance {
    pub fn is_heavy(&self) -> bool {
        self.is_heavy
    }

    pub(super) fn tick(&mut self, relayed_share: f32) {
        let (is_in_doubt, ticks_needed) = match self.is_heavy {
            true => (relayed_share < BREAK_EVEN_SHARE, TICKS_TO_END),
            false => (relayed_share > HEAVY_SHARE, TICKS_TO_BEGIN),
        };
        self.ticks_in_doubt = if is_in_doubt { self.ticks_in_doubt + 1 } else { 0 };
        if self.ticks_in_doubt == ticks_needed {
            *self = Self { is_heavy: !self.is_heavy, ticks_in_doubt: 0 };
        }
    }
}

#[test]
fn a_share_that_wanders_or_dips_changes_nothing() {
    let mut reliance = Reliance::default();
    let spells = [(1.0, 4), (0.45, 999), (0.55, 5), (0.45, 999), (0.0, 239), (0.8, 1), (0.3, 240)];
    let verdicts = spells.map(|(share, ticks)| {
        (0..ticks).for_each(|_| reliance.tick(share));
        reliance.is_heavy()
    });
    assert_eq!(verdicts, [false, false, true, true, true, true, false]);
}
