//! A watcher must not report jobs as covered while the ledger refuses its key.

use super::*;
use gerdt_worker::WorkerError;

const PRINCIPAL: u8 = 3;
const OTHER_KEY: u8 = 4;

/// Runs a watcher for `account`, calls `on_change` at each change of its status, and returns its refusal.
async fn run_until_refused(fixture: &Fixture, account: u8, mut on_change: impl FnMut()) -> Refusal {
    let account = Some(create_signer(account).get_account());
    let config = WorkerConfig { account, ..fixture.create_config(1) };
    let owner = create_signer(OWNER).get_account();
    let selection = JobSelection { owner, batch_ids: [].into(), beneficiaries: [].into() };
    let result =
        run_with_timeout(run_independent_watcher(config, selection, |_| on_change())).await;
    let Err(WorkerError::Unauthorized(refusal)) = result else { panic!("{result:?}") };
    refusal
}

/// Like [`run_until_refused`], but calls `revoke_key` after the first poll.
async fn run_until_revoked(fixture: &Fixture, account: u8, revoke_key: impl FnOnce()) -> Refusal {
    let mut revoke_key = Some(revoke_key);
    let on_change = || revoke_key.take().into_iter().for_each(|revoke| revoke());
    let refusal = run_until_refused(fixture, account, on_change).await;
    assert!(revoke_key.is_none(), "the watcher stopped before the revocation: {refusal}");
    refusal
}

#[tokio::test]
async fn a_watcher_stops_when_its_worker_key_is_revoked() {
    let (fixture, worker) = (Fixture::start().await, create_signer(WATCHER).get_account());
    let set_authorization = |is_authorized| {
        fixture.apply_actions(PRINCIPAL, [Action::AuthorizeWorker { worker, is_authorized }])
    };
    set_authorization(true);
    let refusal = run_until_revoked(&fixture, PRINCIPAL, || set_authorization(false)).await;
    assert!(matches!(refusal, Refusal::UnauthorizedWorker { .. }), "{refusal}");
}

#[tokio::test]
async fn a_watcher_stops_when_a_quorum_refuses_the_reads_of_its_revoked_key() {
    let fixture = Fixture::start().await;
    fixture.network.chain.lock().faults[..2].fill(Fault::RevokedKey);
    assert!(!fixture.network.create_client().is_credential_revoked().await);
    let refuse_reads = || fixture.network.set_all_faults(Fault::RevokedKey);
    let refusal = run_until_revoked(&fixture, WATCHER, refuse_reads).await;
    assert!(matches!(refusal, Refusal::UnauthorizedWorker { .. }), "{refusal}");
}

#[tokio::test]
async fn a_watcher_stops_when_its_account_key_is_replaced() {
    let fixture = Fixture::start().await;
    let [current, policy] = [WATCHER, PRINCIPAL]
        .map(|seed| KeyPolicy::create_initial(create_signer(seed).get_account()));
    let action = Action::SetKeys { previous_digest: current.compute_digest(), policy };
    let replace_key = || fixture.apply_actions(WATCHER, [action]);
    let refusal = run_until_revoked(&fixture, WATCHER, replace_key).await;
    assert!(matches!(refusal, Refusal::Key(KeyRefusal::MissingRole { .. })), "{refusal}");
}

#[tokio::test]
async fn a_watcher_does_not_start_with_an_enrolled_key() {
    let fixture = Fixture::start().await;
    let [principal, worker, enroller] =
        [PRINCIPAL, WATCHER, OTHER_KEY].map(|seed| create_signer(seed).get_account());
    let mut policy = KeyPolicy::create_initial(principal);
    let previous_digest = policy.compute_digest();
    policy.keys.insert(enroller, [KeyRole::Enroller].into());
    policy.daily_fee_limit = BALANCE;
    fixture.apply_actions(PRINCIPAL, [Action::SetKeys { previous_digest, policy }]);
    fixture.apply_actions_for(Some(principal), OTHER_KEY, [Action::EnrolWorker { worker }]);
    let refusal = run_until_refused(&fixture, PRINCIPAL, || {}).await;
    assert_eq!(refusal, KeyRefusal::EnrolledWatcher.into());
}

