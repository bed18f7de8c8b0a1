//! What a trainer's count of tokens needs beside the experts' own words: the curve's last count, and the councils'
//! word on the experts that have no owner.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_client::Client;
use hivemesh_custody::{Archive, PartSurvey};
use hivemesh_ids::PartId;
use hivemesh_ids::stand_in::scaled;
use hivemesh_model::TrainablePart;
use hivemesh_run::OrderSet;

use super::ScoreGossip;
use crate::order_gossip::OrderGossip;

const CURVE_READ_EVERY: Duration = Duration::from_secs(1);

/// The DHT has told of every running expert by then.
const SURVEY_AFTER: Duration = Duration::from_secs(5);
/// A few seconds of the slowest link, once for each trainer.
const SAVES_READ_BYTES_MAX: usize = 2 << 20;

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
    client.set_awaits_survey(true);
    loop {
        let was_guessing = client.count_lacks_experts();
        client.world().sleep(SURVEY_AFTER).await;
        if was_guessing && client.count_lacks_experts() {
            let survey = archive.survey().await;
            // A council may stay away for long, and the run's schedule must go on.
            client.set_awaits_survey(survey.is_ok());
            let Ok(survey) = survey else { continue };
            let mut absent = Vec::new();
            for PartSurvey { part, saved, .. } in survey {
                let has_learned = saved.is_some_and(|saved| saved.version.step > 0);
                absent.extend(client.note_has_learned(part, has_learned).then_some(part));
            }
            absent.retain(|&part| client.spec().is_expert(part));
            read_saved_rows(&client, &archive, absent).await;
        }
    }
}

/// An expert that lost its room early has learned far less than the average, which it would otherwise count as.
async fn read_saved_rows(client: &Client, archive: &Archive, experts: Vec<PartId>) {
    let (bytes, (rollback, _)) = (client.spec().checkpoint_bytes(PartId(0)), client.rollback());
    for part in experts.into_iter().take(scaled(SAVES_READ_BYTES_MAX) / bytes) {
        let (Ok(Some(saved)), spec) = (archive.fetch(part, bytes).await, client.spec().clone()) else {
            continue;
        };
        let read =
            move || TrainablePart::restore(&spec, part, &saved.bytes).map(|expert| expert.rows_learned());
        if let Ok(rows) = client.world().compute(read).await {
            client.note_saved_rows(part, rows as f32, rollback);
        }
    }
}
