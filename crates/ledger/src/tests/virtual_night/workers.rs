//! Workers that act as the daemon does, and the machines whose cores they share.

use super::{Event, Night, RIGHT_PAYOUT, Simulation};
use crate::tests::support::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// The time between two saves of a running job.
const PROGRESS_INTERVAL_MS: u64 = 120_000;

#[derive(Clone, Copy, PartialEq)]
pub enum Behavior {
    Honest,
    /// Executes, claims a wrong trace and makes no move.
    Lie,
    /// The same, but in the last block before its lease is late.
    LieLate,
    /// Like [`Self::Lie`], and moves its funds to a new account after each conviction.
    LieWithNewAccounts,
    /// Lies, loses its games at one step, and continues with a new key after each conviction.
    LieAndPlay,
    /// Never claims.
    Hoard,
    /// Holds each claim back for half of `base_lease_blocks`.
    Delay,
}

pub struct Machine {
    core_count: usize,
    /// In steps per second and core.
    rate: u64,
    busy_count: usize,
    /// The workers that wait for a core, by rank.
    waiting: BTreeSet<(u64, usize)>,
}

pub struct SimulatedWorker {
    pub account: AccountId,
    pub id: WorkerId,
    pub role: Role,
    pub behavior: Behavior,
    pub machine_index: usize,
    leases: BTreeMap<JobId, LeaseState>,
    /// The start times of the jobs on its cores.
    running_jobs: BTreeMap<JobId, u64>,
    is_awaiting_core: bool,
    pub is_stopped: bool,
    registration_height: Height,
    /// The time of its disputes, by which its next job is delayed.
    dispute_ms: u64,
    cpu_ms: u64,
}

#[derive(Default)]
struct LeaseState {
    assigned_height: Height,
    late_height: Height,
    is_claimable: bool,
    leading_trace: Option<Hash>,
    is_executed: bool,
    /// The part of its execution that survives a kill.
    saved_ms: u64,
    is_released: bool,
    /// Whether its claim has been sent.
    is_answered: bool,
}

impl Machine {
    pub fn new(core_count: usize, rate: u64) -> Self {
        Self { core_count, rate, busy_count: 0, waiting: BTreeSet::new() }
    }

    pub fn get_total_rate(&self) -> u64 {
        self.rate * self.core_count as u64
    }
}

impl SimulatedWorker {
    pub fn new(
        account: AccountId,
        id: WorkerId,
        role: Role,
        behavior: Behavior,
        machine_index: usize,
    ) -> Self {
        Self {
            account,
            id,
            role,
            behavior,
            machine_index,
            leases: BTreeMap::new(),
            running_jobs: BTreeMap::new(),
            is_awaiting_core: false,
            is_stopped: false,
            registration_height: 0,
            dispute_ms: 0,
            cpu_ms: 0,
        }
    }

    pub(super) fn create_registration(&self, night: &Night) -> Action {
        let slots_per_thread = night.thread_slot_counts[usize::from(self.role == Role::Watcher)];
        let slot_count = (slots_per_thread * night.worker_thread_count).min(limits::MAX_SLOT_COUNT);
        create_registration(self.role, slot_count, night.worker_thread_count)
    }

    pub fn is_honest(&self) -> bool {
        matches!(self.behavior, Behavior::Honest | Behavior::Delay)
    }
}

impl Simulation {
    pub(super) fn send_action(&mut self, index: usize, action: Action) {
        self.send_delayed_action(index, action, 1);
    }

    fn send_delayed_action(&mut self, index: usize, action: Action, delay_blocks: u64) {
        let SimulatedWorker { account, id, is_stopped: false, .. } = self.workers[index] else {
            return;
        };
        self.schedule_event(
            self.convert_blocks_to_ms(delay_blocks),
            Event::Submission(account, id, action),
        );
    }

    pub(super) fn update_task(&mut self, index: usize, job: JobId, task: Option<Task>) {
        let worker = &mut self.workers[index];
        if let Some(Task::Execute {
            assigned_height,
            late_height,
            is_claimable,
            leading_trace,
            ..
        }) = task
        {
            let lease = worker.leases.entry(job).or_default();
            let is_new = std::mem::replace(&mut lease.late_height, late_height) != late_height;
            (lease.assigned_height, lease.is_claimable) = (assigned_height, is_claimable);
            lease.leading_trace = leading_trace;
            if is_new {
                let overdue_height = late_height - self.night.parameters.compute_renewal_blocks();
                let delay_ms =
                    self.convert_blocks_to_ms(overdue_height.saturating_sub(self.chain.height));
                self.schedule_event(delay_ms, Event::Overdue(index, job, late_height));
            }
        } else {
            worker.leases.remove(&job);
            self.release_core(index, job);
        }
        self.advance_worker(index);
    }

