use rand::{Rng, RngExt};

use super::*;

/// The fee of an extension at the highest surcharge.
const MAX_FEE: u64 = 256;
const MAX_FEES: u64 = 16 * MAX_FEE;

fn create_job(index: u32, bond: u64, full_price: u64) -> Exposure {
    Exposure {
        id: JobId { batch: 0, index },
        bond: Amount(bond),
        full_extension_price: Amount(full_price),
        extension_count: 0,
        has_core: true,
        has_lie: false,
        is_late: false,
        trace_bytes: None,
    }
}

fn create_lie(index: u32, bond: u64, full_price: u64) -> Exposure {
    Exposure { has_lie: true, trace_bytes: Some(0), ..create_job(index, bond, full_price) }
}

fn create_funds(balance: u64, bonded: u64) -> Funds {
    let [balance, bonded] = [balance, bonded].map(Amount);
    let account = Account { balance, bonded, ..Account::default() };
    Funds { account, earlier_balance: balance, min_fee_per_kib: Amount(1) }
}

fn list_purposes(reserves: &Reserves) -> Vec<(u32, Purpose)> {
    reserves.iter().map(|(id, &(purpose, _))| (id.index, purpose)).collect()
}

fn plan_purposes(jobs: &[Exposure], funds: &Funds) -> Vec<(u32, Purpose)> {
    list_purposes(&update_reserves(Reserves::new(), jobs, false, funds))
}

#[test]
fn an_extension_is_within_the_base_size() {
    use gerdt_types::{Action, Expiry, Hash, SecretKey, Transaction, encode};
    let key = SecretKey::from_seed([1; 32]);
    let action = Action::ExtendWindow { job: JobId { batch: 0, index: 0 }, deadline_height: 1 };
    let (principal, expiry) = (Some(key.get_public_key()), Some(Expiry { height: 1, salt: 0 }));
    let transaction = Transaction::sign(&Hash([0; 32]), &key, principal, expiry, action);
    assert!(encode(&transaction).len() as u64 <= TRANSACTION_BASE_BYTES);
}

#[test]
fn a_bond_leaves_the_extensions_of_a_longer_lie_that_is_admitted_later() {
    let (lie, later_job) = (create_lie(0, 1_010_000, 10_000), create_job(1, 1_010_000, 56_000));
    for balance in (2 * (66_000 + 2 * MAX_FEES)..4_000_000).step_by(997) {
        let (lies, bonded) = match plan_purposes(&[lie], &create_funds(balance, 0))[..] {
            [(0, Purpose::Bond(_))] => (&[][..], lie.bond.0),
            _ => (&[lie][..], 0),
        };
        let purposes =
            plan_purposes(&[lies, &[later_job]].concat(), &create_funds(balance - bonded, bonded));
        assert!(purposes.contains(&(1, ALL_EXTENSIONS)), "{balance}");
        assert_eq!(bonded > 0, balance >= 2 * (lie.bond.0 + 40 + 2 * MAX_FEE), "{balance}");
    }
}

#[test]
fn an_unaffordable_job_does_not_hide_an_affordable_one() {
    let jobs = [create_job(0, 900_000, 900_000), create_job(1, 10_000, 10_000)];
    assert_eq!(plan_purposes(&jobs, &create_funds(100_000, 0)), [(1, ALL_EXTENSIONS)]);
}

#[test]
fn half_of_the_funds_stays_for_the_lies_among_uncovered_jobs() {
    let mut jobs = Vec::from_iter((0..10).map(|index| create_job(index, 1 << 30, 10_000)));
    let funds = create_funds(4 * (10_000 + MAX_FEES) + 300, 0);
    let reserves = update_reserves(Reserves::new(), &jobs, false, &funds);
    assert_eq!(list_purposes(&reserves), [0, 1].map(|index| (index, ALL_EXTENSIONS)));
    jobs[6..].iter_mut().for_each(|job| job.has_lie = true);
    let mut expected = [0, 1, 6, 7].map(|index| (index, ALL_EXTENSIONS)).to_vec();
    expected.push((8, Purpose::Extensions(1)));
    assert_eq!(list_purposes(&update_reserves(reserves, &jobs, false, &funds)), expected);
}

#[test]
fn a_bond_that_costs_less_than_the_extensions_is_posted() {
    for balance in [10_000 + MAX_FEE, 10_000 + MAX_FEES] {
        let purposes = plan_purposes(&[create_lie(0, 10_000, 10_000)], &create_funds(balance, 0));
        assert!(matches!(purposes[..], [(0, Purpose::Bond(_))]), "{purposes:?}");
    }
}

