//! Designs under comparison, chosen with `NET_RIVAL` when running the `measure` example.

use std::sync::LazyLock;

static RIVALS: LazyLock<String> = LazyLock::new(|| std::env::var("NET_RIVAL").unwrap_or_default());

pub fn on(name: &str) -> bool {
    RIVALS.split(',').any(|rival| rival == name)
}
