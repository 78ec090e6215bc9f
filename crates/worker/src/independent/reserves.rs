//! Decides which jobs an independent watcher's funds cover.
//!
//! All extensions of a job lead to a whole replay (C10), so their price protects it however slow it
//! is. A job is *covered* while that price is reserved for it. Only the job itself spends or
//! releases its reserve. `journal/watcher-reserves.md` compares the alternatives.

use std::{cmp::Reverse, collections::BTreeMap};

use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_types::limits::{MAX_EXTENSION_COUNT, MAX_FEE_MULTIPLIER};
use gerdt_types::{Account, Amount, JobId, compute_extension_price};

/// An upper bound on the size of an extension, and on that of a claim without its trace.
const TRANSACTION_BASE_BYTES: u64 = 256;

/// Limits the traces of the claims that are not yet on the ledger to half of a mempool lane. Further
/// lies keep the reserves of their extensions, so that a backlog of large traces closes no window.
const MAX_PENDING_TRACE_BYTES: u64 = 16 << 20;

/// What a job without this watcher's claim can still cost.
#[derive(Clone, Copy, Debug)]
pub(super) struct Exposure {
    pub id: JobId,
    pub bond: Amount,
    pub full_extension_price: Amount,
    pub extension_count: u8,
    /// Whether the job is executed, or a thread will take it when its window assumes (C6).
    pub has_core: bool,
    /// Whether a standing trace differs from this watcher's.
    pub has_lie: bool,
    /// Whether the job needs a transaction, and its deadline may be too near for one.
    pub is_late: bool,
    /// The size of this watcher's trace, if its account may claim the job (C4).
    pub trace_bytes: Option<u64>,
}

/// What a reserve pays for.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Purpose {
    /// The extensions until the job has had this many.
    Extensions(u8),
    /// A claim, and the extensions up to this count, of which one may be sent before or beside it. It
    /// stays reserved if the lie falls first, because the claim may still be included.
    Bond(u8),
}

const ALL_EXTENSIONS: Purpose = Purpose::Extensions(MAX_EXTENSION_COUNT);

impl Purpose {
    pub fn is_bond(self) -> bool {
        matches!(self, Self::Bond(_))
    }
}

/// The purpose and amount of each job's reserve.
pub(super) type Reserves = BTreeMap<JobId, (Purpose, u64)>;

pub(super) struct Funds {
    /// Read with the claims and after the extension counts, so it has paid for all that they show.
    pub account: Account,
    /// Read before the exposures, so it has paid for nothing that they omit.
    pub earlier_balance: Amount,
    pub min_fee_per_kib: Amount,
}

impl Funds {
    /// Includes the transaction fees at the highest surcharge (B3).
    fn compute_cost(&self, job: &Exposure, purpose: Purpose) -> u64 {
        let max_fee_per_kib = self.min_fee_per_kib.0.saturating_mul(MAX_FEE_MULTIPLIER);
        let compute_fee = |trace_bytes| {
            max_fee_per_kib.saturating_mul(TRANSACTION_BASE_BYTES + trace_bytes).div_ceil(1024)
        };
        let (end_count, claim_cost) = match purpose {
            Purpose::Extensions(end_count) => (end_count, 0),
            Purpose::Bond(end_count) => {
                (end_count, job.bond.0.saturating_add(compute_fee(job.trace_bytes.unwrap_or(0))))
            }
        };
        let indexes = job.extension_count..end_count;
        let fees = indexes.len() as u64 * compute_fee(0);
        let price = compute_extension_price(job.full_extension_price, indexes);
        price.0.saturating_add(fees).saturating_add(claim_cost)
    }

    /// Returns the balance plus bonds with which each of `jobs` that has a core is covered.
    pub fn compute_needed_funds(&self, jobs: &[Exposure]) -> Amount {
        let costs = jobs.iter().map(|job| self.compute_cost(job, ALL_EXTENSIONS));
        let total = costs.fold(0, u64::saturating_add);
        Amount(total.saturating_add(total.max(self.account.bonded.0)))
    }
}

/// Reserves with their sums.
struct Allocation<'a> {
    funds: &'a Funds,
    reserves: Reserves,
    /// The sums for extensions and for bonds.
    totals: [u64; 2],
}

