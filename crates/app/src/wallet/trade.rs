//! The commands that buy and sell credit.

use std::pin::pin;

use anyhow::{Context, bail};
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Subcommand};
use serde_json::json;
use tokio::time::sleep;
use tollgate_platform::process;
use tollgate_protocol::{AccountId, Amount, ChainAddress, Preimage, SecretKey};
use tollgate_swap::chain::ChainKey;
use tollgate_swap::{
    Choice, Correction, Customer, Decimal, Destination, Quote, Report, Sale, Side, Stage,
    StandingOrder,
};
use tollgate_uplink::Uplink;

use super::recipient::{self, Recipient};
use crate::output::{Output, error_line};

#[derive(Subcommand)]
pub enum Command {
    /// Show the prices at which exchanges sell and buy credit.
    Offers,
    /// Buy credit for a token, which you send from any wallet. It works with no credit.
    Buy {
        /// Such as 500MB or 2.5GB.
        amount: Amount,
        /// Your own address on the token's chain, where the tokens go if the swap is called off.
        #[arg(long, value_name = "ADDRESS")]
        refund_to: ChainAddress,
        /// Buy only from this exchange [default: the cheapest].
        #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
        exchange: Option<AccountId>,
        /// The most to pay for 1 GB.
        #[arg(long, value_name = "PRICE")]
        max_price: Option<Decimal>,
        #[command(flatten)]
        run: Run,
    },
    /// Sell credit for a token, now or whenever a relay has earned it.
    Sell {
        /// Such as 500MB or 2.5GB.
        #[arg(required_unless_present = "every")]
        amount: Option<Amount>,
        /// Have this key's running relay sell its earnings whenever they reach this much.
        #[arg(long, value_name = "AMOUNT", conflicts_with_all = ["amount", "id", "no_wait"])]
        every: Option<Amount>,
        /// The token's address. Take it from the token's issuer, since anyone can copy a symbol.
        #[arg(long, value_name = "ADDRESS")]
        token: ChainAddress,
        /// The least to take for 1 GB.
        #[arg(long, value_name = "PRICE")]
        min_price: Decimal,
        /// Your own address, where the tokens go.
        #[arg(long, value_name = "ADDRESS")]
        to: ChainAddress,
        /// Sell only to this exchange [default: the one that pays most].
        #[arg(long, value_name = "ACCOUNT", value_parser = AccountId::parse)]
        exchange: Option<AccountId>,
        #[command(flatten)]
        run: Run,
    },
    /// Show this wallet's purchases and sales, after taking each one step on.
    Swaps {
        #[command(flatten)]
        node: Node,
        /// Take a purchase's credit with the secret in its vault's `Claimed` event, as a block explorer shows it.
        #[arg(long, value_name = "HEX", value_parser = |text: &str| text.trim_start_matches("0x").parse::<Preimage>())]
        secret: Option<Preimage>,
    },
    /// Have this key's running relay send its earnings to an account. With no arguments, show what it does with them.
    PassOn {
        /// The account.
        #[arg(value_parser = Recipient::parse)]
        to: Option<Recipient>,
        /// Send them whenever they reach this much.
        #[arg(long, value_name = "AMOUNT", default_value = "1GB", requires = "to")]
        every: Amount,
        /// Keep the earnings from now on, neither sent nor sold.
        #[arg(long, conflicts_with = "to")]
        stop: bool,
    },
    /// Show the private key that holds this wallet's gas, or an exchange's tokens. Whoever has it has those.
    ChainKey,
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    node: Node,
    /// Your own name for this swap. It is made once, however often you run this.
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Leave the swap to this key's running client or relay.
    // Off by default, since neither may be running. Use it in a script; it has no gain to measure.
    // See journal/swaps.md.
    #[arg(long)]
    no_wait: bool,
}

#[derive(Args)]
pub struct Node {
    /// The JSON-RPC address of a node of the token's chain that you trust. It is remembered, and reached directly.
    #[arg(long, value_name = "URL")]
    rpc: Option<String>,
}

