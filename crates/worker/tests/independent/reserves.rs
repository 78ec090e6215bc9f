//! A covered job is always protected, and an uncovered one is named before its window closes.

use super::*;

const OTHER_JOB: JobId = JobId { index: 1, ..JOB };

/// Starts a chain on which the watcher has `balance_percent` percent of `min_bond`, and returns
/// two jobs whose bonds are ten times `min_bond`.
async fn start_chain(balance_percent: u64) -> (Fixture, [JobSpec; 2]) {
    let mut genesis = create_genesis();
    let Parameters { min_bond, limit_to_bond_ratio, .. } = genesis.parameters;
    let balance = Amount(min_bond.0 * balance_percent / 100);
    genesis.balances.insert(create_signer(WATCHER).get_account(), balance);
    let fixture = Fixture::start_with_genesis(genesis).await;
    let limit = Amount(9 * min_bond.0 * limit_to_bond_ratio);
    let specs =
        [0, 1].map(|index| JobSpec { limit, ..fixture.create_spec(index, SELECTED_BENEFICIARY) });
    (fixture, specs)
}

#[tokio::test]
async fn a_bond_waits_until_it_leaves_the_extensions_of_another_lie() {
    let (fixture, specs) = start_chain(1050).await;
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs));
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 2).await;
    [JOB, OTHER_JOB].into_iter().for_each(|job| fixture.claim_payout(job, 7));
    for _ in 0..3 {
        watcher.wait_for_coverage(|coverage| coverage.challenged_count == 2).await;
        fixture.include_extension().await;
        assert_eq!([JOB, OTHER_JOB].map(|job| fixture.get_job(job).claim_count), [1, 1]);
    }
    let (recipient, amount) = (create_signer(WATCHER).get_account(), specs[0].limit);
    let transfer = Action::NamedTransfer { name: "deposit".into(), recipient, amount };
    fixture.apply_actions(OWNER, [transfer]);
    while [JOB, OTHER_JOB].iter().any(|&job| fixture.get_job(job).claim_count == 1) {
        fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    }
}

#[tokio::test]
async fn a_deferred_claim_ends_when_the_lie_is_eliminated() {
    let (fixture, specs) = start_chain(1050).await;
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs[..1]));
    fixture.claim_payout(JOB, 7);
    fixture.apply_actions(3, [fixture.create_claim(JOB, 42)]);
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.challenged_count == 1).await;
    // Of the rows that the watcher reads, the end of the game changes these two.
    let (chain, key) = (&fixture.network.chain, (JOB, 0));
    let mut claim = chain.lock().get_state().get_row::<tables::Claims>(&key).unwrap().unwrap();
    claim.eliminated_by = Some(Evidence::Step { step: 0 });
    let job = Job { eliminated_claim_count: 1, ..fixture.get_job(JOB) };
    chain.lock().commit_state(&FromIterator::from_iter([
        (tables::Claims::encode_key(&key), Some(encode(&claim))),
        (Jobs::encode_key(&JOB), Some(encode(&job))),
    ]));
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
}

#[tokio::test]
async fn a_restart_reserves_only_the_remaining_extensions() {
    let (fixture, specs) = start_chain(207).await;
    let (chain, jobs) = (&fixture.network.chain, [JOB, OTHER_JOB]);
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs));
    jobs.into_iter().for_each(|job| fixture.claim_payout(job, 7));
    let get_deadline = |job| fixture.get_job(job).window_deadline_height.unwrap();
    let create_extensions =
        || jobs.map(|job| Action::ExtendWindow { job, deadline_height: get_deadline(job) });
    // An earlier process has paid these.
    for _ in 0..4 {
        fixture.apply_actions(WATCHER, create_extensions());
    }
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.challenged_count == 2).await;
    for _ in 4..limits::MAX_EXTENSION_COUNT {
        let (deadline_height, extensions) = (get_deadline(JOB), create_extensions());
        while chain.lock().get_height() + 1 < deadline_height {
            let mut chain = chain.lock();
            chain.mempool.clear();
            chain.produce_block();
        }
        let is_sent =
            |action: &Action| chain.lock().mempool.iter().any(|sent| sent.body.action == *action);
        wait_until(|| extensions.iter().all(is_sent)).await;
        chain.lock().produce_block();
    }
    assert!(jobs.iter().all(|&job| fixture.get_job(job).first_challenge_height.is_some()));
}