/// Makes the key `seed` of the verifier [`PRINCIPAL`] challenge a lie on [`JOB`], and lie on another job.
/// Returns that job.
fn claim_with_faulty_key(fixture: &Fixture, seed: u8) -> JobId {
    let (verifier, other_job) = (create_signer(PRINCIPAL).get_account(), JobId { index: 1, ..JOB });
    let authorize_worker = |seed| Action::AuthorizeWorker {
        worker: create_signer(seed).get_account(),
        is_authorized: true,
    };
    let submitter = create_signer(OWNER).get_account();
    let consent = Action::AuthorizeSubmitter { submitter, is_authorized: true };
    fixture.apply_actions(PRINCIPAL, [consent, authorize_worker(WATCHER), authorize_worker(seed)]);
    let registration = Registration::new(Role::Watcher, 1, 1, gerdt_vm::MACHINE_VERSION);
    fixture.apply_actions_for(Some(verifier), seed, [Action::RegisterWorker(registration)]);
    let jobs = [0, 1].map(|index| fixture.create_spec(index, SELECTED_BENEFICIARY));
    let mut actions = create_batch_actions(0, &jobs);
    let Action::CreateBatch(spec) = &mut actions[0] else { unreachable!() };
    spec.verifiers.push(verifier);
    fixture.apply_actions(OWNER, actions);
    fixture.claim_payout(JOB, 7);
    fixture.claim_payout(other_job, 42);
    let claims = [fixture.create_claim(JOB, 42), fixture.create_claim(other_job, 9)];
    fixture.apply_actions_for(Some(verifier), seed, claims);
    other_job
}

/// Buys the whole replay of `job`, and lets f+1 validators attest it.
fn replay_job(fixture: &Fixture, job: JobId) {
    for _ in 0..limits::MAX_EXTENSION_COUNT {
        let deadline_height = fixture.get_job(job).window_deadline_height.unwrap();
        fixture.apply_actions(OWNER, [Action::ExtendWindow { job, deadline_height }]);
    }
    let Action::Claim { trace: TraceReference::Full(trace), .. } = fixture.create_claim(job, 42)
    else {
        unreachable!()
    };
    let (trace_digest, terminal_state) = (trace.compute_digest(), trace.terminal_state.into());
    let statement = ReplayStatement::Job { job, trace_digest, terminal_state };
    for seed in [100, 101] {
        fixture.apply_actions(seed, [Action::Attest(statement.clone())]);
    }
    assert_eq!(fixture.get_job(job).eliminated_claim_count, 1);
}

#[tokio::test]
async fn a_watcher_stops_when_its_key_is_barred() {
    let fixture = Fixture::start().await;
    let job = claim_with_faulty_key(&fixture, WATCHER);
    let refusal = run_until_revoked(&fixture, PRINCIPAL, || replay_job(&fixture, job)).await;
    assert_eq!(refusal, Refusal::KeyBarred(job));
}

#[tokio::test]
async fn a_right_claim_of_the_account_that_no_longer_stands_does_not_protect_its_job() {
    let fixture = Fixture::start().await;
    let job = claim_with_faulty_key(&fixture, OTHER_KEY);
    let account = Some(create_signer(PRINCIPAL).get_account());
    let config = WorkerConfig { account, ..fixture.create_config(1) };
    let mut watcher = fixture.start_watcher_with_config(&[], config).await;
    watcher
        .wait_for_coverage(|coverage| coverage.backlog_count == 0 && coverage.challenged_count == 2)
        .await;
    replay_job(&fixture, job);
    assert_eq!(fixture.get_job(JOB).void_claim_count, 1);
    fixture.include_next(|action| matches!(action, Action::Claim { job: JOB, .. })).await;
    assert_eq!(fixture.get_job(JOB).status, JobStatus::Disputed);
}

#[tokio::test]
async fn a_job_needs_a_reserve_although_another_key_of_the_account_has_challenged_it() {
    let fixture = Fixture::start().await;
    let other_job = claim_with_faulty_key(&fixture, OTHER_KEY);
    let account = create_signer(PRINCIPAL).get_account();
    let amount = Amount(fixture.network.get_balance(account).0 - 100);
    let recipient = create_signer(OWNER).get_account();
    fixture.apply_actions(
        PRINCIPAL,
        [Action::NamedTransfer { name: "all".into(), recipient, amount }],
    );
    let config = WorkerConfig { account: Some(account), ..fixture.create_config(1) };
    let mut watcher = fixture.start_watcher_with_config(&[], config).await;
    let status = watcher.wait_for_status(|status| status.coverage.challenged_count == 2).await;
    let expected = [(JOB, Shortage::Funds), (other_job, Shortage::Funds)];
    assert_eq!(list_uncovered_jobs(&status), expected);
}