pub async fn run(
    command: Command,
    customer: &Customer,
    (key, uplink): (&SecretKey, &Uplink),
    output: Output,
) -> anyhow::Result<()> {
    match command {
        Command::Offers => {
            let offers = customer.offers().await?;
            output.show(
                &offers,
                paragraphs(offers.iter().map(describe_offer), "No exchange is trading just now."),
            )
        }
        Command::Buy { amount, refund_to, exchange, max_price, run } => {
            let choice = Choice { exchange, token: None, limit: max_price };
            let report =
                customer.buy(&run.prepare(customer).await?, amount, refund_to, choice).await?;
            if exchange.is_none()
                && !report.stage.is_decided()
                && customer.was_last_swap_off(report.exchange)?
            {
                error_line(format_args!(
                    "Your last swap with this exchange was not made. If you paid for it, choose another with --exchange."
                ));
            }
            run.follow(customer, report, output).await
        }
        Command::Sell { amount, every, token, min_price, to, exchange, run } => {
            let sale = Sale { token, min_price, to, exchange };
            let id = run.prepare(customer).await?;
            if let Some(amount) = amount {
                let report = match run.id {
                    Some(_) => customer.sell(&id, amount, sale).await?,
                    None => sell_once(customer, amount, sale).await?,
                };
                return run.follow(customer, report, output).await;
            }
            let others = customer
                .set_standing_order(
                    every.map(|every| StandingOrder { every, to: Destination::Sale(sale) }),
                )
                .await?;
            others.iter().map(describe_other_sale).for_each(error_line);
            show_standing_order(customer, output)
        }
        Command::Swaps { node, secret } => {
            node.give_to(customer).await?;
            if let Some(secret) = secret {
                customer.unlock(secret).await?;
            }
            if let Err(error) = customer.advance().await {
                error_line(format_args!("This may not be up to date: {error}."));
            }
            let swaps = customer.swaps()?;
            output.show(
                &swaps,
                paragraphs(swaps.iter().map(describe_swap), "This wallet has made no swaps."),
            )
        }
        Command::PassOn { to, every, stop } => {
            recipient::check(to.as_slice(), uplink, output).await?;
            if stop {
                customer.stop_standing_order().await?;
            } else if to.is_some() {
                let order =
                    to.map(|to| StandingOrder { every, to: Destination::Account(to.account) });
                customer.set_standing_order(order).await?;
            }
            show_standing_order(customer, output)
        }
        Command::ChainKey => {
            let key = ChainKey::of(key);
            output.show(
                &json!({ "address": key.address(), "private_key": key.export() }),
                key.export(),
            )
        }
    }
}

impl Node {
    async fn give_to(&self, customer: &Customer) -> anyhow::Result<()> {
        if let Some(url) = &self.rpc {
            customer.use_node(url).await?;
        }
        Ok(())
    }
}

impl Run {
    /// Returns the swap's id.
    async fn prepare(&self, customer: &Customer) -> anyhow::Result<String> {
        self.node.give_to(customer).await?;
        Ok(self.id.clone().unwrap_or_else(Customer::new_id))
    }

    /// Shows each stage of a swap until it is made or called off.
    async fn follow(
        &self,
        customer: &Customer,
        mut report: Report,
        output: Output,
    ) -> anyhow::Result<()> {
        const GOES_ON: &str =
            "this key's client or relay sees it through, and so does `tollgate wallet swaps`";
        let mut stop = pin!(process::stop_signal()?);
        let mut trouble = None;
        output.show(&report, describe_swap(&report))?;
        while !self.no_wait && !report.stage.is_decided() {
            let round = async {
                sleep(Customer::POLL).await;
                customer.advance().await.err().map(|error| error.to_string())
            };
            let new_trouble = tokio::select! {
                new_trouble = round => new_trouble,
                () = &mut stop => bail!("the swap is not finished; {GOES_ON}"),
            };
            if let Some(new) = new_trouble.filter(|new| trouble.as_ref() != Some(new)) {
                error_line(format_args!("Held up: {}.", trouble.insert(new)));
            }
            let new = customer.swap(report.id)?.context("the swap's file is gone")?;
            if new.stage != report.stage {
                output.show(&new, describe_stage(&new))?;
            }
            report = new;
        }
        if report.stage == Stage::Unknown {
            bail!("it is not known whether the swap was made; {GOES_ON}");
        }
        if report.stage.is_decided() && report.stage != Stage::Done {
            bail!("the swap was not made; if anything is still to come back, {GOES_ON}");
        }
        Ok(())
    }
}

/// A command with no id may be one that was cut short, run again or corrected.
async fn sell_once(customer: &Customer, amount: Amount, sale: Sale) -> anyhow::Result<Report> {
    let others = customer.correct_address(amount, sale).await?;
    others.iter().map(describe_other_sale).for_each(error_line);
    let earlier = customer.swaps()?;
    let report = customer.sell_once(amount, sale).await?;
    if earlier.iter().any(|swap| swap.id == report.id) {
        error_line(format_args!(
            "Going on with the sale of {amount} that was begun earlier. To make another, add --id."
        ));
    }
    Ok(report)
}

/// What has become of a sale to another address than the one just given, in English.
pub fn describe_other_sale(report: &Report) -> String {
    let Report { credit, address, stage, deadline_ms, .. } = report;
    if !matches!(stage, Stage::Returning | Stage::Cancelled) {
        let how = match report.correction {
            Some(Correction::SellAgain) => format!(
                "sell exactly {} GB to the right one, with “Sell now” or `tollgate wallet sell`",
                credit.0 as f64 / 1e9
            ),
            Some(Correction::ChangeStandingOrder) => {
                "change the standing order's, with “Sell whenever there is this \
                much” or `tollgate wallet sell --every`"
                    .into()
            }
            None => {
                return format!(
                    "The earlier sale of {credit} cannot be called off, and still pays {address}."
                );
            }
        };
        return format!(
            "The earlier sale of {credit} still pays {address}. If that address is wrong, call it off at once: {how}."
        );
    }
    format!(
        "The earlier sale of {credit}, to {address}, is called off. If it has locked its credit, that comes back a day after {}.",
        deadline_ms.utc()
    )
}

