//! Handing a node's parts, saves and text to others, and what is said if they don't take them all.

use std::time::{Duration, Instant};

use hivemesh_corpus::limits::{COPIES_TO_LEAVE, COPIES_WANTED};
use hivemesh_custody::LeftBehind;
use hivemesh_node::Node;
use tokio::time::sleep;

use super::life::{self, Life};
use crate::limits::TICK;
use crate::status::Rest;
use crate::words;

/// A handover that takes longer is given up; the swarm then goes on from the last saves.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(180);
/// How long the organiser's node waits, when it leaves, for one more piece of its corpus to be copied.
const CORPUS_COPY_WAIT_MAX: Duration = Duration::from_secs(60);
/// Twice the time within which joining is promised.
const MEMBERS_AWAITED: Duration = Duration::from_secs(20);

pub struct Handover<'a> {
    pub life: &'a Life,
    pub node: &'a Node,
    pub has_originals: bool,
    pub reason: Rest,
}

/// Each of these returns what others have not taken over, in words.
impl Handover<'_> {
    pub async fn after_work(&self) -> Vec<String> {
        self.node.set_training(false);
        let (text, saves) = (self.text().await, self.saves().await);
        // The saves may have taken an hour, so a good word on the text is asked for again.
        let text = if text.is_some() { text } else { self.text().await };
        text.into_iter().chain(saves).collect()
    }

    /// For a node that has come back only to ask. Its councils hear first that it is leaving, so that it is given no work.
    pub async fn after_rest(&self) -> Vec<String> {
        let saves = async { Ok(self.saves().await) };
        match tokio::try_join!(biased; saves, self.meet_a_member()) {
            Ok((saves, ())) if saves.is_empty() => self.text().await.into_iter().collect(),
            Ok((saves, ())) => saves,
            Err(alone) => vec![alone],
        }
    }

    async fn meet_a_member(&self) -> Result<(), String> {
        let began = Instant::now();
        while self.node.dht().peers().is_empty() {
            if began.elapsed() > MEMBERS_AWAITED {
                return Err("No other member answers now.".into());
            }
            sleep(TICK).await;
        }
        Ok(())
    }

    async fn text(&self) -> Option<String> {
        let Self { life, node, has_originals, reason } = *self;
        if has_originals && node.corpus().is_some() && !hand_over_originals(life, node, reason).await {
            Some(format!(
                "Not all of the corpus is on {COPIES_WANTED} other disks. Keep its folder, and join again."
            ))
        } else if !hand_over_text(life, node, reason).await {
            Some(format!(
                "Some of the text in this node's folder is on fewer than {COPIES_TO_LEAVE} other members."
            ))
        } else {
            None
        }
    }

    async fn saves(&self) -> Vec<String> {
        let (node, custody) = (self.node, self.node.custody().clone());
        let left_behind = tokio::select! {
            biased;
            left_behind = life::within(&self.life.world, async move { custody.hand_over().await }) => left_behind,
            () = run_out_of_time(|| node.is_holding_back(), self.reason) => None,
        };
        let LeftBehind { needs_folder, unsaved_parts } = left_behind
            .unwrap_or(LeftBehind { needs_folder: true, unsaved_parts: usize::from(node.is_holding_back()) });
        let kept = needs_folder.then(|| {
            "Others could not take over everything. What was saved is still in this node's folder.".into()
        });
        let lost = (unsaved_parts > 0).then(|| {
            let parts = words::plural(unsaved_parts, "part");
            format!("The last steps of {parts} could not be saved, so the run goes on from the saves before.")
        });
        let cut_off = words::cut_off_saves(&node.custody().status()).filter(|_| needs_folder);
        kept.into_iter().chain(cut_off).chain(lost).collect()
    }
}

/// Steps that are being held back are waited for only by a node that was told to stop. The volunteer's limits come first.
async fn run_out_of_time(is_holding_back: impl Fn() -> bool, reason: Rest) {
    let (mut left, mut has_said) = (HAND_OVER_TIMEOUT, false);
    while !left.is_zero() {
        sleep(TICK).await;
        left = left.saturating_sub(TICK);
        if matches!(reason, Rest::Leaving | Rest::Paused) && is_holding_back() {
            left = HAND_OVER_TIMEOUT;
            if !std::mem::replace(&mut has_said, true) {
                eprintln!(
                    "Some steps can't be saved until other nodes believe them, which may take many minutes. Waiting."
                );
            }
        }
    }
}

/// Returns whether the text in the node's own folder is on enough other members.
async fn hand_over_text(life: &Life, node: &Node, reason: Rest) -> bool {
    let node = node.clone();
    let hand_over = async move {
        let Some(corpus) = node.corpus() else { return true };
        corpus.hand_over(reason == Rest::Leaving).await
    };
    life::within(&life.world, hand_over).await == Some(true)
}

/// Waits for the organiser's text to be copied, and returns whether it is safe. One who leaves waits for as
/// long as copies are being made; one who only rests has other uses for the machine, and will be back.
async fn hand_over_originals(life: &Life, node: &Node, reason: Rest) -> bool {
    let keeper = node.clone();
    let has_any = async move { Some(keeper.corpus()?.has_originals().await) };
    if life::within(&life.world, has_any).await.flatten() == Some(false) {
        return true;
    }
    let (mut fewest, mut since) = (usize::MAX, Instant::now());
    loop {
        let node = node.clone();
        let confirm = async move { node.corpus()?.confirm_replication().await };
        let Some(count) = life::within(&life.world, confirm).await.flatten() else { return false };
        if count.copies_awaited < fewest && reason == Rest::Leaving {
            (fewest, since) = (count.copies_awaited, Instant::now());
        }
        if count.copies_awaited == 0 || since.elapsed() > CORPUS_COPY_WAIT_MAX {
            return count.safe_to_leave;
        }
        sleep(4 * TICK).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_node_that_was_told_to_stop_waits_for_steps_that_are_held_back() {
        const HELD_BACK: Duration = Duration::from_secs(1500);
        for (reason, extra) in
            [(Rest::Leaving, HELD_BACK), (Rest::Paused, HELD_BACK), (Rest::InUse, Duration::ZERO)]
        {
            let began = tokio::time::Instant::now();
            run_out_of_time(|| began.elapsed() <= HELD_BACK, reason).await;
            assert!(began.elapsed().abs_diff(HAND_OVER_TIMEOUT + extra) <= TICK, "{:?}", began.elapsed());
        }
    }
}
