//! Listen ports for devnet validators.

use anyhow::{Context, Result};
use std::{
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..16_000;

/// Allocates free TCP ports. It holds the UDP port of each number, which keeps concurrently
/// starting devnets from choosing a port that no node listens on yet.
#[derive(Default)]
pub(super) struct PortAllocator {
    reservations: Vec<UdpSocket>,
}

impl PortAllocator {
    pub(super) fn allocate_port(&mut self) -> Result<u16> {
        let first_port = rand::random_range(PORT_RANGE);
        let (port, reservation) = (first_port..PORT_RANGE.end)
            .chain(PORT_RANGE.start..first_port)
            .find_map(|port| {
                let reservation = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
                TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok().map(|_| (port, reservation))
            })
            .with_context(|| format!("no free port in {PORT_RANGE:?}"))?;
        self.reservations.push(reservation);
        Ok(port)
    }
}
