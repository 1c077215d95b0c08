//! Something to download, so that a devnet can be tried with no internet.

use std::net::SocketAddr;

use axum::Router;
use axum::routing::get;

/// Serves a file from now on, and returns its URL.
pub fn serve(address: SocketAddr) -> anyhow::Result<String> {
    let routes = Router::new().route("/20MB", get(async || vec![0u8; 20_000_000]));
    tokio::spawn(axum::serve(tollgate_web::listen(address)?.into_tokio()?, routes).into_future());
    Ok(format!("http://{address}/20MB"))
}
