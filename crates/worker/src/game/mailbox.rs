//! Polls a worker's relays while it has games, and passes each game its opponent's latest move.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::{num::NonZeroUsize, time::Duration};

use gerdt_client::{Client, ReplyError};
use gerdt_types::game::{
    MAILBOX_PATH, MAX_RELAY_COUNT, MailboxPage, MailboxQuery, MoveKey, Pairing, SignedMove,
};
use gerdt_types::{ChainId, JobId, WorkerId, decode, encode};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio::{sync::watch, task::JoinSet};

const POLL_DURATION: Duration = Duration::from_secs(10);
const MAX_PAGE_BYTES: usize = 512 << 10;
/// The pause after a page without a new move. Another relay is faster, or this one is hostile.
const REDUNDANT_PAGE_DELAY: Duration = Duration::from_millis(50);
/// The pause after an error, an invalid move or an empty page.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Limits, per relay, the moves that arrive before this worker has read their game from the ledger.
const MAX_EARLY_HASH_COUNT: usize = 1 << 16;

/// The mailbox of each worker key that has a game.
#[derive(Default)]
pub(super) struct Mailboxes(Mutex<BTreeMap<WorkerId, Weak<Mailbox>>>);

/// Dropping it stops its pollers.
struct Mailbox {
    router: Arc<Mutex<MoveRouter>>,
    _pollers: JoinSet<()>,
}

/// Receives the moves of one opponent, until it is dropped.
pub(super) struct Subscription {
    mailbox: Arc<Mailbox>,
    key: MoveKey,
    receiver: watch::Receiver<Option<SignedMove>>,
}

struct MoveRouter {
    chain_id: ChainId,
    arity: u32,
    games: BTreeMap<MoveKey, Game>,
    /// Unverified moves by relay index, so that a hostile relay displaces only its own.
    early_moves: [LruCache<MoveKey, SignedMove>; MAX_RELAY_COUNT],
}

struct Game {
    pairing: Pairing,
    latest_round: Option<u32>,
    sender: watch::Sender<Option<SignedMove>>,
}

impl Mailboxes {
    pub fn has_several_games(&self, worker: WorkerId, job: JobId) -> bool {
        let mailbox = self.0.lock().get(&worker).and_then(Weak::upgrade);
        mailbox.is_some_and(|mailbox| {
            mailbox.router.lock().games.range(MoveKey::get_job_range(job)).nth(1).is_some()
        })
    }

    pub fn subscribe(
        &self,
        client: &Client,
        worker: WorkerId,
        job: JobId,
        pairing: Pairing,
    ) -> Subscription {
        let mut mailboxes = self.0.lock();
        let mailbox = mailboxes.get(&worker).and_then(Weak::upgrade).unwrap_or_else(|| {
            let arity = client.get_genesis().parameters.dissection_arity;
            let router = Arc::new(Mutex::new(MoveRouter::new(client.get_chain_id(), arity)));
            let start_poller = |index| poll_relay(client.clone(), worker, index, router.clone());
            Arc::new(Mailbox { _pollers: (0..MAX_RELAY_COUNT).map(start_poller).collect(), router })
        });
        mailboxes.insert(worker, Arc::downgrade(&mailbox));
        let receiver = mailbox.router.lock().add_game(job, pairing);
        Subscription { mailbox, key: pairing.get_opponent_key(job), receiver }
    }
}

impl Subscription {
    pub async fn wait_for<T>(&mut self, accept: impl Fn(&SignedMove) -> Option<T>) -> T {
        loop {
            if let Some(value) = self.receiver.borrow_and_update().as_ref().and_then(&accept) {
                return value;
            }
            self.receiver.changed().await.expect("the sender lives as long as a receiver");
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let games = &mut self.mailbox.router.lock().games;
        if games[&self.key].sender.receiver_count() == 1 {
            games.remove(&self.key);
        }
    }
}

impl MoveRouter {
    pub fn new(chain_id: ChainId, arity: u32) -> Self {
        let move_count = NonZeroUsize::MIN.saturating_add(MAX_EARLY_HASH_COUNT / arity as usize);
        let early_moves = std::array::from_fn(|_| LruCache::sparse(move_count));
        Self { chain_id, arity, games: BTreeMap::new(), early_moves }
    }

    pub fn add_game(
        &mut self,
        job: JobId,
        pairing: Pairing,
    ) -> watch::Receiver<Option<SignedMove>> {
        let key = pairing.get_opponent_key(job);
        let create_game = || Game { pairing, latest_round: None, sender: watch::Sender::new(None) };
        let receiver = self.games.entry(key).or_insert_with(create_game).sender.subscribe();
        for relay_index in 0..MAX_RELAY_COUNT {
            if let Some(signed) = self.early_moves[relay_index].pop(&key) {
                self.route_move(relay_index, signed);
            }
        }
        receiver
    }