    /// Shows that the worker is running, unless an earlier registration covers `late_height`.
    pub(super) fn renew_registration(&mut self, index: usize, job: JobId, late_height: Height) {
        let (worker, interval_blocks) =
            (&mut self.workers[index], self.night.parameters.compute_renewal_blocks());
        if worker
            .leases
            .get(&job)
            .is_some_and(|lease| !lease.is_executed && lease.late_height == late_height)
            && worker.registration_height + interval_blocks * 3 / 2 <= late_height
        {
            let delay_blocks = (worker.registration_height + interval_blocks)
                .saturating_sub(self.chain.height)
                + 1;
            worker.registration_height = self.chain.height + delay_blocks;
            let registration = worker.create_registration(&self.night);
            self.send_delayed_action(index, registration, delay_blocks);
        }
    }

    /// Kills the worker, which loses its unsaved progress and the traces that it has not claimed.
    pub(super) fn stop_worker(&mut self, index: usize) {
        let worker = &mut self.workers[index];
        worker.is_stopped = true;
        self.machines[worker.machine_index].busy_count -= worker.running_jobs.len();
        for (job, start_ms) in std::mem::take(&mut worker.running_jobs) {
            let saved_ms = (self.now_ms - start_ms) / PROGRESS_INTERVAL_MS * PROGRESS_INTERVAL_MS;
            worker.leases.entry(job).and_modify(|lease| lease.saved_ms += saved_ms);
        }
        worker.leases.values_mut().for_each(|lease| lease.is_executed &= lease.is_answered);
    }

    pub(super) fn restart_worker(&mut self, index: usize) {
        self.workers[index].is_stopped = false;
        self.send_action(index, self.workers[index].create_registration(&self.night));
        self.advance_worker(index);
    }

    pub(super) fn replace_excluded_liars(&mut self) {
        for index in 0..self.workers.len() {
            let SimulatedWorker { account, id, role, behavior, machine_index, is_stopped, .. } =
                self.workers[index];
            if matches!(behavior, Behavior::LieWithNewAccounts | Behavior::LieAndPlay)
                && !is_stopped
                && self.chain.find_row::<WorkerStates>(&id).is_some_and(|state| state.is_excluded)
            {
                self.stop_worker(index);
                let new_index = self.workers.len();
                let key = get_sybil(new_index);
                let amount = self.chain.get_account(account).balance - Amount::from_units(1);
                let (new_account, action) = match behavior {
                    Behavior::LieAndPlay => {
                        (account, Action::AuthorizeWorker { worker: key, is_authorized: true })
                    }
                    _ => (key, Action::Transfer { recipient: key, amount }),
                };
                self.chain.apply_action(account, action);
                let worker = SimulatedWorker::new(new_account, key, role, behavior, machine_index);
                let registration = worker.create_registration(&self.night);
                self.workers.push(worker);
                self.worker_indexes.insert(key, new_index);
                self.send_delayed_action(new_index, registration, self.night.read_delay_blocks + 1);
            }
        }
    }

    pub(super) fn complete_job(&mut self, index: usize, job: JobId, start_ms: u64) {
        if self.workers[index].running_jobs.get(&job) == Some(&start_ms) {
            self.workers[index]
                .leases
                .entry(job)
                .and_modify(|lease| (lease.is_executed, lease.saved_ms) = (true, 0));
            self.release_core(index, job);
            self.advance_worker(index);
        }
    }

    fn release_core(&mut self, index: usize, job: JobId) {
        let worker = &mut self.workers[index];
        if worker.running_jobs.remove(&job).is_some() {
            self.machines[worker.machine_index].busy_count -= 1;
        }
    }

    /// Returns the lease that a free thread runs next: the oldest, then the first to be late, then the longest.
    fn find_next_lease(&self, index: usize) -> Option<(Height, JobId)> {
        let worker = &self.workers[index];
        if worker.is_stopped || worker.running_jobs.len() == self.night.worker_thread_count as usize
        {
            return None;
        }
        (worker.leases.iter())
            .filter(|(job, lease)| !lease.is_executed && !worker.running_jobs.contains_key(job))
            .min_by_key(|(job, lease)| {
                let step_count = self.get_spec(**job).expected_steps;
                (lease.assigned_height, lease.late_height, Reverse(step_count))
            })
            .map(|(job, lease)| (lease.assigned_height, *job))
    }

