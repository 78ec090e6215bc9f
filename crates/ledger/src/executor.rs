//! Blocks and the envelope of a transaction: size, expiry, authority, fee and receipt.

use crate::claim_groups::MemberKey;
use crate::claims::{ClaimRequest, compute_claim_slot};
use crate::lanes::AppliedBytes;
use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, require_condition};
use crate::scheduler::actions::LeaseUpdate;
use gerdt_types::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_LIFETIME_BLOCKS};
use gerdt_types::tables::{Accounts, Receipts};
use gerdt_types::{
    Action, Amount, Block, Changes, Expiry, Genesis, Hash, Height, Lane, Receipt, Refusal,
    StateRead, Transaction, TransactionBody, get_encoded_length, validate_range,
};
use std::collections::{BTreeMap, BTreeSet};

/// What a mempool needs to know about a valid transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Classification {
    /// The lane on this state (T2).
    pub lane: Lane,
    /// What the transaction takes from the balance of its account, fee included (B3).
    pub reserved_funds: Amount,
    /// Equal for transactions that compete for one turn, claim slot, name or row.
    pub conflict_key: Hash,
}

/// Returns the writes of `block` on `state`, which is the state after its parent.
///
/// Only storage can fail. A refused transaction has no effect but its receipt and, if only an
/// earlier one of its block has made it invalid, its fee (B3).
pub fn apply_block(genesis: &Genesis, state: &dyn StateRead, block: &Block) -> Result<Changes> {
    let chain_id = std::cell::LazyCell::new(|| genesis.compute_chain_id());
    let mut executor = BlockExecutor::new(genesis, state, block.header.height)?;
    let (parent, mut ids) = (Ledger::new(genesis, state, block.header.height)?, BTreeSet::new());
    for transaction in &block.transactions {
        let id = transaction.body.compute_id(&chain_id);
        let is_first_copy = ids.insert(id);
        if let Err(refusal) = executor.apply_transaction(transaction, &id)? {
            if is_first_copy {
                executor.charge_conflict(&parent, transaction, &id)?;
            }
            executor.ledger.record_refusal(&transaction.body, &id, refusal)?;
        }
    }
    executor.finish_block(block)
}

/// Judges and applies the transactions of one block, one at a time.
pub struct BlockExecutor<'a> {
    pub(crate) ledger: Ledger<'a>,
    applied_bytes: AppliedBytes,
}

/// A valid action in a valid envelope.
struct PlannedTransaction<'t> {
    plan: Plan<'t>,
    byte_count: usize,
    fee: Amount,
    /// What it adds to the fees of a signer that has a limit.
    key_fees: Option<Amount>,
    classification: Classification,
}

impl<'a> BlockExecutor<'a> {
    /// Starts the block at `height` on `state`, which is the state after its ancestors.
    pub fn new(genesis: &'a Genesis, state: &'a dyn StateRead, height: Height) -> Result<Self> {
        Ok(Self { ledger: Ledger::new(genesis, state, height)?, applied_bytes: Default::default() })
    }

    /// Judges `transaction`, whose identifier is `id`, without applying it.
    pub fn check_transaction(
        &self,
        transaction: &Transaction,
        id: &Hash,
    ) -> Result<Result<Classification, Refusal>> {
        let planned = split_error(self.ledger.plan_transaction(transaction, id))?;
        Ok(planned.map(|planned| planned.classification))
    }

    /// Returns the job and conflict key of each valid member of `transaction`, which is valid itself, or
    /// a member's refusal if a mempool must not hold it (C11).
    pub fn check_members(
        &self,
        transaction: &Transaction,
    ) -> Result<Result<Vec<MemberKey>, Refusal>> {
        self.ledger.check_members(&transaction.body)
    }

    /// Returns the time to execute and commit `transaction`, which is valid and belongs to `lane`.
    pub fn estimate_cost_us(&self, transaction: &Transaction, lane: Lane) -> Result<u64> {
        self.ledger.estimate_cost_us(transaction, lane)
    }

