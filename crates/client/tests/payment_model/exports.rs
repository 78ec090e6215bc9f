//! The owner's exports and votes, and how it follows their messages.

use crate::{
    books::*,
    owner::{Owner, assert_refusal},
    properties::{Verdict, Violation},
    require,
    scenario::*,
};
use gerdt_settlement::{
    ExportError, ExportRequest, ExportSummary, VoteRequest, export_payments, vote_on_run,
};
use gerdt_types::{Amount, RunVerdict};
use std::{collections::BTreeSet, fs, path::Path};

/// More than the questions that the batches of a scenario can raise.
const MAX_ANSWER_COUNT: usize = 10;

/// What a message can advise. The owner knows it only from the message's text.
#[derive(Clone, Copy, PartialEq)]
enum Answer {
    Release(Release),
    HoldAmbiguous,
    Corrects,
    DistinctFrom,
    RetryOf,
    NameEvent,
    NameOtherEvent,
}

const ANSWER_PHRASES: [(&str, Answer); 9] = [
    ("release --all-ambiguous", Answer::Release(Release::AllAmbiguous)),
    ("--all-finished", Answer::Release(Release::AllFinished)),
    ("--all-unverified", Answer::Release(Release::AllUnverified)),
    ("with --corrects", Answer::Corrects),
    ("--distinct-from", Answer::DistinctFrom),
    ("--event NAME", Answer::NameEvent),
    ("its own --event", Answer::NameOtherEvent),
    ("declare it --retry-of", Answer::RetryOf),
    ("hold --all-ambiguous", Answer::HoldAmbiguous),
];

/// Returns the batches that `message` names, in order.
fn list_named_batches(message: &str) -> Vec<BatchLabel> {
    let labels = message.split("\"batch-").skip(1);
    labels.filter_map(|text| text.split('"').next()?.parse().ok()).collect()
}

/// Returns the job id, beneficiary, amount and payment id of each row.
fn read_rows(path: &Path) -> Vec<(String, String, u64, String)> {
    let text = fs::read_to_string(path).unwrap();
    let rows = text.lines().skip(1).map(|line| {
        let cells = Vec::from_iter(line.split(','));
        (cells[0].into(), cells[1].into(), cells[2].parse::<Amount>().unwrap().0, cells[5].into())
    });
    rows.collect()
}

