//! Reaches what is on the bypass list, with no relay.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::stream;
use tokio::sync::mpsc;
use tollgate_client::{Recipient, direct};
use tollgate_runtime::net::TcpStream;

use crate::dns::Resolvers;
use crate::tun::MTU;

/// A destination that is reached directly.
pub(crate) enum Direct {
    Address(SocketAddr),
    /// The system's own lookup would come back to this interface.
    Name {
        name: String,
        port: u16,
        resolvers: Arc<Resolvers>,
    },
}

impl Direct {
    pub async fn connect(&self) -> io::Result<TcpStream> {
        direct::connect(self.addresses().await?).await
    }

    /// Carries one flow until its recipient has gone, or its sender is dropped.
    pub async fn carry(
        self,
        mut sent: mpsc::Receiver<Vec<u8>>,
        recipient: &Recipient,
        deliver: impl Fn(&[u8]),
    ) -> io::Result<()> {
        let sent = stream::poll_fn(|cx| sent.poll_recv(cx));
        direct::carry_flow(self.addresses().await?, sent, MTU, recipient, deliver).await
    }

    async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        match self {
            Self::Address(address) => Ok(vec![*address]),
            Self::Name { name, port, resolvers } => {
                let found = resolvers.look_up(name).await?;
                Ok(found.into_iter().map(|address| SocketAddr::new(address, *port)).collect())
            }
        }
    }
}
