//! Downloads final blocks from one validator at a time, verifies them and executes them.

use super::server::{BLOCKS_PATH, BlockRun, MAX_REPLY_BLOCK_COUNT, MAX_REPLY_BYTES};
use super::upstream::Upstream;
use anyhow::ensure;
use gerdt_consensus::Application;
use gerdt_types::{Block, Height, certificate::FinalityProof, encode};
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep_until};

/// The least duration of a request that brings no block.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs until a fault of this node.
pub(super) async fn follow_blocks(
    upstream: &Upstream,
    application: &impl Application,
) -> anyhow::Result<Infallible> {
    let block_interval =
        Duration::from_millis(upstream.node.get_genesis().parameters.block_interval_ms);
    let mut source_index = 0;
    loop {
        let urls = upstream.list_urls();
        let (url, start) = (&urls[source_index % urls.len()], Instant::now());
        let blocks = fetch_blocks(upstream, url, application.get_executed_height() + 1).await;
        let (duration, block_count) = (start.elapsed(), blocks.len() as u32);
        for (block, proof) in blocks {
            application.finalize(block.into(), proof).await?;
        }
        // A validator could otherwise keep the follower behind with a slow stream of valid blocks.
        let finalized_height = upstream.node.get_consensus().get_status().finalized_height;
        let is_slow = application.get_executed_height() + 1 < finalized_height
            && duration > block_interval * block_count / 2;
        if is_slow || block_count == 0 {
            source_index = choose_next_source(&urls, source_index, &upstream.surveyed_urls.lock());
        }
        if block_count == 0 {
            sleep_until(start + RETRY_DELAY).await;
        }
    }
}

/// Returns the index of the first of `surveyed_urls` after `index` in `urls`, or else the next index.
/// Each silent validator would cost a timeout.
fn choose_next_source(urls: &[String], index: usize, surveyed_urls: &[String]) -> usize {
    let mut indexes = (index + 1..index + urls.len()).map(|index| index % urls.len());
    indexes.find(|&index| surveyed_urls.contains(&urls[index])).unwrap_or(index + 1)
}

/// Returns the verified blocks that `url` serves from `height` on, each with its own proof if it has one.
async fn fetch_blocks(
    upstream: &Upstream,
    url: &str,
    height: Height,
) -> Vec<(Block, Option<FinalityProof>)> {
    let request = upstream.post_request(url, BLOCKS_PATH, encode(&height), MAX_REPLY_BYTES);
    let runs: Vec<BlockRun> = request
        .await
        .inspect_err(|error| tracing::debug!(url, %error, "no blocks"))
        .unwrap_or_default();
    let mut blocks = Vec::new();
    for run in runs {
        let verify_run = async {
            let (run_blocks, mut proof) = decode_run(run, height + blocks.len() as Height)?;
            upstream.verify_proof(url, &proof).await?;
            proof.headers.drain(..proof.headers.len() - 1);
            anyhow::Ok((run_blocks, proof))
        };
        match verify_run.await {
            Ok((run_blocks, proof)) => {
                blocks.extend(run_blocks.into_iter().map(|block| (block, None)));
                blocks.last_mut().expect("a verified run has a block").1 = Some(proof);
            }
            Err(error) => {
                tracing::warn!(url, %error, "a validator sent an invalid block");
                break;
            }
        }
    }
    blocks
}

/// Returns the blocks of a run that must start at `height`, and the unverified proof of their headers.
fn decode_run(
    (blocks, certificate): BlockRun,
    height: Height,
) -> anyhow::Result<(Vec<Block>, FinalityProof)> {
    ensure!(blocks.len() <= MAX_REPLY_BLOCK_COUNT, "a run has {} blocks", blocks.len());
    let blocks: Vec<_> =
        blocks.iter().map(|bytes| Block::decode_verified(bytes)).collect::<Result<_, _>>()?;
    let headers = Vec::from_iter(blocks.iter().map(|block| block.header.clone()));
    for (header, expected) in headers.iter().zip(height..) {
        ensure!(
            header.height == expected,
            "a block has height {}, expected {expected}",
            header.height
        );
    }
    Ok((blocks, FinalityProof { headers, certificate }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::follower::server::encode_block;
    use gerdt_types::{Hash, certificate::Certificate, decode};

    #[test]
    fn the_next_source_is_another_validator_that_has_answered_the_survey() {
        let urls = Vec::from_iter((0..100).map(|index| format!("http://validator-{index}")));
        for (index, surveyed_indexes, expected) in
            [(0, 33..100, 33), (33, 33..100, 34), (99, 33..100, 33), (5, 5..6, 6), (5, 0..0, 6)]
        {
            assert_eq!(choose_next_source(&urls, index, &urls[surveyed_indexes]), expected);
        }
    }

    #[test]
    fn a_decoded_run_has_the_requested_heights_and_the_transactions_of_its_headers() {
        let blocks = [7, 8].map(|height| {
            let mut block = Block::create_genesis(&Hash([1; 32]));
            block.header.height = height;
            encode_block(&block)
        });
        let certificate =
            Certificate { view: 0, parent_view: 0, signer_bitmap: vec![], signature: [0; 48] };
        let run = (blocks.to_vec(), certificate);
        assert!(decode_run(run.clone(), 7).is_ok() && decode_run(run.clone(), 8).is_err());
        gerdt_fuzz::fuzz_decoder(3000, &[encode(&run)], |bytes| {
            let Ok(Ok((blocks, proof))) = decode(bytes).map(|run| decode_run(run, 7)) else {
                return false;
            };
            for (index, (block, header)) in (0..).zip(blocks.iter().zip(&proof.headers)) {
                assert!(block.header == *header && header.height == 7 + index);
                assert_eq!(block.encode_transactions(), [0; 4]);
            }
            true
        });
    }
}
