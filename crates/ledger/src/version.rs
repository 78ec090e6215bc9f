//! Every rule that differs between the live protocol versions, as a named predicate.
//!
//! Versions 6 and 7 have the same rows. Under version 6 the ledger must write exactly what release
//! 0.6.0 writes, which `tests/recordings.rs` checks. The version can rise after any block, so a rule of
//! version 7 must hold for rows that version 6 has written, and must not change which rows
//! `job_rows.rs` derives from a stored job.

use crate::ledger::is_planted;

use gerdt_vm::MachineVersion;

/// The protocol version that a block follows (U1).
#[derive(Clone, Copy)]
pub struct ProtocolVersion(pub(crate) u32);

impl ProtocolVersion {
    /// Returns the latest machine version that a batch or a worker may name.
    pub fn get_max_machine_version(self) -> MachineVersion {
        gerdt_types::get_max_machine_version(self.0)
    }

    /// T7: a job keeps its eliminated claims also when it is pruned again, after a result run.
    pub fn keeps_claims_of_restored_jobs(self) -> bool {
        self.0 >= 7
    }

    /// W5: a trace that a void claim contradicts does not settle at the verification deadline.
    pub fn upholds_void_challenges(self) -> bool {
        self.0 >= 7 && !is_planted!(VoidChallengesAreIgnored)
    }

    /// C12: that deadline is postponed while the verifier runs a watcher.
    pub fn awaits_busy_verifiers(self) -> bool {
        self.0 >= 7 && !is_planted!(DeadlineIgnoresWatchers)
    }

    /// L4, L6: a long lease lends its core like a late one, and either may lend it to its own owner's jobs.
    pub fn lends_long_leases(self) -> bool {
        self.0 >= 7 && !is_planted!(OnlyLateLeasesLend)
    }

    /// S5: each class and priority has its own wait, which is long only beside a funded executor.
    pub fn times_waits_by_rank(self) -> bool {
        self.0 >= 7 && !is_planted!(QueueHasOneWait)
    }

    /// S5: later searches read the executors that one cannot, instead of assuming that they have the funds.
    pub fn scans_large_fleets(self) -> bool {
        self.0 >= 7 && !is_planted!(LargeFleetsCountAsFunded)
    }

    /// W1: a key whose bond has returned may post that amount again after a raise of `verifier_bond`.
    pub fn remembers_released_bonds(self) -> bool {
        self.0 >= 7 && !is_planted!(RestartNeedsRaisedBond)
    }

    /// R1: a verifier's commitment replaces that of its barred key.
    pub fn replaces_barred_commitments(self) -> bool {
        self.0 >= 7 && !is_planted!(BarredCommitmentsStay)
    }

    /// L5: an excluded key takes the unserved jobs that have no verifier.
    pub fn leases_to_excluded_keys(self) -> bool {
        self.0 >= 7 && !is_planted!(ExclusionStallsJobs)
    }

    /// The migration derives `verifier_bond` from the `min_bond` in force, not from the genesis's.
    pub fn derives_bond_from_current_rules(self) -> bool {
        self.0 >= 7
    }

    /// The migration keeps the event names that every batch has left, so that clients refuse them.
    pub fn keeps_former_event_names(self) -> bool {
        self.0 >= 7
    }

    /// `daily_fee_limit` does not apply to a voter's votes, whatever its other roles.
    pub fn exempts_votes_from_fee_limit(self) -> bool {
        self.0 >= 7
    }

    /// A worker needs no authority to drain. A draining watcher keeps its bond until its leases have
    /// ended, and registers again for free (W4, B3).
    pub fn protects_drains(self) -> bool {
        self.0 >= 7
    }

    /// S2: the jobs that a batch has yet to add count towards the length at which it is leased in runs.
    pub fn counts_missing_jobs(self) -> bool {
        self.0 >= 7
    }

    /// B3: the bytes of the key with the most do not make the `general` lane full.
    pub fn exempts_largest_sender(self) -> bool {
        gerdt_types::exempts_largest_sender(self.0)
    }

    /// C6: a verifier's challenge opens the window, which need not start again when its trace leads.
    pub fn opens_windows_for_rivals(self) -> bool {
        self.0 >= 7
    }

    /// D8: the games of a batch's last jobs are escalated after a part of G.
    pub fn escalates_last_games(self) -> bool {
        self.0 >= 7
    }

    /// S8: a conviction moves the account's other claims to the front of the verifiers' queues.
    pub fn checks_convicted_accounts_first(self) -> bool {
        self.0 >= 7
    }

    /// U6: the grace period after an upgrade also delays the windows of jobs that are admitted in it.
    pub fn records_grace_period(self) -> bool {
        self.0 >= 7
    }
}
