//! The account of a policy across events, by the rules of `docs/guides/policies.md`.

use crate::{books::*, properties::Verdict, require, scenario::*};
use gerdt_types::Amount;
use std::collections::{BTreeMap, BTreeSet};

impl Books {
    /// Returns whether the owner has left the limit in the row of `attempt` standing.
    fn is_limit_standing(&self, attempt: &Attempt) -> Truth {
        let key = self.get_key(attempt);
        let is_inherited = key.get_version(attempt) == Some(attempt.batch)
            && self
                .batches
                .values()
                .any(|row| row.declaration.get_original() == Some(attempt.batch));
        match (attempt.hold_time, key.is_held_by_abort(attempt)) {
            _ if self.sum_instructed(attempt) > 0 => Truth::Yes,
            // `--all-finished` releases no job that the abort has ended.
            (None, Truth::No) if attempt.progress == Progress::Aborted => Truth::Maybe,
            (None, Truth::No) => Truth::Yes,
            _ if self.runs.iter().any(|run| run.batch == attempt.batch) => Truth::Maybe,
            (None, Truth::Maybe) => Truth::Maybe,
            (Some(_), Truth::No | Truth::Maybe) if is_inherited => Truth::Maybe,
            _ => Truth::No,
        }
    }

    /// Returns whether `attempt` is a correction that gives its job another limit.
    fn changes_limit(&self, attempt: &Attempt) -> Truth {
        let (key, policy) = (self.get_key(attempt), attempt.job.policy.unwrap());
        let is_correction = |row: &Attempt| {
            self.is_limit_standing(row).min((key.get_version(row) == Some(row.batch)).into())
        };
        let mut limits = BTreeSet::new();
        for other in key.attempts.iter().filter(|other| other.batch < attempt.batch) {
            let Some(row) = other.job.policy.filter(|row| row.key == policy.key) else { continue };
            match is_correction(other) {
                Truth::Yes => limits = [row.limit].into(),
                Truth::No if !limits.is_empty() => {}
                _ => _ = limits.insert(row.limit),
            }
        }
        let is_changed = match (limits.contains(&policy.limit), limits.len()) {
            (_, 0) | (true, 1) => Truth::No,
            (true, _) => Truth::Maybe,
            (false, _) => Truth::Yes,
        };
        is_changed.min(is_correction(attempt))
    }

    /// Returns whether the row of `attempt` has `policy`, or else whether it may inherit that.
    fn has_policy(&self, attempt: &Attempt, policy: PolicyKey) -> Truth {
        match attempt.job.policy {
            Some(row) => (row.key == policy).into(),
            None => Truth::Maybe.min((!self.list_key_limits(attempt, policy).is_empty()).into()),
        }
    }

    /// Returns whether one batch has both `payers` under `policy`.
    fn has_common_batch(&self, policy: PolicyKey, payers: [Option<u8>; 2]) -> Truth {
        let truths = self.batches.keys().map(|&batch| {
            let [first, second] = payers.map(|payer| {
                let rows = self.list_attempts(batch).filter(|row| row.job.payer == payer);
                rows.map(|row| self.has_policy(row, policy)).max().unwrap_or(Truth::No)
            });
            first.min(second)
        });
        truths.max().unwrap_or(Truth::No)
    }

    /// Returns whether the owner has confirmed `policy` after both `payers` had a job under it.
    fn has_confirmation(&self, policy: PolicyKey, payers: [Option<u8>; 2]) -> Truth {
        let entries = self
            .attempts
            .iter()
            .flat_map(|row| row.confirmations.iter().map(move |&entry| (row, entry)));
        let truths = entries.map(|(confirmed, (truth, attempt_count))| {
            let [first, second] = payers.map(|payer| {
                let rows =
                    self.attempts[..attempt_count].iter().filter(|row| row.job.payer == payer);
                rows.map(|row| self.has_policy(row, policy)).max().unwrap_or(Truth::No)
            });
            let inherited = self.get_key(confirmed).find_policy(confirmed);
            let is_inherited = Truth::from(inherited.is_some_and(|row| row.key == policy));
            truth.min(self.has_policy(confirmed, policy).max(is_inherited)).min(first).min(second)
        });
        truths.max().unwrap_or(Truth::No)
    }

