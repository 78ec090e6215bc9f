//! Validators behind one shared link, for tests in virtual time. `GERDT_LINK_SEED` changes the order in
//! which downloads ask them.

use crate::{Client, ClientOptions, ReplyError, progress::record_received_bytes};
use bytes::Bytes;
use gerdt_types::certificate::ConsensusKey;
use gerdt_types::{Genesis, PROTOCOL_VERSION, Parameters, SecretKey, ValidatorInfo, ValidatorSet};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

const STEP: Duration = Duration::from_millis(20);
const ROUND_TRIP: Duration = Duration::from_millis(40);
pub const FAST_BYTES_PER_S: usize = 100_000_000;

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
        let mut client =
            Client::new(create_genesis(validator_count), ClientOptions::default()).unwrap();
        let seed: u64 = std::env::var("GERDT_LINK_SEED").map_or(0, |text| text.parse().unwrap());
        Arc::get_mut(&mut client.shared).unwrap().archive_seed =
            gerdt_types::hash_value("seed", &seed);
        assert!(client.shared.transport.simulated_network.set(network.clone()).is_ok());
        (network, client)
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
            rpc_url: format!("http://127.0.0.1:0/{index}"),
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