    /// Applies `transaction`, whose identifier is `id`. A refusal writes nothing.
    pub fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        id: &Hash,
    ) -> Result<Result<Classification, Refusal>> {
        let ledger = &mut self.ledger;
        let planned = match split_error(ledger.plan_transaction(transaction, id))? {
            Ok(planned) => planned,
            Err(refusal) => return Ok(Err(refusal)),
        };
        ledger.charge_fee(&transaction.body.get_account(), planned.fee)?;
        if let Some(amount) = planned.key_fees {
            ledger.record_key_fees(&transaction.body, amount)?;
        }
        ledger.write_receipt(&transaction.body, id, None);
        (planned.plan.effect)(ledger)?;

        self.applied_bytes.add_transaction(
            planned.plan.lane,
            transaction.body.signer,
            planned.byte_count,
        );
        Ok(Ok(planned.classification))
    }

    /// Charges the refused `transaction` if it is valid on `parent`, where its leader has judged it.
    /// Otherwise transactions that invalidate one another would fill a lane for one fee.
    fn charge_conflict(
        &mut self,
        parent: &Ledger,
        transaction: &Transaction,
        id: &Hash,
    ) -> Result<()> {
        let Ok(planned) = split_error(parent.plan_transaction(transaction, id))? else {
            return Ok(());
        };
        let account = transaction.body.get_account();
        let balance = self.ledger.get_row::<Accounts>(&account)?.unwrap_or_default().balance;
        self.applied_bytes.add_transaction(
            planned.plan.lane,
            transaction.body.signer,
            planned.byte_count,
        );
        if planned.key_fees.is_some() {
            self.ledger.record_key_fees(&transaction.body, planned.fee.min(balance))?;
        }
        self.ledger.charge_fee(&account, planned.fee.min(balance))
    }

    /// Applies expiries, then new leases (T5).
    fn finish_block(self, block: &Block) -> Result<Changes> {
        let (mut ledger, header) = (self.ledger, &block.header);
        ledger.adjust_fees(header, self.applied_bytes);
        let inclusion_heights = ledger.get_inclusion_heights(&ledger.validators)?;
        ledger.visit_barred_keys()?;
        if ledger.postpone_windows()? {
            ledger.fire_timers(inclusion_heights)?;
        }
        ledger.fire_exclusion_timers()?;

        ledger.grant_leases()?;
        if let Some(validators) = &header.next_validators {
            ledger.adopt_validators(validators)?;
        }
        ledger.update_shard_holders()?;
        ledger.advance_handover(&inclusion_heights)?;
        ledger.fire_result_timers()?;
        ledger.expire_program_uploads()?;
        ledger.recommit_programs()?;
        ledger.prune_receipts()?;

        ledger.record_block_time(header);
        ledger.record_night_openings(header)?;
        ledger.seal_rows()?;

        if let Some(version) = block.find_activated_version() {
            ledger.activate_protocol(version)?;
        }
        Ok(ledger.into_changes())
    }
}

pub(crate) fn split_error<T>(result: Result<T, PlanError>) -> Result<Result<T, Refusal>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(PlanError::Refused(refusal)) => Ok(Err(refusal)),
        Err(PlanError::Storage(error)) => Err(error),
    }
}

