//! Stream sockets in memory, with random latency and partitions.

use super::{HostContext, Simulation};
use bytes::BytesMut;
use commonware_runtime::{Error, IoBuf, IoBufs, Listener, Network, Resolver, Sink, Stream};
use parking_lot::Mutex;
use std::sync::Arc;
use std::{net::IpAddr, net::SocketAddr, ops::Range, time::Duration};
use tokio::sync::mpsc;

const ONE_WAY_LATENCY_MS: Range<u64> = 5..50;
/// A longer write arrives in parts, so the first message of a batch does not wait for the last.
const MAX_SEGMENT_BYTES: usize = 256 << 10;

/// A host's connection to the network.
pub(super) struct Interface {
    pub partition_mask: u32,
    pub upload_bits_per_s: u64,
    pub drops_inbound_connections: bool,
    /// The writes to all sockets so far.
    pub write_count: u64,
    /// When the last queued byte leaves.
    idle_time: Duration,
}

impl Default for Interface {
    fn default() -> Self {
        Self {
            partition_mask: u32::MAX,
            upload_bits_per_s: u64::MAX,
            drops_inbound_connections: false,
            write_count: 0,
            idle_time: Duration::ZERO,
        }
    }
}

/// The sending and the receiving end of one direction of a connection.
struct Link([Arc<Mutex<Interface>>; 2]);

impl Link {
    fn is_up(&self) -> bool {
        let [sender_mask, receiver_mask] = self.0.each_ref().map(|end| end.lock().partition_mask);
        sender_mask & receiver_mask != 0
    }
}

/// A listening socket. Several hosts may bind one address, as twins do; a connection then goes to
/// a random one that the dialer can reach.
#[derive(Clone)]
pub(super) struct Binding {
    address: SocketAddr,
    interface: Arc<Mutex<Interface>>,
    backlog: mpsc::UnboundedSender<(SocketWriter, SocketReader)>,
}

pub struct SocketListener {
    address: SocketAddr,
    backlog: mpsc::UnboundedReceiver<(SocketWriter, SocketReader)>,
}

/// Bytes in flight, with the time of their arrival.
type Segment = (Duration, IoBuf);

pub struct SocketWriter {
    simulation: Simulation,
    interface: Arc<Mutex<Interface>>,
    segments: mpsc::UnboundedSender<Segment>,
}

pub struct SocketReader {
    simulation: Simulation,
    link: Link,
    segments: mpsc::UnboundedReceiver<Segment>,
    buffer: BytesMut,
}

fn create_pipe(simulation: &Simulation, link: Link) -> (SocketWriter, SocketReader) {
    let (sender, segments) = mpsc::unbounded_channel();
    let (simulation, interface) = (simulation.clone(), link.0[0].clone());
    let writer = SocketWriter { simulation: simulation.clone(), interface, segments: sender };
    (writer, SocketReader { simulation, link, segments, buffer: BytesMut::new() })
}

impl Network for HostContext {
    type Listener = SocketListener;

    async fn bind(&self, address: SocketAddr) -> Result<SocketListener, Error> {
        let (sender, backlog) = mpsc::unbounded_channel();
        let interface = self.interceptor.interface.clone();
        let mut listeners = self.interceptor.simulation.0.listeners.lock();
        listeners.retain(|binding| !binding.backlog.is_closed());
        listeners.push(Binding { address, interface, backlog: sender });
        Ok(SocketListener { address, backlog })
    }

    async fn dial(&self, address: SocketAddr) -> Result<(SocketWriter, SocketReader), Error> {
        let simulation = &self.interceptor.simulation;
        let interface = &self.interceptor.interface;
        let (binding, link) = (simulation.0.listeners.lock().iter())
            .filter(|binding| binding.address == address)
            .map(|binding| (binding.clone(), Link([interface.clone(), binding.interface.clone()])))
            .filter(|(_, link)| link.is_up())
            .min_by_key(|_| simulation.sample_range(0..u64::MAX))
            .ok_or(Error::ConnectionFailed)?;
        if binding.interface.lock().drops_inbound_connections {
            return std::future::pending().await;
        }
        let (local_writer, remote_reader) = create_pipe(simulation, link);
        let (remote_writer, local_reader) =
            create_pipe(simulation, Link([binding.interface.clone(), interface.clone()]));
        binding
            .backlog
            .send((remote_writer, remote_reader))
            .map_err(|_| Error::ConnectionFailed)?;
        Ok((local_writer, local_reader))
    }
}

impl Resolver for HostContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Err(Error::ResolveFailed(host.into()))
    }
}

impl Listener for SocketListener {
    type Sink = SocketWriter;
    type Stream = SocketReader;

    async fn accept(&mut self) -> Result<(SocketAddr, SocketWriter, SocketReader), Error> {
        let (writer, reader) = self.backlog.recv().await.ok_or(Error::Closed)?;
        Ok((([127, 0, 0, 1], 0).into(), writer, reader))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl Sink for SocketWriter {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let latency = Duration::from_millis(self.simulation.sample_range(ONE_WAY_LATENCY_MS));
        let (bytes, mut interface) = (buffers.into().coalesce(), self.interface.lock());
        interface.write_count += 1;
        for offset in (0..bytes.len()).step_by(MAX_SEGMENT_BYTES) {
            let bytes = bytes.slice(offset..bytes.len().min(offset + MAX_SEGMENT_BYTES));
            let upload_ns = bytes.len() as u64 * 8_000_000_000 / interface.upload_bits_per_s;
            let start_time = interface.idle_time.max(self.simulation.get_elapsed_time());
            interface.idle_time = start_time + Duration::from_nanos(upload_ns);
            let segment = (interface.idle_time + latency, bytes);
            self.segments.send(segment).map_err(|_| Error::SendFailed)?;
        }
        Ok(())
    }
}

impl Stream for SocketReader {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        while self.buffer.len() < length {
            let (arrival_time, bytes) = self.segments.recv().await.ok_or(Error::RecvFailed)?;
            let simulation = &self.simulation;
            simulation.sleep(arrival_time.saturating_sub(simulation.get_elapsed_time())).await;
            if !self.link.is_up() {
                return Err(Error::RecvFailed);
            }
            self.buffer.extend_from_slice(bytes.as_ref());
        }
        Ok(self.buffer.split_to(length).freeze().into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        &self.buffer[..max_length.min(self.buffer.len())]
    }
}
