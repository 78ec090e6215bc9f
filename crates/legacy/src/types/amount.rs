//! Money as an integer number of minor units.

use crate::types::AmountFormat;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{fmt, iter::Sum, ops, str::FromStr};

/// An amount in minor units. Its text and JSON form has the decimals of the chain's currency, such
/// as `"12.50"` in EUR and `"1250"` in JPY.
///
/// The operators panic on overflow: use them for money that exists, whose sum the supply bounds.
/// Use the `checked_` methods for amounts taken from input.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct Amount(pub u64);

/// The text is not an exact, non-negative decimal amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not an amount: expected digits with at most {decimal_count} decimals, up to {max}", max = Amount(u64::MAX))]
pub struct AmountError {
    pub text: String,
    pub decimal_count: u8,
}

impl Amount {
    pub const ZERO: Self = Self(0);

    /// Returns `unit_count` whole units of a currency with two decimals.
    pub const fn from_units(unit_count: u64) -> Self {
        Self(unit_count * 100)
    }

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    pub fn checked_mul(self, factor: u64) -> Option<Self> {
        self.0.checked_mul(factor).map(Self)
    }
}

impl ops::Add for Amount {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        self.checked_add(other).expect("a sum of amounts exceeds the money supply")
    }
}

impl ops::Sub for Amount {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        self.checked_sub(other).expect("a difference of amounts is negative")
    }
}

impl ops::AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl ops::SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, ops::Add::add)
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimal_count = usize::from(AmountFormat::get_current().decimal_count);
        let mut text = format!("{:0width$}", self.0, width = decimal_count + 1);
        if decimal_count > 0 {
            text.insert(text.len() - decimal_count, '.');
        }
        formatter.pad(&text)
    }
}

impl FromStr for Amount {
    type Err = AmountError;
    fn from_str(text: &str) -> Result<Self, AmountError> {
        let (units, fraction) = text.split_once('.').unwrap_or((text, ""));
        let AmountFormat { decimal_count } = AmountFormat::get_current();
        let digits = format!("{units}{fraction:0<width$}", width = decimal_count.into());
        let is_well_formed = !units.is_empty()
            && fraction.len() <= decimal_count.into()
            && digits.bytes().all(|byte| byte.is_ascii_digit());
        let minor_units = digits.parse().ok().filter(|_| is_well_formed);
        minor_units.map(Self).ok_or_else(|| AmountError { text: text.to_owned(), decimal_count })
    }
}

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        amount.to_string()
    }
}

impl TryFrom<String> for Amount {
    type Error = AmountError;
    fn try_from(text: String) -> Result<Self, AmountError> {
        text.parse()
    }
}
