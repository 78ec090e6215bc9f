use gerdt_engine::workloads::Workload;
use gerdt_types::Parameters;
use rand::{prelude::*, rngs::StdRng};

use super::*;

/// A first extension costs 10, and all of a job's cost 2560.
const MIN_BOND: Amount = Amount(2560);

fn create_job(index: u32, bond: u64) -> BacklogJob {
    let (id, limit) = (JobId { batch: 0, index }, Amount(index.into()));
    let spec = Workload::default().create_job_spec("a".into(), "b".into(), limit);
    let terms = Parameters::for_devnet().compute_job_terms(3, &spec, Default::default());
    let terms = JobTerms { replay_share: Amount::ZERO, bond: Amount(bond), ..terms };
    BacklogJob {
        id,
        due_height: Some(9),
        limit,
        terms,
        min_bond: None,
        earlier_count: 0,
        claim_size_kib: 1,
    }
}

fn create_budget(balance: u64, extension_fee: u64) -> Budget {
    Budget {
        balance,
        new_fees: 0,
        min_bond: MIN_BOND,
        extension_fee,
        max_extension_fee: extension_fee,
        core_count: 1,
        watch_cores: 1,
    }
}

/// Charges the next extension of `job` as the ledger does, and returns whether the balance sufficed.
fn pay_extension(budget: &mut Budget, job: &mut BacklogJob) -> bool {
    let price = job.terms.compute_extension_price(MIN_BOND, job.earlier_count);
    let is_paid = try_allocate(&mut budget.balance, price.0 + budget.extension_fee);
    if is_paid {
        budget.new_fees += price.0 + budget.extension_fee;
        job.earlier_count += 1;
    }
    is_paid
}

/// Applies plans, each in a random order, until no job is left. Returns the number of final lies.
fn simulate_windows(budget: &mut Budget, mut backlog: Backlog, rng: &mut StdRng) -> usize {
    let mut final_lie_count = 0;
    while !backlog.lies.is_empty() || !backlog.unexecuted_jobs.is_empty() {
        backlog.lies.shuffle(rng);
        backlog.lies.iter_mut().for_each(|lie| lie.due_height = rng.random_bool(0.3).then_some(9));
        let plan = budget.plan_spending(backlog.clone());
        let is_extended =
            |job: &BacklogJob| plan.extensions.contains(&job.create_extension().unwrap());
        backlog.unexecuted_jobs.retain_mut(|job| {
            is_extended(job)
                && pay_extension(budget, job)
                && job.earlier_count < MAX_EXTENSION_COUNT
        });
        backlog.lies.retain_mut(|lie| {
            let claim_cost = lie.terms.bond.0 + lie.claim_size_kib * budget.extension_fee;
            if !plan.deferred_claims.contains(&lie.id)
                && try_allocate(&mut budget.balance, claim_cost)
            {
                return false;
            }
            let is_open =
                lie.due_height.is_none() || (is_extended(lie) && pay_extension(budget, lie));
            final_lie_count += usize::from(!is_open);
            is_open && lie.earlier_count < MAX_EXTENSION_COUNT
        });
    }
    final_lie_count
}

fn create_random_jobs(indexes: std::ops::Range<u32>, rng: &mut StdRng) -> Vec<BacklogJob> {
    let template = create_job(0, 0);
    Vec::from_iter(indexes.map(|index| {
        let max_bond = *[2560, 6000, 20_000].choose(rng).unwrap();
        let bond = Amount(rng.random_range(MIN_BOND.0..=max_bond));
        let (id, limit) = (JobId { batch: 0, index }, Amount(rng.random_range(0..4)));
        BacklogJob { id, limit, terms: JobTerms { bond, ..template.terms }, ..template }
    }))
}

#[test]
fn no_found_lie_is_final_if_the_balance_covers_the_extensions_of_all() {
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (lie_count, fee) = (rng.random_range(1..5), rng.random_range(0..30));
        let backlog = Backlog {
            max_replay_share: rng.random_bool(0.5).then_some(Amount::ZERO),
            lies: create_random_jobs(0..lie_count, rng),
            unexecuted_jobs: create_random_jobs(10..rng.random_range(10..20), rng),
            ..Backlog::default()
        };
        let surplus = rng.random_range(0..20_000u64) >> rng.random_range(0..16);
        let mut budget = create_budget(u64::from(lie_count) * (2560 + 16 * fee) + surplus, fee);
        assert_eq!(simulate_windows(&mut budget, backlog, rng), 0, "seed {seed}");
    }
}

