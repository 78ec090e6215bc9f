//! Copies missing chunks from other validators, and acknowledges complete data files (R7).
//!
//! Anyone can register a manifest of bytes that do not exist, and a search for them asks every
//! validator. So a validator searches only with evidence of the bytes, and each kind of evidence has
//! its own permits. An acknowledgement may be false, so each validator's justify one search at a time.

use super::{Holders, Service, withdrawal::load_generation};
use futures::{StreamExt, stream, stream::FuturesUnordered};
use gerdt_types::storage::{DATA_CHUNK_BYTES, DataManifest};
use gerdt_types::tables::{DataFiles, DataUploads, Table};
use gerdt_types::{Action, Hash, PublicKey, StateRead, TableRead};
use gerdt_vm::SharedData;
use std::sync::{Arc, atomic::Ordering};
use std::{collections::BTreeMap, convert::Infallible, time::Duration};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const STATUS_COMPONENT: &str = "data files";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The retry delay of a file that makes no progress grows up to this.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// How often a waiting task checks whether the uploader has completed its file.
const UPLOAD_POLL_INTERVAL: Duration = Duration::from_secs(2);
const PAGE_ROW_COUNT: usize = 128;
const CONCURRENT_CHUNK_COUNT: usize = 8;
/// The files whose chunks are searched for at a time, by [`Availability`].
const CONCURRENT_FILE_COUNTS: [usize; 3] = [2, 8, 1];

/// Why a validator expects to find a file's chunks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Availability {
    /// This validator has received a chunk. The others may not exist.
    Partial,
    /// A validator has acknowledged the whole file.
    Acknowledged,
    /// A quorum has.
    Stored,
}

/// Bounds the work of all files together.
struct Replication {
    service: Arc<Service>,
    /// By [`Availability`].
    permits: [Semaphore; 3],
    /// One for each validator. A search on its acknowledgement takes it before one of `permits`.
    acknowledger_permits: parking_lot::Mutex<BTreeMap<PublicKey, Arc<Semaphore>>>,
    /// Held while a whole file is in memory.
    verification_lock: Mutex<()>,
}

/// Keeps one task running for each file that is incomplete or unacknowledged.
pub(super) async fn run_replication(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let replication = Arc::new(Replication {
        service: service.clone(),
        permits: CONCURRENT_FILE_COUNTS.map(Semaphore::new),
        acknowledger_permits: Default::default(),
        verification_lock: Mutex::new(()),
    });
    let (mut tasks, mut handles) =
        (JoinSet::new(), BTreeMap::<(Hash, Availability), AbortHandle>::new());
    loop {
        sleep(POLL_INTERVAL).await;
        // An old state would make every newer file look abandoned.
        if !service.node.get_consensus().is_caught_up() {
            service.node.update_component_states(|states| states.has_all_data_files = false);
            service
                .node
                .set_component_status(STATUS_COMPONENT, "waiting for a current state".into());
            continue;
        }
        let min_height = service.node.get_executed_state().get_height();
        let files = service.run_blocking(review_files).await?;
        let (mut old_handles, mut missing_count) = (std::mem::take(&mut handles), 0);
        for (&id, &(ref manifest, availability)) in &files {
            let is_pending = availability != Availability::Stored;
            let chunk_count = service.data_files.list_missing_chunks(manifest).len();
            missing_count += if is_pending { 0 } else { chunk_count };
            if is_pending || chunk_count > 0 {
                let handle = old_handles.remove(&(id, availability)).unwrap_or_else(|| {
                    tasks.spawn(replication.clone().replicate_file(manifest.clone(), availability))
                });
                handles.insert((id, availability), handle);
            }
        }
        old_handles.values().for_each(AbortHandle::abort);
        while let Some(outcome) = tasks.try_join_next() {
            outcome.ok().transpose()?;
        }
        let is_complete = missing_count == 0 && service.has_withdrawn_files.load(Ordering::Relaxed);
        let summary = if is_complete { "complete" } else { "repairing" };
        let description =
            format!("{summary}; {} files, {missing_count} chunks missing", files.len());
        service.node.update_component_states(|states| {
            (states.has_all_data_files, states.data_files_height) = (is_complete, Some(min_height));
        });
        service.node.set_component_status(STATUS_COMPONENT, description);
    }
}

