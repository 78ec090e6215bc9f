//! Delivery of transactions to mempools. Nothing in this module is proven.

use crate::progress::compute_upload_timeout;
use crate::{Client, ReplyError, query::HEDGE_DELAY, transport::RpcUrl};
use borsh::BorshSerialize;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use gerdt_types::{
    Action, Refusal, Transaction,
    api::{Admission, MAX_RESEND_INTERVAL_MS, Submission, TRANSACTIONS_PATH, UNMETERED_BYTES},
    decode, encode, get_encoded_length,
    limits::{MAX_BLOCK_BYTES, MAX_SUBMISSION_TRANSACTION_COUNT},
};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout, timeout_at};

/// Each attempt reaches this many times as many validators as the one before.
const FAN_OUT_FACTOR: usize = 10;
/// The same for bulk data, which is mostly late because it queues for block space. Each validator that
/// gets a copy checks it, and offers it to every leader.
const BULK_FAN_OUT_FACTOR: usize = 3;
/// The validators that receive the first copy of a claim or move. With a third of the validators
/// censoring, about one client in 30 starts without an honest one among them.
const JOB_TARGET_COUNT: usize = 3;
const MAX_REPLY_BYTES: usize = 1 << 20;
/// A send of this size shares the client's upload window, unless it has claims or moves.
const MIN_WINDOWED_BYTES: usize = 16 << 10;
/// A smaller send is paced like a windowed one if its copies for all validators exceed this size,
/// which takes 8 s at 64 kbit/s.
const MAX_UNPACED_TOTAL_BYTES: usize = 64 << 10;
/// Exceeds the latency to which the window can overshoot, because copies would share the uplink.
/// It doubles with each copy that gets no reply in time.
const WINDOWED_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The copies of a windowed send that each reply starts.
const COPIES_PER_REPLY: usize = 2;

/// What validators said about one transaction. It is a hint, not a receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delivery {
    /// Validators that admitted the transaction to their mempool.
    pub pending_count: usize,
    /// One entry per validator that refused it.
    pub refusals: Vec<Refusal>,
}

/// When attempt 0 reaches [`JOB_TARGET_COUNT`] validators without a claim or move, so that a
/// censoring one costs no resend.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Redundancy {
    Never,
    /// For a windowed send whose latency shows that the uplink has capacity for the copies.
    OnFastLink,
    Always,
}

/// An encoded [`Submission`].
struct Request {
    body: Bytes,
    transaction_count: usize,
}

/// Splits `items` into non-empty runs of at most `max_count` items and `max_bytes` encoded bytes.
/// An item above `max_bytes` forms its own run.
pub fn split_by_size<T: BorshSerialize>(
    mut items: &[T],
    max_count: usize,
    max_bytes: usize,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut total_bytes = 0;
        let fitting_items = items.iter().take(max_count).take_while(|item| {
            total_bytes += get_encoded_length(item);
            total_bytes <= max_bytes
        });
        let count = fitting_items.count().max(1);
        items.split_off(..count)
    })
}

impl Client {
    /// Sends `transactions` without waiting for their inclusion, and returns one entry for each.
    ///
    /// `attempt` counts the earlier sends of these transactions. Attempt 0 goes to the primary
    /// validator, or for claims and moves to three fixed validators. Attempt k goes to 10^k
    /// validators, or 3^k for bulk data, so repeated calls reach all of them (T3). If none of those replies within a
    /// second, the fan-out widens within this call. On a slow uplink, attempt k of bulk data may
    /// reach only k + 1 validators.
    pub async fn send_transactions(
        &self,
        transactions: &[Transaction],
        attempt: u32,
    ) -> Vec<Delivery> {
        self.send_to_validators(transactions, attempt, Redundancy::Never).await
    }

