//! A job's history in words.

use super::JobDetails;
use gerdt_types::game::StepAssertion;
use gerdt_types::{Amount, DisputeEventKind, Evidence, Height, Interval, ReplayTarget};
use serde::Serialize;

/// One line of a job's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, schemars::JsonSchema)]
pub struct TimelineEntry {
    pub height: Height,
    pub description: String,
    /// The length of the disputed interval after a challenge, selection or refutation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disputed_steps: Option<u64>,
}

impl JobDetails {
    /// Describes the job's lease, claims, dispute events and settlement in order.
    pub fn create_timeline(&self) -> Vec<TimelineEntry> {
        let lease = self
            .job
            .lease
            .map(|lease| (lease.start_height, format!("leased to account {:.8}", lease.account)));
        let claims = self.claims.iter().map(|(index, claim)| {
            let (account, trace) = (claim.account, claim.trace_digest.to_string());
            let stake = match claim.bond {
                Amount::ZERO => "stakes its verifier bond".to_owned(),
                bond => format!("bonds {bond}"),
            };
            (
                claim.height,
                format!("claim {index}: account {account:.8} {stake} on trace {trace:.8}"),
            )
        });
        let events = self.events.iter().map(|event| TimelineEntry {
            height: event.height,
            description: describe_event(&event.kind),
            disputed_steps: match event.kind {
                DisputeEventKind::Challenged { game, .. } => Some(game.interval.get_step_count()),

                DisputeEventKind::Refuted(_) => Some(1),
                _ => None,
            },
        });
        let create_entry =
            |(height, description)| TimelineEntry { height, description, disputed_steps: None };
        let settlement = self.job.settlement.as_ref().map(|settlement| {
            (settlement.height, format!("{} with payout {}", self.job.status, settlement.payout))
        });
        let mut entries: Vec<_> = std::iter::once((self.job.added_height, "submitted".to_owned()))
            .chain(lease)
            .chain(claims)
            .chain(self.describe_pruned_dispute())
            .map(create_entry)
            .chain(events)
            .chain(settlement.map(create_entry))
            .collect();
        entries.sort_by_key(|entry| entry.height);
        entries
    }

    /// Earlier releases pruned every dispute. Without this entry, such a history would lead from a liar's lease straight to the payout.
    fn describe_pruned_dispute(&self) -> Option<(Height, String)> {
        let (job, count) = (&self.job, self.job.eliminated_claim_count);
        let height = job.last_elimination_height.or(job.settlement.as_ref().map(|row| row.height));
        let description = format!(
            "{count} of {} claims are eliminated as false and do not decide the payout; the ledger has pruned who made them",
            job.claim_count
        );
        Some((height?, description)).filter(|_| count > 0 && self.claims.is_empty())
    }
}

fn describe_event(event: &DisputeEventKind) -> String {
    match *event {
        DisputeEventKind::Challenged { claim, game } => {
            let (defender, interval) = (game.defender, describe_interval(game.interval));
            format!("claim {claim} challenges claim {defender} over {interval}")
        }
        DisputeEventKind::Selected { claim, interval } => {
            format!("claim {claim} narrows the dispute to {}", describe_interval(interval))
        }
        DisputeEventKind::StepExecuted { step, pc, instruction, is_defender_right } => {
            let instruction = instruction.map_or("no instruction".to_owned(), |word| {
                format!("`{}`", gerdt_vm::MachineVersion::V2.decode_instruction(word))
            });
            let verdict = if is_defender_right { "right" } else { "wrong" };
            format!(
                "validators execute step {step}, {instruction} at {pc:#x}: the defender is {verdict}"
            )
        }
        DisputeEventKind::ReplayRequested {
            target: ReplayTarget::Segment { segment_index, .. },
        } => {
            format!("escalated: validators replay segment {segment_index}")
        }
        DisputeEventKind::ReplayRequested { target: ReplayTarget::Job } => {
            "escalated: validators replay the whole job".to_owned()
        }
        DisputeEventKind::Refuted(ref refutation) => {
            let StepAssertion { step, start_hash, end_hash } = refutation.assertion;
            let true_hash = gerdt_vm::verify_step(&start_hash, &refutation.witness)
                .map_or_else(|error| error.to_string(), |hash| format!("{:.8}", hash.to_string()));
            format!(
                "claim {} signed that step {step} leads from state {:.8} to {:.8}; the witness gives {true_hash}",
                refutation.key.claim,
                start_hash.to_string(),
                end_hash.to_string()
            )
        }
        DisputeEventKind::Eliminated { claim, evidence } => {
            let evidence = match evidence {
                Evidence::Step { step } => format!("the execution of step {step}"),
                Evidence::SegmentReplay { segment_index } => {
                    format!("the replay of segment {segment_index}")
                }
                Evidence::JobReplay => "the replay of the job".to_owned(),
                Evidence::KeyBarred => {
                    return format!("claim {claim} is void: its key was barred on another job");
                }
            };
            format!("claim {claim} is eliminated by {evidence} and slashed")
        }
    }
}

fn describe_interval(interval: Interval) -> String {
    match interval.get_step_count() {
        1 => format!("step {}", interval.start),
        step_count => format!("{step_count} steps ({}..{})", interval.start, interval.end),
    }
}
