//! The `tollgate` program: every kind of node, and the commands that people run beside them.

#[cfg(feature = "validator")]
mod backup;
#[cfg(feature = "validator")]
mod devnet;
mod exchange;
#[cfg(feature = "validator")]
mod found;
mod hosting_list;
mod mirror;
mod mirror_health;
mod prober;
mod relay;
mod status;
#[cfg(feature = "validator")]
mod upgrade;
#[cfg(feature = "validator")]
mod validator;
mod verify;
mod witness;
mod witness_list;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};
use tollgate_app::output::Output;
use tollgate_app::{client, output, wallet};

#[cfg(target_os = "linux")]
mod allocator;

/// Volunteer relays, paid for the bytes that they really carry.
#[derive(Parser)]
#[command(name = "tollgate", version, after_help = EXAMPLES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print results and logs as JSON.
    // Off by default, since people read text more easily. Use it when a program reads the output.
    // It changes only the form, so nothing was measured and it has no journal entry.
    #[arg(long, global = true)]
    json: bool,
}

const EXAMPLES: &str = "\
Examples:
  tollgate devnet                          Run a whole network on this machine
  tollgate client --invite LINK            Join one, and get a local proxy
  tollgate status                          See how it is doing
  tollgate relay init --help               Lend it your connection
  tollgate verify --network network.toml   Check its payouts, trusting no validator

Set TOLLGATE_LOG=tollgate=debug for more detail in the logs.";

#[derive(Subcommand)]
enum Command {
    Client(client::Arguments),
    Wallet(wallet::Arguments),
    Status(tollgate_app::status::Arguments),
    Relay(relay::Arguments),
    Prober(prober::Arguments),
    #[cfg(feature = "validator")]
    Validator(validator::Arguments),
    Witness(witness::Arguments),
    Exchange(exchange::Arguments),
    Mirror(mirror::Arguments),
    #[cfg(feature = "validator")]
    Found(found::Arguments),
    HostingList(hosting_list::Arguments),
    Verify(verify::Arguments),
    #[cfg(feature = "validator")]
    Devnet(devnet::Arguments),
    /// Print a shell's completions.
    #[command(after_help = "Example:\n  source <(tollgate completions bash)")]
    Completions {
        /// Which shell.
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let Arguments { command, json } = Arguments::parse();
    tollgate_app::run_command(json, |output| run(command, output))
}

fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new;
    match command {
        Command::Client(arguments) => client::run(arguments, output),
        Command::Wallet(arguments) => wallet::run(arguments, output),
        Command::Status(arguments) => runtime()?.block_on(status::run(arguments, output)),
        Command::Relay(arguments) => relay::run(arguments, output),
        Command::Prober(arguments) => prober::run(arguments, output),
        #[cfg(feature = "validator")]
        Command::Validator(arguments) => {
            validator::runtime()?.block_on(validator::run(arguments, output))
        }
        #[cfg(feature = "validator")]
        Command::Found(arguments) => found::run(arguments, output),
        Command::Witness(arguments) => witness::run(arguments, output),
        Command::Exchange(arguments) => exchange::run(arguments, output),
        Command::Mirror(arguments) => mirror::run(arguments),
        Command::HostingList(arguments) => hosting_list::run(arguments, output),
        Command::Verify(arguments) => runtime()?.block_on(verify::run(arguments, output)),
        #[cfg(feature = "validator")]
        Command::Devnet(arguments) => runtime()?.block_on(devnet::run(arguments, output)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "tollgate", &mut script);
            output::line(String::from_utf8(script)?)
        }
    }
}
