//! The life of a result's encodings, and the execution fee that waits for one (R1, R3, R4, B4).
//!
//! Nothing here changes a job's record, so finality never waits for a result's bytes (C8).

mod checks;
mod retention;
mod uploads;

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use crate::schema::UnpaidFees;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::MAX_VERIFIER_COUNT;
use gerdt_types::storage::{
    EncodingNumber, EncodingSubject, ResultEncoding, ShardCommitment, Uploader,
};
use gerdt_types::tables::{
    Batches, EncodingCounts, Encodings, JobEncodings, Jobs, ValidatorChanges,
};
use gerdt_types::{AccountId, Amount, Hash, JobId, MAX_VALIDATOR_COUNT, TableRead, TableRow};
use gerdt_vm::{Outcome, TerminalState};
use std::ops::RangeInclusive;

/// The uploaders of one job from which a further lease holder's commitment is ignored. Verifiers
/// are exempt, so a series of lying lease holders cannot exclude them.
const MAX_LEASE_UPLOADER_COUNT: usize = 2 * MAX_VERIFIER_COUNT;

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
        job: &JobEntry,
        uploader: Uploader,
        is_verifier: bool,
        &TerminalState { result_root, result_bytes, .. }: &TerminalState,
        shards: ShardCommitment,
    ) -> Result<()> {
        let mut encodings = match job.record.claim_count {
            0 => Vec::new(),
            _ => self.list_encodings(job.id)?,
        };
        let uploader_count: usize = encodings.iter().map(|row| row.1.uploaders.len()).sum();
        if result_bytes == 0
            || !self.compute_shard_counts().contains(&shards.shard_count.into())
            || (!is_verifier && uploader_count >= MAX_LEASE_UPLOADER_COUNT)
        {
            return Ok(());
        }
        // A verifier claims again after a conviction. Its barred keys' encodings would otherwise
        // hold its fee (R4), and hide later ones from `list_encodings`.
        let is_earlier = |row: &&TableRow<Encodings>| row.1.has_uploader(&uploader.account);
        if self.version.replaces_barred_commitments()
            && encodings.iter().any(|row| is_earlier(&row))
        {
            for (number, encoding) in encodings.iter().filter(is_earlier) {
                self.remove_uploader(*number, encoding, uploader.account)?;
            }
            encodings = self.list_encodings(job.id)?;
        }
        self.add_uploader(
            job.id,
            encodings,
            (uploader, is_verifier),
            (result_root, result_bytes, shards),
        )
    }

    /// Deletes `encoding` if `account` is its only uploader.
    fn remove_uploader(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
        account: AccountId,
    ) -> Result<()> {
        let is_other = |uploader: &Uploader| uploader.account != account;
        match encoding.uploaders.iter().any(is_other) {
            true => self.update_encoding(number, |encoding| encoding.uploaders.retain(is_other)),
            false => self.delete_encoding(number, encoding),
        }
    }

    /// Records a verifier's commitment to the final result, in place of its earlier one (R8).
    pub fn commit_final_result(
        &mut self,
        job: JobId,
        uploader: Uploader,
        outcome: &Outcome,
        shards: ShardCommitment,
    ) -> Result<()> {
        let content = (outcome.result_root, outcome.result_bytes, shards);
        let Some(mut fee) = self.get_row::<UnpaidFees>(&job)? else {
            return self.replace_commitment(job, uploader, content);
        };
        if !fee.candidates.contains(&uploader.account) {
            fee.candidates.push(uploader.account);
        }
        // The deletion of the earlier encoding must not release the fee before the new one exists.
        self.delete_row::<UnpaidFees>(&job);
        self.replace_commitment(job, uploader, content)?;
        self.put_row::<UnpaidFees>(&job, &fee);
        self.review_unpaid_fee(job)
    }

    fn replace_commitment(
        &mut self,
        job: JobId,
        uploader: Uploader,
        content @ (_, _, shards): (Hash, u64, ShardCommitment),
    ) -> Result<()> {
        for (number, encoding) in self.list_encodings(job)? {
            let mut uploaders = encoding.uploaders.iter();
            let Some(index) = uploaders.position(|old| old.account == uploader.account) else {
                continue;
            };
            if encoding.dispersed_height.is_some() {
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
        self.add_uploader(job, self.list_encodings(job)?, (uploader, true), content)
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
        (uploader, is_verifier): (Uploader, bool),
        content: (Hash, u64, ShardCommitment),
    ) -> Result<()> {
        for (number, encoding) in encodings {
            if (encoding.result_root, encoding.result_bytes, encoding.shards) == content {
                let is_agreed = self.is_agreed(job, &encoding, uploader.account, is_verifier)?;
                let validated_height =
                    encoding.validated_height.or(is_agreed.then_some(self.height));
                return self.update_encoding(number, |encoding| {
                    encoding.uploaders.push(uploader);
                    encoding.validated_height = validated_height;
                });
            }
        }
        let (result_root, result_bytes, shards) = content;
        let encoding = ResultEncoding {
            subject: EncodingSubject::Result(job),
            result_root,
            result_bytes,
            shards,
            created_height: self.height,
            uploaders: vec![uploader],
            is_overdue: false,
            dispersed_height: None,
            validated_height: None,
        };
        let number = self.get_row::<EncodingCounts>(&())?.unwrap_or(0);
        self.put_row::<EncodingCounts>(&(), &(number + 1));
        self.put_row::<Encodings>(&number, &encoding);
        self.put_row::<JobEncodings>(&(job, number), &());
        self.start_upload(uploader.worker, job, number)?;
        self.set_pending_bit(number, true)
    }

    /// Returns whether `account` and an earlier uploader are a verifier and another account (R12).
    /// The result itself rests on no more, so validators need not decode it.
    fn is_agreed(
        &self,
        job: JobId,
        encoding: &ResultEncoding,
        account: AccountId,
        is_verifier: bool,
    ) -> Result<bool> {
        let mut others = encoding.uploaders.iter().filter(|other| other.account != account);
        if is_verifier {
            return Ok(others.next().is_some());
        }
        let verifiers = self.get_existing_row::<Batches>(&job.batch)?.spec.verifiers;
        Ok(others.any(|other| verifiers.contains(&other.account)))
    }

    pub fn list_encodings(&self, job: JobId) -> Result<Vec<TableRow<Encodings>>> {
        let max_rows = MAX_LEASE_UPLOADER_COUNT + MAX_VERIFIER_COUNT;
        let rows = self.state.scan_rows::<JobEncodings>(&job, max_rows)?.into_iter();
        rows.map(|((_, number), ())| Ok((number, self.get_existing_row::<Encodings>(&number)?)))
            .collect()
    }

    /// Deletes the encodings of results other than the final one, and pays or holds `fee`. Returns
    /// the uploaders that need no run for this result (R8).
    pub fn settle_result(
        &mut self,
        job: JobId,
        outcome: &Outcome,
        fee: UnpaidFee,
    ) -> Result<Vec<Uploader>> {
        let mut encodings = self.list_encodings(job)?;
        let is_false = |(_, encoding): &mut TableRow<Encodings>| {
            (encoding.result_root, encoding.result_bytes)
                != (outcome.result_root, outcome.result_bytes)
        };
        for (number, encoding) in encodings.extract_if(.., is_false) {
            self.delete_encoding(number, &encoding)?;
        }
        for (number, _) in encodings.iter().filter(|row| row.1.is_unchecked()) {
            self.set_check_bit(*number, true)?;
        }
        if let (0, Some(recipient)) = (outcome.result_bytes, fee.candidates.first()) {
            self.pay_earnings(recipient, fee.amount)?;
        } else if !self.try_release_fee(&fee, &encodings)? {
            self.put_row::<UnpaidFees>(&job, &fee);
        }
        if encodings.iter().any(|row| row.1.dispersed_height.is_none()) {
            self.schedule_result_deadline(job, self.height)?;
        }
        Ok(list_dispersed_uploaders(&encodings))
    }

    /// Applies `update`, and ends the upload of each worker that it removes. If it marks the
    /// encoding as dispersed, all uploads end.
    pub fn update_encoding(
        &mut self,
        number: EncodingNumber,
        update: impl FnOnce(&mut ResultEncoding),
    ) -> Result<()> {
        let old = self.get_existing_row::<Encodings>(&number)?;
        let mut encoding = old.clone();
        update(&mut encoding);
        self.put_row::<Encodings>(&number, &encoding);
        let Some(job) = encoding.get_job() else {
            return self.advance_data_encoding(number, &encoding);
        };
        let is_newly_dispersed = encoding.dispersed_height != old.dispersed_height;
        for uploader in &old.uploaders {
            if is_newly_dispersed || !encoding.uploaders.contains(uploader) {
                self.end_upload(uploader.worker, job, number)?;
            }
        }
        if is_newly_dispersed && encoding.is_overdue {
            self.end_result_runs(job, &encoding.uploaders)?;
        }
        // Before finality a verifier may still agree, or the result may turn out false.
        if encoding.is_unchecked() != old.is_unchecked() {
            let is_open = encoding.is_unchecked()
                && self.get_existing_row::<Jobs>(&job)?.settlement.is_some();
            self.set_check_bit(number, is_open)?;
        }
        if encoding.is_stored() && !old.is_stored() {
            self.review_unpaid_fee(job)?;
        }
        Ok(())
    }

    pub fn delete_encoding(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        let Some(job) = encoding.get_job() else {
            return self.delete_data_encoding(number, encoding);
        };
        self.delete_row::<Encodings>(&number);
        self.delete_row::<JobEncodings>(&(job, number));
        if encoding.is_stored() {
            return Ok(());
        } else if encoding.is_unchecked() {
            self.set_check_bit(number, false)?;
        } else {
            for uploader in &encoding.uploaders {
                self.end_upload(uploader.worker, job, number)?;
            }
            self.set_pending_bit(number, false)?;
        }
        self.review_unpaid_fee(job)
    }

    pub fn review_unpaid_fee(&mut self, job: JobId) -> Result<()> {
        let Some(fee) = self.get_row::<UnpaidFees>(&job)? else { return Ok(()) };
        if self.try_release_fee(&fee, &self.list_encodings(job)?)? {
            self.delete_row::<UnpaidFees>(&job);
        }
        Ok(())
    }

    /// Pays `fee` to the first candidate with one of `encodings`, or refunds it if there is none.
    /// Returns false while that candidate's encoding is not stored and has no substitute (R4).
    fn try_release_fee(
        &mut self,
        fee: &UnpaidFee,
        encodings: &[TableRow<Encodings>],
    ) -> Result<bool> {
        let find_encoding = |account: &AccountId| {
            let mut encodings = encodings.iter().map(|row| &row.1);
            Some((*account, encodings.find(|encoding| encoding.has_uploader(account))?))
        };
        match fee.candidates.iter().find_map(find_encoding) {
            Some((_, encoding))
                if !encoding.is_stored()
                    && !self.has_stored_substitute(encoding, fee, encodings)? =>
            {
                return Ok(false);
            }
            Some((recipient, _)) => self.pay_earnings(&recipient, fee.amount)?,
            None => self.refund_execution_fee(fee.owner, fee.amount)?,
        }
        Ok(true)
    }

    /// Returns whether a candidate of `fee` has a stored one of `encodings` that differs from
    /// `pending` in its shard count, because the number of validators has changed (R4).
    fn has_stored_substitute(
        &self,
        pending: &ResultEncoding,
        fee: &UnpaidFee,
        encodings: &[TableRow<Encodings>],
    ) -> Result<bool> {
        let substitutes = encodings.iter().map(|row| &row.1).filter(|encoding| {
            encoding.is_stored()
                && encoding.shards.shard_count != pending.shards.shard_count
                && fee.candidates.iter().any(|account| encoding.has_uploader(account))
        });
        let stored_counts = Vec::from_iter(substitutes.map(|encoding| encoding.shards.shard_count));
        if stored_counts.is_empty() {
            return Ok(false);
        }
        let changes = self.state.scan_rows::<ValidatorChanges>(&(), usize::MAX)?;
        let set_sizes = self.genesis.list_shard_counts(&changes, pending.created_height);
        Ok(set_sizes.contains(&pending.shards.shard_count)
            && stored_counts.iter().any(|count| set_sizes.contains(count)))
    }
}

/// Returns the uploaders of those `encodings` that are dispersed.
pub fn list_dispersed_uploaders(encodings: &[TableRow<Encodings>]) -> Vec<Uploader> {
    let dispersed_rows = encodings.iter().filter(|row| row.1.dispersed_height.is_some());
    dispersed_rows.flat_map(|row| row.1.uploaders.clone()).collect()
}
