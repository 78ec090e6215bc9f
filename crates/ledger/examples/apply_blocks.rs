//! Applies the blocks on stdin, for the comparison in `src/tests/released_ledgers.rs`. It must also
//! compile in the trees of the releases.
//!
//! It reads the genesis as JSON text, then a header and encoded transactions per block. For each
//! block it writes which transactions it could decode, and the state after it.

use borsh::BorshDeserialize;
use gerdt_ledger::{apply_block, create_genesis_changes};
use gerdt_types::{Block, Changes, Genesis, Header, Transaction, decode, encode};
use std::collections::BTreeMap;
use std::error::Error;
use std::io::{self, BufRead, Write};

fn commit_changes(state: &mut BTreeMap<Vec<u8>, Vec<u8>>, changes: &Changes) {
    for (key, value) in changes.iter() {
        match value {
            Some(value) => state.insert(key.to_vec(), value.to_vec()),
            None => state.remove(AsRef::<[u8]>::as_ref(&key)),
        };
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    let genesis: Genesis = serde_json::from_str(&String::deserialize_reader(&mut input)?)?;
    let mut state = BTreeMap::new();
    commit_changes(&mut state, &create_genesis_changes(&genesis));
    while !input.fill_buf()?.is_empty() {
        let (header, encodings) = <(Header, Vec<Vec<u8>>)>::deserialize_reader(&mut input)?;
        let results = Vec::from_iter(encodings.iter().map(|bytes| decode::<Transaction>(bytes)));
        let decoding_results = Vec::from_iter(results.iter().map(Result::is_ok));
        let block = Block { header, transactions: results.into_iter().flatten().collect() };
        let changes = apply_block(&genesis, &state, &block)?;
        commit_changes(&mut state, &changes);
        output.write_all(&encode(&(decoding_results, &state)))?;
        output.flush()?;
    }
    Ok(())
}