    pub(crate) async fn send_to_validators(
        &self,
        transactions: &[Transaction],
        attempt: u32,
        redundancy: Redundancy,
    ) -> Vec<Delivery> {
        let requests = self.encode_requests(transactions, MAX_BLOCK_BYTES / 2);
        let mut deliveries = vec![Delivery::default(); transactions.len()];
        let size_bytes = get_encoded_length(&transactions);
        let is_windowed = !has_job(transactions) && size_bytes >= MIN_WINDOWED_BYTES;
        let mut permit = match is_windowed {
            true => Some(self.shared.bulk_window.acquire_permit().await),
            false => None,
        };
        let (targets, mut target_count) = self.choose_targets(transactions, attempt);
        if is_windowed {
            target_count = BULK_FAN_OUT_FACTOR.saturating_pow(attempt);
        }
        if redundancy == Redundancy::Always {
            target_count = target_count.max(JOB_TARGET_COUNT);
        }
        let mut targets = targets.into_iter();
        let is_small = !is_windowed && size_bytes * targets.len() <= MAX_UNPACED_TOTAL_BYTES;
        if is_small || has_job(transactions) {
            self.send_at_once(&requests, targets, target_count, &mut deliveries).await;
            return deliveries;
        }
        let start = Instant::now();
        if let Some(admissions) = self.send_first_copy(&requests, &mut targets).await {
            let latency = start.elapsed();
            record_admissions(&mut deliveries, admissions);
            if redundancy != Redundancy::Never
                && latency * (JOB_TARGET_COUNT as u32) < HEDGE_DELAY
                && let Some(permit) = permit.take()
            {
                // A silent validator would otherwise hold the permit until the copies' deadline.
                permit.record_latency(latency);
                target_count = JOB_TARGET_COUNT;
            }
            let targets = targets.take(target_count - 1);
            self.send_further_copies(&requests, targets, attempt as usize, start, &mut deliveries)
                .await;
            // A Byzantine primary validator could otherwise keep the window at its minimum.
            if permit.is_some_and(|permit| !permit.record_latency(latency)) {
                self.shared.transport.rotate_primary_validator();
            }
        }
        deliveries
    }

    /// Sends to `target_count` of `targets`, and to twice as many more while none replies.
    async fn send_at_once(
        &self,
        requests: &Arc<[Request]>,
        mut targets: impl ExactSizeIterator<Item = RpcUrl>,
        mut target_count: usize,
        deliveries: &mut [Delivery],
    ) {
        let (mut tasks, mut has_reply) = (FuturesUnordered::new(), false);
        while !has_reply && (targets.len() > 0 || !tasks.is_empty()) {
            let urls = targets.by_ref().take(target_count);
            tasks.extend(urls.map(|url| self.start_delivery(url, requests.clone())));
            let deadline = Instant::now() + HEDGE_DELAY;
            while let Ok(Some(result)) = timeout_at(deadline, tasks.next()).await {
                if let Some(admissions) = result {
                    record_admissions(deliveries, admissions);
                    has_reply = true;
                }
            }
            if !has_reply && target_count == 1 {
                self.shared.transport.rotate_primary_validator();
            }
            target_count = target_count.saturating_mul(2);
        }
    }

    /// Adds one of `targets` at a time until one replies, and then cancels the other copies.
    /// Copies that total at most [`MIN_WINDOWED_BYTES`] start [`HEDGE_DELAY`] apart.
    async fn send_first_copy(
        &self,
        requests: &Arc<[Request]>,
        targets: &mut impl Iterator<Item = RpcUrl>,
    ) -> Option<Vec<Admission>> {
        let deadline = Instant::now() + self.compute_delivery_timeout(requests);
        let (mut copies, mut hedge_delay) = (FuturesUnordered::new(), WINDOWED_HEDGE_DELAY);
        let size_bytes: usize = requests.iter().map(|request| request.body.len()).sum();
        let mut is_primary = true;
        while Instant::now() < deadline {
            copies
                .extend(targets.next().map(|url| self.clone().deliver_copy(url, requests.clone())));
            let is_small = (copies.len() + 1) * size_bytes <= MIN_WINDOWED_BYTES;
            match timeout(if is_small { HEDGE_DELAY } else { hedge_delay }, copies.next()).await {
                Ok(None) => break,
                Ok(Some(Some(admissions))) => return Some(admissions),
                Ok(Some(None)) => {}
                Err(_) if is_small => {}
                Err(_) => hedge_delay *= 2,
            }
            if std::mem::take(&mut is_primary) {
                self.shared.transport.rotate_primary_validator();
            }
        }
        None
    }

