//! The time that a validator needs to execute and commit a transaction, at worst.
//!
//! Leaders fill blocks by these estimates. No state depends on them. The ledger's tests compare them
//! with the rows and bytes that every applied transaction touches (journal/transaction-costs.md).

use crate::job_sets::is_same_page;
use crate::ledger::{Ledger, Result};
use crate::packed::Packed;
use crate::scheduler::{Pool, Run, Schedule};
use crate::schema::JobStates;
use crate::settlement::IMMEDIATE_CLAIM_COUNT;
use gerdt_types::limits::{MAX_ABORTED_JOB_COUNT, MAX_PROGRAM_CHUNK_COUNT, MAX_SERVED_OWNER_COUNT};
use gerdt_types::storage::{count_holder_bits, list_group_members};
use gerdt_types::tables::{
    AcknowledgementGroups, Batches, EncodingChecks, JobSpecs, Jobs, KeyPolicies, Replays, Table,
    Traces, WorkerStates,
};
use gerdt_types::{
    AccountId, Action, ClaimMember, Hash, Job, JobId, Lane, MAX_VALIDATOR_COUNT, TraceReference,
    Transaction, TransactionBody, get_encoded_length,
};
use gerdt_types::{Registration, TaskKey, tables::Tasks};
use gerdt_vm::{Program, compute_stride};
use std::collections::BTreeSet;

/// A transaction's own bytes are copied, hashed and logged at this rate.
const BYTES_PER_US: u64 = 128;
/// Loading and hashing one page of a program, with its path in the memory tree.
const PROGRAM_PAGE_US: u64 = 12;
/// What each verifier after the first adds to a job: its queue entry.
const VERIFIER_RUN_US: u64 = 4;
/// Admitting a claim, with the lease that it ends and its job's settlement.
const CLAIM_US: u64 = 70;
/// The same in a group, after a member with which it shares the rows of its batch and bitmaps.
const NEIGHBOR_CLAIM_US: u64 = 36;
/// The same after the member of the previous job, whose rows are on the same pages.
const ADJACENT_CLAIM_US: u64 = 18;
/// What a result's encoding adds to that.
const ADJACENT_RESULT_US: u64 = 10;
/// Admitting one job of a run of consecutive ones.
const ADDED_JOB_US: u64 = 9;
/// Each further lease that a claim ends.
const ENDED_LEASE_US: u64 = 30;
/// Moving a job forward in one verifier's queue, after a claim of an untrusted account.
const QUEUE_MOVE_US: u64 = 30;
/// Starting a game, without the bytes of the job's traces and input.
const CHALLENGE_US: u64 = 60;
/// Refunding one claim of a settled job, and paying its reward.
const CLOSED_CLAIM_US: u64 = 20;
/// Applying a certificate, which can settle the job and close its first claims.
const CERTIFICATE_US: u64 = 370;
/// Marking one encoding as stored or overdue, and paying its fee.
const ENCODING_US: u64 = 40;
/// Writing one row of `PaidKeys`. It also bounds the paths of the state tree that a block keeps in memory.
const PAID_KEY_US: u64 = 16;
/// Moving an executor in the ranking of one owner that it lists.
const LISTED_OWNER_US: u64 = 4;
/// The same for the most owners.
const MAX_WORKER_US: u64 = LISTED_OWNER_US * MAX_SERVED_OWNER_COUNT as u64;
/// Releasing or returning one lease.
const LEASE_UPDATE_US: u64 = 50;
/// Checking one validator's proof of possession.
const POSSESSION_PROOF_US: u64 = 2000;