#[test]
fn a_bond_leaves_the_price_of_an_extension_that_may_have_been_sent() {
    let lie = Exposure { extension_count: 7, ..create_lie(0, 50_000, 25_600) };
    let reserves = update_reserves(Reserves::new(), &[lie], false, &create_funds(200_000, 0));
    assert_eq!(reserves[&lie.id], (Purpose::Bond(8), 50_000 + 1500 + 2 * MAX_FEE));
}

#[test]
fn a_job_that_the_account_cannot_claim_is_extended() {
    let (lie, funds) = (create_lie(0, 20_000, 10_000), create_funds(100_000, 0));
    let reserves = update_reserves(Reserves::new(), &[lie], false, &funds);
    assert_eq!(list_purposes(&reserves), [(0, Purpose::Bond(1))]);
    let reserves =
        update_reserves(reserves, &[Exposure { trace_bytes: None, ..lie }], false, &funds);
    assert_eq!(list_purposes(&reserves), [(0, ALL_EXTENSIONS)]);
}

#[test]
fn a_withdrawal_uncovers_the_latest_jobs_and_an_unread_job_keeps_its_reserve() {
    let jobs = [0, 1, 2].map(|index| create_job(index, 1 << 30, 10_000));
    let reserves = update_reserves(Reserves::new(), &jobs, false, &create_funds(100_000, 0));
    let funds = create_funds(2 * (10_000 + MAX_FEES), 0);
    let reserves = update_reserves(reserves, &jobs, false, &funds);
    assert_eq!(list_purposes(&reserves), [0, 1].map(|index| (index, ALL_EXTENSIONS)));
    let lie = [create_lie(2, 1 << 30, 10_000)];
    assert_eq!(update_reserves(reserves.clone(), &lie, true, &funds), reserves);
    assert_eq!(
        list_purposes(&update_reserves(reserves, &lie, false, &funds)),
        [(2, ALL_EXTENSIONS)]
    );
}

#[test]
fn lies_beyond_the_pending_trace_limit_keep_their_extensions_and_the_largest_bonds_go_first() {
    const TRACE_BYTES: u64 = 32 << 10;
    let create_large_lie = |index| Exposure {
        trace_bytes: Some(TRACE_BYTES),
        ..create_lie(index, 1_000_000 + u64::from(index), 10_000)
    };
    let (mut jobs, funds) =
        (Vec::from_iter((0..40_000).map(create_large_lie)), create_funds(1 << 50, 0));
    let mut reserves = Reserves::new();
    for claimed_count in [0, 100, 512, 0] {
        jobs.truncate(jobs.len() - claimed_count);
        reserves = update_reserves(reserves, &jobs, false, &funds);
        let first_bond_index = (jobs.len() as u64 - MAX_PENDING_TRACE_BYTES / TRACE_BYTES) as u32;
        for (index, purpose) in list_purposes(&reserves) {
            assert_eq!(
                purpose,
                if index < first_bond_index { ALL_EXTENSIONS } else { Purpose::Bond(1) }
            );
        }
    }
}

/// The polls from a claim or an extension to the deadline. A transaction takes at most three.
const WINDOW_POLL_COUNT: u32 = 6;
const POLL_COUNT: u32 = 400;

struct SimulatedJob {
    exposure: Exposure,
    admission_poll: u32,
    claim_poll: u32,
    execution_poll: u32,
    deadline_poll: u32,
    is_lie: bool,
    /// The purpose of a sent transaction, and the latest poll that includes it.
    transaction: Option<(Purpose, u32)>,
    has_own_claim: bool,
    is_settled: bool,
    was_covered: bool,
}

impl SimulatedJob {
    fn create_random(index: u32, rng: &mut impl Rng) -> Self {
        let full_price = 10_000 << rng.random_range(0..7);
        let admission_poll = rng.random_range(0..POLL_COUNT / 2);
        let claim_poll = admission_poll + rng.random_range(0..20);
        let run_poll_count = [1, 1, 40, POLL_COUNT][rng.random_range(0..4)];
        Self {
            exposure: create_job(index, full_price << rng.random_range(0..8), full_price),
            admission_poll,
            claim_poll,
            execution_poll: admission_poll + rng.random_range(0..run_poll_count),
            deadline_poll: claim_poll + WINDOW_POLL_COUNT,
            is_lie: rng.random_bool(0.4),
            transaction: None,
            has_own_claim: false,
            is_settled: false,
            was_covered: false,
        }
    }