#[tokio::test]
async fn a_bond_leaves_the_extensions_of_a_later_lie() {
    assert_bond_leaves_reserve(2, None).await;
}

#[tokio::test]
async fn a_bond_leaves_the_extensions_of_a_job_that_is_not_admitted_yet() {
    assert_bond_leaves_reserve(1, None).await;
}

/// Applies the rule change that follows `change_count` others.
fn change_min_bond(fixture: &Fixture, change_count: u32, min_bond: Amount) {
    let chain = &fixture.network.chain;
    let parameters = Parameters { min_bond, ..chain.lock().genesis.parameters };
    for seed in 100..103 {
        let (recipient, amount) = (create_signer(seed).get_account(), Amount::from_units(10));
        let name = format!("fees-{seed}-{change_count}");
        fixture.apply_actions(OWNER, [Action::NamedTransfer { name, recipient, amount }]);
        let change = RuleChange::create_empty(
            change_count,
            parameters,
            create_genesis().compute_protocol_parameters(),
        );
        fixture.apply_actions(seed, [Action::ApproveRules(change.into())]);
    }
    let row = chain.lock().get_state().get_row::<tables::ActiveParameters>(&());
    assert_eq!(row.unwrap(), Some((change_count + 1, parameters)));
}

async fn assert_bond_leaves_reserve(job_count: usize, new_min_bond: Option<Amount>) {
    let (fixture, specs) = start_chain(1050).await;
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs[..job_count]));
    if let Some(min_bond) = new_min_bond {
        change_min_bond(&fixture, 0, min_bond);
    }
    assert_lie_leaves_balance(&fixture, create_genesis().parameters.min_bond).await;
}

async fn assert_lie_leaves_balance(fixture: &Fixture, min_balance: Amount) {
    let chain = &fixture.network.chain;
    fixture.claim_payout(JOB, 7);
    let deadline_height = fixture.get_job(JOB).window_deadline_height.unwrap();
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.challenged_count == 1).await;
    while chain.lock().get_height() + 1 < deadline_height {
        let mut chain = chain.lock();
        chain.mempool.clear();
        chain.produce_block();
    }
    fixture.include_next(|action| action.get_job() == Some(JOB)).await;
    let (chain, account) = (chain.lock(), create_signer(WATCHER).get_account());
    let balance = chain.get_state().get_row::<tables::Accounts>(&account).unwrap().unwrap().balance;
    assert!(balance >= min_balance, "the balance {balance} is below the price of all extensions");
}

#[tokio::test]
async fn earlier_extensions_of_a_large_backlog_do_not_cost_the_reserve() {
    assert_backlog_leaves_reserve(true).await;
}

#[tokio::test]
async fn due_jobs_leave_the_reserve_for_a_job_that_is_not_read_yet() {
    assert_backlog_leaves_reserve(false).await;
}

