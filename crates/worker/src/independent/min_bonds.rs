//! The values of `min_bond` that price the extensions of admitted jobs (C10).

use std::collections::BTreeMap;

use gerdt_types::{Amount, Height, JobId};
use parking_lot::Mutex;

/// An owner can add a job in every block, and must not delay a spending plan with that.
const MAX_READ_JOB_COUNT: usize = 32;

/// The value at each height of admission that has been read.
#[derive(Default)]
pub(super) struct MinBondCache(Mutex<BTreeMap<Height, Amount>>);

impl MinBondCache {
    /// Returns evenly spaced jobs among the unread `admissions`. Later calls return the others.
    pub fn list_unread_jobs(&self, admissions: &BTreeMap<Height, JobId>) -> Vec<JobId> {
        let min_bonds = self.0.lock();
        let unread = admissions.iter().filter(|(height, _)| !min_bonds.contains_key(height));
        let stride = unread.clone().count().div_ceil(MAX_READ_JOB_COUNT).max(1);
        unread.step_by(stride).map(|(_, &id)| id).collect()
    }

    /// Adds the values that `find_min_bond` knows, and returns the highest one among `admissions`.
    pub fn update_maximum(
        &self,
        admissions: &BTreeMap<Height, JobId>,
        find_min_bond: impl Fn(JobId) -> Option<Amount>,
    ) -> Amount {
        let mut min_bonds = self.0.lock();
        *min_bonds = BTreeMap::from_iter(admissions.iter().filter_map(|(&height, &id)| {
            Some((height, min_bonds.get(&height).copied().max(find_min_bond(id))?))
        }));
        min_bonds.values().copied().max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounded_reads_find_the_highest_value_until_its_job_settles() {
        let create_admission = |index: u32| (Height::from(index), JobId { batch: 0, index });
        let mut admissions = BTreeMap::from_iter((0..100).map(create_admission));
        let cache = MinBondCache::default();
        for _ in 0..4 {
            let ids = cache.list_unread_jobs(&admissions);
            assert!(ids.len() <= MAX_READ_JOB_COUNT);
            cache.update_maximum(&admissions, |id| {
                ids.contains(&id).then_some(Amount(if id.index == 51 { 9 } else { 1 }))
            });
        }
        assert_eq!(cache.list_unread_jobs(&admissions), []);
        assert_eq!(cache.update_maximum(&admissions, |_| None), Amount(9));
        admissions.remove(&51);
        assert_eq!(cache.update_maximum(&admissions, |_| None), Amount(1));
    }
}