    /// Returns whether `payers` share `policy`, directly or through others.
    fn are_sharing(&self, policy: PolicyKey, payers: [Option<u8>; 2]) -> Truth {
        if payers[0] == payers[1] {
            return Truth::Yes;
        }
        let all_payers = BTreeSet::from_iter(self.attempts.iter().map(|row| row.job.payer));
        let mut truths = BTreeMap::from_iter(all_payers.iter().map(|&payer| (payer, Truth::No)));
        let mut nearest = (payers[0], Truth::Yes);
        // Dijkstra's search for the path whose weakest link is the strongest.
        while nearest.0 != payers[1] && nearest.1 != Truth::No {
            truths.remove(&nearest.0);
            for (&payer, truth) in &mut truths {
                let pair = [nearest.0, payer];
                let link =
                    self.has_common_batch(policy, pair).max(self.has_confirmation(policy, pair));
                *truth = link.min(nearest.1).max(*truth);
            }
            nearest = truths
                .iter()
                .map(|(&payer, &truth)| (payer, truth))
                .max_by_key(|row| row.1)
                .unwrap();
        }
        nearest.1
    }

    /// Returns whether the row of `attempt` is of the `policy` of `holder`, and not of another payer's with its id.
    fn is_same_policy(&self, policy: PolicyKey, holder: &Attempt, attempt: &Attempt) -> Truth {
        let is_linked = |row: &Attempt| {
            self.are_sharing(policy, [row.job.payer, attempt.job.payer])
                .max((row.job.beneficiary == attempt.job.beneficiary).into())
        };
        // An export has one current limit for all jobs of a policy.
        let mut neighbours = self
            .list_attempts(holder.batch)
            .filter(|row| self.has_policy(row, policy) != Truth::No);
        let may_be_linked = neighbours.any(|row| is_linked(row) != Truth::No);
        is_linked(holder).max(Truth::Maybe.min(may_be_linked.into()))
    }

    /// Returns each limit that may be the current one of `policy` for `holder`.
    pub fn list_current_limits(&self, policy: PolicyKey, holder: &Attempt) -> BTreeSet<u64> {
        self.select_current_limits(policy, |attempt| self.is_same_policy(policy, holder, attempt))
    }

    /// Returns each limit that may be the current one of `policy` in the statement of `beneficiary`.
    pub fn list_stated_limits(&self, policy: PolicyKey, beneficiary: u8) -> BTreeSet<u64> {
        self.select_current_limits(policy, |attempt| {
            let holders = self.attempts.iter().filter(|row| row.job.beneficiary == beneficiary);
            let truths = holders.map(|holder| {
                self.has_policy(holder, policy).min(self.is_same_policy(policy, holder, attempt))
            });
            truths.max().unwrap_or(Truth::No)
        })
    }

    /// A row that repeats a limit of its event is as old as the batch that has set it.
    fn select_current_limits(
        &self,
        policy: PolicyKey,
        is_counted: impl Fn(&Attempt) -> Truth,
    ) -> BTreeSet<u64> {
        let rows = Vec::from_iter(self.list_limits(policy, 0).map(|(attempt, limit)| {
            let equal_rows = self.list_limits(policy, 0).filter(|&(other, other_limit)| {
                other_limit == limit
                    && other.batch <= attempt.batch
                    && self.get_event(other.batch) == self.get_event(attempt.batch)
            });
            let equal_rows = Vec::from_iter(equal_rows.map(|row| row.0));
            let origins = [Truth::Yes, Truth::Maybe].map(|min_truth| {
                let change =
                    equal_rows.iter().rfind(|other| self.changes_limit(other) >= min_truth);
                change.unwrap_or(&equal_rows[0]).batch
            });
            (self.is_limit_standing(attempt).min(is_counted(attempt)), origins, limit)
        }));
        let certain_rows = rows.iter().filter(|row| row.0 == Truth::Yes);
        let min_origin = certain_rows.map(|row| row.1[0]).max();
        let rows = rows.iter().filter(|&&(is_standing, [_, origin], _)| {
            min_origin.is_none_or(|min_origin| is_standing != Truth::No && origin >= min_origin)
        });
        rows.map(|row| row.2).collect()
    }