    /// Sends to at least `min_count` of `targets`. Each reply starts further copies, so that they
    /// cannot outrun the uplink: for [`HEDGE_DELAY`] from `start`, or while a transaction has only refusals.
    async fn send_further_copies(
        &self,
        requests: &Arc<[Request]>,
        mut targets: impl Iterator<Item = RpcUrl>,
        mut min_count: usize,
        start: Instant,
        deliveries: &mut [Delivery],
    ) {
        let (mut tasks, mut deadline) = (FuturesUnordered::new(), start + HEDGE_DELAY);
        loop {
            let is_refused =
                |delivery: &Delivery| delivery.pending_count == 0 && !delivery.refusals.is_empty();
            if deliveries.iter().any(is_refused) {
                deadline = Instant::now() + HEDGE_DELAY;
            }
            let count = if Instant::now() < deadline { COPIES_PER_REPLY } else { 0 };
            let urls = targets.by_ref().take(count.max(std::mem::take(&mut min_count)));
            tasks.extend(urls.map(|url| self.start_delivery(url, requests.clone())));
            let Ok(Some(result)) = timeout_at(deadline, tasks.next()).await else { return };
            record_admissions(deliveries, result.unwrap_or_default());
        }
    }

    /// Returns every URL in order of use, and how many of them `attempt` starts with.
    ///
    /// The targets of attempt 0 may be censoring, so attempt 1 replaces them. Younger targets did
    /// not receive that attempt, and replacing them too would keep concurrent senders from ever
    /// settling on an honest one. A refutation is mostly late because it queues for block space, and
    /// its sender's claim has passed through those targets, so it replaces none.
    fn choose_targets(&self, transactions: &[Transaction], attempt: u32) -> (Vec<RpcUrl>, usize) {
        let (transport, count) = (&self.shared.transport, FAN_OUT_FACTOR.saturating_pow(attempt));
        let min_age = Duration::from_millis(MAX_RESEND_INTERVAL_MS);
        let is_refutation = |sent: &Transaction| matches!(sent.body.action, Action::Refute(_));
        if attempt > 0 && transactions.iter().all(is_refutation) {
            return (transport.choose_order(), count);
        }
        if attempt == 1 {
            transport.shuffle_job_order(min_age);
        }
        if has_job(transactions) {
            return (transport.get_job_order(), count.max(JOB_TARGET_COUNT));
        }
        if attempt == 1 && transport.get_primary_age() > min_age {
            transport.rotate_primary_validator();
        }
        let mut order = transport.choose_order();
        if attempt == 0 {
            // Their connections are open, which saves a handshake and TCP's slow start.
            let job_order = transport.get_job_order();
            order[1..].sort_by_cached_key(|url| {
                job_order
                    .iter()
                    .take(JOB_TARGET_COUNT)
                    .position(|other| other == url)
                    .unwrap_or(usize::MAX)
            });
        }
        (order, count)
    }

    fn encode_requests(&self, transactions: &[Transaction], max_bytes: usize) -> Arc<[Request]> {
        let min_height = self.get_height();
        let envelope_bytes =
            get_encoded_length(&Submission { transactions: Vec::new(), min_height });
        split_by_size(transactions, MAX_SUBMISSION_TRANSACTION_COUNT, max_bytes - envelope_bytes)
            .map(|chunk| Request {
                body: encode(&Submission { transactions: chunk.to_vec(), min_height }).into(),
                transaction_count: chunk.len(),
            })
            .collect()
    }

    /// Posts `requests` in a detached task, so that a slow validator still receives its copy after
    /// the caller returns.
    fn start_delivery(
        &self,
        url: RpcUrl,
        requests: Arc<[Request]>,
    ) -> impl Future<Output = Option<Vec<Admission>>> + use<> {
        tokio::spawn(self.clone().deliver_copy(url, requests)).map(|result| result.ok()?)
    }

    async fn deliver_copy(self, url: RpcUrl, requests: Arc<[Request]>) -> Option<Vec<Admission>> {
        let duration = self.compute_delivery_timeout(&requests);
        timeout(duration, self.post_requests(url, requests)).await.ok()?.ok()
    }

