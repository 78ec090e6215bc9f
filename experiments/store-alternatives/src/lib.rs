//! The part of the store's API that its benchmark uses, over the backend named by `BACKEND`:
//! `redb` or `fjall` (flat rows, no authentication) or `jmt` (its nodes and flat rows in fjall, never pruned).

use gerdt_types::{Changes, KeyRange, Row, StateRead, StorageError};
use jmt::{JellyfishMerkleTree, KeyHash, SimpleHasher, storage::*};
use redb::{ReadableDatabase, TableDefinition};
use std::{path::Path, sync::atomic::{AtomicU64, Ordering}};

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");

struct Blake3(blake3::Hasher);
impl SimpleHasher for Blake3 {
    fn new() -> Self { Self(blake3::Hasher::new()) }
    fn update(&mut self, data: &[u8]) { self.0.update(data); }
    fn finalize(self) -> [u8; 32] { self.0.finalize().into() }
}

struct NodeReader<'a>(&'a fjall::Keyspace);
impl TreeReader for NodeReader<'_> {
    fn get_node_option(&self, key: &NodeKey) -> anyhow::Result<Option<Node>> {
        Ok(self.0.get(encode_node_key(key))?.map(|bytes| borsh::from_slice(&bytes).unwrap()))
    }
    fn get_value_option(&self, _: u64, _: KeyHash) -> anyhow::Result<Option<Vec<u8>>> { Ok(None) }
    fn get_rightmost_leaf(&self) -> anyhow::Result<Option<(NodeKey, LeafNode)>> { Ok(None) }
}

fn encode_node_key(key: &NodeKey) -> Vec<u8> {
    borsh::to_vec(&(key.version().to_be_bytes(), key)).unwrap()
}

pub enum Store {
    Redb(redb::Database),
    Fjall { database: fjall::Database, rows: fjall::Keyspace, nodes: Option<fjall::Keyspace>, version: AtomicU64 },
}

impl Store {
    pub fn open(directory: impl AsRef<Path>) -> anyhow::Result<Self> {
        let backend = std::env::var("BACKEND")?;
        if backend == "redb" {
            return Ok(Self::Redb(redb::Builder::new().set_cache_size(160 << 20).create(directory.as_ref().join("rows"))?));
        }
        let database = fjall::Database::builder(directory).cache_size(96 << 20).open()?;
        let rows = database.keyspace("rows", Default::default)?;
        let nodes = (backend == "jmt").then(|| database.keyspace("nodes", Default::default)).transpose()?;
        Ok(Self::Fjall { database, rows, nodes, version: AtomicU64::new(0) })
    }

    pub fn commit(&self, _: u64, changes: &Changes, _: &Changes) -> anyhow::Result<()> {
        match self {
            Self::Redb(database) => {
                let transaction = database.begin_write()?;
                let mut table = transaction.open_table(TABLE)?;
                for (key, value) in changes {
                    match value { Some(value) => table.insert(&key[..], &value[..])?, None => table.remove(&key[..])? };
                }
                drop(table);
                transaction.commit()?;
            }
            Self::Fjall { database, rows, nodes, version } => {
                let mut batch = database.batch().durability(Some(fjall::PersistMode::SyncData));
                for (key, value) in changes {
                    match value { Some(value) => batch.insert(rows, &key[..], &value[..]), None => batch.remove(rows, &key[..]) }
                }
                if let Some(nodes) = nodes {
                    let values = changes.iter().map(|(key, value)| (KeyHash::with::<Blake3>(key), value.clone()));
                    let (_, update) = JellyfishMerkleTree::<_, Blake3>::new(&NodeReader(nodes)).put_value_set(values, version.fetch_add(1, Ordering::Relaxed))?;
                    for (key, node) in update.node_batch.nodes() {
                        batch.insert(nodes, encode_node_key(key), borsh::to_vec(node)?);
                    }
                }
                batch.commit()?;
            }
        }
        Ok(())
    }

    pub fn get_snapshot(&self) -> &Self { self }

    /// No backend can prove a range, so the benchmark's proof figures do not apply.
    pub fn prove_range(&self, _: &KeyRange, _: usize, _: usize) -> Result<(), StorageError> { Ok(()) }
}

impl StateRead for Store {
    fn get_bytes(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(match self {
            Self::Redb(database) => database.begin_read().unwrap().open_table(TABLE).unwrap().get(key).unwrap().map(|value| value.value().to_vec()),
            Self::Fjall { rows, .. } => rows.get(key).unwrap().map(|value| value.to_vec()),
        })
    }

    fn scan_bytes(&self, range: &KeyRange, max_rows: usize) -> Result<Vec<Row>, StorageError> {
        let range = &range.start[..]..range.end.as_deref().unwrap();
        Ok(match self {
            Self::Redb(database) => database.begin_read().unwrap().open_table(TABLE).unwrap().range(range).unwrap().take(max_rows).map(Result::unwrap).map(|(key, value)| (key.value().to_vec(), value.value().to_vec())).collect(),
            Self::Fjall { rows, .. } => rows.range(range).take(max_rows).map(|row| row.into_inner().unwrap()).map(|(key, value)| (key.to_vec(), value.to_vec())).collect(),
        })
    }
}
