//! The queue of downloads.

use crate::cluster::{Cluster, wait_until};
use crate::fixture::*;
use gerdt_types::api::BINARY_CONTENT_TYPE;
use gerdt_types::storage::{CHUNK_DOWNLOAD_PATH, ChunkId, DataManifest};
use gerdt_types::*;
use gerdt_validator::ValidatorHooks;
use gerdt_vm::SharedData;
use parking_lot::Mutex;
use std::sync::{Arc, mpsc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

const BACKLOG_COUNT: usize = 200;

/// Records the first byte of each served chunk, and blocks until the sender of `release` is dropped.
struct ReadRecorder {
    first_bytes: Mutex<Vec<u8>>,
    release: Mutex<mpsc::Receiver<()>>,
}

impl ValidatorHooks for ReadRecorder {
    fn alter_stored_bytes(&self, bytes: &mut Vec<u8>) {
        self.first_bytes.lock().push(bytes[0]);
        let _ = self.release.lock().recv();
    }
}

async fn request_chunk(cluster: &Cluster, source_host: u8, id: ChunkId) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, source_host], 0).into()).unwrap();
    let address = cluster.get_url(0, "").strip_prefix("http://").unwrap().parse().unwrap();
    let (mut stream, body) = (socket.connect(address).await.unwrap(), encode(&id));
    let head = format!(
        "POST {CHUNK_DOWNLOAD_PATH} HTTP/1.1\r\nhost: test\r\nconnection: close\r\n\
         content-type: {BINARY_CONTENT_TYPE}\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    stream
}

/// Queues a backlog from one address, and returns how much of it is read before a download from
/// `source_host`.
async fn count_earlier_reads(source_host: u8, is_backlog_cancelled: bool) -> usize {
    let (release, receiver) = mpsc::channel();
    let recorder =
        Arc::new(ReadRecorder { first_bytes: Mutex::default(), release: receiver.into() });
    let cluster = Cluster::start(&[Some(recorder.clone())]).await;
    // A panic must release the validator before it stops the cluster.
    let (release, mut ids, mut backlog) = (release, Vec::new(), Vec::new());
    for byte in [0, 1] {
        let data = SharedData::new(vec![byte]).unwrap();
        let signer = gerdt_client::Signer::from(get_account_key(0));
        cluster.create_client(0).upload_data(&signer, &data).await.unwrap();
        ids.push(DataManifest::new(&data).list_chunks()[0].0);
    }
    for _ in 0..BACKLOG_COUNT {
        backlog.push(request_chunk(&cluster, 2, ids[0]).await);
    }
    wait_until("a read blocks", async || !recorder.first_bytes.lock().is_empty()).await;
    cluster.wait_for_blocks(0, 10).await;
    if is_backlog_cancelled {
        for mut stream in backlog.drain(..) {
            stream.shutdown().await.unwrap();
            assert!(stream.read_u8().await.is_err());
        }
    }
    backlog.push(request_chunk(&cluster, source_host, ids[1]).await);
    cluster.wait_for_blocks(0, 10).await;
    drop(release);
    for mut stream in backlog {
        let mut status = [0; 12];
        stream.read_exact(&mut status).await.unwrap();
        assert_eq!(&status, b"HTTP/1.1 200");
    }
    recorder.first_bytes.lock().iter().position(|&byte| byte == 1).unwrap()
}

#[tokio::test]
async fn cancelled_downloads_leave_the_queue() {
    assert_eq!(count_earlier_reads(2, true).await, 1);
}

#[tokio::test]
async fn a_download_does_not_wait_for_the_backlog_of_another_address() {
    let read_count = count_earlier_reads(3, false).await;
    assert!(read_count < BACKLOG_COUNT / 2, "{read_count}");
}