    fn compute_delivery_timeout(&self, requests: &[Request]) -> Duration {
        let size_bytes = requests.iter().map(|request| request.body.len()).sum();
        compute_upload_timeout(self.shared.timeout, size_bytes)
    }

    async fn post_requests(
        self,
        url: RpcUrl,
        requests: Arc<[Request]>,
    ) -> Result<Vec<Admission>, ReplyError> {
        let mut admissions = Vec::new();
        for request in requests.iter() {
            match self.post_request(&url, request).await {
                // Others may hold the validator's memory for large bodies, but not that for small ones.
                Err(ReplyError::Status { status: 503, .. })
                    if request.body.len() > UNMETERED_BYTES && request.transaction_count > 1 =>
                {
                    let Submission { transactions, .. } = decode(&request.body)?;
                    for part in self.encode_requests(&transactions, UNMETERED_BYTES).iter() {
                        admissions.extend(self.post_request(&url, part).await?);
                    }
                }
                reply => admissions.extend(reply?),
            }
        }
        Ok(admissions)
    }

    /// Posts `transactions` in one request, and returns an answer for each.
    pub(crate) async fn post_transactions(
        &self,
        url: &str,
        transactions: Vec<Transaction>,
    ) -> Result<Vec<Admission>, ReplyError> {
        let transaction_count = transactions.len();
        let body = encode(&Submission { transactions, min_height: self.get_height() }).into();
        self.post_request(url, &Request { body, transaction_count }).await
    }

    async fn post_request(
        &self,
        url: &str,
        request: &Request,
    ) -> Result<Vec<Admission>, ReplyError> {
        let reply =
            self.post_bytes(url, TRANSACTIONS_PATH, request.body.clone(), MAX_REPLY_BYTES).await?;
        let admissions: Vec<Admission> = decode(&reply)?;
        let (expected, actual) = (request.transaction_count, admissions.len());
        if actual != expected {
            return Err(ReplyError::WrongItemCount { expected, actual });
        }
        Ok(admissions)
    }
}

fn has_job(transactions: &[Transaction]) -> bool {
    transactions.iter().any(|transaction| transaction.body.action.concerns_jobs())
}

/// A transaction often races with the end of its game or job.
pub fn is_obsolete_refusal(refusal: &Refusal) -> bool {
    matches!(
        refusal,
        Refusal::Duplicate | Refusal::GameEnded | Refusal::JobSettled(_) | Refusal::JobAborted(_)
    )
}

/// A Byzantine validator chooses the strings of its refusal, which reach terminals and logs.
pub(crate) fn is_plain_text(refusal: &Refusal) -> bool {
    !refusal.to_string().contains(gerdt_types::is_unprintable)
}