    /// Returns the limits of `policy` that can apply to `attempt`, or to a correction of it.
    fn list_key_limits(&self, attempt: &Attempt, policy: PolicyKey) -> Vec<u64> {
        let rows = self.get_key(attempt).attempts.into_iter().filter_map(|row| row.job.policy);
        rows.filter(|row| row.key == policy).map(|row| row.limit).collect()
    }

    /// Returns whether `transfer` may exceed a limit by `excess`, because a run has used its policy before the bank
    /// booked it, or because a correction has lowered its limit.
    pub fn may_exceed_limit(&self, transfer: &Transfer, excess: u64) -> bool {
        let attempt = &self.attempts[transfer.attempt];
        let key = self.get_key(attempt);
        let corrections = key.attempts.iter().filter(|row| {
            key.get_version(row) > key.get_version(attempt)
                && row.job.beneficiary == attempt.job.beneficiary
                && key.is_result(row) != Truth::No
        });
        let corrected = Vec::from_iter(corrections.flat_map(|row| key.list_policies(row)));
        key.list_policies(attempt).iter().any(|policy| {
            let limits = corrected.iter().filter(|row| row.key == policy.key).map(|row| row.limit);
            let limit = limits.fold(policy.limit, u64::min);
            let current_limit = *self.list_current_limits(policy.key, attempt).first().unwrap();
            (limit < policy.limit
                || transfer.rebooking_run.is_some_and(|run| run > transfer.run + 1))
                && self.sum_shared_policy(policy.key, attempt) >= limit.max(current_limit) + excess
        })
    }

    /// Returns all that may count towards the limit of `policy`, less what is certainly of another payer's policy.
    fn sum_shared_policy(&self, policy: PolicyKey, holder: &Attempt) -> u64 {
        let foreign = self.sum_policy(policy, |row| {
            let other = &self.attempts[row.attempt];
            self.is_same_policy(policy, holder, other) == Truth::No
        });
        self.sum_possible_policy(policy) - foreign
    }

    /// Returns the policy of a correction in force, if it certainly lowers the limit of the payments of `attempt`.
    pub fn find_lowered_limit(&self, attempt: &Attempt) -> Option<(Policy, BatchLabel)> {
        let (key, own) = (self.get_key(attempt), attempt.job.policy?);
        let correction = key.attempts.iter().find(|row| {
            key.get_version(row) > key.get_version(attempt)
                && row.job.beneficiary == attempt.job.beneficiary
                && key.is_in_force(row)
                && key.is_answered(row) == Truth::Yes
                && key.list_peers(row).next().is_none()
        })?;
        let policy =
            correction.job.policy.filter(|row| row.key == own.key && row.limit < own.limit)?;
        let first = key.attempts.iter().find(|row| row.job.policy == Some(policy))?;
        Some((policy, first.batch))
    }