/// Returns the part of the cost of `transaction` that does not depend on the state. A lease is
/// charged to the claim that ends it, and the scheduler's budget bounds the leases of one block.
pub fn estimate_base_cost_us(transaction: &Transaction) -> u64 {
    let action_us = match &transaction.body.action {
        Action::Transfer { .. } | Action::ActivateProtocol { .. } => 13,
        Action::NamedTransfer { .. } | Action::AuthorizeSubmitter { .. } => 20,
        // It may read a batch's first entry, or rewrite the header of a run with the most files.
        Action::Payment(action) => {
            200 + PAID_KEY_US
                * action.change.get_chunk().map_or(0, |chunk| chunk.count_index_rows())
        }
        Action::Barrier | Action::SetKeys { .. } => 30,
        // These read the proposals of every key, or hash a run with the most files.
        Action::ApproveKeys(_) | Action::VoteOnRun(_) => 600,
        Action::AuthorizeWorker { .. } | Action::EnrolWorker { .. } => 30 + MAX_WORKER_US,
        Action::CreateBatch(_)
        | Action::CancelBatch { .. }
        | Action::AllowLateClose { .. }
        | Action::Watermark(_) => 30,
        Action::CreateRatedBatch { rates, .. } => 30 + 2 * rates.len() as u64,
        Action::RegisterWorker(Registration { owners, corrections_ms, .. }) => {
            30 + MAX_WORKER_US
                + LISTED_OWNER_US * owners.len() as u64
                + 2 * corrections_ms.len() as u64
        }
        Action::AbortJobs { job_count, .. } => {
            20 + 80 * u64::from(*job_count.min(&MAX_ABORTED_JOB_COUNT))
        }
        Action::ApproveRules(_) => 400,
        Action::UploadProgram { chunk_index, chunk_count, bytes, .. } => {
            let elf_bytes =
                gerdt_types::compute_max_program_bytes(*chunk_index, *chunk_count, bytes.len());
            // The upload's row lists every chunk so far.
            30 + u64::from(MAX_PROGRAM_CHUNK_COUNT) / 8
                + elf_bytes.map_or(0, |elf_bytes| {
                    elf_bytes / BYTES_PER_US
                        + PROGRAM_PAGE_US * Program::get_max_page_count(elf_bytes)
                })
        }
        Action::AddJobs { jobs, .. } => 45 + ADDED_JOB_US * jobs.len() as u64,
        Action::ReleaseSlots { jobs } | Action::ReturnLeases { jobs, .. } => {
            10 + MAX_WORKER_US + 2 * jobs.len() as u64
        }
        Action::Claim { .. } | Action::ExtendWindow { .. } => CLAIM_US,
        Action::ClaimJobs { members } => {
            CLAIM_US
                + members
                    .windows(2)
                    .map(|pair| estimate_member_us(pair[0].job, &pair[1]))
                    .sum::<u64>()
        }
        Action::RegisterData(encodings) => 30 + ENCODING_US * encodings.len() as u64,
        // It reads the approval of every validator.
        Action::ApproveIssuance(_) => 30 + 2 * MAX_VALIDATOR_COUNT as u64,
        // A witness, the signature of its assertion, and an elimination.
        Action::Refute(_) => 250,
        Action::Attest(_) | Action::ConfirmHandover { .. } => 30,
        // It reads the waiver of every validator, and may copy the successor.
        Action::WaiveHandover { .. } => 400 + 2 * MAX_VALIDATOR_COUNT as u64,
        Action::AcknowledgeShards { groups, .. } => 30 + 15 * groups.len() as u64,
        Action::WithdrawAcknowledgements(withdrawal) => 30 + 15 * withdrawal.groups.len() as u64,
        Action::AttestEncodings { .. } => 45,
        Action::ApproveValidators { validators, .. } => {
            POSSESSION_PROOF_US * validators.0.len() as u64
        }
    };
    action_us + get_encoded_length(transaction) as u64 / BYTES_PER_US
}

/// Returns the cost of `member` after that of the job `previous`.
fn estimate_member_us(previous: JobId, member: &ClaimMember) -> u64 {
    match (is_same_page(previous, member.job), member.job.index.wrapping_sub(previous.index)) {
        (false, _) => CLAIM_US,
        (true, 1) => ADJACENT_CLAIM_US + member.shards.map_or(0, |_| ADJACENT_RESULT_US),
        (true, _) => NEIGHBOR_CLAIM_US,
    }
}

