//! Registers and disperses the packs of an [`UploadPlan`], and then its index.
//!
//! Registration, transfer, acknowledgement and check each take seconds, so all four overlap.
//! It keeps no record: the ledger says what is registered and dispersed, so a repetition resumes.

use super::data_plan::{UploadPlan, read_pack, run_blocking};
use super::upload::{MIN_RETRY_BLOCKS, QueueOptions};
use super::{ResultLoader, ResultSender, TransferError, compute_shard_commitment};
use crate::{Client, Signer};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use gerdt_dataset::{PackEntry, encode_index};
use gerdt_types::data::{DataEncoding, MAX_REGISTERED_COUNT};
use gerdt_types::storage::{EncodingNumber, ResultEncoding};
use gerdt_types::tables::{DataEncodings, Encodings, ShardHolders};
use gerdt_types::{Action, Refusal};
use gerdt_vm::{SharedData, compute_result_root};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::{Instant, sleep};

/// The blobs that are registered before 2f+1 holders have them. They keep 1 Gbit/s busy during the
/// next registration. More would expire on a slow link.
const MAX_UNSENT_COUNT: usize = 4 * MAX_REGISTERED_COUNT;
/// The registrations whose dispersal is polled at a time.
const MAX_PENDING_GROUP_COUNT: usize = 8;
/// The first delay after an upload that 2f+1 holders accepted. A power loss may void their receipts.
const MIN_ACCEPTED_RETRY_BLOCKS: u64 = 24;
/// An upload fails after this many `base_lease_blocks` without progress.
const STALL_LEASE_COUNT: u32 = 4;
/// It waits this long in any case. At 300 kbit/s the first shard can take over 90 s, whatever the chain's rules are.
pub(crate) const MIN_STALL_TIME: Duration = Duration::from_secs(240);
/// The encodings whose checks one poll reads.
const POLLED_CHECK_COUNT: usize = 256;

/// How far an upload has come, in bytes of the packs that the owner's recent datasets lack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UploadProgress {
    pub total_bytes: u64,
    /// Of those, what 2f+1 validators have synced.
    pub dispersed_bytes: u64,
    /// Of those, what f+1 validators have decoded.
    pub stored_bytes: u64,
    /// What this call had to send. The rest was dispersed already.
    pub sent_bytes: u64,
}

/// A pack or an index, with the source of its bytes.
#[derive(Clone)]
struct Blob {
    encoding: DataEncoding,
    load_bytes: ResultLoader,
    /// Known once it is registered.
    number: EncodingNumber,
}

struct Upload<'a, F> {
    client: &'a Client,
    signer: &'a Signer,
    sender: ResultSender,
    unsent_permits: Semaphore,
    /// With the time of its latest change.
    progress: Mutex<(UploadProgress, Instant, F)>,
    /// A failure to read the source, which ends the upload.
    read_error: Arc<Mutex<Option<TransferError>>>,
    last_refusal: Mutex<Option<String>>,
}

impl Client {
    /// Returns once the file `data` is stored. It may be interrupted and repeated.
    pub async fn upload_data(
        &self,
        signer: &Signer,
        data: &SharedData,
    ) -> Result<(), TransferError> {
        if let Some(plan) = self.plan_file_upload(signer.get_account(), data).await? {
            self.upload_planned_data(signer, &plan, |_| {}).await?;
        }
        Ok(())
    }

    /// Returns once jobs may name the data of `plan`. It may be interrupted and repeated.
    pub async fn upload_planned_data(
        &self,
        signer: &Signer,
        plan: &UploadPlan,
        on_progress: impl FnMut(UploadProgress),
    ) -> Result<UploadProgress, TransferError> {
        let total_bytes = plan.new_packs.iter().map(|pack| pack.encoding.size_bytes).sum();
        let progress = UploadProgress { total_bytes, ..Default::default() };
        let upload = Upload {
            client: self,
            signer,
            sender: ResultSender::start_with_options(self, QueueOptions::DATA),
            unsent_permits: Semaphore::new(MAX_UNSENT_COUNT),
            progress: Mutex::new((progress, Instant::now(), on_progress)),
            read_error: Arc::default(),
            last_refusal: Mutex::default(),
        };
        let mut blobs = Vec::from_iter(plan.new_packs.iter().map(|pack| {
            let (dataset, indexes) = (plan.dataset.clone(), pack.chunk_indexes.clone());
            let read_error = upload.read_error.clone();
            let load_bytes = move || {
                let pack = read_pack(&dataset, &indexes).map(|pack| pack.0);
                pack.map_err(|error| *read_error.lock() = Some(error.into())).ok()
            };
            Blob { encoding: pack.encoding, load_bytes: Arc::new(load_bytes), number: 0 }
        }));
        // Validators reject an index until its packs are stored, so only its registration overlaps.
        let (dispersed, unchecked) = mpsc::unbounded_channel();
        let register_index = async {
            upload.disperse_groups(&mut blobs, dispersed).await?;
            upload.register_index(plan, &blobs).await
        };
        let (index, ()) = tokio::try_join!(register_index, upload.wait_for_checks(unchecked))?;
        let (mut blobs, (dispersed, unchecked)) = ([index], mpsc::unbounded_channel());
        upload.disperse_groups(&mut blobs, dispersed).await?;
        upload.wait_for_checks(unchecked).await?;
        Ok(upload.progress.into_inner().0)
    }