    /// Checks that what a corrected job was sent keeps to its lowered limit, once its debts are recovered.
    pub fn check_lowered_limits(&self, sum_debts: impl Fn(&Key) -> u64) -> Verdict {
        for attempt in &self.attempts {
            let Some((policy, batch)) = self.find_lowered_limit(attempt) else { continue };
            let newer = self
                .attempts
                .iter()
                .filter(|row| row.batch > batch && self.sum_instructed(row) > 0);
            let limits = newer.flat_map(|row| self.list_key_limits(row, policy.key));
            let limit = limits
                .chain(self.list_current_limits(policy.key, attempt))
                .fold(policy.limit, u64::max);
            let transfers = self.list_transfers(attempt).filter(|row| self.is_written(row));
            let transfers = Vec::from_iter(transfers.filter(|row| row.instructed > 0));
            let sent: u64 = transfers.iter().map(|row| row.instructed).sum();
            let Some(first_run) = transfers.first().map(|row| row.run) else { continue };
            let earlier = self.sum_policy(policy.key, |row| {
                let other = &self.attempts[row.attempt];
                row.run < first_run
                    && row.rebooking_run.is_none()
                    && self.is_plain(row)
                    && self.are_sharing(policy.key, [attempt.job.payer, other.job.payer])
                        == Truth::Yes
            });
            let limit = limit.saturating_sub(earlier);
            require!(
                sent <= limit + sum_debts(&self.get_key(attempt)),
                Recoverable,
                "what exceeds a corrected limit is recoverable",
                "{attempt} was sent {} of {}",
                Amount(sent),
                Amount(limit)
            );
        }
        Ok(())
    }

    /// Returns whether `transfer` is the only standing payment of a key that has no retry or correction.
    fn is_plain(&self, transfer: &Transfer) -> bool {
        let attempt = &self.attempts[transfer.attempt];
        self.get_key(attempt).attempts.len() == 1
            && self.is_written(transfer)
            && self.sum_instructed(attempt) == transfer.instructed
    }

    /// Returns exactly what exceeds the limit of the rebooked `transfer`, if its policy has only other plain payments.
    fn compute_plain_excess(&self, transfer: &Transfer) -> Option<u64> {
        let holder = &self.attempts[transfer.attempt];
        let policy = holder.job.policy.filter(|_| self.is_plain(transfer))?;
        let (mut total, mut limit) = (0, policy.limit);
        for row in self.transfers.iter().filter(|row| row.instructed > 0) {
            let other = &self.attempts[row.attempt];
            if self.list_key_limits(other, policy.key).is_empty() {
                continue;
            }
            let is_shared = self.is_same_policy(policy.key, holder, other);
            if !self.is_plain(row)
                || (row != transfer && row.rebooking_run.is_some())
                || is_shared == Truth::Maybe
            {
                return None;
            }
            if is_shared == Truth::Yes {
                total += row.instructed;
                limit = limit.max(if row.run > transfer.run { other.job.policy?.limit } else { 0 });
            }
        }
        let limits = self.list_current_limits(policy.key, holder).into_iter();
        let excesses = BTreeSet::from_iter(limits.map(|row| total.saturating_sub(limit.max(row))));
        // A payment that no later run has followed had room.
        let is_followed = self.sum_policy(policy.key, |row| row.run > transfer.run) > 0;
        Some(transfer.instructed.min(*excesses.first()?))
            .filter(|_| excesses.len() == 1 && is_followed)
    }

