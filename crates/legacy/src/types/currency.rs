//! ISO 4217 minor units, which decide the text form of an [`Amount`](crate::types::Amount).
//!
//! `Display`, `FromStr` and serde take no context, so they use the [`AmountFormat`] of the thread,
//! or else that of the process, which the first genesis that it loads sets. The canonical encoding
//! and the ledger's rules use only minor units. See `journal/currencies.md`.

use crate::types::Genesis;
use std::{cell::Cell, sync::OnceLock};

/// A genesis of an earlier version has two decimals in every currency. Its chain id depends on that.
const FIRST_ISO_4217_VERSION: u32 = 4;

static PROCESS_FORMAT: OnceLock<AmountFormat> = OnceLock::new();
thread_local! {
    static THREAD_FORMAT: Cell<Option<AmountFormat>> = const { Cell::new(None) };
}

/// How many digits of a number of minor units follow the decimal point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AmountFormat {
    pub decimal_count: u8,
}

/// A chain's amounts are not ISO 4217 minor units.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CurrencyError {
    #[error("currency is {0:?}, expected the ISO 4217 code of a currency with a minor unit")]
    Unknown(String),
    #[error(
        "{currency} has {decimal_count} decimals, but this chain stores hundredths, so its payouts \
         may be wrong by a power of ten; create a new chain with this release"
    )]
    WrongMinorUnit { currency: String, decimal_count: u8 },
}

impl AmountFormat {
    /// The format of a process that has loaded no genesis.
    pub const HUNDREDTHS: Self = Self { decimal_count: 2 };

    pub fn for_currency(code: &str) -> Result<Self, CurrencyError> {
        let exponent = iso_currency::Currency::from_code(code).and_then(|entry| entry.exponent());
        let exponent = exponent.ok_or_else(|| CurrencyError::Unknown(code.to_owned()))?;
        Ok(Self { decimal_count: exponent as u8 })
    }

    /// Returns the format of the chain whose genesis has these fields.
    pub fn for_chain(protocol_version: u32, currency: &str) -> Result<Self, CurrencyError> {
        match protocol_version {
            ..FIRST_ISO_4217_VERSION => Ok(Self::HUNDREDTHS),
            _ => Self::for_currency(currency),
        }
    }

    /// Returns the format of this thread. The format of the process cannot change after its first use.
    pub fn get_current() -> Self {
        THREAD_FORMAT.get().unwrap_or_else(|| Self::HUNDREDTHS.initialize_process())
    }

    /// Sets the format of the process unless it has one, and returns the one that it has.
    pub fn initialize_process(self) -> Self {
        *PROCESS_FORMAT.get_or_init(|| self)
    }

    /// Overrides the format of the process, for a program that uses several chains.
    pub fn initialize_thread(self) {
        THREAD_FORMAT.set(Some(self));
    }

    /// Calls `operation` with this format.
    pub fn run_scoped<T>(self, operation: impl FnOnce() -> T) -> T {
        let previous = THREAD_FORMAT.replace(Some(self));
        let result = operation();
        THREAD_FORMAT.set(previous);
        result
    }
}

impl Genesis {
    pub fn get_amount_format(&self) -> Result<AmountFormat, CurrencyError> {
        AmountFormat::for_chain(self.protocol_version, &self.currency)
    }

    /// Refuses a chain on which a program's payout in minor units is not the amount that is printed.
    pub fn validate_minor_unit(&self) -> Result<(), CurrencyError> {
        let expected @ AmountFormat { decimal_count } = AmountFormat::for_currency(&self.currency)?;
        if self.get_amount_format()? != expected {
            let currency = self.currency.clone();
            return Err(CurrencyError::WrongMinorUnit { currency, decimal_count });
        }
        Ok(())
    }
}
