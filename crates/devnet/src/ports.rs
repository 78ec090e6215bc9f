//! Listen ports for devnet validators.

use anyhow::{Context, Result};
use std::{
    io,
    net::{Ipv4Addr, UdpSocket},
    ops::Range,
};
use tokio::net::TcpSocket;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..16_000;

/// Allocates free TCP ports. It holds the UDP port of each number, which keeps concurrently
/// starting devnets from choosing a port that no node listens on yet.
#[derive(Default)]
pub struct PortAllocator {
    reservations: Vec<UdpSocket>,
}

impl PortAllocator {
    /// Returns a port that stays reserved until this allocator is dropped.
    pub fn allocate_port(&mut self) -> Result<u16> {
        let first_port = rand::random_range(PORT_RANGE);
        let (port, reservation) = (first_port..PORT_RANGE.end)
            .chain(PORT_RANGE.start..first_port)
            .find_map(|port| {
                let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
                probe_port(port).ok().map(|_| (port, reservation))
            })
            .with_context(|| format!("no free port in {PORT_RANGE:?}"))?;
        self.reservations.push(reservation);
        Ok(port)
    }
}

/// Fails if a socket listens on `port`. The probe must not listen itself: a process that another
/// thread spawns holds a copy of it until `exec`, and that copy would fail a node's `bind`.
fn probe_port(port: u16) -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_detects_a_listener_and_does_not_block_one() {
        let mut allocator = PortAllocator::default();
        let port = allocator.allocate_port().unwrap();
        let _probe = probe_port(port).unwrap();
        let _listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        assert!(probe_port(port).is_err());
    }
}
