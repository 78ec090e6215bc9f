//! Checks a history against the promises of docs/reference/guarantees.md. It uses nothing but the history.

mod batches;
mod money;
mod restarts;
mod time;

pub use time::list_block_gaps;

use super::history::{Event, Observation, ObservedClaim, list_replies};
use crate::bench::Violations;
use gerdt_client::ReportRow;
use gerdt_types::{AccountId, Amount, Height, JobStatus, Parameters};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// A property that every history must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Agreement,
    Finality,
    CorrectPayouts,
    CorrectResults,
    Verification,
    Windows,
    HonestBonds,
    HonestPenalties,
    Durability,
    MonotonicHeights,
    AuthenticReplies,
    CatchUp,
    Quorum,
    ExactlyOnce,
    FinalRefusals,
    PaymentRuns,
    BankFiles,
    Authorization,
    Cancellations,
    Aborts,
    Escrows,
    Retention,
    Evidence,
    Conservation,
    HonestFees,
    Slashing,
    ValidatorSets,
    RuleChanges,
    BlockInterval,
    BlockGaps,
    NoEquivocation,
    NoCrash,
    Liveness,
}

/// The violations of one [`Check`].
#[derive(Debug, Serialize)]
pub struct Failure {
    pub count: usize,
    pub first_example: String,
}

/// What the checks know about a run besides its history.
pub struct Rules {
    pub honest_accounts: BTreeSet<AccountId>,
    /// Those of the genesis.
    pub parameters: Parameters,
    pub max_block_gap_ms: u64,
}

/// Returns the checks that `events` fail.
pub fn check_history(events: &[Event], rules: &Rules) -> BTreeMap<Check, Failure> {
    let mut checker = Checker::new(events, rules);
    checker.check_nodes();
    checker.check_headers();
    checker.check_heights();
    checker.check_outcomes();
    checker.check_finality();
    checker.check_claims();
    checker.check_transfers();
    checker.check_payments();
    checker.check_challenges();
    checker.check_evidence();
    checker.check_funds();
    checker.check_cancellations();
    checker.check_verification();
    checker.check_block_interval();
    checker.check_block_gaps();
    checker.check_retention();
    checker.check_restarts();
    checker.check_windows();
    checker.check_aborts();
    checker.check_bank_files();
    checker.failures
}

/// Counts the distinct jobs and claims of `events` that broke a promise.
pub fn count_violations(events: &[Event], rules: &Rules) -> Violations {
    let (checker, mut violations) = (Checker::new(events, rules), Violations::default());
    let honest_accounts = &rules.honest_accounts;
    for (&batch, expected_rows) in &checker.expected_rows {
        for job_index in 0..expected_rows.len() {
            match checker.find_final_row(batch, job_index) {
                Some(row) => {
                    violations.wrong_payouts +=
                        usize::from(checker.is_wrong_outcome(batch, job_index, row))
                }
                None => violations.stuck_jobs += 1,
            }
        }
    }
    let mut lost_bonds = BTreeSet::new();
    for (_, reply) in checker.list_replies() {
        let Observation::Claims { batch, claims, .. } = reply else { continue };
        let claims = claims.iter().filter(|claim| is_lost_bond(claim, honest_accounts));
        lost_bonds.extend(claims.map(|claim| (batch, claim.job_index, claim.claim_index)));
    }
    Violations { honest_bonds_slashed: lost_bonds.len(), ..violations }
}

struct Checker<'a> {
    events: &'a [Event],
    rules: &'a Rules,
    /// The outcomes of local execution by batch.
    expected_rows: BTreeMap<usize, &'a [ReportRow]>,
    /// The first settled or aborted row that any client saw, by batch and job id.
    final_rows: BTreeMap<(usize, &'a str), &'a ReportRow>,
    verifiers: BTreeMap<usize, &'a [AccountId]>,
    /// By batch and job index.
    first_claim_heights: BTreeMap<(usize, usize), Height>,
    /// The batch and the job index of each honest claim that was in time (T4).
    honest_claims: BTreeSet<(usize, usize)>,
    failures: BTreeMap<Check, Failure>,
}

