//! How this program starts its graphics card's process, and what it says of the card.

use std::process::Command;

use hivemesh_card::{CardConfig, CardStatus};

/// `HIVEMESH_GPU=any` uses any Vulkan driver that is right, however slow. It is for tests.
fn takes_any_driver() -> bool {
    std::env::var_os("HIVEMESH_GPU").is_some_and(|choice| choice == "any")
}

/// `hivemesh gpu-driver`, which the child process runs.
pub fn serve() -> ! {
    hivemesh_card::serve(takes_any_driver())
}

pub fn config() -> CardConfig {
    let command = || {
        let mut command = Command::new(std::env::current_exe().unwrap_or_default());
        command.arg("gpu-driver");
        command
    };
    CardConfig { ignores_speed: takes_any_driver(), ..CardConfig::new(command) }
}

/// What does a node's arithmetic, and why.
pub fn in_words(status: CardStatus) -> String {
    let why = match status {
        CardStatus::InUse(name) => {
            return format!(
                "the graphics card ({name}) for training, and for experts where it is the faster"
            );
        }
        CardStatus::Closed => "a graphics card is used only for training".into(),
        CardStatus::Checking => "the graphics card is being checked against it".into(),
        CardStatus::Unsuited(why) => why,
        CardStatus::Failed(failure) => failure.to_string(),
    };
    format!("the processor; {why}")
}
