//! The `hivemesh` command. It faces the real machine and the person at it, and holds no protocol logic.
#![allow(clippy::disallowed_methods)]

/// This takes the place of the standard one, which panics if the log's disk is full. A node must go on.
macro_rules! eprintln {
    ($($words:tt)*) => {
        crate::console::print(std::io::stderr, (format!($($words)*) + "\n").into())
    };
}

/// `println!` for a running node. What other commands print is their result, so failing to is a failure.
macro_rules! tell {
    ($($words:tt)*) => {
        crate::console::print(std::io::stdout, (format!($($words)*) + "\n").into())
    };
}

mod address;
mod allocator;
mod arguments;
mod autostart;
mod commands;
mod compatibility;
mod console;
mod control;
mod doctor;
mod files;
mod front;
mod graphics;
mod guest;
mod home;
mod limits;
mod mirror;
mod organiser_folder;
mod page;
mod passphrase;
mod portmap;
mod progress;
mod stall;
mod status;
mod suspects;
mod tensorboard;
mod volunteer;
mod waiting;
mod words;

use std::io::{IsTerminal, stderr};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use commands::{export, init, invite, join, key, local, monitor, open, order, sample, snapshots};
use tracing_subscriber::EnvFilter;

/// The system's codes for a pipe that nobody reads any more.
const CLOSED_PIPE: &[i32] = if cfg!(windows) { &[109, 232] } else { &[32] };

/// Train one language model on many home computers.
#[derive(Parser)]
#[command(name = "hivemesh", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the node in the background, and open its page. This is what no arguments do
    Open(open::Args),
    /// Watch a small swarm on this computer learn, lose a host and recover
    #[cfg(feature = "demo")]
    Demo(hivemesh_lab::demo::Args),
    /// Lend this computer to a run
    Join(join::Args),
    /// Say what the local node is doing, or why it is idle
    Status(local::Args),
    /// Hand this node's work to others, and rest until `resume`
    Pause(local::Args),
    /// Go back to work after `pause`
    Resume(local::Args),
    /// Hand this node's work to others, and stop
    Leave(local::Args),
    /// Show or change how much of this computer the node may use
    Limits(local::LimitsArgs),
    /// Check the network, the disk and the version, and say how to mend what is wrong
    Doctor(local::Args),
    /// Print a fresh invite, through members that can be reached now; with --key, personal ones
    Invite(invite::Args),
    /// Let someone else hand out a limited number of personal invites
    Delegate(invite::DelegateArgs),
    /// List the run's members and what each has contributed
    Members(local::Args),
    /// Recommend a model for your volunteers, and forecast its run
    Plan(commands::plan::Args),
    /// Prepare a new run: its run file, its key, its corpus and an invite
    Init(init::Args),
    /// With the organiser's key: pause or extend the run, scale its learning rate, ban a peer, roll back, recover a council
    Order(order::Args),
    /// Follow the held-out loss, and write it as TensorBoard events and CSV
    Monitor(monitor::Args),
    /// Set, change or remove the passphrase of the organiser's key
    Passphrase(key::PassphraseArgs),
    /// List the older states of the model that the swarm keeps
    Snapshots(snapshots::Args),
    /// Assemble the saved model from the swarm, as safetensors
    Export(export::Args),
    /// Score an exported model on held-out text
    Eval(sample::EvalArgs),
    /// Sample text from an exported model
    Generate(sample::GenerateArgs),
    /// Time the full-size model's arithmetic on this computer's processor and graphics card
    Bench(commands::bench::Args),
    /// Put a swarm through a scenario of links and faults, and judge it
    // The demo starts its processes with `lab member`, so a build with only the demo hides this and keeps it.
    #[cfg(feature = "demo")]
    #[command(hide = !cfg!(feature = "lab"))]
    Lab(hivemesh_lab::Args),
    #[command(hide = true)]
    Background(join::Args),
    #[command(hide = true)]
    Watch(home::Home),
    #[command(hide = true)]
    GpuDriver,
}

fn main() -> ExitCode {
    allocator::set(allocator::Keeping::Usual);
    let has_arguments = std::env::args_os().len() > 1;
    let command = if has_arguments {
        Cli::parse_from(arguments::read())
    } else {
        Cli::parse_from(["hivemesh", "open"])
    }
    .command;
    abort_on_panic();
    let filter = EnvFilter::try_from_env("HIVEMESH_LOG").unwrap_or_else(|_| "error,hivemesh=warn".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| console::Log)
        .log_internal_errors(false)
        .with_ansi(stderr().is_terminal())
        .init();

    let outcome = match command {
        #[cfg(feature = "demo")]
        Command::Demo(args) => return hivemesh_lab::demo::main(args),
        #[cfg(feature = "demo")]
        Command::Lab(args) => {
            return hivemesh_lab::main(args, commands::export::for_lab::export, volunteer::favour_speed);
        }
        Command::GpuDriver => graphics::serve(),
        Command::Open(args) => open::main(args),
        Command::Watch(home) => open::watch(&home),
        Command::Background(args) => join::in_background(args),
        Command::Join(args) if join::needs_a_front(&args) => match front::run() {
            Ok(code) => return code,
            Err(error) => Err(error),
        },
        Command::Join(args) => join::main(args),
        Command::Status(args) => local::status(args),
        Command::Pause(args) => local::pause(args),
        Command::Resume(args) => local::resume(args),
        Command::Leave(args) => local::leave(args),
        Command::Limits(args) => local::limits(args),
        Command::Doctor(args) => return doctor::main(args),
        Command::Invite(args) => invite::main(args),
        Command::Delegate(args) => invite::delegate(args),
        Command::Passphrase(args) => key::set_passphrase(args),
        Command::Members(args) => local::members(args),
        Command::Plan(args) => commands::plan::main(args),
        Command::Init(args) => init::main(args),
        Command::Order(args) => order::main(args),
        Command::Monitor(args) => monitor::main(args),
        Command::Snapshots(args) => snapshots::list(args),
        Command::Export(args) => export::main(args),
        Command::Bench(args) => commands::bench::main(args),
        Command::Eval(args) => sample::eval(args),
        Command::Generate(args) => sample::generate(args),
    };
    let outcome = outcome.map_err(|error| eprintln!("hivemesh: {}", in_one_line(&error)));
    console::finish();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(()) => {
            // After a double click, the window would close before this could be read.
            if cfg!(windows) && !has_arguments {
                eprintln!("Press Enter to close.");
                let _ = std::io::stdin().read_line(&mut String::new());
            }
            ExitCode::FAILURE
        }
    }
}

/// The error and its causes, leaving out those that the message already quotes.
fn in_one_line(error: &anyhow::Error) -> String {
    let add =
        |line: String, cause: String| if line.contains(&cause) { line } else { format!("{line}: {cause}") };
    error.chain().map(ToString::to_string).reduce(add).unwrap_or_default()
}

/// The swarm is built to survive a crash. A node that limps on without one of its tasks is worse.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if hivemesh_dataset::is_panic_caught() {
            return;
        }
        // That is how `println!` fails.
        if let Some(why) =
            panic.payload_as_str().and_then(|message| message.strip_prefix("failed printing to "))
        {
            // A pipe's reader, such as `head`, has had enough.
            if CLOSED_PIPE.iter().any(|code| why.ends_with(&format!("(os error {code})"))) {
                std::process::exit(141);
            }
            eprintln!("hivemesh: can't write to {why}");
            std::process::exit(1);
        }
        report(panic);
        std::process::abort();
    }));
}