fn show_standing_order(customer: &Customer, output: Output) -> anyhow::Result<()> {
    let order = customer.standing_order()?;
    if !customer.has_found_relay() {
        error_line(
            "No relay has looked beside this key yet. To be sure of its order, run this in the relay's folder.",
        );
    }
    output.show(&json!({ "standing_order": order }), describe_standing_order(order))
}

/// What becomes of a relay's earnings, in English.
pub fn describe_standing_order(order: Option<StandingOrder>) -> String {
    let Some(StandingOrder { every, to }) = order else {
        return "Earnings stay in the relay's account.".into();
    };
    let fate = match to {
        Destination::Account(to) => format!("sends them to {}", to.to_bech32m()),
        Destination::Sale(Sale { token, min_price, to, .. }) => {
            format!("sells them for at least {min_price} of token {token} a GB, paid to {to}")
        }
    };
    format!("Whenever its earnings reach {every}, the running relay {fate}.")
}

fn describe_offer(quote: &Quote) -> String {
    let Quote { name, chain, token, symbol, least, most, credit, budget, .. } = quote;
    let mut lines = vec![format!("{name}  {}", quote.exchange.to_bech32m())];
    lines.extend(
        quote.sells_at.map(|price| format!("  sells at {price} {symbol} a GB, and has {credit}")),
    );
    lines.extend(
        quote
            .buys_at
            .map(|price| format!("  buys at {price} {symbol} a GB, with {budget} {symbol}")),
    );
    lines.push(format!("  from {least} to {most} at a time, for token {token} on chain {chain}"));
    lines.join("\n")
}

fn describe_swap(report: &Report) -> String {
    let Report { id, credit, tokens, symbol, .. } = report;
    let what = if report.side == Side::Buy { "Purchase" } else { "Sale" };
    format!("{what} {id:.8}: {credit} for {tokens} {symbol}.\n{}", describe_stage(report))
}

/// How far a customer's swap has come, in English.
pub fn describe_stage(report: &Report) -> String {
    let Report { tokens, symbol, token, chain, vault, .. } = report;
    let text = match (report.side, report.stage) {
        (Side::Buy, Stage::AwaitingPayment) => format!(
            "Before {}, send {tokens} {symbol} (token {token}, chain {chain}) to\n  {vault}\n\
             Send it only once. It shows here when the chain has made it final.",
            report.pay_by_ms.utc()
        ),
        (Side::Sell, Stage::AwaitingPayment) => {
            "The credit is locked. Waiting for the exchange to pay.".into()
        }
        (Side::Buy, Stage::AwaitingLock) => format!(
            "Do not pay now: either you have paid, or the time or the exchange's offer has run out. If you have paid, \
             keep Tollgate running. The exchange takes it before {}, or else it goes back after {}.",
            report.reveal_by_ms.utc(),
            report.deadline_ms.utc()
        ),
        (_, Stage::Unknown) => format!(
            "This wallet cannot tell how it ended. If the credit is not in your account, look at {vault} in a block \
             explorer. If the seller has claimed the tokens, give that event's data to `tollgate wallet swaps --secret`, \
             within a day after {}. If not, they go back to you.",
            report.deadline_ms.utc()
        ),
        (Side::Sell, Stage::AwaitingLock) => "Locking the credit.".into(),
        (_, Stage::Settling) => {
            "Both sides have paid in. Waiting for the chain to make that final.".into()
        }
        (Side::Buy, Stage::Done) => format!(
            "Done. The credit is in your account.\nAny more that was sent to {vault} goes back. \
             If it stays there, `tollgate --json wallet swaps` has its refund."
        ),
        (Side::Sell, Stage::Done) => "Done. The tokens are at your address.".into(),
        (Side::Buy, Stage::Returning | Stage::Cancelled) => {
            format!("Called off. Whatever you sent goes back after {}.", report.deadline_ms.utc())
        }
        (Side::Sell, Stage::Returning) => {
            format!("Called off. The credit comes back a day after {}.", report.deadline_ms.utc())
        }
        (Side::Sell, Stage::Cancelled) => "Called off. The credit is in your account.".into(),
        (_, Stage::Forfeited) => {
            "The other side kept both halves, since nobody claimed yours in time.".into()
        }
    };
    let Some(refund) = report.refund.as_ref().filter(|_| report.stage != Stage::Done) else {
        return text;
    };
    format!(
        "{text}\nIf it stays at {vault}, have any wallet send a transaction to {} with this data:\n  {}",
        refund.to, refund.data
    )
}

fn paragraphs(all: impl Iterator<Item = String>, if_none: &str) -> String {
    all.reduce(|text, next| text + "\n\n" + &next).unwrap_or(if_none.into())
}
