//! The life of a result's encodings, and the execution fee that waits for one (R1, R3-R5, B4).
//!
//! Nothing here changes a job's record, so finality never waits for a result's bytes (C8).

use crate::ledger::*;
use crate::schema::{EncodingTimers, UnpaidFees};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::{MAX_RESULT_BYTES, MAX_VERIFIER_COUNT};
use gerdt_types::storage::*;
use gerdt_types::tables::{EncodingCounts, Encodings, JobEncodings, JobSpecs, Table, Tasks};
use gerdt_types::*;
use gerdt_vm::{Outcome, TerminalState};
use std::ops::RangeInclusive;

/// The uploaders of one job from which a further lease holder's commitment is ignored. Verifiers
/// are exempt, so a series of lying lease holders cannot exclude them.
const MAX_LEASE_UPLOADER_COUNT: usize = 2 * MAX_VERIFIER_COUNT;
/// Encoding timers that fire in one block.
const TIMER_BUDGET: usize = 1024;

/// The execution fee of a final job.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct UnpaidFee {
    pub amount: Amount,
    /// The batch's owner, who gets the fee back if nobody stores the result.
    pub owner: AccountId,
    /// The lease holder and the verifiers that stand on the final trace, in that order.
    pub candidates: Vec<AccountId>,
}