/// The lane does not tell that for a verifier's claim (W1).
fn may_start_game(record: &Job, trace: &TraceReference, lane: Lane) -> bool {
    matches!(lane, Lane::Challenge | Lane::Dispute)
        || record.first_challenge_height.is_some()
        || record.void_claim_count > 0
        || (record.defender.is_some() && matches!(trace, TraceReference::Full(_)))
}

impl Ledger<'_> {
    /// Returns the cost of `transaction`, which is valid and belongs to `lane`.
    pub fn estimate_cost_us(&self, transaction: &Transaction, lane: Lane) -> Result<u64> {
        let state_us = match &transaction.body.action {
            Action::Claim { job, trace, .. } => {
                self.estimate_claims_us(&transaction.body, [(job, trace)], lane)?
            }
            Action::ClaimJobs { members } => {
                let claims = members.iter().map(|member| (&member.job, &member.trace));
                self.estimate_claims_us(&transaction.body, claims, lane)?
            }
            // Each missing attestation is charged an equal share, as for an acknowledgement.
            Action::Attest(statement) => {
                let replay = self.get_existing_row::<Replays>(&statement.get_replay_key())?;
                let threshold = self.validators.get_max_faulty_count() + 1;
                CERTIFICATE_US
                    .div_ceil(threshold.saturating_sub(replay.attestations.len()).max(1) as u64)
            }
            Action::AddJobs { batch, jobs, .. } => {
                let verifier_count = self.get_existing_row::<Batches>(batch)?.spec.verifiers.len();
                // The owner's share of each verifier counts as one more job.
                VERIFIER_RUN_US * (verifier_count.saturating_sub(1) * (jobs.len() + 1)) as u64
            }
            Action::ReleaseSlots { jobs } | Action::ReturnLeases { jobs, .. } => {
                let mut lease_count = 0;
                for &id in BTreeSet::from_iter(jobs) {
                    let key = (transaction.body.signer, id, TaskKey::Execute);
                    lease_count += u64::from(self.has_row::<Tasks>(&key)?);
                }
                LEASE_UPDATE_US * lease_count
            }
            &Action::AttestEncodings { group_index, valid_bits, invalid_bits } => {
                self.estimate_verdicts_us(group_index, valid_bits | invalid_bits)?
            }
            Action::AcknowledgeShards { groups, .. } => {
                let index = self.find_holder_index(transaction.body.signer)?.unwrap_or_default();
                let costs_us =
                    groups.iter().map(|group| self.estimate_tally_us(index.into(), *group));
                costs_us.sum::<Result<_>>()?
            }
            _ => 0,
        };
        let policy_key = KeyPolicies::encode_key(&transaction.body.get_account());
        let policy_bytes = self.state.read_bytes(&policy_key)?.map_or(0, |bytes| bytes.len());
        let policy_us = policy_bytes as u64 / BYTES_PER_US;
        Ok(estimate_base_cost_us(transaction) + policy_us + state_us)
    }

    /// Returns what the state adds to `claims`, which `body` makes in `lane`.
    fn estimate_claims_us<'t>(
        &self,
        body: &TransactionBody,
        claims: impl IntoIterator<Item = (&'t JobId, &'t TraceReference)>,
        lane: Lane,
    ) -> Result<u64> {
        let state = self.get_row::<WorkerStates>(&body.signer)?;
        let worker_us = LISTED_OWNER_US * state.map_or(0, |state| state.owners.len()) as u64;
        let mut total_us = 0;
        for (id, trace) in claims {
            // A member of a valid group may name any job.
            let Some(record) = self.get_row::<Jobs>(id)? else { continue };
            total_us +=
                worker_us + self.estimate_settlement_us(id, &record, &body.get_account())?;
            if let Some(Packed(state)) = self.get_row::<JobStates>(id)? {
                let own_pool = Pool::Watchers(body.get_account());
                let is_ended = |run: &&Run| [Pool::Executors, own_pool].contains(&run.pool);
                let runs = state.schedule.runs.iter().filter(is_ended);
                let lease_count = runs.map(|run| run.leases.len() as u64).sum::<u64>();
                total_us += ENDED_LEASE_US * lease_count.saturating_sub(1);
                total_us += self.estimate_queue_moves_us(&state.schedule, body.get_account())?;
            }
            if may_start_game(&record, trace, lane) {
                // It compares two traces of any valid length, and may hash the input.
                let spec = self.get_existing_row::<JobSpecs>(id)?;
                let stride = compute_stride(spec.step_limit, self.rules.min_stride_steps);
                let trace_bytes = spec.step_limit.div_ceil(stride) * size_of::<Hash>() as u64;
                total_us +=
                    CHALLENGE_US + (trace_bytes + spec.count_input_bytes() as u64) / BYTES_PER_US;
            } else if let TraceReference::Digest(digest) = *trace {
                let trace = self.state.read_bytes(&Traces::encode_key(&(*id, digest)))?;
                total_us += trace.map_or(0, |bytes| bytes.len() as u64) / BYTES_PER_US;
            }
        }
        Ok(total_us)
    }

    fn estimate_queue_moves_us(&self, schedule: &Schedule, account: AccountId) -> Result<u64> {
        if !schedule.is_lease_holder(account)
            || self.get_reputation((schedule.owner, account))?.is_trusted(self.height)
        {
            return Ok(0);
        }
        let queued_runs = schedule.runs.iter().filter(|run| run.leases.is_empty());
        Ok(QUEUE_MOVE_US * queued_runs.count() as u64)
    }

    /// After the window's deadline, the last verifier's claim settles the job `id` (C6).
    fn estimate_settlement_us(&self, id: &JobId, record: &Job, account: &AccountId) -> Result<u64> {
        if record.window_deadline_height > Some(self.height) {
            return Ok(0);
        }
        let verifiers = self.get_existing_row::<Batches>(&id.batch)?.spec.verifiers;
        let closed_count = u64::from(record.claim_count).min(IMMEDIATE_CLAIM_COUNT as u64);
        Ok(u64::from(verifiers.contains(account)) * CLOSED_CLAIM_US * closed_count)
    }

    /// Only the acknowledgement that completes a quorum updates an encoding. Each of the missing
    /// ones is charged an equal share, so a block that holds them all is charged the whole.
    fn estimate_tally_us(
        &self,
        holder_index: usize,
        (group_index, bits): (u64, u64),
    ) -> Result<u64> {
        let group = self.get_row::<AcknowledgementGroups>(&group_index)?.unwrap_or_default();
        let quorum_count = self.validators.get_quorum_count();
        // Workers upload independently, so the encodings of a group are at different stages.
        let new_bits = bits & group.get_awaited_bits(holder_index);
        let shares_ns = list_group_members(group_index, new_bits).map(|number| {
            let missing_count = quorum_count.saturating_sub(group.count_acknowledgements(number));
            (1000 * ENCODING_US).div_ceil(missing_count.max(1) as u64)
        });
        Ok(shares_ns.sum::<u64>() / 1000)
    }

    /// Charges each missing verdict an equal share of storing or deleting its encoding.
    fn estimate_verdicts_us(&self, group_index: u64, bits: u64) -> Result<u64> {
        let group = self.get_row::<EncodingChecks>(&group_index)?.unwrap_or_default();
        let shares_us = list_group_members(group_index, bits & group.pending_bits).map(|number| {
            let verdict_count = count_holder_bits(&group.valid_bits, number)
                .max(count_holder_bits(&group.invalid_bits, number));
            let missing_count =
                self.validators.get_max_faulty_count().saturating_sub(verdict_count);
            ENCODING_US.div_ceil(missing_count as u64 + 1)
        });
        Ok(shares_us.sum())
    }
}
