//! Starting a folder's node at login: a `Run` key on Windows, a launch agent on macOS, an XDG entry on Linux.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use auto_launch::{AutoLaunch, AutoLaunchBuilder, WindowsEnableMode};

use crate::home::{self, Home};

/// The system is asked each time, since the volunteer can also change this in its own settings.
pub fn is_on(home: &Home) -> bool {
    entries(home).is_ok_and(|entries| entries.iter().any(is_enabled))
}

pub fn set(home: &Home, on: bool) -> Result<()> {
    if !on && !is_on(home) {
        return Ok(());
    }
    let entries = entries(home)?;
    let (wanted, others) = entries.split_at(on.into());
    let enabled = wanted.iter().try_for_each(AutoLaunch::enable);
    enabled
        .and_then(|()| others.iter().filter(|entry| is_enabled(entry)).try_for_each(AutoLaunch::disable))
        .context("can't change what starts at login")
}

fn is_enabled(entry: &AutoLaunch) -> bool {
    entry.is_enabled().unwrap_or(false)
}

/// The first is named after the folder's real path. The others are named after its other spellings, as earlier releases did.
fn entries(home: &Home) -> Result<Vec<AutoLaunch>> {
    let typed = PathBuf::from_iter(std::path::absolute(&home.dir)?.components());
    let real = typed.canonicalize().unwrap_or(typed.clone());
    let default = Some(home::default_dir()).filter(|dir| dir.canonicalize().is_ok_and(|dir| dir == real));
    let mut names = Vec::new();
    for dir in [real.clone(), real.join(""), typed.clone(), typed.join("")].into_iter().chain(default) {
        names.extend(Some(name_for(&dir)).filter(|name| !names.contains(name)));
    }
    names.iter().map(|name| entry(name, &typed)).collect()
}

fn name_for(dir: &Path) -> String {
    match dir == home::default_dir() {
        true => "Hivemesh".into(),
        false => format!("Hivemesh-{}", &blake3::hash(dir.as_os_str().as_encoded_bytes()).to_hex()[..8]),
    }
}

fn entry(name: &str, dir: &Path) -> Result<AutoLaunch> {
    Ok(AutoLaunchBuilder::new()
        .set_app_name(name)
        .set_app_path(&quoted(&std::env::current_exe()?))
        .set_args(&["open", "--no-browser", "--dir", &quoted(dir)])
        .set_windows_enable_mode(WindowsEnableMode::CurrentUser)
        .build()?)
}

/// The library joins a command's words with spaces, except on macOS, where it lists them.
fn quoted(path: &Path) -> String {
    let quote = if cfg!(target_os = "macos") { "" } else { "\"" };
    format!("{quote}{}{quote}", path.display())
}