impl Owner<'_> {
    /// Each call writes into a new directory.
    fn create_export(&self, batch: BatchLabel, run_id: &str) -> ExportRequest {
        let directory = tempfile::tempdir_in(self.get_path("")).unwrap().keep();
        ExportRequest::new(&format_batch(batch), run_id, directory.join("payments.csv"))
    }

    async fn export_run(&self, request: &ExportRequest) -> Result<ExportSummary, ExportError> {
        export_payments(self.client, &self.config, request).await.inspect_err(assert_refusal)
    }

    fn read_transfers(
        &self,
        batch: BatchLabel,
        run: usize,
        summary: &ExportSummary,
    ) -> Vec<Transfer> {
        let mut transfers = Vec::new();
        for file in &summary.files {
            for (job_id, beneficiary, amount, payment_id) in read_rows(&file.path) {
                let attempt = self.books.list_attempts(batch).find(|attempt| {
                    attempt.job.format_id() == job_id
                        && attempt.job.format_beneficiary() == beneficiary
                });
                transfers.push(Transfer {
                    attempt: attempt.expect("each row must have a job's id and beneficiary").index,
                    run,
                    payment_id,
                    message_id: file.totals.message_id.clone(),
                    payer: file.totals.payer.clone(),
                    amount,
                    instructed: amount,
                    bank_state: BankState::Unanswered,
                    last_day: 1,
                    policy: None,
                });
            }
        }
        transfers
    }

    fn save_file_paths(&mut self, summary: &ExportSummary) {
        let files = summary.files.iter().filter(|file| file.totals.payment_count > 0);
        self.file_paths
            .extend(files.map(|file| (file.totals.message_id.clone(), file.path.clone())));
    }

    pub async fn export_batch(
        &mut self,
        batch: BatchLabel,
        advice: Option<u8>,
        approves: bool,
    ) -> Verdict {
        let mut used_answers = Vec::new();
        for _ in 0..MAX_ANSWER_COUNT {
            let (message, is_refusal) = match self.record_run(batch, approves).await? {
                Ok(None) => return Ok(()),
                Ok(Some(omissions)) => (omissions, false),
                Err(message) => (message, true),
            };
            let Some(choice) = advice else { return Ok(()) };
            let answers = ANSWER_PHRASES.iter().filter(|row| message.contains(row.0));
            let answers = Vec::from_iter(answers.map(|row| row.1));
            require!(
                !is_refusal || !answers.is_empty(),
                Advice,
                "a refusal has advice",
                "{message}"
            );
            // Two thirds of the choices take the first answer, which pays.
            let index = usize::from(choice).saturating_sub(7).min(answers.len().saturating_sub(1));
            let Some(&answer) = answers.get(index) else { return Ok(()) };
            if used_answers.contains(&(answer, message.clone())) {
                // The jobs of an abort can be held for another cause too, or have no outcome.
                let is_abort = answer == Answer::Release(Release::AllFinished);
                require!(is_abort, Advice, "an advised answer settles its question", "{message}");
                return Ok(());
            }
            used_answers.push((answer, message.clone()));
            self.give_answer(batch, answer, &message).await?;
        }
        require!(false, Advice, "the questions end", "{}", format_batch(batch));
        Ok(())
    }

    async fn give_answer(&mut self, batch: BatchLabel, answer: Answer, message: &str) -> Verdict {
        let others = list_named_batches(message);
        let other = others.first().copied().unwrap_or(batch);
        let get_root = |label| self.books.list_lineage(label).last().unwrap();
        let ids = |label| {
            BTreeSet::from_iter(self.books.list_attempts(label).map(|row| row.job.format_id()))
        };
        let (label, declaration, distinct_batches) = match answer {
            Answer::Release(release) => {
                let has_succeeded = self.release_jobs(batch, release).await?;
                require!(has_succeeded, Advice, "an advised release succeeds", "{message}");
                return Ok(());
            }
            Answer::HoldAmbiguous => {
                let has_succeeded = self.hold_ambiguous_jobs(batch).await?;
                require!(has_succeeded, Advice, "an advised hold succeeds", "{message}");
                return Ok(());
            }
            Answer::Corrects => {
                (batch.max(other), Declaration::Corrects(batch.min(other)), Vec::new())
            }
            // It is true only of a batch that has no other jobs and no original.
            Answer::RetryOf if ids(batch).is_subset(&ids(other)) && get_root(batch) == batch => {
                (batch, Declaration::RetryOf(other), Vec::new())
            }
            Answer::RetryOf | Answer::DistinctFrom => {
                match self.books.batches[&batch].declaration {
                    Declaration::Unnamed => (batch, Declaration::Event(batch), others),
                    declaration => (batch, declaration, others),
                }
            }
            Answer::NameEvent => (get_root(batch), Declaration::Event(get_root(batch)), Vec::new()),
            Answer::NameOtherEvent => {
                (get_root(other), Declaration::Event(get_root(other)), Vec::new())
            }
        };
        let mut result =
            self.declare_event(label, declaration, distinct_batches.into_iter().collect()).await;
        if let Err(refusal) = &result
            && refusal.contains("--distinct-from")
        {
            result = self
                .declare_event(
                    label,
                    declaration,
                    list_named_batches(refusal).into_iter().collect(),
                )
                .await;
        }
        require!(
            result.is_ok(),
            Advice,
            "an advised declaration succeeds",
            "{}",
            result.unwrap_err()
        );
        Ok(())
    }

    /// Exports a new run. Returns what the message of status 3 says, or that of a refusal.
    async fn record_run(
        &mut self,
        batch: BatchLabel,
        approves: bool,
    ) -> Result<Result<Option<String>, String>, Violation> {
        let (run, id) = (self.books.runs.len(), format!("run-{}", self.books.runs.len()));
        let command = format!("payment export {} --run-id {id}", format_batch(batch));
        let (summary, state) = match self.export_run(&self.create_export(batch, &id)).await {
            Ok(summary) => (summary, RunState::Written),
            Err(ExportError::NeedsApproval { .. }) => {
                let preview = ExportRequest { is_dry_run: true, ..self.create_export(batch, &id) };
                (self.export_run(&preview).await.unwrap(), RunState::Unapproved)
            }
            Err(error) => {
                self.log_command(command, &error);
                return self.books.check_refused_export(batch).map(|()| Err(error.to_string()));
            }
        };
        let (transfers, omissions) =
            (self.read_transfers(batch, run, &summary), summary.describe_omissions());
        let status = match (state, &omissions) {
            (RunState::Unapproved, _) => "status 7".into(),
            (_, Some(omissions)) => format!("status 3 ({omissions})"),
            _ => "status 0".into(),
        };
        let payments = String::from_iter(transfers.iter().map(|transfer| {
            let job = &self.books.attempts[transfer.attempt].job;
            format!(", pays {} {}", job.format_id(), Amount(transfer.amount))
        }));
        self.log_command(command, format_args!("{status}{payments}"));
        require!(
            state == RunState::Unapproved || !self.needs_approval || transfers.is_empty(),
            Files,
            "no file precedes its approval",
            "{id}"
        );
        self.books.check_new_run(&transfers)?;
        self.books.record_run(Run { batch, id, state, time: self.books.time }, transfers);
        self.books.check_limits(run, |_| true)?;
        let is_complete = state == RunState::Written && summary.is_complete;
        self.record_verdict(self.books.check_remainder(batch, is_complete));
        match state {
            RunState::Written => self.save_file_paths(&summary),
            _ if approves => self.approve_run(run).await?,
            _ => {}
        }
        Ok(Ok(omissions))
    }

    async fn submit_vote(&self, run: usize, verdict: RunVerdict) -> Result<(), ExportError> {
        let Run { batch, id, .. } = &self.books.runs[run];
        let request = VoteRequest {
            batch_id: format_batch(*batch),
            run_id: id.clone(),
            verdict,
            bank_details_path: None,
            debtor: None,
            expected_total: None,
            is_dry_run: false,
        };
        vote_on_run(self.client, &self.config, &request).await.inspect_err(assert_refusal).map(drop)
    }

    /// Writes the files if the approver agrees, and otherwise cancels the run as advised.
    pub async fn approve_run(&mut self, run: usize) -> Verdict {
        let Run { batch, time, .. } = self.books.runs[run];
        let id = self.books.runs[run].id.clone();
        let command = format!("payment approve {} --run-id {id}", format_batch(batch));
        if let Err(error) = self.submit_vote(run, RunVerdict::Approve).await {
            self.log_command(command, &error);
            let has_later_payment = self.books.transfers.iter().any(|transfer| transfer.run > run);
            require!(
                self.change_time > time || has_later_payment,
                Liveness,
                "a current run is approved",
                "{id}"
            );
            require!(
                error.to_string().contains("cancel"),
                Advice,
                "a refused approval has advice",
                "{error}"
            );
            return self.cancel_run(run).await;
        }
        let result = self.export_run(&self.create_export(batch, &id)).await;
        self.log_command(
            format_args!("{command}; payment export"),
            result.as_ref().map_or_else(ToString::to_string, |_| "ok".into()),
        );
        require!(result.is_ok(), Liveness, "an approved run is written", "{id}");
        let summary = result.unwrap();
        self.books.runs[run].state = RunState::Written;
        self.save_file_paths(&summary);
        let get_row = |transfer: &Transfer| (transfer.payment_id.clone(), transfer.amount);
        let expected = self.books.transfers.iter().filter(|transfer| transfer.run == run);
        require!(
            self.read_transfers(batch, run, &summary).iter().map(get_row).eq(expected.map(get_row)),
            Files,
            "an approved run has the payments of its preview",
            "{id}"
        );
        self.books.check_approved_run(run)?;
        if self.change_time < time {
            self.record_verdict(self.books.check_remainder(batch, summary.is_complete));
        }
        Ok(())
    }

    /// The owner cancels only a run of which the bank has no file.
    pub async fn cancel_run(&mut self, run: usize) -> Verdict {
        let mut transfers = self.books.transfers.iter().filter(|transfer| transfer.run == run);
        if transfers.any(|transfer| transfer.bank_state != BankState::Unanswered) {
            return Ok(());
        }
        let (result, Run { batch, id, .. }) =
            (self.submit_vote(run, RunVerdict::Cancel).await, &self.books.runs[run]);
        self.log_change(format!("payment cancel {} --run-id {id}", format_batch(*batch)), &result);
        require!(result.is_ok(), Liveness, "an unsent run can be cancelled", "run-{run}");
        self.books.record_cancellation(run);
        Ok(())
    }

    /// A repeat writes each file again, except one of which nothing may be paid.
    pub async fn repeat_export(&mut self, run: usize) -> Verdict {
        let Run { batch, id, .. } = &self.books.runs[run];
        let request = self.create_export(*batch, id);
        let result = self.export_run(&request).await;
        self.log_command(
            format_args!("payment export {} --run-id {}", request.batch_id, request.run_id),
            result.map_or_else(|error| error.to_string(), |_| "ok".into()),
        );
        let paths = fs::read_dir(request.output_path.parent().unwrap()).unwrap();
        let texts = Vec::from_iter(paths.map(|entry| fs::read(entry.unwrap().path()).unwrap()));
        for (message_id, path) in &self.file_paths {
            let transfers = self.books.transfers.iter().filter(|row| row.message_id == *message_id);
            let transfers = Vec::from_iter(transfers.filter(|row| row.run == run));
            require!(
                texts.contains(&fs::read(path).unwrap())
                    == transfers.iter().any(|row| row.instructed > 0),
                Files,
                "a repeat writes exactly the files that may be paid",
                "{}",
                request.run_id
            );
        }
        Ok(())
    }
}