async fn assert_backlog_leaves_reserve(is_last_job_readable: bool) {
    const JOB_COUNT: u32 = 200;
    let (fixture, _) = start_chain(1100).await;
    let chain = &fixture.network.chain;
    let registration = Action::RegisterWorker(Registration::new(
        Role::Executor,
        256,
        256,
        gerdt_vm::MACHINE_VERSION,
    ));
    fixture.apply_actions(EXECUTOR, [registration]);
    fixture.submit_batches(0..1, JOB_COUNT + 1, SELECTED_BENEFICIARY);
    let jobs = Vec::from_iter((0..JOB_COUNT).map(|index| JobId { index, ..JOB }));
    let claims = Vec::from_iter(jobs.iter().map(|&job| fixture.create_claim(job, 42)));
    fixture.apply_actions(EXECUTOR, claims);
    let get_deadline = |job| fixture.get_job(job).window_deadline_height.unwrap();
    let create_extension = |&job| Action::ExtendWindow { job, deadline_height: get_deadline(job) };
    // The ninth extensions of all jobs cost more than the watcher's balance.
    for _ in 0..8 {
        fixture.apply_actions(OWNER, Vec::from_iter(jobs.iter().map(create_extension)));
    }
    let deadline_height = get_deadline(JOB);
    while chain.lock().get_height() + 1 < deadline_height {
        chain.lock().produce_block();
    }
    let last_key = JobSpecs::encode_key(&JobId { index: JOB_COUNT, ..JOB });
    fixture.block_reads(move |range| {
        range.start[0] == Programs::ID || (!is_last_job_readable && range.contains(&last_key))
    });
    let _watcher = fixture.start_watcher(&[]).await;
    for _ in 8..limits::MAX_EXTENSION_COUNT {
        fixture.include_extension().await;
    }
    let balance = fixture.network.get_balance(create_signer(WATCHER).get_account());
    assert!(balance >= chain.lock().genesis.parameters.min_bond, "the balance is {balance}");
}

#[tokio::test]
async fn a_lower_min_bond_does_not_lower_the_reserve_for_an_admitted_job() {
    assert_bond_leaves_reserve(2, Some(Amount::from_units(10))).await;
}

#[tokio::test]
async fn the_reserve_covers_a_job_that_was_admitted_between_a_rise_and_a_fall_of_min_bond() {
    let (fixture, specs) = start_chain(1200).await;
    let min_bond = create_genesis().parameters.min_bond;
    let high_min_bond = Amount(4 * min_bond.0);
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs));
    change_min_bond(&fixture, 0, high_min_bond);
    fixture.apply_actions(OWNER, create_batch_actions(1, &specs[..1]));
    change_min_bond(&fixture, 1, min_bond);
    assert_lie_leaves_balance(&fixture, high_min_bond).await;
}

/// With a `min_bond` as low as the genesis's, the reserve for fees alone defers the claim.
#[tokio::test]
async fn the_reserve_covers_the_oldest_job_after_a_fall_of_a_high_min_bond() {
    let (fixture, specs) = start_chain(1600).await;
    let min_bond = create_genesis().parameters.min_bond;
    let high_min_bond = Amount(4 * min_bond.0);
    change_min_bond(&fixture, 0, high_min_bond);
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs));
    change_min_bond(&fixture, 1, min_bond);
    assert_lie_leaves_balance(&fixture, high_min_bond).await;
}

/// The owner claims more endless jobs than the funds cover, and lies on a fast job behind them.
#[tokio::test]
async fn slow_jobs_spend_only_their_own_reserves_and_the_others_are_named_at_once() {
    let (fixture, specs) = start_chain(600).await;
    let (program, upload) = create_upload(build_elf(&exit_program(0), &[]));
    fixture.apply_actions(OWNER, [upload]);
    // No download of this program ends, so its jobs are never executed.
    fixture.block_reads(move |range| range.contains(&Programs::encode_key(&program)));
    let slow_specs =
        (1..9).map(|index| JobSpec { program, ..fixture.create_spec(index, SELECTED_BENEFICIARY) });
    let specs = Vec::from_iter([specs[0].clone()].into_iter().chain(slow_specs));
    fixture.apply_actions(OWNER, create_batch_actions(0, &specs));
    let ids = Vec::from_iter((0..9).map(|index| JobId { index, ..JOB }));
    let mut watcher = fixture.start_watcher(&[]).await;
    let status = watcher.wait_for_status(|status| status.coverage.checked_count == 1).await;
    let expected = Vec::from_iter(ids[2..].iter().map(|&id| (id, Shortage::Funds)));
    assert_eq!(list_uncovered_jobs(&status), expected);
    let full_price = fixture.get_job(JOB).full_extension_price.0;
    assert_eq!(status.needed_funds, Amount(2 * 9 * (full_price + 16 * 256)));

    ids[1..].iter().for_each(|&id| fixture.claim_payout(id, 42));
    for _ in 0..limits::MAX_EXTENSION_COUNT {
        fixture.include_extension_of(OTHER_JOB).await;
    }
    fixture.claim_payout(JOB, 7);
    for _ in 0..limits::MAX_EXTENSION_COUNT {
        fixture.include_extension().await;
    }
    let is_replayed = |id| fixture.get_job(id).extension_count == limits::MAX_EXTENSION_COUNT;
    assert!(is_replayed(JOB) && is_replayed(OTHER_JOB));
    let missed_count = ids.iter().filter(|&&id| fixture.get_job(id).has_ended()).count();
    let status =
        watcher.wait_for_status(|status| status.coverage.missed_count == missed_count).await;
    assert!(missed_count > 0 && status.settled_uncovered_count == missed_count, "{status:?}");
}