/// Deletes the chunks of abandoned uploads, and withdraws the acknowledgements of lost ones.
/// Returns each live manifest whose bytes may exist.
fn review_files(service: &Service) -> anyhow::Result<BTreeMap<Hash, (DataManifest, Availability)>> {
    // Listed before the state is read, so that a newly registered file is not among them.
    let local_ids = service.data_files.list_manifest_ids();
    let state = service.node.get_executed_state();
    let stored_files = state.scan_rows::<DataFiles>(&(), usize::MAX)?.into_iter();
    let mut files = BTreeMap::from_iter(
        stored_files.map(|(_, manifest)| (manifest.compute_id(), (manifest, Availability::Stored))),
    );
    let empty_id = DataManifest::new(&SharedData::new(Vec::new())?).compute_id();
    // Only its fee limits the number of manifests without bytes, so they are never all in memory.
    let mut range = DataUploads::get_prefix_range(&());
    let (operator_key, mut lost_ids) =
        (service.node.get_operator_key().get_public_key(), Vec::new());
    while let rows @ [.., (last_key, _)] = &state.scan_bytes(&range, PAGE_ROW_COUNT)?[..] {
        for row in rows {
            let (id, upload) = DataUploads::decode_row(row)?;
            if upload.acknowledgers.contains(&operator_key)
                && !service.data_files.list_missing_chunks(&upload.manifest).is_empty()
            {
                lost_ids.push(id);
            }
            if !upload.acknowledgers.is_empty() {
                files.insert(id, (upload.manifest, Availability::Acknowledged));
            } else if local_ids.contains(&id) || id == empty_id {
                files.insert(id, (upload.manifest, Availability::Partial));
            }
        }
        range.start = [last_key, &[0][..]].concat();
    }
    // A validator outside the set has no acknowledgements that count.
    let is_withdrawn = service.load_holders(&state)?.is_none()
        || (service.shards.withdrawals).withdraw_acknowledgements(
            &service.node,
            &state,
            Vec::new(),
            lost_ids,
        )?;
    service.has_withdrawn_files.store(is_withdrawn, Ordering::Relaxed);
    let is_abandoned = |id: Hash| local_ids.contains(&id) && !files.contains_key(&id);
    service.data_files.delete_chunks(|chunk| is_abandoned(chunk.manifest_id))?;
    service.data_files.evict_unused_data();
    Ok(files)
}

/// Returns the acknowledgement of the file `manifest_id`, if it is pending.
fn plan_acknowledgement(service: &Service, manifest_id: Hash) -> anyhow::Result<Option<Action>> {
    let state = service.node.get_executed_state();
    let generation = load_generation(&service.node, &state)?;
    Ok(state.get_row::<DataUploads>(&manifest_id)?.map(|upload| Action::AcknowledgeData {
        generation,
        manifest_id,
        deadline_height: upload.deadline_height,
    }))
}

