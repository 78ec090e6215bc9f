//! The ledger's tests. They are unit tests because the planted faults exist only under `cfg(test)`.

mod account_keys;
mod accounts;
mod adjacent_leases;
mod archive;
mod batches;
mod challenger_fees;
mod claim_groups;
mod claims;
mod clock_attack;
mod costs;
mod data;
mod deadlines;
mod dispute_prices;
mod drains;
mod encoding_checks;
mod enrolment;
mod exclusions;
mod extensions;
mod extremes;
mod floods;
mod formats;
mod game_model;
mod games;
mod job_sets;
mod lane_prices;
mod lease_failures;
mod lease_runs;
mod machines;
mod model;
mod night;
mod night_tail;
mod overlay;
mod payments;
mod priorities;
mod random_blocks;
mod random_histories;
mod replays;
mod result_deadlines;
mod result_runs;
mod result_simulation;
mod rules;
mod scale;
mod scheduler;

mod scheduling_attacks;
mod scheduling_simulation;
mod simulation;
mod storage;
mod supply;
mod support;
mod throughput;

mod upgrade;
mod validators;
mod verifier_bonds;
mod virtual_night;
mod waiting_jobs;
mod watermarks;

use crate::job::JobEntry;
use crate::ledger::{Ledger, Result};
use gerdt_types::{ClaimIndex, Evidence, Signature, WorkerId};
use std::cell::Cell;

/// A deliberate violation of a rule, which the checkers must detect.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// An account's own key can claim after its revocation.
    RevokedKeyWorks,
    EnrolledKeyVerifies,
    EnrolmentOutlastsRole,
    EnrolmentReplacesAuthorization,
    /// The fee limit of a key counts only transaction fees.
    LimitIgnoresExecutionFees,
    /// A proposal applies although an admin has changed the keys since.
    StaleProposalApplies,
    /// One admin can change the approvers.
    AdminChangesApprovers,
    /// The vote of a former approver counts.
    RevokedVotesCount,
    /// A run from before the account required approvals can get bank details.
    AccountsSkipApproval,
    /// D4 eliminates the challenge instead of escalating it.
    TimeoutEliminates,
    /// C6 does not open the window again when the leading trace changes.
    WindowNeverReopens,
    /// C6 opens it for a verifier's rival neither at its challenge nor when it leads.
    RivalHasNoWindow,
    /// C6 does not open it when that rival leads, although the job has a void claim.
    RivalSkipsVoidChallenges,
    /// D8 eliminates the challenge that it should escalate.
    EarlyTimeoutEliminates,
    /// D3 eliminates every claim on the refuted claim's trace.
    StepEliminatesTrace,
    /// C6 ignores the work that is ahead of a job.
    WindowIgnoresQueue,
    /// C6 counts the work that is ahead of a job at its declared rate.
    QueueUsesDeclaredRate,
    /// C10 lets the window close after its last extension, instead of requesting a replay.
    LastExtensionCloses,
    /// C11 admits a bonded challenge as a member.
    GroupsTakeChallenges,
    /// C11 skips the members after a refused one.
    GroupEndsAtRefusal,
    /// T4 needs f+1 watermarks instead of 2f+1.
    MinorityExpiresDeadlines,
    /// S6 serves owners in round-robin order, whatever their loads.
    SharesIgnoreLoad,
    /// S6 serves owners with equal loads in the order of their keys.
    SharesIgnoreWaitTime,
    /// Both of these, `LatenessKeepsAllowance` and `LateLeasesKeepCores`, so S6 serves all owners in the
    /// order of their keys.
    SharesIgnoreLoadAndWaitTime,
    /// A late lease leaves its account's allowance as it is.
    LatenessKeepsAllowance,
    /// A failed job stays with an untrusted account, although a trusted one is idle.
    SybilsKeepJobs,
    /// L5 leaves a convicted key the leases that it holds.
    ConvictionKeepsLeases,
    /// A key that registers again gets leases during its exclusion.
    RegistrationEndsExclusion,
    /// Every exclusion is as long as a key's first.
    ExclusionNeverGrows,
    /// The ledger ignores the CPU time that workers report.
    SharesIgnoreCorrections,
    /// L4 lends no core of a late lease to another owner.
    LateLeasesKeepCores,
    /// A lease ends as soon as it is late.
    LateLeaseExpires,
    /// S1 lets a verifier's executor lease and claim its jobs.
    VerifierExecutes,
    /// C7 counts the verification deadline as a check.
    DeadlineVerifies,
    /// W1 takes each claim's bond from the verifier's balance.
    VerifierBondsEachClaim,
    /// W2 lets the other claims of a barred key stand.
    BarredClaimsStand,
    /// W3 lets a job settle before its void claims are removed.
    FinalityIgnoresVoidClaims,
    /// W3 does not restart the verification deadline.
    VerificationDeadlineStays,
    /// That fault with the next two. C12 and W5 each keep it from making a lie final.
    DeadlineIgnoresVerifiers,
    /// A job with a void challenge settles at its verification deadline, as under protocol version 6.
    VoidChallengesAreIgnored,
    /// That deadline expires beside a running watcher, likewise.
    DeadlineIgnoresWatchers,
    /// Only a late lease lends its core, and only to other owners, likewise.
    OnlyLateLeasesLend,
    /// A lease of any first job restarts the wait of a whole queue, likewise.
    QueueHasOneWait,
    /// An excluded key gets no job at all, likewise.
    ExclusionStallsJobs,
    /// S5 assumes that one of more executors than a search reads has the funds, likewise.
    LargeFleetsCountAsFunded,
    /// W1 demands a raised bond from a key that restarts, likewise.
    RestartNeedsRaisedBond,
    /// R1 keeps the commitment of each of a verifier's barred keys, likewise.
    BarredCommitmentsStay,
    /// S5 opens a job as soon as no executor can take it.
    AbsenceOpensJobsAtOnce,
    /// W5 replays every job with a void challenge, whatever its key's bond.
    VoidChallengesReplayForFree,
    /// W5 aborts no job.
    VoidChallengesNeverEnd,
    /// C12 postpones a deadline for as long as a watcher runs.
    PostponementNeverEnds,
    /// W4 returns the bond of a key that has open claims.
    BondReturnsEarly,
    /// A1 seals a job whose result still has an encoding.
    SealingIgnoresEncodings,
    /// A1 seals the jobs of a batch that can still get others.
    SealingIgnoresSubmission,
    /// A2 starts no pass. That yields the state with which an archived one is compared.
    SealingNeverStarts,
}

