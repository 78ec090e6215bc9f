//! The life of a result's encodings, and the execution fee that waits for one (R1, R3-R5, B4).
//!
//! Nothing here changes a job's record, so finality never waits for a result's bytes (C8).

use crate::ledger::*;
use crate::schema::{EncodingTimers, UnpaidFees};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::{MAX_RESULT_BYTES, MAX_VERIFIER_COUNT};
use gerdt_types::storage::*;
use gerdt_types::tables::{EncodingCounts, Encodings, JobEncodings, Table, Tasks};
use gerdt_types::*;
use gerdt_vm::{Outcome, TerminalState};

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

/// Returns the encoding's own row, its index entry, its timer and its upload tasks.
fn derive_encoding_rows(
    number: EncodingNumber,
    encoding: &ResultEncoding,
    timer_height: Height,
) -> Vec<Row> {
    let task_count = match encoding.stored_height {
        Some(_) => 0,
        None if encoding.is_overdue => usize::MAX,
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
        // The tolerance admits a claim that was signed before a change of the validator set.
        let validator_count = self.validators.0.len();
        let shard_counts =
            validator_count.div_ceil(2)..=MAX_VALIDATOR_COUNT.min(2 * validator_count);
        let encodings = self.list_encodings(job)?;
        let uploader_count: usize = encodings.iter().map(|row| row.1.uploaders.len()).sum();
        if !(1..=MAX_RESULT_BYTES).contains(&result_bytes)
            || !shard_counts.contains(&shards.shard_count.into())
            || (!is_verifier && uploader_count >= MAX_LEASE_UPLOADER_COUNT)
        {
            return Ok(());
        }
        let content = (result_root, result_bytes, shards);
        for (number, encoding) in encodings {
            if (encoding.result_root, encoding.result_bytes, encoding.shards) == content {
                return self.update_encoding(number, |encoding| encoding.uploaders.push(uploader));
            }
        }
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

    /// Deletes the encodings of results other than the final one, and pays or holds `fee`.
    pub fn settle_result(&mut self, job: JobId, outcome: &Outcome, fee: UnpaidFee) -> Result<()> {
        for (number, encoding) in self.list_encodings(job)? {
            if (encoding.result_root, encoding.result_bytes)
                != (outcome.result_root, outcome.result_bytes)
            {
                self.delete_encoding(number, &encoding)?;
            } else if self.protocol_version >= 2 && encoding.stored_height.is_none() {
                self.remove_eliminated_uploaders(number, &encoding, &fee.candidates)?;
            }
        }
        if let (0, Some(recipient)) = (outcome.result_bytes, fee.candidates.first()) {
            return self.pay_earnings(recipient, fee.amount);
        }
        if !self.try_release_fee(job, &fee)? {
            self.put_row::<UnpaidFees>(&job, &fee);
        }
        Ok(())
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

    /// Deletes abandoned and expired encodings (R5). Under protocol version 1 it also marks
    /// uploads as overdue, by plain height.
    pub fn fire_encoding_timers(&mut self) -> Result<()> {
        let range = get_key_range::<EncodingTimers>(&(), &self.height);
        for row in self.state.scan_bytes(&range, TIMER_BUDGET)? {
            let ((timer_height, number), ()) = EncodingTimers::decode_row(&row)?;
            let encoding = self.get_existing_row::<Encodings>(&number)?;
            let due_height = self.compute_timer_height(&encoding);
            if timer_height < due_height {
                // Version 1 set this timer.
                self.delete_row::<EncodingTimers>(&(timer_height, number));
                self.put_row::<EncodingTimers>(&(due_height, number), &());
            } else if self.protocol_version == 1 && encoding.awaits_first_uploader() {
                self.update_encoding(number, |encoding| encoding.is_overdue = true)?;
            } else {
                self.delete_encoding(number, &encoding)?;
            }
        }
        Ok(())
    }

    fn compute_timer_height(&self, encoding: &ResultEncoding) -> Height {
        let rules = self.rules;
        let abandonment_blocks = rules.base_lease_blocks + rules.verification_blocks;
        let lifetime_blocks = match encoding.stored_height {
            Some(_) => rules.result_retention_blocks,
            None if encoding.is_overdue => abandonment_blocks,
            None if self.protocol_version == 1 => rules.base_lease_blocks,
            None => abandonment_blocks.max(rules.result_retention_blocks),
        };
        encoding.created_height + lifetime_blocks
    }

    /// Returns the rows that `encoding` has in the state. Its timer may date from version 1.
    fn list_encoding_rows(
        &self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<Vec<Row>> {
        let old_height = encoding.created_height + self.rules.base_lease_blocks;
        let has_old_timer = self.genesis.protocol_version == 1
            && self.has_row::<EncodingTimers>(&(old_height, number))?;
        let timer_height =
            if has_old_timer { old_height } else { self.compute_timer_height(encoding) };
        Ok(derive_encoding_rows(number, encoding, timer_height))
    }

    fn save_encoding(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
        old_rows: Vec<Row>,
    ) {
        let timer_height = self.compute_timer_height(encoding);
        self.replace_rows(old_rows, derive_encoding_rows(number, encoding, timer_height));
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

    fn delete_encoding(&mut self, number: EncodingNumber, encoding: &ResultEncoding) -> Result<()> {
        self.delete_rows(self.list_encoding_rows(number, encoding)?);
        if encoding.stored_height.is_none() {
            self.set_pending_bit(number, false)?;
        }
        self.review_unpaid_fee(encoding.job)
    }

    fn list_encodings(&self, job: JobId) -> Result<Vec<TableRow<Encodings>>> {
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
