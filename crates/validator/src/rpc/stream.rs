//! A socket whose reads take turns.
//!
//! The runtime schedules tasks, so a holder would get a share of its threads for each connection. But
//! handshakes, frames and parsing all follow from bytes read, so limiting the reads limits them too.

use super::connection::Connection;
use std::io::{self, ErrorKind::WouldBlock, IoSlice};
use std::task::{Context, Poll, ready};
use std::{pin::Pin, sync::Arc};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::task::AbortOnDropHandle;

pub(super) struct FairStream {
    connection: Arc<Connection>,
    /// A separate task, because the reader may stop polling while it holds a position of the queue.
    turn: Option<AbortOnDropHandle<()>>,
}

impl FairStream {
    pub fn new(connection: Arc<Connection>) -> Self {
        Self { connection, turn: None }
    }
}

impl AsyncRead for FairStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { connection, turn } = self.get_mut();
        loop {
            ready!(connection.socket.poll_read_ready(context))?;
            let start_turn = || AbortOnDropHandle::new(tokio::spawn(connection.wait_for_turn()));
            ready!(Pin::new(turn.get_or_insert_with(start_turn)).poll(context))?;
            *turn = None;
            match connection.socket.try_read_buf(buffer) {
                Err(error) if error.kind() == WouldBlock => {}
                result => return Poll::Ready(result.map(|_| connection.record_progress())),
            }
        }
    }
}

impl AsyncWrite for FairStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            if self.connection.socket.poll_write_ready(context)?.is_pending() {
                // Linux reports readiness only once a third of the buffer is free, which can be over a
                // megabyte. The write timeout polls first, and must see a slow client's progress.
                return match rustix::io::writev(&self.connection.socket, slices) {
                    Err(rustix::io::Errno::AGAIN) => Poll::Pending,
                    result => Poll::Ready(Ok(result?)),
                };
            }
            match self.connection.socket.try_write_vectored(slices) {
                Err(error) if error.kind() == WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = rustix::net::shutdown(&self.connection.socket, rustix::net::Shutdown::Write);
        Poll::Ready(Ok(result?))
    }
}
