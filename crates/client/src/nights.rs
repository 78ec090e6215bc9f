//! The dates of a statement, and an account's money by night.

use crate::{Client, ClientError, Verified, decode_rows};
use gerdt_types::tables::{Accounts, ExecutionFeeTotals, NightOpenings, Table};
use gerdt_types::{
    AccountId, Amount, Height, LifetimeTotals, NightNumber, NightOpening, StatementEntry,
    get_night_number,
};
use jiff::Timestamp;
use schemars::JsonSchema;
use serde::Serialize;
use std::collections::BTreeMap;

/// A row of a statement with the time of its block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct DatedEntry {
    #[serde(flatten)]
    pub entry: StatementEntry,
    /// RFC 3339, in UTC. Absent for a total, and where an earlier release recorded no time.
    pub time: Option<String>,
    /// The date on which its night started.
    pub night: Option<String>,
}

/// How an account's totals have changed in one night, from noon to noon in UTC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct NightRow {
    /// The date on which it started. Absent for the sums from before protocol version 6.
    pub night: Option<String>,
    /// Execution fees received, and shares of slashed bonds.
    pub earnings: Amount,
    pub transaction_fees: Amount,
    /// Those of the account's own jobs, less refunds.
    pub execution_fees: Amount,
    /// The refunds beyond that night's execution fees.
    pub refunded_fees: Amount,
    pub slashed: Amount,
}

fn convert_time(timestamp_ms: u64) -> Timestamp {
    Timestamp::from_second((timestamp_ms / 1000) as i64).unwrap_or(Timestamp::MAX)
}

/// Returns RFC 3339 in UTC, to the second.
pub fn format_time(timestamp_ms: u64) -> String {
    convert_time(timestamp_ms).to_string()
}

/// Returns the date on which `night` starts.
pub fn format_night(night: NightNumber) -> String {
    convert_time(u64::from(night) * 86_400_000).strftime("%Y-%m-%d").to_string()
}

impl DatedEntry {
    pub const COLUMNS: [&str; 7] =
        ["height", "kind", "amount", "reference", "counterparty", "time", "night"];

    pub fn new(entry: StatementEntry, timestamp_ms: Option<u64>) -> Self {
        let night = timestamp_ms.map(get_night_number).map(format_night);
        Self { entry, time: timestamp_ms.map(format_time), night }
    }
}

impl NightRow {
    pub const COLUMNS: [&str; 6] =
        ["night", "earnings", "transaction_fees", "execution_fees", "refunded_fees", "slashed"];

    fn new(night: Option<NightNumber>, start: LifetimeTotals, end: LifetimeTotals) -> Self {
        let subtract = |left: Amount, right| left.checked_sub(right).unwrap_or_default();
        Self {
            night: night.map(format_night),
            earnings: end.earnings - start.earnings,
            transaction_fees: end.transaction_fees - start.transaction_fees,
            execution_fees: subtract(end.execution_fees, start.execution_fees),
            refunded_fees: subtract(start.execution_fees, end.execution_fees),
            slashed: end.slashed - start.slashed,
        }
    }
}

/// `totals` are those at `height`. `openings` may be from a later state.
fn list_nights(
    mut openings: Vec<(NightNumber, NightOpening)>,
    totals: LifetimeTotals,
    height: Height,
) -> Vec<NightRow> {
    openings.retain(|(_, opening)| opening.height <= height);
    // A block's timestamp can be below its parent's.
    openings.sort_by_key(|(_, opening)| opening.height);
    let starts = openings.iter().map(|(night, opening)| (Some(*night), opening.totals));
    let starts = [(None, LifetimeTotals::default())].into_iter().chain(starts);
    let ends = openings.iter().map(|(_, opening)| opening.totals).chain([totals]);
    let changes = starts.zip(ends).filter(|((_, start), end)| start != end);
    changes.map(|((night, start), end)| NightRow::new(night, start, end)).collect()
}

impl Client {
    pub async fn date_entries(
        &self,
        entries: Vec<StatementEntry>,
    ) -> Result<Vec<DatedEntry>, ClientError> {
        let heights = Vec::from_iter(entries.iter().map(|entry| entry.height));
        let times = self.fetch_times_of_heights(heights).await?;
        let date_entry = |entry: StatementEntry| {
            let timestamp_ms = times.get(&entry.height).copied();
            DatedEntry::new(entry, timestamp_ms)
        };
        Ok(entries.into_iter().map(date_entry).collect())
    }

    /// Returns the nights that have changed a total of `account`, oldest first. They add up to its totals.
    pub async fn fetch_nights(
        &self,
        account: AccountId,
    ) -> Result<Verified<Vec<NightRow>>, ClientError> {
        let ranges = vec![
            Accounts::get_prefix_range(&account),
            ExecutionFeeTotals::get_prefix_range(&account),
            NightOpenings::get_prefix_range(&account),
        ];
        let Verified { height, value: rows } = self.read_consistent_ranges(ranges, 2).await?;
        let totals = LifetimeTotals::load(&BTreeMap::from_iter(rows[..2].concat()), &account);
        let totals = totals.map_err(|error| ClientError::IncompatibleState(error.0))?;
        let openings = decode_rows::<NightOpenings>(&rows[2])?.into_iter();
        let openings = openings.map(|((_, night), opening)| (night, opening)).collect();
        Ok(Verified { height, value: list_nights(openings, totals, height) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_night_is_named_after_the_noon_that_starts_it() {
        for (time, expected) in [
            ("2027-01-09T12:00:00Z", "2027-01-09"),
            ("2027-01-10T11:59:59Z", "2027-01-09"),
            ("2027-01-10T12:00:00Z", "2027-01-10"),
        ] {
            let time_ms = time.parse::<Timestamp>().unwrap().as_millisecond() as u64;
            assert_eq!(format_night(get_night_number(time_ms)), expected);
            assert_eq!(format_time(time_ms + 999), time);
        }
    }

    #[test]
    fn nights_include_migrated_totals_and_refunds_but_no_later_state() {
        let create_totals = |earnings, execution_fees| LifetimeTotals {
            earnings: Amount(earnings),
            execution_fees: Amount(execution_fees),
            ..Default::default()
        };
        let openings = [(1, 10, create_totals(5, 0)), (3, 20, create_totals(7, 9))]
            .into_iter()
            .chain([(4, 31, create_totals(99, 99))])
            .map(|(night, height, totals)| (night, NightOpening { height, totals }));
        let rows = list_nights(openings.collect(), create_totals(8, 6), 30);
        let actual = Vec::from_iter(rows.iter().map(|row| {
            (row.night.as_deref(), row.earnings.0, row.execution_fees.0, row.refunded_fees.0)
        }));
        let expected =
            [(None, 5, 0, 0), (Some("1970-01-02"), 2, 9, 0), (Some("1970-01-04"), 1, 0, 3)];
        assert_eq!(actual, expected);
    }
}
