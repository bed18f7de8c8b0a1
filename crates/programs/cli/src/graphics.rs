//! Whether training uses a graphics card, and why not.
//!
//! A broken driver can crash or hang whatever loads it. So a child process tries the card first, while the
//! node starts on the processor.

use std::process::{Command, ExitCode, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use hivemesh_model::{Device, ModelSpec};

/// The check compiles a kernel, which took 8 s on a software driver.
const CARD_CHECK_TIMEOUT: Duration = Duration::from_secs(60);
const NO_CARD: u8 = 3;

enum CardCheck {
    Passed(Device),
    NoCard,
    Failed,
}

static CARD_CHECK: OnceLock<CardCheck> = OnceLock::new();

/// `hivemesh try-card`, which the child runs.
pub fn try_card() -> ExitCode {
    Device::gpu().map_or(NO_CARD.into(), |_| ExitCode::SUCCESS)
}

pub fn start_card_check() {
    if cfg!(feature = "gpu") {
        std::thread::spawn(|| {
            CARD_CHECK.get_or_init(|| match child_exit_code() {
                Some(0) => Device::gpu().map_or(CardCheck::Failed, CardCheck::Passed),
                Some(code) if code == i32::from(NO_CARD) => CardCheck::NoCard,
                _ => CardCheck::Failed,
            })
        });
    }
}

fn child_exit_code() -> Option<i32> {
    let mut command = Command::new(std::env::current_exe().ok()?);
    let (mut child, began) = (command.arg("try-card").stderr(Stdio::null()).spawn().ok()?, Instant::now());
    while began.elapsed() < CARD_CHECK_TIMEOUT && child.try_wait().ok()?.is_none() {
        std::thread::sleep(Duration::from_millis(100));
    }
    let _unless_it_has_ended = child.kill();
    child.wait().ok()?.code()
}

/// What does the arithmetic for a model, and why.
pub fn in_words(spec: &ModelSpec) -> String {
    let why = match CARD_CHECK.get() {
        _ if !cfg!(feature = "gpu") => "this build leaves the graphics card alone",
        _ if !Device::suits_a_gpu(spec) => "this model is too small for a graphics card to help",
        None => "the graphics card is still being tried",
        Some(CardCheck::NoCard) => "no graphics card with a working driver was found",
        Some(CardCheck::Passed(card)) if card.name() != Device::cpu().name() => {
            return format!(
                "the graphics card ({}) for the trunk, and the processor for the rest",
                card.name()
            );
        }
        Some(_) => "the graphics card's driver failed, which an update may mend",
    };
    format!("the processor; {why}")
}