    /// Checks that each policy with a late booking keeps to a limit once its debts are recovered.
    /// `sum_debts` returns what is listed as recoverable under a key.
    pub fn check_policy_excesses(&self, sum_debts: impl Fn(&Key) -> u64) -> Verdict {
        for transfer in self.transfers.iter().filter(|row| row.rebooking_run.is_some()) {
            let Some(policy) = transfer.policy.filter(|_| transfer.instructed > 0) else {
                continue;
            };
            let holder = &self.attempts[transfer.attempt];
            let debt = sum_debts(&self.get_key(holder));
            let excess = self.compute_plain_excess(transfer).unwrap_or(debt);
            require!(
                debt == excess,
                Recoverable,
                "a late booking gets what the other payments leave",
                "{holder} lists {} instead of {}",
                Amount(debt),
                Amount(excess)
            );
            let is_counted = |row: &Transfer| {
                row.policy == Some(policy)
                    && self.is_written(row)
                    && self.are_sharing(
                        policy,
                        [holder, &self.attempts[row.attempt]].map(|row| row.job.payer),
                    ) == Truth::Yes
            };
            let keys = self.list_keys().filter(|key| key.list_transfers().any(is_counted));
            let debts: u64 = keys.map(|key| sum_debts(&key)).sum();
            // A lowered limit makes no debt of what was paid before.
            let standing = self.transfers.iter().filter(|row| row.instructed > 0);
            let limits = standing.flat_map(|row| {
                let limits = self.list_key_limits(&self.attempts[row.attempt], policy);
                limits.into_iter().filter(|_| row.policy.is_none_or(|other| other == policy))
            });
            let limit = limits
                .chain(self.list_current_limits(policy, &self.attempts[transfer.attempt]))
                .max()
                .unwrap();
            let total = self.sum_policy(policy, is_counted);
            require!(
                total <= limit + debts,
                Recoverable,
                "what a late booking adds beyond a limit is recoverable",
                "{} was sent {} of {}, and {} is recoverable",
                policy.format_id(),
                Amount(total),
                Amount(limit),
                Amount(debts)
            );
        }
        Ok(())
    }

    /// An export may report a raised limit only for a job whose policy's current limit can exceed its own.
    pub fn check_raised_limits(&self, batch: BatchLabel, raised_count: usize) -> Verdict {
        let attempts = self.list_attempts(batch).filter(|attempt| {
            let mut policies = self.get_key(attempt).list_policies(attempt).into_iter();
            policies.any(|row| self.list_current_limits(row.key, attempt).last() > Some(&row.limit))
        });
        require!(
            raised_count <= attempts.count(),
            Liveness,
            "only a raised limit is reported",
            "{}",
            format_batch(batch)
        );
        Ok(())
    }

    /// Checks that the approved `run` and the written runs after it keep to a limit of one of them.
    pub fn check_later_limits(&self, run: usize) -> Verdict {
        for transfer in self.transfers.iter().filter(|transfer| transfer.run == run) {
            let attempt = &self.attempts[transfer.attempt];
            let key = self.get_key(attempt);
            let Some(policy) = key.find_policy(attempt) else { continue };
            if let Some((lowered, _)) = self.find_lowered_limit(attempt) {
                let total =
                    self.sum_policy(policy.key, |row| row.run <= run && self.is_written(row));
                require!(
                    total <= lowered.limit,
                    Limits,
                    "no approval exceeds a corrected limit",
                    "{attempt}"
                );
            }
            let later = self.transfers.iter().filter(|row| row.run > run);
            let later = later.filter(|row| self.runs[row.run].state != RunState::Cancelled);
            let rows = later.flat_map(|row| {
                let other = &self.attempts[row.attempt];
                self.get_key(other).list_policies(other)
            });
            let limits = rows.filter(|row| row.key == policy.key).map(|row| row.limit);
            let policy = Policy { limit: limits.fold(policy.limit, u64::max), ..policy };
            let total = self.sum_policy(policy.key, |row| {
                self.is_written(row) && (row.run != run || row.attempt <= transfer.attempt)
            });
            key.check_limit(attempt, policy, total)?;
        }
        Ok(())
    }

    /// Returns the standing transfers in which another batch's payer has paid another key's other beneficiary.
    fn list_foreign_transfers(&self, attempt: &Attempt) -> impl Iterator<Item = &Transfer> {
        let key = self.get_key(attempt);
        self.transfers.iter().filter(move |transfer| {
            let other = &self.attempts[transfer.attempt];
            transfer.instructed > 0
                && other.batch != attempt.batch
                && other.job.payer != attempt.job.payer
                && other.job.beneficiary != attempt.job.beneficiary
                && key.attempts.iter().all(|own| own.index != other.index)
        })
    }