    fn request_core(&mut self, index: usize) {
        if !self.workers[index].is_awaiting_core
            && let Some((height, _)) = self.find_next_lease(index)
        {
            let worker = &mut self.workers[index];
            worker.is_awaiting_core = true;
            let rank = if self.night.has_fair_cores { worker.cpu_ms } else { height };
            self.machines[worker.machine_index].waiting.insert((rank, index));
        }
    }

    fn advance_worker(&mut self, index: usize) {
        let SimulatedWorker { behavior, machine_index, .. } = self.workers[index];
        if behavior != Behavior::Hoard {
            self.send_answers(index);
            self.request_core(index);
        }
        while let machine = &mut self.machines[machine_index]
            && machine.busy_count < machine.core_count
            && let Some((_, index)) = machine.waiting.pop_first()
        {
            self.workers[index].is_awaiting_core = false;
            let Some((_, job)) = self.find_next_lease(index) else { continue };
            self.workers[index].running_jobs.insert(job, self.now_ms);
            self.machines[machine_index].busy_count += 1;
            let step_count = self.get_spec(job).expected_steps;
            let duration_ms = step_count * 1000 / self.machines[machine_index].rate
                - self.workers[index].leases[&job].saved_ms
                + std::mem::take(&mut self.workers[index].dispute_ms);
            self.workers[index].cpu_ms += duration_ms;
            self.schedule_event(duration_ms, Event::Completion(index, job, self.now_ms));
            self.request_core(index);
        }
    }

    fn send_answers(&mut self, index: usize) {
        let SimulatedWorker { ref mut leases, .. } = self.workers[index];
        let backlog_count = leases.values().filter(|lease| !lease.is_executed).count();
        let is_held =
            |lease: &LeaseState| lease.is_executed && !lease.is_claimable && !lease.is_released;
        let held_count = leases.values().filter(|lease| is_held(lease)).count();
        let expiring_height =
            self.chain.height.saturating_sub(self.night.parameters.base_lease_blocks / 4);
        let releases_slots = backlog_count <= held_count.max(2)
            || leases
                .values()
                .any(|lease| is_held(lease) && lease.assigned_height <= expiring_height);
        let (mut claims, mut jobs) = (Vec::new(), Vec::new());
        for (&job, lease) in leases.iter_mut().filter(|(_, lease)| !lease.is_answered) {
            if lease.is_executed && lease.is_claimable {
                lease.is_answered = true;
                claims.push((job, lease.leading_trace));
            } else if releases_slots && is_held(lease) {
                lease.is_released = true;
                jobs.push(job);
            }
        }
        for jobs in jobs.chunks(limits::MAX_LEASE_UPDATE_COUNT) {
            self.send_action(index, Action::ReleaseSlots { jobs: jobs.into() });
        }
        claims
            .into_iter()
            .for_each(|(job, leading_trace)| self.send_claim(index, job, leading_trace));
    }

    fn send_claim(&mut self, index: usize, job: JobId, leading_trace: Option<Hash>) {
        let worker = &self.workers[index];
        let trace = self.create_trace(job, RIGHT_PAYOUT + u64::from(!worker.is_honest()));
        let delay_blocks = match worker.behavior {
            Behavior::Delay => self.night.parameters.base_lease_blocks / 2,
            Behavior::LieLate => {
                let lease = self.chain.get_row::<Jobs>(&job).lease.unwrap();
                let late_height =
                    lease.start_height + (lease.deadline_height - lease.start_height) / 4;
                late_height.saturating_sub(self.chain.height)
            }
            _ => 1,
        };
        if leading_trace.is_some_and(|digest| digest != trace.compute_digest()) {
            let run_ms = self.get_spec(job).expected_steps * 1000 / self.night.rate;
            self.workers[index].dispute_ms += run_ms * self.night.dispute_cost_percent / 100;
        }
        let claim = match leading_trace.filter(|digest| *digest == trace.compute_digest()) {
            Some(digest) => {
                Action::Claim { job, trace: TraceReference::Digest(digest), shards: None }
            }
            None => create_claim(job, &trace),
        };
        self.send_delayed_action(index, claim, delay_blocks);
    }
}
