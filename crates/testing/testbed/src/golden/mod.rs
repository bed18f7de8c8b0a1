//! Golden files: the bytes of every message and file format, on record in `golden/` at the project's root.
//!
//! A test fails if today's code writes anything else under the same version, or can't read what an
//! earlier version wrote. `scripts/golden` records afresh. `docs/internals/formats.md` says when that is allowed.

mod sample;

use std::fs;
use std::path::Path;

use hivemesh_net::{Rpc, WIRE_VERSION};
use hivemesh_world::format::Format;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use sample::samples;

/// A call's request and its reply.
pub fn call<R: Rpc>() {
    value::<R>(&format!("{}-request", R::METHOD));
    value::<R::Reply>(&format!("{}-reply", R::METHOD));
}

/// Something that travels outside a call, or as opaque bytes inside one.
pub fn value<T: Serialize + DeserializeOwned>(name: &str) {
    let encoded = samples::<T>().into_iter().flat_map(|sample| postcard::to_stdvec(&sample));
    let reads = |bytes: &[u8], _| postcard::from_bytes::<T>(bytes).is_ok();
    check(&format!("wire/{name}"), WIRE_VERSION.into(), encoded, reads);
}

/// A binary file.
pub fn file<T: Serialize + DeserializeOwned>(format: &Format<T>) {
    let files = samples::<T>().into_iter().map(|sample| format.encode(&sample));
    files_of(format, files, |file| format.decode(file).is_ok());
}

/// Files that take more than [`Format::encode`] to make.
pub fn files_of<T>(
    format: &Format<T>,
    files: impl IntoIterator<Item = Vec<u8>>,
    reads: impl Fn(&[u8]) -> bool,
) {
    let name = format!("disk/{}", format.kind().replace(' ', "-"));
    check(&name, format.version(), files, |file, _| reads(file));
}

/// `samples` must be what `golden/NAME.vVERSION.hex` holds, one a line, and every version there must be readable.
pub fn check(
    name: &str,
    version: u16,
    samples: impl IntoIterator<Item = Vec<u8>>,
    reads: impl Fn(&[u8], u16) -> bool,
) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../golden");
    let path = |version| root.join(format!("{name}.v{version}.hex"));
    let written: String = samples.into_iter().map(|sample| hex::encode(sample) + "\n").collect();
    assert!(!written.is_empty(), "{name} could not be encoded");
    if std::env::var_os("HIVEMESH_RECORD_GOLDEN").is_some() {
        fs::write(path(version), &written).expect("the golden folder is writable");
    }
    assert!(
        fs::read_to_string(path(version)).is_ok_and(|recorded| recorded.lines().eq(written.lines())),
        "{name} is not what is on record for version {version}. If a release has had that version, give the \
         change a new one, as docs/internals/formats.md says. Then run scripts/golden."
    );
    for version in 0..=version {
        for line in fs::read_to_string(path(version)).unwrap_or_default().lines() {
            let is_read = hex::decode(line).is_ok_and(|bytes| reads(&bytes, version));
            assert!(is_read, "version {version} of {name} can no longer be read");
        }
    }
}
