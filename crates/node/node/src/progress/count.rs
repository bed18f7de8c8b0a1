//! What a trainer's count of tokens needs beside the experts' own words: the curve's last count, and the councils'
//! word on the experts that have no owner.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_client::Client;
use hivemesh_custody::{Archive, PartSurvey};

use super::ScoreGossip;
use super::settling::ROLLBACK_TAKES_S;
use crate::order_gossip::OrderGossip;

const CURVE_READ_EVERY: Duration = Duration::from_secs(1);

/// The DHT has told of every running expert by then.
const SURVEY_AFTER: Duration = Duration::from_secs(5);
/// In a large swarm some experts are always between owners, and guessing so few does no harm. A survey is a line
/// for every part, and a node needs only one.
const UNCOUNTED_SHARE_MAX: f32 = 0.005;

pub(crate) async fn follow_curve(client: Client, curve: Arc<ScoreGossip>, orders: Arc<OrderGossip>) {
    let mut rollback_before = None;
    loop {
        let rolled_back_s = orders.read(|set| set.rolled_back_unix_s());
        if std::mem::replace(&mut rollback_before, rolled_back_s) != rolled_back_s {
            client.forget_rows_of_absent();
        }
        let last = curve
            .last_sure_point()
            .filter(|point| rolled_back_s.is_none_or(|at_s| point.unix_s > at_s + ROLLBACK_TAKES_S));
        client.set_tokens_before(last.map_or(0, |point| point.tokens));
        client.world().sleep(CURVE_READ_EVERY).await;
    }
}

/// Only its council knows whether an expert without an owner is away with its rows, or has never had room.
pub(crate) async fn find_untrained(client: Client, archive: Archive) {
    let is_guessing =
        || client.experts_uncounted() as f32 > UNCOUNTED_SHARE_MAX * client.spec().experts() as f32;
    loop {
        let was_guessing = is_guessing();
        client.world().sleep(SURVEY_AFTER).await;
        if was_guessing
            && is_guessing()
            && let Ok(survey) = archive.survey().await
        {
            for PartSurvey { part, saved, .. } in survey {
                client.note_has_learned(part, saved.is_some_and(|saved| saved.version.step > 0));
            }
        }
    }
}
