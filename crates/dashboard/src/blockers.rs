//! What keeps a batch from being paid: whose it is, what to do, and by when.

use crate::{
    network::NetworkView,
    overview::{Overview, Total},
    snapshot::{BatchSnapshot, DisplayStatus},
};
use gerdt_client::{PaymentState, WaitReason};
use gerdt_payments::{BankStatus, RunState};
use gerdt_types::{AccountId, Amount, JobStatus};
use schemars::JsonSchema;
use serde::Serialize;

#[derive(Clone, Copy, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Party {
    Owner,
    Approvers,
    Validators,
    Executors,
    Verifier,
}

#[derive(Clone, Copy, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Deadline {
    /// The batch's cut-off.
    Cutoff,
    /// An estimate of when the first job settles without its verifier's claim.
    Verification,
}

/// A condition that lasts until somebody acts.
#[derive(Serialize, JsonSchema)]
pub struct Blocker {
    problem: String,
    /// The money that it concerns.
    amount: Option<Amount>,
    party: Party,
    /// The account of `party`, if it is one.
    account: Option<AccountId>,
    /// Backticks enclose a command.
    action: &'static str,
    deadline: Deadline,
    /// In Unix seconds. Absent if the ledger has no time of the batch's submission.
    deadline_s: Option<f64>,
}

pub struct BlockerSource<'a> {
    pub overview: &'a Overview,
    pub snapshot: &'a BatchSnapshot,
    pub network: &'a NetworkView,
    pub cutoff_s: Option<f64>,
}

