//! Gives a new devnet the rows and the archive of many settled and paid nights.
//!
//! The ledger settles one night in memory, on claims that nobody has executed. The other nights copy
//! its rows with other inputs. The ledger then records each night's payments, and seals all but the
//! last week. Job ids and the program repeat, which is the worst case for the index of paid jobs.

use crate::bench::JobOptions;
use anyhow::{Result, ensure};
use gerdt_jobs_file::JobList;
use gerdt_payments::JobFacts;
use gerdt_store::Store;
use gerdt_types::archive::{ARCHIVED_TABLE_IDS, hash_page, list_new_pages};
use gerdt_types::limits::{MAX_SLOT_COUNT, MAX_TRANSACTION_BYTES};
use gerdt_types::tables::{
    ArchiveRoots, BatchNames, Batches, DeclaredBatches, JobNames, JobSpecs, Jobs, NewPages,
    PaymentEntries, PaymentLogs, ProgramChunks, Programs, Receipts, RetiredCommitments, Table,
    Tasks,
};
use gerdt_types::{
    AccountId, Action, Amount, Batch, BatchEvent, BatchNumber, BatchSpec, Block, Changes, Expiry,
    Genesis, Hash, Header, Height, Job, JobId, JobSpec, LogChange, MAX_CHUNK_KEY_COUNT,
    MAX_CHUNK_PAYMENT_COUNT, PaidKey, PaymentAction, PaymentEntry, PaymentRun, PublicKey,
    Registration, Role, RunChunk, RunFile, RunPayment, SecretKey, Signature, TableRead, Task,
    Trace, TraceReference, Transaction, TransactionBody, Watermark, encode, hash_job_name,
    hash_jobs, hash_program, hash_run_payments, hash_value,
};
use gerdt_vm::{MACHINE_VERSION, Status, TerminalState, compute_result_root};
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, path::Path};

/// The nights that are younger than the default `result_retention_blocks`.
const LIVE_NIGHT_COUNT: u32 = 7;
const STEP_COUNT: u64 = 10_000;
const JOBS_PER_TRANSACTION: usize = 256;
const ROWS_PER_COMMIT: usize = 200_000;
/// The live tables that outlast a night. The others describe workers and heights that the devnet lacks.
const KEPT_TABLE_IDS: [u8; 10] = [
    ArchiveRoots::ID,
    Batches::ID,
    BatchNames::ID,
    Programs::ID,
    ProgramChunks::ID,
    RetiredCommitments::ID,
    PaymentLogs::ID,
    PaymentEntries::ID,
    DeclaredBatches::ID,
    gerdt_ledger::ChainStates::ID,
];

/// A chain in memory. The ledger checks no signature, so its transactions have none.
struct Chain<'a> {
    genesis: Genesis,
    state: BTreeMap<Vec<u8>, Vec<u8>>,
    height: Height,
    owner: AccountId,
    archive_directory: &'a Path,
}

fn create_key(name: &str) -> PublicKey {
    SecretKey::from_seed(hash_value("past worker", &name).0).get_public_key()
}

/// Writes `night_count` nights of `job_count` jobs of `owner` into the new `data_dir` of a validator.
pub(super) fn write_past_nights(
    data_dir: &Path,
    mut genesis: Genesis,
    owner: AccountId,
    (night_count, job_count): (u32, u32),
) -> Result<()> {
    let archive_directory = &data_dir.join("archive");
    fs::create_dir_all(archive_directory)?;
    genesis.balances = [owner, create_key("executor")].map(|id| (id, Amount(1 << 60))).into();
    (genesis.parameters.retention_blocks, genesis.parameters.watch_cores) = (1, 1 << 20);
    let mut chain = Chain { genesis, state: BTreeMap::new(), height: 0, owner, archive_directory };
    chain.commit_changes(&gerdt_ledger::create_genesis_changes(&chain.genesis))?;
    let options = JobOptions {
        job_count,
        min_steps: STEP_COUNT,
        max_steps: STEP_COUNT,
        ..Default::default()
    };
    let (batch, jobs) = chain.settle_night(options.load_jobs(0)?)?;
    let mut paid_ids = BTreeSet::new();
    for number in 0..night_count {
        let jobs =
            if number == 0 { jobs.clone() } else { chain.copy_night(number, &batch, &jobs)? };
        chain.pay_night(number, &jobs, &mut paid_ids)?;
        if number + LIVE_NIGHT_COUNT < night_count {
            chain.run_sealing_pass()?;
        }
    }
    let is_kept =
        |key: &[u8]| KEPT_TABLE_IDS.contains(&key[0]) || ARCHIVED_TABLE_IDS.contains(&key[0]);
    let rows = Vec::from_iter(chain.state.iter().filter(|(key, _)| is_kept(key)));
    let store = Store::open(data_dir.join("state"))?;
    for rows in rows.chunks(ROWS_PER_COMMIT) {
        let changes = rows.iter().map(|&(key, value)| (key, Some(value))).collect();
        store.commit(0, &changes, &Changes::new())?;
    }
    let live_bytes = store.get_snapshot().get_size_bytes();
    tracing::info!(night_count, live_row_count = rows.len(), live_bytes, "wrote the past nights");
    Ok(())
}

