//! The activation of a version that has the live rows (U2), and the grace period after it (U6).

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use crate::packed::Packed;
use crate::scheduler::LeaseStage;
use crate::schema::{GraceCursor, JobStates, ProgramCursor};
use crate::stage::{Stage, StageEvent};
use crate::version::ProtocolVersion;
use gerdt_types::limits::MAX_EXTENSION_COUNT;
use gerdt_types::tables::{ActiveProtocolVersion, GraceEndHeights, Table};
use gerdt_types::{Evidence, Hash, Height, JobId, KeyRange, StateRead, validate_protocol_version};

/// The job states that one block visits to postpone their deadlines.
const POSTPONEMENT_BUDGET: usize = 4096;

impl Ledger<'_> {
    /// Ends a block that names `version`. The block itself has followed the earlier rules.
    pub fn activate_protocol(&mut self, version: u32) -> Result<()> {
        // A validator never commits a block that activates rules which it lacks (U4).
        validate_protocol_version(version)?;
        if version <= self.version.0 {
            return Ok(());
        }
        self.version = ProtocolVersion(version);
        self.put_row::<ActiveProtocolVersion>(&(), &version);
        self.start_grace_period();
        self.put_row::<GraceCursor>(&(), &JobId { batch: 0, index: 0 });
        Ok(())
    }

    /// Starts the grace period for the jobs that later blocks admit, and the new commitments to programs.
    pub fn start_grace_period(&mut self) {
        if self.version.records_grace_period() {
            let end_height = self.height + self.genesis.compute_grace_blocks();
            self.put_row::<GraceEndHeights>(&(), &end_height);
            self.put_row::<ProgramCursor>(&(), &Hash([0; 32]));
        }
    }

    /// Returns the height from which the window of a job that this block admits counts.
    pub fn get_window_start_height(&self) -> Height {
        self.height.max(self.grace_end_height)
    }

    /// Postpones the deadlines of one page of the jobs that were admitted before the grace period.
    /// Returns whether all are postponed. Until then no timer may fire.
    pub fn postpone_windows(&mut self) -> Result<bool> {
        let Some(first_id) = self.get_row::<GraceCursor>(&())? else { return Ok(true) };
        let start = JobStates::encode_key(&first_id);
        let range = KeyRange { start, ..JobStates::get_prefix_range(&()) };
        let rows = self.state.scan_bytes(&range, POSTPONEMENT_BUDGET + 1)?;
        for row in rows.iter().take(POSTPONEMENT_BUDGET) {
            let (id, Packed(state)) = JobStates::decode_row(row)?;
            if !matches!(state.stage, Stage::Settled | Stage::Aborted) {
                self.postpone_window(id)?;
            }
        }
        let next_row = rows.get(POSTPONEMENT_BUDGET).map(JobStates::decode_row).transpose()?;
        self.set_row::<GraceCursor>(&(), next_row.as_ref().map(|(id, _)| id));
        Ok(next_row.is_none())
    }

    /// After the grace period, the window is open for its remaining time, and at least W.
    fn postpone_window(&mut self, id: JobId) -> Result<()> {
        let (mut job, grace_blocks) = (self.load_job(id)?, self.genesis.compute_grace_blocks());
        if job.record.added_height + grace_blocks > self.grace_end_height {
            return Ok(());
        }
        let remaining_end = job.record.window_deadline_height.unwrap_or(0) + grace_blocks;
        let min_end = self.grace_end_height + job.state.terms.window_blocks;
        job.extend_window(remaining_end.max(min_end));
        if job.state.leader.is_some() {
            // An expired window opens again, as for a new leading trace.
            job.state.apply_event(StageEvent::LeaderChanged);
            // The last extension may be saved with the old deadline. Unlike the others, it buys more than time.
            if job.record.extension_count == MAX_EXTENSION_COUNT - 1 {
                self.exhaust_extensions(&mut job);
            }
        }
        if let Some(height) = &mut job.record.verification_deadline_height {
            *height += grace_blocks;
        }
        self.index_old_rows(&job)?;
        self.save_job(job)
    }

    /// Adds the void claims and executed leases of version 6 to the indexes that version 7 reads.
    fn index_old_rows(&mut self, job: &JobEntry) -> Result<()> {
        let claim_count = if job.record.void_claim_count > 0 { job.record.claim_count } else { 0 };
        for index in 0..claim_count {
            if self.get_claim(job.id, index)?.eliminated_by == Some(Evidence::KeyBarred) {
                self.index_void_claim(job, index);
            }
        }
        let leases = job.state.schedule.runs.iter().flat_map(|run| &run.leases);
        for held in leases.filter(|held| held.stage == LeaseStage::Executed) {
            self.open_executed_lease(job.id, held.lease)?;
        }
        Ok(())
    }
}
