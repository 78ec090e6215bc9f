//! Offline verification of an evidence bundle.

use crate::client::encode_json;
use crate::error::{ConfigError, Error, InvalidInputError, VerificationError};
use crate::runtime::{Runtime, load_amount_format};
use gerdt_client::files::{FileError, load_genesis};
use gerdt_dataset::Directory;
use gerdt_evidence::PaymentChecks;
use gerdt_payments::PayerStatement;
use gerdt_types::{data::DataName, hash_program};
use gerdt_vm::SharedData;
use pyo3::prelude::*;
use std::{collections::BTreeMap, path::PathBuf};

/// Returns the summary, the reconciled runs, the report rows, the payers' statements and the
/// providers' digests that `bundle` proves.
#[pyfunction]
pub fn verify_evidence(
    py: Python<'_>,
    bundle: Vec<u8>,
    genesis_path: PathBuf,
    payment_paths: Vec<PathBuf>,
    accounts: (Option<PathBuf>, Option<String>),
    programs: (Option<Vec<u8>>, Option<Vec<u8>>),
    data: (Option<Vec<u8>>, Option<PathBuf>),
) -> PyResult<String> {
    let (bank_details_path, debtor) = accounts;
    let [program, routine] = <[_; 2]>::from(programs).map(|elf| elf.as_deref().map(hash_program));
    let format = load_amount_format(&genesis_path).map_err(Error::new::<ConfigError>)?;
    Runtime::new(format)?.run_future(py, async move {
        let genesis = load_genesis(&genesis_path).map_err(Error::new::<ConfigError>)?;
        let evidence = gerdt_evidence::verify_evidence(&bundle, &genesis)
            .map_err(Error::new::<VerificationError>)?;
        // An unreadable input is not a failed verification.
        bank_details_path
            .as_deref()
            .map(|path| evidence.load_bank_details(path))
            .transpose()
            .map_err(Error::new::<InvalidInputError>)?;
        for path in &payment_paths {
            let metadata = std::fs::metadata(path).map_err(|error| FileError::new(path, error));
            metadata.map_err(Error::new::<InvalidInputError>)?;
        }
        let checks =
            PaymentChecks { paths: payment_paths, bank_details_path, debtor, conversion: None };
        let reconciliation =
            evidence.reconcile_files(&checks).map_err(Error::new::<VerificationError>)?;
        let data = compute_data_name(data)?;
        (evidence.validate_model(program, routine, data))
            .map_err(Error::new::<VerificationError>)?;
        let statements = PayerStatement::list_statements(&evidence.payments);
        // As the key of an object, a path could be taken for the name of an amount.
        let digests = evidence.list_digests().into_iter();
        let digests = BTreeMap::from_iter(digests.map(|(root, map)| (root, Vec::from_iter(map))));
        Ok(encode_json(&(&evidence.summary, reconciliation, &evidence.report, statements, digests)))
    })
}

/// Returns the statement that `bundle` proves.
#[pyfunction]
pub fn verify_policy_evidence(
    py: Python<'_>,
    bundle: Vec<u8>,
    genesis_path: PathBuf,
) -> PyResult<String> {
    let format = load_amount_format(&genesis_path).map_err(Error::new::<ConfigError>)?;
    Runtime::new(format)?.run_future(py, async move {
        let genesis = load_genesis(&genesis_path).map_err(Error::new::<ConfigError>)?;
        let statement = gerdt_evidence::verify_policy_evidence(&bundle, &genesis);
        Ok(encode_json(&statement.map_err(Error::new::<VerificationError>)?))
    })
}

/// Returns the payout that `receipt` proves.
#[pyfunction]
pub fn verify_receipt(
    py: Python<'_>,
    receipt: Vec<u8>,
    genesis_path: PathBuf,
    programs: (Option<Vec<u8>>, Option<Vec<u8>>),
    data: (Option<Vec<u8>>, Option<PathBuf>),
) -> PyResult<String> {
    let format = load_amount_format(&genesis_path).map_err(Error::new::<ConfigError>)?;
    Runtime::new(format)?.run_future(py, async move {
        let genesis = load_genesis(&genesis_path).map_err(Error::new::<ConfigError>)?;
        let mut receipt = gerdt_evidence::verify_receipt(&receipt, &genesis)
            .map_err(Error::new::<VerificationError>)?;
        let ((program, routine), data) = (programs, compute_data_name(data)?);
        (receipt.validate_model(program.as_deref(), routine.as_deref(), data))
            .map_err(Error::new::<VerificationError>)?;
        receipt.prove_declarations(program.as_deref(), routine.as_deref());
        Ok(encode_json(&receipt))
    })
}

fn compute_data_name(
    (data, data_directory): (Option<Vec<u8>>, Option<PathBuf>),
) -> Result<Option<DataName>, Error> {
    let data = data.map(SharedData::new).transpose().map_err(Error::new::<InvalidInputError>)?;
    let directory = data_directory.as_deref().map(Directory::scan).transpose();
    let directory = directory.map_err(Error::new::<InvalidInputError>)?;
    let dataset = directory.map(|directory| DataName::Dataset(directory.into_dataset().get_root()));
    Ok(data.map(|data| DataName::File(data.get_commitment())).or(dataset))
}