    /// Applies the sent transaction at a random surcharge, at the latest by its last poll.
    fn include_transaction(&mut self, account: &mut Account, poll: u32, rng: &mut impl Rng) {
        let is_included = |&mut (_, last_poll): &mut _| poll >= last_poll || rng.random_bool(0.3);
        let Some((purpose, _)) = self.transaction.take_if(is_included) else { return };
        let Exposure { bond, full_extension_price, extension_count: index, .. } = self.exposure;
        let price = match purpose {
            Purpose::Bond(_) => bond,
            _ => compute_extension_price(full_extension_price, index..index + 1),
        };
        let cost = price + Amount([1, MAX_FEE][rng.random_range(0..2)]);
        assert!(cost <= account.balance, "a transaction on {} lacks funds", self.exposure.id);
        account.balance -= cost;
        match purpose {
            Purpose::Bond(_) => {
                (account.bonded, self.has_own_claim) = (account.bonded + bond, true)
            }
            _ => self.exposure.extension_count += 1,
        }
        self.deadline_poll += WINDOW_POLL_COUNT;
    }
}

/// Runs a watcher against an owner of slow jobs and lies. Returns the number of lies that become
/// final and that of the jobs that have been uncovered.
fn simulate_watcher(funds_percent: u64, rng: &mut impl Rng) -> (usize, usize) {
    let mut jobs = Vec::from_iter((0..30).map(|index| SimulatedJob::create_random(index, rng)));
    jobs.sort_by_key(|job| job.admission_poll);
    let exposures = Vec::from_iter(jobs.iter().map(|job| job.exposure));
    let needed_funds = create_funds(0, 0).compute_needed_funds(&exposures);
    let mut funds = create_funds(needed_funds.0 * funds_percent / 100, 0);
    let (mut account, mut reserves) = (funds.account.clone(), Reserves::new());
    let (mut final_lie_count, mut uncovered_ids) = (0, std::collections::BTreeSet::new());
    for poll in 0..POLL_COUNT {
        let mut jobs = Vec::from_iter(jobs.iter_mut().filter(|job| job.admission_poll <= poll));
        jobs.retain(|job| !job.is_settled);
        for job in &mut jobs {
            job.include_transaction(&mut account, poll, rng);
            job.exposure.trace_bytes = (poll >= job.execution_poll).then_some(0);
            job.exposure.has_lie = job.is_lie && poll >= job.execution_poll.max(job.claim_poll);
            job.exposure.is_late = poll + WINDOW_POLL_COUNT / 2 > job.deadline_poll
                && (job.is_lie || poll < job.execution_poll);
        }
        let mut exposures = Vec::from_iter(jobs.iter().map(|job| job.exposure));
        // Blocks pass between the reads of the jobs and of the account.
        jobs.iter_mut().for_each(|job| job.include_transaction(&mut account, poll, rng));
        let mut has_own_claims = jobs.iter().map(|job| job.has_own_claim);
        exposures.retain(|_| !has_own_claims.next().unwrap());
        (funds.earlier_balance, funds.account) = (funds.account.balance, account.clone());
        reserves = update_reserves(reserves, &exposures, false, &funds);
        for job in jobs {
            let Exposure { id, bond, extension_count, has_lie, trace_bytes, .. } = job.exposure;
            let is_covered =
                job.has_own_claim || is_covered(&reserves, &job.exposure, job.was_covered);
            assert!(is_covered || !job.was_covered, "{id} has lost its reserve");
            job.was_covered = is_covered;
            uncovered_ids.extend((!is_covered).then_some(id));
            let is_safe = job.has_own_claim || extension_count == MAX_EXTENSION_COUNT;
            let needs_action = !is_safe && (has_lie || trace_bytes.is_none());
            if poll >= job.deadline_poll && job.transaction.is_none() {
                job.is_settled = true;
                assert!(!(needs_action && is_covered), "the window of the covered {id} has closed");
                final_lie_count += usize::from(job.is_lie && !is_safe);
                let refund = if job.has_own_claim { bond } else { Amount::ZERO };
                (account.balance, account.bonded) =
                    (account.balance + refund, account.bonded - refund);
            } else if needs_action && poll + WINDOW_POLL_COUNT >= job.deadline_poll {
                let purpose = reserves.get(&id).map(|row| row.0).filter(|&purpose| {
                    !matches!(purpose, Purpose::Extensions(count) if count <= extension_count)
                });
                let last_poll = job.deadline_poll.min(poll + 3);
                job.transaction = job.transaction.or(purpose.map(|purpose| (purpose, last_poll)));
            }
        }
    }
    (final_lie_count, uncovered_ids.len())
}

#[test]
fn a_covered_job_keeps_its_reserve_and_is_always_protected() {
    let mut final_lie_count = 0;
    gerdt_fuzz::run_seeds(2000, |rng| {
        final_lie_count += simulate_watcher(rng.random_range(0..40), rng).0;
    });
    assert!(final_lie_count > 0, "no watcher has run out of funds");
}

#[test]
fn the_needed_funds_cover_every_job() {
    gerdt_fuzz::run_seeds(500, |rng| assert_eq!(simulate_watcher(100, rng), (0, 0)));
}
