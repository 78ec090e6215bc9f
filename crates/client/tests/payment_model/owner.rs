//! Runs a scenario's commands against the product, and records in the books what has succeeded.

use crate::{
    books::*,
    ledger::{JobEnd, Ledger},
    properties::{Property, Verdict, Violation},
    reports::BatchReport,
    require,
    scenario::{Job, *},
};
use gerdt_client::{
    BatchError, BatchRequest, Client, ClientConfig, EventDeclaration, JobSelection, Payment,
    PaymentState, Signer, files::write_key, read_policy_statement,
};
use gerdt_evidence::{PaymentChecks, export_evidence, verify_evidence};
use gerdt_jobs_file::read_jobs_with_options;
use gerdt_payments::EventHistory;
use gerdt_settlement::{ErrorKind, HasErrorKind, fetch_file_options};
use gerdt_types::{
    Action, Amount, BatchNumber, JobSpec, KeyPolicy, KeyRole, PaymentDecision, PolicyLimit,
    hash_program,
};
use gerdt_vm::assembler::{build_elf, exit_program};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    path::PathBuf,
};

pub struct Owner<'a> {
    ledger: &'a Ledger,
    pub client: &'a Client,
    pub signer: Signer,
    pub config: ClientConfig,
    directory: tempfile::TempDir,
    pub needs_approval: bool,
    pub books: Books,
    pub batch_numbers: BTreeMap<BatchLabel, BatchNumber>,
    pub requests: BTreeMap<BatchLabel, BatchRequest>,
    /// By message id, the file as it was first written.
    pub file_paths: BTreeMap<String, PathBuf>,
    /// That of the latest command that can change what is owed.
    pub change_time: Time,
    pub report: ScenarioReport,
}

#[derive(Default)]
pub struct ScenarioReport {
    /// Each command and its result.
    pub history: Vec<String>,
    /// Each with the index of its step.
    pub violations: Vec<(usize, Violation)>,
    step_index: usize,
}

pub fn convert_declaration(declaration: Declaration) -> Option<EventDeclaration> {
    match declaration {
        Declaration::Unnamed => None,
        Declaration::Event(number) => Some(EventDeclaration::Event(format!("event-{number}"))),
        Declaration::RetryOf(label) => Some(EventDeclaration::RetryOf(format_batch(label))),
        Declaration::Corrects(label) => Some(EventDeclaration::Corrects(format_batch(label))),
    }
}

fn create_request(batch: BatchLabel, declaration: Declaration, jobs: &[Job]) -> BatchRequest {
    let elf = build_elf(&exit_program(0), &[]);
    let jobs = jobs.iter().map(|job| JobSpec {
        name: job.format_id(),
        beneficiary: job.format_beneficiary(),
        limit: Amount(100_000),
        payer: job.payer.map(format_payer),
        policy: job.policy.map(|Policy { key, limit }| {
            let (policy_id, period) = (key.format_id(), key.period.to_string());
            PolicyLimit { policy_id, period, aggregate_limit: Amount(limit) }.into()
        }),
        priority: 0,
        program: hash_program(&elf),
        expected_steps: 100,
        step_limit: 100,
        memory_bytes: 1 << 20,
        input: vec![job.reading],
        data: None,
        arguments: Vec::new(),
        dataset: None,
    });
    BatchRequest {
        rates: Default::default(),
        event: convert_declaration(declaration),
        name: format_batch(batch),
        jobs: jobs.collect(),
        programs: vec![elf],
        verifiers: Vec::new(),
    }
}

/// Returns the arguments that `gerdt payment release` passes for its options.
fn convert_release(release: Release, job_ids: Vec<String>) -> (JobSelection, PaymentDecision) {
    use {JobSelection::*, PaymentDecision as Decision, PaymentState::*};
    match release {
        Release::Id { is_unverified, is_duplicate, .. } => (
            Ids(job_ids),
            match (is_unverified, is_duplicate) {
                (false, false) => Decision::Release,
                (true, false) => Decision::ReleaseUnverified,
                (false, true) => Decision::ReleaseDuplicate,
                (true, true) => Decision::ReleaseUnverifiedDuplicate,
            },
        ),
        Release::AllUnverified => (State(Unverified), Decision::ReleaseUnverified),
        Release::AllDuplicates => (State(Duplicate), Decision::ReleaseDuplicate),
        Release::AllAmbiguous => (State(Ambiguous), Decision::ReleaseDuplicate),
        Release::AllFinished => (Finished, Decision::Release),
        Release::AllInherited => (InheritedHolds, Decision::Release),
        Release::AllShared => (SharedLimits, Decision::Release),
    }
}

