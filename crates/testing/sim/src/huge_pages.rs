//! Huge pages for `lab sim`, which goes from node to node through gigabytes of heap and so keeps missing the TLB.
//!
//! A volunteer's node does without them, to hold less memory, and the allocator reads that setting before `main`.

/// The allocator's setting. At 2 it uses huge pages, and doesn't split them when it frees memory.
#[cfg(target_os = "linux")]
const SETTING: &str = "MIMALLOC_ALLOW_THP";

/// Replaces this process by the same command with huge pages. It returns if the setting was given, or if that fails.
pub fn restart_with_them() {
    #[cfg(target_os = "linux")]
    if std::env::var_os(SETTING).is_none()
        && rustix::thread::disable_transparent_huge_pages(false).is_ok()
        && let Ok(program) = std::env::current_exe()
    {
        use std::os::unix::process::CommandExt;
        let _only_slower =
            std::process::Command::new(program).args(std::env::args_os().skip(1)).env(SETTING, "2").exec();
    }
}