impl BlockerSource<'_> {
    fn create_blocker(&self, party: Party, problem: &str, action: &'static str) -> Blocker {
        let is_own = matches!(party, Party::Owner | Party::Approvers);
        Blocker {
            problem: problem.to_owned(),
            amount: None,
            party,
            account: is_own.then_some(self.snapshot.get_batch().owner),
            action,
            deadline: Deadline::Cutoff,
            deadline_s: self.cutoff_s,
        }
    }

    /// Returns the owner's task, unless `total` is empty. `problem` follows the count.
    fn create_task(
        &self,
        total: Option<&Total>,
        problem: &str,
        action: &'static str,
    ) -> Option<Blocker> {
        let &Total { count, value } = total.filter(|total| total.count > 0)?;
        let blocker = self.create_blocker(Party::Owner, &format!("{count} {problem}"), action);
        Some(Blocker { amount: Some(value), ..blocker })
    }

    /// Names each condition under which a job cannot be paid until somebody acts.
    pub fn list_blockers(&self) -> Vec<Blocker> {
        let mut blockers = match self.overview.unsettled_count {
            0 => Vec::new(),
            _ => self.list_settlement_blockers(),
        };
        let mut unreleased = Total::default();
        for view in self.snapshot.iter_jobs().filter(|view| view.needs_release()) {
            unreleased.add_job(view.get_payout());
        }
        blockers.extend(self.create_task(
            Some(&unreleased),
            "unverified job(s) stay unpaid until they are released.",
            "Check them with `gerdt evidence rerun`, then run `gerdt payment release --unverified`.",
        ));
        blockers.extend(self.create_task(
            self.overview.payments.get(&PaymentState::Ambiguous),
            "ambiguous job(s) need an answer.",
            "`gerdt payment export --dry-run` asks the question.",
        ));
        // A run without payments has no file to wait for.
        let runs = self.overview.runs.iter().filter(|run| run.total.count > 0);
        for run in runs.filter(|run| run.state == RunState::NeedsApproval) {
            let problem = format!("Run {} has no file until it is approved.", run.run_id);
            let action = "Review it with `gerdt payment approve`, then repeat the export.";
            let blocker = self.create_blocker(Party::Approvers, &problem, action);
            blockers.push(Blocker { amount: Some(run.total.value), ..blocker });
        }
        blockers.extend(self.overview.runs.iter().filter_map(|run| {
            self.create_task(
                run.answers.get(&BankStatus::Conflict),
                "payment(s) of one run have answers that contradict each other.",
                "Ask the bank, and declare each as unpaid, reinstated or partly paid with `gerdt payment reconcile`.",
            )
        }));
        blockers
    }

    fn list_settlement_blockers(&self) -> Vec<Blocker> {
        let (batch, mut blockers) = (self.snapshot.get_batch(), Vec::new());
        if !self.network.has_quorum {
            blockers.push(self.create_blocker(
                Party::Validators,
                "The validators have no quorum, or this server cannot reach them.",
                "Restart or reconnect those that show no proof.",
            ));
        } else if self.network.has_stalled_lane {
            blockers.push(self.create_blocker(
                Party::Validators,
                "Deadlines do not expire.",
                "`gerdt status` names the stalled lanes. Restore the validators that are not healthy.",
            ));
        }
        if batch.added_count < batch.spec.job_count {
            blockers.push(self.create_blocker(
                Party::Owner,
                &format!(
                    "Only {} of {} jobs are submitted.",
                    batch.added_count, batch.spec.job_count
                ),
                "If no submission is running, repeat it or run `gerdt batch cancel`.",
            ));
        }
        blockers.extend(self.snapshot.shortages.iter().map(|row| self.describe_shortage(row)));
        if batch.spec.verifiers.is_empty() {
            blockers.push(self.create_blocker(
                Party::Owner,
                "The batch has no verifier, so its jobs will need a release.",
                "Check them with `gerdt watch` while they run.",
            ));
        }
        blockers
    }

    fn describe_shortage(&self, reason: &WaitReason) -> Blocker {
        let (problem, action) = match reason {
            WaitReason::NoWatcher { verifier } => return self.describe_missing_watcher(*verifier),
            WaitReason::Lease { bond } => (
                format!("No executor has the funds for a bond of {bond}."),
                "Add funds with `gerdt bond deposit`.",
            ),
            _ => (
                "No executor takes leases.".to_owned(),
                "Start one that serves this owner with `gerdt executor run`.",
            ),
        };
        self.create_blocker(Party::Executors, &problem, action)
    }

    fn describe_missing_watcher(&self, verifier: AccountId) -> Blocker {
        let problem =
            format!("Verifier {verifier:.8} has no running watcher that can check the batch.");
        let action = "Start one with `gerdt watcher run`.";
        let blocker = self.create_blocker(Party::Verifier, &problem, action);
        let jobs = self.snapshot.records.jobs.iter().map(|(_, job)| job);
        let heights =
            jobs.filter(|job| !job.has_ended() && job.checked_height.is_none()).filter_map(|job| {
                Some(job.verification_deadline_height?.max(job.window_deadline_height?))
            });
        let deadline_s = heights.min().map(|height| self.network.estimate_time_s(height));
        let blocker = Blocker { account: Some(verifier), ..blocker };
        match deadline_s.filter(|&time_s| self.cutoff_s.is_none_or(|cutoff_s| time_s < cutoff_s)) {
            Some(_) => Blocker { deadline: Deadline::Verification, deadline_s, ..blocker },
            None => blocker,
        }
    }

    /// Names the owner's other tasks, which keep no further job from being paid.
    pub fn list_tasks(&self) -> Vec<Blocker> {
        let Overview { payments, totals, runs, unsettled_count, .. } = self.overview;
        let mut refused = Total::default();
        for view in self.snapshot.iter_jobs().filter(|view| view.payment == PaymentState::Payable) {
            if let Some(row) = view.payment_row
                && matches!(row.bank_status, Some(BankStatus::Rejected | BankStatus::Returned))
            {
                refused.add_job(row.due);
            }
        }
        let tasks = [
            (
                payments.get(&PaymentState::Payable).filter(|_| *unsettled_count == 0),
                "payable job(s) are not exported.",
                "Run `gerdt payment export`.",
            ),
            (
                Some(&refused),
                "payment(s) were rejected or returned by the bank, and are payable again.",
                "Correct their bank details before the next export.",
            ),
            (
                totals.get(&DisplayStatus::Ledger(JobStatus::Failed)),
                "job(s) failed. The amount is that of their limits.",
                "Unless that is done, submit them with `--retry-of`, or close them with `gerdt payment hold`.",
            ),
            (
                payments.get(&PaymentState::Held),
                "job(s) are held.",
                match self.snapshot.get_batch().is_aborted() {
                    true => {
                        "The abort holds them. Only if they are right, run `gerdt payment release --all-finished`."
                    }
                    false => "To pay them, run `gerdt payment release`.",
                },
            ),
            (
                payments.get(&PaymentState::OverLimit),
                "job(s) exceed their policy's aggregate limit. The amount stays unpaid.",
                "Check the limits with `gerdt policy show`.",
            ),
            (
                payments.get(&PaymentState::Overpaid),
                "job(s) were overpaid.",
                "Recover the difference from their beneficiaries.",
            ),
        ];
        let cancelled_runs =
            runs.iter().filter(|run| run.state == RunState::Cancelled).map(|run| {
                let problem = "payment(s) of a cancelled run have reached the bank.";
                (
                    Some(&run.conflicts),
                    problem,
                    "`gerdt payment recoverable` shows whether a later run has repeated them.",
                )
            });
        tasks
            .into_iter()
            .chain(cancelled_runs)
            .filter_map(|(total, problem, action)| self.create_task(total, problem, action))
            .collect()
    }
}
