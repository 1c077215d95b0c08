//! A throwaway proxy for measuring `tollgate-mux`. It has no ledger, no disguise and no defences.

mod client;
mod driver;
mod net;
mod relay;

use std::net::{IpAddr, SocketAddr};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
pub struct Options {
    role: String,
    #[arg(long)]
    listen: Option<SocketAddr>,
    #[arg(long)]
    cert: String,
    #[arg(long)]
    key: Option<String>,
    #[arg(long)]
    secret: String,
    #[arg(long, default_value_t = 100.0)]
    mbps: f64,
    #[arg(long)]
    is_exit: bool,
    #[arg(long)]
    socks: Option<SocketAddr>,
    #[arg(long)]
    api: Option<SocketAddr>,
    #[arg(long)]
    source: Option<IpAddr>,
    #[arg(long)]
    first_hop: Vec<SocketAddr>,
    #[arg(long)]
    exit: Vec<SocketAddr>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::io::Result<()> {
    let options = Options::parse();
    if options.role == "relay" { relay::run(options).await } else { client::run(options).await }
}
