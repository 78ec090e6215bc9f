//! The small ranges that an operation on a batch reads. A missing one costs a round trip, and changes no answer.

use super::BatchRequest;
use crate::{Client, EventDeclaration, Signer};
use gerdt_types::tables::{
    AccountWorkers, Accounts, ActiveParameters, ActiveProtocolParameters, ActiveProtocolVersion,
    ArchiveRoots, BatchNames, Batches, DeclaredBatches, DeclaredRates, DefaultOwners,
    ExecutionCounts, JobSpecs, Jobs, KeyFees, KeyPolicies, OutstandingWork, PaidKeys,
    PaymentEntries, PaymentLogs, ProgramCaps, Programs, RetiredCommitments, RunPayments,
    SubmitterAuthorizations, Table, UrgentWork,
};
use gerdt_types::{AccountId, BatchEvent, BatchNumber, KeyRange, hash_name};
use gerdt_vm::MACHINE_VERSION;

/// A batch with more programs reads the others itself.
const MAX_PROGRAM_COUNT: usize = 4;

fn get_declarer_range(owner: AccountId, event: &BatchEvent) -> KeyRange {
    DeclaredBatches::get_prefix_range(&(owner, event.compute_target()))
}

/// Returns what a submission reads once the batch has its `number`.
pub(super) fn list_batch_ranges(owner: AccountId, number: BatchNumber) -> [KeyRange; 4] {
    [
        Batches::get_prefix_range(&number),
        PaymentEntries::get_prefix_range(&number),
        get_declarer_range(owner, &BatchEvent::RetryOf(number)),
        DeclaredRates::get_prefix_range(&number),
    ]
}

impl Client {
    /// Returns a client for the reads that precede the loading of the jobs of batch `name`.
    pub fn with_declaration_cache(
        &self,
        owner: AccountId,
        name: &str,
        event: Option<&EventDeclaration>,
    ) -> Self {
        let get_name_range = |name| BatchNames::get_prefix_range(&(owner, hash_name(name)));
        let event_range = event.map(|event| match event {
            EventDeclaration::Event(name) => {
                get_declarer_range(owner, &BatchEvent::Named(name.clone()))
            }
            EventDeclaration::RetryOf(id) | EventDeclaration::Corrects(id) => get_name_range(id),
        });
        let ranges = [get_name_range(name), PaymentLogs::get_prefix_range(&owner)];
        self.with_read_cache(ranges.into_iter().chain(event_range))
    }

    /// Returns a client for the checks and the submission of `request`.
    pub fn with_submission_cache(&self, signer: &Signer, request: &BatchRequest) -> Self {
        let owner = signer.get_account();
        let mut ranges = vec![
            ActiveParameters::get_prefix_range(&()),
            ActiveProtocolParameters::get_prefix_range(&()),
            ActiveProtocolVersion::get_prefix_range(&()),
            ProgramCaps::get_prefix_range(&()),
            Accounts::get_prefix_range(&owner),
            KeyPolicies::get_prefix_range(&owner),
            KeyFees::get_prefix_range(&(owner, signer.get_public_key())),
            OutstandingWork::get_prefix_range(&()),
            UrgentWork::get_prefix_range(&owner),
            DefaultOwners::get_prefix_range(&owner),
        ];
        for &verifier in &request.verifiers {
            ranges.push(SubmitterAuthorizations::get_prefix_range(&(verifier, owner)));
            ranges.push(AccountWorkers::get_prefix_range(&verifier));
        }
        for program in request.list_program_hashes().into_iter().take(MAX_PROGRAM_COUNT) {
            ranges.push(Programs::get_prefix_range(&program));
            ranges.push(RetiredCommitments::get_prefix_range(&(program, MACHINE_VERSION)));
        }
        self.with_declaration_cache(owner, &request.name, request.event.as_ref())
            .with_read_cache(ranges)
    }

    /// Returns a client for the reads of the payments of batch `number`.
    pub fn with_payment_cache(&self, owner: AccountId, number: BatchNumber) -> Self {
        let table_ids =
            [Jobs::ID, JobSpecs::ID, ExecutionCounts::ID, RunPayments::ID, PaidKeys::ID];
        let ranges = [
            PaymentLogs::get_prefix_range(&owner),
            KeyPolicies::get_prefix_range(&owner),
            Batches::get_prefix_range(&number),
            get_declarer_range(owner, &BatchEvent::RetryOf(number)),
            PaymentEntries::get_prefix_range(&number),
            ExecutionCounts::get_prefix_range(&number),
        ];
        self.with_read_cache(table_ids.iter().map(ArchiveRoots::get_prefix_range).chain(ranges))
    }
}
