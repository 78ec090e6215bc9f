//! The amounts of a chain from before protocol version 4 whose currency does not have two decimals.
//!
//! Such a chain prints a program's payout as hundredths. Only the operator knows what it counts.

use gerdt_client::{BatchEvidence, Payment};
use gerdt_types::{Amount, AmountFormat, CurrencyError, Genesis, Job, JobSpec};
use serde::Deserialize;
use std::collections::HashMap;

/// What the payout of a batch's program counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum PayoutUnit {
    /// Hundredths of the currency, as the chain prints them
    Hundredths,
    /// The ISO 4217 minor unit, such as 1 JPY or 0.001 KWD
    Minor,
}

impl PayoutUnit {
    /// Returns the amount of the transfer that records this unit on the ledger.
    pub(crate) fn get_transfer_amount(self) -> Amount {
        match self {
            Self::Hundredths => Amount(1),
            Self::Minor => Amount(2),
        }
    }
}

/// The unit of the payouts is missing, does not apply, or is not that of the batch.
#[derive(Debug, thiserror::Error)]
pub enum UnitError {
    #[error(
        "this chain stores hundredths, which are not the ISO 4217 minor unit of {0:?}; state what the \
         batch's program counts with --payout-unit hundredths or minor (Python: payout_unit)"
    )]
    Missing(String),
    #[error("this chain stores the minor unit of {0}, so it takes no payout unit")]
    Unexpected(String),
    #[error(
        "batch {0:?} was exported with the other --payout-unit, so this file would have other amounts. If \
         that unit was wrong and this run's file was not sent, pass --replace-payout-unit (Python: \
         replace_payout_unit)"
    )]
    Conflict(String),
    #[error("the evidence shows that run {0:?} has the other --payout-unit")]
    EvidenceConflict(String),
    #[error(
        "the evidence records a payout unit for run {0:?}; verify its file with `gerdt evidence verify --payout-unit`"
    )]
    Unconverted(String),
    #[error(
        "the bundle records no payout unit for run {0:?}; export the evidence again after the run's file"
    )]
    Unrecorded(String),
    #[error("recording the payout unit of run {0:?} needs the key of the batch's owner")]
    MissingOwnerKey(String),
    #[error(transparent)]
    Currency(#[from] CurrencyError),
}

/// Fails unless `evidence` records `unit`, or its absence, for the run named `run_id`.
pub(crate) fn validate_run_unit(
    evidence: &BatchEvidence,
    run_id: &str,
    unit: Option<PayoutUnit>,
) -> Result<(), UnitError> {
    match evidence.unit_transfer_amounts.get(run_id).copied() {
        recorded if recorded == unit.map(PayoutUnit::get_transfer_amount) => Ok(()),
        Some(_) if unit.is_none() && evidence.unconverted_run_ids.contains(run_id) => Ok(()),
        Some(_) if unit.is_none() => Err(UnitError::Unconverted(run_id.into())),
        Some(_) => Err(UnitError::EvidenceConflict(run_id.into())),
        None => Err(UnitError::Unrecorded(run_id.into())),
    }
}

/// Converts payouts to the currency's minor unit.
#[derive(Clone, Copy)]
pub struct UnitConversion {
    unit: Option<PayoutUnit>,
    /// The format of the converted amounts.
    pub format: AmountFormat,
}

impl UnitConversion {
    /// `unit` must be present exactly if the chain does not store minor units.
    pub fn new(genesis: &Genesis, unit: Option<PayoutUnit>) -> Result<Self, UnitError> {
        let (currency, format) =
            (genesis.currency.clone(), AmountFormat::for_currency(&genesis.currency));
        let format = match (genesis.validate_minor_unit(), unit) {
            (Ok(()), Some(_)) => return Err(UnitError::Unexpected(currency)),
            (Err(_), None) => return Err(UnitError::Missing(currency)),
            // An unknown currency has no minor unit to round to.
            (_, Some(PayoutUnit::Hundredths)) => format.unwrap_or(AmountFormat::HUNDREDTHS),
            _ => format?,
        };
        Ok(Self { unit, format })
    }

    /// Fails unless `evidence` records this unit for the run named `run_id`.
    pub fn validate_run(&self, evidence: &BatchEvidence, run_id: &str) -> Result<(), UnitError> {
        validate_run_unit(evidence, run_id, self.unit)
    }

