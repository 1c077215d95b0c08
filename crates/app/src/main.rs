//! `tollgate-client`: the user's commands alone, in a program small enough to send in a message.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tollgate_app::{client, status, wallet};

/// Get around blocking through volunteers' relays. With no arguments, it opens its page.
#[derive(Parser)]
#[command(name = "tollgate-client", version, args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    client: client::Arguments,
    /// Print results and logs as JSON.
    // Off by default, since people read text more easily. Use it when a program reads the output.
    // It changes only the form, so nothing was measured and it has no journal entry.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// The same as no command, so that the guides work with either program.
    Client(client::Arguments),
    Wallet(wallet::Arguments),
    Status(status::Arguments),
}

fn main() -> ExitCode {
    let Arguments { command, client, json } = Arguments::parse();
    tollgate_app::run_command(json, |output| match command.unwrap_or(Command::Client(client)) {
        Command::Client(arguments) => client::run(arguments, output),
        Command::Status(arguments) => {
            tokio::runtime::Runtime::new()?.block_on(status::of_client(arguments, output))
        }
        Command::Wallet(arguments) => wallet::run(arguments, output),
    })
}
