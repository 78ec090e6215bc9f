//! Downloads the programs and small data files of queued jobs concurrently, ahead of their
//! executions. A window allows an earlier job no round trips (C6).

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use gerdt_client::Client;
use gerdt_types::{JobSpec, tables::Programs};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::downloads::{DownloadCache, JobFile};

/// Limits the files that are downloading or whose first job has not started, and
/// so the traffic that competes with the polls.
const LOOKAHEAD_BYTES: u64 = 2 * MAX_FILE_BYTES;
const MAX_FILE_BYTES: u64 = 4 << 20;
/// A smaller file counts as this size, which limits the concurrent requests to 64.
const MIN_COUNTED_BYTES: u64 = LOOKAHEAD_BYTES / 64;
/// The programs among this many files have their sizes read in one request.
const GROUP_FILE_COUNT: usize = 256;

/// A file, and the tokens that are cancelled when its job's execution has started and ended.
type FileRequest = (JobFile, CancellationToken, CancellationToken);

pub(super) struct PrefetchQueue {
    requests: mpsc::UnboundedSender<FileRequest>,
    _task: AbortOnDropHandle<()>,
}

impl PrefetchQueue {
    pub fn start(client: Client, cache: Arc<DownloadCache>) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        let task = tokio::spawn(prefetch_files(client, cache, receiver));
        Self { requests, _task: AbortOnDropHandle::new(task) }
    }

    /// Jobs must be pushed in the order of their executions.
    pub fn push_job(
        &self,
        spec: &JobSpec,
        start_token: &CancellationToken,
        end_token: &CancellationToken,
    ) {
        for file in [JobFile::Program(spec.program)].into_iter().chain(spec.data.map(JobFile::Data))
        {
            self.requests
                .send((file, start_token.clone(), end_token.clone()))
                .expect("the prefetch task panicked");
        }
    }
}

/// After an error, the execution downloads the file itself.
async fn prefetch_files(
    client: Client,
    cache: Arc<DownloadCache>,
    mut receiver: mpsc::UnboundedReceiver<FileRequest>,
) {
    let permits = Arc::new(Semaphore::new(LOOKAHEAD_BYTES as usize));
    let (mut requests, mut downloads) = (Vec::new(), JoinSet::new());
    while receiver.recv_many(&mut requests, GROUP_FILE_COUNT).await > 0 {
        let mut files = HashSet::new();
        requests.retain(|(file, _, token)| {
            !token.is_cancelled() && !cache.contains_file(file) && files.insert(*file)
        });
        let programs = Vec::from_iter(files.into_iter().filter_map(|file| match file {
            JobFile::Program(program) => Some(program),
            JobFile::Data(_) => None,
        }));
        let mut records = BTreeMap::new();
        if !programs.is_empty()
            && let Ok(rows) = client.get_rows::<Programs>(&programs).await
        {
            records.extend(programs.into_iter().zip(rows.value));
        }
        for (file, start_token, end_token) in requests.drain(..) {
            let size_bytes = match file {
                JobFile::Program(program) => {
                    records.remove(&program).flatten().map(|record| record.length_bytes.into())
                }
                JobFile::Data(data) => Some(data.length_bytes),
            };
            let Some(size_bytes @ ..=MAX_FILE_BYTES) = size_bytes else { continue };
            let permit_count = size_bytes.max(MIN_COUNTED_BYTES) as u32;
            let permit = permits.clone().acquire_many_owned(permit_count).await;
            let (client, cache) = (client.clone(), cache.clone());
            downloads.spawn(async move {
                end_token.run_until_cancelled(file.fetch_bytes(&client, Some(&cache))).await;
                start_token.cancelled().await;
                drop(permit);
            });
            while downloads.try_join_next().is_some() {}
        }
    }
}
