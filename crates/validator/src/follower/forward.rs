//! Passes a follower's writes to the validators, as the client would have.

use crate::Node;
use crate::rpc::{ApiError, Caller, FairQueue};
use gerdt_client::{Client, ClientOptions, Delivery};
use gerdt_types::{Hash, Height, Transaction, api::Admission};
use parking_lot::Mutex;
use std::{collections::HashMap, mem::discriminant};

/// This attempt of [`Client::send_transactions`] reaches every validator.
const LAST_ATTEMPT: u32 = 3;
/// Beyond it, the counts start again.
const MAX_COUNTED_TRANSACTION_COUNT: usize = 1 << 18;
/// The concurrent submissions of one account, or of all anonymous callers.
const CONCURRENT_SUBMISSION_COUNT: usize = 64;

pub(crate) struct Forwarder {
    node: Node,
    /// It has no credential, so that nobody borrows the share of the follower's key.
    client: Client,
    queue: FairQueue,
    /// A sender repeats a transaction that a validator censors, and it must then reach others.
    attempt_counts: Mutex<HashMap<Hash, u32>>,
}

impl Forwarder {
    pub(super) fn new(node: Node) -> anyhow::Result<Self> {
        let client = Client::new((**node.get_genesis()).clone(), ClientOptions::from_genesis())?;
        let queue = FairQueue::new(CONCURRENT_SUBMISSION_COUNT);
        Ok(Self { node, client, queue, attempt_counts: Mutex::default() })
    }

    /// The node must have executed `min_height`.
    pub async fn forward_transactions(
        &self,
        caller: &Caller,
        transactions: &[Transaction],
        min_height: Height,
    ) -> Result<Vec<Admission>, ApiError> {
        self.node.validate_admission().map_err(ApiError::from_unavailable)?;
        let _position = self.queue.acquire_position(caller).await;
        let verifier = self.node.get_consensus().get_finality_verifier();
        self.client
            .adopt_position(&verifier, min_height)
            .await
            .map_err(ApiError::from_unavailable)?;
        let deliveries =
            self.client.send_transactions(transactions, self.count_attempt(transactions)).await;
        let min_count = verifier.get_validators().get_max_faulty_count() + 1;
        Ok(deliveries.iter().map(|delivery| convert_delivery(delivery, min_count)).collect())
    }

    /// Returns the number of earlier submissions of any of `transactions`.
    fn count_attempt(&self, transactions: &[Transaction]) -> u32 {
        let ids = transactions
            .iter()
            .map(|transaction| transaction.body.compute_id(self.node.get_chain_id()));
        let (ids, mut counts) = (Vec::from_iter(ids), self.attempt_counts.lock());
        if counts.len() > MAX_COUNTED_TRANSACTION_COUNT {
            counts.clear();
        }
        let attempt = ids.iter().filter_map(|id| counts.get(id).copied()).max().unwrap_or(0);
        counts.extend(ids.into_iter().map(|id| (id, LAST_ATTEMPT.min(attempt + 1))));
        attempt
    }
}

/// A client with no other URL stops at a refusal, so it needs `min_count` validators. Without them
/// the answer asks for a repetition, which reaches more.
fn convert_delivery(
    Delivery { pending_count, refusals }: &Delivery,
    min_count: usize,
) -> Admission {
    let confirmed = refusals.iter().filter(|refusal| {
        refusals.iter().filter(|other| discriminant(*other) == discriminant(*refusal)).count()
            >= min_count
    });
    match confirmed.max_by_key(|refusal| refusals.iter().filter(|other| other == refusal).count()) {
        Some(refusal) => Admission::Refused(refusal.clone()),
        None if *pending_count > 0 => Admission::Pending,
        None => Admission::Conflicting,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::Refusal::{Duplicate, WorkerConflict};

    #[test]
    fn a_refusal_needs_enough_validators() {
        for (pending_count, refusals, expected) in [
            (0, vec![], Admission::Conflicting),
            (0, vec![Duplicate, WorkerConflict], Admission::Conflicting),
            (1, vec![Duplicate], Admission::Pending),
            (1, vec![WorkerConflict, Duplicate, Duplicate], Admission::Refused(Duplicate)),
        ] {
            assert_eq!(convert_delivery(&Delivery { pending_count, refusals }, 2), expected);
        }
    }
}