    /// Converts the payments of `evidence`, and counts again those of each run. It fails if all its
    /// runs fail [`Self::validate_run`], which reconciliation repeats for the run of each file.
    pub fn convert_evidence(&self, evidence: &mut BatchEvidence) -> Result<(), UnitError> {
        let results = evidence.runs.iter().map(|(_, run)| self.validate_run(evidence, &run.name));
        results.reduce(Result::or).transpose()?;
        self.convert_payments(&mut evidence.payments, &evidence.jobs);
        for run in &mut evidence.summary.runs {
            let payments = evidence.payments.iter();
            run.payment_count =
                payments.filter(|row| row.run_id.as_ref() == Some(&run.run_id)).count();
        }
        Ok(())
    }

    /// Converts `payments`, whose jobs are among `jobs`, and removes those that round to zero.
    /// Hundredths are rounded half up. No amount exceeds its limit, which was given in whole units.
    pub fn convert_payments(&self, payments: &mut Vec<Payment>, jobs: &[(JobSpec, Job)]) {
        let Some(unit) = self.unit else { return };
        let jobs = HashMap::<_, _>::from_iter(jobs.iter().map(|row| (&row.0.name, row)));
        let scale = 10u128.pow(self.format.decimal_count.into());
        for payment in payments.iter_mut() {
            let (spec, job) = jobs[&payment.job_id];
            let uncapped = u128::from(job.settlement.as_ref().map_or(0, |row| {
                // A run of protocol version 3 may have paid an invalid payout.
                row.outcome
                    .get_payout()
                    .ok()
                    .filter(|&payout| payout > 0)
                    .unwrap_or(row.outcome.payout)
            }));
            let minor_units = match unit {
                PayoutUnit::Hundredths => (uncapped * scale + 50) / 100,
                PayoutUnit::Minor => uncapped,
            };
            let minor_units = minor_units.min(u128::from(spec.limit.0) * scale / 100);
            payment.payout = Amount(minor_units.try_into().unwrap_or(u64::MAX));
        }
        payments.retain(|payment| payment.payout > Amount::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::{PayoutUnit::*, *};
    use gerdt_client::PaymentState;
    use gerdt_types::{Settlement, decode};

    #[test]
    fn payouts_are_rounded_to_the_minor_unit_and_capped_at_the_limit() {
        for (currency, unit, payout, limit, expected) in [
            ("JPY", Hundredths, 57_350, 100_000, Some(574)),
            ("JPY", Hundredths, 49, 100_000, None),
            ("JPY", Minor, 573, 100_000, Some(573)),
            ("JPY", Minor, 57_343, 100_000, Some(1000)),
            ("JPY", Hundredths, 0x4744_5433_7fff_ffff, 1 << 40, Some(21_474_836)),
            ("KWD", Hundredths, 1234, 100_000, Some(12_340)),
            ("KWD", Minor, 573_431, 100_000, Some(573_431)),
        ] {
            // The shortest encoding of zeros that decodes gives a value with empty fields.
            let mut encodings = (0..256).map(|length| vec![0; length]);
            let mut spec: JobSpec =
                encodings.clone().find_map(|bytes| decode(&bytes).ok()).unwrap();
            let mut job: Job = encodings.clone().find_map(|bytes| decode(&bytes).ok()).unwrap();
            let mut settlement: Settlement =
                encodings.find_map(|bytes| decode(&bytes).ok()).unwrap();
            settlement.outcome.status = gerdt_vm::Status::Halted;
            (spec.limit, settlement.outcome.payout) = (Amount(limit), payout);
            job.settlement = Some(settlement);
            let mut payments = vec![Payment {
                job_id: spec.name.clone(),
                beneficiary: String::new(),
                payout: Amount(payout.min(limit)),
                state: PaymentState::Payable,
                run_id: None,
                payment_id: String::new(),
                paid_in_batch: None,
            }];
            let format = AmountFormat::for_currency(currency).unwrap();
            UnitConversion { unit: Some(unit), format }
                .convert_payments(&mut payments, &[(spec, job)]);
            assert_eq!(payments.pop().map(|row| row.payout.0), expected, "{currency} {unit:?}");
        }
    }
}
