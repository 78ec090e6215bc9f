//! The methods behind `gerdt.Client`, which documents them.

use crate::error::{Error, InvalidInputError, WaitTimeoutError};
use crate::runtime::{Runtime, load_amount_format, run_computation};
use gerdt_client::{BatchRequest, Client, ClientConfig, ClientError, EventDeclaration, Signer};
use gerdt_dataset::{Directory, DirectoryError, validate_digest};
use gerdt_jobs_file::{
    ColumnDeclarations, ColumnMapping, ControlTotals, JobList, JobsFileOptions, ProgramOptions,
    TableError, read_jobs_with_options,
};
use gerdt_payments::PayerStatement;
use gerdt_sample::{build_migrated_model, build_model, choose_rates, validate_sample};
use gerdt_settlement::{
    SettleEvent, SettleRequest, Submission, create_waiting_client, export_payments,
    fetch_file_options, reconcile_payments, settle_batch, vote_on_run,
};
use gerdt_types::{AmountFormat, BatchNumber, Genesis};
use gerdt_vm::{DATA_PATH, Declarations, JobFiles, SharedData};
use pyo3::prelude::*;
use std::{path::PathBuf, sync::Arc, time::Duration};
use tokio::time::timeout;

/// The line of the first job in a table that the Python layer generated.
const FIRST_JOB_LINE: u64 = 2;

#[pyclass(frozen, module = "gerdt._native")]
pub struct NativeClient {
    context: Arc<Context>,
    runtime: Runtime,
}

struct Context {
    config: ClientConfig,
    client: Client,
}

impl Context {
    fn load(config_path: PathBuf) -> Result<(Self, AmountFormat), ClientError> {
        let config = ClientConfig::load(&config_path)?;
        let format = load_amount_format(&config.genesis)?;
        Ok((Self { client: format.run_scoped(|| config.create_client())?, config }, format))
    }

    async fn find_batch(&self, batch_id: &str) -> Result<BatchNumber, Error> {
        Ok(self.client.find_batch(self.config.resolve_batch_owner()?, batch_id).await?)
    }

    async fn prepare_submission(
        &self,
        client: &Client,
        name: String,
        table: JobTable,
    ) -> Result<Submission, Error> {
        let (genesis, config) = (client.get_genesis().clone(), self.config.clone());
        let JobTable { rate, no_verifier, allow_late_close: allows_late_close, .. } = table;
        let event = EventDeclaration::from_options(
            table.event.clone(),
            table.retry_of.clone(),
            table.corrects.clone(),
        );
        let signer = run_computation(move || Ok(config.load_signer()?)).await?;
        let options =
            fetch_file_options(client, signer.get_account(), &name, event.as_ref()).await?;
        let load_inputs = move || {
            let jobs = table.parse_jobs(&genesis, options);
            jobs.map_err(Error::new::<InvalidInputError>)
        };
        let (list, files) = run_computation(load_inputs).await?;
        let verifiers =
            if no_verifier { Vec::new() } else { self.config.resolve_verifiers(&signer) };
        let parameters = client.fetch_parameters().await?;
        let create_request = move || {
            let rates = choose_rates(&list, &files, &parameters, rate);
            let rates = rates.map_err(Error::new::<InvalidInputError>)?;
            let JobList { jobs, programs } = list;
            let request = BatchRequest { name, jobs, programs, verifiers, rates, event };
            Ok(Submission {
                signer,
                request,
                data: files.data,
                dataset: files.dataset,
                has_stated_rate: rate.is_some(),
                allows_late_close,
            })
        };
        run_computation(create_request).await
    }

    async fn prepare_write(&self, batch_id: &str) -> Result<(Signer, BatchNumber), Error> {
        Ok((self.config.load_signer()?, self.find_batch(batch_id).await?))
    }
}

