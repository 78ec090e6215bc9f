//! The owner's exports and votes.

use crate::{
    books::*,
    owner::{Owner, assert_refusal},
    properties::{Verdict, Violation},
    require,
    scenario::*,
};
use gerdt_settlement::{
    ExportError, ExportRequest, ExportSummary, SettleError, SettleRequest, Submission, VoteRequest,
    export_payments, settle_batch, vote_on_run,
};
use gerdt_types::{Amount, RunVerdict};
use std::{fs, path::Path};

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
                    rebooking_run: None,
                    is_beside_other: false,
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

    /// Returns no summary if the command has found nothing payable, and a reason why something may be owed.
    async fn settle_batch(
        &self,
        batch: BatchLabel,
        export: ExportRequest,
    ) -> Result<Result<ExportSummary, String>, SettleError> {
        let submission = Submission {
            signer: self.signer.clone(),
            request: self.requests[&batch].clone(),
            data: None,
            dataset: None,
            has_stated_rate: false,
            allows_late_close: true,
        };
        let request =
            SettleRequest { export, cutoff: "2020-01-01T00:00Z".parse().ok(), evidence_path: None };
        match settle_batch(self.client, &submission, &request, |_| {})
            .await
            .inspect_err(assert_refusal)
        {
            Ok(summary) => Ok(Ok(summary.export)),
            Err(
                error @ (SettleError::NotReady(_)
                | SettleError::NeedsDecision(_)
                | SettleError::NeedsApproval(_)),
            ) => Ok(Err(error.to_string())),
            Err(error) => Err(error),
        }
    }

    /// Exports a new run. Returns what the message of status 3 says, or that of a refusal.
    pub async fn record_run(
        &mut self,
        batch: BatchLabel,
        options: ExportOptions,
    ) -> Result<Result<Option<String>, String>, Violation> {
        let (run, id) = (self.books.runs.len(), format!("run-{}", self.books.runs.len()));
        let name = if options.is_settle { "settle" } else { "payment export" };
        let command = format!("{name} {} --run-id {id}", format_batch(batch));
        let (listed, request) = (self.fetch_payments(batch).await?, self.create_export(batch, &id));
        let result = match options.is_settle {
            true => self.settle_batch(batch, request).await,
            false => self.export_run(&request).await.map(Ok).map_err(SettleError::Export),
        };
        let (summary, state) = match result {
            Ok(Ok(summary)) => (summary, RunState::Written),
            Ok(Err(omissions)) => {
                self.log_command(command, &omissions);
                // It may have recorded a run without payments.
                let run = Run { batch, id, state: RunState::Cancelled, time: self.books.time };
                self.books.record_run(run, Vec::new());
                self.record_verdict(self.books.check_remainder(batch, false));
                return Ok(Ok(Some(omissions)));
            }
            Err(SettleError::Export(ExportError::NeedsApproval { .. })) => {
                let preview = ExportRequest { is_dry_run: true, ..self.create_export(batch, &id) };
                (self.export_run(&preview).await.unwrap(), RunState::Unapproved)
            }
            Err(error) => {
                self.log_command(command, &error);
                if let SettleError::Submission(_) = error {
                    let is_redeclared = self.books.batches[&batch].is_redeclared;
                    require!(
                        is_redeclared,
                        Advice,
                        "the same settle can be repeated after an answer",
                        "{error}"
                    );
                    return Ok(Ok(None));
                }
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
        self.record_verdict(self.books.check_listed_due(batch, &listed, &transfers));
        self.books.record_run(Run { batch, id, state, time: self.books.time }, transfers);
        self.books.check_limits(run, |_| true)?;
        self.record_verdict(self.books.check_raised_limits(batch, summary.raised_limit_count));
        self.record_verdict(self.books.check_shared_limits(run));
        self.record_verdict(self.books.check_empty_limits(run));
        let is_complete = state == RunState::Written && summary.is_complete;
        self.record_verdict(self.books.check_remainder(batch, is_complete));
        match state {
            RunState::Written => self.save_file_paths(&summary),
            _ if options.approves => self.approve_run(run).await?,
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