impl Chain<'_> {
    fn commit_changes(&mut self, changes: &Changes) -> Result<()> {
        for page in list_new_pages(changes)? {
            fs::write(self.archive_directory.join(hash_page(&page).to_string()), page)?;
        }
        for (key, value) in changes.iter() {
            match value {
                Some(value) => self.state.insert(key.to_vec(), value.to_vec()),
                None => self.state.remove(key),
            };
        }
        Ok(())
    }

    /// Applies a block of `actions`, each with its account and its signer, and of every watermark.
    fn apply_block(&mut self, actions: Vec<(AccountId, PublicKey, Action)>) -> Result<()> {
        let watermark =
            Watermark { set_index: 0, final_height: self.height, end_heights: [self.height; _] };
        let keys = self.genesis.validators.0.iter().map(|validator| validator.operator_key);
        let watermarks = keys.map(|key| (key, key, Action::Watermark(watermark)));
        self.height += 1;
        let transactions =
            actions.into_iter().chain(watermarks).map(|(account, signer, action)| {
                let expiry =
                    (!action.is_idempotent()).then_some(Expiry { height: self.height, salt: 0 });
                let principal = (account != signer).then_some(account);
                let body = TransactionBody { signer, principal, expiry, action };
                Transaction { body, signature: Signature([0; 64]) }
            });
        let header = Header { height: self.height, ..Block::create_genesis(&Hash([0; 32])).header };
        let block = Block::new(header, transactions.collect());
        self.commit_changes(&gerdt_ledger::apply_block(&self.genesis, &self.state, &block)?)?;
        for (_, receipt) in self.state.scan_rows::<Receipts>(&self.height, usize::MAX)? {
            ensure!(receipt.refusal.is_none(), "the ledger has refused an action: {receipt:?}");
        }
        Ok(())
    }

    fn apply_owner_actions(&mut self, actions: impl IntoIterator<Item = Action>) -> Result<()> {
        self.apply_block(
            actions.into_iter().map(|action| (self.owner, self.owner, action)).collect(),
        )
    }

    /// Settles `list` as the first batch, and returns its rows once the claims are pruned.
    fn settle_night(&mut self, list: JobList) -> Result<(Batch, Vec<(JobSpec, Job)>)> {
        let (owner, [executor, watcher]) = (self.owner, ["executor", "watcher"].map(create_key));
        let mut actions = vec![Action::AuthorizeWorker { worker: watcher, is_authorized: true }];
        for elf in &list.programs {
            let (program, chunks) = (hash_program(elf), elf.chunks(MAX_TRANSACTION_BYTES / 2));
            let chunk_count = chunks.len() as u32;
            actions.extend((0..).zip(chunks).map(|(chunk_index, bytes)| Action::UploadProgram {
                program,
                chunk_index,
                chunk_count,
                bytes: bytes.to_vec(),
            }));
        }
        actions.push(Action::CreateBatch(BatchSpec {
            name: "past-0".into(),
            machine_version: MACHINE_VERSION,
            job_count: list.jobs.len() as u32,
            total_limit: list.jobs.iter().map(|job| job.limit).sum(),
            jobs_digest: hash_jobs(&list.jobs),
            verifiers: vec![owner],
        }));
        let chunks =
            (0..).step_by(JOBS_PER_TRANSACTION).zip(list.jobs.chunks(JOBS_PER_TRANSACTION));
        actions.extend(chunks.map(|(first_index, jobs)| Action::AddJobs {
            batch: 0,
            first_index,
            jobs: jobs.to_vec(),
        }));
        self.apply_owner_actions(actions)?;

        let workers = [(executor, executor, Role::Executor), (owner, watcher, Role::Watcher)];
        let register_worker = |(account, key, role)| {
            let registration =
                Registration::new(role, MAX_SLOT_COUNT, MAX_SLOT_COUNT, MACHINE_VERSION);
            (account, key, Action::RegisterWorker(registration))
        };
        self.apply_block(workers.map(register_worker).into())?;
        while !self.state.scan_rows::<gerdt_ledger::internals::JobStates>(&(), 1)?.is_empty() {
            ensure!(
                self.height < self.genesis.parameters.result_retention_blocks,
                "the past night does not settle"
            );
            let mut claims = Vec::new();
            for (account, key, _) in workers {
                for ((_, job, _), task) in self.state.scan_rows::<Tasks>(&key, usize::MAX)? {
                    if let Task::Execute { is_claimable: true, .. } = task {
                        claims.push((account, key, create_claim(job)));
                    }
                }
            }
            self.apply_block(claims)?;
        }
        let records = self.state.scan_rows::<Jobs>(&(), usize::MAX)?.into_iter().map(|row| row.1);
        let batch =
            self.state.get_row::<Batches>(&0)?.expect("the first block has created the batch");
        Ok((batch, list.jobs.into_iter().zip(records).collect()))
    }

    /// Adds the settled `jobs` of `batch` as the batch `number`, with other inputs.
    fn copy_night(
        &mut self,
        number: BatchNumber,
        batch: &Batch,
        jobs: &[(JobSpec, Job)],
    ) -> Result<Vec<(JobSpec, Job)>> {
        let mut jobs = jobs.to_vec();
        for (index, (spec, job)) in (0..).zip(&mut jobs) {
            let id = JobId { batch: number, index };
            spec.input.extend(number.to_le_bytes());
            self.state
                .insert(JobNames::encode_key(&(number, hash_job_name(&spec.name))), encode(&index));
            self.state.insert(JobSpecs::encode_key(&id), encode(spec));
            self.state.insert(Jobs::encode_key(&id), encode(job));
        }
        let (name, jobs_digest) =
            (format!("past-{number}"), hash_jobs(jobs.iter().map(|row| &row.0)));
        let spec = BatchSpec { name, jobs_digest, ..batch.spec.clone() };
        self.apply_owner_actions([Action::CreateBatch(spec.clone())])?;
        self.state.insert(Batches::encode_key(&number), encode(&Batch { spec, ..batch.clone() }));
        Ok(jobs)
    }

    /// Declares the batch `number` as an event, and records a run of all its `jobs`.
    fn pay_night(
        &mut self,
        number: BatchNumber,
        jobs: &[(JobSpec, Job)],
        paid_ids: &mut BTreeSet<PaidKey>,
    ) -> Result<()> {
        let (mut payments, mut keys) = (Vec::new(), BTreeSet::new());
        for (job_index, (spec, job)) in (0..).zip(jobs) {
            let facts = JobFacts::new(job_index, spec, Some(job));
            payments.push(RunPayment {
                job_index,
                amount: facts.get_payout(),
                is_additional: false,
            });
            keys.extend(
                paid_ids
                    .insert(facts.id_key)
                    .then_some(facts.id_key)
                    .into_iter()
                    .chain([facts.content_key]),
            );
        }
        let mut keys = keys.into_iter();
        let chunks = payments.chunks(MAX_CHUNK_PAYMENT_COUNT).map(|payments| RunChunk {
            payments: payments.to_vec(),
            new_keys: keys.by_ref().take(MAX_CHUNK_KEY_COUNT).collect(),
            ..RunChunk::default()
        });
        let run = PaymentRun {
            name: "morning".into(),
            timestamp_s: 0,
            observed_height: 0,
            is_batch_aborted: false,
            unit: None,
            chunk_count: chunks.len() as u32,
            payments_digest: hash_run_payments(&payments),
            files: vec![RunFile {
                payment_count: payments.len() as u32,
                accounts: Default::default(),
            }],
            needs_approval: false,
        };
        let event = BatchEvent::Named(format!("past-{number}"));
        let declaration =
            LogChange::Append(PaymentEntry::Declaration { event, distinct_batches: Vec::new() });
        let changes = (0..).zip(chunks).map(|(chunk_index, chunk)| match chunk_index {
            0 => LogChange::StartRun { run: run.clone(), first_chunk: chunk },
            _ => LogChange::AddChunk { chunk_index, chunk },
        });
        // The declaration and the start of the run each take a sequence number.
        let sequence = self.state.get_row::<PaymentLogs>(&self.owner)?.unwrap_or_default().sequence;
        let actions = (0..).zip([declaration].into_iter().chain(changes)).map(|(index, change)| {
            Action::from(PaymentAction {
                batch: number,
                previous_sequence: sequence + index.min(2),
                change,
            })
        });
        self.apply_owner_actions(actions)
    }

    /// Shortens the retention until a block seals nothing.
    fn run_sealing_pass(&mut self) -> Result<()> {
        let retention_blocks =
            std::mem::replace(&mut self.genesis.parameters.result_retention_blocks, 1);
        self.height += 1;
        self.apply_block(Vec::new())?;
        while !self.state.scan_rows::<NewPages>(&(), 1)?.is_empty() {
            self.apply_block(Vec::new())?;
        }
        self.genesis.parameters.result_retention_blocks = retention_blocks;
        Ok(())
    }
}

fn create_claim(job: JobId) -> Action {
    let terminal_state = TerminalState {
        status: Status::Halted,
        step_count: STEP_COUNT,
        payout: 100 + u64::from(job.index),
        result_root: compute_result_root(&[]),
        result_bytes: 0,
        machine_hash: hash_value("past machine", &job),
    };
    let trace = TraceReference::Full(Trace { checkpoints: Vec::new(), terminal_state }.into());
    Action::Claim { job, trace, shards: None }
}