/// The fields of `gerdt._jobs.JobTable`.
#[derive(FromPyObject)]
struct JobTable {
    content: Vec<u8>,
    file_name: Option<String>,
    program: Option<Vec<u8>>,
    data: Option<Vec<u8>>,
    data_directory: Option<PathBuf>,
    no_data: bool,
    no_verifier: bool,
    allow_failures: bool,
    allow_late_close: bool,
    allow_zeroed_ids: bool,
    allow_unusual_ids: bool,
    allow_shared_policies: bool,
    column_mappings: Vec<(String, String)>,
    ignore_columns: Vec<String>,
    step_limit: Option<u64>,
    priority: u8,
    expect_job_count: Option<u64>,
    expect_total_text: Option<String>,
    no_control_totals: bool,
    rate: Option<u64>,
    event: Option<String>,
    retry_of: Option<String>,
    corrects: Option<String>,
    data_sha256: Option<String>,
    no_data_digest: bool,
    default_payout_text: Option<String>,
    handles_nans: bool,
    optional_paths: Vec<String>,
    read_to_end: Vec<String>,
    output_files: Vec<String>,
    environment_items: Vec<(String, String)>,
    payout_routine: Option<Vec<u8>>,
}

impl JobTable {
    fn create_declarations(&self) -> Result<Declarations, String> {
        let payout =
            self.default_payout_text.as_deref().map(gerdt_jobs_file::parse_amount).transpose();
        let payout = payout.map_err(|error| format!("default_payout: {error}"))?;
        let optional_paths = self.optional_paths.iter().cloned();
        Ok(Declarations {
            default_payout: payout.map(|amount| amount.0),
            handles_nans: self.handles_nans,
            optional_paths: optional_paths.chain(self.no_data.then(|| DATA_PATH.into())).collect(),
            read_to_end_paths: self.read_to_end.iter().cloned().collect(),
            output_paths: self.output_files.iter().cloned().collect(),
            environment: self.environment_items.iter().cloned().collect(),
            payout_routine: self.payout_routine.clone(),
        })
    }

    fn parse_jobs(
        self,
        genesis: &Genesis,
        options: JobsFileOptions,
    ) -> Result<(JobList, JobFiles), String> {
        let declarations = self.create_declarations()?;
        let digest = self.data_sha256.as_deref().map(str::parse).transpose();
        let digest = digest.map_err(|error| format!("data_sha256: {error}"))?;
        let data = self.data.map(SharedData::new).transpose();
        let data = data.map_err(|error| format!("data: {error}"))?.map(Arc::new);
        if let Some(data) = &data {
            validate_digest(data, digest, self.no_data_digest, Some(genesis))
                .map_err(|error| format!("data: {error}"))?;
        }
        let dataset = self.data_directory.map(|path| {
            let directory = Directory::scan(&path)?;
            directory.validate_publication(self.no_data_digest, Some(genesis))?;
            Ok(directory.into_dataset().into())
        });
        let dataset = dataset
            .transpose()
            .map_err(|error: DirectoryError| format!("data_directory: {error}"))?;
        let files = JobFiles { data, dataset };
        let model = self.program.map(|elf| match options.is_migrated_batch {
            true => Ok(build_migrated_model(&elf, declarations)),
            false => build_model(&elf, declarations, files.data.as_deref()),
        });
        let model = model.transpose().map_err(|error| format!("program: {error}"))?;
        let program =
            model.map(|model| ProgramOptions::new(model, files.get_data_commitment())).transpose();
        let program = program.map_err(|error| format!("program: {error}"))?;
        let program = program.map(|program| program.with_dataset(files.get_dataset_root()));
        let has_program = program.is_some();
        let total_limit =
            self.expect_total_text.as_deref().map(gerdt_jobs_file::parse_amount).transpose();
        let total_limit = total_limit.map_err(|error| format!("expect_total_limit: {error}"))?;
        let mappings =
            self.column_mappings.into_iter().map(|(name, heading)| ColumnMapping { name, heading });
        let options = JobsFileOptions {
            allows_unusual_ids: self.allow_unusual_ids,
            allows_shared_policies: self.allow_shared_policies,
            allows_zeroed_ids: self.allow_zeroed_ids,
            step_limit: self.step_limit,
            priority: self.priority,
            declarations: ColumnDeclarations {
                mappings: mappings.collect(),
                ignored_headings: self.ignore_columns,
            },
            control_totals: ControlTotals {
                job_count: self.expect_job_count,
                total_limit,
                // Objects have passed through no file that could be damaged.
                is_waived: self.no_control_totals || self.file_name.is_none(),
            },
            ..options
        };
        let list = read_jobs_with_options(&self.content[..], program, &options);
        let list = list.map_err(|error| match (self.file_name, error) {
            (Some(file_name), error) => format!("{file_name}: {error}"),
            (None, TableError::Cell { line, name, reason, .. }) => {
                format!("jobs[{}].{name}: {reason}", line - FIRST_JOB_LINE)
            }
            (None, error) => format!("jobs: {error}"),
        })?;
        let is_fixed = options.is_migrated_batch || options.is_recorded(&list);
        if has_program && !is_fixed && !list.jobs.is_empty() {
            validate_sample(&list, &files, self.allow_failures)
                .map_err(|error| error.to_string())?;
        }
        Ok((list, files))
    }
}

