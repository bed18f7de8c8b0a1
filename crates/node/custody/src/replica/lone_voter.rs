//! A council's only voter leads until its process ends, and after that only on the organiser's word.
//!
//! It commits by itself, so no quorum would notice if its disk had gone back to before the council grew. Nothing that it
//! has or hears tells that from having been alone all along.

use super::Replica;

impl Replica {
    fn is_only_voter(&self) -> bool {
        self.has_no_voter_but(self.directory.net.id())
    }

    /// Whether it is the only voter, and has founded its council or been confirmed.
    pub fn may_lead_alone(&self) -> bool {
        self.is_only_voter() && self.state.lock().raft.may_campaign_alone()
    }

    /// Whether it has restarted as the only voter, and has seen no certificate that says otherwise.
    pub fn awaits_confirmation(&self) -> bool {
        self.is_only_voter() && !self.may_lead_alone() && !self.is_known_to_have_grown()
    }

    /// The organiser's word that its disk is no old copy. It goes on in its own generation, since a new
    /// one would outrank a true council.
    pub fn confirm_alone(&self) {
        if self.awaits_confirmation() {
            self.state.lock().raft.confirm_alone();
        }
    }

    /// Whether it was confirmed by mistake and has led, and this node has since met the council that it forgot.
    pub fn is_outgrown(&self) -> bool {
        self.is_only_voter() && self.state.lock().raft.has_leapt() && self.is_known_to_have_grown()
    }

    pub fn is_known_to_have_grown(&self) -> bool {
        let me = self.directory.net.id();
        self.is_only_voter() && !self.directory.signs_alone(self.council, me)
    }
}
