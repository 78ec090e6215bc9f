//! Separates the faults of this validator's disk, which stop it, from errors that others can cause.

use gerdt_store::is_resource_shortage;
use std::{convert::Infallible, time::Duration};

const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) fn is_transient(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(is_resource_shortage)
}

/// Starts a loop again after each transient error, and returns the first other error.
pub(super) async fn run_until_fault<F>(start_loop: impl Fn() -> F) -> anyhow::Error
where
    F: Future<Output = anyhow::Result<Infallible>>,
{
    loop {
        let Err(error) = start_loop().await;
        if !is_transient(&error) {
            return error;
        }
        tracing::warn!("a task of the result storage failed; retrying: {error:#}");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::io::Errno;
    use std::{cell::RefCell, io};

    #[tokio::test(start_paused = true)]
    async fn only_a_disk_fault_ends_a_loop() {
        let codes = RefCell::new([Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::IO].into_iter());
        let start_loop = async || Err(io::Error::from(codes.borrow_mut().next().unwrap()).into());
        let error = run_until_fault(start_loop).await;
        assert_eq!(Errno::from_io_error(error.downcast_ref().unwrap()), Some(Errno::IO));
    }
}
