//! A bounded set of connections or requests, and which of them to evict at its limit.
//!
//! A newcomer never waits: whoever held every slot could then keep a challenge out while its window closes.

use super::identity::{Holder, Identity};
use gerdt_types::{Amount, PublicKey};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

/// A part of a holder's slots: those of one signer, or an address's busy or idle connections.
type Member = (Option<PublicKey>, bool);

/// Which of a member's slots is evicted.
#[derive(Clone, Copy)]
pub(super) enum EvictionOrder {
    OldestFirst,
    NewestFirst,
}

#[derive(Default)]
struct Holding {
    funds: Amount,
    slot_count: usize,
    /// The token that evicts each slot, by sequence number.
    members: HashMap<Member, BTreeMap<u64, CancellationToken>>,
}

#[derive(Clone, Copy, PartialEq)]
struct SlotId {
    holder: Holder,
    member: Member,
    number: u64,
}

pub(super) struct SlotTable {
    order: EvictionOrder,
    /// The slots of a [`Holder::ReservedKey`] that are evicted last.
    reserved_count: usize,
    /// Whether a key's further slots go before any key's only one. A worker needs only one connection,
    /// but several requests, which one account with many keys could otherwise take from it.
    protects_only_slots: bool,
    holdings: HashMap<Holder, Holding>,
    pub slot_count: usize,
    next_number: u64,
}

pub(super) type SharedSlotTable = Arc<Mutex<SlotTable>>;

impl SlotTable {
    pub fn new(order: EvictionOrder, reserved_count: usize) -> SharedSlotTable {
        let (holdings, protects_only_slots, slot_count, next_number) = Default::default();
        let table =
            Self { order, reserved_count, protects_only_slots, holdings, slot_count, next_number };
        Mutex::new(table).into()
    }

    /// Returns a table in which a rich account's uploads displace no watcher's connection.
    pub fn for_established_connections(reserved_count: usize) -> SharedSlotTable {
        let table = Self::new(EvictionOrder::NewestFirst, reserved_count);
        table.lock().protects_only_slots = true;
        table
    }

    fn insert_slot(&mut self, holder: Holder, member: Member, token: CancellationToken) -> SlotId {
        let (holding, number) = (self.holdings.entry(holder).or_default(), self.next_number);
        holding.members.entry(member).or_default().insert(number, token);
        holding.slot_count += 1;
        self.slot_count += 1;
        self.next_number += 1;
        SlotId { holder, member, number }
    }

    fn remove_slot(&mut self, id: SlotId) -> Option<CancellationToken> {
        let holding = self.holdings.get_mut(&id.holder)?;
        let slots = holding.members.get_mut(&id.member)?;
        let token = slots.remove(&id.number)?;
        if slots.is_empty() {
            holding.members.remove(&id.member);
        }
        holding.slot_count -= 1;
        self.slot_count -= 1;
        if holding.slot_count == 0 {
            self.holdings.remove(&id.holder);
        }
        Some(token)
    }

    /// The greatest rank loses a slot: an anonymous holder, or else that with the least funds per slot.
    fn rank_holding(&self, holder: Holder, holding: &Holding) -> (bool, u128) {
        let Holding { funds, slot_count, members } = holding;
        if matches!(holder, Holder::ReservedKey(_)) && *slot_count <= self.reserved_count {
            return (false, 0);
        }
        let slots_per_funds = ((*slot_count as u128) << 96) / u128::from(funds.0.max(1));
        let has_further_slots = self.protects_only_slots && *slot_count > members.len();
        (holder.is_anonymous() || has_further_slots, slots_per_funds)
    }

    /// Selects from the largest member of the holders with the greatest rank.
    fn select_victim(&self) -> Option<SlotId> {
        let ranks = self.holdings.iter().map(|(&key, holding)| self.rank_holding(key, holding));
        let ranks = Vec::from_iter(ranks);
        let max_rank = ranks.iter().max()?;
        let holdings = self.holdings.iter().zip(&ranks).filter(|(_, rank)| *rank == max_rank);
        let candidates = holdings.flat_map(|((&holder, holding), _)| {
            holding.members.iter().filter_map(move |(&member, slots)| {
                let (number, priority) = match self.order {
                    EvictionOrder::OldestFirst => slots.keys().next().map(|&key| (key, !key)),
                    EvictionOrder::NewestFirst => slots.keys().next_back().map(|&key| (key, key)),
                }?;
                let is_idle = !member.1;
                Some(((slots.len(), is_idle, priority), SlotId { holder, member, number }))
            })
        });
        candidates.max_by_key(|(priority, _)| *priority).map(|(_, id)| id)
    }
}