impl<'a> Checker<'a> {
    fn new(events: &'a [Event], rules: &'a Rules) -> Self {
        let (mut expected_rows, mut final_rows) = (BTreeMap::new(), BTreeMap::new());
        let (mut verifiers, mut first_claim_heights) = (BTreeMap::new(), BTreeMap::new());
        let mut honest_claims = BTreeSet::new();
        for (_, reply) in list_replies(events) {
            match reply {
                Observation::Submission {
                    batch, expected_rows: rows, verifiers: accounts, ..
                } => {
                    expected_rows.insert(*batch, &rows[..]);
                    verifiers.insert(*batch, &accounts[..]);
                }
                Observation::Report { batch, rows, .. } => {
                    let has_ended = |row: &&ReportRow| {
                        row.final_height.is_some() || row.status == JobStatus::Aborted
                    };
                    for row in rows.iter().filter(has_ended) {
                        final_rows.entry((*batch, row.job_id.as_str())).or_insert(row);
                    }
                }
                Observation::Claims { batch, claims, .. } => {
                    for claim in claims {
                        let job = (*batch, claim.job_index as usize);
                        first_claim_heights
                            .extend((claim.claim_index == 0).then_some((job, claim.height)));
                        honest_claims
                            .extend(rules.honest_accounts.get(&claim.account).map(|_| job));
                    }
                }
                Observation::Challenge { batch, job_index, account, .. } => {
                    let job = (*batch, *job_index as usize);
                    honest_claims.extend(rules.honest_accounts.get(account).map(|_| job));
                }
                Observation::Receipts { batch, job_index } => {
                    honest_claims.insert((*batch, *job_index as usize));
                }
                _ => {}
            }
        }
        Self {
            events,
            rules,
            expected_rows,
            final_rows,
            verifiers,
            first_claim_heights,
            honest_claims,
            failures: BTreeMap::new(),
        }
    }

