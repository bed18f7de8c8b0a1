//! The signatures that a simulation's nodes know to be valid. Verifying them again took a seventh of its time.
//! A real node keeps no such table.

use std::cell::RefCell;

use hivemesh_ids::PeerId;

/// 8 MB. A signature that loses its slot to another is simply verified again.
const SLOTS: usize = 1 << 18;

thread_local! {
    /// Hashes of signer, signature and message. It is empty outside a simulation.
    static VALID: RefCell<Vec<[u8; 32]>> = const { RefCell::new(Vec::new()) };
}

pub fn during<T>(run: impl FnOnce() -> T) -> T {
    let outer = VALID.replace(vec![[0; 32]; SLOTS]);
    let result = run();
    VALID.set(outer);
    result
}

pub fn or_verify(signer: PeerId, message: &[u8], signature: &[u8], verify: impl FnOnce() -> bool) -> bool {
    VALID.with_borrow_mut(|valid| {
        if valid.is_empty() {
            return verify();
        }
        let mut hasher = blake3::Hasher::new_keyed(&signer.0);
        hasher.update(&signature.len().to_le_bytes()).update(signature).update(message);
        let hash: [u8; 32] = hasher.finalize().into();
        let slot = &mut valid[usize::from_le_bytes(std::array::from_fn(|index| hash[index])) % SLOTS];
        let is_valid = *slot == hash || verify();
        if is_valid {
            *slot = hash;
        }
        is_valid
    })
}
