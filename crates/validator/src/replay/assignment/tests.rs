use super::*;
use crate::fixture;
use gerdt_types::{Action, Amount, Batch, JobId, JobSpec, ValidatorInfo, encode};
use std::collections::{BTreeMap, VecDeque};

const VALIDATOR_COUNT: ValidatorIndex = 100;
const THRESHOLD: usize = 34;
const REPLAY_COUNT: usize = 5000;
/// The replays that a validator executes while one attestation becomes visible to the others.
const LEDGER_LAG_TICKS: usize = 10;

fn create_validators() -> ValidatorSet {
    let create_validator = |index| ValidatorInfo {
        name: String::new(),
        operator_key: PublicKey([index as u8; 32]),
        consensus_key: Vec::new(),
        proof_of_possession: Vec::new(),
        peer_address: String::new(),
        rpc_url: String::new(),
    };
    ValidatorSet((0..VALIDATOR_COUNT).map(create_validator).collect())
}

/// Returns the replay indexes of a storm in the order in which `validator_index` serves them.
fn list_queue(validators: &ValidatorSet, validator_index: ValidatorIndex) -> Vec<usize> {
    let mut queue = Vec::from_iter(0..REPLAY_COUNT);
    queue.sort_by_cached_key(|&index| {
        let requested_height = index as u64 / 500;
        let replay = Replay {
            rotation_offset: (index * THRESHOLD) as u64,
            requested_height,
            widening_height: requested_height + 15,
            attestations: Vec::new(),
        };
        let key = (JobId { batch: 0, index: index as u32 }, ReplayTarget::Job);
        compute_schedule(key, &replay, validators, validator_index, 0).1
    });
    queue
}

/// Returns the ticks until `certified_count` replays are certified, if each validator from
/// `faulty_count` on executes one replay per tick.
fn simulate_storm(faulty_count: ValidatorIndex, certified_count: usize) -> usize {
    let validators = create_validators();
    let mut queues = Vec::from_iter(
        (faulty_count..VALIDATOR_COUNT).map(|index| list_queue(&validators, index).into_iter()),
    );
    let mut attestation_counts = vec![0; REPLAY_COUNT];
    let mut in_flight = VecDeque::from(vec![Vec::new(); LEDGER_LAG_TICKS]);
    let run_tick = |_: &usize| {
        let is_pending = |&index: &usize| attestation_counts[index] < THRESHOLD;
        in_flight.push_back(queues.iter_mut().filter_map(|queue| queue.find(is_pending)).collect());
        for index in in_flight.pop_front().unwrap() {
            attestation_counts[index] += 1;
        }
        attestation_counts.iter().filter(|&&count| count >= THRESHOLD).count() >= certified_count
    };
    (1..2 * REPLAY_COUNT).find(run_tick).expect("a replay was never certified")
}

#[test]
fn storm_is_shared_evenly_among_the_validators_that_attest() {
    for faulty_count in [0, 10, 33] {
        let min_ticks = REPLAY_COUNT * THRESHOLD / usize::from(VALIDATOR_COUNT - faulty_count);
        let ticks = simulate_storm(faulty_count, REPLAY_COUNT);
        println!("faulty_count={faulty_count} ticks={ticks} min_ticks={min_ticks}");
        assert!(ticks <= min_ticks * 105 / 100);
    }
}

#[test]
fn half_of_a_storm_ends_long_before_its_last_replay() {
    for faulty_count in [0, 10, 33] {
        let [median_ticks, last_ticks] =
            [REPLAY_COUNT / 2, REPLAY_COUNT].map(|count| simulate_storm(faulty_count, count));
        println!("faulty_count={faulty_count} median_ticks={median_ticks} last_ticks={last_ticks}");
        assert!(median_ticks <= last_ticks * 62 / 100);
    }
}

#[test]
fn a_short_replay_passes_a_bounded_number_of_longer_ones() {
    let delays = [0, 4, 8, 256, 1024, u64::MAX].map(|steps| compute_length_delay(steps, 1000));
    assert_eq!(delays, [0, 0, 4096, 24_576, 32_768, 32_768]);
}

#[test]
fn replays_are_ranked_by_their_declared_time() {
    let genesis = fixture::create_genesis(&[[1, 2]]);
    let (operator, stride) =
        (genesis.validators.0[0].operator_key, genesis.parameters.min_stride_steps);
    let actions = fixture::sign_lease_setup(&genesis).map(|transaction| transaction.body.action);
    let [_, Action::CreateBatch(spec), Action::AddJobs { jobs, .. }, _] = actions else { panic!() };
    let batch = Batch {
        owner: operator,
        spec,
        created_height: 0,
        added_count: 1,
        settled_count: 0,
        escrow: Amount::ZERO,
        total_payout: Amount::ZERO,
        end_index: 1,
        termination: None,
        allows_late_close: false,
    };
    let (job, program) = (fixture::get_job(0), jobs[0].program);
    let derive_rank = |target, expected_steps, rate: Option<u64>| {
        let spec = JobSpec { expected_steps, step_limit: 4 * stride, ..jobs[0].clone() };
        let mut state = BTreeMap::from([
            (JobSpecs::encode_key(&job), encode(&spec)),
            (Batches::encode_key(&job.batch), encode(&batch)),
        ]);
        state.extend(rate.map(|rate| (DeclaredRates::encode_key(&(0, program)), encode(&rate))));
        let replay = Replay {
            rotation_offset: 0,
            requested_height: 0,
            widening_height: 1,
            attestations: Vec::new(),
        };
        let row = ((job, target), replay);
        ReplayAssignment::derive(&genesis, &operator, &state, row).unwrap().unwrap().rank
    };
    let segment = |segment_index| ReplayTarget::Segment { segment_index, start_hash: program };
    let (fast_rate, slow_rate) = (Some(32 * stride), Some(8 * stride));
    let ranks = [
        derive_rank(segment(2), 2 * stride + stride / 2, fast_rate),
        derive_rank(segment(1), 2 * stride + stride / 2, fast_rate),
        derive_rank(ReplayTarget::Job, 2 * stride, fast_rate),
        derive_rank(ReplayTarget::Job, stride, slow_rate),
        derive_rank(ReplayTarget::Job, stride, None),
    ];
    assert!(ranks.is_sorted_by(|left, right| left < right), "{ranks:?}");
}
