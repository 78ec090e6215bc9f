//! How a Byzantine validator answers a peer's state sync.

use gerdt_types::{Height, hash_value};
use gerdt_validator::{PartId, SyncReply};
use serde::{Deserialize, Serialize};

/// How a validator answers a peer's state sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncPolicy {
    #[default]
    Honest,
    /// Makes true offers, and flips a bit in every part but the first manifest page.
    Corrupt,
    /// Makes true offers and serves nothing, like a peer that prunes during the download.
    Stall,
    /// Offers a false state at a huge height.
    FalseOffer,
}

impl SyncPolicy {
    pub const DISHONEST: [Self; 3] = [Self::Corrupt, Self::Stall, Self::FalseOffer];

    pub(super) fn alter_reply(self, mut reply: SyncReply) -> Option<SyncReply> {
        match (self, &mut reply) {
            (Self::Corrupt, SyncReply::Part { id, bytes, .. })
                if *id != PartId::ManifestPage(0) =>
            {
                *bytes.last_mut()? ^= 1
            }
            (Self::Stall, SyncReply::Part { .. }) => return None,
            (Self::FalseOffer, SyncReply::Offers(offers)) => {
                for offer in offers {
                    offer.state.height = Height::MAX - offer.state.height;
                    offer.state.root = hash_value("false state", &offer.state.root);
                }
            }
            _ => {}
        }
        Some(reply)
    }
}
