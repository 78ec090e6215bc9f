//! Tests what the validators sign, execute and answer against the promises.

use super::{Report, machine::Machine};
use anyhow::{Context, ensure};
use gerdt_types::api::{Query, QueryReply};
use gerdt_types::certificate::FinalityVerifier;
use gerdt_types::limits::{MAX_QUERY_BYTES, MAX_QUERY_ROW_COUNT};
use gerdt_types::tables::{Accounts, Receipts, Table};
use gerdt_types::{AccountId, Genesis, Hash, Height, PublicKey, Receipt, StateCommitment};
use std::collections::{BTreeMap, BTreeSet};

/// Receives one minor unit with each transfer.
pub(super) const RECIPIENT: AccountId = PublicKey([0xee; 32]);

/// How far a reply may be behind the executed state of its own validator.
const MAX_REPLY_LAG_BLOCKS: u64 = 32;

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// A validator without a twin equivocated.
    ConflictingVotes,
    /// One height had two state roots, on two validators or at two times.
    ConflictingStates,
    /// A reply did not verify, or its balance did not match its receipts.
    InvalidReply,
    /// A receipt was absent from a state at or above its height.
    LostReceipt,
    /// The correct validators' disks could not restore a stored result after a power loss.
    LostResult,
    /// A job settled with another trace or payout than that of its execution.
    WrongOutcome,
    /// A claim on the right trace was eliminated.
    SlashedHonestClaim,
    /// A validator answered before it had caught up, or with a lower height than before.
    StaleReply,
    /// A validator with a healthy disk stopped.
    UnexpectedExit,
    /// A connected quorum did not settle every transfer, or settle and store every job.
    NoProgress,
}

pub(super) struct Checker {
    verifier: FinalityVerifier,
    query: Query,
    /// Every receipt that any validator has proven, by transaction.
    pub receipts: BTreeMap<Hash, Receipt>,
    /// The transactions of the night, whose receipts are not checked.
    pub ignored_ids: BTreeSet<Hash>,
    state_roots: BTreeMap<Height, Hash>,
    /// Each machine's last reply. Verifying it again would only cost time.
    last_replies: BTreeMap<usize, (QueryReply, Option<Height>)>,
    violations: BTreeMap<Violation, String>,
}

impl Checker {
    pub fn new(genesis: &Genesis) -> Self {
        let query = Query {
            ranges: vec![Receipts::get_prefix_range(&()), Accounts::get_prefix_range(&RECIPIENT)],
            max_rows: MAX_QUERY_ROW_COUNT as u32,
            min_height: 0,
            changed_after: None,
            wait_ms: 0,
        };
        Self {
            verifier: FinalityVerifier::new(genesis).expect("the simulated genesis is valid"),
            query,
            receipts: BTreeMap::new(),
            ignored_ids: BTreeSet::new(),
            state_roots: BTreeMap::new(),
            last_replies: BTreeMap::new(),
            violations: BTreeMap::new(),
        }
    }

    pub fn record_violation(&mut self, violation: Violation, description: String) {
        self.violations.entry(violation).or_insert(description);
    }

    pub fn has_violation(&self) -> bool {
        !self.violations.is_empty()
    }

    /// Checks the process, executed state and current reply of the machine at `index`.
    pub fn check_machine(&mut self, index: usize, machine: &mut Machine) {
        if let Some(message) = machine
            .host
            .get_exit_message()
            .filter(|_| !machine.is_disk_full && !machine.is_disk_damaged)
        {
            self.record_violation(Violation::UnexpectedExit, format!("machine {index}: {message}"));
        }
        let Some(node) = machine.get_node() else { return };
        let state = node.get_executed_state();
        self.check_root(
            index,
            StateCommitment { height: state.get_height(), root: state.get_root() },
        );

        let Ok(reply) = node.answer_query(&self.query, MAX_QUERY_BYTES) else { return };
        let height = match self.last_replies.get(&index) {
            Some((last_reply, height)) if *last_reply == reply => *height,
            _ => self.check_reply(index, &reply),
        };
        self.last_replies.insert(index, (reply, height));
        let Some(height) = height else { return };
        let min_height = state.get_height().saturating_sub(MAX_REPLY_LAG_BLOCKS);
        machine.required_height = machine.required_height.max(min_height);
        if height < machine.required_height {
            let description =
                format!("machine {index}: height {height} < {}", machine.required_height);
            self.record_violation(Violation::StaleReply, description);
        }
        machine.required_height = height;
        machine.served_height = machine.served_height.max(height);
    }

    pub fn check_votes(&mut self, index: usize, machine: &Machine) {
        if let Some(votes) = machine.hooks.votes.find_conflict() {
            self.record_violation(
                Violation::ConflictingVotes,
                format!("machine {index}: {votes:?}"),
            );
        }
    }

    pub fn into_report(self) -> Report {
        let Self { violations, receipts, state_roots, .. } = self;
        Report { violations, receipt_count: receipts.len(), state_roots, ..Report::default() }
    }

    fn check_root(&mut self, index: usize, StateCommitment { height, root }: StateCommitment) {
        if *self.state_roots.entry(height).or_insert(root) != root {
            self.record_violation(
                Violation::ConflictingStates,
                format!("machine {index}: height {height}"),
            );
        }
    }

    /// Returns the height of `reply` if it is valid.
    fn check_reply(&mut self, index: usize, reply: &QueryReply) -> Option<Height> {
        let (state, receipts) = (self.verify_reply(reply))
            .map_err(|error| {
                self.record_violation(Violation::InvalidReply, format!("machine {index}: {error}"))
            })
            .ok()?;
        self.check_root(index, state);
        let mut known_receipts =
            self.receipts.iter().filter(|(_, known)| known.height <= state.height);
        if let Some((id, _)) = known_receipts.find(|(id, known)| receipts.get(id) != Some(known)) {
            let description =
                format!("machine {index}: transaction {id} at height {}", state.height);
            self.record_violation(Violation::LostReceipt, description);
        }
        self.receipts.extend(receipts);
        Some(state.height)
    }

    fn verify_reply(
        &self,
        reply: &QueryReply,
    ) -> anyhow::Result<(StateCommitment, BTreeMap<Hash, Receipt>)> {
        let state = self.verifier.verify(&reply.finality)?.state;
        let verify_rows = |index: usize| {
            let proof = reply.proofs.get(index).context("a range has no proof")?;
            anyhow::Ok(proof.verify(&state.root, &self.query.ranges[index])?.rows)
        };
        let mut receipts = BTreeMap::new();
        for row in verify_rows(0)? {
            let ((_, id), receipt) = Receipts::decode_row(&row)?;
            receipts.extend((!self.ignored_ids.contains(&id)).then_some((id, receipt)));
        }
        let account = verify_rows(1)?.first().map(Accounts::decode_row).transpose()?;
        let (balance, receipt_count) = (account.map_or(0, |row| row.1.balance.0), receipts.len());
        ensure!(
            balance == receipt_count as u64,
            "balance {balance} after {receipt_count} transfers"
        );
        Ok((state, receipts))
    }
}
