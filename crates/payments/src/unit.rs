//! The amounts of a chain of release 0.3.0 whose currency does not have two decimals.
//!
//! Such a chain prints a program's payout as hundredths. Only the operator knows what it counts.

use crate::{JobFacts, JobOutcome};
use gerdt_types::{Amount, AmountFormat, CurrencyError, Genesis, PayoutUnit};

/// The unit of the payouts is missing, does not apply, or is not the recorded one.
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
        "batch {0:?} was exported with the other --payout-unit. If that unit was wrong, pass \
         --replace-payout-unit (Python: replace_payout_unit); earlier runs keep theirs"
    )]
    BatchConflict(String),
    #[error("run {0:?} is recorded with another --payout-unit")]
    RunConflict(String),
    #[error(transparent)]
    Currency(#[from] CurrencyError),
}

/// Converts payouts to the currency's minor unit.
#[derive(Clone, Debug)]
pub struct UnitConversion {
    pub unit: Option<PayoutUnit>,
    pub currency: String,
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
        Ok(Self { unit, currency, format })
    }

    /// Returns the conversion that keeps the chain's amounts.
    pub fn create_identity(genesis: &Genesis) -> Self {
        Self { unit: None, currency: genesis.currency.clone(), format: AmountFormat::get_current() }
    }

    /// Converts a payment of `amount` for `job`. A chain with a unit takes no correction, so there
    /// the amount is the whole payout.
    pub(crate) fn convert_amount(&self, job: &JobFacts, amount: Amount) -> Amount {
        match (self.unit, job.outcome) {
            (Some(_), JobOutcome::Settled { uncapped_payout, .. }) => {
                self.convert_payout(uncapped_payout, job.limit)
            }
            _ => amount,
        }
    }

    /// Rounds hundredths half up. No result exceeds `limit`, which was given in whole units.
    pub fn convert_payout(&self, uncapped_payout: u64, limit: Amount) -> Amount {
        let (payout, scale) =
            (u128::from(uncapped_payout), 10u128.pow(self.format.decimal_count.into()));
        let minor_units = match self.unit {
            Some(PayoutUnit::Hundredths) => (payout * scale + 50) / 100,
            Some(PayoutUnit::Minor) => payout,
            None => return Amount(uncapped_payout).min(limit),
        };
        Amount(minor_units.min(u128::from(limit.0) * scale / 100).try_into().unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use PayoutUnit::{Hundredths, Minor};

    #[test]
    fn payouts_are_rounded_to_the_minor_unit_and_capped_at_the_limit() {
        for (currency, unit, payout, limit, expected) in [
            ("JPY", Hundredths, 57_350, 100_000, 574),
            ("JPY", Hundredths, 49, 100_000, 0),
            ("JPY", Minor, 573, 100_000, 573),
            ("JPY", Minor, 57_343, 100_000, 1000),
            ("JPY", Hundredths, 0x7fff_ffff, 1 << 40, 21_474_836),
            ("KWD", Hundredths, 1234, 100_000, 12_340),
            ("KWD", Minor, 573_431, 100_000, 573_431),
        ] {
            let format = AmountFormat::for_currency(currency).unwrap();
            let conversion = UnitConversion { unit: Some(unit), currency: currency.into(), format };
            assert_eq!(
                conversion.convert_payout(payout, Amount(limit)).0,
                expected,
                "{currency} {unit:?}"
            );
        }
    }
}
