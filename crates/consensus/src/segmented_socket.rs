//! Sockets whose timeout limits a lack of progress.
//!
//! The library's timeout covers a whole call, which can be a batch of eight blocks. Here each call
//! is split into segments that have a timeout of their own.

use commonware_runtime::{Error, IoBufs, Listener, Sink, Stream};
use std::{io, net::SocketAddr};

/// A connection needs 18 kbit/s, so 50 busy ones can share 1 Mbit/s.
const SEGMENT_BYTES: usize = 32 << 10;

/// A listener, or one direction of a connection.
pub struct Segmented<T>(pub(crate) T);

impl<L: Listener> Listener for Segmented<L> {
    type Sink = Segmented<L::Sink>;
    type Stream = Segmented<L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (address, sink, stream) = self.0.accept().await?;
        Ok((address, Segmented(sink), Segmented(stream)))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}

impl<S: Sink> Sink for Segmented<S> {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let mut buffers = buffers.into();
        while buffers.len() > SEGMENT_BYTES {
            self.0.send(buffers.split_to(SEGMENT_BYTES)).await?;
        }
        self.0.send(buffers).await
    }
}

impl<S: Stream> Stream for Segmented<S> {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        let mut buffers = self.0.recv(length.min(SEGMENT_BYTES)).await?;
        while let remaining_bytes @ 1.. = length - buffers.len() {
            buffers.append(self.0.recv(remaining_bytes.min(SEGMENT_BYTES)).await?.coalesce());
        }
        Ok(buffers)
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        self.0.peek(max_length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::SOCKET_TIMEOUT;
    use bytes::BytesMut;

    /// A loopback link of 20 kbit/s with the library's timeout for each call.
    struct SlowLink(BytesMut);

    fn check_transfer_time(size_bytes: usize) -> Result<(), Error> {
        let is_in_time = size_bytes as u64 * 8 <= 20_000 * SOCKET_TIMEOUT.as_secs();
        is_in_time.then_some(()).ok_or(Error::Timeout)
    }

    impl Sink for SlowLink {
        async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
            let bytes = buffers.into().coalesce();
            check_transfer_time(bytes.len()).map(|()| self.0.extend_from_slice(bytes.as_ref()))
        }
    }

    impl Stream for SlowLink {
        async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
            check_transfer_time(length).map(|()| self.0.split_to(length).freeze().into())
        }

        fn peek(&self, _max_length: usize) -> &[u8] {
            &[]
        }
    }

    #[tokio::test]
    async fn a_transfer_that_outlasts_the_timeout_arrives_whole() {
        for size_bytes in [1, SEGMENT_BYTES, (8 << 20) + 1] {
            let expected = Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
            let mut socket = Segmented(SlowLink(BytesMut::new()));
            socket.send(expected.clone()).await.unwrap();
            assert!(socket.recv(size_bytes).await.unwrap().coalesce().as_ref() == &expected[..]);
        }
    }
}
