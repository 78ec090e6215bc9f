//! The checks of each honest validator's raw replies, before and after its restarts.

use super::super::history::Observation;
use super::{Check, Checker};
use gerdt_types::Height;
use std::collections::BTreeMap;

/// A quorum may not have received the last certificates that one validator has served.
const MAX_UNKNOWN_BLOCKS: Height = 8;
/// A leader's timestamp may differ from the network time by this much.
const MAX_TIMESTAMP_ERROR_MS: u64 = 1000;

/// What is known about the current process of one validator.
#[derive(Default)]
struct Process {
    /// It started after this time.
    start_ms: u64,
    /// The height that it must reach before it votes or answers.
    min_height: Height,
    served_height: Height,
    /// When a certificate with its signature was first received.
    vote_ms: Option<u64>,
}

impl Checker<'_> {
    /// A process serves rising heights, and neither answers nor signs before it has executed what
    /// was final at its start.
    pub(super) fn check_restarts(&mut self) {
        let (mut processes, mut max_height) = (BTreeMap::<usize, Process>::new(), 0);
        for (event, reply) in self.list_replies() {
            match *reply {
                Observation::Restart { validator } => {
                    let min_height = Height::saturating_sub(max_height, MAX_UNKNOWN_BLOCKS);
                    let process =
                        Process { start_ms: event.end_ms, min_height, ..Default::default() };
                    processes.insert(validator, process);
                }
                Observation::Header(header) => {
                    max_height = header.state_height.max(max_height);
                    for (validator, process) in &mut processes {
                        if header.signer_mask >> validator & 1 == 1
                            && header.timestamp_ms > process.start_ms + MAX_TIMESTAMP_ERROR_MS
                        {
                            process.vote_ms.get_or_insert(event.end_ms);
                        }
                    }
                    let process = processes.entry(header.validator).or_default();
                    if event.start_ms > process.start_ms {
                        let height = header.state_height;
                        self.require_condition(Check::CatchUp, event, height >= process.min_height);
                        let is_ordered = height >= process.served_height;
                        self.require_condition(Check::MonotonicHeights, event, is_ordered);
                        process.served_height = height;
                    }
                }
                Observation::Status { validator, is_voting, executed_height, .. } => {
                    let process = processes.entry(validator).or_default();
                    let has_voted = process.vote_ms.is_some_and(|time_ms| time_ms < event.start_ms);
                    let is_early = event.start_ms > process.start_ms
                        && (is_voting || has_voted)
                        && executed_height < process.min_height;
                    self.require_condition(Check::CatchUp, event, !is_early);
                }
                _ => {}
            }
        }
    }
}
