//! The sides of a dispute: who claimed what, and how each claim was decided.

use gerdt_client::{Client, ClientError, JobDetails};
use gerdt_types::{
    Amount, Batch, Claim, Evidence, Hash, JobStatus, PROTOCOL_VERSION, Trace, settle_outcome,
    tables::Traces,
};
use serde::Serialize;

/// A flood may have hundreds of traces, and each is a large row.
const MAX_SIDE_COUNT: usize = 6;

/// The claims on one trace that had the same end.
#[derive(Serialize)]
pub struct DisputeSide {
    /// The role and account of the first claimant.
    party: String,
    claim_count: usize,
    /// The payout up to the limit. Absent if the trace is pruned or claims a failure.
    payout: Option<Amount>,
    failure: Option<String>,
    /// Absent while the claims stand.
    refutation: Option<String>,
    bonds: Amount,
}

/// Returns the first sides in order of admission, and always the final one. A job on which all
/// claims agree has none.
pub async fn fetch_dispute_sides(
    client: &Client,
    batch: &Batch,
    details: &JobDetails,
) -> Result<Vec<DisputeSide>, ClientError> {
    let final_digest = details.job.settlement.as_ref().map(|settlement| settlement.trace_digest);
    let mut groups: Vec<((Hash, bool), Vec<&Claim>)> = Vec::new();
    for claim in details.claims.values() {
        let key = (claim.trace_digest, claim.eliminated_by.is_some());
        let has_capacity =
            groups.len() < MAX_SIDE_COUNT || Some(key) == final_digest.zip(Some(false));
        match groups.iter_mut().find(|group| group.0 == key) {
            Some((_, claims)) => claims.push(claim),
            None if has_capacity => groups.push((key, vec![claim])),
            None => {}
        }
    }
    if groups.len() < 2 && details.job.eliminated_claim_count == 0 {
        return Ok(Vec::new());
    }
    let keys = Vec::from_iter(groups.iter().map(|((digest, _), _)| (details.id, *digest)));
    let traces = client.get_rows::<Traces>(&keys).await?.value;
    let sides = groups.iter().zip(traces);
    Ok(sides.map(|((_, claims), trace)| create_side(batch, details, claims, trace)).collect())
}

fn create_side(
    batch: &Batch,
    details: &JobDetails,
    claims: &[&Claim],
    trace: Option<Trace>,
) -> DisputeSide {
    let Claim { account, eliminated_by, .. } = claims[0];
    let role = if batch.spec.verifiers.contains(account) {
        "Verifier"
    } else if details.claims.values().next() == Some(claims[0]) {
        "Executor"
    } else {
        "Challenger"
    };
    let outcome = trace.and_then(|trace| trace.terminal_state.get_outcome().ok());
    let settlement =
        outcome.as_ref().map(|row| settle_outcome(row, details.spec.limit, PROTOCOL_VERSION));
    DisputeSide {
        party: format!("{role} {account:.8}"),
        claim_count: claims.len(),
        payout: settlement.filter(|row| row.0 == JobStatus::Final).map(|row| row.1),
        failure: outcome.and_then(|row| row.get_payout().err()).map(|failure| failure.to_string()),
        refutation: eliminated_by.map(|evidence| match evidence {
            Evidence::Step { step } => format!("Validators executed step {step}"),
            Evidence::SegmentReplay { segment_index } => {
                format!("Validators replayed segment {segment_index}")
            }
            Evidence::JobReplay => "Validators replayed the job".to_owned(),
        }),
        bonds: claims.iter().map(|claim| claim.bond).sum(),
    }
}
