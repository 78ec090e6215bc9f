//! The review, which brings each claim of a job up to date with the job's evidence and deadlines.
//!
//! One refutation, certificate or settlement can affect any number of claims. Its
//! transaction records the fact and requests a review, which visits the claims in bounded batches.
//! The job does not settle by C7 while a review is pending, so late evidence is never lost.

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use crate::schema::Challenges;
use crate::timers::{Timer, TimerEvent, TimerQueue};
use crate::traces::{Segment, TraceHashes};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::tables::Claims;
use gerdt_types::{Amount, Claim, ClaimIndex, Evidence, Height, JobId};

/// A pending pass over the claims of a job.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Review {
    /// Orders the review among those of other jobs.
    pub height: Height,
    next_index: ClaimIndex,
    /// Whether a fact was recorded after the pass had started.
    needs_repeat: bool,
}

/// The progress of a challenge towards a replay.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    /// The height at which it was escalated (D4).
    pub escalation_height: Option<Height>,
    /// The segment whose replay it awaits (D5).
    pub segment: Option<Segment>,
    /// Its next deadline.
    pub timer_height: Option<Height>,
}

impl Review {
    pub fn new(height: Height) -> Self {
        Self { height, next_index: 0, needs_repeat: false }
    }
}

impl Ledger<'_> {
    pub fn request_review(&self, job: &mut JobEntry) {
        let review = job.state.review.get_or_insert(Review::new(self.height));
        review.needs_repeat = review.next_index > 0;
    }

    /// Reviews up to `max_count` claims of `job`, and returns their number.
    pub fn continue_review(&mut self, job: &mut JobEntry, max_count: usize) -> Result<usize> {
        let mut reviewed_count = 0;
        while let Some(review) = &mut job.state.review {
            let index = review.next_index;
            if index == job.record.claim_count {
                job.state.review = review.needs_repeat.then(|| Review::new(self.height));
            } else if reviewed_count == max_count {
                return Ok(reviewed_count);
            } else {
                review.next_index += 1;
                reviewed_count += 1;
                self.review_claim(job, index)?;
            }
        }
        self.pay_rewards(job)?;
        Ok(reviewed_count)
    }

    /// Handles a challenge's deadline. The claims of an ended job are closed by its review alone,
    /// which must visit each exactly once.
    pub fn fire_challenge_timer(&mut self, job: &mut JobEntry, index: ClaimIndex) -> Result<()> {
        match job.record.has_ended() {
            true => self.end_challenge(job.id, index).map(drop),
            false => self.review_claim(job, index),
        }
    }

    fn review_claim(&mut self, job: &mut JobEntry, index: ClaimIndex) -> Result<()> {
        let mut claim = self.get_claim(job.id, index)?;
        if claim.eliminated_by.is_some() {
            return Ok(());
        }
        if let Some(settlement) = &job.record.settlement {
            return match claim.trace_digest == settlement.trace_digest {
                true => self.refund_claim(job, index, claim),
                false => self.eliminate_claim(job, index, Evidence::JobReplay),
            };
        } else if job.record.has_ended() {
            return self.refund_claim(job, index, claim);
        }
        if !job.state.certificates.is_empty() {
            let hashes = TraceHashes::new(&self.get_trace(job.id, claim.trace_digest)?);
            if let Some(segment_index) = job.state.find_refuted_segment(&hashes) {
                return self.eliminate_claim(job, index, Evidence::SegmentReplay { segment_index });
            }
        }
        if claim.game.is_some_and(|game| job.record.defender != Some(game.defender)) {
            self.leave_game(job.id, index, &mut claim)?;
            self.put_row::<Claims>(&(job.id, index), &claim);
        }
        self.review_challenge(job, index, &claim)
    }

    /// Returns the bond of a claim on the final trace, or on an aborted job (B1).
    fn refund_claim(&mut self, job: &JobEntry, index: ClaimIndex, mut claim: Claim) -> Result<()> {
        if job.record.first_challenge_height.is_some() {
            self.end_challenge(job.id, index)?;
            self.leave_game(job.id, index, &mut claim)?;
            self.ensure_row::<Claims>(&(job.id, index), &claim)?;
        }
        self.close_backed_claim(job.id, &claim)?;
        self.change_bond(&claim.account, claim.bond, Amount::ZERO)
    }

    pub fn start_challenge(&mut self, job: &JobEntry, index: ClaimIndex) -> Result<()> {
        let timer_height = Some(self.height + self.compute_game_blocks(job)?);
        let challenge = Challenge { escalation_height: None, segment: None, timer_height };
        self.save_challenge(job.id, index, None, Some(challenge))
    }

    /// Cancels the claim's deadline and replay, if any. Returns whether it was escalated.
    pub fn end_challenge(&mut self, id: JobId, index: ClaimIndex) -> Result<bool> {
        let Some(challenge) = self.get_row::<Challenges>(&(id, index))? else { return Ok(false) };
        if let Some(segment) = challenge.segment {
            self.leave_segment_replay(id, index, segment)?;
        }
        self.save_challenge(id, index, Some(challenge), None)?;
        Ok(challenge.escalation_height.is_some())
    }

    /// Escalates the challenge when it is due (D4), and keeps its replay aimed at the current
    /// leading trace (D5, D6).
    fn review_challenge(
        &mut self,
        job: &mut JobEntry,
        index: ClaimIndex,
        claim: &Claim,
    ) -> Result<()> {
        let Some(old) = self.get_row::<Challenges>(&(job.id, index))? else { return Ok(()) };
        let is_leading = job.state.get_leading_digest() == Some(claim.trace_digest);
        // A standing claim is out of its game only if its defender was eliminated.
        let is_early = self.version.escalates_last_games()
            && (old.escalation_height.is_some() || old.timer_height <= Some(self.height));
        let game_end_height = claim.height + job.state.terms.game_blocks;
        if claim.game.is_some() && self.height < game_end_height && !is_early {
            return Ok(());
        }
        #[cfg(test)]
        if !is_leading
            && (crate::tests::Fault::TimeoutEliminates.is_planted()
                || (claim.game.is_some()
                    && self.height < game_end_height
                    && crate::tests::Fault::EarlyTimeoutEliminates.is_planted()))
        {
            return self.eliminate_claim(job, index, Evidence::JobReplay);
        }
        let mut challenge = Challenge { segment: None, timer_height: None, ..old };
        if !is_leading {
            job.state.escalated_defender = job.record.defender;
            let escalation_height = *challenge.escalation_height.get_or_insert(self.height);
            let job_replay_height = escalation_height + job.state.terms.replay_blocks;
            if self.height >= job_replay_height {
                self.request_job_replay(job);
            }
            challenge.segment = self.request_segment_replay(job, claim.trace_digest)?;
            let mut widening_height = None;
            if let Some(segment) = challenge.segment {
                widening_height = Some(self.assign_leading_suppliers(job, segment)?);
            }
            let deadlines = [job_replay_height].into_iter().chain(widening_height);
            challenge.timer_height = deadlines.filter(|&height| height > self.height).min();
        }
        if challenge.segment != old.segment {
            if let Some(segment) = old.segment {
                self.leave_segment_replay(job.id, index, segment)?;
            }
            if let Some(segment) = challenge.segment {
                self.join_segment_replay(job.id, index, segment)?;
            }
        }
        self.save_challenge(job.id, index, Some(old), Some(challenge))
    }

    pub fn save_challenge(
        &mut self,
        job: JobId,
        index: ClaimIndex,
        old: Option<Challenge>,
        new: Option<Challenge>,
    ) -> Result<()> {
        if old == new {
            return Ok(());
        }
        for (challenge, is_started) in [(old, false), (new, true)] {
            if let Some(height) = challenge.and_then(|challenge| challenge.timer_height) {
                let (queue, event) = (TimerQueue::Escalation, TimerEvent::Challenge(index));
                self.set_timer(&Timer { queue, height, job, event }, is_started)?;
            }
        }
        self.set_row::<Challenges>(&(job, index), new.as_ref());
        Ok(())
    }
}
