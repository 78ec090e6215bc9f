//! Validators behind one shared link, for tests in virtual time. `GERDT_LINK_SEED` changes the order in
//! which downloads ask them.

use crate::{Client, ClientOptions, ReplyError, progress::record_received_bytes};
use bytes::Bytes;
use gerdt_types::certificate::ConsensusKey;
use gerdt_types::{Genesis, PROTOCOL_VERSION, Parameters, SecretKey, ValidatorInfo, ValidatorSet};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const STEP: Duration = Duration::from_millis(20);
const ROUND_TRIP: Duration = Duration::from_millis(40);
pub const FAST_BYTES_PER_S: usize = 100_000_000;
/// 300 kbit/s, the slowest link that the manual names.
pub const DOCUMENTED_BYTES_PER_S: usize = 37_500;
const POLL_REQUEST_BYTES: usize = 512;
const POLL_REPLY_BYTES: usize = 2 << 10;
const POLL_INTERVAL: Duration = Duration::from_secs(4);
const MAX_POLL_DURATION: Duration = Duration::from_secs(3);

type Handler = Box<dyn Fn(usize, &str, &[u8]) -> Vec<u8> + Send + Sync>;

/// One direction of the client's link. Its transfers get equal shares, as far as their validators can use them.
pub struct Link {
    pub bytes_per_s: usize,
    pub total_bytes: usize,
    /// The rate of the validator of each active transfer.
    validator_rates: Vec<usize>,
}

#[derive(Default)]
pub struct RequestCounts {
    pub active_count: usize,
    pub peak_count: usize,
}

pub struct SimulatedNetwork {
    pub uplink: Mutex<Link>,
    pub downlink: Mutex<Link>,
    /// The bytes per second of one transfer of each validator. It is frozen at 0.
    pub validator_rates: Mutex<Vec<usize>>,
    pub requests: Mutex<RequestCounts>,
    handler: Handler,
}

