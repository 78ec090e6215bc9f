//! A scenario with every kind of action, and the encodings that signatures cover.

use super::data::{create_data_acknowledgement, create_data_verdict, create_pack};
use super::support::*;

/// Applies one transaction per block and keeps the blocks.
struct Recorder {
    chain: TestChain,
    blocks: Vec<Vec<Transaction>>,
}

impl Recorder {
    fn record_action(&mut self, account: AccountId, signer: PublicKey, action: Action) {
        let transaction = self.chain.create_transaction(account, signer, action);
        self.record_transaction(transaction);
    }

    fn record_transaction(&mut self, transaction: Transaction) {
        self.chain.submit_transaction(&transaction).unwrap();
        self.chain.advance_blocks(1);
        self.blocks.push(vec![transaction]);
    }

    fn record_empty_blocks(&mut self, block_count: usize) {
        self.chain.advance_blocks(block_count as u64);
        self.blocks.extend(vec![Vec::new(); block_count]);
    }

    /// Stores a pack, and the result of a second job that `trace` fits.
    fn record_storage(&mut self, mut trace: Trace) {
        let (jobs, pack) = (vec![self.chain.get_row::<JobSpecs>(&JOB)], create_pack(0, 4));
        let (job, shards) = (JobId { batch: 1, index: 0 }, Some(pack.shards));
        trace.terminal_state.result_bytes = 100;
        for (account, action) in [
            (SUBMITTER, Action::RegisterData(vec![pack])),
            (SUBMITTER, Action::CreateBatch(create_batch_spec("storage", &jobs, &[]))),
            (SUBMITTER, Action::AddJobs { batch: 1, first_index: 0, jobs }),
            (EXECUTOR, Action::Claim { job, trace: TraceReference::Full(trace.into()), shards }),
        ] {
            self.record_action(account, account, action);
        }
        for key in [0, 1, 2].map(get_validator) {
            self.record_action(
                key,
                key,
                Action::AcknowledgeShards { generation: 0, groups: vec![(0, 1)] },
            );
            self.record_action(key, key, create_data_acknowledgement(0, 1));
        }
        for key in [0, 1].map(get_validator) {
            self.record_action(key, key, create_data_verdict(1, 0));
        }
    }

    /// Applies the actions that the scenario of a dispute lacks.
    fn record_other_actions(&mut self) {
        let (program, owners) = (self.chain.get_row::<JobSpecs>(&JOB).program, [SUBMITTER].into());
        let jobs = Vec::from_iter((0..2).map(|index| create_job_spec(index, program, 1000)));
        let (spec, rates) = (create_batch_spec("rated", &jobs, &[]), [(program, 500)].into());
        let (slot_count, core_count, machine_version) = (1, 1, 2);
        for (account, action) in [
            (
                EXECUTOR,
                Action::RegisterWorker(Registration {
                    owners,
                    ..Registration::new(Role::Executor, slot_count, core_count, machine_version)
                }),
            ),
            (SUBMITTER, Action::CreateRatedBatch { spec, rates }),
            (SUBMITTER, Action::AddJobs { batch: 2, first_index: 0, jobs }),
            (SUBMITTER, Action::AbortJobs { batch: 2, first_index: 0, job_count: 2 }),
        ] {
            self.record_action(account, account, action);
        }
        let change = RuleChange {
            protocol_parameters: ProtocolParameters { verifier_bond: Amount::from_units(20_000) },
            index: 0,
            parameters: Parameters { watch_cores: 7, ..self.chain.genesis.parameters },
            program_caps: [(program, Some(400))].into(),
            default_owners: [(WATCHER, false)].into(),
        };
        let issuance = Issuance { name: "funding".into(), recipient: WATCHER, amount: Amount(5) };
        for key in [0, 1, 2].map(get_validator) {
            let transfer = Action::Transfer { recipient: key, amount: Amount(100) };
            self.record_action(SUBMITTER, SUBMITTER, transfer);
            self.record_action(key, key, Action::ApproveRules(change.clone().into()));
            self.record_action(key, key, Action::ApproveIssuance(issuance.clone()));
        }
        self.record_transaction(self.chain.create_watermark(0, [self.chain.height; 4]));
        assert_eq!(self.chain.get_row::<ActiveParameters>(&()), (1, change.parameters));
    }

