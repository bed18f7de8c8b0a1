//! Checking the seal of a snapshot's manifest.

use hivemesh_trust::TrustStore;

use super::Directory;
use crate::codec::encode;
use crate::receipt::Voucher;
use crate::snapshots::{Manifest, Seal};

/// A part's number and its label, with the largest numbers that a run reaches.
const LABEL_BYTES_MAX: usize = 56;
/// Two vouchers with their certificates, the header and the file's first line.
const SEAL_BYTES_MAX: usize = 1 << 10;

impl Directory {
    /// Whether some generation of this council has closed the manifest.
    pub(crate) fn is_sealed(
        &self,
        council: u16,
        manifest: &Manifest,
        Seal { chain, vouchers }: &Seal,
    ) -> bool {
        let (entry, [first, second]) = (manifest.receipt_entry(), vouchers);
        let is_a_signers = |Voucher { receipt, .. }: &Voucher| {
            receipt.entries == [entry] && chain.signers().has(receipt.holder) && receipt.is_genuine()
        };
        // A founder can certify keys of its own making. One good member is enough, since the other may be banned by now.
        let is_independent =
            |one: &Voucher| Some(one.receipt.holder) != chain.founder() && one.is_from_a_member(&self.net);
        chain.scope.council == council
            && first.receipt.holder != second.receipt.holder
            && vouchers.iter().all(is_a_signers)
            && vouchers.iter().any(is_independent)
            && TrustStore::new(self.organiser.clone()).learn(chain).is_some()
    }

    /// About the most that a sealed manifest of so many of the council's parts takes, on a disk or in a call.
    pub(crate) fn sealed_bytes(&self, council: u16, parts: usize) -> usize {
        let chain_bytes = self.with_chain(council, |chain| encode(chain).len()).unwrap_or(0);
        parts * LABEL_BYTES_MAX + chain_bytes + SEAL_BYTES_MAX
    }
}