impl Ledger<'_> {
    /// Records the commitment in the claim of a lease holder or verifier (R1). An unusable one is
    /// ignored, because the claim must count regardless.
    pub fn commit_result(
        &mut self,
        job: JobId,
        uploader: Uploader,
        is_verifier: bool,
        &TerminalState { result_root, result_bytes, .. }: &TerminalState,
        shards: ShardCommitment,
    ) -> Result<()> {
        let encodings = self.list_encodings(job)?;
        let uploader_count: usize = encodings.iter().map(|row| row.1.uploaders.len()).sum();
        if !(1..=MAX_RESULT_BYTES).contains(&result_bytes)
            || !self.compute_shard_counts().contains(&shards.shard_count.into())
            || (!is_verifier && uploader_count >= MAX_LEASE_UPLOADER_COUNT)
        {
            return Ok(());
        }
        self.add_uploader(job, encodings, uploader, (result_root, result_bytes, shards))
    }

    /// Records a verifier's commitment to the final result, in place of its earlier one (R8).
    pub fn commit_final_result(
        &mut self,
        job: JobId,
        uploader: Uploader,
        outcome: &Outcome,
        shards: ShardCommitment,
    ) -> Result<()> {
        if let Some(mut fee) = self.get_row::<UnpaidFees>(&job)?
            && !fee.candidates.contains(&uploader.account)
        {
            fee.candidates.push(uploader.account);
            self.put_row::<UnpaidFees>(&job, &fee);
        }
        for (number, encoding) in self.list_encodings(job)? {
            let mut uploaders = encoding.uploaders.iter();
            let Some(index) = uploaders.position(|old| old.account == uploader.account) else {
                continue;
            };
            if encoding.stored_height.is_some() {
                return Ok(());
            } else if encoding.shards == shards {
                return self
                    .update_encoding(number, |encoding| encoding.uploaders[index] = uploader);
            } else if encoding.uploaders.len() == 1 {
                self.delete_encoding(number, &encoding)?;
            } else {
                self.update_encoding(number, |encoding| _ = encoding.uploaders.remove(index))?;
            }
        }
        let content = (outcome.result_root, outcome.result_bytes, shards);
        self.add_uploader(job, self.list_encodings(job)?, uploader, content)
    }

    /// The tolerance admits a claim that was signed before a change of the validator set.
    pub fn compute_shard_counts(&self) -> RangeInclusive<u64> {
        let validator_count = self.validators.0.len() as u64;
        validator_count.div_ceil(2)..=(MAX_VALIDATOR_COUNT as u64).min(2 * validator_count)
    }

    /// Adds `uploader` to the one of the job's `encodings` that has `content`, or to a new one.
    fn add_uploader(
        &mut self,
        job: JobId,
        encodings: Vec<TableRow<Encodings>>,
        uploader: Uploader,
        content: (Hash, u64, ShardCommitment),
    ) -> Result<()> {
        for (number, encoding) in encodings {
            if (encoding.result_root, encoding.result_bytes, encoding.shards) == content {
                return self.update_encoding(number, |encoding| encoding.uploaders.push(uploader));
            }
        }
        let (result_root, result_bytes, shards) = content;
        let encoding = ResultEncoding {
            job,
            result_root,
            result_bytes,
            shards,
            created_height: self.height,
            uploaders: vec![uploader],
            is_overdue: false,
            stored_height: None,
        };
        let number = self.get_row::<EncodingCounts>(&())?.unwrap_or(0);
        self.put_row::<EncodingCounts>(&(), &(number + 1));
        self.save_encoding(number, &encoding, Vec::new());
        self.set_pending_bit(number, true)
    }

    /// Deletes the encodings of results other than the final one, and pays or holds `fee`. Returns
    /// the uploaders of the remaining encodings that stand on the final trace.
    pub fn settle_result(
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
            if self.protocol_version >= 2 && encoding.stored_height.is_none() {
                self.remove_eliminated_uploaders(number, &encoding, &fee.candidates)?;
            }
            uploaders.extend(encoding.uploaders);
        }
        uploaders.retain(|uploader| fee.candidates.contains(&uploader.account));
        if let (0, Some(recipient)) = (outcome.result_bytes, fee.candidates.first()) {
            self.pay_earnings(recipient, fee.amount)?;
        } else if !self.try_release_fee(job, &fee)? {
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

    /// Moves each due timer to its next height, and deletes the encoding after the last (R3, R5).
    /// Under protocol version 1 it also marks uploads as overdue, by plain height.
    pub fn fire_encoding_timers(&mut self) -> Result<()> {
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
            } else if self.protocol_version == 1 && encoding.awaits_first_uploader() {
                self.update_encoding(number, |encoding| encoding.is_overdue = true)?;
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
            None if self.protocol_version == 1 => rules.base_lease_blocks,
            None => rules.compute_backstop_blocks(0),
        };
        encoding.created_height + age_blocks
    }

    /// Returns the last height of the timer of a pending encoding. It exceeds every backstop.
    fn compute_expiry_height(&self, encoding: &ResultEncoding) -> Height {
        let abandonment_blocks = self.rules.base_lease_blocks + self.rules.verification_blocks;
        encoding.created_height + abandonment_blocks.max(self.rules.result_retention_blocks)
    }

    /// Returns the successive heights of the timer of `encoding`, ascending.
    fn list_timer_heights(&self, encoding: &ResultEncoding) -> Result<Vec<Height>> {
        let mut heights = vec![self.compute_first_timer_height(encoding)];
        if self.protocol_version == 1 || encoding.stored_height.is_some() {
            return Ok(heights);
        }
        if !encoding.is_overdue {
            let spec = self.get_existing_row::<JobSpecs>(&encoding.job)?;
            let run_blocks = self.genesis.compute_job_run_blocks(&spec);
            heights.push(encoding.created_height + self.rules.compute_backstop_blocks(run_blocks));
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
        let is_past_backstop = timer_height == self.compute_expiry_height(encoding);
        let task_count = match encoding.stored_height {
            Some(_) => 0,
            None if encoding.is_overdue || is_past_backstop => usize::MAX,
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

    fn save_encoding(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
        old_rows: Vec<Row>,
    ) {
        let timer_height = self.compute_first_timer_height(encoding);
        self.replace_rows(old_rows, self.derive_encoding_rows(number, encoding, timer_height));
    }

    pub fn update_encoding(
        &mut self,
        number: EncodingNumber,
        update: impl FnOnce(&mut ResultEncoding),
    ) -> Result<()> {
        let mut encoding = self.get_existing_row::<Encodings>(&number)?;
        let old_rows = self.list_encoding_rows(number, &encoding)?;
        update(&mut encoding);
        self.save_encoding(number, &encoding, old_rows);
        self.review_unpaid_fee(encoding.job)
    }

    pub fn delete_encoding(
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

    pub fn list_encodings(&self, job: JobId) -> Result<Vec<TableRow<Encodings>>> {
        let max_rows = MAX_LEASE_UPLOADER_COUNT + MAX_VERIFIER_COUNT;
        let rows = self.state.scan_rows::<JobEncodings>(&job, max_rows)?.into_iter();
        rows.map(|((_, number), ())| Ok((number, self.get_existing_row::<Encodings>(&number)?)))
            .collect()
    }

    fn review_unpaid_fee(&mut self, job: JobId) -> Result<()> {
        if let Some(fee) = self.get_row::<UnpaidFees>(&job)?
            && self.try_release_fee(job, &fee)?
        {
            self.delete_row::<UnpaidFees>(&job);
        }
        Ok(())
    }

    /// Pays or refunds `fee`. Returns false if that still depends on a pending upload (R4).
    fn try_release_fee(&mut self, job: JobId, fee: &UnpaidFee) -> Result<bool> {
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
            self.update_account(&fee.owner, |account| account.balance += fee.amount)?;
        }
        Ok(!has_overdue_upload)
    }
}
