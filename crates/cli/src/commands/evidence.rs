//! `gerdt evidence`. Only `export` uses the network or a configuration.

use super::batch::{BatchArgument, add_path_context, print_report};
use super::dataset::scan_directory;
use super::model::load_data_file;
use super::payment::{print_payments, print_statements};
use super::receipt::{describe_model_checks, print_receipt};
use crate::context::{Context, block_on};
use anyhow::{Context as _, Result, ensure};
use gerdt_client::{
    BatchError, SubmissionState,
    files::{AtomicFile, load_genesis, read_file},
};
use gerdt_engine::{Cancellation, Engine, LoadedProgram};
use gerdt_evidence::{
    BatchEvidence, EvidenceError, EvidenceSummary, JobEvidence, ModelSummary, PaymentChecks,
    Reconciliation, RunSummary, export_evidence, export_receipt, is_receipt, read_bundle,
    verify_evidence, verify_receipt,
};
use gerdt_payments::{RunState, UnitConversion};
use gerdt_reference::compute_output;
use gerdt_types::{Genesis, PayoutUnit, data::DataName, hash_program};
use gerdt_vm::MAX_ELF_BYTES;
use serde::Serialize;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a settled batch's jobs, outcomes, disputes, payment runs and programs, with proofs
    Export {
        #[command(flatten)]
        batch: BatchArgument,
        /// Write a receipt for this job_id's payout instead, which holds no row of another job
        #[arg(long, value_name = "JOB_ID")]
        job: Option<String>,
        /// The bundle to write. It appears complete and verified, or not at all
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Check a receipt offline, or that every job of a bundle has one outcome and every payment one final job
    Verify {
        #[command(flatten)]
        bundle: BundleArguments,
        /// A CSV or pain.001 file of `payment export`, which must equal its recorded run; repeatable
        #[arg(long, value_name = "FILE")]
        payments: Vec<PathBuf>,
        /// Require the accounts of --payments to be those in this CSV, .xlsx or Parquet file
        #[arg(long, value_name = "FILE", requires = "payments")]
        bank_details: Option<PathBuf>,
        /// Require the paying account of --payments to be this row of --bank-details
        #[arg(long, value_name = "REFERENCE", requires = "bank_details")]
        debtor: Option<String>,
        /// The --payout-unit with which --payments were exported
        #[arg(long, value_name = "UNIT", requires = "payments", value_parser = super::payment::create_unit_parser())]
        payout_unit: Option<PayoutUnit>,
        /// Require every job to have run this program
        #[arg(long, value_name = "ELF")]
        program: Option<PathBuf>,
        /// With --program, the payout routine of every job [default: none]
        #[arg(long, value_name = "ELF", requires = "program")]
        payout_routine: Option<PathBuf>,
        /// Require every job to have had this data file or directory
        #[arg(long, value_name = "PATH")]
        data: Option<PathBuf>,
    },
    /// Verify a bundle and print its jobs, like `batch report`
    Report(BundleArguments),
    /// Verify a bundle and print its payments, like `payment list`
    Payments(BundleArguments),
    /// Verify a bundle and print what each payer owes, like `payment statement`
    Statement(BundleArguments),
    /// Verify a bundle and print the providers' digests of its dataset, for `sha256sum --check`
    Digests(BundleArguments),
    /// Execute one job from a bundle and compare the outcome with the settled one
    Rerun(RerunArguments),
}

#[derive(clap::Args)]
pub struct BundleArguments {
    /// The evidence bundle
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// The chain's genesis, from a source that you trust
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
}

#[derive(clap::Args)]
pub struct RerunArguments {
    #[command(flatten)]
    bundle: BundleArguments,
    /// The job_id of its row in the jobs file
    job_id: String,
    /// Write the job's result to this file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The files of the job's dataset, at least those that it reads
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The execution engine, such as `interpreter`; the default is the fastest available
    #[arg(long)]
    engine: Option<Engine>,
}

#[derive(Serialize)]
struct SummaryView {
    #[serde(flatten)]
    summary: EvidenceSummary,
    #[serde(flatten)]
    checks: Checks,
}

