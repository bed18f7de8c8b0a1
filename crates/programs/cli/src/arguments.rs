//! Keeps a personal invite, which holds a member's key, out of the list of processes that other users can read.

use std::ffi::OsString;

/// In the place of such an argument. It is also the name, with the argument's number, of the variable that has it.
const HIDDEN: &str = "HIVEMESH_HIDDEN";

/// The command's arguments. If one is secret, the process first starts itself again with that in its environment,
/// which only its own user can read.
pub fn read() -> Vec<OsString> {
    let arguments: Vec<_> = std::env::args_os().collect();
    #[cfg(unix)]
    hide(&arguments);
    let restore = |(index, argument): (usize, OsString)| {
        std::env::var_os(format!("{HIDDEN}_{index}")).filter(|_| argument == HIDDEN).unwrap_or(argument)
    };
    arguments.into_iter().enumerate().map(restore).collect()
}

/// Returns if there is nothing to hide, or no way to.
#[cfg(unix)]
fn hide(arguments: &[OsString]) {
    use std::os::unix::process::CommandExt;

    let is_secret = |argument: &OsString| {
        let value = argument.to_str().and_then(|argument| argument.rsplit('=').next()).unwrap_or_default();
        value.parse::<hivemesh_run::Invite>().is_ok_and(|invite| invite.personal().is_some())
    };
    let (true, Ok(program)) = (arguments.iter().skip(1).any(is_secret), std::env::current_exe()) else {
        return;
    };
    let mut again = std::process::Command::new(program);
    again.arg0(&arguments[0]);
    for (index, argument) in arguments.iter().enumerate().skip(1) {
        match is_secret(argument) {
            true => again.arg(HIDDEN).env(format!("{HIDDEN}_{index}"), argument),
            false => again.arg(argument),
        };
    }
    let error = again.exec();
    eprintln!("Warning: other users can read your invite ({error}); give it in HIVEMESH_INVITE instead.");
}