fn record_admissions(deliveries: &mut [Delivery], admissions: Vec<Admission>) {
    for (delivery, admission) in deliveries.iter_mut().zip(admissions) {
        match admission {
            Admission::Pending => delivery.pending_count += 1,
            Admission::Refused(refusal) if is_plain_text(&refusal) => {
                delivery.refusals.push(refusal)
            }
            Admission::Refused(_) | Admission::Overloaded(_) | Admission::Conflicting => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::{FAST_BYTES_PER_S, SimulatedNetwork};
    use gerdt_types::{Hash, SecretKey};

    #[test]
    fn runs_respect_both_limits() {
        let get_lengths = |max_count, max_bytes| -> Vec<usize> {
            split_by_size(&[0u32; 5], max_count, max_bytes).map(<[u32]>::len).collect()
        };
        assert_eq!(get_lengths(3, 100), [3, 2]);
        assert_eq!(get_lengths(9, 8), [2, 2, 1]);
        assert_eq!(get_lengths(9, 1), [1; 5]);
    }

    #[tokio::test]
    async fn only_a_resent_claim_replaces_the_targets_of_claims() {
        use gerdt_types::game::{MoveKey, Refutation, StepAssertion};
        use gerdt_types::{JobId, Signature, TraceReference};
        use gerdt_vm::{Machine, MachineConfig, MachineVersion, Program, assembler};
        let (_, client) = SimulatedNetwork::start(31, |_, _, _| Vec::new());
        let (job, hash) = (JobId { batch: 0, index: 0 }, Hash([0; 32]));
        let elf = assembler::build_elf(&[assembler::ebreak()], &[]);
        let program = Program::load_for_version(&elf, MachineVersion::LATEST).unwrap();
        let config = MachineConfig { step_limit: 9, memory_bytes: 4096, ..Default::default() };
        let refutation = Refutation {
            key: MoveKey { job, claim: 0, opponent: 1 },
            assertion: StepAssertion { step: 0, start_hash: hash, end_hash: hash },
            signature: Signature([0; 64]),
            witness: Machine::new(program.into(), &config, None).unwrap().create_witness(),
        };
        let claim = Action::Claim { job, trace: TraceReference::Digest(hash), shards: None };
        let order = client.shared.transport.get_job_order();
        tokio::time::sleep(Duration::from_millis(MAX_RESEND_INTERVAL_MS + 1)).await;
        for (action, is_kept) in [(Action::Refute(refutation.into()), true), (claim, false)] {
            let sent = Transaction::sign(&hash, &SecretKey::from_seed([1; 32]), None, None, action);
            assert_eq!(client.choose_targets(&[sent], 1).1, FAN_OUT_FACTOR);
            assert_eq!(client.shared.transport.get_job_order() == order, is_kept);
        }
    }

    /// Sends 40 chunks of 64 KiB at once, and returns the requests that each validator has received.
    async fn count_requests(
        uplink_bytes_per_s: usize,
        frozen_count: usize,
    ) -> (Vec<usize>, Duration) {
        let counts = Arc::new(parking_lot::Mutex::new(vec![0; 31]));
        let handler_counts = counts.clone();
        let (network, client) = SimulatedNetwork::start(31, move |index, _, _| {
            handler_counts.lock()[index] += 1;
            encode(&vec![Admission::Pending])
        });
        network.uplink.lock().bytes_per_s = uplink_bytes_per_s;
        let action = Action::UploadProgram {
            program: Hash([0; 32]),
            chunk_index: 0,
            chunk_count: 1,
            bytes: vec![0; 64 << 10],
        };
        let chunk = [client.sign_action(&SecretKey::from_seed([1; 32]).into(), action)];
        for url in &client.choose_targets(&chunk, 0).0[1..=frozen_count] {
            let index: usize = url.rsplit('/').next().unwrap().parse().unwrap();
            network.validator_rates.lock()[index] = 0;
        }
        let start = Instant::now();
        let sends = (0..40).map(|_| client.send_to_validators(&chunk, 0, Redundancy::OnFastLink));
        futures::future::join_all(sends).await;
        let counts = counts.lock().iter().copied().filter(|count| *count > 0).collect();
        (counts, start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_data_reaches_the_same_three_validators_only_on_a_fast_link() {
        assert_eq!(count_requests(FAST_BYTES_PER_S, 0).await.0, [40; 3]);
        for bytes_per_s in [100_000, 250_000, 500_000, 1_000_000] {
            let request_count: usize = count_requests(bytes_per_s, 0).await.0.iter().sum();
            assert!(request_count <= 50, "{request_count} requests at {bytes_per_s} bytes/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn frozen_recipients_of_copies_do_not_hold_the_window() {
        let (counts, duration) = count_requests(FAST_BYTES_PER_S, 2).await;
        assert!(counts == [40] && duration < 2 * HEDGE_DELAY, "{counts:?} in {duration:?}");
    }

    #[test]
    fn refusal_with_control_characters_is_discarded() {
        let refusals = ["too long", "x\nforged log line", "\u{1b}[2J", "\u{202e}x"]
            .map(|reason| Refusal::InvalidTrace { reason: reason.into() });
        let mut deliveries = [Delivery::default()];
        for refusal in refusals.clone() {
            record_admissions(&mut deliveries, vec![Admission::Refused(refusal)]);
        }
        assert_eq!(deliveries[0].refusals, refusals[..1]);
    }
}
