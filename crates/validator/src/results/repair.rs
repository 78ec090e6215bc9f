//! Runs the passes of the repair, and reports its progress (R6).

use super::{Holders, RepairPlan, RepairPlanner, Service, rebuild::rebuild_shards};
use futures::TryStreamExt;
use gerdt_client::DownloadError;
use gerdt_store::Snapshot;
use gerdt_types::{Height, storage::EncodingNumber};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering};
use std::{convert::Infallible, pin::pin, time::Duration};
use tokio::time::{Instant, sleep};

const STATUS_COMPONENT: &str = "results";
const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The interval doubles up to this while passes download and fail.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(16);
/// How often lost encodings are tried again. A validator that is catching up serves no shards yet.
const LOST_RETRY_INTERVAL: Duration = Duration::from_secs(300);

/// The passes in a row that download nothing while offers wait. Their shards cost 1/(f+1) of a repair.
const MAX_DEFERRED_PASS_COUNT: u32 = 60;

/// The repair of the shards that one list of holders assigns to this validator.
struct Repair<'a> {
    service: &'a Arc<Service>,
    holders: Arc<Holders>,
    planner: Arc<Mutex<RepairPlanner>>,
    /// The encodings of which all validators together served too few shards, and when. A bad
    /// encoding ends so, because nobody can rebuild its shards.
    loss_times: BTreeMap<EncodingNumber, Instant>,
    /// The height of the state that the latest pass has read.
    state_height: Height,
    /// Whether that state counts no acknowledgement of a lost shard (R13).
    is_withdrawn: bool,
    deferred_pass_count: u32,
    repaired_count: u64,
    /// Encodings whose uploader committed to shards of something other than the result.
    bad_encoding_count: u64,
}

pub(super) async fn run_repair(service: &Arc<Service>) -> anyhow::Result<Infallible> {
    let (mut current, mut pass_interval) = (None::<Repair>, PASS_INTERVAL);
    loop {
        let state = service.node.get_executed_state();
        let is_caught_up = service.node.get_consensus().is_caught_up();
        let mut has_failure = false;
        if let Some(holders) = service.load_holders(&state)?.filter(|_| is_caught_up) {
            current.take_if(|repair| !Arc::ptr_eq(&repair.holders, &holders));
            let repair = current.get_or_insert_with(|| Repair::new(service, holders));
            has_failure = !repair.run_pass(state).await?;
        } else {
            let description = "waiting for a current state in which this validator holds shards";
            service.node.update_component_states(|states| states.has_all_shards = false);
            service.node.set_component_status(STATUS_COMPONENT, description.into());
        }
        pass_interval =
            if has_failure { MAX_PASS_INTERVAL.min(2 * pass_interval) } else { PASS_INTERVAL };
        sleep(pass_interval).await;
    }
}

impl<'a> Repair<'a> {
    fn new(service: &'a Arc<Service>, holders: Arc<Holders>) -> Self {
        let planner = Arc::new(Mutex::new(RepairPlanner::new(holders.position)));
        Self {
            service,
            holders,
            planner,
            loss_times: BTreeMap::new(),
            state_height: 0,
            is_withdrawn: false,
            deferred_pass_count: 0,
            repaired_count: 0,
            bad_encoding_count: 0,
        }
    }

    /// Tries once to repair everything that `state` makes due. Returns false if a download failed.
    async fn run_pass(&mut self, state: Snapshot) -> anyhow::Result<bool> {
        let losses = self.loss_times.extract_if(.., |_, time| time.elapsed() > LOST_RETRY_INTERVAL);
        self.planner.lock().incomplete_numbers.extend(losses.map(|(number, _)| number));
        let (planner, position) = (self.planner.clone(), self.holders.position);
        self.state_height = state.get_height();
        let plan_pass = move |service: &Service| {
            service.check_shard_files()?;
            let plan = planner.lock().plan_pass(&service.shards, &state)?;
            let is_withdrawn =
                service.shards.withdraw_lost_shards(&service.node, position, &state)?;
            if is_withdrawn {
                service.confirm_handover(&state, position, &plan)?;
            }
            anyhow::Ok((plan, is_withdrawn))
        };
        let (RepairPlan { mut missing_count, due_numbers, .. }, is_withdrawn) =
            self.service.run_blocking(plan_pass).await?;
        self.is_withdrawn = is_withdrawn;
        self.publish_status(missing_count)?;
        if self.service.shard_window.has_waiting_offer()
            && self.deferred_pass_count < MAX_DEFERRED_PASS_COUNT
        {
            self.deferred_pass_count += 1;
            return Ok(true);
        }
        self.deferred_pass_count = 0;
        let (service, holders) = (self.service, self.holders.clone());
        // The newest come first, because they are retained longest.
        let mut batches = pin!(rebuild_shards(service, &holders, due_numbers, |_| true));
        let mut is_successful = true;
        while let Some(outcomes) = batches.try_next().await? {
            for (number, outcome) in outcomes {
                match outcome {
                    Ok(()) => self.repaired_count += 1,
                    Err(DownloadError::BadEncoding) => self.bad_encoding_count += 1,
                    Err(DownloadError::TooFewShards { have_all_replied: true, .. }) => {
                        self.loss_times.insert(number, Instant::now());
                    }
                    Err(DownloadError::TooFewShards { .. }) => {
                        is_successful = false;
                        continue;
                    }
                }
                self.planner.lock().incomplete_numbers.remove(&number);
                missing_count -= 1;
            }
            self.publish_status(missing_count)?;
        }
        Ok(is_successful)
    }

    fn publish_status(&self, missing_count: usize) -> std::io::Result<()> {
        let is_repaired = missing_count == 0 && self.is_withdrawn;
        let summary = if is_repaired { "complete" } else { "repairing" };
        let shortage = self.service.find_disk_shortage()?;
        let is_complete = is_repaired && shortage.is_none();
        self.service.node.update_component_states(|states| {
            (states.has_all_shards, states.shards_height) = (is_complete, Some(self.state_height));
        });
        let description = format!(
            "{}; {} shards held, {missing_count} missing, {} repaired, {} badly encoded, {} lost, {} results dispersed",
            shortage.as_deref().unwrap_or(summary),
            self.service.shards.log.count_shards(),
            self.repaired_count,
            self.bad_encoding_count,
            self.loss_times.len(),
            self.service.dispersal_count.load(Ordering::Relaxed),
        );
        self.service.node.set_component_status(STATUS_COMPONENT, description);
        Ok(())
    }
}
