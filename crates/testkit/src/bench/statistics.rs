//! Percentiles of measurements.

/// Nearest-rank percentiles of a non-empty sample.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Distribution {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Distribution {
    /// Returns `None` if there are no `samples`.
    pub fn from_samples(samples: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut samples: Vec<_> = samples.into_iter().collect();
        samples.sort_by(f64::total_cmp);
        let max = *samples.last()?;
        let get_percentile = |percent: usize| samples[(samples.len() * percent).div_ceil(100) - 1];
        Some(Self { p50: get_percentile(50), p99: get_percentile(99), max })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let expected = Distribution { p50: 100.0, p99: 198.0, max: 200.0 };
        assert_eq!(Distribution::from_samples((1..=200).rev().map(f64::from)), Some(expected));
        assert_eq!(Distribution::from_samples([]), None);
    }
}
