//! A council's only voter leads until its process ends. While it has no witnesses, it restarts only on the organiser's word.
//!
//! It has confirmed entries by itself, so no quorum would notice if its disk had gone back to before the council grew. Nothing
//! that it has or hears tells that from having been alone all along.

use std::sync::atomic::Ordering;

use super::CouncilMembership;

impl CouncilMembership {
    fn is_alone(&self) -> bool {
        self.replica().is_some_and(|replica| replica.rests_on_this_disk(self.has_signed_any()))
    }

    pub(super) fn is_confirmed_alone(&self) -> bool {
        self.is_confirmed_alone.load(Ordering::Relaxed)
    }

    /// Whether it is alone, and has founded its council or been confirmed.
    pub fn may_lead_alone(&self) -> bool {
        self.is_alone()
            && (self.is_confirmed_alone() || self.replica().is_some_and(|replica| replica.is_sure()))
    }

    /// Whether it has restarted alone, and has seen no certificate that says otherwise.
    pub fn awaits_confirmation(&self) -> bool {
        self.is_alone() && !self.may_lead_alone() && !self.is_known_to_have_grown()
    }

    /// The organiser's word that its disk is no old copy. It goes on in its own generation, since a new one would outrank a true
    /// council.
    pub fn confirm_alone(&self) {
        self.is_confirmed_alone.fetch_or(self.awaits_confirmation(), Ordering::Relaxed);
    }

    pub fn is_known_to_have_grown(&self) -> bool {
        self.is_alone() && !self.context.directory.signs_alone(self.council, self.context.id())
    }
}
