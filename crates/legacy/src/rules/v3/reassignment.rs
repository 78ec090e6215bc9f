//! Version 3 leases a job again while its verifier's upload is pending, and suspends the watcher.

use crate::rules::ledger::{Ledger, Result, get_key_range};
use crate::rules::scheduler::Pool;
use crate::rules::schema::{JobStates, ReassignmentTimers, ResultSweepCursor};
use crate::types::storage::{EncodingNumber, ResultEncoding, Uploader};
use crate::types::tables::{Encodings, JobSpecs, Table};
use crate::types::{JobId, KeyRange, StateRead, TableRow};

/// The timers that fire in one block, and the jobs that the sweep visits in one block.
const JOB_BUDGET: usize = 256;

fn list_uploaders(encodings: Vec<TableRow<Encodings>>) -> Vec<Uploader> {
    encodings.into_iter().flat_map(|row| row.1.uploaders).collect()
}

impl Ledger<'_> {
    /// Schedules the next reassignment of a delayed encoding: at 2, 4, 8, ... times the age of its
    /// fallback deadline. The heights are fixed, so repeated calls write the same timer. The last
    /// one is the end of its retention, which its own timer exceeds if `verification_blocks` is
    /// longer.
    pub fn schedule_reassignment(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        if encoding.stored_height.is_some() {
            return Ok(());
        }
        let spec = self.get_existing_row::<JobSpecs>(&encoding.job)?;
        let unit_blocks = self.compute_fallback_blocks(self.genesis.compute_job_run_blocks(&spec));
        let unit_count = (self.height - encoding.created_height) / unit_blocks + 1;
        let age_blocks = unit_blocks * unit_count.next_power_of_two().max(2);
        let height = encoding.created_height + age_blocks.min(self.rules.result_retention_blocks);
        self.put_row::<ReassignmentTimers>(&(height, number), &());
        Ok(())
    }

    pub fn fire_reassignment_timers(&mut self) -> Result<()> {
        let range = get_key_range::<ReassignmentTimers>(&(), &self.height);
        for row in self.state.scan_bytes(&range, JOB_BUDGET)? {
            let ((height, number), ()) = ReassignmentTimers::decode_row(&row)?;
            self.delete_row::<ReassignmentTimers>(&(height, number));
            let Some(encoding) = self.get_row::<Encodings>(&number)? else { continue };
            if self.height > encoding.created_height + self.rules.result_retention_blocks {
                self.delete_encoding(number, &encoding)?;
            } else {
                self.reassign_uploads(number, &encoding)?;
                self.schedule_reassignment(number, &encoding)?;
            }
        }
        Ok(())
    }

    /// Leases the job again to each verifier whose upload of `encoding` is pending, because the
    /// watcher that has the task may be gone. That watcher is suspended, so another gets the lease.
    pub fn reassign_uploads(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        if encoding.stored_height.is_some() {
            return Ok(());
        }
        let mut other_encodings = self.list_encodings(encoding.job)?;
        other_encodings.retain(|row| row.0 != number);
        let pools = self.queue_result_runs(encoding.job, &list_uploaders(other_encodings))?;
        for uploader in &encoding.uploaders {
            if pools.contains(&Pool::Watchers(uploader.account)) {
                self.update_worker(uploader.worker, |worker| worker.is_suspended = true)?;
            }
        }
        Ok(())
    }

    /// Returns the jobs that the sweep visits in this block, and advances its cursor.
    pub(super) fn take_swept_jobs(&mut self) -> Result<Vec<JobId>> {
        let Some(first_id) = self.get_row::<ResultSweepCursor>(&())? else { return Ok(Vec::new()) };
        let range = KeyRange {
            start: JobStates::encode_key(&first_id),
            ..JobStates::get_prefix_range(&())
        };
        let mut ids = Vec::new();
        for row in self.state.scan_bytes(&range, JOB_BUDGET + 1)? {
            ids.push(JobStates::decode_row(&row)?.0);
        }
        self.set_row::<ResultSweepCursor>(&(), ids.get(JOB_BUDGET));
        ids.truncate(JOB_BUDGET);
        Ok(ids)
    }

    /// Applies R8 to the next jobs that earlier rules have left, until it has visited every job
    /// that is not pruned. Release 0.3.0 starts this sweep when it activates version 3.
    pub fn continue_result_sweep(&mut self) -> Result<()> {
        for id in self.take_swept_jobs()? {
            let encodings = self.list_encodings(id)?;
            for (number, encoding) in &encodings {
                self.schedule_reassignment(*number, encoding)?;
            }
            self.queue_result_runs(id, &list_uploaders(encodings))?;
        }
        Ok(())
    }
}
