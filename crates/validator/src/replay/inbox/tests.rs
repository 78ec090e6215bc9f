use super::*;
use crate::replay::queue::Class;
use StateChunkReply::{Busy, Continue, Done};
use futures::{FutureExt, future::BoxFuture};
use gerdt_types::{Hash, ReplayTarget, Signature};

const STATE_BYTES: u64 = 4;

fn create_inbox(capacity_bytes: u32) -> Arc<Inbox> {
    Inbox::new(capacity_bytes, std::env::temp_dir(), 0)
}

fn create_quota_key(owner_index: u8) -> QuotaKey {
    (PublicKey([owner_index; 32]), Class::Urgent)
}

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
    let inbox = create_inbox(100);
    let send_chunk =
        |supplier, offset, bytes| inbox.receive_chunk(&create_chunk(0, supplier, offset, bytes), 0);
    let request = inbox.open_request(create_key(0), 0, STATE_BYTES, create_quota_key(0));
    let state = start_receiving(&request);
    assert_eq!(send_chunk(1, 0, b""), Ok(Continue));
    assert_eq!(send_chunk(1, 0, b"ab"), Ok(Continue));
    assert_eq!(send_chunk(2, 0, b""), Ok(Busy));
    assert_eq!(send_chunk(1, 2, b"cd"), Ok(Done));
    assert_eq!(state.await.contents.read_bytes().await.unwrap(), b"abcd"[..]);

    let state = start_receiving(&request);
    assert_eq!(send_chunk(1, 0, b"efgh"), Ok(Done));
    assert_eq!(send_chunk(2, 0, b"ijkl"), Ok(Done));
    assert_eq!(state.await.contents.read_bytes().await.unwrap(), b"ijkl"[..]);
}

#[tokio::test(start_paused = true)]
async fn stalled_upload_loses_its_memory_and_its_attempt() {
    let inbox = create_inbox(STATE_BYTES as u32);
    let _file = inbox.files.reserve_file(create_quota_key(0), STATE_BYTES);
    let send_chunk =
        |job_index, bytes| inbox.receive_chunk(&create_chunk(job_index, 1, 0, bytes), 0);
    let requests = [0, 1]
        .map(|index| inbox.open_request(create_key(index), 0, STATE_BYTES, create_quota_key(0)));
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
    let inbox = create_inbox(100);
    let send_offer = || inbox.receive_chunk(&create_chunk(0, 1, 0, b""), 5);
    assert_eq!(send_offer(), Ok(Busy));
    let request = inbox.open_request(create_key(0), 9, STATE_BYTES, create_quota_key(0));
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
    let inbox = create_inbox(100);
    let request = inbox.open_request(create_key(0), 0, STATE_BYTES, create_quota_key(0));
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

/// Uploads 24 bytes for a job whose state has at most 113. Returns `None` if the inbox is busy.
fn upload_state(inbox: &Arc<Inbox>, quota_key: QuotaKey) -> Option<ReceivedState> {
    let request = inbox.open_request(create_key(0), 0, 113, quota_key);
    let state = start_receiving(&request);
    let chunk = StateChunk { total_bytes: 24, ..create_chunk(0, 1, 0, &[1; 24]) };
    inbox.receive_chunk(&chunk, 0).unwrap();
    state.now_or_never()
}

#[tokio::test]
async fn held_states_block_only_their_own_owner_and_class() {
    let (inbox, quota_key) = (create_inbox(128), create_quota_key(0));
    let [_memory_state, file_state] = [(); 2].map(|()| upload_state(&inbox, quota_key).unwrap());
    assert!(upload_state(&inbox, quota_key).is_none());
    assert!(upload_state(&inbox, create_quota_key(1)).is_some());
    assert!(upload_state(&inbox, (quota_key.0, Class::Segment)).is_some());
    drop(file_state);
    assert!(upload_state(&inbox, quota_key).is_some());
}

#[test]
fn held_states_of_many_owners_do_not_block_another_owner() {
    let inbox = create_inbox(128);
    let upload_for_owner = |index| upload_state(&inbox, create_quota_key(index));
    let _states = Vec::from_iter((0..u8::MAX).map(|index| upload_for_owner(index).unwrap()));
    assert!(upload_for_owner(u8::MAX).is_some());
}

#[tokio::test]
async fn state_above_the_capacity_is_not_buffered_in_memory() {
    let inbox = create_inbox(STATE_BYTES as u32 - 1);
    let request = inbox.open_request(create_key(0), 0, STATE_BYTES, create_quota_key(0));
    let state = start_receiving(&request);
    assert_eq!(inbox.receive_chunk(&create_chunk(0, 1, 0, b"ab"), 0), Ok(Continue));
    assert_eq!(inbox.receive_chunk(&create_chunk(0, 1, 2, b"cd"), 0), Ok(Done));
    let contents = state.await.contents;
    assert!(matches!(contents, StartState::File(_)));
    assert_eq!(contents.read_range(1..4).await.unwrap(), b"bcd"[..]);
}

#[tokio::test]
async fn state_above_the_free_disk_space_is_discarded_and_releases_its_quota() {
    let inbox = create_inbox(128);
    let request = inbox.open_request(create_key(0), 0, 1 << 62, create_quota_key(0));
    let state = start_receiving(&request);
    let chunk = StateChunk { total_bytes: 1 << 62, ..create_chunk(0, 1, 0, b"a") };
    assert_eq!(inbox.receive_chunk(&chunk, 0), Ok(Done));
    assert_eq!(inbox.receive_chunk(&create_chunk(0, 2, 0, b"abcd"), 0), Ok(Done));
    assert_eq!(state.await.contents.read_bytes().await.unwrap(), b"abcd"[..]);
}
