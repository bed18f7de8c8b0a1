//! Keeps the node to the volunteer's limits on the graphics card, and takes it off the card when other programs want it.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_card::{Card, CardConfig, CardStatus};

use super::life::lower_priority;
use super::{BackOffPolicy, Volunteer, VolunteerState};
use crate::graphics;

/// NVIDIA's driver averages its load over at most this long.
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A guess at more than a desktop or a film takes, and less than a game.
const OTHERS_SHARE_MAX: f64 = 0.4;
const SAMPLES_TO_YIELD: u32 = 3;
/// Coming back costs a checked step, so it waits out a game's loading screen.
const QUIET_SAMPLES_TO_RETURN: u32 = 30;

pub fn new(policy: BackOffPolicy) -> Card {
    Card::new(CardConfig { on_thread_start: Arc::new(move || lower_priority(policy)), ..graphics::config() })
}

/// Whether other programs want the card.
#[derive(Default)]
pub struct CardDemand {
    busy_samples: u32,
    samples_until_return: u32,
}

impl CardDemand {
    /// A driver tells only the card's whole load, which `may_be_own`.
    fn sample(&mut self, is_busy: bool, may_be_own: bool) {
        self.busy_samples = if is_busy { self.busy_samples + 1 } else { 0 };
        self.samples_until_return = match self.is_suspected() && !may_be_own {
            true => QUIET_SAMPLES_TO_RETURN,
            false => self.samples_until_return.saturating_sub(1),
        };
    }

    /// While it is, the node stands aside, to see whether the load goes on without it.
    fn is_suspected(&self) -> bool {
        self.busy_samples >= SAMPLES_TO_YIELD
    }

    fn holds(&self) -> bool {
        self.samples_until_return > 0
    }
}

impl VolunteerState {
    fn reason_to_leave_card(&self) -> Option<&'static str> {
        if self.settings.limits.gpu == Some(false) {
            return Some("the graphics card is switched off in the limits");
        }
        if self.memory.lacks_room_for_drivers {
            return Some("the memory limit has no room for the graphics card's driver");
        }
        self.card_demand.holds().then_some("the graphics card is left to other programs for now")
    }

    pub(super) fn arithmetic_in_words(&self, card: &Card) -> String {
        graphics::in_words(
            self.reason_to_leave_card().map_or_else(|| card.status(), |why| CardStatus::Unsuited(why.into())),
        )
    }
}

pub async fn watch_card(volunteer: &Volunteer) -> ! {
    let card = &volunteer.card;
    loop {
        let must_sample = {
            let state = volunteer.state.lock();
            let is_allowed = state.node.is_some() && state.reason_to_leave_card().is_none();
            card.allow(is_allowed.then(|| state.settings.limits.gpu_memory_bytes()));
            state.settings.back_off != BackOffPolicy::Never
                && (state.card_demand.holds()
                    || matches!(card.status(), CardStatus::Checking | CardStatus::InUse(_)))
        };
        let began = Instant::now();
        let drivers = volunteer.state.lock().drivers.clone();
        if drivers.memory_bytes() > 0 || matches!(card.status(), CardStatus::Checking | CardStatus::InUse(_))
        {
            let _unless_it_ends = tokio::task::spawn_blocking(move || drivers.watch_for(SAMPLE_EVERY)).await;
        } else {
            tokio::time::sleep(SAMPLE_EVERY).await;
        }
        let load = if must_sample { load().await } else { Some(0.0) };

        let state = &mut *volunteer.state.lock();
        match load {
            Some(share) => state.card_demand.sample(share > OTHERS_SHARE_MAX, card.has_worked_since(began)),
            // Where the driver doesn't say, a game shows in the processor's load.
            None => state.card_demand.sample(state.contention.wants_processor(), false),
        }
        card.set_paused(state.card_demand.is_suspected());
    }
}

/// The share of the time that the busiest card has lately been at work, if any driver says.
async fn load() -> Option<f64> {
    let mut command = std::process::Command::new("nvidia-smi");
    hivemesh_card::hide_window(
        command.args(["--query-gpu=utilization.gpu", "--format=csv,noheader,nounits"]),
    );
    let ask_drivers = async {
        let of_nvidia = tokio::process::Command::from(command).kill_on_drop(true).output().await;
        let of_amd = tokio::task::spawn_blocking(|| amd_percentages(Path::new("/sys/class/drm"))).await;
        let of_nvidia = of_nvidia.map(|output| String::from_utf8_lossy(&output.stdout).into_owned());
        largest_share(&(of_nvidia.unwrap_or_default() + &of_amd.unwrap_or_default()))
    };
    tokio::time::timeout(2 * SAMPLE_EVERY, ask_drivers).await.ok()?
}

/// One line for each card.
fn amd_percentages(cards: &Path) -> String {
    let cards = fs::read_dir(cards).into_iter().flatten().flatten();
    cards.flat_map(|card| fs::read_to_string(card.path().join("device/gpu_busy_percent"))).collect()
}

fn largest_share(percentages: &str) -> Option<f64> {
    percentages
        .lines()
        .flat_map(|line| line.trim().parse::<u8>())
        .max()
        .map(|percent| f64::from(percent) / 100.0)
}

#[test]
fn a_game_gets_the_card_in_three_samples_and_keeps_it_through_a_lull() {
    let mut demand = CardDemand::default();
    let mut holds_after = |is_wanted: bool, samples: u32| {
        (0..samples).for_each(|_| demand.sample(is_wanted, false));
        demand.holds()
    };
    assert!(!holds_after(true, 2) && !holds_after(false, 1) && !holds_after(true, 2));
    assert!(holds_after(true, 1) && holds_after(false, 29) && holds_after(true, 3));
    assert!(holds_after(false, 29) && !holds_after(false, 1));
}

#[test]
fn a_load_that_ends_when_the_node_stands_aside_was_its_own() {
    for goes_on in [false, true] {
        let mut demand = CardDemand::default();
        (0..10).for_each(|_| demand.sample(true, true));
        assert!(demand.is_suspected() && !demand.holds());
        demand.sample(goes_on, false);
        assert_eq!([demand.is_suspected(), demand.holds()], [goes_on; 2]);
    }
}

#[test]
fn the_load_is_the_busiest_cards_and_unknown_without_a_number() {
    let cards = tempfile::tempdir().unwrap();
    assert_eq!(largest_share(&(amd_percentages(cards.path()) + "[N/A]\r\n")), None);
    for (card, percent) in [("card0/device", "3\n"), ("card1/device", "75\n")] {
        fs::create_dir_all(cards.path().join(card)).unwrap();
        fs::write(cards.path().join(card).join("gpu_busy_percent"), percent).unwrap();
    }
    assert_eq!(largest_share(&(amd_percentages(cards.path()) + "20\r\n")), Some(0.75));
}
