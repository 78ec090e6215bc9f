//! Decides which transactions enter the pool, and saves clients' challenges (T3, B3).

use super::checker::Checker;
use super::pool::{TransactionPool, Verdict};
use super::read_set::RecordingState;
use super::saved::is_challenge;
use super::{Contents, Mempool, Origin};
use crate::signatures::{to_signed_digest, verify_each_signature};
use gerdt_types::api::Admission;
use gerdt_types::{Hash, Height, Lane, Refusal, StorageError, Transaction};
use parking_lot::MutexGuard;

/// An admission lets other threads take the lock after this much [`Checker::get_work_us`].
const MAX_LOCKED_WORK_US: u64 = 1024;

/// A transaction with its identifier, its verdict on an executed state, and its answer.
type Candidate<'a> = (Hash, Transaction, Verdict, &'a mut Admission);

impl Mempool {
    /// Checks `transactions`, cheapest test first, and keeps the valid ones.
    pub fn admit_transactions(
        &self,
        transactions: Vec<Transaction>,
        origin: Origin,
    ) -> Result<Vec<Admission>, StorageError> {
        let mut admissions = vec![Admission::Pending; transactions.len()];
        let ids = self.compute_ids(&transactions);
        let mut unknown: Vec<_> = ids.into_iter().zip(transactions).zip(&mut admissions).collect();
        let mut has_challenge = false;
        let checked_state = {
            let Contents { state, pool, .. } = &mut *self.contents.lock();
            unknown.retain_mut(|((id, transaction), admission)| {
                let Some(entry) = pool.get_entry(id) else { return true };
                let lane = entry.verdict.lane;
                if must_save(origin, transaction, lane) {
                    // The identifier excludes the signature, and only the pool's copy is verified.
                    transaction.signature = entry.transaction.signature;
                    **admission =
                        self.save_challenge(pool, *id, transaction, lane, state.get_height() + 1);
                    has_challenge = true;
                }
                false
            });
            RecordingState::new(state.clone())
        };

        let checker = Checker::new(&self.genesis, &checked_state)?;
        let mut candidates = Vec::new();
        for ((id, transaction), admission) in unknown {
            match checker.check_transaction(&transaction, &id)? {
                Ok(verdict) => candidates.push((id, transaction, verdict, admission)),
                Err(refusal) => *admission = Admission::Refused(refusal),
            }
        }
        {
            let pool = &mut self.contents.lock().pool;
            candidates.retain_mut(|(id, transaction, verdict, admission)| {
                let may_wait_on_disk = must_save(origin, transaction, verdict.lane)
                    && pool.has_disk_backlog(verdict.lane);
                let is_full = !may_wait_on_disk && pool.refuse_if_full(*id, transaction, verdict);
                if is_full {
                    **admission = Admission::Overloaded(verdict.lane);
                }
                !is_full
            });
        }
        let signatures =
            candidates.iter().map(|(id, transaction, ..)| to_signed_digest(*id, transaction));
        let signature_verdicts = verify_each_signature(&Vec::from_iter(signatures));

        let checked_height = checked_state.snapshot.get_height();
        let mut candidates = candidates.into_iter().zip(signature_verdicts);
        let mut contents = self.contents.lock();
        while candidates.len() > 0 {
            has_challenge |=
                self.insert_candidates(&mut contents, &mut candidates, checked_height, origin)?;
            if candidates.len() > 0 {
                MutexGuard::bump(&mut contents);
            }
        }
        drop(contents);
        if has_challenge {
            self.saved.write_changes()?;
        }
        Ok(admissions)
    }

    /// Answers `candidates`, each with the validity of its signature, up to [`MAX_LOCKED_WORK_US`].
    /// Returns whether it saved a challenge.
    pub(super) fn insert_candidates<'a>(
        &self,
        Contents { state: current_state, pool, submitted_ids, .. }: &mut Contents,
        candidates: &mut impl Iterator<Item = (Candidate<'a>, bool)>,
        checked_height: Height,
        origin: Origin,
    ) -> Result<bool, StorageError> {
        // A block that executed after `checked_height` may have changed a verdict.
        let has_advanced = current_state.get_height() != checked_height;
        let (height, latest_state) =
            (current_state.get_height() + 1, RecordingState::new(current_state.clone()));
        let new_checker =
            has_advanced.then(|| Checker::new(&self.genesis, &latest_state)).transpose()?;
        let mut has_challenge = false;
        while new_checker.as_ref().is_none_or(|checker| checker.get_work_us() < MAX_LOCKED_WORK_US)
            && let Some(((id, transaction, verdict, admission), is_signed)) = candidates.next()
        {
            let verdict = match &new_checker {
                _ if !is_signed => Err(Refusal::InvalidSignature),
                Some(checker) => checker.check_transaction(&transaction, &id)?,
                None => Ok(verdict),
            };
            let (lane, verdict) = match verdict {
                Ok(verdict) if self.hooks.is_censored(&transaction, verdict.lane) => continue,
                Ok(verdict) => (verdict.lane, verdict),
                Err(refusal) => {
                    *admission = Admission::Refused(refusal);
                    continue;
                }
            };
            if pool.is_expiry_too_soon(&transaction, lane, height) {
                *admission = Admission::Overloaded(lane);
                continue;
            }
            let challenge = must_save(origin, &transaction, lane).then(|| transaction.clone());
            *admission = pool.admit_transaction(id, transaction, verdict, height);
            if origin == Origin::Client && *admission == Admission::Pending {
                submitted_ids.push(id);
                self.submission_signal.notify_one();
            }
            let is_excess =
                *admission == Admission::Overloaded(lane) && pool.has_disk_backlog(lane);
            if let Some(challenge) =
                challenge.filter(|_| *admission == Admission::Pending || is_excess)
            {
                *admission = self.save_challenge(pool, id, &challenge, lane, height);
                has_challenge = true;
            }
        }
        Ok(has_challenge)
    }

    fn save_challenge(
        &self,
        pool: &mut TransactionPool,
        id: Hash,
        challenge: &Transaction,
        lane: Lane,
        height: Height,
    ) -> Admission {
        if self.saved.add_challenge(id, challenge, lane, height) {
            return Admission::Pending;
        }
        pool.record_loss(lane);
        Admission::Overloaded(lane)
    }
}

fn must_save(origin: Origin, transaction: &Transaction, lane: Lane) -> bool {
    origin == Origin::Client && is_challenge(transaction, lane)
}