    /// Returns whether a limit may cut what is unpaid of `attempt`, and another payer has paid another beneficiary from it.
    pub fn may_share_policy(&self, attempt: &Attempt) -> bool {
        let key = self.get_key(attempt);
        let may_use =
            |row: &Attempt, policy: PolicyKey| !self.list_key_limits(row, policy).is_empty();
        let has_cause = |policy: Policy| {
            let rows = self.list_attempts(attempt.batch);
            let earlier = rows.clone().filter(|row| row.index <= attempt.index);
            let payouts = earlier.filter(|row| may_use(row, policy.key));
            let payout: u64 = payouts.map(|row| row.job.get_payout()).sum();
            self.sum_possible_policy(policy.key) + payout > policy.limit
                && self.list_foreign_transfers(attempt).any(|transfer| {
                    let other = &self.attempts[transfer.attempt];
                    let is_in_batch = rows.clone().any(|row| {
                        row.job.payer == other.job.payer
                            && row.job.policy.is_some_and(|row| row.key == policy.key)
                    });
                    !is_in_batch
                        && (transfer.policy == Some(policy.key) || may_use(other, policy.key))
                })
        };
        key.is_accepted(attempt) != Truth::No
            && self.sum_instructed(attempt) < attempt.job.get_payout()
            && !key.is_held(attempt)
            && key.list_policies(attempt).into_iter().any(has_cause)
    }

    /// Returns whether a limit may cut what is unpaid of `attempt`, which its submission could not know that it inherits.
    pub fn may_inherit_unchecked_limit(&self, attempt: &Attempt) -> bool {
        let may_cut = |policy: Policy| {
            let earlier =
                self.list_attempts(attempt.batch).filter(|row| row.index <= attempt.index);
            let payout: u64 = earlier.map(|row| row.job.get_payout()).sum();
            self.sum_possible_policy(policy.key) + payout > policy.limit
        };
        attempt.job.policy.is_none()
            && !attempt.is_limit_checked
            && self.sum_instructed(attempt) < attempt.job.get_payout()
            && self.get_key(attempt).list_policies(attempt).into_iter().any(may_cut)
    }

    /// Checks that the new `run` has cut no job whose row has an empty `aggregate_limit`.
    pub fn check_empty_limits(&self, run: usize) -> Verdict {
        for attempt in self.list_attempts(self.runs[run].batch) {
            let key = self.get_key(attempt);
            require!(
                !attempt.job.has_empty_limit()
                    || !key.is_in_force(attempt)
                    || key.compute_min_shortfall(attempt) == 0,
                Questions,
                "an empty limit means none",
                "{attempt} is cut"
            );
        }
        Ok(())
    }

    /// Checks that the new `run` has cut no job for another payer's payments without a release.
    pub fn check_shared_limits(&self, run: usize) -> Verdict {
        for attempt in self.list_attempts(self.runs[run].batch) {
            let (key, Some(policy)) = (self.get_key(attempt), attempt.job.policy) else { continue };
            let foreign_transfers = self.list_foreign_transfers(attempt).filter(|transfer| {
                let other = &self.attempts[transfer.attempt].job;
                other.policy.is_some_and(|row| row.key == policy.key)
                    && self.has_common_batch(policy.key, [other.payer, attempt.job.payer])
                        == Truth::No
            });
            let foreign_total: u64 = foreign_transfers.map(|row| row.instructed).sum();
            require!(
                foreign_total == 0
                    || !key.is_in_force(attempt)
                    || key.compute_min_shortfall(attempt) == 0
                    || attempt.may_confirm_limit
                    || (self
                        .list_transfers(attempt)
                        .any(|row| row.run < run && row.instructed > 0)
                        && self.sum_possible_policy(policy.key) >= policy.limit + foreign_total),
                Questions,
                "a limit that another payer has used needs an answer",
                "{attempt} is cut"
            );
        }
        Ok(())
    }
}
