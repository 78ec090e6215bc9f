//! Stores of final blocks and certificates that close two gaps in the library's archive.

use super::Archive;
use crate::wire::{Digest, WireBlock};
use crate::{Runtime, committee::Finalization, scheme::Scheme};
use commonware_consensus::marshal::store::{Blocks, Certificates};
use commonware_consensus::types::Height;
use commonware_cryptography::Digestible;
use commonware_runtime::Handle;
use commonware_storage::archive::{self, Identifier};
use std::sync::Arc;

/// Syncs each certificate as it is stored. The library's archive returns buffered writes, so a
/// proof could otherwise reach a client and then be lost in a crash.
pub(super) struct DurableCertificates<E: Runtime>(pub Archive<E, Finalization>);

impl<E: Runtime> Certificates for DurableCertificates<E> {
    type BlockDigest = Digest;
    type Commitment = Digest;
    type Scheme = Scheme;
    type Error = archive::Error;

    async fn put(
        self,
        height: Height,
        digest: Digest,
        finalization: &Finalization,
    ) -> Result<Self, Self::Error> {
        self.0.put(height, digest, finalization).await?.sync().await.map(Self)
    }

    /// `put` has synced everything. A second sync would only write the library's hint of how much
    /// a restart need not validate, which it also writes after each section.
    async fn sync(self) -> Result<Self, Self::Error> {
        Ok(self)
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Finalization>, Self::Error> {
        self.0.get(id).await
    }

    async fn has(&self, height: Height) -> Result<bool, Self::Error> {
        self.0.has(height).await
    }

    async fn prune(self, min_height: Height) -> Result<Self, Self::Error> {
        Certificates::prune(self.0, min_height).await.map(Self)
    }

    fn last_index(&self) -> Option<Height> {
        self.0.last_index()
    }

    fn ranges_from(&self, height: Height) -> impl Iterator<Item = (Height, Height)> {
        self.0.ranges_from(height)
    }
}

/// Rehashes each block before it is stored as final. The library trusts the index of its proposal
/// cache, where two torn writes to one page can revive an entry that points to another block.
pub(super) struct CheckedBlocks<E: Runtime>(pub Archive<E, Arc<WireBlock>>);

impl<E: Runtime> Blocks for CheckedBlocks<E> {
    type Block = Arc<WireBlock>;
    type Error = archive::Error;

    async fn put(self, digest: Digest, block: &Self::Block) -> Result<Self, Self::Error> {
        if block.digest() != digest {
            return Err(archive::Error::RecordCorrupted);
        }
        self.0.put(digest, block).await.map(Self)
    }

    async fn sync(self) -> Result<Self, Self::Error> {
        self.0.sync().await.map(Self)
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), Self::Error> {
        self.0.start_sync().await.map(|(archive, handle)| (Self(archive), handle))
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Self::Block>, Self::Error> {
        self.0.get(id).await
    }

    async fn prune(self, min_height: Height) -> Result<Self, Self::Error> {
        Blocks::prune(self.0, min_height).await.map(Self)
    }

    fn missing_items(&self, start: Height, max_count: usize) -> Vec<Height> {
        self.0.missing_items(start, max_count)
    }

    fn next_gap(&self, height: Height) -> (Option<Height>, Option<Height>) {
        self.0.next_gap(height)
    }

    fn last_index(&self) -> Option<Height> {
        self.0.last_index()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::open_archive;
    use commonware_runtime::{Runner, deterministic};
    use gerdt_types::{Block, Hash};

    #[test]
    fn a_block_is_not_stored_under_another_digest() {
        deterministic::Runner::default().start(|context| async move {
            let [block, other_block] = [1, 2]
                .map(|byte| WireBlock::seal(Block::create_genesis(&Hash([byte; 32]))).unwrap());
            let blocks = CheckedBlocks(open_archive(&context, "blocks", ()).await.unwrap());
            let blocks = blocks.put(block.digest(), &block.inner_shared()).await.unwrap();
            let result = blocks.put(other_block.digest(), &block.inner_shared()).await;
            assert!(matches!(result, Err(archive::Error::RecordCorrupted)));
        });
    }
}
