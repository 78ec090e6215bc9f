use super::*;
use crate::simulation::SimulatedNetwork;
use gerdt_types::api::Submission;
use gerdt_types::{Hash, JobId, Lane, SecretKey, TraceReference, decode, encode};
use parking_lot::Mutex;

/// The job indexes that each validator has received, in order.
type Arrivals = Arc<Mutex<Vec<Vec<u32>>>>;

fn start_network(
    validator_count: usize,
    choose_admission: impl Fn(usize) -> Admission + Send + Sync + 'static,
) -> (Arc<SimulatedNetwork>, ChallengeQueue, Arrivals) {
    let arrivals = Arrivals::new(vec![Vec::new(); validator_count].into());
    let lists = arrivals.clone();
    let (network, client) = SimulatedNetwork::start(validator_count, move |index, _, body| {
        let Submission { transactions, .. } = decode(body).unwrap();
        let jobs =
            transactions.iter().map(|transaction| transaction.body.action.get_job().unwrap());
        lists.lock()[index].extend(jobs.map(|job| job.index));
        encode(&vec![choose_admission(index); transactions.len()])
    });
    (network, ChallengeQueue::start(client), arrivals)
}

/// Returns claims whose limits rise with their job indexes.
fn create_claims(count: u32, is_durable: bool) -> Vec<Challenge> {
    let create_action = |index| Action::Claim {
        job: JobId { batch: 0, index },
        trace: TraceReference::Digest(Hash([0; 32])),
        shards: None,
    };
    let key = SecretKey::from_seed([1; 32]);
    let template = Transaction::sign(&Hash([0; 32]), &key, None, None, create_action(0));
    let create_claim = |index| {
        let mut transaction = template.clone();
        transaction.body.action = create_action(index);
        Challenge { transaction, limit: Amount(index.into()), is_durable }
    };
    (0..count).map(create_claim).collect()
}

#[tokio::test(start_paused = true)]
async fn the_peak_request_count_does_not_grow_with_the_challenges() {
    for validator_count in [4, 31, 100] {
        let mut peak_counts = Vec::new();
        for claim_count in [3000, 20_000] {
            let (network, queue, _) = start_network(validator_count, |_| Admission::Pending);
            network.validator_rates.lock()[..(validator_count - 1) / 3].fill(0);
            let handles = queue.push_challenges(create_claims(claim_count, true));
            sleep(Duration::from_secs(5)).await;
            assert!(
                handles.iter().all(QueuedChallenge::has_quorum),
                "{validator_count}, {claim_count}"
            );
            peak_counts.push(network.requests.lock().peak_count);
        }
        assert_eq!(peak_counts[0], peak_counts[1]);
        assert!(peak_counts[0] <= MAX_REQUESTS_PER_VALIDATOR * validator_count);
    }
}

#[tokio::test(start_paused = true)]
async fn an_extension_precedes_the_queued_claims_and_the_largest_limits_go_first() {
    const CLAIM_COUNT: u32 = 5000;
    let (network, queue, arrivals) = start_network(4, |_| Admission::Pending);
    network.uplink.lock().bytes_per_s = 100_000;
    let claims = queue.push_challenges(create_claims(CLAIM_COUNT, true));
    sleep(Duration::from_secs(5)).await;
    let mut extension = create_claims(1, true);
    let job = JobId { batch: 0, index: CLAIM_COUNT };
    extension[0].transaction.body.action = Action::ExtendWindow { job, deadline_height: 1 };
    let extension = queue.push_challenges(extension);
    sleep(Duration::from_secs(4)).await;
    assert!(extension[0].has_quorum() && !claims[0].has_quorum());
    while !claims[0].has_quorum() {
        sleep(Duration::from_secs(1)).await;
    }
    for indexes in arrivals.lock().iter() {
        let claim_indexes = indexes.iter().copied().filter(|&index| index < CLAIM_COUNT);
        assert!(claim_indexes.take(CLAIM_COUNT as usize).eq((0..CLAIM_COUNT).rev()));
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_saved_challenge_is_repeated_with_backoff_and_a_dropped_one_is_not() {
    for (admission, is_durable, expected_count) in [
        (Admission::Pending, true, 6),
        (Admission::Pending, false, 24),
        (Admission::Overloaded(Lane::Challenge), true, 24),
    ] {
        let (_network, queue, arrivals) = start_network(4, move |_| admission.clone());
        let handles = queue.push_challenges(create_claims(1, is_durable));
        sleep(Duration::from_secs(60)).await;
        drop(handles);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(*arrivals.lock(), vec![vec![0; expected_count]; 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_quorum_needs_distinct_validators_and_forms_after_an_outage() {
    let (network, queue, _) = start_network(4, |index| match index {
        0 => Admission::Conflicting,
        _ => Admission::Pending,
    });
    let rate = std::mem::take(&mut network.validator_rates.lock()[1]);
    let handles = queue.push_challenges(create_claims(1, true));
    sleep(Duration::from_secs(300)).await;
    assert!(!handles[0].has_quorum());
    network.validator_rates.lock()[1] = rate;
    sleep(Duration::from_secs(12)).await;
    assert!(handles[0].has_quorum());
}

#[tokio::test(start_paused = true)]
async fn a_client_with_few_urls_needs_the_quorum_of_the_whole_set() {
    // The first is an alias of validator 0, and the second its `rpc_url`.
    for urls in
        [&["http://alias.invalid/0"][..], &["http://alias.invalid/0", "http://validator.invalid/0"]]
    {
        for (reachable_count, expected) in [(1, false), (2, false), (3, true)] {
            let (network, ..) = start_network(4, |_| Admission::Pending);
            network.validator_rates.lock()[reachable_count..].fill(0);
            let client = network.create_client(urls.iter().map(|&url| url.into()).collect());
            let queue = ChallengeQueue::start(client);
            let handles = queue.push_challenges(create_claims(1, true));
            sleep(Duration::from_secs(10)).await;
            assert_eq!(handles[0].has_quorum(), expected, "{urls:?}, {reachable_count}");
        }
    }
}
