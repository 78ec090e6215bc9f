//! The time at which a night stops waiting for its jobs.

use jiff::{
    Timestamp, ZonedDateTime,
    civil::{DateTime, Time},
    tz::TimeZone,
};
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub enum Cutoff {
    Instant(Timestamp),
    /// Its first local occurrence after the batch's creation, so a repeated command has the same one.
    TimeOfDay(Time),
}

#[derive(Debug, thiserror::Error)]
#[error(
    "invalid cutoff {0:?}: expected a time such as 06:00, 2027-03-01T06:00 or 2027-03-01T06:00+01:00"
)]
pub struct InvalidCutoff(String);

impl Cutoff {
    pub(crate) fn resolve_time(self, created: &ZonedDateTime) -> Timestamp {
        let time = match self {
            Self::Instant(instant) => return instant,
            Self::TimeOfDay(time) => time,
        };
        let date = match time > created.time() {
            true => Ok(created.date()),
            false => created.date().tomorrow(),
        };
        date.and_then(|date| created.time_zone().to_timestamp(date.to_datetime(time)))
            .unwrap_or(Timestamp::MAX)
    }
}

impl FromStr for Cutoff {
    type Err = InvalidCutoff;

    fn from_str(text: &str) -> Result<Self, InvalidCutoff> {
        // The parser of a local time would ignore a zone or an offset, so it comes last.
        let instant = match text.contains('[') {
            true => text.parse::<ZonedDateTime>().map(|time| time.timestamp()),
            false => {
                text.parse().or_else(|_| TimeZone::system().to_timestamp(text.parse::<DateTime>()?))
            }
        };
        let parse_time = |format| Time::strptime(format, text).map(Self::TimeOfDay);
        (instant.map(Self::Instant).or(parse_time("%H:%M")).or(parse_time("%H:%M:%S")).ok())
            .filter(|_| text.contains(':'))
            .ok_or_else(|| InvalidCutoff(text.to_owned()))
    }
}

impl TryFrom<String> for Cutoff {
    type Error = InvalidCutoff;

    fn try_from(text: String) -> Result<Self, InvalidCutoff> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_of_day_is_the_first_one_after_the_creation_of_the_batch() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        for (text, created, expected) in [
            ("06:00", "2027-01-10T21:00Z", "2027-01-11T05:00Z"),
            ("6:00", "2027-01-10T23:30Z", "2027-01-11T05:00Z"),
            ("06:00:30", "2027-03-27T21:00Z", "2027-03-28T04:00:30Z"),
            ("2027-01-09T06:00+03:00", "2027-01-10T21:00Z", "2027-01-09T03:00Z"),
        ] {
            let created = created.parse::<Timestamp>().unwrap().to_zoned_datetime(zone.clone());
            let actual = text.parse::<Cutoff>().unwrap().resolve_time(&created);
            assert_eq!(actual, expected.parse().unwrap(), "{text}");
        }
    }

    #[test]
    fn a_cutoff_that_could_be_misread_is_refused() {
        for text in [
            "",
            "6",
            "0600",
            "25:00",
            "06:00+01:00",
            "6:00 pm",
            "2027-01-11",
            "2027-01-11T06:00[Nowhere]",
        ] {
            assert!(text.parse::<Cutoff>().is_err(), "{text}");
        }
    }
}