#[test]
fn unexecuted_jobs_leave_the_extensions_of_a_later_lie_and_their_fees() {
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let fee = rng.random_range(0..30);
        let mut budget = create_budget(2 * (2560 + 16 * fee) + rng.random_range(0..5000), fee);
        let unexecuted_jobs = create_random_jobs(1..rng.random_range(2..100), rng);
        let backlog = Backlog {
            max_replay_share: Some(Amount::ZERO),
            unexecuted_jobs,
            lies: Vec::new(),
            ..Backlog::default()
        };
        simulate_windows(&mut budget, backlog, rng);
        let backlog = Backlog { lies: create_random_jobs(0..1, rng), ..Backlog::default() };
        assert_eq!(simulate_windows(&mut budget, backlog, rng), 0, "seed {seed}");
    }
}

#[test]
fn no_claim_is_deferred_if_no_other_lie_could_be_funded_or_all_bonds_leave_the_reserve() {
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let lies = create_random_jobs(0..rng.random_range(1..5), rng);
        let reserve = 2560 + 16;
        let total_cost =
            lies.iter().map(|lie| compute_claim_cost(&lie.terms)).sum::<u64>() + reserve;
        let is_low = lies.len() == 1 && rng.random_bool(0.5);
        let balance = if is_low { rng.random_range(0..2 * reserve) } else { total_cost };
        let plan = create_budget(balance, 1).plan_spending(Backlog { lies, ..Backlog::default() });
        assert_eq!(plan.deferred_claims, BTreeSet::new(), "seed {seed}");
        assert!(balance < total_cost || plan.extensions.is_empty(), "seed {seed}");
    }
}

#[test]
fn a_single_claim_is_deferred_only_if_that_funds_the_extensions_of_two_lies() {
    let backlog = Backlog { lies: vec![create_job(0, 6400)], ..Backlog::default() };
    for balance in 0..20_000 {
        let plan = create_budget(balance, 1).plan_spending(backlog.clone());
        let expected = (2 * 2576..6500 + 2576).contains(&balance);
        assert_eq!(!plan.deferred_claims.is_empty(), expected, "balance {balance}");
    }
}

#[test]
fn an_unaffordable_bond_does_not_release_the_funds_of_another() {
    let cost = 2 * 2560 + 6500;
    for (balance, expected) in [(cost + 9, &[1][..]), (cost + 10, &[1, 2])] {
        let lies = vec![create_job(0, 6400), create_job(1, 100_000)];
        let backlog = Backlog {
            lies,
            unexecuted_jobs: vec![create_job(2, 6400)],
            max_replay_share: Some(Amount::ZERO),
            ..Backlog::default()
        };
        let plan = Budget { new_fees: 2560, ..create_budget(balance, 0) }.plan_spending(backlog);
        assert_eq!(list_extended_indexes(&plan), expected);
    }
}

fn list_extended_indexes(plan: &SpendingPlan) -> Vec<u32> {
    plan.extensions.iter().map(|action| action.get_job().unwrap().index).collect()
}

#[test]
fn extensions_need_enough_cores_and_leave_funds_for_a_challenge() {
    let jobs = Vec::from_iter((0..3).map(|index| create_job(index, 6400)));
    for (core_count, watch_cores, replay_share, lie_count, balance, expected) in [
        (2, 2, Some(0), 0, 10_000, &[2, 1, 0][..]),
        (4, 64, Some(0), 0, 10_000, &[2, 1, 0]),
        (2, 64, Some(0), 0, 10_000, &[2, 1]),
        (1, 64, Some(0), 0, 10_000, &[2]),
        (2, 2, Some(0), 0, 2580, &[2, 1]),
        (2, 2, Some(0), 0, 2560, &[]),
        (2, 2, None, 0, 20, &[2, 1]),
        (2, 2, Some(9999), 0, 10_000, &[2, 1, 0]),
        (2, 2, Some(9999), 0, 5010, &[2]),
        (2, 2, Some(0), 1, 10_000, &[2, 1]),
        (2, 2, None, 1, 6500 + 2560, &[2, 1]),
        (2, 2, Some(1970), 1, 2 * 6500 + 9, &[]),
        (2, 2, Some(1970), 1, 2 * 6500 + 10, &[2]),
        (2, 2, None, 1, 6500 + 2559, &[0, 2, 1]),
        (2, 2, Some(0), 1, 2560 + 2560, &[0]),
        (1, 64, Some(0), 1, 6400, &[0, 2]),
        (2, 2, Some(0), 1, 10, &[0]),
    ] {
        let backlog = Backlog {
            max_replay_share: replay_share.map(Amount),
            lies: jobs[..lie_count].into(),
            unexecuted_jobs: jobs[lie_count..].into(),
            ..Backlog::default()
        };
        let new_fees = u64::next_multiple_of(balance, 10_000) - balance;
        let budget = Budget { new_fees, core_count, watch_cores, ..create_budget(balance, 0) };
        assert_eq!(list_extended_indexes(&budget.plan_spending(backlog)), expected);
    }

    // A withdrawal or a bond lowers the reserve.
    let backlog = Backlog {
        max_replay_share: Some(Amount(99_999)),
        unexecuted_jobs: jobs,
        lies: Vec::new(),
        ..Backlog::default()
    };
    for balance in [100_000, 40_000] {
        assert_eq!(create_budget(balance, 0).plan_spending(backlog.clone()).extensions.len(), 3);
    }
}

