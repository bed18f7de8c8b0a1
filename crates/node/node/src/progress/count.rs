//! What a trainer's count of tokens needs beside the experts' own words: the curve's last count, and the councils'
//! word on the experts that have no owner.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_client::Client;
use hivemesh_custody::{Archive, PartSurvey};
use hivemesh_run::OrderSet;

use super::ScoreGossip;
use crate::order_gossip::OrderGossip;

const CURVE_READ_EVERY: Duration = Duration::from_secs(1);

/// The DHT has told of every running expert by then.
const SURVEY_AFTER: Duration = Duration::from_secs(5);
/// In a large swarm some experts are always between owners, and guessing so few does no harm. A survey is a line
/// for every part, and a node needs only one.
const UNCOUNTED_SHARE_MAX: f32 = 0.005;

pub(crate) async fn follow_curve(client: Client, curve: Arc<ScoreGossip>, orders: Arc<OrderGossip>) {
    loop {
        let rollback = orders.read(OrderSet::snapshot_orders).rollback_number();
        client.set_rollback(rollback);
        let last = curve.last_sure_point().filter(|point| point.rollback.unwrap_or(0) == rollback);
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
