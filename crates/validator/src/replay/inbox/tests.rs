use super::*;
use StateChunkReply::{Busy, Continue, Done};
use futures::{FutureExt, future::BoxFuture};
use gerdt_types::{Hash, ReplayTarget, Signature};

const STATE_BYTES: u64 = 4;

fn create_key(index: u32) -> ReplayKey {
    let target = ReplayTarget::Segment { segment_index: 1, start_hash: Hash([1; 32]) };
    (JobId { batch: 0, index }, target)
}

fn create_chunk(job_index: u32, supplier: u8, offset: u64, bytes: &[u8]) -> StateChunk {
    StateChunk {
        replay: create_key(job_index),
        supplier: PublicKey([supplier; 32]),
        signature: Signature([0; 64]),
        total_bytes: STATE_BYTES,
        offset,
        bytes: bytes.into(),
    }
}

fn start_receiving(request: &StateRequest) -> BoxFuture<'_, ReceivedState> {
    let mut future = request.receive_state().boxed();
    assert!((&mut future).now_or_never().is_none());
    future
}

#[tokio::test]
async fn each_supplier_has_one_attempt() {
    let inbox = Inbox::new(100);
    let send_chunk =
        |supplier, offset, bytes| inbox.receive_chunk(&create_chunk(0, supplier, offset, bytes), 0);
    let request = inbox.open_request(create_key(0), 0, STATE_BYTES);
    let state = start_receiving(&request);
    assert_eq!(send_chunk(1, 0, b""), Ok(Continue));
    assert_eq!(send_chunk(1, 0, b"ab"), Ok(Continue));
    assert_eq!(send_chunk(2, 0, b""), Ok(Busy));
    assert_eq!(send_chunk(1, 2, b"cd"), Ok(Done));
    assert_eq!(state.await.bytes, b"abcd"[..]);

    let state = start_receiving(&request);
    assert_eq!(send_chunk(1, 0, b"efgh"), Ok(Done));
    assert_eq!(send_chunk(2, 0, b"ijkl"), Ok(Done));
    assert_eq!(state.await.bytes, b"ijkl"[..]);
}

#[tokio::test(start_paused = true)]
async fn stalled_upload_loses_its_memory_and_its_attempt() {
    let inbox = Inbox::new(STATE_BYTES as u32);
    let send_chunk =
        |job_index, bytes| inbox.receive_chunk(&create_chunk(job_index, 1, 0, bytes), 0);
    let requests = [0, 1].map(|index| inbox.open_request(create_key(index), 0, STATE_BYTES));
    let _states = requests.each_ref().map(start_receiving);
    assert_eq!(send_chunk(0, b"a"), Ok(Continue));
    assert_eq!(send_chunk(1, b""), Ok(Busy));
    tokio::time::advance(compute_upload_timeout(STATE_BYTES)).await;
    inbox.advance_to(1);
    assert_eq!(send_chunk(0, b""), Ok(Done));
    assert_eq!(send_chunk(1, b""), Ok(Continue));
}

#[tokio::test]
async fn offer_is_deferred_until_this_validator_is_on_the_committee() {
    let inbox = Inbox::new(100);
    let send_offer = || inbox.receive_chunk(&create_chunk(0, 1, 0, b""), 5);
    assert_eq!(send_offer(), Ok(Busy));
    let request = inbox.open_request(create_key(0), 9, STATE_BYTES);
    let state = start_receiving(&request);
    for (height, expected) in [(8, Busy), (9, Continue)] {
        inbox.advance_to(height);
        assert_eq!(send_offer(), Ok(expected));
    }
    drop(state);
    drop(request);
    assert_eq!(send_offer(), Ok(Done));
}

#[tokio::test]
async fn chunks_outside_the_limits_are_refused() {
    let inbox = Inbox::new(100);
    let request = inbox.open_request(create_key(0), 0, STATE_BYTES);
    let _state = start_receiving(&request);
    for (chunk, expected) in [
        (
            StateChunk { total_bytes: 5, ..create_chunk(0, 1, 0, b"a") },
            "total_bytes is 5, expected 1 to 4",
        ),
        (create_chunk(0, 1, 3, b"a"), "offset is 3, expected 0 to 0"),
        (create_chunk(0, 1, 0, b"abcde"), "the length of bytes is 5, expected 0 to 4"),
    ] {
        assert_eq!(inbox.receive_chunk(&chunk, 0).unwrap_err().to_string(), expected);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue held-start-state-blocks-other-owner")]
async fn held_state_does_not_block_a_small_state_of_another_job() {
    let inbox = Inbox::new(128);
    let requests = [0, 1].map(|index| inbox.open_request(create_key(index), 0, 113));
    let [state, _other_state] = requests.each_ref().map(start_receiving);
    let chunk = StateChunk { total_bytes: 24, ..create_chunk(0, 1, 0, &[1; 24]) };
    assert_eq!(inbox.receive_chunk(&chunk, 0), Ok(Done));
    let _held_state = state.await;
    let reply = inbox.receive_chunk(&create_chunk(1, 2, 0, b"a"), 0);
    assert_eq!(reply, Ok(Continue), "known issue held-start-state-blocks-other-owner");
}

#[tokio::test]
#[should_panic(expected = "known issue start-states-exceed-worker-memory")]
async fn state_above_the_capacity_is_not_buffered_in_memory() {
    let inbox = Inbox::new(128);
    let request = inbox.open_request(create_key(0), 0, 1024);
    let state = start_receiving(&request);
    let chunk = StateChunk { total_bytes: 1024, ..create_chunk(0, 1, 0, &[1; 1024]) };
    assert_eq!(inbox.receive_chunk(&chunk, 0), Ok(Done));
    assert!(state.await.bytes.len() <= 128, "known issue start-states-exceed-worker-memory");
}
