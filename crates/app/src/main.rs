//! `tollgate-client`: the user's commands alone, in a program small enough to send in a message.

use std::ffi::OsString;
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

fn parse(mut words: Vec<OsString>) -> Result<Arguments, clap::Error> {
    // After any flag, even a global one, clap takes a command's name for an invitation.
    if let [_, flag, command, ..] = &mut words[..]
        && flag == "--json"
        && command.to_str().is_some_and(Command::has_subcommand)
    {
        std::mem::swap(flag, command);
    }
    Arguments::try_parse_from(words)
}

fn main() -> ExitCode {
    let Arguments { command, client, json } =
        parse(std::env::args_os().collect()).unwrap_or_else(|error| error.exit());
    tollgate_app::run_command(json, |output| match command.unwrap_or(Command::Client(client)) {
        Command::Client(arguments) => client::run(arguments, output),
        Command::Status(arguments) => {
            tokio::runtime::Runtime::new()?.block_on(status::of_client(arguments, output))
        }
        Command::Wallet(arguments) => wallet::run(arguments, output),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_may_come_before_a_command_and_the_clients_own_flags_may_not() {
        let read = |line: &str| parse(line.split(' ').map(OsString::from).collect());
        let balance = read("tollgate-client --json wallet balance").unwrap();
        assert!(balance.json && matches!(balance.command, Some(Command::Wallet(_))));
        assert!(read("tollgate-client --json --tun").unwrap().command.is_none());
        assert!(read("tollgate-client --tun wallet balance").is_err());
    }
}
