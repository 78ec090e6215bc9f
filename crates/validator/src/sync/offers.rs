//! The peers' current offers, and the choice of one to download.

use super::Offer;
use gerdt_types::{Hash, Height, PublicKey, get_encoded_length, hash_value};
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// The offers of a peer that has not repeated them for this long are withdrawn.
const OFFER_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds what one peer can make this node store and compare. It suffices for 200 GB of state.
const MAX_OFFER_BYTES: usize = 32 << 10;
const MAX_OFFERS_PER_PEER: usize = 8;

fn hash_offer(offer: &Offer) -> Hash {
    hash_value("offer", offer)
}

/// Each peer's latest offers by hash, with their expiry time. Comparing the offers themselves would
/// let f peers with long, nearly equal ones cost gigabytes of reads per selection.
#[derive(Default)]
pub(super) struct OfferTable(BTreeMap<PublicKey, (BTreeMap<Hash, Offer>, SystemTime)>);

impl OfferTable {
    pub fn record_offers(&mut self, peer: PublicKey, offers: Vec<Offer>, now: SystemTime) {
        let offers = offers
            .into_iter()
            .take(MAX_OFFERS_PER_PEER)
            .filter(|offer| get_encoded_length(offer) <= MAX_OFFER_BYTES)
            .map(|offer| (hash_offer(&offer), offer));
        self.0.insert(peer, (offers.collect(), now + OFFER_TIMEOUT));
    }

    /// Removes the offers that have expired, and those of peers that are not validators now.
    pub fn remove_stale_offers(
        &mut self,
        now: SystemTime,
        is_validator: impl Fn(&PublicKey) -> bool,
    ) {
        self.0.retain(|peer, (_, expiry)| *expiry > now && is_validator(peer));
    }

    /// Returns the peers that make `offer`.
    pub fn list_peers(&self, offer: &Offer) -> Vec<PublicKey> {
        let hash = hash_offer(offer);
        self.0
            .iter()
            .filter(|(_, (offers, _))| offers.contains_key(&hash))
            .map(|(peer, _)| *peer)
            .collect()
    }

    /// Returns whether `offer` has lost its `required_count` peers and another has them. Silence alone
    /// ends no download: on a slow link the offers wait behind its parts.
    pub fn is_replaced(&self, offer: &Offer, required_count: usize) -> bool {
        self.list_peers(offer).len() < required_count
            && self.select_offer(0, required_count).is_some()
    }

    /// Returns whether a newer offer has over an eighth more peers than `offer`.
    pub fn has_better_offer(&self, offer: &Offer) -> bool {
        let peer_count = self.list_peers(offer).len();
        self.select_offer(offer.state.height + 1, peer_count + peer_count / 8 + 1).is_some()
    }

    /// Returns the highest offer from `min_height` on that `required_count` peers make.
    pub fn select_offer(&self, min_height: Height, required_count: usize) -> Option<&Offer> {
        let mut tallies = BTreeMap::new();
        for (hash, offer) in self.0.values().flat_map(|(offers, _)| offers) {
            tallies.entry(hash).or_insert((offer, 0)).1 += 1;
        }
        tallies
            .into_values()
            .filter(|(offer, count)| offer.state.height >= min_height && *count >= required_count)
            .map(|(offer, _)| offer)
            .max_by_key(|offer| offer.state.height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gerdt_types::StateCommitment;

    const START: SystemTime = SystemTime::UNIX_EPOCH;

    fn create_offer(height: Height) -> Offer {
        let state = StateCommitment { height, root: Hash([1; 32]) };
        Offer { state, size_bytes: 1, manifest_hashes: vec![Hash([2; 32])] }
    }

    #[test]
    fn an_offer_is_replaced_once_only_a_newer_one_has_the_required_peers() {
        let mut table = OfferTable::default();
        for (peer_index, heights, expected) in [
            (0, &[64][..], false),
            (1, &[64], false),
            (0, &[72], false),
            (2, &[64, 72], false),
            (1, &[72], true),
        ] {
            let offers = heights.iter().copied().map(create_offer).collect();
            table.record_offers(PublicKey([peer_index; 32]), offers, START);
            let actual = table.is_replaced(&create_offer(64), 2);
            assert_eq!(actual, expected, "peer {peer_index} offers {heights:?}");
        }
    }

    #[test]
    fn a_newer_offer_is_better_only_with_more_peers() {
        let mut table = OfferTable::default();
        for index in 0..8 {
            table.record_offers(PublicKey([index; 32]), [64, 72].map(create_offer).into(), START);
        }
        let outcomes = [8, 9].map(|index| {
            table.record_offers(PublicKey([index; 32]), vec![create_offer(72)], START);
            [64, 72].map(|height| table.has_better_offer(&create_offer(height)))
        });
        assert_eq!(outcomes, [[false, false], [true, false]]);
    }

    #[test]
    fn only_an_offer_from_enough_distinct_validators_is_selected() {
        let mut table = OfferTable::default();
        let false_manifest = Offer { manifest_hashes: vec![], ..create_offer(128) };
        let false_offers = vec![create_offer(u64::MAX), create_offer(u64::MAX), false_manifest];
        table.record_offers(PublicKey([0; 32]), false_offers, START);
        table.record_offers(PublicKey([1; 32]), [64, 96, 128].map(create_offer).into(), START);
        assert_eq!(table.select_offer(0, 2), None);

        table.record_offers(PublicKey([2; 32]), [64, 96].map(create_offer).into(), START);
        assert_eq!(table.select_offer(0, 2), Some(&create_offer(96)));
        assert_eq!(table.select_offer(97, 2), None);

        table.remove_stale_offers(START, |peer| *peer != PublicKey([2; 32]));
        assert_eq!(table.select_offer(0, 2), None);
        table.remove_stale_offers(START + OFFER_TIMEOUT, |_| true);
        assert_eq!(table.select_offer(0, 1), None);
    }
}
