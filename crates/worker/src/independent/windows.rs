//! Lists the claimed jobs whose windows close soon, from the ledger's timers.
//!
//! An owner can make its batches, jobs and inputs as numerous as it likes. This read grows with none
//! of them, but only with the claims that stand, each of which locks a bond.

use std::collections::BTreeSet;

use gerdt_client::{Client, ClientError, decode_rows};
use gerdt_types::{BatchNumber, Height, JobId, KeyRange, define_tables, tables::Table};

/// The ledger's queues for the windows of unchallenged and of challenged jobs.
const WINDOW_QUEUES: [u8; 2] = [2, 3];
/// A job is listed from one base window before its extension would be due.
const HORIZON_WINDOW_COUNT: u64 = 2;
const PAGE_JOB_COUNT: u32 = 1024;

define_tables! {
    /// The rows of the ledger's `Timers` in [`WINDOW_QUEUES`]: a bitmap of job indexes by queue,
    /// deadline, batch, event and page. The table has rows from protocol version 4 on.
    WindowTimers = 150: ((u8, Height, BatchNumber, u8), u32) => [u8; PAGE_JOB_COUNT as usize / 8];
}

/// Returns those jobs of all owners.
pub(super) async fn fetch_closing_jobs(client: &Client) -> Result<BTreeSet<JobId>, ClientError> {
    let base_window_blocks = client.get_genesis().parameters.base_window_blocks;
    let end_height = client.get_height() + HORIZON_WINDOW_COUNT * base_window_blocks;
    let ranges = WINDOW_QUEUES.map(|queue| KeyRange {
        start: WindowTimers::get_prefix_range(&queue).start,
        ..WindowTimers::get_prefix_range(&(queue, end_height))
    });
    let rows =
        decode_rows::<WindowTimers>(&client.read_ranges(ranges.into()).await?.value.concat())?;
    let ids = rows.into_iter().flat_map(|(((_, _, batch, _), page_index), bitmap)| {
        (0..PAGE_JOB_COUNT)
            .filter(move |bit| bitmap[*bit as usize / 8] >> (bit % 8) & 1 == 1)
            .map(move |bit| JobId { batch, index: page_index * PAGE_JOB_COUNT + bit })
    });
    Ok(ids.collect())
}
