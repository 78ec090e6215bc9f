//! Claims and challenges. Traces, games, replays and certificates keep their rows.

use crate::Result;
use crate::steps::{Migrator, decode_rows};
use gerdt_ledger::internals::{Challenge, Challenges, FallenTraces, TraceClaims};
use gerdt_types::limits::UNINDEXED_CLAIM_COUNT;
use gerdt_types::tables::{AccountClaims, Claims, Jobs};
use gerdt_types::{Amount, Claim, Evidence, JobId, Row};

/// Locks the bond of each standing claim again, and records what eliminated ones have shown.
pub fn convert_claims(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    for ((id, index), claim) in decode_rows::<Claims>(rows)? {
        let ledger = &mut migrator.ledger;
        // Version 3 indexed every claim, but the live pruning deletes only what it has written.
        if index < UNINDEXED_CLAIM_COUNT
            && ledger.get_row::<AccountClaims>(&(id, claim.account))? == Some(index)
        {
            ledger.delete_row::<AccountClaims>(&(id, claim.account));
            ledger.delete_row::<TraceClaims>(&(id, claim.trace_digest, index));
        }
        if ledger.get_existing_row::<Jobs>(&id)?.has_ended() {
            continue;
        }
        match claim.eliminated_by {
            Some(evidence) => migrator.record_elimination(id, &claim, evidence)?,
            None => {
                ledger.change_bond(&claim.account, Amount::ZERO, claim.bond)?;
                ledger.open_backed_claim(id, &claim)?;
            }
        }
    }
    Ok(())
}

impl Migrator<'_> {
    fn record_elimination(&mut self, id: JobId, claim: &Claim, evidence: Evidence) -> Result<()> {
        let (mut job, key) = (self.ledger.load_job(id)?, (id, claim.trace_digest));
        // A saved challenge may name this trace by its digest.
        if self.ledger.count_standing_claims(&job, claim.trace_digest)? == 0 {
            let refuted_segment = match evidence {
                Evidence::SegmentReplay { segment_index } => Some(segment_index),
                _ => self.ledger.get_row::<FallenTraces>(&key)?.flatten(),
            };
            self.ledger.put_row::<FallenTraces>(&key, &refuted_segment);
        }
        // A verifier may claim again now, so anyone could send its signed false claim a second time.
        // The key has no bond yet, so the job's rewards stay as they are.
        if job.state.is_verifier(claim.account) {
            self.ledger.bar_key(&mut job, claim)?;
        }
        Ok(())
    }
}

/// Restarts the time for a game, or for a segment replay, after the grace period.
pub fn restart_challenges(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    let ledger = &mut migrator.ledger;
    let start_height = ledger.height + ledger.genesis.compute_grace_blocks();
    for ((id, index), old) in decode_rows::<Challenges>(rows)? {
        let game_blocks = match old.escalation_height {
            Some(_) => 0,
            None => ledger.load_job(id)?.state.terms.game_blocks,
        };
        let new = Challenge {
            escalation_height: old.escalation_height.map(|_| start_height),
            timer_height: old.timer_height.map(|_| start_height + game_blocks),
            ..old
        };
        ledger.save_challenge(id, index, None, Some(new))?;
    }
    Ok(())
}
