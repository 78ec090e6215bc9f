//! Sets of one batch's jobs, stored as bitmaps.
//!
//! A block queues, leases and claims jobs with nearby indexes, so it rewrites a few bitmaps instead
//! of a row per job (journal/job-cost.md).

use crate::ledger::{Ledger, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::JobId;
use gerdt_types::tables::{KeyPart, Table};

/// The job indexes that one row covers.
pub const PAGE_JOB_COUNT: u32 = 1024;

/// A job's index divided by [`PAGE_JOB_COUNT`].
pub type PageIndex = u32;

/// The members of a set within one page of job indexes. An empty one has no row.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct JobBitmap([u8; PAGE_JOB_COUNT as usize / 8]);

/// A table with one set for each key of type `K`.
pub trait JobSetTable<K>: Table<Key = (K, PageIndex), Value = JobBitmap> {}

impl<K, T: Table<Key = (K, PageIndex), Value = JobBitmap>> JobSetTable<K> for T {}

pub fn is_same_page(left: JobId, right: JobId) -> bool {
    (left.batch, left.index / PAGE_JOB_COUNT) == (right.batch, right.index / PAGE_JOB_COUNT)
}

/// Returns the byte offset and the mask of `job_index` in its page.
fn locate_bit(job_index: u32) -> (usize, u8) {
    ((job_index % PAGE_JOB_COUNT / 8) as usize, 1 << (job_index % 8))
}

impl JobBitmap {
    const EMPTY: Self = Self([0; _]);

    /// Returns the job indexes of the page `page_index` in ascending order.
    pub fn list_indexes(&self, page_index: PageIndex) -> impl Iterator<Item = u32> + use<> {
        let bytes = (page_index * PAGE_JOB_COUNT..).step_by(8).zip(self.0);
        bytes.filter(|(_, byte)| *byte != 0).flat_map(|(start, byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| start + bit)
        })
    }
}

impl Ledger<'_> {
    pub fn is_set_member<T: JobSetTable<K>, K: KeyPart>(
        &self,
        key: K,
        job_index: u32,
    ) -> Result<bool> {
        let (offset, mask) = locate_bit(job_index);
        let bytes = self.read_row::<T>(&(key, job_index / PAGE_JOB_COUNT))?;
        Ok(bytes.is_some_and(|bytes| bytes[offset] & mask != 0))
    }

    /// Adds `job_index` to the set `key`, or removes it.
    pub fn set_membership<T: JobSetTable<K>, K: KeyPart>(
        &mut self,
        key: K,
        job_index: u32,
        is_member: bool,
    ) -> Result<()> {
        let (key, (offset, mask)) = ((key, job_index / PAGE_JOB_COUNT), locate_bit(job_index));
        // Unless the bitmap may become empty, a block's later changes need no copy of it.
        if let Some(bytes) = self.find_written_row::<T>(&key)
            && (is_member || bytes[offset] & !mask != 0)
        {
            bytes[offset] = if is_member { bytes[offset] | mask } else { bytes[offset] & !mask };
            return Ok(());
        }
        let mut bitmap = self.get_row::<T>(&key)?.unwrap_or(JobBitmap::EMPTY);
        if (bitmap.0[offset] & mask != 0) != is_member {
            bitmap.0[offset] ^= mask;
            self.set_row::<T>(&key, Some(&bitmap).filter(|bitmap| **bitmap != JobBitmap::EMPTY));
        }
        Ok(())
    }
}
