//! The window of chunks that await their receipts.

use crate::mock::*;
use gerdt_types::{Action, hash_program};
use gerdt_vm::assembler;
use std::{collections::BTreeMap, time::Duration};

const CHUNK_COUNT: usize = 100;
const MIN_WINDOW_SIZE: usize = 24;
/// A receipt counts as late after 9 blocks.
const DELAY_BLOCKS: u64 = 10;

/// Uploads a program whose chunks from `first_late_index` on wait for [`DELAY_BLOCKS`]. Returns the
/// most chunks that were pending at once.
async fn count_pending_chunks(first_late_index: u32) -> usize {
    let network = Network::start().await;
    network.chain.lock().is_stopped = true;
    let elf = assembler::build_elf(&[assembler::ecall()], &vec![1; CHUNK_COUNT << 16]);
    let (mut pending, mut max_count) = (BTreeMap::new(), 0);
    let produce_blocks = async {
        loop {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let chain = &mut *network.chain.lock();
            let height = chain.get_height();
            for transaction in chain.mempool.drain(..) {
                let Action::UploadProgram { chunk_index, .. } = transaction.body.action else {
                    panic!("unexpected action {:?}", transaction.body.action)
                };
                let due_height = height + DELAY_BLOCKS * u64::from(chunk_index >= first_late_index);
                pending.entry(chunk_index).or_insert((due_height, transaction));
            }
            max_count = max_count.max(pending.len());
            let due_chunks = pending.extract_if(.., |_, (due_height, _)| *due_height <= height);
            chain.mempool.extend(due_chunks.map(|(_, (_, transaction))| transaction));
            chain.produce_block();
        }
    };
    let (client, signer) = (network.create_client(), create_signer(0));
    tokio::select! {
        program = run_with_timeout(client.upload_program(&signer, &elf)) => {
            assert_eq!(program.unwrap(), hash_program(&elf));
        }
        () = produce_blocks => {}
    }
    max_count
}

#[tokio::test]
async fn late_receipts_keep_the_window_at_its_minimum_and_the_upload_completes() {
    let max_count = count_pending_chunks(0).await;
    assert!(max_count <= MIN_WINDOW_SIZE, "{max_count} chunks were pending");
}

#[tokio::test]
async fn an_upload_completes_while_its_grown_window_shrinks() {
    let max_count = count_pending_chunks(8).await;
    assert!(max_count <= MIN_WINDOW_SIZE + 8, "{max_count} chunks were pending");
}