#[tokio::test]
async fn a_restart_keeps_the_reserves_although_lies_need_all_funds() {
    let (fixture, specs) = start_chain(300).await;
    let specs = (0..4).map(|index| JobSpec { name: index.to_string(), ..specs[0].clone() });
    fixture.apply_actions(OWNER, create_batch_actions(0, &Vec::from_iter(specs)));
    let mut watcher = fixture.start_watcher(&[]).await;
    // The reserves were queued for the disk before the traces.
    let status = watcher.wait_for_status(|status| status.coverage.checked_count == 4).await;
    let ids = [1, 2, 3].map(|index| JobId { index, ..JOB });
    assert_eq!(list_uncovered_jobs(&status), ids.map(|id| (id, Shortage::Funds)));
    let paths = || fixture.directory.path().join("data").read_dir().unwrap().flatten();
    wait_until(|| paths().any(|path| path.file_name().as_encoded_bytes().starts_with(b"reserves")))
        .await;
    drop(watcher);
    ids.into_iter().for_each(|id| fixture.claim_payout(id, 7));
    let mut watcher = fixture.start_watcher(&[]).await;
    let status = watcher.wait_for_status(|status| status.coverage.challenged_count == 3).await;
    assert_eq!(Vec::from_iter(status.uncovered_jobs.keys()), [&ids[1], &ids[2]]);
    assert!(status.uncovered_jobs.values().all(|job| job.has_lie));

    let (recipient, amount) = (create_signer(WATCHER).get_account(), status.needed_funds);
    fixture.apply_actions(OWNER, [Action::NamedTransfer { name: "a".into(), recipient, amount }]);
    watcher.wait_for_status(|status| status.uncovered_jobs.is_empty()).await;
}

#[tokio::test]
async fn with_too_few_threads_a_job_is_covered_only_if_it_starts_in_time() {
    let mut genesis = create_genesis();
    genesis.parameters.watch_cores = 3;
    let fixture = Fixture::start_with_exact_genesis(genesis).await;
    fixture.block_reads(|range| range.start[0] == Programs::ID);
    let specs = (0..3).map(|index| JobSpec {
        expected_steps: 1 << 34,
        step_limit: 1 << 34,
        ..fixture.create_spec(index, SELECTED_BENEFICIARY)
    });
    fixture.apply_actions(OWNER, create_batch_actions(0, &Vec::from_iter(specs)));
    for thread_count in 1..=3 {
        let mut watcher = fixture.start_watcher_with_threads(&[], thread_count).await;
        let ids = (thread_count as u32..3).map(|index| (JobId { index, ..JOB }, Shortage::Cores));
        let status = watcher.wait_for_status(|_| true).await;
        assert_eq!(list_uncovered_jobs(&status), Vec::from_iter(ids));
    }
}