/// An entry of a [`SlotTable`], which dropping it removes.
pub(super) struct Slot {
    table: SharedSlotTable,
    id: Mutex<SlotId>,
}

impl Slot {
    /// Adds a slot whose eviction cancels `token`. Beyond `max_count` this evicts a slot, and
    /// returns `None` if that would be the new one.
    pub fn acquire(
        table: &SharedSlotTable,
        max_count: usize,
        identity: Identity,
        token: CancellationToken,
    ) -> Option<Self> {
        let mut state = table.lock();
        let id = state.insert_slot(identity.holder, (identity.signer, false), token);
        state.holdings.get_mut(&id.holder)?.funds = identity.funds;
        if state.slot_count > max_count {
            let victim = state.select_victim()?;
            let token = state.remove_slot(victim)?;
            if victim == id {
                return None;
            }
            token.cancel();
        }
        Some(Self { table: table.clone(), id: id.into() })
    }

    /// Makes the slot its holder's newest, and replaces its `token`, unless it has been evicted.
    pub fn renew(&self, is_busy: bool, token: &CancellationToken) {
        let (mut id, mut state) = (self.id.lock(), self.table.lock());
        // Inserting first keeps the holding and its funds.
        let new_id = state.insert_slot(id.holder, (id.member.0, is_busy), token.clone());
        match state.remove_slot(*id) {
            Some(_) => *id = new_id,
            None => {
                state.remove_slot(new_id);
                token.cancel();
            }
        }
    }

    pub fn set_funds(&self, funds: Amount) {
        let holder = self.id.lock().holder;
        if let Some(holding) = self.table.lock().holdings.get_mut(&holder) {
            holding.funds = funds;
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.lock().remove_slot(*self.id.get_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns which of the slots of (account, signer, funds) remain. Account 0 is a reserved key.
    fn list_retained_slots(max_count: usize, slots: &[(u8, u8, u64)]) -> Vec<bool> {
        list_retained_slots_in(SlotTable::for_established_connections(2), max_count, slots)
    }

    fn list_retained_slots_in(
        table: SharedSlotTable,
        max_count: usize,
        slots: &[(u8, u8, u64)],
    ) -> Vec<bool> {
        let slots = Vec::from_iter(slots.iter().map(|&(account, signer, funds)| {
            let (key, token) = (PublicKey([account; 32]), CancellationToken::new());
            let holder = if account == 0 { Holder::ReservedKey(key) } else { Holder::Account(key) };
            let signer = Some(PublicKey([signer; 32]));
            let identity = Identity { holder, signer, funds: Amount(funds) };
            (Slot::acquire(&table, max_count, identity, token.clone()), token)
        }));
        let retained = slots.iter().map(|(slot, token)| slot.is_some() && !token.is_cancelled());
        let retained = retained.collect();
        drop(slots);
        assert!(table.lock().holdings.is_empty());
        retained
    }

    #[test]
    fn only_larger_funds_displace_an_established_slot() {
        let actual = list_retained_slots(2, &[(1, 1, 10), (2, 2, 20), (3, 3, 10), (4, 4, 9)]);
        assert_eq!(actual, [true, true, false, false]);
        let actual = list_retained_slots(2, &[(1, 1, 10), (2, 2, 20), (3, 3, 11)]);
        assert_eq!(actual, [false, true, true]);
    }

    #[test]
    fn the_keys_of_an_account_divide_its_funds() {
        let actual = list_retained_slots(3, &[(2, 2, 25), (2, 3, 25), (2, 4, 25), (1, 1, 10)]);
        assert_eq!(actual, [true, true, false, true]);
    }

    #[test]
    fn further_slots_of_a_rich_key_do_not_displace_the_only_one_of_another() {
        let actual = list_retained_slots(2, &[(1, 1, 1), (2, 2, 1000), (2, 2, 1000)]);
        assert_eq!(actual, [true, true, false]);
    }

    #[test]
    fn the_keys_of_a_poor_account_do_not_displace_the_further_requests_of_another() {
        let table = SlotTable::new(EvictionOrder::OldestFirst, 2);
        let slots = [(1, 1, 100), (1, 1, 100), (2, 2, 100), (2, 3, 100), (2, 4, 100)];
        assert_eq!(list_retained_slots_in(table, 4, &slots), [true, true, false, true, true]);
    }

    #[test]
    fn a_reserved_key_needs_no_funds_up_to_its_reserved_count() {
        let slots = [(1, 1, u64::MAX), (2, 2, 9), (3, 3, 9), (0, 0, 0), (0, 0, 0), (0, 0, 0)];
        assert_eq!(list_retained_slots(3, &slots), [true, false, false, true, true, false]);
    }
}