pub fn encode_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("the client's records are valid JSON")
}

fn decode_argument<T: serde::de::DeserializeOwned>(json: &str) -> Result<T, Error> {
    // Through a `Value`, the message names no position in text that the caller never saw.
    let value = serde_json::from_str(json).and_then(serde_json::from_value);
    value.map_err(Error::new::<InvalidInputError>)
}

#[pymethods]
impl NativeClient {
    #[new]
    fn new(py: Python<'_>, config_path: PathBuf) -> PyResult<Self> {
        let (context, format) = py.detach(|| Context::load(config_path)).map_err(Error::from)?;
        Ok(Self { context: context.into(), runtime: Runtime::new(format)? })
    }

    fn fetch_status(&self, py: Python<'_>) -> PyResult<String> {
        let client = self.context.client.clone();
        self.runtime.run_future(py, async move { Ok(encode_json(&client.fetch_status().await?)) })
    }

    fn get_height(&self) -> u64 {
        self.context.client.get_height()
    }

    fn plan_batch(&self, py: Python<'_>, batch_id: String, table: JobTable) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let submission = context.prepare_submission(&context.client, batch_id, table).await?;
            Ok(encode_json(&submission.plan_jobs(&context.client).await?))
        })
    }

    fn submit_batch(&self, py: Python<'_>, batch_id: String, table: JobTable) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let submission = context.prepare_submission(&context.client, batch_id, table).await?;
            Ok(encode_json(&submission.submit_jobs(&context.client, |_| {}).await?))
        })
    }

    fn wait_for_batch(
        &self,
        py: Python<'_>,
        batch_id: String,
        timeout_s: f64,
        include_results: bool,
    ) -> PyResult<String> {
        let context = self.context.clone();
        let duration = Duration::try_from_secs_f64(timeout_s).unwrap_or(Duration::MAX);
        self.runtime.run_future(py, async move {
            let Context { config, client } = &*context;
            let (owner, mut cause) = (config.resolve_batch_owner()?, "no validator replied".into());
            let wait = async {
                let settlement = client.wait_for_named_batch(owner, &batch_id, |update| {
                    cause = update.map_or_else(ToString::to_string, |batch| {
                        let (settled_count, job_count) = (batch.settled_count, batch.spec.job_count);
                        let added_count = batch.added_count;
                        format!("of {job_count} jobs, {added_count} are saved and {settled_count} settled")
                    });
                });
                let batch = settlement.await?;
                if include_results {
                    cause = "all jobs are settled, but result uploads are pending".into();
                    client.wait_for_storage(owner, &batch_id, |_| {}).await?;
                }
                let counts = client.wait_for_outcome_counts(owner, &batch_id).await?;
                Ok(encode_json(&(batch, counts, client.get_height())))
            };
            timeout(duration, wait).await.map_err(|_| {
                Error::new::<WaitTimeoutError>(format!("timeout after {timeout_s} s: {cause}"))
            })?
        })
    }

    fn fetch_report(&self, py: Python<'_>, batch_id: String) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let number = context.find_batch(&batch_id).await?;
            let report = context.client.fetch_report(number).await?;
            Ok(encode_json(&(report.height, report.value)))
        })
    }

    fn list_batches(&self, py: Python<'_>) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let rows = context.client.list_batches(context.config.resolve_batch_owner()?).await?;
            Ok(encode_json(&(rows.height, rows.value)))
        })
    }

    fn abort_batch(&self, py: Python<'_>, batch_id: String) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let (signer, number) = context.prepare_write(&batch_id).await?;
            Ok(encode_json(&context.client.abort_batch(&signer, number).await?))
        })
    }

    fn cancel_batch(&self, py: Python<'_>, batch_id: String) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let (signer, number) = context.prepare_write(&batch_id).await?;
            Ok(encode_json(&context.client.cancel_batch(&signer, number).await?))
        })
    }

    fn fetch_payments(&self, py: Python<'_>, batch_id: String) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let number = context.find_batch(&batch_id).await?;
            let height = context.client.get_height();
            Ok(encode_json(&(height, context.client.fetch_payments(number).await?)))
        })
    }

    fn fetch_overpayments(&self, py: Python<'_>, batch_id: String) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let number = context.find_batch(&batch_id).await?;
            let height = context.client.get_height();
            Ok(encode_json(&(height, context.client.fetch_overpayments(number).await?)))
        })
    }

    fn export_payments(&self, py: Python<'_>, request_json: &str) -> PyResult<String> {
        let (context, request) = (self.context.clone(), decode_argument(request_json)?);
        self.runtime.run_future(py, async move {
            Ok(encode_json(&export_payments(&context.client, &context.config, &request).await?))
        })
    }

    fn settle_batch(
        &self,
        py: Python<'_>,
        table: JobTable,
        request_json: &str,
    ) -> PyResult<String> {
        let (context, request) =
            (self.context.clone(), decode_argument::<SettleRequest>(request_json)?);
        let (sender, warnings) = std::sync::mpsc::channel();
        let send_warning = move |event: SettleEvent| {
            if let SettleEvent::MissingAccounts(missing) = event {
                let _ = sender.send(missing.to_string());
            }
        };
        let future = async move {
            let client = create_waiting_client(&context.client, request.cutoff, |_| {});
            let submission =
                context.prepare_submission(&client, request.export.batch_id.clone(), table).await?;
            Ok(encode_json(
                &settle_batch(&context.client, &submission, &request, send_warning).await?,
            ))
        };
        self.runtime.run_with_warnings(py, future, &warnings)
    }

    fn vote_on_run(&self, py: Python<'_>, request_json: &str) -> PyResult<String> {
        let (context, request) = (self.context.clone(), decode_argument(request_json)?);
        self.runtime.run_future(py, async move {
            Ok(encode_json(&vote_on_run(&context.client, &context.config, &request).await?))
        })
    }

    fn reconcile_payments(&self, py: Python<'_>, request_json: &str) -> PyResult<String> {
        let (context, request) = (self.context.clone(), decode_argument(request_json)?);
        self.runtime.run_future(py, async move {
            Ok(encode_json(&reconcile_payments(&context.client, &context.config, &request).await?))
        })
    }

    fn fetch_policy(
        &self,
        py: Python<'_>,
        reference: String,
        from_batch: Option<String>,
    ) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let (client, owner) = (&context.client, context.config.resolve_batch_owner()?);
            Ok(encode_json(
                &client.fetch_policy_statement(owner, &reference, from_batch.as_deref()).await?,
            ))
        })
    }

    fn export_policy_evidence(
        &self,
        py: Python<'_>,
        reference: String,
        from_batch: Option<String>,
    ) -> PyResult<Vec<u8>> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let (client, owner) = (&context.client, context.config.resolve_batch_owner()?);
            Ok(gerdt_evidence::export_policy_evidence(
                client,
                owner,
                &reference,
                from_batch.as_deref(),
            )
            .await?)
        })
    }

    fn fetch_statements(&self, py: Python<'_>, batch_id: String) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let number = context.find_batch(&batch_id).await?;
            let height = context.client.get_height();
            let payments = context.client.fetch_payments(number).await?;
            Ok(encode_json(&(height, PayerStatement::list_statements(&payments))))
        })
    }

    fn decide_payments(
        &self,
        py: Python<'_>,
        batch_id: String,
        selection_json: &str,
        decision_json: &str,
    ) -> PyResult<String> {
        let (context, decision) = (self.context.clone(), decode_argument(decision_json)?);
        let selection = decode_argument(selection_json)?;
        self.runtime.run_future(py, async move {
            let (signer, number) = context.prepare_write(&batch_id).await?;
            let summary = context.client.decide_payments(&signer, number, &selection, decision);
            Ok(encode_json(&summary.await?))
        })
    }

    fn declare_event(
        &self,
        py: Python<'_>,
        batch_id: String,
        event: Option<String>,
        retry_of: Option<String>,
        corrects: Option<String>,
        distinct_from: Vec<String>,
    ) -> PyResult<u64> {
        let context = self.context.clone();
        let declaration =
            EventDeclaration::from_options(event, retry_of, corrects).ok_or_else(|| {
                Error::new::<InvalidInputError>("expected event, retry_of or corrects")
            })?;
        self.runtime.run_future(py, async move {
            let (signer, number) = context.prepare_write(&batch_id).await?;
            Ok(context.client.declare_event(&signer, number, &declaration, &distinct_from).await?)
        })
    }

    fn export_evidence(&self, py: Python<'_>, batch_id: String) -> PyResult<Vec<u8>> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let owner = context.config.resolve_batch_owner()?;
            Ok(gerdt_evidence::export_evidence(&context.client, owner, &batch_id).await?)
        })
    }

    fn export_receipt(
        &self,
        py: Python<'_>,
        batch_id: String,
        job_id: String,
    ) -> PyResult<Vec<u8>> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let owner = context.config.resolve_batch_owner()?;
            Ok(gerdt_evidence::export_receipt(&context.client, owner, &batch_id, &job_id).await?)
        })
    }

    fn upload_dataset(
        &self,
        py: Python<'_>,
        path: PathBuf,
        waives_digests: bool,
    ) -> PyResult<String> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let (client, signer) = (context.client.clone(), context.config.load_signer()?);
            let scan_directory = move || {
                let directory = gerdt_dataset::Directory::scan(&path).and_then(|directory| {
                    directory.validate_publication(waives_digests, Some(client.get_genesis()))?;
                    Ok(Arc::new(directory.into_dataset()))
                });
                directory.map_err(Error::new::<InvalidInputError>)
            };
            let dataset = run_computation(scan_directory).await?;
            gerdt_settlement::upload_dataset(&context.client, &signer, &dataset, drop).await?;
            Ok(dataset.get_root().to_string())
        })
    }

    fn download_dataset(
        &self,
        py: Python<'_>,
        root: String,
        directory: PathBuf,
        paths: Vec<PathBuf>,
    ) -> PyResult<usize> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let reason = format!("root is {root:?}, expected 64 hexadecimal digits");
            let root = root.parse().map_err(|_| Error::new::<InvalidInputError>(reason))?;
            Ok(gerdt_settlement::download_dataset(
                &context.client,
                root,
                &directory,
                paths,
                |_, _| {},
            )
            .await?)
        })
    }

    fn fetch_result(&self, py: Python<'_>, batch_id: String, job_id: String) -> PyResult<Vec<u8>> {
        let context = self.context.clone();
        self.runtime.run_future(py, async move {
            let job =
                context.client.find_job(context.find_batch(&batch_id).await?, &job_id).await?;
            Ok(context.client.fetch_result(job).await?)
        })
    }
}
