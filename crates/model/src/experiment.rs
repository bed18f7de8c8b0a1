//! Settings that are still being studied, read from the environment as `HM_NAME`.

use std::collections::BTreeMap;
use std::sync::LazyLock;

pub(crate) fn knob(name: &str, default: f32) -> f32 {
    static SET: LazyLock<BTreeMap<String, f32>> = LazyLock::new(|| {
        std::env::vars()
            .filter_map(|(key, value)| Some((key.strip_prefix("HM_")?.into(), value.parse().ok()?)))
            .collect()
    });
    SET.get(name).copied().unwrap_or(default)
}
