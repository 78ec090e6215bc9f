//! Verifies the pages of the archive, and copies the missing ones from other validators (A4).
//!
//! A validator lacks the pages of the blocks that a state sync has skipped, and those that its disk
//! has lost. It votes meanwhile, because no rule reads a page.

use super::{CHECK_IDLE_FACTOR, Service};
use crate::archive::list_roots;
use gerdt_client::StorageClient;
use gerdt_store::Snapshot;
use gerdt_types::archive::{PageReference, group_downloads};
use gerdt_types::{Hash, Height, TableRead, tables::ShardHolders};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

const STATUS_COMPONENT: &str = "archive";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_IDLE_TIME: Duration = Duration::from_secs(5);
/// The delay after a search that has not found some page.
const RETRY_DELAY: Duration = Duration::from_secs(2);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) async fn run_archive_repair(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    loop {
        sleep(POLL_INTERVAL).await;
        if !service.node.get_consensus().is_caught_up() {
            service.publish_archive_status(None, "waiting for a current state".into());
            continue;
        }
        let (state, pages) = (service.node.get_executed_state(), service.node.get_archive());
        let (damage_count, roots) = (pages.get_damage_count(), list_roots(&state)?);
        let missing_count = repair_pages(service, &state, roots.clone()).await?;
        let check_start = Instant::now();
        let mark_complete = move |service: &Service| {
            missing_count == 0 && service.node.get_archive().mark_complete(&roots, damage_count)
        };
        if service.run_blocking(mark_complete).await {
            let height = state.get_height();
            service
                .publish_archive_status(Some(height), format!("complete; up to height {height}"));
            sleep(MAX_IDLE_TIME.min(check_start.elapsed() * CHECK_IDLE_FACTOR)).await;
        } else if missing_count == 0 {
            service.publish_archive_status(None, "repairing; a page has changed on disk".into());
        } else {
            let description = (service.find_disk_shortage()?)
                .unwrap_or(format!("repairing; no validator has served {missing_count} pages"));
            service.publish_archive_status(None, description);
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Reads every page daily. A new process does so for its first repair.
pub(super) async fn run_archive_scrub(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    loop {
        sleep(SCRUB_INTERVAL).await;
        for hash in service.node.get_archive().list_hashes() {
            let size_bytes = service.read_archive_page(hash).await?.map_or(0, |bytes| bytes.len());
            sleep(service.compute_repair_time(size_bytes as u64)).await;
            service.yield_to_execution().await;
        }
    }
}

/// Verifies or downloads each page below `references`. Returns the number that it could not get.
async fn repair_pages(
    service: &Arc<Service>,
    state: &Snapshot,
    mut references: Vec<PageReference>,
) -> anyhow::Result<usize> {
    let (archive, start) = (service.node.get_archive(), Instant::now());
    let (mut missing_count, mut total_bytes) = (0, 0);
    while !references.is_empty() {
        // Execution writes the pages that it seals, but only an index page shows what lies below it.
        let mut unknown = archive.select_incomplete(std::mem::take(&mut references));
        unknown.retain(|page| page.level > 0 || !archive.is_verified(page.hash));
        let mut unverified_count =
            unknown.iter().filter(|page| !archive.is_verified(page.hash)).count();
        for group in group_downloads(unknown) {
            if unverified_count > 0 {
                let description =
                    format!("repairing; at least {unverified_count} pages to verify or copy");
                service.publish_archive_status(None, description);
                unverified_count = unverified_count.saturating_sub(group.len());
            }
            for (reference, page) in group.iter().zip(load_pages(service, state, &group).await?) {
                let Some(bytes) = page else {
                    missing_count += 1;
                    continue;
                };
                references.extend(reference.list_children(&bytes)?);
                total_bytes += bytes.len() as u64;
            }
            sleep_until(start + service.compute_repair_time(total_bytes)).await;
            service.yield_to_execution().await;
        }
    }
    Ok(missing_count)
}

/// Returns the pages of `group` from the disk, and downloads and stores the others.
async fn load_pages(
    service: &Arc<Service>,
    state: &Snapshot,
    group: &[PageReference],
) -> anyhow::Result<Vec<Option<Vec<u8>>>> {
    let mut pages = Vec::new();
    for reference in group {
        pages.push(service.read_archive_page(reference.hash).await?);
    }
    let were_missing = Vec::from_iter(pages.iter().map(Option::is_none));
    let holders = state.get_row::<ShardHolders>(&())?.unwrap_or_default();
    if !holders.is_empty() && service.find_disk_shortage()?.is_none() {
        let urls = holders.into_iter().map(|holder| holder.rpc_url).collect();
        let endpoints = StorageClient::new(service.client.clone(), urls);
        // Each group has another order of the validators, so that they share the load.
        endpoints.download_archive_pages(group, &mut pages, group[0].hash).await;
    }
    let copies = pages.iter().zip(were_missing).filter(|(_, was_missing)| *was_missing);
    let copies = Vec::from_iter(copies.filter_map(|(page, _)| page.clone()));
    service.run_blocking(move |service| service.node.get_archive().write_pages(&copies)).await?;
    Ok(pages)
}

impl Service {
    async fn read_archive_page(self: &Arc<Self>, hash: Hash) -> std::io::Result<Option<Vec<u8>>> {
        self.run_blocking(move |service| service.node.get_archive().read_page(hash)).await
    }

    fn publish_archive_status(&self, complete_height: Option<Height>, description: String) {
        self.node.update_component_states(|states| states.archive_height = complete_height);
        self.node.set_component_status(STATUS_COMPONENT, description);
    }
}