    fn record_certificate(&mut self, truth: &History, target: ReplayTarget) {
        let statement = self.chain.create_statement(truth, target).unwrap();
        for key in [0, 1].map(get_validator) {
            self.record_action(key, key, Action::Attest(statement.clone()));
        }
    }
}

/// Returns a new chain, and blocks in which one job meets every action and kind of evidence.
pub fn record_scenario() -> (TestChain, Vec<Vec<Transaction>>) {
    let genesis = create_genesis(3);
    let initial_chain = TestChain::new(genesis);
    let mut recorder = Recorder { chain: initial_chain.clone(), blocks: Vec::new() };
    let (elf, worker) = (create_program(200), get_worker(0));
    let jobs = vec![create_job_spec(0, hash_program(&elf), 1000)];
    let truth = History::execute_job(&elf, &jobs[0]);
    let trace = initial_chain.create_trace(&truth);
    for (account, signer, action) in [
        (SUBMITTER, SUBMITTER, Action::Transfer { recipient: EXECUTOR, amount: Amount(5) }),
        (WATCHER, WATCHER, Action::AuthorizeWorker { worker, is_authorized: true }),
        (
            WATCHER,
            WATCHER,
            Action::AuthorizeSubmitter { submitter: SUBMITTER, is_authorized: true },
        ),
        (WATCHER, worker, create_registration(Role::Watcher, 2, 1)),
        (EXECUTOR, EXECUTOR, create_registration(Role::Executor, 2, 1)),
        (SUBMITTER, SUBMITTER, create_upload(&elf)),
        (SUBMITTER, SUBMITTER, Action::CreateBatch(create_batch_spec("night", &jobs, &[WATCHER]))),
        (SUBMITTER, SUBMITTER, Action::AddJobs { batch: 0, first_index: 0, jobs }),
        (WATCHER, worker, Action::ReleaseSlots { jobs: vec![JOB] }),
        (EXECUTOR, EXECUTOR, create_claim(JOB, &trace)),
        (
            WATCHER,
            worker,
            Action::Claim {
                job: JOB,
                trace: TraceReference::Digest(trace.compute_digest()),
                shards: None,
            },
        ),
    ] {
        recorder.record_action(account, signer, action);
    }
    let sybils = [0, 1, 2].map(|index| Player {
        account: get_sybil(index),
        history: truth.forge_run(10 + 64 * index as u64, 200, 0),
    });
    for Player { account, history } in &sybils {
        recorder.record_action(
            *account,
            *account,
            create_claim(JOB, &initial_chain.create_trace(history)),
        );
    }
    let players = [Player { account: EXECUTOR, history: truth.clone() }, sybils[0].clone()];
    let (account, refutation) = recorder.chain.plan_refutations(&players).pop().unwrap();
    recorder.record_action(account, account, refutation);
    recorder.record_empty_blocks(6);
    recorder.record_empty_blocks(35);
    recorder.record_certificate(&truth, recorder.chain.list_replay_targets()[0]);
    recorder.record_empty_blocks(20);
    recorder.record_certificate(&truth, ReplayTarget::Job);
    let evidence = [
        Evidence::Step { step: 9 },
        Evidence::SegmentReplay { segment_index: 1 },
        Evidence::JobReplay,
    ];
    assert_eq!(recorder.chain.list_eliminations()[2..], evidence.map(Some));
    recorder.record_storage(trace);
    let run = super::payments::create_run_start(1, super::payments::create_chunk(0));
    let decision = super::payments::create_decision(PaymentDecision::Release, 0);
    for action in [
        Action::from(PaymentAction { batch: 0, previous_sequence: 0, change: decision }),
        Action::from(PaymentAction { batch: 0, previous_sequence: 1, change: run }),
        Action::NamedTransfer { name: "rent".into(), recipient: WATCHER, amount: Amount(1) },
    ] {
        recorder.record_action(SUBMITTER, SUBMITTER, action);
    }
    recorder.record_other_actions();
    (initial_chain, recorder.blocks)
}

#[test]
fn every_action_round_trips() {
    let (_, blocks) = record_scenario();
    let json = serde_json::to_string(&blocks).unwrap();
    assert_eq!(serde_json::from_str::<Vec<Vec<Transaction>>>(&json).unwrap(), blocks);
    assert_eq!(decode(&encode(&blocks)), Ok(blocks));
}