fn has_shared_limit_question(row: &gerdt_payments::Payment) -> bool {
    row.question == Some(gerdt_payments::Question::SharedPolicy)
}

pub async fn run_scenario(ledger: &Ledger, scenario: &Scenario) -> ScenarioReport {
    let (signer, directory) = (ledger.create_owner().await, tempfile::tempdir().unwrap());
    let key_file = directory.path().join("owner.key");
    write_key(&key_file, &signer.key).unwrap();
    let mut owner = Owner {
        ledger,
        client: &ledger.client,
        signer,
        config: ClientConfig { key_file: Some(key_file), ..Default::default() },
        directory,
        needs_approval: scenario.needs_approval,
        books: Books::default(),
        batch_numbers: BTreeMap::new(),
        requests: BTreeMap::new(),
        file_paths: BTreeMap::new(),
        change_time: 0,
        report: ScenarioReport::default(),
    };
    if scenario.needs_approval {
        owner.require_approvals().await;
    }
    for (index, step) in scenario.steps.iter().enumerate() {
        owner.report.step_index = index;
        let verdict = owner.take_step(step).await;
        owner.record_verdict(verdict);
        if owner.report.violations.iter().any(|row| row.1.property.ends_scenario()) {
            break;
        }
    }
    owner.report
}

impl Owner<'_> {
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Adds a command and its result to the history.
    pub fn log_command(&mut self, command: impl Display, result: impl Display) {
        self.books.time += 1;
        self.report.history.push(format!("{command} => {result}"));
    }

    /// Like [`Self::log_command`], for a command that can change what is owed.
    pub fn log_change<T, E: Display + HasErrorKind>(
        &mut self,
        command: impl Display,
        result: &Result<T, E>,
    ) {
        if let Err(error) = result {
            assert_refusal(error);
        }
        self.log_command(command, result.as_ref().map_or_else(E::to_string, |_| "ok".into()));
        self.change_time = self.books.time;
    }

    pub fn record_verdict(&mut self, verdict: Verdict) {
        let Err(violation) = verdict else { return };
        if self.report.violations.iter().all(|row| row.1.rule != violation.rule) {
            let Violation { rule, detail, .. } = &violation;
            self.report.history.push(format!("VIOLATED: {rule}: {detail}"));
            self.report.violations.push((self.report.step_index, violation));
        }
    }

    async fn require_approvals(&mut self) {
        let key = self.signer.get_public_key();
        let mut policy = KeyPolicy::create_initial(key);
        let previous_digest = policy.compute_digest();
        policy.keys.insert(key, [KeyRole::Admin, KeyRole::Approver].into());
        policy.approval_count = 1;
        let action = Action::SetKeys { previous_digest, policy };
        self.client.submit_action(&self.signer, action).await.unwrap();
        self.log_command("account change-keys --approval-count 1", "ok");
    }

    async fn take_step(&mut self, step: &Step) -> Verdict {
        match *step {
            Step::Finish { batch }
            | Step::Abort { batch }
            | Step::Hold { batch, .. }
            | Step::Release { batch, .. }
            | Step::Export { batch, .. }
            | Step::Declare { batch, .. }
            | Step::Audit { batch }
                if !self.batch_numbers.contains_key(&batch) => {}
            Step::Submit { batch, declaration, ref jobs } => {
                self.submit_batch(batch, declaration, jobs.clone()).await?
            }
            Step::Finish { batch } => self.settle_jobs(batch, true).await,
            Step::Abort { batch } => self.abort_batch(batch).await?,
            Step::Hold { batch, id } => self.hold_job(batch, id).await?,
            Step::Release { batch, release } => drop(self.release_jobs(batch, release).await?),
            Step::Export { batch, options } => self.export_batch(batch, options).await?,
            Step::Declare { batch, declaration } => {
                if declaration
                    .get_original()
                    .is_none_or(|label| self.batch_numbers.contains_key(&label))
                    && self.declare_separation(batch, declaration, Vec::new()).await.is_ok()
                {
                    self.books.batches.get_mut(&batch).unwrap().is_redeclared = true;
                }
            }
            Step::Approve { choice } => {
                if let Some(run) = self.choose_run(choice, |run| run.state == RunState::Unapproved)
                {
                    self.approve_run(run).await?;
                }
            }
            Step::Cancel { choice } => {
                if let Some(run) = self.choose_run(choice, |run| run.state != RunState::Cancelled) {
                    self.cancel_run(run).await?;
                }
            }
            Step::Repeat { choice } => {
                if let Some(run) = self.choose_run(choice, |run| run.state != RunState::Unapproved)
                {
                    self.repeat_export(run).await?;
                }
            }
            Step::Reply { choice, reply, packaging } => {
                self.import_reply(choice, reply, packaging).await?
            }
            Step::Inspect => self.inspect_reports().await?,
            Step::Audit { batch } => self.audit_batch(batch).await?,
        }
        Ok(())
    }

    /// Selects among the runs that have a payment.
    fn choose_run(&self, choice: u8, is_eligible: impl Fn(&Run) -> bool) -> Option<usize> {
        let runs = BTreeSet::from_iter(self.books.transfers.iter().map(|transfer| transfer.run));
        let runs =
            Vec::from_iter(runs.into_iter().filter(|&run| is_eligible(&self.books.runs[run])));
        runs.get(usize::from(choice) % runs.len().max(1)).copied()
    }

    pub async fn submit_batch(
        &mut self,
        batch: BatchLabel,
        mut declaration: Declaration,
        mut jobs: Vec<Job>,
    ) -> Verdict {
        let original = declaration.get_original();
        if jobs.is_empty() || original.is_some_and(|label| !self.batch_numbers.contains_key(&label))
        {
            return Ok(());
        }
        // The rows of one policy and period must have the same limit.
        let mut limits = BTreeMap::new();
        for policy in jobs.iter_mut().filter_map(|job| job.policy.as_mut()) {
            policy.limit = *limits.entry(policy.key).or_insert(policy.limit);
        }
        let number = loop {
            if self.is_empty_limit_refused(batch, declaration, &jobs).await? {
                return Ok(());
            }
            let request = create_request(batch, declaration, &jobs);
            let result = self.client.submit_batch(&self.signer, &request, drop).await;
            self.log_change(format_args!("batch submit {} {declaration}", request.name), &result);
            self.report.history.extend(jobs.iter().map(|job| format!("    {job}")));
            let message = match result {
                Ok(submitted) => break submitted.number,
                Err(error) => error.to_string(),
            };
            self.books.check_refused_submission(declaration, &jobs)?;
            let root =
                original.map(|label| self.books.batches[&self.books.get_event(label)].declaration);
            declaration = match (declaration, root) {
                (Declaration::Unnamed, _) if message.contains("--event") => {
                    Declaration::Event(batch)
                }
                (Declaration::Event(_), _) => return Ok(()),
                (_, Some(name @ Declaration::Event(_))) if message.contains("the same --event") => {
                    name
                }
                _ => return Ok(()),
            };
        };
        self.batch_numbers.insert(batch, number);
        self.requests.insert(batch, create_request(batch, declaration, &jobs));
        self.books.add_batch(batch, declaration, &jobs);
        self.settle_jobs(batch, false).await;
        Ok(())
    }

    /// Reads the rows of `jobs` that have an empty `aggregate_limit`, as `batch submit` does.
    async fn is_empty_limit_refused(
        &mut self,
        batch: BatchLabel,
        declaration: Declaration,
        jobs: &[Job],
    ) -> Result<bool, Violation> {
        let jobs = Vec::from_iter(jobs.iter().filter(|job| job.has_empty_limit()));
        if jobs.is_empty() {
            return Ok(false);
        }
        let (name, event) = (format_batch(batch), convert_declaration(declaration));
        let options =
            fetch_file_options(self.client, self.signer.get_account(), &name, event.as_ref()).await;
        let rows = jobs.iter().map(|job| format!("{},payee,1.00,,,\n", job.format_id()));
        let text = format!(
            "job_id,beneficiary,limit,policy_id,period,aggregate_limit\n{}",
            String::from_iter(rows)
        );
        let result = read_jobs_with_options(text.as_bytes(), None, &options.unwrap());
        if let Err(error) = &result {
            self.log_command(format_args!("batch submit {name} {declaration}"), error);
        }
        require!(
            result.is_err()
                == jobs.iter().any(|job| self.books.has_event_limit(declaration, job.id)),
            Limits,
            "an empty limit is refused exactly for a job that has one in its event",
            "{name}"
        );
        Ok(result.is_err())
    }

    async fn settle_jobs(&mut self, batch: BatchLabel, includes_late: bool) {
        let mut ends = Vec::new();
        let attempts = self.books.attempts.iter_mut().filter(|attempt| attempt.batch == batch);
        for (index, Attempt { job, progress, .. }) in (0..).zip(attempts) {
            if *progress == Progress::Unsettled && (includes_late || !job.is_late) {
                *progress = Progress::Settled;
                let payout = (!job.has_failed).then(|| job.get_payout());
                ends.push(JobEnd { index, payout, is_verified: job.is_verified });
            }
        }
        if !ends.is_empty() {
            self.ledger.settle_jobs(self.batch_numbers[&batch], &ends).await;
            if includes_late {
                self.log_command(
                    format_args!("the late jobs of {} end", format_batch(batch)),
                    "ok",
                );
                self.change_time = self.books.time;
            }
        }
    }

    async fn abort_batch(&mut self, batch: BatchLabel) -> Verdict {
        if self.books.batches[&batch].abort_time.is_none() {
            let result = self.client.abort_batch(&self.signer, self.batch_numbers[&batch]).await;
            self.log_change(format_args!("batch abort {}", format_batch(batch)), &result);
            require!(result.is_ok(), Liveness, "an abort succeeds", "{}", format_batch(batch));
            self.books.record_abort(batch);
        }
        Ok(())
    }

    async fn read_history(&self, batch: BatchLabel) -> EventHistory {
        self.ledger.read_history(self.signer.get_account(), self.batch_numbers[&batch]).await
    }

    pub async fn fetch_payments(&self, batch: BatchLabel) -> Result<Vec<Payment>, Violation> {
        let payments = self.read_history(batch).await.list_payments();
        self.books.check_payment_list(batch, &payments).map(|()| payments)
    }

    /// Returns the jobs that `payment list` shows in `state`.
    pub async fn list_jobs_in_state(
        &self,
        batch: BatchLabel,
        state: PaymentState,
    ) -> Result<Vec<usize>, Violation> {
        let rows = self.books.list_attempts(batch).zip(self.fetch_payments(batch).await?);
        Ok(rows.filter(|(_, row)| row.state == state).map(|(attempt, _)| attempt.index).collect())
    }

    /// Returns whether it has succeeded.
    async fn decide_payments(
        &mut self,
        command: String,
        batch: BatchLabel,
        (selection, decision): (JobSelection, PaymentDecision),
    ) -> bool {
        let number = self.batch_numbers[&batch];
        let result = self.client.decide_payments(&self.signer, number, &selection, decision).await;
        self.log_change(command, &result);
        result.is_ok()
    }

    async fn hold_job(&mut self, batch: BatchLabel, id: u8) -> Verdict {
        let Some(&Attempt { index, job, .. }) = self.books.find_attempt(batch, id) else {
            return Ok(());
        };
        let command = format!("payment hold {} {}", format_batch(batch), job.format_id());
        let arguments = (JobSelection::Ids(vec![job.format_id()]), PaymentDecision::Hold);
        if !self.decide_payments(command, batch, arguments).await {
            return self.books.check_refused_hold(&self.books.attempts[index]);
        }
        self.books.record_hold(index);
        Ok(())
    }

    /// Returns whether it has succeeded.
    pub async fn hold_ambiguous_jobs(&mut self, batch: BatchLabel) -> Result<bool, Violation> {
        let indexes = self.list_jobs_in_state(batch, PaymentState::Ambiguous).await?;
        let command = format!("payment hold {} --all-ambiguous", format_batch(batch));
        let arguments = (JobSelection::State(PaymentState::Ambiguous), PaymentDecision::Hold);
        let has_succeeded = self.decide_payments(command, batch, arguments).await;
        indexes
            .into_iter()
            .filter(|_| has_succeeded)
            .for_each(|index| self.books.record_hold(index));
        Ok(has_succeeded)
    }

    /// Returns whether it has succeeded.
    pub async fn release_jobs(
        &mut self,
        batch: BatchLabel,
        release: Release,
    ) -> Result<bool, Violation> {
        use PaymentState::{Ambiguous, Duplicate, Exported, Held, Superseded, Unverified};
        let payments = self.fetch_payments(batch).await?;
        let (mut indexes, mut optional_indexes) = (Vec::new(), Vec::new());
        let mut confirmations = Vec::new();
        for (attempt, row) in self.books.list_attempts(batch).zip(payments) {
            let key = self.books.get_key(attempt);
            if release == Release::AllShared && has_shared_limit_question(&row) {
                confirmations.push(attempt.index);
            }
            let is_selected = match release {
                Release::Id { id, .. } => attempt.job.id == id,
                Release::AllUnverified => row.state == Unverified,
                Release::AllDuplicates => row.state == Duplicate,
                Release::AllAmbiguous => row.state == Ambiguous,
                // A confirmed job uses the limit, which then cuts the later ones.
                Release::AllShared => {
                    row.state == Ambiguous
                        || (row.state == PaymentState::Payable && !confirmations.is_empty())
                }
                Release::AllFinished => {
                    key.is_held_by_abort(attempt) != Truth::No && !key.is_held(attempt)
                }
                Release::AllInherited => {
                    row.state == Held && attempt.hold_time.is_none() && key.is_held(attempt)
                }
            };
            // The guide does not say whether the abort holds a job that is paid or superseded.
            match release == Release::AllFinished && [Exported, Superseded].contains(&row.state) {
                true => optional_indexes.extend(is_selected.then_some(attempt.index)),
                false => indexes.extend(is_selected.then_some(attempt.index)),
            }
        }
        let job_ids =
            Vec::from_iter(indexes.iter().map(|&index| self.books.attempts[index].job.format_id()));
        let options = match release {
            // Only the selection of finished jobs does not follow from the list.
            Release::AllFinished if self.books.batches[&batch].abort_time.is_some() => {
                "--all-finished".into()
            }
            _ if indexes.is_empty() => return Ok(false),
            Release::Id { is_unverified, is_duplicate, .. } => format!(
                "{}{}{}",
                job_ids[0],
                if is_unverified { " --unverified" } else { "" },
                if is_duplicate { " --duplicate" } else { "" }
            ),
            Release::AllUnverified => "--all-unverified".into(),
            Release::AllDuplicates => "--all-duplicates".into(),
            Release::AllAmbiguous => "--all-ambiguous".into(),
            Release::AllFinished => unreachable!("the batch is not aborted"),
            Release::AllInherited => "--all-inherited".into(),
            Release::AllShared => "--all-shared".into(),
        };
        let command = format!("payment release {} {options}", format_batch(batch));
        if !self.decide_payments(command, batch, convert_release(release, job_ids)).await {
            if let Release::Id { .. } = release {
                self.books.check_refused_release(&self.books.attempts[indexes[0]])?;
            }
            return Ok(false);
        }
        indexes.iter().for_each(|&index| self.books.record_release(index, release));
        if release == Release::AllShared {
            let attempt_count = self.books.attempts.len();
            for &index in &indexes {
                let attempt = &mut self.books.attempts[index];
                let truth = Truth::Maybe.min(attempt.may_confirm_limit.into());
                let truth = truth.max(confirmations.contains(&index).into());
                attempt.confirmations.push((truth, attempt_count));
            }
            require!(
                !self.fetch_payments(batch).await?.iter().any(has_shared_limit_question),
                Advice,
                "one confirmation answers for every job of its batch",
                "{}",
                format_batch(batch)
            );
        }
        if release == Release::AllAmbiguous {
            for index in self.list_jobs_in_state(batch, PaymentState::Payable).await? {
                let attempt = &self.books.attempts[index];
                let key = self.books.get_key(attempt);
                if indexes.contains(&index) && key.follows_paid_beneficiary(attempt) {
                    self.books.attempts[index].is_released_beside_other = true;
                }
            }
        }
        for index in optional_indexes {
            let attempt = &mut self.books.attempts[index];
            attempt.is_released_after_abort = Truth::Maybe;
            attempt.is_accepted_unverified = attempt.is_accepted_unverified.min(Truth::Maybe);
        }
        Ok(true)
    }

    /// Returns the message of a refusal. The declaration keeps the batch's earlier `--distinct-from`.
    pub async fn declare_event(
        &mut self,
        batch: BatchLabel,
        declaration: Declaration,
        new_distinct_batches: Vec<BatchLabel>,
    ) -> Result<(), String> {
        let mut distinct_batches = BTreeSet::from_iter(new_distinct_batches);
        distinct_batches.extend(&self.books.batches[&batch].distinct_batches);
        distinct_batches.retain(|&label| Some(label) != declaration.get_original());
        let ids = Vec::from_iter(distinct_batches.iter().copied().map(format_batch));
        let (number, event) =
            (self.batch_numbers[&batch], convert_declaration(declaration).unwrap());
        let result = self.client.declare_event(&self.signer, number, &event, &ids).await;
        let options = String::from_iter(ids.iter().map(|id| format!(" --distinct-from {id}")));
        self.log_change(
            format_args!("payment declare {} {declaration}{options}", format_batch(batch)),
            &result,
        );
        match result {
            Ok(_) | Err(BatchError::DeclarationSaved(_)) => {
                let row = self.books.batches.get_mut(&batch).unwrap();
                let has_moved = row.declaration != declaration;
                (row.declaration, row.distinct_batches) = (declaration, distinct_batches);
                if has_moved {
                    self.books.forget_additions(None);
                }
                Ok(())
            }
            Err(error) => Err(error.to_string()),
        }
    }

    async fn inspect_reports(&mut self) -> Verdict {
        self.log_command("payment list, recoverable and statement; policy show", "ok");
        let (mut reports, mut verdicts) = (BTreeMap::new(), Vec::new());
        for &batch in self.batch_numbers.keys() {
            let payments = self.fetch_payments(batch).await?;
            let overpayments = self.read_history(batch).await.list_overpayments();
            let report = BatchReport { payments, overpayments };
            verdicts.push(self.books.check_recoverable(batch, &report));
            reports.insert(batch, report);
        }
        verdicts.push(self.books.check_payer_statements(&reports));
        verdicts.push(self.books.check_policy_debts(&reports));
        let mut statements = Vec::new();
        let beneficiaries = self.books.attempts.iter().map(|attempt| attempt.job.beneficiary);
        for beneficiary in BTreeSet::from_iter(beneficiaries) {
            let (owner, reference) = (self.signer.get_account(), format_beneficiary(beneficiary));
            let (mut source, chain_id) = (self.ledger, self.client.get_chain_id());
            let statement = read_policy_statement::<_, BatchError>(
                &mut source,
                chain_id,
                owner,
                &reference,
                None,
            );
            let statement = statement.await.unwrap();
            verdicts.push(self.books.check_policy_totals(beneficiary, &statement));
            verdicts.push(self.books.check_policy_limits(beneficiary, &statement));
            statements.push(statement);
        }
        for id in BTreeSet::from_iter(
            self.books.attempts.iter().filter_map(|row| Some(row.job.policy?.key.format_id())),
        ) {
            let (mut source, chain_id) = (self.ledger, self.client.get_chain_id());
            let statement = read_policy_statement::<_, BatchError>(
                &mut source,
                chain_id,
                self.signer.get_account(),
                &id,
                None,
            );
            verdicts
                .push(self.books.check_shared_statement(&statement.await.unwrap(), &statements));
        }
        verdicts.into_iter().for_each(|verdict| self.record_verdict(verdict));
        Ok(())
    }

    async fn audit_batch(&mut self, batch: BatchLabel) -> Verdict {
        if self.books.list_attempts(batch).any(|attempt| attempt.progress == Progress::Unsettled) {
            return Ok(());
        }
        let batch_id = format_batch(batch);
        self.log_command(format_args!("evidence export {batch_id}; evidence verify"), "ok");
        let bundle = export_evidence(self.client, self.signer.get_account(), &batch_id).await;
        let evidence =
            match bundle.and_then(|bytes| verify_evidence(&bytes, self.client.get_genesis())) {
                Ok(evidence) => evidence,
                Err(error) => {
                    let (property, detail) = (Property::Evidence, error.to_string());
                    return Err(Violation { property, rule: "a bundle verifies", detail });
                }
            };
        let payments = self.fetch_payments(batch).await?;
        require!(
            evidence.payments == payments,
            Evidence,
            "evidence has the payment list",
            "{batch_id}"
        );
        self.record_verdict(self.books.check_evidence_totals(batch, &evidence.summary));
        for (message_id, path) in &self.file_paths {
            let transfers = self.books.transfers.iter().filter(|row| row.message_id == *message_id);
            let transfers = Vec::from_iter(transfers);
            let run = &self.books.runs[transfers[0].run];
            if run.batch != batch {
                continue;
            }
            let checks = PaymentChecks { paths: vec![path.clone()], ..Default::default() };
            let result = evidence.reconcile_files(&checks);
            let is_payable = transfers.iter().any(|transfer| transfer.instructed > 0);
            require!(
                result.is_ok() == is_payable,
                Evidence,
                "exactly the files that may be paid verify",
                "a file of {}: {result:?}",
                run.id
            );
        }
        Ok(())
    }
}

/// Any other error is a fault of the test's ledger.
pub fn assert_refusal(error: &(impl Display + HasErrorKind)) {
    let kind = error.get_kind();
    assert!(![ErrorKind::UnknownOutcome, ErrorKind::Unavailable].contains(&kind), "{error}");
}