/// What was compared with the auditor's own files.
#[derive(Default, Serialize)]
struct Checks {
    #[serde(flatten)]
    reconciliation: Reconciliation,
    is_program_checked: bool,
    is_data_checked: bool,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Export { batch, job, output } => {
                block_on(export_bundle(context, &batch.batch_id, job.as_deref(), &output))
            }
            Self::Verify {
                bundle,
                payments,
                bank_details,
                debtor,
                payout_unit,
                program,
                payout_routine,
                data,
            } => {
                let elf = program.map(|path| read_file(&path, MAX_ELF_BYTES)).transpose()?;
                let routine =
                    payout_routine.map(|path| read_file(&path, MAX_ELF_BYTES)).transpose()?;
                let data = data.as_deref().map(compute_data_name).transpose()?;
                let genesis = load_genesis(&bundle.genesis)?;
                let bytes = add_path_context(&bundle.file, || Ok(read_bundle(&bundle.file)?))?;
                if is_receipt(&bytes) {
                    ensure!(
                        payments.is_empty(),
                        "a receipt proves no payment run, so --payments needs the batch's bundle"
                    );
                    let mut receipt =
                        add_path_context(&bundle.file, || Ok(verify_receipt(&bytes, &genesis)?))?;
                    receipt.validate_model(elf.as_deref(), routine.as_deref(), data)?;
                    receipt.prove_declarations(elf.as_deref(), routine.as_deref());
                    return print_receipt(context, receipt, elf.is_some(), data.is_some());
                }
                let evidence =
                    add_path_context(&bundle.file, || Ok(verify_evidence(&bytes, &genesis)?))?;
                warn_of_unproven_holds(evidence.summary.has_unproven_holds);
                let conversion = payout_unit
                    .map(|unit| UnitConversion::new(&genesis, Some(unit)))
                    .transpose()?;
                let files = PaymentChecks {
                    paths: payments,
                    bank_details_path: bank_details,
                    debtor,
                    conversion,
                };
                let checks = Checks {
                    reconciliation: evidence.reconcile_files(&files)?,
                    is_program_checked: elf.is_some(),
                    is_data_checked: data.is_some(),
                };
                evidence.validate_model(
                    elf.as_deref().map(hash_program),
                    routine.as_deref().map(hash_program),
                    data,
                )?;
                print_summary(context, evidence.summary, checks)
            }
            Self::Report(bundle) => print_report(context, &bundle.load_evidence()?.report),
            Self::Payments(bundle) => print_payments(context, &bundle.load_evidence()?.payments),
            Self::Statement(bundle) => print_statements(context, &bundle.load_evidence()?.payments),
            Self::Digests(bundle) => print_digests(context, &bundle.load_evidence()?),
            Self::Rerun(arguments) => arguments.run(context),
        }
    }
}

fn compute_data_name(path: &Path) -> Result<DataName> {
    Ok(match path.is_dir() {
        true => DataName::Dataset(scan_directory(path)?.into_dataset().get_root()),
        false => DataName::File(load_data_file(path)?.get_commitment()),
    })
}

fn print_digests(context: &Context, evidence: &BatchEvidence) -> Result<()> {
    let digests = evidence.list_digests();
    context.print_data(&digests, |stdout| {
        digests.values().flatten().try_for_each(|(path, digest)| {
            // `sha256sum` marks the line of an escaped name with a backslash.
            match path.contains(|character: char| character == '\\' || character.is_control()) {
                true => writeln!(stdout, "\\{digest}  {}", path.escape_debug()),
                false => writeln!(stdout, "{digest}  {path}"),
            }
        })
    })
}

impl BundleArguments {
    fn load_evidence(&self) -> Result<BatchEvidence> {
        let evidence = self.verify_with(verify_evidence)?;
        warn_of_unproven_holds(evidence.summary.has_unproven_holds);
        Ok(evidence)
    }

    pub fn verify_with<T>(
        &self,
        verify_bundle: fn(&[u8], &Genesis) -> Result<T, EvidenceError>,
    ) -> Result<T> {
        let genesis = load_genesis(&self.genesis)?;
        add_path_context(&self.file, || Ok(verify_bundle(&read_bundle(&self.file)?, &genesis)?))
    }
}

pub fn warn_of_unproven_holds(has_unproven_holds: bool) {
    if has_unproven_holds {
        crate::output::print_message(
            "warning: a bundle of release 0.6.0 does not prove the holds and releases of a migrated batch, \
             or which of its unpaid jobs are payable; export it again",
        );
    }
}

