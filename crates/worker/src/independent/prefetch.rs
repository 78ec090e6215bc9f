//! Downloads the programs and small data files of queued jobs concurrently, ahead of their
//! executions. A window allows an earlier job no round trips (C6).

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use gerdt_client::Client;
use gerdt_types::{JobSpec, limits::MAX_ELF_BYTES, tables::Programs};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::downloads::{DownloadCache, JobFile};

/// Limits the files that are downloading or whose first job is queued after every started job, and
/// so the traffic that competes with the polls.
const LOOKAHEAD_BYTES: u64 = 2 * MAX_ELF_BYTES;
/// A smaller file counts as this size, which limits the concurrent requests to 64.
const MIN_COUNTED_BYTES: u64 = LOOKAHEAD_BYTES / 64;
/// The programs among this many files have their sizes read in one request.
const GROUP_FILE_COUNT: usize = 256;

/// A file, its job's sequence number, and a token that is cancelled when that job's execution has ended.
type FileRequest = (JobFile, u64, CancellationToken);

pub(super) struct PrefetchQueue {
    requests: mpsc::UnboundedSender<FileRequest>,
    _task: AbortOnDropHandle<()>,
}

impl PrefetchQueue {
    /// `started_number` is the highest sequence number of a job that has started.
    pub fn start(
        client: Client,
        cache: Arc<DownloadCache>,
        started_number: watch::Receiver<u64>,
    ) -> Self {
        let (requests, receiver) = mpsc::unbounded_channel();
        let task = tokio::spawn(prefetch_files(client, cache, receiver, started_number));
        Self { requests, _task: AbortOnDropHandle::new(task) }
    }

    /// Jobs must be pushed in the order of their executions.
    pub fn push_job(&self, spec: &JobSpec, sequence_number: u64, token: &CancellationToken) {
        for file in [JobFile::Program(spec.program)].into_iter().chain(spec.data.map(JobFile::Data))
        {
            self.requests
                .send((file, sequence_number, token.clone()))
                .expect("the prefetch task panicked");
        }
    }
}

/// After an error, the execution downloads the file itself.
async fn prefetch_files(
    client: Client,
    cache: Arc<DownloadCache>,
    mut receiver: mpsc::UnboundedReceiver<FileRequest>,
    started_number: watch::Receiver<u64>,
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
        for (file, sequence_number, token) in requests.drain(..) {
            let size_bytes = match file {
                JobFile::Program(program) => {
                    records.remove(&program).flatten().map(|record| record.length_bytes.into())
                }
                JobFile::Data(data) => Some(data.length_bytes),
            };
            let Some(size_bytes @ ..=MAX_ELF_BYTES) = size_bytes else { continue };
            let permit_count = size_bytes.max(MIN_COUNTED_BYTES) as u32;
            let permit = permits.clone().acquire_many_owned(permit_count).await;
            let (client, cache) = (client.clone(), cache.clone());
            let mut started_number = started_number.clone();
            downloads.spawn(async move {
                token.run_until_cancelled(file.fetch_bytes(&client, Some(&cache))).await;
                let start = started_number.wait_for(|&number| number >= sequence_number);
                token.run_until_cancelled(start).await;
                drop(permit);
            });
            while downloads.try_join_next().is_some() {}
        }
    }
}