    /// Returns whether the move advances its game, or `None` if no honest relay would send it.
    pub fn route_move(&mut self, relay_index: usize, signed: SignedMove) -> Option<bool> {
        let Some(game) = self.games.get_mut(&signed.key) else {
            // The move's own interval stands in for the game's, which bounds its size.
            signed.content.find_round(signed.content.get_interval(), self.arity)?;
            self.early_moves[relay_index].put(signed.key, signed);
            return Some(false);
        };
        let round = Some(signed.content.find_round(game.pairing.interval, self.arity)?);
        if round <= game.latest_round {
            return Some(false);
        }
        signed.verify_signature(&self.chain_id, &game.pairing.opponent_worker).then(|| {
            game.latest_round = round;
            game.sender.send_replace(Some(signed));
            true
        })
    }
}

async fn poll_relay(
    client: Client,
    recipient: WorkerId,
    relay_index: usize,
    router: Arc<Mutex<MoveRouter>>,
) {
    let (mut url, mut after_sequence) = (None, 0);
    loop {
        let validators = client.get_validators();
        let relay = validators.list_relays(&recipient).get(relay_index).copied();
        if url.as_ref() != relay.map(|relay| &relay.rpc_url) {
            (url, after_sequence) = (relay.map(|relay| relay.rpc_url.clone()), 0);
        }
        let Some(url) = &url else {
            sleep(POLL_DURATION).await;
            continue;
        };
        let retry_time = tokio::time::Instant::now() + RETRY_DELAY;
        let page = fetch_page(&client, url, recipient, after_sequence).await;
        let page =
            page.inspect_err(|reason| tracing::debug!(url, %reason, "cannot poll for moves"));
        let has_new_move = page.ok().filter(|page| !page.moves.is_empty()).and_then(|page| {
            after_sequence = page.last_sequence;
            page.moves.into_iter().try_fold(false, |has_new_move, signed| {
                Some(router.lock().route_move(relay_index, signed)? || has_new_move)
            })
        });
        match has_new_move {
            Some(true) => {}
            Some(false) => sleep(REDUNDANT_PAGE_DELAY).await,
            None => tokio::time::sleep_until(retry_time).await,
        }
    }
}

async fn fetch_page(
    client: &Client,
    url: &str,
    recipient: WorkerId,
    after_sequence: u64,
) -> Result<MailboxPage, ReplyError> {
    let query =
        MailboxQuery { recipient, after_sequence, wait_ms: POLL_DURATION.as_millis() as u32 };
    let post = client.post_bytes(url, MAILBOX_PATH, encode(&query).into(), MAX_PAGE_BYTES);
    Ok(decode(&timeout(2 * POLL_DURATION, post).await.map_err(|_| ReplyError::Timeout)??)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::game::Move;
    use gerdt_types::{Hash, Interval, SecretKey};

    const JOB: JobId = JobId { batch: 0, index: 0 };
    const CHAIN_ID: ChainId = Hash([1; 32]);

    fn create_pairing() -> Pairing {
        let opponent_worker = SecretKey::from_seed([1; 32]).get_public_key();
        Pairing { claim: 0, opponent: 1, opponent_worker, interval: Interval { start: 0, end: 16 } }
    }

    fn create_move(key_seed: u8, job: JobId, end: u64) -> SignedMove {
        let interval = Interval { start: 0, end };
        let content = Move::Dissection { interval, interior_hashes: vec![Hash([key_seed; 32])] };
        let key = create_pairing().get_opponent_key(job);
        SignedMove::sign(&CHAIN_ID, &SecretKey::from_seed([key_seed; 32]), key, content)
    }

    #[test]
    fn only_later_rounds_with_the_opponents_signature_reach_a_game() {
        let mut router = MoveRouter::new(CHAIN_ID, 2);
        let receiver = router.add_game(JOB, create_pairing());
        for (key_seed, end, expected) in [
            (1, 8, Some(true)),
            (1, 8, Some(false)),
            (1, 16, Some(false)),
            (2, 4, None),
            (1, 5, None),
            (1, 4, Some(true)),
        ] {
            assert_eq!(router.route_move(0, create_move(key_seed, JOB, end)), expected);
        }
        assert_eq!(*receiver.borrow(), Some(create_move(1, JOB, 4)));
    }

    #[test]
    fn mutated_pages_deliver_only_the_signed_move() {
        let signed = create_move(1, JOB, 8);
        let sample = encode(&MailboxPage { last_sequence: 1, moves: vec![signed.clone(); 2] });
        gerdt_fuzz::fuzz_decoder(2000, &[sample], |bytes| {
            let Ok(page) = decode::<MailboxPage>(bytes) else { return false };
            let mut router = MoveRouter::new(CHAIN_ID, 2);
            let receiver = router.add_game(JOB, create_pairing());
            page.moves.into_iter().for_each(|mutated| _ = router.route_move(0, mutated));
            assert!(receiver.borrow().as_ref().is_none_or(|received| *received == signed));
            true
        });
    }

    #[test]
    fn hostile_relay_displaces_no_early_move_of_another() {
        let mut router = MoveRouter::new(CHAIN_ID, 2);
        router.route_move(1, create_move(1, JOB, 16));
        let forged = create_move(2, JOB, 2);
        for index in (0..MAX_EARLY_HASH_COUNT as u32).rev() {
            let key = MoveKey { job: JobId { index, ..JOB }, ..forged.key };
            router.route_move(0, SignedMove { key, ..forged.clone() });
        }
        assert_eq!(router.early_moves[0].len(), MAX_EARLY_HASH_COUNT / 2 + 1);
        assert_eq!(*router.add_game(JOB, create_pairing()).borrow(), Some(create_move(1, JOB, 16)));
    }
}