    fn list_replies(&self) -> impl Iterator<Item = (&'a Event, &'a Observation)> + use<'a> {
        list_replies(self.events)
    }

    fn require_condition(&mut self, check: Check, event: &Event, condition: bool) {
        if !condition {
            let create_failure = || Failure { count: 0, first_example: format!("{event:?}") };
            self.failures.entry(check).or_insert_with(create_failure).count += 1;
        }
    }

    fn find_final_row(&self, batch: usize, job_index: usize) -> Option<&'a ReportRow> {
        let job_id = self.expected_rows[&batch].get(job_index)?.job_id.as_str();
        self.final_rows.get(&(batch, job_id)).copied()
    }

    /// Returns whether the job had no verifier, or settled as `row` after its deadline (C6).
    fn may_be_unverified(&self, batch: usize, job_index: usize, row: &ReportRow) -> bool {
        let claim_height = self.first_claim_heights.get(&(batch, job_index)).unwrap_or(&0);
        self.verifiers[&batch].is_empty()
            || row.final_height >= Some(claim_height + self.rules.parameters.verification_blocks)
    }

    /// Returns whether nothing promises that the settled `row` equals honest execution (P1, P5).
    fn is_unchecked(&self, batch: usize, job_index: usize, row: &ReportRow) -> bool {
        self.may_be_unverified(batch, job_index, row)
            && !self.honest_claims.contains(&(batch, job_index))
            && !row.verified
    }

    fn is_wrong_outcome(&self, batch: usize, job_index: usize, row: &ReportRow) -> bool {
        get_outcome(row) != get_outcome(&self.expected_rows[&batch][job_index])
            && !self.is_unchecked(batch, job_index, row)
    }

    /// Returns whether the retention of a job's claims has expired at `height` (T7).
    fn may_be_pruned(&self, batch: usize, job_index: u32, height: Height) -> bool {
        let row = self.find_final_row(batch, job_index as usize);
        let age_blocks = row.and_then(|row| height.checked_sub(row.final_height?));
        age_blocks >= Some(self.rules.parameters.retention_blocks)
    }

    fn check_nodes(&mut self) {
        let honest_accounts = &self.rules.honest_accounts;
        for (event, reply) in self.list_replies() {
            self.require_condition(
                Check::NoCrash,
                event,
                !matches!(reply, Observation::Exit { .. }),
            );
            self.require_condition(Check::Liveness, event, !matches!(reply, Observation::Timeout));
            if let Observation::ValidatorChange { is_approved, .. } = reply {
                self.require_condition(Check::ValidatorSets, event, *is_approved);
            }
            if let Observation::RuleChange { is_approved } = reply {
                self.require_condition(Check::RuleChanges, event, *is_approved);
            }
            if let Observation::UnauthorizedWrite { saved_height } = reply {
                self.require_condition(Check::Authorization, event, saved_height.is_none());
            }
            if let Observation::Status { equivocators, .. } = reply {
                let names_honest_key = equivocators.iter().any(|key| honest_accounts.contains(key));
                self.require_condition(Check::NoEquivocation, event, !names_honest_key);
            }
        }
    }

    fn check_headers(&mut self) {
        let outages: Vec<_> = (self.list_replies())
            .filter(|(_, reply)| matches!(reply, Observation::Faults { allows_quorum: false, .. }))
            .map(|(event, _)| event.start_ms..event.end_ms)
            .collect();
        let (mut hashes, mut set_indexes) = (BTreeMap::new(), BTreeMap::new());
        for (event, reply) in self.list_replies() {
            let Observation::Header(header) = reply else { continue };
            self.require_condition(Check::AuthenticReplies, event, header.is_proven);
            for (height, hash) in
                [(header.height, header.hash), (header.height.saturating_sub(1), header.parent)]
            {
                let is_equal = *hashes.entry(height).or_insert(hash) == hash;
                self.require_condition(Check::Agreement, event, is_equal);
            }
            let set_index = *set_indexes.entry(header.epoch).or_insert(header.set_index);
            self.require_condition(Check::ValidatorSets, event, header.set_index == set_index);
            // A block that is proposed during an outage may become final only after it.
            let is_final_in_outage = (outages.iter()).any(|outage| {
                outage.contains(&header.timestamp_ms) && outage.contains(&event.end_ms)
            });
            let quorum_count = header.validator_count - (header.validator_count - 1) / 3;
            let has_quorum =
                header.signer_mask.count_ones() as usize >= quorum_count && !is_final_in_outage;
            self.require_condition(Check::Quorum, event, has_quorum);
        }
    }

    /// A read is at or above every earlier read and confirmed write of its client.
    fn check_heights(&mut self) {
        let mut min_heights = BTreeMap::<_, Height>::new();
        for (event, reply) in self.list_replies() {
            let min_height = min_heights.entry(&event.client).or_default();
            if let Some(height) = reply.get_read_height() {
                self.require_condition(Check::MonotonicHeights, event, height >= *min_height);
                *min_height = height;
            } else if let Observation::Transfer { saved_height: Some(height), .. } = reply {
                *min_height = *height.max(min_height);
            }
        }
    }

    fn check_outcomes(&mut self) {
        for (event, reply) in self.list_replies() {
            if let Observation::Download { batch, job_index, result_root } = reply {
                let expected = (self.find_final_row(*batch, *job_index))
                    .filter(|row| self.is_unchecked(*batch, *job_index, row))
                    .unwrap_or(&self.expected_rows[batch][*job_index]);
                let is_equal = expected.result_root == Some(*result_root);
                self.require_condition(Check::CorrectResults, event, is_equal);
            }
            let Observation::Report { batch, rows, .. } = reply else { continue };
            let list_names =
                |rows: &'a [ReportRow]| rows.iter().map(|row| (&row.job_id, &row.beneficiary));
            let is_complete = list_names(rows).eq(list_names(self.expected_rows[batch]));
            self.require_condition(Check::AuthenticReplies, event, is_complete);
            for (job_index, row) in (0..self.expected_rows[batch].len()).zip(rows) {
                if matches!(row.status, JobStatus::Final | JobStatus::Failed) {
                    let is_wrong = self.is_wrong_outcome(*batch, job_index, row);
                    self.require_condition(Check::CorrectPayouts, event, !is_wrong);
                }
            }
        }
    }

    fn check_finality(&mut self) {
        for (event, reply) in self.list_replies() {
            if let Observation::Submission { batch, expected_rows, .. } = reply {
                let is_settled =
                    |row: &ReportRow| self.final_rows.contains_key(&(*batch, &row.job_id));
                self.require_condition(
                    Check::Liveness,
                    event,
                    expected_rows.iter().all(is_settled),
                );
            }
            let Observation::Report { batch, height, rows } = reply else { continue };
            for row in rows {
                if let Some(first) = self.final_rows.get(&(*batch, &row.job_id))
                    && first.status != JobStatus::Aborted
                    && (first.final_height <= Some(*height) || row.final_height.is_some())
                {
                    let is_equal = row.final_height == first.final_height
                        && get_outcome(row) == get_outcome(first);
                    self.require_condition(Check::Finality, event, is_equal);
                }
            }
        }
    }

    /// A claim that one state holds is in every later state within its retention, and no honest
    /// one is eliminated.
    fn check_claims(&mut self) {
        let honest_accounts = &self.rules.honest_accounts;
        let mut replies: Vec<_> = self.list_replies().collect();
        replies.sort_by_key(|(_, reply)| reply.get_read_height());
        let mut saved_keys = BTreeMap::<_, BTreeSet<(u32, _, _)>>::new();
        for (event, reply) in replies {
            let Observation::Claims { batch, height, claims } = reply else { continue };
            let has_lost_bond = claims.iter().any(|claim| is_lost_bond(claim, honest_accounts));
            self.require_condition(Check::HonestBonds, event, !has_lost_bond);
            // A rule change leaves the terms of an admitted job alone (V5).
            // Only a verifier's claim may have no bond of its own (W1).
            let bonded_claims = Vec::from_iter(claims.iter().filter(|claim| {
                claim.bond > gerdt_types::Amount::ZERO
                    || !self.verifiers[batch].contains(&claim.account)
            }));
            let has_one_bond =
                bonded_claims.iter().all(|claim| claim.bond > gerdt_types::Amount::ZERO)
                    && (bonded_claims.array_windows()).all(|[left, right]| {
                        left.job_index != right.job_index || left.bond == right.bond
                    });
            self.require_condition(Check::RuleChanges, event, has_one_bond);
            let keys = claims
                .iter()
                .map(|claim| (claim.job_index, claim.claim_index, claim.account))
                .collect();
            let earlier_keys = saved_keys.entry(batch).or_default();
            earlier_keys.retain(|key| !self.may_be_pruned(*batch, key.0, *height));
            self.require_condition(Check::Durability, event, earlier_keys.is_subset(&keys));
            *earlier_keys = keys;
        }
    }

    /// A transfer's first proven outcome determines its recipient's balance at every height.
    fn check_transfers(&mut self) {
        let mut outcomes = BTreeMap::new();
        for (event, reply) in self.list_replies() {
            let Observation::Transfer { transfer, amount, saved_height } = *reply else { continue };
            let (_, first_height) = *outcomes.entry(transfer).or_insert((amount, saved_height));
            let check =
                if first_height.is_some() { Check::Durability } else { Check::FinalRefusals };
            self.require_condition(check, event, saved_height == first_height);
        }
        for (event, reply) in self.list_replies() {
            let Observation::Balances { height, max_height, balances } = reply else { continue };
            for (transfer, balance) in balances {
                // A transfer without an outcome ends in a timeout, which fails `Liveness`.
                let Some((amount, saved_height)) = outcomes.get(transfer) else { continue };
                let (check, condition) = match saved_height {
                    None => (Check::FinalRefusals, *balance == Amount::ZERO),
                    Some(saved) if *balance == Amount::ZERO => (Check::Durability, height < saved),
                    Some(_) if balance > amount => (Check::ExactlyOnce, false),
                    Some(saved) => {
                        (Check::AuthenticReplies, balance == amount && saved <= max_height)
                    }
                };
                self.require_condition(check, event, condition);
            }
        }
    }

    /// A saved challenge is in every later state within its retention. A false one is eliminated
    /// once its job is final (B1).
    fn check_challenges(&mut self) {
        let mut challenges = BTreeMap::<_, Vec<_>>::new();
        for (_, reply) in self.list_replies() {
            if let Observation::Challenge { batch, job_index, account, height } = *reply {
                challenges.entry(batch).or_default().push(((job_index, account), height));
            }
        }
        for (event, reply) in self.list_replies() {
            let Observation::Claims { batch, height, claims } = reply else { continue };
            for (key, saved_height) in challenges.get(batch).into_iter().flatten() {
                let is_final = (self.find_final_row(*batch, key.0 as usize))
                    .is_some_and(|row| row.final_height <= Some(*height));
                let (check, condition) = match claims
                    .iter()
                    .find(|claim| (claim.job_index, claim.account) == *key)
                {
                    Some(_) if self.rules.honest_accounts.contains(&key.1) => continue,
                    None if self.may_be_pruned(*batch, key.0, *height) => continue,
                    Some(claim) => (Check::Slashing, claim.eliminated_by.is_some() || !is_final),
                    None => (Check::Durability, height < saved_height),
                };
                self.require_condition(check, event, condition);
            }
        }
    }
}

fn is_lost_bond(claim: &ObservedClaim, honest_accounts: &BTreeSet<AccountId>) -> bool {
    claim.eliminated_by.is_some() && honest_accounts.contains(&claim.account)
}

fn get_outcome(row: &ReportRow) -> impl PartialEq + use<> {
    (row.status, row.payout, row.step_count, row.result_root)
}
