//! `transformers` reads an export's settings, and later its weights, and runs no code of ours that could compare them.
//! So an export never takes the place of one whose settings would accept its weights and compute something else.

use std::collections::BTreeMap;
use std::path::Path;

use super::config::computation;
use super::{Dialect, tensors};
use crate::ModelSpec;
use crate::files::FileError;
use crate::files::config::read_config;

pub fn check_settings_fit(dir: &Path, spec: &ModelSpec) -> Result<(), FileError> {
    match read_config(dir) {
        Ok((old, _)) if old.nemotron_h().and(spec.nemotron_h()).is_some() && would_misread(&old, spec) => {
            Err(FileError::OtherSettings { path: dir.into() })
        }
        _ => Ok(()),
    }
}

fn would_misread(old: &ModelSpec, new: &ModelSpec) -> bool {
    let [old_shapes, new_shapes] = [old, new].map(|spec| {
        BTreeMap::from_iter(tensors(spec, Dialect::Transformers).into_iter().map(|one| (one.name, one.shape)))
    });
    // It refuses a tensor of another shape, and only warns of one that is missing or left over.
    let would_load =
        old_shapes.iter().all(|(name, shape)| new_shapes.get(name).is_none_or(|new| new == shape));
    // No logit depends on the context's length.
    let meaning =
        |spec: &ModelSpec| (computation(&ModelSpec { context: new.context, ..spec.clone() }), spec.pattern());
    would_load && meaning(old) != meaning(new)
}