thread_local! {
    static PLANTED_FAULT: Cell<Option<Fault>> = const { Cell::new(None) };
}

impl Fault {
    pub fn is_planted(self) -> bool {
        let is_share_fault = matches!(
            self,
            Self::SharesIgnoreLoad
                | Self::SharesIgnoreWaitTime
                | Self::LatenessKeepsAllowance
                | Self::LateLeasesKeepCores
        );
        let is_deadline_fault = matches!(
            self,
            Self::VerificationDeadlineStays
                | Self::VoidChallengesAreIgnored
                | Self::DeadlineIgnoresWatchers
        );
        PLANTED_FAULT.get() == Some(self)
            || (is_deadline_fault && Self::DeadlineIgnoresVerifiers.is_planted())
            || (is_share_fault && Self::SharesIgnoreLoadAndWaitTime.is_planted())
    }
}

pub fn eliminate_trace_if_planted(
    ledger: &mut Ledger,
    job: &mut JobEntry,
    defender: ClaimIndex,
) -> Result<()> {
    while Fault::StepEliminatesTrace.is_planted()
        && let digest = ledger.get_claim(job.id, defender)?.trace_digest
        && let Some(index) = ledger.find_oldest_claim(job.id, digest)?
    {
        ledger.eliminate_claim(job, index, Evidence::JobReplay)?;
    }
    Ok(())
}

/// Returns what counts as a signature by `signer` in tests, whose keys have no secret half.
pub fn create_stub_signature(signer: WorkerId) -> Signature {
    Signature(std::array::from_fn(|index| signer.0[index % 32]))
}