impl Allocation<'_> {
    /// Replaces the reserve of `job`, unless that raises the sum of all reserves above `balance`, or
    /// the sum of those of its kind above `max_total`.
    fn try_reserve(&mut self, job: &Exposure, purpose: Purpose, balance: Amount, max_total: u64) {
        let (cost, mut totals) = (self.funds.compute_cost(job, purpose), self.totals);
        let (old_purpose, old_cost) = self.reserves.get(&job.id).copied().unwrap_or((purpose, 0));
        let [old_index, index] = [old_purpose, purpose].map(get_total_index);
        totals[old_index] -= old_cost;
        totals[index] = totals[index].saturating_add(cost);
        let is_affordable =
            totals[0].saturating_add(totals[1]) <= balance.0 && totals[index] <= max_total;
        if is_affordable || cost <= old_cost {
            self.totals = totals;
            self.reserves.insert(job.id, (purpose, cost));
        }
    }

    fn has_bond(&self, job: &Exposure) -> bool {
        self.reserves.get(&job.id).is_some_and(|(purpose, _)| purpose.is_bond())
    }

    fn create_bond_purpose(&self, job: &Exposure) -> Purpose {
        match self.reserves.get(&job.id) {
            Some(&(Purpose::Extensions(count), _)) => {
                Purpose::Bond(count.min(job.extension_count + 1))
            }
            Some((Purpose::Bond(_), _)) => {
                Purpose::Bond(MAX_EXTENSION_COUNT.min(job.extension_count + 1))
            }
            None => Purpose::Bond(0),
        }
    }

    fn try_cover(&mut self, job: &Exposure, purpose: Purpose, max_total: u64) {
        if !has_full_reserve(&self.reserves, job.id) {
            self.try_reserve(job, purpose, self.funds.account.balance, max_total);
        }
    }
}

/// A reserve that a late job gains is spent, but promises nothing until the job is no longer late.
pub(super) fn is_covered(reserves: &Reserves, job: &Exposure, was_covered: bool) -> bool {
    has_full_reserve(reserves, job.id) && (was_covered || !job.is_late)
}

pub(super) fn has_full_reserve(reserves: &Reserves, id: JobId) -> bool {
    matches!(reserves.get(&id), Some((Purpose::Bond(_) | ALL_EXTENSIONS, _)))
}

fn get_total_index(purpose: Purpose) -> usize {
    purpose.is_bond().into()
}

/// Returns the reserves of `jobs`, which are in order of execution. The *funds* are the account's
/// balance plus its bonds.
///
/// 1. Each job keeps its reserve, unless the balance has fallen for another reason.
/// 2. A lie is covered from any unreserved balance. If that is too little, it buys one extension.
/// 3. Any other job that has a core is covered, up to half of the funds for all extensions.
/// 4. A bond replaces a lie's extensions, the largest first, up to half of the funds for all bonds
///    and up to [`MAX_PENDING_TRACE_BYTES`].
///
/// The reserves of other jobs in `old_reserves` stay if `has_unread_jobs`.
pub(super) fn update_reserves(
    mut old_reserves: Reserves,
    jobs: &[Exposure],
    has_unread_jobs: bool,
    funds: &Funds,
) -> Reserves {
    let Account { balance, bonded, .. } = funds.account;
    let half_funds = balance.0.midpoint(bonded.0);
    let kept_jobs =
        Vec::from_iter(jobs.iter().filter_map(|job| Some((job, old_reserves.remove(&job.id)?.0))));
    let (reserves, mut totals) = (if has_unread_jobs { old_reserves } else { [].into() }, [0; 2]);
    reserves.values().for_each(|&(purpose, cost)| totals[get_total_index(purpose)] += cost);
    let mut allocation = Allocation { funds, reserves, totals };
    for (job, purpose) in kept_jobs {
        let cannot_claim = purpose.is_bond() && job.trace_bytes.is_none();
        let purpose = if cannot_claim { ALL_EXTENSIONS } else { purpose };
        allocation.try_reserve(job, purpose, balance.max(funds.earlier_balance), u64::MAX);
    }
    let lies = jobs.iter().filter(|job| job.has_lie);
    for job in lies.clone() {
        allocation.try_cover(job, ALL_EXTENSIONS, u64::MAX);
        if job.trace_bytes.is_some() {
            // With its one fee, a low bond can cost less.
            allocation.try_cover(job, allocation.create_bond_purpose(job), u64::MAX);
        }
    }
    for job in lies.clone() {
        allocation.try_cover(job, Purpose::Extensions(job.extension_count + 1), u64::MAX);
    }
    for job in jobs.iter().filter(|job| job.has_core) {
        allocation.try_cover(job, ALL_EXTENSIONS, half_funds);
    }
    let mut claims = Vec::from_iter(lies.filter_map(|job| Some((job, job.trace_bytes?))));
    claims.sort_by_key(|(job, _)| (!allocation.has_bond(job), Reverse(job.bond)));
    let mut pending_bytes = 0;
    for (job, trace_bytes) in claims {
        if pending_bytes >= MAX_PENDING_TRACE_BYTES && !allocation.has_bond(job) {
            break;
        }
        let purpose = allocation.create_bond_purpose(job);
        allocation.try_reserve(job, purpose, balance, half_funds.saturating_sub(bonded.0));
        pending_bytes += if allocation.has_bond(job) { trace_bytes } else { 0 };
    }
    allocation.reserves
}

#[cfg(test)]
mod tests;