impl Ledger<'_> {
    fn plan_transaction<'t>(
        &self,
        transaction: &'t Transaction,
        id: &Hash,
    ) -> Result<PlannedTransaction<'t>, PlanError> {
        let (body, byte_count) = (&transaction.body, get_encoded_length(transaction));
        let max_bytes = MAX_TRANSACTION_BYTES as u64;
        validate_range("the transaction's byte length", byte_count as u64, 0..=max_bytes)?;
        self.validate_expiry(body, id)?;
        body.validate_key_orders()?;
        body.action.validate_csv_names()?;
        let limiting_policy = self.validate_authority(body)?;
        let plan = self.plan_action(body, id)?;
        let mut fee = match plan.is_prepaid {
            true => Amount::ZERO,
            false => self.compute_fee(&body.action, plan.lane, byte_count),
        };
        fee += self.rules.compute_work_fee(plan.work_bytes);
        let classification = Classification {
            lane: plan.lane,
            reserved_funds: self.validate_funds(&body.get_account(), plan.debit, fee)?,
            conflict_key: plan.conflict_key.unwrap_or(*id),
        };
        let key_fees =
            limiting_policy.map(|policy| self.validate_key_fees(body, &policy, (plan.debit, fee)));
        Ok(PlannedTransaction {
            plan,
            byte_count,
            fee,
            key_fees: key_fees.transpose()?,
            classification,
        })
    }

    fn plan_action<'t>(&self, body: &'t TransactionBody, id: &Hash) -> PlanResult<'t> {
        let account = body.get_account();
        match body.action {
            Action::Transfer { recipient, amount } => {
                self.plan_transfer(account, recipient, amount)
            }
            Action::AuthorizeWorker { worker, is_authorized } => {
                Self::plan_worker_authorization(account, worker, is_authorized)
            }
            Action::EnrolWorker { worker } => self.plan_enrolment(account, body.signer, worker),
            Action::AuthorizeSubmitter { submitter, is_authorized } => {
                Self::plan_submitter_authorization(account, submitter, is_authorized)
            }
            Action::RegisterWorker(ref registration) => self.plan_registration(body, registration),
            Action::UploadProgram { program, chunk_index, chunk_count, ref bytes } => {
                self.plan_upload(body, *id, program, chunk_index, chunk_count, bytes)
            }
            Action::CreateBatch(ref spec) => self.plan_batch(account, spec, BTreeMap::new()),
            Action::CreateRatedBatch { ref spec, ref rates } => {
                self.plan_batch(account, spec, rates.clone())
            }
            Action::AbortJobs { batch, first_index, job_count } => {
                self.plan_abort(account, batch, first_index, job_count)
            }
            Action::ApproveRules(ref change) => self.plan_rule_approval(body.signer, change),
            Action::AddJobs { batch, first_index, ref jobs } => {
                self.plan_jobs(account, batch, first_index, jobs)
            }
            Action::Payment(ref action) => self.plan_payment_action(account, action),
            Action::Barrier => Ok(Plan::new(|_| Ok(()))),
            Action::SetKeys { previous_digest, ref policy } => {
                self.plan_key_change(account, previous_digest, policy)
            }
            Action::ApproveKeys(ref proposal) => {
                self.plan_key_approval(account, body.signer, proposal)
            }
            Action::VoteOnRun(vote) => self.plan_run_vote(account, body.signer, vote),
            Action::ReleaseSlots { ref jobs } => {
                self.plan_lease_update(body.signer, jobs, LeaseUpdate::Release)
            }
            Action::ReturnLeases { ref jobs, observed_height } => {
                self.plan_lease_update(body.signer, jobs, LeaseUpdate::Return(observed_height))
            }
            Action::Claim { job, ref trace, shards } => {
                let request = ClaimRequest { account, worker: body.signer, job, trace, shards };
                let mut plan = self.plan_claim(request)?;
                plan.conflict_key.get_or_insert_with(|| compute_claim_slot(job, account));
                Ok(plan)
            }
            Action::ClaimJobs { ref members } => self.plan_claim_group(body, members),
            Action::ExtendWindow { job, deadline_height } => {
                self.plan_extension(account, job, deadline_height)
            }
            Action::Refute(ref refutation) => self.plan_refutation(refutation),
            Action::AcknowledgeShards { generation, ref groups } => {
                self.plan_shard_acknowledgement(body.signer, generation, groups)
            }
            Action::WithdrawAcknowledgements(ref withdrawal) => {
                self.plan_withdrawal(body.signer, withdrawal)
            }
            Action::AttestEncodings { group_index, valid_bits, invalid_bits } => {
                self.plan_encoding_attestation(body.signer, group_index, valid_bits, invalid_bits)
            }
            Action::RegisterData(ref encodings) => self.plan_data_registration(account, encodings),
            Action::ApproveValidators { set_index, ref validators } => {
                self.plan_validator_approval(body, *id, set_index, validators)
            }
            Action::ConfirmHandover { height } => {
                self.plan_handover_confirmation(body.signer, height)
            }
            Action::WaiveHandover { digest } => self.plan_handover_waiver(body.signer, digest),
            Action::NamedTransfer { ref name, recipient, amount } => {
                self.plan_named_transfer(account, name, recipient, amount)
            }
            Action::ApproveIssuance(ref issuance) => self.plan_issuance(body.signer, issuance),
            Action::AllowLateClose { batch } => self.plan_late_close(account, batch),
            Action::CancelBatch { batch } => self.plan_cancellation(account, batch),
            Action::Attest(ref statement) => self.plan_attestation(body.signer, statement),
            Action::Watermark(watermark) => self.plan_watermark(body.signer, watermark),
            // The refusal keeps it out of every mempool. It applies at the end of its block.
            Action::ActivateProtocol { .. } => Err(Refusal::ProposerOnly.into()),
        }
    }

    fn validate_expiry(&self, body: &TransactionBody, id: &Hash) -> Result<(), PlanError> {
        let Some(Expiry { height: expiry_height, .. }) = body.expiry else {
            return Ok(require_condition(body.action.is_idempotent(), Refusal::MissingExpiry)?);
        };
        let max_height = self.height + MAX_TRANSACTION_LIFETIME_BLOCKS;
        match self.get_row::<Receipts>(&(expiry_height, *id))? {
            Some(Receipt { refusal: None, .. }) => Err(Refusal::Duplicate)?,
            Some(Receipt { height, .. }) => Err(Refusal::AlreadyRefused { height })?,
            None if expiry_height < self.height => Err(Refusal::Expired { expiry_height })?,
            None if expiry_height > max_height => {
                Err(Refusal::ExpiryTooHigh { expiry_height, max_height })?
            }
            None => Ok(()),
        }
    }

    /// Writes a receipt only within the transaction's lifetime and only once, so that an earlier
    /// receipt, or a proof of its absence after the expiry, stays true.
    fn record_refusal(
        &mut self,
        body: &TransactionBody,
        id: &Hash,
        refusal: Refusal,
    ) -> Result<()> {
        if split_error(self.validate_expiry(body, id))?.is_ok() {
            self.write_receipt(body, id, Some(refusal));
        }
        Ok(())
    }

    pub fn write_receipt(&mut self, body: &TransactionBody, id: &Hash, refusal: Option<Refusal>) {
        if let Some(expiry) = body.expiry {
            let receipt =
                Receipt { height: self.height, refusal: refusal.map(Refusal::remove_wording) };
            self.put_row::<Receipts>(&(expiry.height, *id), &receipt);
        }
    }
}
