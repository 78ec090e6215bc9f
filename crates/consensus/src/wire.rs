//! Blocks in the form that the consensus library stores and sends.

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, EncodeSize, Error, Read, Write};
use commonware_consensus::{Heightable, types::Height};
use commonware_cryptography::{Digested, Digestible};
use gerdt_types::{Block, Header, compute_transactions_hash, limits::MAX_BLOCK_BYTES};
use gerdt_types::{encode, get_encoded_length};
use parking_lot::Mutex;
use std::sync::Arc;

pub(crate) use commonware_cryptography::blake3::Digest;

/// Bounds a header that carries the largest valid validator set.
pub(crate) const MAX_HEADER_BYTES: usize = 128 << 10;
const LENGTH_PREFIX_BYTES: usize = size_of::<u32>();
const MAX_ENCODED_BLOCK_BYTES: usize = MAX_HEADER_BYTES + LENGTH_PREFIX_BYTES + MAX_BLOCK_BYTES;
/// Includes the variable-length prefix that [`WireBlock`] adds.
pub(crate) const MAX_WIRE_BLOCK_BYTES: usize = LENGTH_PREFIX_BYTES + MAX_ENCODED_BLOCK_BYTES;

/// A block within the size limit whose transactions match its header, so that the header's hash
/// identifies all of it. The application judges transactions that the live types cannot decode.
#[derive(Clone, Debug)]
pub(crate) struct WireBlock {
    header: Arc<Header>,
    /// All clones share it, so that [`Self::free_transactions`] reaches the library's.
    decoded: Arc<Mutex<Option<Arc<Block>>>>,
    encoding: Bytes,
}

impl WireBlock {
    /// Wraps a block that this node built.
    pub fn seal(block: Block) -> Result<Digested<Self>, Error> {
        if block.header.transactions_hash != compute_transactions_hash(&block.transactions) {
            return Err(Error::Invalid("Block", "transactions do not match transactions_hash"));
        }
        let encoding = encode(&block).into();
        let block = Self::new(block, encoding)?;
        let digest = block.digest();
        Ok(Digested::precomputed(block, digest))
    }

    fn new(block: Block, encoding: Bytes) -> Result<Self, Error> {
        let header_bytes = get_encoded_length(&block.header);
        if encoding.len() - header_bytes > LENGTH_PREFIX_BYTES + MAX_BLOCK_BYTES {
            return Err(Error::Invalid("Block", "transactions exceed MAX_BLOCK_BYTES"));
        }
        let header = Arc::new(block.header.clone());
        Ok(Self { header, decoded: Mutex::new(Some(block.into())).into(), encoding })
    }

    pub fn get_block(&self) -> Arc<Block> {
        let decoded = self.decoded.lock().clone();
        decoded.unwrap_or_else(|| {
            Block::decode_verified(&self.encoding).expect("the encoding is of a valid block").into()
        })
    }

    /// Keeps only the encoding, which takes a fifth of the memory. The library holds the latest block
    /// of every validator.
    pub fn free_transactions(&self) {
        *self.decoded.lock() = None;
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }
}

impl Write for WireBlock {
    fn write(&self, buffer: &mut impl BufMut) {
        self.encoding.write(buffer);
    }
}

impl EncodeSize for WireBlock {
    fn encode_size(&self) -> usize {
        self.encoding.encode_size()
    }
}

impl Read for WireBlock {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, (): &()) -> Result<Self, Error> {
        let encoding = Bytes::read_cfg(buffer, &(..=MAX_ENCODED_BLOCK_BYTES).into())?;
        let block = Block::decode_verified(&encoding)
            .map_err(|error| Error::Wrapped("Block", error.into()))?;
        Self::new(block, encoding)
    }
}

impl Digestible for WireBlock {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Digest(self.header.compute_hash().0)
    }
}

impl Heightable for WireBlock {
    fn height(&self) -> Height {
        Height::new(self.header.height)
    }
}

impl commonware_consensus::Block for WireBlock {
    fn parent(&self) -> Digest {
        Digest(self.header.parent.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_codec::{DecodeExt, Encode};
    use gerdt_types::{Action, Hash, SecretKey, Transaction};

    #[test]
    fn fuzzed_blocks_are_refused_or_have_another_digest() {
        let (chain_id, key) = (Hash([1; 32]), SecretKey::from_seed([2; 32]));
        let mut block = Block::create_genesis(&chain_id);
        let action = Action::CancelBatch { batch: 1 };
        block.transactions = vec![Transaction::sign(&chain_id, &key, None, None, action); 2];
        block.header.transactions_hash = compute_transactions_hash(&block.transactions);
        block.header.next_validators = Some(crate::simulation::create_validator_set(0..1));
        let original = WireBlock::new(block.clone(), encode(&block).into()).unwrap();
        gerdt_fuzz::fuzz_decoder(20_000, &[original.encode()], |bytes| {
            let Ok(block) = WireBlock::decode(Bytes::copy_from_slice(bytes)) else { return false };
            assert_ne!(block.digest(), original.digest());
            assert_eq!(encode(&block.get_block()), block.encoding);
            true
        });
    }
}
