//! A reader whose own clock is fast takes scores that were dated ahead for the latest.

use hivemesh_custody::Archive;

use super::ScoreGossip;

impl ScoreGossip {
    /// Asks the swarm for the date if the curve ends below an earlier count, as it does with such scores. Returns whether
    /// this machine's was wrong.
    pub async fn check_date(&self, archive: &Archive) -> bool {
        let points = self.points();
        let has_fallen = points.last().is_some_and(|last| {
            points.iter().any(|earlier| earlier.rollback == last.rollback && earlier.tokens > last.tokens)
        });
        let was_wrong =
            has_fallen && archive.date_s().await.is_some_and(|swarm_s| self.correct_date(swarm_s));
        if was_wrong {
            // A merge ends by setting them aside.
            self.merge(Vec::new()).await;
        }
        was_wrong
    }
}
