//! Loopback ports that stay free while a node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::Context;

/// Hands out ports from blocks that it has reserved.
///
/// Asking the system for any free port would give one that it also lends to outgoing connections,
/// and a restarted node could find it taken. So these lie below that range. Holding the first port
/// of a block keeps other devnets out of the rest.
#[derive(Default)]
pub struct Ports {
    reservations: Vec<TcpListener>,
    unused: std::ops::Range<u16>,
}

impl Ports {
    const BLOCK: u16 = 64;
    const RANGE: std::ops::Range<u16> = 20_000..32_000;

    pub fn next(&mut self) -> anyhow::Result<SocketAddr> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        loop {
            if let Some(free) = self.unused.find_map(bind) {
                return Ok(free.local_addr()?);
            }
            let mut blocks = Self::RANGE.step_by(Self::BLOCK.into());
            let reservation = blocks.find_map(bind).context("there are no free loopback ports")?;
            let first = reservation.local_addr()?.port();
            self.unused = first + 1..first + Self::BLOCK;
            self.reservations.push(reservation);
        }
    }
}
