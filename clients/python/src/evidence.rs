//! Offline verification of an evidence bundle.

use crate::client::encode_json;
use crate::error::{ConfigError, Error, InvalidInputError, VerificationError};
use crate::runtime::{Runtime, load_amount_format};
use gerdt_client::files::load_genesis;
use gerdt_payments::{BankDetails, reconcile_payments};
use gerdt_types::hash_program;
use gerdt_vm::SharedData;
use pyo3::prelude::*;
use std::path::PathBuf;

/// Returns the summary, the reconciled runs and the report rows that `bundle` proves.
#[pyfunction]
pub fn verify_evidence(
    py: Python<'_>,
    bundle: Vec<u8>,
    genesis_path: PathBuf,
    payment_paths: Vec<PathBuf>,
    bank_details_path: Option<PathBuf>,
    program: Option<Vec<u8>>,
    data: Option<Vec<u8>>,
) -> PyResult<String> {
    let format = load_amount_format(&genesis_path).map_err(Error::new::<ConfigError>)?;
    Runtime::new(format)?.run_future(py, async move {
        let genesis = load_genesis(&genesis_path).map_err(Error::new::<ConfigError>)?;
        let evidence = gerdt_client::verify_evidence(&bundle, &genesis)
            .map_err(Error::new::<VerificationError>)?;
        let bank_details = bank_details_path.as_deref().map(BankDetails::load).transpose();
        let bank_details = bank_details.map_err(Error::new::<InvalidInputError>)?;
        let reconciliation = reconcile_payments(&payment_paths, &evidence, bank_details.as_ref())
            .map_err(Error::new::<VerificationError>)?;
        let data =
            data.map(SharedData::new).transpose().map_err(Error::new::<InvalidInputError>)?;
        let data = data.map(|data| data.get_commitment());
        (evidence.validate_model(program.as_deref().map(hash_program), data))
            .map_err(Error::new::<VerificationError>)?;
        Ok(encode_json(&(evidence.summary, reconciliation, evidence.report)))
    })
}
