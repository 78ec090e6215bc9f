//! Lookups in the indexes of paid jobs and of policies. Each reads the whole groups of its keys.

use super::{LogReader, RowSource};
use gerdt_payments::COMPLETE_RUN_KEY;
use gerdt_types::{
    AccountId, Amount, BatchNumber, KeyGroup, PaidKey, PaymentSequence, TableRow,
    tables::{PaidKeys, PolicyPayments},
};
use hashbrown::HashSet;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};

/// A batch, and the sequence number of one of its runs. That run may never have been completed.
pub type RunLocation = (BatchNumber, PaymentSequence);

/// Runs, each with whether it has all keys of today's rules.
pub(super) type GroupRuns = BTreeMap<RunLocation, bool>;

impl<S: RowSource> LogReader<'_, S> {
    fn list_groups(&self, keys: &HashSet<PaidKey>) -> Vec<(AccountId, KeyGroup)> {
        let groups = BTreeSet::from_iter(HashSet::<_>::from_iter(keys.iter().map(|key| key.0)));
        groups.into_iter().map(|group| (self.owner, group)).collect()
    }

    /// Returns each run that has added one of `keys` to the index of paid jobs.
    pub async fn read_paid_keys(
        &mut self,
        keys: impl IntoIterator<Item = PaidKey>,
    ) -> Result<Vec<(PaidKey, RunLocation)>, S::Error> {
        Ok(self.read_key_groups(keys).await?.0)
    }

    /// Like [`Self::read_paid_keys`]. It also returns each run that has added any key to the same groups.
    pub(super) async fn read_key_groups(
        &mut self,
        keys: impl IntoIterator<Item = PaidKey>,
    ) -> Result<(Vec<(PaidKey, RunLocation)>, GroupRuns), S::Error> {
        let (keys, runs) = (HashSet::from_iter(keys), Mutex::new(GroupRuns::new()));
        let add_run = |((_, _, sequence), (batch, members)): &TableRow<PaidKeys>| {
            *runs.lock().entry((*batch, *sequence)).or_default() |=
                members.last() == Some(&COMPLETE_RUN_KEY.1);
        };
        let is_needed = |row @ ((_, (group, _), _), (_, members)): &TableRow<PaidKeys>| {
            add_run(row);
            members.iter().any(|&member| keys.contains(&(*group, member)))
        };
        let groups = self.list_groups(&keys);
        let mut rows = self.source.scan_prefixes::<PaidKeys>(&groups, is_needed).await?;
        rows.retain(|((_, _, sequence), _)| *sequence <= self.sequence);
        rows.iter().for_each(add_run);
        let mut runs = runs.into_inner();
        runs.retain(|run, _| run.1 <= self.sequence);
        let items = rows.into_iter().flat_map(|((_, (group, _), sequence), (batch, members))| {
            members.into_iter().map(move |member| ((group, member), (batch, sequence)))
        });
        Ok((items.filter(|item| keys.contains(&item.0)).collect(), runs))
    }

    /// Returns each payment to one of the policies `keys`: its run, and its key, position and amount.
    pub async fn read_policy_payments(
        &mut self,
        keys: impl IntoIterator<Item = PaidKey>,
    ) -> Result<Vec<(RunLocation, (PaidKey, u32, Amount))>, S::Error> {
        let keys = HashSet::from_iter(keys);
        let is_needed = |((_, (group, _), _), payments): &TableRow<PolicyPayments>| {
            payments.iter().any(|payment| keys.contains(&(*group, payment.0)))
        };
        let groups = self.list_groups(&keys);
        let mut rows = self.source.scan_prefixes::<PolicyPayments>(&groups, is_needed).await?;
        rows.retain(|((_, _, (_, sequence, _)), _)| *sequence <= self.sequence);
        let items =
            rows.into_iter().flat_map(|((_, (group, _), (batch, sequence, _)), payments)| {
                payments.into_iter().map(move |(member, position, amount)| {
                    ((batch, sequence), ((group, member), position, amount))
                })
            });
        Ok(items.filter(|(_, payment)| keys.contains(&payment.0)).collect())
    }
}
