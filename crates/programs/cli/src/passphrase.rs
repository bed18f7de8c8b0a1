//! A key under a passphrase: Argon2id (RFC 9106) makes the key for ChaCha20-Poly1305 (RFC 8439).

use anyhow::{Context, Result, anyhow, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

/// For scripts, which have no terminal to ask.
const PRESENT: &str = "HIVEMESH_PASSPHRASE";
const NEW: &str = "HIVEMESH_NEW_PASSPHRASE";

/// RFC 9106's second recommended setting: memory in KiB, passes and lanes.
const COST: (u32, u32, u32) = (64 << 10, 3, 4);

/// A key's seed, as its file holds it.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Secret {
    Plain(#[serde(with = "hex::serde")] [u8; 32]),
    Encrypted {
        #[serde(with = "hex::serde")]
        salt: [u8; 32],
        #[serde(with = "hex::serde")]
        ciphertext: Vec<u8>,
    },
}

impl Secret {
    /// An empty passphrase is none.
    pub fn new(seed: [u8; 32], passphrase: &str) -> Result<Self> {
        if passphrase.is_empty() {
            return Ok(Self::Plain(seed));
        }
        let (salt, mut ciphertext) = (rand::random(), seed.to_vec());
        let (key, nonce) = cipher(passphrase, &salt)?;
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut ciphertext)
            .map_err(|_| anyhow!("can't encrypt the key"))?;
        Ok(Self::Encrypted { salt, ciphertext })
    }

    pub fn is_encrypted(&self) -> bool {
        matches!(self, Self::Encrypted { .. })
    }

    /// Asks for the passphrase, if there is one.
    pub fn open(&self) -> Result<[u8; 32]> {
        let (salt, mut bytes) = match self {
            Self::Plain(seed) => return Ok(*seed),
            Self::Encrypted { salt, ciphertext } => (salt, ciphertext.clone()),
        };
        let passphrase = std::env::var(PRESENT).or_else(|_| ask("The key's passphrase: ", PRESENT))?;
        let (key, nonce) = cipher(&passphrase, salt)?;
        let seed =
            key.open_in_place(nonce, Aad::empty(), &mut bytes).ok().and_then(|seed| (&*seed).try_into().ok());
        seed.context(
            "that is not the key's passphrase; if it is lost, `hivemesh order replace-key` makes a new key",
        )
    }
}

/// The new one, if a script has given it.
pub fn given_new() -> Option<String> {
    std::env::var(NEW).ok()
}

pub fn ask_for_new() -> Result<String> {
    if let Some(passphrase) = given_new() {
        return Ok(passphrase);
    }
    let passphrase = ask("A new passphrase (empty for none): ", NEW)?;
    ensure!(passphrase == ask("The same again: ", NEW)?, "the two passphrases differ; try again");
    Ok(passphrase)
}

fn ask(prompt: &str, variable: &str) -> Result<String> {
    rpassword::prompt_password(prompt)
        .map_err(|_| anyhow!("a passphrase is needed, and there is no terminal to ask; set {variable}"))
}

/// Each salt gives a key that encrypts one message, so the nonce can be fixed.
fn cipher(passphrase: &str, salt: &[u8; 32]) -> Result<(LessSafeKey, Nonce)> {
    let (mut key, failed) = ([0; 32], |error| anyhow!("can't derive a key from the passphrase: {error}"));
    let params = Params::new(COST.0, COST.1, COST.2, None).map_err(failed)?;
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(passphrase.as_bytes(), salt, &mut key)
        .map_err(failed)?;
    let key = UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the cipher's keys are 32 bytes");
    Ok((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12])))
}
