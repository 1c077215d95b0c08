//! Embeds a client, and fetches a page through it with no local proxy.
//!
//!     cargo run --release -p tollgate-client --example embed -- FOLDER INVITATION example.org 80

use std::error::Error;
use std::path::Path;

use tokio::io::AsyncWriteExt;
use tollgate_client::{Client, Config};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, invitation, host, port] = &arguments[..] else {
        return Err("usage: embed FOLDER INVITATION HOST PORT".into());
    };

    // The folder keeps the wallet, so the invitation's credit is still there next time.
    let config = Config { invite: Some(invitation.parse()?), ..Config::default() };
    let client = Client::start(config.within(Path::new(folder))).await?;

    let mut connection = client.connect(host, port.parse()?).await?;
    connection.write_all(format!("GET / HTTP/1.0\r\nHost: {host}\r\n\r\n").as_bytes()).await?;
    tokio::io::copy(&mut connection, &mut tokio::io::stdout()).await?;
    drop(connection);

    // This signs for the last bytes.
    client.stop().await?;
    eprintln!("{} of credit is left", client.wallet().balance().total());
    Ok(())
}
