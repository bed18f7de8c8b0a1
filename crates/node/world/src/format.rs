//! Every file says what it is and which version of its format it has. `docs/internals/formats.md` has the rules.
//!
//! A binary file begins with one line of text, such as `hivemesh bundle 1 5e0c21d7`. The last word is a
//! checksum of the line, so that a flipped bit is never taken for another version.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The newest version of any format. A format that changes takes the next number, and so raises this.
/// A folder is marked with it too, which keeps an older build away from files that it would not understand.
/// Version 2 changed no layout, but councils' logs and orders have new kinds of entry.
pub const DISK_VERSION: u16 = 4;

/// No first line is longer.
const HEADER_BYTES_MAX: usize = 64;

/// One kind of file, which holds a `T`.
pub struct Format<T> {
    kind: &'static str,
    version: u16,
    upgrade: fn(u16, &[u8]) -> Option<T>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("it is damaged")]
    Damaged,
    #[error("an older version of Hivemesh wrote it, in a format that this one does not read")]
    Older,
    #[error("a newer version of Hivemesh wrote it")]
    Newer,
}

impl<T> Format<T> {
    pub const fn new(kind: &'static str, version: u16) -> Self {
        assert!(version <= DISK_VERSION, "raise DISK_VERSION along with a format's version");
        Self { kind, version, upgrade: |_, _| None }
    }

    /// `upgrade` is given an earlier version and a body in that version's layout.
    pub const fn reading_older(self, upgrade: fn(u16, &[u8]) -> Option<T>) -> Self {
        Self { upgrade, ..self }
    }

    pub fn kind(&self) -> &'static str {
        self.kind
    }

    pub fn version(&self) -> u16 {
        self.version
    }

    /// The kind and version in words, which is the `format` field of a JSON file.
    pub fn tag(&self) -> String {
        format!("hivemesh {} {}", self.kind, self.version)
    }

    /// The version that `tag` names, if it is of this kind and no newer than this build.
    pub fn version_of(&self, tag: &str) -> Result<u16, Unreadable> {
        let version = tag.strip_prefix(&format!("hivemesh {} ", self.kind));
        let version: u16 = version.and_then(|version| version.parse().ok()).ok_or(Unreadable::Damaged)?;
        if version > self.version { Err(Unreadable::Newer) } else { Ok(version) }
    }

    /// The first line of a binary file.
    pub fn header(&self) -> Vec<u8> {
        format!("{} {}\n", self.tag(), checksum(&self.tag())).into_bytes()
    }

    /// A binary file's version, and all that follows its first line.
    pub fn split<'a>(&self, file: &'a [u8]) -> Result<(u16, &'a [u8]), Unreadable> {
        let end = file.iter().take(HEADER_BYTES_MAX).position(|&byte| byte == b'\n');
        let end = end.ok_or(Unreadable::Damaged)?;
        let words = str::from_utf8(&file[..end]).ok().and_then(|line| line.rsplit_once(' '));
        let (tag, _) = words.filter(|(tag, sum)| checksum(tag) == *sum).ok_or(Unreadable::Damaged)?;
        Ok((self.version_of(tag)?, &file[end + 1..]))
    }

    /// Reads `body` with `parse` if it has this build's layout, and upgrades it if it has an earlier one.
    pub fn read_body(
        &self,
        version: u16,
        body: &[u8],
        parse: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<T, Unreadable> {
        match version == self.version {
            true => parse(body).ok_or(Unreadable::Damaged),
            false => (self.upgrade)(version, body).ok_or(Unreadable::Older),
        }
    }
}

impl<T: Serialize + DeserializeOwned> Format<T> {
    /// A whole binary file.
    pub fn encode(&self, value: &T) -> Vec<u8> {
        postcard::to_extend(value, self.header()).expect("plain data always encodes")
    }

    pub fn decode(&self, file: &[u8]) -> Result<T, Unreadable> {
        let (version, body) = self.split(file)?;
        self.read_body(version, body, |body| postcard::from_bytes(body).ok())
    }
}

fn checksum(tag: &str) -> String {
    blake3::hash(tag.as_bytes()).to_hex()[..8].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Format<u8> = Format::new("count", 0);
    const SECOND: Format<String> = Format::new("count", 1);

    #[test]
    fn an_older_file_is_upgraded_or_refused_and_a_newer_one_refused() {
        let upgrading = SECOND.reading_older(|_, body| Some(body.first()?.to_string()));
        assert_eq!(upgrading.decode(&FIRST.encode(&7)), Ok("7".into()));
        assert_eq!(SECOND.decode(&FIRST.encode(&7)), Err(Unreadable::Older));
        assert_eq!(FIRST.decode(&SECOND.encode(&"7".into())), Err(Unreadable::Newer));
        assert_eq!(Format::<u8>::new("age", 0).decode(&FIRST.encode(&7)), Err(Unreadable::Damaged));
    }

    #[test]
    fn no_flipped_bit_in_the_first_line_passes_for_another_version() {
        for bit in 0..8 * SECOND.header().len() {
            let mut file = SECOND.encode(&"seven".into());
            file[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(SECOND.decode(&file), Err(Unreadable::Damaged));
        }
    }
}
