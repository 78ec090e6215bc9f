//! A hostile account. It sends writes that only others may send, fills the `general` lane, and
//! accepts the role of a verifier but checks nothing.

use super::history::Observation;
use super::load::RecordingClient;
use super::reads::format_url;
use super::writes::get_saved_height;
use anyhow::Result;
use gerdt_types::Registration;
use gerdt_types::api::{Admission, BINARY_CONTENT_TYPE, Submission, TRANSACTIONS_PATH};
use gerdt_types::{
    Action, Amount, BatchEvent, BatchSpec, Hash, Issuance, LogChange, PROTOCOL_VERSION,
    PaymentAction, PaymentDecision, PaymentEntry, Role, RuleChange, decode, encode,
};
use reqwest::header::CONTENT_TYPE;
use tokio::time::{Duration, sleep, sleep_until};

/// Short, because only its expiry proves the refusal of a write that no mempool admits.
const LIFETIME_BLOCKS: u64 = 8;
const FLOOD_INTERVAL: Duration = Duration::from_secs(45);
/// 12 requests of 30 chunks exceed the 32 MiB of a lane.
const FLOOD_REQUEST_COUNT: usize = 12;
const FLOOD_CHUNK_COUNT: usize = 30;
const FLOOD_CHUNK_BYTES: usize = 120 << 10;

impl RecordingClient {
    pub async fn submit_unauthorized_writes(self) -> Result<()> {
        let registration = Action::RegisterWorker(Registration::new(Role::Watcher, 1, 1, 1));
        self.apply_action(&self.signer, registration).await;
        while self.load.is_active() {
            let mut actions = self.list_unauthorized_actions();

            let action = actions.swap_remove(self.choose_index(actions.len()).unwrap_or(0));
            let request = format!("submit {action:?}");
            let transactions = [self.sign_expiring(action, LIFETIME_BLOCKS)];
            self.retry_call(&request, || async {
                let outcome = self.client.submit_transactions(&transactions).await.remove(0);
                Ok(Observation::UnauthorizedWrite { saved_height: get_saved_height(outcome)? })
            })
            .await;
        }
        Ok(())
    }

    fn list_unauthorized_actions(&self) -> Vec<Action> {
        let (genesis, name) = (&self.load.genesis, "unauthorized".to_owned());
        let recipient = self.signer.get_account();
        let mut actions = vec![
            Action::CreateBatch(BatchSpec {
                name: name.clone(),
                machine_version: 1,
                job_count: 1,
                total_limit: Amount(1),
                jobs_digest: Hash([0; 32]),
                verifiers: vec![self.load.submitter.get_account()],
            }),
            Action::ApproveIssuance(Issuance { name: name.clone(), recipient, amount: Amount(1) }),
            Action::ApproveRules(Box::new(RuleChange {
                protocol_parameters: self.client.get_genesis().compute_protocol_parameters(),
                index: 0,
                parameters: genesis.parameters,
                program_caps: Default::default(),
                default_owners: Default::default(),
            })),
            Action::ActivateProtocol { version: PROTOCOL_VERSION },
        ];
        if let Some(index) = self.choose_batch() {
            let batch = self.load.get_batch_number(index);
            actions.extend([
                Action::AbortJobs { batch, first_index: 0, job_count: 1 },
                Action::from(PaymentAction {
                    batch,
                    previous_sequence: 0,
                    change: LogChange::Append(PaymentEntry::Declaration {
                        event: BatchEvent::Named(name),
                        distinct_batches: Vec::new(),
                    }),
                }),
                Action::from(PaymentAction {
                    batch,
                    previous_sequence: 0,
                    change: LogChange::Append(PaymentEntry::Decision {
                        decision: PaymentDecision::Hold,
                        is_batch_aborted: false,
                        index_ranges: vec![(0, 1)],
                    }),
                }),
            ]);
        }
        actions
    }

    /// Sends one validator at a time more chunks of programs than its `general` lane holds.
    pub async fn flood_general_lane(self) -> Result<()> {
        let validators = Vec::from_iter(self.load.list_honest_validators());
        sleep(FLOOD_INTERVAL / 8).await;
        for validator in validators.iter().cycle().take_while(|_| self.load.is_active()) {
            let url = format_url(validator, TRANSACTIONS_PATH)?;
            self.record_call("flood the general lane", self.send_flood(&url)).await;
            sleep_until(self.load.end_time.min(tokio::time::Instant::now() + FLOOD_INTERVAL)).await;
        }
        Ok(())
    }

    async fn send_flood(&self, url: &str) -> Result<Observation> {
        let mut overloaded_count = 0;
        for _ in 0..FLOOD_REQUEST_COUNT {
            let min_height = self.client.fetch_height().await?;
            let create_chunk = |_| {
                let (program, bytes) = (Hash(rand::random()), vec![0; FLOOD_CHUNK_BYTES]);
                let action =
                    Action::UploadProgram { program, chunk_index: 0, chunk_count: 2, bytes };
                self.sign_expiring(action, 2 * LIFETIME_BLOCKS)
            };
            let transactions = (0..FLOOD_CHUNK_COUNT).map(create_chunk).collect();
            let request = self.load.http.post(url).header(CONTENT_TYPE, BINARY_CONTENT_TYPE);
            let request = request.body(encode(&Submission { transactions, min_height }));
            let reply = request.send().await?.error_for_status()?.bytes().await?;
            let admissions = decode::<Vec<Admission>>(&reply)?.into_iter();
            overloaded_count += admissions
                .filter(|admission| matches!(admission, Admission::Overloaded(_)))
                .count();
        }
        Ok(Observation::LaneFlood { overloaded_count })
    }
}