    pub(super) async fn fetch_holder_count(&self) -> Result<u16, TransferError> {
        Ok(self.get_required_row::<ShardHolders>(&()).await?.len() as u16)
    }
}

impl<F: FnMut(UploadProgress)> Upload<'_, F> {
    fn update_progress(&self, update: impl FnOnce(&mut UploadProgress)) {
        let (progress, change_time, on_progress) = &mut *self.progress.lock();
        update(progress);
        *change_time = Instant::now();
        on_progress(*progress);
    }

    /// Registers and disperses `blobs`, and then passes each to `dispersed`.
    async fn disperse_groups(
        &self,
        blobs: &mut [Blob],
        dispersed: mpsc::UnboundedSender<Blob>,
    ) -> Result<(), TransferError> {
        let groups = blobs.chunks_mut(MAX_REGISTERED_COUNT);
        let tasks = Vec::from_iter(groups.map(|group| self.disperse_group(group, &dispersed)));
        stream::iter(tasks).buffer_unordered(MAX_PENDING_GROUP_COUNT).try_collect().await
    }

    async fn disperse_group(
        &self,
        group: &mut [Blob],
        dispersed: &mpsc::UnboundedSender<Blob>,
    ) -> Result<(), TransferError> {
        let permit = self.unsent_permits.acquire_many(group.len() as u32).await;
        self.register_blobs(group).await?;
        self.disperse_blobs(group, permit.expect("the semaphore stays open")).await?;
        group.iter().for_each(|blob| _ = dispersed.send(blob.clone()));
        Ok(())
    }

    /// Returns once `unchecked` is closed, and all its blobs are stored.
    async fn wait_for_checks(
        &self,
        mut unchecked: mpsc::UnboundedReceiver<Blob>,
    ) -> Result<(), TransferError> {
        let mut blobs = Vec::new();
        while unchecked.recv_many(&mut blobs, POLLED_CHECK_COUNT).await > 0 {
            let count_bytes = |progress: &mut UploadProgress, size| progress.stored_bytes += size;
            self.wait_for_blobs(blobs.iter().collect(), ResultEncoding::is_stored, count_bytes)
                .await?;
            blobs.clear();
        }
        Ok(())
    }

    /// `blobs` are the registered new packs of `plan`.
    async fn register_index(
        &self,
        plan: &UploadPlan,
        blobs: &[Blob],
    ) -> Result<Blob, TransferError> {
        let new_packs = blobs.iter().zip(&plan.new_packs).map(|(blob, pack)| PackEntry {
            number: blob.number,
            shards: blob.encoding.shards,
            chunks: pack.chunks.clone(),
        });
        let packs = Vec::from_iter(plan.stored_packs.iter().cloned().chain(new_packs));
        let index = encode_index(plan.dataset.get_tree(), &packs);
        let shard_count = self.client.fetch_holder_count().await?;
        let encoding = DataEncoding {
            indexed_name: Some(plan.name),
            content_root: compute_result_root(&index),
            size_bytes: index.len() as u64,
            shards: compute_shard_commitment(&index, shard_count),
        };
        self.update_progress(|progress| progress.total_bytes += encoding.size_bytes);
        let load_bytes = Arc::new(move || Some(index.clone()));
        let mut blob = Blob { encoding, load_bytes, number: 0 };
        self.register_blobs(std::slice::from_mut(&mut blob)).await?;
        Ok(blob)
    }

    /// Registers those of `blobs` that are new, and finds the number of each.
    async fn register_blobs(&self, blobs: &mut [Blob]) -> Result<(), TransferError> {
        loop {
            let ids = Vec::from_iter(blobs.iter().map(|blob| blob.encoding.compute_id()));
            let (numbers, shard_count) = tokio::join!(
                self.client.get_rows::<DataEncodings>(&ids),
                self.client.fetch_holder_count()
            );
            let (numbers, shard_count, mut encodings) = (numbers?.value, shard_count?, Vec::new());
            for (Blob { encoding, load_bytes, number }, found) in blobs.iter_mut().zip(numbers) {
                if let Some(found) = found {
                    *number = found;
                    continue;
                } else if encoding.shards.shard_count != shard_count {
                    let load_bytes = load_bytes.clone();
                    let bytes = run_blocking(move || Ok::<_, TransferError>(load_bytes())).await?;
                    self.validate_source()?;
                    encoding.shards =
                        compute_shard_commitment(&bytes.unwrap_or_default(), shard_count);
                }
                encodings.push(*encoding);
            }
            if encodings.is_empty() {
                return Ok(());
            }
            let outcome =
                self.client.submit_action(self.signer, Action::RegisterData(encodings)).await;
            if let Err(error) = outcome
                && error.get_refusal() != Some(&Refusal::Duplicate)
                && self.client.fetch_holder_count().await? == shard_count
            {
                return Err(error.into());
            }
        }
    }

    /// Sends each of `blobs` until the ledger says that it is dispersed. Each releases its share of
    /// `permit` once 2f+1 holders have accepted it.
    async fn disperse_blobs(
        &self,
        blobs: &[Blob],
        mut permit: SemaphorePermit<'_>,
    ) -> Result<(), TransferError> {
        let is_dispersed = |row: &ResultEncoding| row.dispersed_height.is_some();
        let count_bytes = |progress: &mut UploadProgress, size| progress.dispersed_bytes += size;
        let pending = self.poll_blobs(blobs.iter().collect(), is_dispersed, count_bytes).await?;
        let size_bytes: u64 = pending.iter().map(|blob| blob.encoding.size_bytes).sum();
        self.update_progress(|progress| progress.sent_bytes += size_bytes);
        let send_blob = async |blob: &Blob, mut permit: Option<SemaphorePermit>| {
            let (sender, mut max_receipt_count) = (&self.sender, 0);
            for attempt_index in 0.. {
                // On a slow link, the first quorum of many validators can take longer than the stall time.
                let record_receipt = |count| {
                    if count > max_receipt_count {
                        max_receipt_count = count;
                        self.progress.lock().1 = Instant::now();
                    }
                };
                let load_bytes = blob.load_bytes.clone();
                let attempt =
                    sender.send_shards(blob.number, load_bytes, attempt_index, record_receipt);
                let outcome = attempt.await;
                if let Err(Some(error)) = &outcome {
                    *self.last_refusal.lock() = Some(error.to_string());
                }
                permit.take_if(|_| outcome.is_ok());
                let min_blocks = outcome.map_or(MIN_RETRY_BLOCKS, |()| MIN_ACCEPTED_RETRY_BLOCKS);
                sender.wait_for_next_attempt(min_blocks, attempt_index).await;
            }
        };
        let attempts = Vec::from_iter(pending.iter().map(|blob| send_blob(blob, permit.split(1))));
        tokio::select! {
            outcome = self.wait_for_blobs(pending.clone(), is_dispersed, count_bytes) => outcome,
            _ = join_all(attempts) => Ok(()),
        }
    }

    async fn wait_for_blobs(
        &self,
        mut blobs: Vec<&Blob>,
        is_done: impl Fn(&ResultEncoding) -> bool + Copy,
        count_bytes: impl Fn(&mut UploadProgress, u64) + Copy,
    ) -> Result<(), TransferError> {
        let lease_blocks = self.client.get_genesis().parameters.base_lease_blocks as u32;
        let stall_time = self.client.get_block_interval() * lease_blocks * STALL_LEASE_COUNT;
        loop {
            blobs = self.poll_blobs(blobs, is_done, count_bytes).await?;
            if blobs.is_empty() {
                return Ok(());
            } else if self.progress.lock().1.elapsed() > stall_time.max(MIN_STALL_TIME) {
                let error = TransferError::UploadStalled(self.last_refusal.lock().clone());
                if !self.client.record_outage(&error) {
                    return Err(error);
                }
            }
            self.validate_source()?;
            sleep(self.client.get_block_interval()).await;
        }
    }

    /// Counts those of `blobs` that are done, and returns the others.
    async fn poll_blobs<'b>(
        &self,
        blobs: Vec<&'b Blob>,
        is_done: impl Fn(&ResultEncoding) -> bool,
        count_bytes: impl Fn(&mut UploadProgress, u64),
    ) -> Result<Vec<&'b Blob>, TransferError> {
        let numbers = Vec::from_iter(blobs.iter().map(|blob| blob.number));
        let (rows, mut pending) = (self.client.get_rows::<Encodings>(&numbers).await?, Vec::new());
        for (blob, row) in blobs.into_iter().zip(rows.value) {
            match row.ok_or(TransferError::UploadDeleted(blob.number))? {
                row if is_done(&row) => {
                    self.update_progress(|progress| count_bytes(progress, row.result_bytes))
                }
                _ => pending.push(blob),
            }
        }
        Ok(pending)
    }

    fn validate_source(&self) -> Result<(), TransferError> {
        self.read_error.lock().clone().map_or(Ok(()), Err)
    }
}
