//! The sides of a dispute: who claimed what, and how each claim was decided.

use gerdt_client::{Client, ClientError, JobDetails};
use gerdt_types::{
    AccountId, Amount, Batch, Claim, ClaimIndex, DisputeEventKind, Evidence, JobStatus, Trace,
    settle_outcome, tables::Traces,
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// A flood may have hundreds of traces, and each is a large row.
const MAX_SIDE_COUNT: usize = 6;

/// The claims on one trace that had the same end.
#[derive(Serialize, schemars::JsonSchema)]
pub struct DisputeSide {
    /// The role of the first claimant, whose account follows.
    party: &'static str,
    account: AccountId,
    claim_count: usize,
    /// The payout up to the limit. Absent if the trace is pruned or claims a failure.
    payout: Option<Amount>,
    failure: Option<String>,
    /// Absent while the claims stand.
    refutation: Option<String>,
    /// What the claimants' statements show as slashed for this job. Absent if it is not proven.
    slashed: Option<Amount>,
}

/// Returns the first sides in order of admission, and always the final one. A job on which all
/// claims agree has none.
pub async fn fetch_dispute_sides(
    client: &Client,
    batch: &Batch,
    details: &JobDetails,
) -> Result<Vec<DisputeSide>, ClientError> {
    let final_digest = details.job.settlement.as_ref().map(|settlement| settlement.trace_digest);
    let mut groups: Vec<(_, BTreeMap<ClaimIndex, &Claim>)> = Vec::new();
    for (&index, claim) in &details.claims {
        let key = (claim.trace_digest, claim.eliminated_by.is_some());
        let has_capacity =
            groups.len() < MAX_SIDE_COUNT || Some(key) == final_digest.zip(Some(false));
        match groups.iter_mut().find(|group| group.0 == key) {
            Some((_, claims)) => _ = claims.insert(index, claim),
            None if has_capacity => groups.push((key, [(index, claim)].into())),
            None => {}
        }
    }
    if groups.len() < 2 && details.job.eliminated_claim_count == 0 {
        return Ok(Vec::new());
    }
    let keys = Vec::from_iter(groups.iter().map(|((digest, _), _)| (details.id, *digest)));
    let traces = client.get_rows::<Traces>(&keys).await?.value;
    let mut sides = Vec::new();
    for ((_, claims), trace) in groups.iter().zip(traces) {
        let slashed = fetch_slashed_amount(client, details, claims).await?;
        let claims = Vec::from_iter(claims.values().copied());
        sides.push(DisputeSide { slashed, ..create_side(batch, details, &claims, trace) });
    }
    Ok(sides)
}

/// Sums the penalties that the eliminations of `claims` have recorded. A claim's bond is not its
/// loss, because an unused replay share is refunded.
async fn fetch_slashed_amount(
    client: &Client,
    details: &JobDetails,
    claims: &BTreeMap<ClaimIndex, &Claim>,
) -> Result<Option<Amount>, ClientError> {
    let keys = Vec::from_iter(details.events.iter().filter_map(|event| match event.kind {
        DisputeEventKind::Eliminated { claim, .. } => {
            Some((claims.get(&claim)?.account, event.height, details.id))
        }
        _ => None,
    }));
    if keys.len() < claims.len() {
        return Ok(None);
    }
    let keys = Vec::from_iter(BTreeSet::from_iter(keys));
    let penalties = client.fetch_penalties(&keys).await?;
    Ok(penalties.into_iter().map(|penalty| Some(penalty?.slashed_bond)).sum())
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
    let settlement = outcome.as_ref().map(|row| settle_outcome(row, details.spec.limit));
    DisputeSide {
        party: role,
        account: *account,
        claim_count: claims.len(),
        payout: settlement.filter(|row| row.0 == JobStatus::Final).map(|row| row.1),
        failure: outcome.and_then(|row| row.get_payout().err()).map(|failure| failure.to_string()),
        refutation: eliminated_by.map(|evidence| match evidence {
            Evidence::Step { step } => format!("Validators executed step {step}"),
            Evidence::SegmentReplay { segment_index } => {
                format!("Validators replayed segment {segment_index}")
            }
            Evidence::JobReplay => "Validators replayed the job".to_owned(),
            Evidence::KeyBarred => "Void: its key was barred on another job".to_owned(),
        }),
        slashed: None,
    }
}
