//! The queue of downloads.

use crate::cluster::{Cluster, TEST_TIMEOUT, wait_until};
use crate::fixture::*;
use gerdt_types::api::{BINARY_CONTENT_TYPE, CANCEL_HEADER, CREDENTIAL_HEADER, Credential};
use gerdt_types::storage::{EncodingNumber, SHARD_DOWNLOAD_PATH};
use gerdt_types::*;
use gerdt_validator::ValidatorHooks;
use gerdt_vm::SharedData;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

const BACKLOG_COUNT: usize = 200;

/// Once it is armed, it records the first data byte of each served pack, and blocks until the sender
/// of `release` is dropped.
struct ReadRecorder {
    is_armed: AtomicBool,
    first_bytes: Mutex<Vec<u8>>,
    release: Mutex<mpsc::Receiver<()>>,
}

impl ValidatorHooks for ReadRecorder {
    fn alter_stored_bytes(&self, bytes: &mut Vec<u8>) {
        if self.is_armed.load(Ordering::Relaxed) {
            self.first_bytes.lock().push(bytes[8]);
            let _ = self.release.lock().recv();
        }
    }
}

#[derive(PartialEq)]
enum Backlog {
    OneAddress,
    Cancelled,
    /// One request from each address.
    ManyAddresses,
    /// Two requests from each address, which take all of its positions.
    FullAddresses,
    /// Like `FullAddresses`, with the credential of one account.
    OneAccount,
}

#[derive(PartialEq)]
enum Downloader {
    Anonymous,
    Account,
    /// The client of a configuration file, as in `result get`.
    Owner,
}

/// Returns once the validator's handler of downloads has received the request.
async fn request_shard(
    cluster: &Cluster,
    source_host: u8,
    number: EncodingNumber,
    account_index: Option<u8>,
) -> TcpStream {
    let credential_header = account_index.map_or_else(String::new, |index| {
        let (key, chain_id) = (get_account_key(index), cluster.genesis.compute_chain_id());
        let credential =
            Credential::new(&chain_id, &key, key.get_public_key(), &cluster.get_url(0, ""));
        format!("{CREDENTIAL_HEADER}: {}\r\n", credential.format_header())
    });
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, source_host], 0).into()).unwrap();
    let address = cluster.get_url(0, "").strip_prefix("http://").unwrap().parse().unwrap();
    let (mut stream, body) = (socket.connect(address).await.unwrap(), encode(&vec![number]));
    let head = format!(
        "POST {SHARD_DOWNLOAD_PATH} HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\
         expect: 100-continue\r\n{CANCEL_HEADER}: 1\r\n\
         {credential_header}content-type: {BINARY_CONTENT_TYPE}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    let mut reply = [0; 25];
    timeout(TEST_TIMEOUT, stream.read_exact(&mut reply)).await.unwrap().unwrap();
    assert_eq!(&reply, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream
}

/// Queues a backlog, and returns how much of it is read before a download from `source_host`.
async fn count_earlier_reads(kind: Backlog, source_host: u8, downloader: Downloader) -> usize {
    let (release, receiver) = mpsc::channel();
    let recorder = Arc::new(ReadRecorder {
        is_armed: false.into(),
        first_bytes: Mutex::default(),
        release: receiver.into(),
    });
    let cluster = Cluster::start(&[Some(recorder.clone())]).await;
    // A panic must release the validator before it stops the cluster.
    let (release, mut ids, mut backlog) = (release, Vec::new(), Vec::new());
    for byte in [2, 1] {
        let data = SharedData::new(vec![byte]).unwrap();
        let signer = gerdt_client::Signer::from(get_account_key(0));
        cluster.create_client(0).upload_data(&signer, &data).await.unwrap();
        // Each file has a pack and an index.
        ids.push(data::FIRST_DATA_NUMBER + 2 * ids.len() as u64);
    }
    recorder.is_armed.store(true, Ordering::Relaxed);
    for index in 0..BACKLOG_COUNT {
        let host = match kind {
            Backlog::ManyAddresses => 10 + index as u8,
            Backlog::FullAddresses | Backlog::OneAccount => 10 + (index / 2) as u8,
            _ => 2,
        };
        backlog.push(
            request_shard(&cluster, host, ids[0], (kind == Backlog::OneAccount).then_some(1)).await,
        );
    }
    wait_until("a read blocks", async || !recorder.first_bytes.lock().is_empty()).await;
    cluster.wait_for_blocks(0, 10).await;
    if kind == Backlog::Cancelled {
        for mut stream in backlog.drain(..) {
            stream.shutdown().await.unwrap();
            assert!(stream.read_u8().await.is_err());
        }
    }
    let download = async {
        if downloader != Downloader::Owner {
            let account_index = (downloader == Downloader::Account).then_some(0);
            return backlog.push(request_shard(&cluster, source_host, ids[1], account_index).await);
        }
        let key_file = cluster.configs[0].genesis.with_file_name("owner.key");
        gerdt_client::files::write_key(&key_file, &get_account_key(0)).unwrap();
        let (genesis, key_file) = (cluster.configs[0].genesis.clone(), Some(key_file));
        let config = gerdt_client::ClientConfig { genesis, key_file, ..Default::default() };
        let (client, url) = (config.create_client().unwrap(), cluster.get_url(0, ""));
        let body = encode(&vec![ids[1]]).into();
        client.post_bytes(&url, SHARD_DOWNLOAD_PATH, body, 1000).await.unwrap();
    };
    tokio::join!(download, async {
        cluster.wait_for_blocks(0, 10).await;
        drop(release);
    });
    for mut stream in backlog {
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
    }
    recorder.first_bytes.lock().iter().position(|&byte| byte == 1).unwrap()
}

#[tokio::test]
async fn cancelled_downloads_leave_the_queue() {
    assert_eq!(count_earlier_reads(Backlog::Cancelled, 2, Downloader::Anonymous).await, 1);
}

#[tokio::test]
async fn a_download_does_not_wait_for_the_backlog_of_another_address() {
    let read_count = count_earlier_reads(Backlog::OneAddress, 3, Downloader::Anonymous).await;
    assert!(read_count < BACKLOG_COUNT / 2, "{read_count}");
}

#[tokio::test]
async fn a_download_with_a_credential_does_not_wait_for_many_addresses() {
    for kind in [Backlog::ManyAddresses, Backlog::FullAddresses] {
        let read_count = count_earlier_reads(kind, 3, Downloader::Account).await;
        assert!(read_count < BACKLOG_COUNT / 2, "{read_count}");
    }
}

#[tokio::test]
async fn the_download_of_an_owner_does_not_wait_for_many_addresses() {
    let read_count = count_earlier_reads(Backlog::ManyAddresses, 3, Downloader::Owner).await;
    assert!(read_count < BACKLOG_COUNT / 2, "{read_count}");
}

#[tokio::test]
async fn a_download_with_a_credential_does_not_wait_for_those_of_its_address_without_one() {
    let last_host = 9 + (BACKLOG_COUNT / 2) as u8;
    let read_count =
        count_earlier_reads(Backlog::FullAddresses, last_host, Downloader::Account).await;
    assert!(read_count < BACKLOG_COUNT / 2, "{read_count}");
}

#[tokio::test]
async fn a_download_does_not_wait_for_one_account_on_many_addresses() {
    let read_count = count_earlier_reads(Backlog::OneAccount, 3, Downloader::Account).await;
    assert!(read_count < BACKLOG_COUNT / 2, "{read_count}");
}