impl Replication {
    /// Runs until it is aborted, or until the manifest proves false.
    async fn replicate_file(
        self: Arc<Self>,
        manifest: DataManifest,
        availability: Availability,
    ) -> anyhow::Result<()> {
        let is_pending = availability != Availability::Stored;
        let (service, mut delay, mut is_verified) = (&self.service, POLL_INTERVAL, false);
        loop {
            let has_progress = match service.load_holders(&service.node.get_executed_state())? {
                Some(holders) => self.copy_chunks(&holders, &manifest, availability).await?,
                None => false,
            };
            // It is read first, so that it is invalid if the chunks are lost and withdrawn meanwhile.
            let acknowledgement = plan_acknowledgement(service, manifest.compute_id())?;
            let is_complete = service.data_files.list_missing_chunks(&manifest).is_empty();
            is_verified &= is_complete && !has_progress;
            if is_pending && is_complete && !is_verified {
                let (_guard, manifest) = (self.verification_lock.lock().await, manifest.clone());
                let manifest_id = manifest.compute_id();
                let verify_file =
                    move |service: &Service| service.data_files.verify_file(&manifest);
                match service.run_blocking(verify_file).await? {
                    Some(false) => {
                        tracing::warn!(%manifest_id, "a data file does not match its commitment");
                        return Ok(());
                    }
                    verdict => is_verified = verdict.is_some(),
                }
            }
            if let Some(action) = acknowledgement.filter(|_| is_verified) {
                let admission =
                    service.run_blocking(|service| service.node.submit_action(action)).await;
                tracing::trace!(?admission, "acknowledged a data file");
            }
            delay = if has_progress { POLL_INTERVAL } else { MAX_RETRY_DELAY.min(delay * 3 / 2) };
            sleep(delay).await;
        }
    }

    /// Waits for the permit of any validator that has acknowledged the pending file `id`.
    async fn acquire_acknowledger_permit(&self, id: Hash) -> anyhow::Result<OwnedSemaphorePermit> {
        loop {
            let upload = self.service.node.get_executed_state().get_row::<DataUploads>(&id)?;
            let acquire_permit = |key| {
                let mut permits = self.acknowledger_permits.lock();
                permits
                    .entry(key)
                    .or_insert_with(|| Semaphore::new(1).into())
                    .clone()
                    .acquire_owned()
            };
            let keys = upload.into_iter().flat_map(|upload| upload.acknowledgers);
            let mut requests = FuturesUnordered::from_iter(keys.map(acquire_permit));
            tokio::select! {
                Some(permit) = requests.next() => return Ok(permit?),
                () = sleep(UPLOAD_POLL_INTERVAL) => {}
            }
        }
    }

    /// Copies missing chunks until one is nowhere to be found. Returns whether it copied any.
    async fn copy_chunks(
        &self,
        holders: &Holders,
        manifest: &DataManifest,
        availability: Availability,
    ) -> anyhow::Result<bool> {
        let (service, is_pending) = (&self.service, availability != Availability::Stored);
        let mut permit = std::pin::pin!(async {
            let acknowledger_permit = match availability {
                Availability::Acknowledged => {
                    Some(self.acquire_acknowledger_permit(manifest.compute_id()).await?)
                }
                _ => None,
            };
            anyhow::Ok((acknowledger_permit, self.permits[availability as usize].acquire().await?))
        });
        // The uploader can complete the file while this task waits behind junk.
        let _permit = loop {
            if service.data_files.list_missing_chunks(manifest).is_empty() {
                return Ok(false);
            }
            if let Ok(permit) = timeout(UPLOAD_POLL_INTERVAL, &mut permit).await {
                break permit?;
            }
        };
        let mut downloads = stream::iter(service.data_files.list_missing_chunks(manifest))
            .map(|(id, hash)| async move {
                (id, hash, holders.endpoints.download_chunk(id, hash, is_pending).await)
            })
            .buffered(CONCURRENT_CHUNK_COUNT);
        let (start, mut copied_bytes) = (Instant::now(), 0);
        while service.find_disk_shortage()?.is_none()
            && let Some((id, hash, Some(bytes))) = downloads.next().await
        {
            service
                .run_blocking(move |service| service.data_files.write_chunk(id, hash, &bytes))
                .await?;
            copied_bytes += DATA_CHUNK_BYTES as u64;
            if !is_pending {
                sleep_until(start + service.compute_repair_time(copied_bytes)).await;
            }
        }
        Ok(copied_bytes > 0)
    }
}