struct DropGuard<F: FnMut()>(F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Link {
    fn compute_share(&self) -> usize {
        let (mut free_rate, count) = (self.bytes_per_s, self.validator_rates.len());
        for (index, &rate) in self.validator_rates.iter().enumerate() {
            if rate >= free_rate / (count - index) {
                return free_rate / (count - index);
            }
            free_rate -= rate;
        }
        usize::MAX
    }
}

impl SimulatedNetwork {
    /// `handler` gets a validator's index, the path and the body.
    pub fn start(
        validator_count: usize,
        handler: impl Fn(usize, &str, &[u8]) -> Vec<u8> + Send + Sync + 'static,
    ) -> (Arc<Self>, Client) {
        let create_link = || {
            Link { bytes_per_s: FAST_BYTES_PER_S, total_bytes: 0, validator_rates: Vec::new() }
                .into()
        };
        let network = Arc::new(Self {
            uplink: create_link(),
            downlink: create_link(),
            validator_rates: vec![FAST_BYTES_PER_S; validator_count].into(),
            requests: Mutex::default(),
            handler: Box::new(handler),
        });
        let client = network.create_client(Vec::new());
        (network, client)
    }

    /// Each of `validator_urls` ends with the index of its validator.
    pub fn create_client(self: &Arc<Self>, validator_urls: Vec<String>) -> Client {
        let genesis = create_genesis(self.validator_rates.lock().len());
        let options = ClientOptions { validator_urls, ..ClientOptions::from_genesis() };
        let mut client = Client::new(genesis, options).unwrap();
        let seed: u64 = std::env::var("GERDT_LINK_SEED").map_or(0, |text| text.parse().unwrap());
        Arc::get_mut(&mut client.shared).unwrap().archive_seed =
            gerdt_types::hash_value("seed", &seed);
        assert!(client.shared.transport.simulated_network.set(self.clone()).is_ok());
        client
    }

    /// Returns the rate of a third of the validators, and whether the link is fast at first, for each case of a test.
    pub fn list_cases() -> impl Iterator<Item = (usize, bool)> {
        [FAST_BYTES_PER_S, 5000, 0].into_iter().flat_map(|rate| [(rate, false), (rate, true)])
    }

    pub fn slow_down_third(&self, bytes_per_s: usize) {
        let mut rates = self.validator_rates.lock();
        let count = (rates.len() - 1) / 3;
        rates[1..=count].fill(bytes_per_s);
    }

    /// Slows `link` to `bytes_per_s`, and runs `task` beside polls. It must succeed with at most twice
    /// `fast_bytes`, in the time that those take, and leave the polls prompt. Returns the measurements.
    pub async fn check_slow_transfer(
        &self,
        link: &Mutex<Link>,
        bytes_per_s: usize,
        fast_bytes: usize,
        task: impl Future<Output = bool>,
    ) -> Result<String, String> {
        let (start, start_bytes) = (Instant::now(), link.lock().total_bytes);
        link.lock().bytes_per_s = bytes_per_s;
        let (mut max_poll_duration, mut poll_bytes) = (Duration::ZERO, 0);
        let polls = async {
            loop {
                sleep(POLL_INTERVAL).await;
                let start = Instant::now();
                for (direction, size_bytes) in
                    [(&self.uplink, POLL_REQUEST_BYTES), (&self.downlink, POLL_REPLY_BYTES)]
                {
                    transfer_bytes(direction, FAST_BYTES_PER_S, size_bytes, |_| {}).await;
                    poll_bytes += if std::ptr::eq(direction, link) { size_bytes } else { 0 };
                }
                max_poll_duration = max_poll_duration.max(start.elapsed());
            }
        };
        let max_duration = Duration::from_secs_f64(2.0 * fast_bytes as f64 / bytes_per_s as f64);
        let is_complete = tokio::select! {
            biased;
            is_complete = task => is_complete,
            () = sleep(max_duration) => false,
            never = polls => never,
        };
        let factor =
            (link.lock().total_bytes - start_bytes - poll_bytes) as f64 / fast_bytes as f64;
        let text = format!(
            "complete: {is_complete}, {:.0?} of {max_duration:.0?}, {factor:.2} times the bytes, polls of up to {max_poll_duration:.1?}",
            start.elapsed()
        );
        let is_ok = is_complete && factor <= 2.0 && max_poll_duration <= MAX_POLL_DURATION;
        if is_ok { Ok(text) } else { Err(text) }
    }

    pub async fn post_bytes(
        &self,
        url: &str,
        path: &str,
        body: Bytes,
    ) -> Result<Vec<u8>, ReplyError> {
        let index: usize = url.rsplit('/').next().unwrap().parse().unwrap();
        {
            let RequestCounts { active_count, peak_count } = &mut *self.requests.lock();
            *active_count += 1;
            *peak_count = (*peak_count).max(*active_count);
        }
        let _guard = DropGuard(|| self.requests.lock().active_count -= 1);
        let rate = self.validator_rates.lock()[index];
        if rate == 0 {
            return std::future::pending().await;
        }
        transfer_bytes(&self.uplink, rate, body.len(), |_| {}).await;
        let reply = (self.handler)(index, path, &body);
        sleep(ROUND_TRIP).await;
        transfer_bytes(&self.downlink, rate, reply.len(), record_received_bytes).await;
        Ok(reply)
    }
}

async fn transfer_bytes(
    link: &Mutex<Link>,
    rate: usize,
    mut size_bytes: usize,
    on_bytes: fn(usize),
) {
    let find_index = |link: &Link| link.validator_rates.partition_point(|&other| other < rate);
    let index = find_index(&link.lock());
    link.lock().validator_rates.insert(index, rate);
    let _guard = DropGuard(|| {
        let index = find_index(&link.lock());
        link.lock().validator_rates.remove(index);
    });
    while size_bytes > 0 {
        // Every transfer of this step has joined before any takes its share.
        sleep(STEP / 2).await;
        let share = link.lock().compute_share().min(rate);
        sleep(STEP / 2).await;
        let byte_count = size_bytes.min((share as f64 * STEP.as_secs_f64()).ceil() as usize);
        size_bytes -= byte_count;
        link.lock().total_bytes += byte_count;
        on_bytes(byte_count);
    }
}

fn create_genesis(validator_count: usize) -> Genesis {
    let validators = (0..validator_count as u8).map(|index| {
        let operator_key = SecretKey::from_seed([index; 32]).get_public_key();
        let key = ConsensusKey::from_seed([index; 32]);
        ValidatorInfo {
            name: format!("validator-{index}"),
            operator_key,
            consensus_key: key.get_public_key(),
            proof_of_possession: key.create_proof_of_possession(&operator_key),
            peer_address: format!("127.0.0.1:1{index}"),
            rpc_url: format!("http://validator.invalid/{index}"),
        }
    });
    Genesis {
        protocol_version: PROTOCOL_VERSION,
        program_caps: Default::default(),
        chain_name: "simulation".into(),
        is_test_network: true,
        currency: "EUR".into(),
        validators: ValidatorSet(validators.collect()),
        balances: Default::default(),
        parameters: Parameters::for_devnet(),
    }
}