#[test]
fn every_balance_for_the_extensions_of_two_lies_stops_a_later_one() {
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut budget = create_budget(2 * (2560 + 16) + rng.random_range(0..20_000), 1);
        for _ in 0..2 {
            let backlog = Backlog { lies: create_random_jobs(0..1, rng), ..Backlog::default() };
            assert_eq!(simulate_windows(&mut budget, backlog, rng), 0, "seed {seed}");
        }
    }
}

#[test]
fn unexecuted_jobs_leave_the_highest_surcharge_on_a_found_lie_and_a_later_one() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut budget = Budget { max_extension_fee: 60, ..create_budget(12_000, 1) };
        let (lie, is_found) = (create_job(0, 100_000), rng.random_bool(0.5));
        let backlog = Backlog {
            max_replay_share: (!is_found).then_some(Amount::ZERO),
            lies: Vec::from_iter(is_found.then_some(BacklogJob { due_height: None, ..lie })),
            unexecuted_jobs: vec![create_job(1, 6400)],
            ..Backlog::default()
        };
        while !budget.plan_spending(backlog.clone()).extensions.is_empty() {
            assert!(pay_extension(&mut budget, &mut backlog.unexecuted_jobs[0].clone()));
        }
        budget.extension_fee = rng.random_range(2..=budget.max_extension_fee);
        let backlog = Backlog { lies: vec![lie], ..Backlog::default() };
        assert_eq!(simulate_windows(&mut budget, backlog, rng), 0, "seed {seed}");
    }
}

#[test]
fn a_lie_is_extended_if_a_surcharge_makes_its_claim_unaffordable() {
    let lies = vec![BacklogJob { claim_size_kib: 32, ..create_job(0, 3200) }];
    let (backlog, rng) = (Backlog { lies, ..Backlog::default() }, &mut StdRng::seed_from_u64(0));
    assert_eq!(simulate_windows(&mut create_budget(3300, 10), backlog, rng), 0);
}

#[test]
fn an_unaffordable_job_does_not_hide_the_reserve_for_an_affordable_one() {
    let backlog = Backlog {
        lies: vec![create_job(0, 20_000)],
        max_replay_share: Some(Amount(99_999)),
        replay_shares: [0, 8000, 99_999].map(Amount).into(),
        ..Backlog::default()
    };
    for (balance, expected) in [(25_000, 1), (40_000, 0)] {
        let plan = create_budget(balance, 1).plan_spending(backlog.clone());
        assert_eq!(plan.deferred_claims.len(), expected, "balance {balance}");
    }
}

#[test]
#[should_panic(expected = "known issue bond-takes-reserve-of-longer-lie")]
fn a_bond_leaves_the_extensions_of_a_longer_lie() {
    let (mut budget, rng) = (create_budget(25_000, 1), &mut StdRng::seed_from_u64(0));
    let final_counts = [(20_000, 0), (100_000, 8000)].map(|(bond, replay_share)| {
        let mut lie = create_job(0, bond);
        lie.terms.replay_share = Amount(replay_share);
        simulate_windows(&mut budget, Backlog { lies: vec![lie], ..Backlog::default() }, rng)
    });
    assert_eq!(final_counts, [0, 0], "known issue bond-takes-reserve-of-longer-lie");
}
