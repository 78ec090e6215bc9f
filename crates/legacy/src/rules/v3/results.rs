//! Results under version 3: a timer for each encoding, upload tasks that follow reports and
//! the fallback deadline, and a fee that an overdue upload moves to the next claimant.

use crate::rules::ledger::{Ledger, Result, encode_row, get_key_range};
use crate::rules::results::UnpaidFee;
use crate::rules::schema::{EncodingTimers, UnpaidFees};
use crate::types::storage::{EncodingNumber, ResultEncoding, Uploader};
use crate::types::tables::{Encodings, JobEncodings, JobSpecs, Table, Tasks};
use crate::types::{AccountId, Height, JobId, Row, StateRead, Task, TaskKey};
use crate::vm::Outcome;

/// Encoding timers that fire in one block.
const TIMER_BUDGET: usize = 1024;
/// The upload fallback deadline, in `base_lease_blocks`: ten upload periods, by default 30 minutes.
const FALLBACK_LEASE_COUNT: u64 = 30;

impl Ledger<'_> {
    /// Returns the age at which every claimant must upload a pending encoding. `run_blocks` is the
    /// job's run time. The cap leaves half of the retention for the upload.
    pub(super) fn compute_fallback_blocks(&self, run_blocks: u64) -> u64 {
        let max_blocks = FALLBACK_LEASE_COUNT * self.rules.base_lease_blocks + run_blocks;
        (self.rules.result_retention_blocks / 2).clamp(self.rules.base_lease_blocks, max_blocks)
    }

    /// Deletes the encodings of results other than the final one, and pays or holds `fee`. Returns
    /// the uploaders of the remaining encodings that stand on the final trace.
    pub fn settle_result_v3(
        &mut self,
        job: JobId,
        outcome: &Outcome,
        fee: UnpaidFee,
    ) -> Result<Vec<Uploader>> {
        let mut uploaders = Vec::new();
        for (number, encoding) in self.list_encodings(job)? {
            if (encoding.result_root, encoding.result_bytes)
                != (outcome.result_root, outcome.result_bytes)
            {
                self.delete_encoding(number, &encoding)?;
                continue;
            }
            if encoding.stored_height.is_none() {
                self.remove_eliminated_uploaders(number, &encoding, &fee.candidates)?;
            }
            uploaders.extend(encoding.uploaders);
        }
        uploaders.retain(|uploader| fee.candidates.contains(&uploader.account));
        if let (0, Some(recipient)) = (outcome.result_bytes, fee.candidates.first()) {
            self.pay_earnings(recipient, fee.amount)?;
        } else if !self.try_release_fee_v3(job, &fee)? {
            self.put_row::<UnpaidFees>(&job, &fee);
        }
        Ok(uploaders)
    }

    /// A false trace can end in the right result. Nobody should wait for its claimant's upload.
    fn remove_eliminated_uploaders(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
        standing_accounts: &[AccountId],
    ) -> Result<()> {
        let is_standing = |uploader: &Uploader| standing_accounts.contains(&uploader.account);
        if is_standing(&encoding.uploaders[0]) {
            return Ok(());
        }
        if !encoding.uploaders.iter().any(is_standing) {
            return self.delete_encoding(number, encoding);
        }
        self.clear_missing_shard_reports(number)?;
        self.update_encoding(number, |encoding| {
            encoding.uploaders.retain(is_standing);
            encoding.is_overdue = false;
        })
    }

    /// Moves each due timer to its next height, and deletes the encoding after the last.
    pub fn fire_encoding_timers_v3(&mut self) -> Result<()> {
        let range = get_key_range::<EncodingTimers>(&(), &self.height);
        for row in self.state.scan_bytes(&range, TIMER_BUDGET)? {
            let ((timer_height, number), ()) = EncodingTimers::decode_row(&row)?;
            let encoding = self.get_existing_row::<Encodings>(&number)?;
            let heights = self.list_timer_heights(&encoding)?;
            if let Some(next_height) = heights.into_iter().find(|&height| height > timer_height) {
                let [old_rows, new_rows] = [timer_height, next_height]
                    .map(|height| self.derive_encoding_rows(number, &encoding, height));
                self.replace_rows(old_rows, new_rows);
                self.schedule_reassignment(number, &encoding)?;
            } else {
                self.delete_encoding(number, &encoding)?;
                self.reassign_uploads(number, &encoding)?;
            }
        }
        self.fire_reassignment_timers()?;
        self.continue_result_sweep()
    }

    /// Returns the height to which every change of `encoding` resets its timer. It reads no row.
    fn compute_first_timer_height(&self, encoding: &ResultEncoding) -> Height {
        let rules = self.rules;
        let age_blocks = match encoding.stored_height {
            Some(_) => rules.result_retention_blocks,
            None if encoding.is_overdue => rules.base_lease_blocks + rules.verification_blocks,
            None => self.compute_fallback_blocks(0),
        };
        encoding.created_height + age_blocks
    }

    /// Returns the last height of the timer of a pending encoding. It exceeds every fallback
    /// deadline.
    fn compute_expiry_height(&self, encoding: &ResultEncoding) -> Height {
        let abandonment_blocks = self.rules.base_lease_blocks + self.rules.verification_blocks;
        encoding.created_height + abandonment_blocks.max(self.rules.result_retention_blocks)
    }

    /// Returns the successive heights of the timer of `encoding`, ascending.
    fn list_timer_heights(&self, encoding: &ResultEncoding) -> Result<Vec<Height>> {
        let mut heights = vec![self.compute_first_timer_height(encoding)];
        if encoding.stored_height.is_some() {
            return Ok(heights);
        }
        if !encoding.is_overdue {
            let spec = self.get_existing_row::<JobSpecs>(&encoding.job)?;
            let run_blocks = self.genesis.compute_job_run_blocks(&spec);
            heights.push(encoding.created_height + self.compute_fallback_blocks(run_blocks));
        }
        // Late reports against the first uploader must not delete the tasks of the others.
        if !encoding.is_overdue || encoding.uploaders.len() > 1 {
            heights.push(self.compute_expiry_height(encoding));
        }
        Ok(heights)
    }

    /// Returns the height that the timer of `encoding` has in the state. It may date from version 1.
    fn find_timer_height(
        &self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<Height> {
        let old_height = encoding.created_height + self.rules.base_lease_blocks;
        if self.genesis.protocol_version == 1
            && self.has_row::<EncodingTimers>(&(old_height, number))?
        {
            return Ok(old_height);
        }
        let first_height = self.compute_first_timer_height(encoding);
        if self.height >= first_height {
            for height in self.list_timer_heights(encoding)?.into_iter().skip(1) {
                if self.has_row::<EncodingTimers>(&(height, number))? {
                    return Ok(height);
                }
            }
        }
        Ok(first_height)
    }

    /// Returns the encoding's own row, its index entry, its timer and its upload tasks.
    fn derive_encoding_rows(
        &self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
        timer_height: Height,
    ) -> Vec<Row> {
        let is_past_fallback_deadline = timer_height == self.compute_expiry_height(encoding);
        let task_count = match encoding.stored_height {
            Some(_) => 0,
            None if encoding.is_overdue || is_past_fallback_deadline => usize::MAX,
            None => 1,
        };
        let mut rows = vec![
            encode_row::<Encodings>(&number, encoding),
            encode_row::<JobEncodings>(&(encoding.job, number), &()),
            encode_row::<EncodingTimers>(&(timer_height, number), &()),
        ];
        rows.extend(encoding.uploaders.iter().take(task_count).map(|uploader| {
            encode_row::<Tasks>(
                &(uploader.worker, encoding.job, TaskKey::Store),
                &Task::Store { number },
            )
        }));
        rows
    }

    /// Returns the rows that `encoding` has in the state.
    fn list_encoding_rows(
        &self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<Vec<Row>> {
        Ok(self.derive_encoding_rows(number, encoding, self.find_timer_height(number, encoding)?))
    }

    pub fn save_encoding_v3(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
        old_rows: Vec<Row>,
    ) {
        let timer_height = self.compute_first_timer_height(encoding);
        self.replace_rows(old_rows, self.derive_encoding_rows(number, encoding, timer_height));
    }

    pub fn update_encoding_v3(
        &mut self,
        number: EncodingNumber,
        update: impl FnOnce(&mut ResultEncoding),
    ) -> Result<()> {
        let mut encoding = self.get_existing_row::<Encodings>(&number)?;
        let old_rows = self.list_encoding_rows(number, &encoding)?;
        update(&mut encoding);
        self.save_encoding_v3(number, &encoding, old_rows);
        self.review_unpaid_fee(encoding.job)
    }

    pub fn delete_encoding_v3(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        self.delete_rows(self.list_encoding_rows(number, encoding)?);
        if encoding.stored_height.is_none() {
            self.set_pending_bit(number, false)?;
        }
        self.review_unpaid_fee(encoding.job)
    }

    /// Pays or refunds `fee`. Returns false if that still depends on a pending upload.
    pub fn try_release_fee_v3(&mut self, job: JobId, fee: &UnpaidFee) -> Result<bool> {
        let mut has_overdue_upload = false;
        for (_, encoding) in self.list_encodings(job)? {
            let mut accounts =
                Vec::from_iter(encoding.uploaders.iter().map(|uploader| uploader.account));
            // The uploader that missed its deadline ranks last.
            accounts.rotate_left(encoding.is_overdue.into());
            let Some(recipient) = accounts.iter().find(|account| fee.candidates.contains(account))
            else {
                continue;
            };
            match encoding.stored_height {
                Some(_) => return self.pay_earnings(recipient, fee.amount).map(|()| true),
                None if encoding.is_overdue => has_overdue_upload = true,
                None => return Ok(false),
            }
        }
        if !has_overdue_upload {
            self.refund_execution_fee(fee.owner, fee.amount)?;
        }
        Ok(!has_overdue_upload)
    }
}