impl RerunArguments {
    fn run(self, context: &Context) -> Result<()> {
        let file = self.output.as_deref().map(AtomicFile::create).transpose()?;
        let evidence = self.bundle.load_evidence()?;
        let index = evidence.jobs.iter().position(|job| job.spec.name == self.job_id);
        let index = index.ok_or(BatchError::UnknownJob(self.job_id))?;
        let JobEvidence { id, spec, settlement, .. } = &evidence.jobs[index];
        let settlement = settlement.as_ref().context("the job was aborted")?;

        let program = LoadedProgram::load_for_version(
            &evidence.programs[&spec.program],
            gerdt_vm::MachineVersion::for_batch(evidence.machine_version),
            self.engine.unwrap_or_default(),
        )?;
        let data = spec.data.map(|commitment| evidence.data_files[&commitment].clone());
        let open_dataset = |root| {
            let path = self.data.with_context(|| {
                format!("the job reads dataset {root}; pass its files with --data, which `gerdt dataset get` downloads")
            })?;
            evidence.datasets[&root]
                .open_directory(path)
                .context("the dataset has no valid manifest")
        };
        let dataset = spec.dataset.map(open_dataset).transpose()?.map(Into::into);
        let output = compute_output(
            spec,
            program,
            gerdt_vm::JobFiles { data, dataset },
            &Cancellation::default(),
        )?;
        let (outcome, expected) = (output.trace.terminal_state.get_outcome()?, &settlement.outcome);
        ensure!(outcome == *expected, "the job gives {outcome:?}, but settled as {expected:?}");
        if let Some(file) = file {
            file.commit(|file| file.write_all(&output.result))?;
        }
        let [claims, events] = (evidence.describe_dispute)(*id);
        let mut model = ModelSummary::list_models([spec]).remove(0);
        model.add_declarations(&evidence.programs[&spec.program]);
        let view = serde_json::json!({
            "spec": spec,
            "declarations": model.declarations,
            "settlement": settlement,
            "payment": evidence.payments[index],
            "claims": claims,
            "events": events,
        });
        context.print_data(&view, |stdout| {
            writeln!(stdout, "job {} reproduces its settled outcome", spec.name)?;
            writeln!(stdout, "model   {model}")?;
            writeln!(stdout, "run     {} after {} steps", outcome.status, outcome.step_count)?;
            writeln!(stdout, "payout  {} {}", settlement.payout, evidence.summary.currency)?;
            writeln!(stdout, "result  {} bytes, root {}", outcome.result_bytes, outcome.result_root)
        })
    }
}

async fn export_bundle(
    context: &Context,
    batch_id: &str,
    job_id: Option<&str>,
    output: &Path,
) -> Result<()> {
    let file = AtomicFile::create(output)?;
    let config = context.load_client_config()?;
    let (client, owner) = (config.create_client()?, config.resolve_batch_owner()?);
    if let Some(job_id) = job_id {
        let bytes = export_receipt(&client, owner, batch_id, job_id).await?;
        let receipt = verify_receipt(&bytes, client.get_genesis())?;
        file.commit(|file| file.write_all(&bytes))?;
        return print_receipt(context, receipt, false, false);
    }
    let bytes = export_evidence(&client, owner, batch_id).await?;
    let evidence = verify_evidence(&bytes, client.get_genesis())?;
    file.commit(|file| file.write_all(&bytes))?;
    print_summary(context, evidence.summary, Checks::default())
}

fn print_summary(context: &Context, summary: EvidenceSummary, checks: Checks) -> Result<()> {
    let view = SummaryView { summary, checks };
    context.print_data(&view, |stdout| view.write_text(stdout))
}

impl SummaryView {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let (summary, currency) = (&self.summary, &self.summary.currency);
        writeln!(
            output,
            "valid evidence of batch {} at height {}",
            summary.batch_id, summary.height
        )?;
        writeln!(output, "chain      {}", summary.chain_id)?;
        writeln!(output, "owner      {}", summary.owner)?;
        let Checks { reconciliation, is_program_checked, is_data_checked } = &self.checks;
        let model_note = describe_model_checks(*is_program_checked, *is_data_checked);
        for model in &summary.models {
            writeln!(output, "model      {model}{model_note}")?;
        }
        for dataset in &summary.datasets {
            writeln!(output, "dataset    {dataset}")?;
        }
        writeln!(
            output,
            "jobs       {} settled: {} failed, {} unverified, {} with proven fraud",
            summary.job_count, summary.failed_count, summary.unverified_count, summary.fraud_count
        )?;
        if summary.aborted_count > 0 {
            writeln!(output, "aborted    {} of those jobs", summary.aborted_count)?;
        }
        if summary.submission_state == SubmissionState::Cancelled {
            writeln!(output, "cancelled  the batch lacks jobs of its file")?;
        }
        writeln!(output, "pruned     {} claim(s)", summary.pruned_claim_count)?;
        writeln!(output, "payouts    {} {currency}", summary.total_payout)?;
        for run in &summary.runs {
            let RunSummary { run_id, payment_count, total, files, .. } = run;
            let describe_match =
                |is_reconciled| if is_reconciled { "; its file matches" } else { "" };
            let note = match run.state {
                RunState::NeedsApproval => "; not approved",
                RunState::Cancelled => "; cancelled",
                _ => describe_match(reconciliation.reconciled_run_ids.contains(run_id)),
            };
            writeln!(
                output,
                "run        {run_id}: {payment_count} payment(s), {total} {currency}{note}"
            )?;
            for file in files.iter().filter(|file| files.len() > 1 || file.payer.is_some()) {
                let note = describe_match(
                    reconciliation.reconciled_message_ids.contains(&file.message_id),
                );
                writeln!(output, "  file     {file}{note}")?;
            }
            run.approvers.iter().try_for_each(|key| writeln!(output, "  approved by {key}"))?;
            run.cancellers.iter().try_for_each(|key| writeln!(output, "  cancelled by {key}"))?;
        }
        writeln!(output, "in no run  {} {currency}", summary.unexported_payout)
    }
}
