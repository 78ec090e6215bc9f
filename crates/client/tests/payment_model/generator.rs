//! Each seed enables a random subset of the features, so that rare combinations of them are frequent.

use crate::scenario::*;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{collections::BTreeMap, ops::Range};

/// The seeds from this one on have only the steps of one [`Focus`].
pub const FIRST_FOCUSED_SEED: u64 = 1_000_000;
/// The seeds from this one on have [`Focus::ConfirmedLimits`], or [`Focus::InheritedLimits`] with partial payments.
pub const FIRST_CONFIRMATION_SEED: u64 = 2_000_000;

const MAX_BATCH_COUNT: usize = 5;
const READING_COUNT: u8 = 18;
const LIMITS: [u64; 4] = [10_000, 50_000, 90_000, 200_000];

/// Rules whose cases take more steps than a random subset of the features is likely to have.
#[derive(Clone, Copy, PartialEq)]
enum Focus {
    /// Insurers with one policy id, whose payments the bank rejects and books after later nights.
    SharedLimits,
    /// Corrections and retries without a limit, of which some are declared after their submission.
    InheritedLimits,
    AddedBeneficiaries,
    /// Three insurers with one policy id and separate nights, of which some share it by a confirmation.
    ConfirmedLimits,
}

/// The probability of each irregularity, which is zero if the seed disables it.
#[derive(Default)]
struct Rates {
    new_beneficiary: f64,
    respelling: f64,
    payer: f64,
    policy: f64,
    new_terms: f64,
    failure: f64,
    unverified: f64,
    late: f64,
    other_id: f64,
    settle: f64,
}

#[derive(Clone, Copy)]
enum StepKind {
    NewEvent,
    Copy,
    SameEvent,
    Retry,
    Correction,
    Finish,
    Abort,
    Hold,
    Release,
    Export,
    Declare,
    Approve,
    Cancel,
    Repeat,
    Reply,
    Inspect,
    /// A rejection, a further night, and the booking of the rejected payment.
    LateBooking,
    /// A correction or retry that is first submitted as an event of its own.
    LateDeclaration,
    /// The same, but half of a payment comes back before the declaration.
    PaidLateDeclaration,
    /// Half of a payment comes back before a further night.
    PartialPayment,
}

struct Generator {
    rng: StdRng,
    focus: Option<Focus>,
    rates: Rates,
    id_count: u8,
    replies: Vec<Reply>,
    /// By label, the label of the batch that has named its event, and its jobs.
    batches: BTreeMap<BatchLabel, (BatchLabel, Vec<Job>)>,
    steps: Vec<Step>,
}

pub fn generate_scenario(seed: u64) -> Scenario {
    use StepKind::*;
    let mut rng = StdRng::seed_from_u64(seed);
    if seed >= FIRST_FOCUSED_SEED {
        return generate_focused_scenario(seed, rng);
    }
    let mut choose_rate = |share, rate| if rng.random_bool(share) { rate } else { 0.0 };
    let rates = Rates {
        new_beneficiary: choose_rate(0.4, 0.4),
        respelling: choose_rate(0.15, 0.4),
        payer: choose_rate(0.3, 0.7),
        policy: choose_rate(0.4, 0.9),
        new_terms: choose_rate(0.4, 0.4),
        failure: choose_rate(0.2, 0.25),
        unverified: choose_rate(0.25, 0.35),
        late: choose_rate(0.25, 0.35),
        other_id: choose_rate(0.2, 0.6),
        settle: choose_rate(0.2, 0.7),
    };
    let needs_approval = rng.random_bool(0.25);
    // The weight of each kind of step, and the share of the seeds that have it.
    let mut weights = vec![
        (NewEvent, 2, if rates.policy > 0.0 { 0.8 } else { 0.1 }),
        (Copy, 3, 0.25),
        (SameEvent, 2, 0.4),
        (Retry, 3, 0.6),
        (Correction, 3, 0.7),
        (Finish, 1, rates.late.ceil()),
        (Abort, 3, 0.35),
        (Hold, 3, 0.45),
        (Release, 3, 0.55),
        (Export, 6, 1.0),
        (Declare, 2, 0.15),
        (Approve, 2, f64::from(needs_approval)),
        (Cancel, 1, 0.25),
        (Repeat, 1, 0.25),
        (Reply, 5, 0.5),
        (Inspect, 1, 0.3),
    ];
    weights.retain(|row| rng.random_bool(row.2));
    let (id_count, replies) =
        (*[1, 1, 2, 2, 3].choose(&mut rng).unwrap(), choose_replies(&mut rng));
    let (batches, steps) = Default::default();
    let generator = Generator { rng, focus: None, rates, id_count, replies, batches, steps };
    let weights = Vec::from_iter(weights.into_iter().map(|row| (row.0, row.1)));
    Scenario { needs_approval, steps: generator.generate_steps(&weights, 6..16) }
}

fn generate_focused_scenario(seed: u64, mut rng: StdRng) -> Scenario {
    use {Focus::*, StepKind::*};
    let focus = match seed {
        FIRST_CONFIRMATION_SEED.. if seed % 4 == 3 => InheritedLimits,
        FIRST_CONFIRMATION_SEED.. => ConfirmedLimits,
        _ => *[SharedLimits, InheritedLimits, AddedBeneficiaries].choose(&mut rng).unwrap(),
    };
    let (rates, id_count, weights) = match focus {
        ConfirmedLimits => (
            Rates::default(),
            2,
            [
                (NewEvent, 6),
                (LateBooking, 4),
                (Correction, 4),
                (PartialPayment, 3),
                (Hold, 1),
                (Inspect, 1),
            ],
        ),
        SharedLimits => (
            Rates { policy: 1.0, new_terms: 0.3, ..Rates::default() },
            2,
            [
                (NewEvent, 8),
                (LateBooking, 6),
                (Correction, 1),
                (Export, 1),
                (Hold, 1),
                (Release, 1),
            ],
        ),
        InheritedLimits => (
            Rates { policy: 1.0, new_terms: 0.7, settle: 0.2, ..Rates::default() },
            rng.random_range(1..3),
            [
                (
                    if seed < FIRST_CONFIRMATION_SEED {
                        LateDeclaration
                    } else {
                        PaidLateDeclaration
                    },
                    4,
                ),
                (Retry, 2),
                (Correction, 2),
                (Export, 2),
                (Reply, 1),
                (Declare, 1),
            ],
        ),
        AddedBeneficiaries => (
            Rates { new_beneficiary: 0.6, policy: 0.2, ..Rates::default() },
            1,
            [(Retry, 4), (Correction, 4), (Export, 2), (Release, 2), (Reply, 1), (Inspect, 2)],
        ),
    };
    let (replies, batches, steps) = (choose_replies(&mut rng), BTreeMap::new(), Vec::new());
    let generator = Generator { rng, focus: Some(focus), rates, id_count, replies, batches, steps };
    Scenario { needs_approval: false, steps: generator.generate_steps(&weights, 3..8) }
}

fn choose_replies(rng: &mut StdRng) -> Vec<Reply> {
    use Reply::*;
    match rng.random_range(0..4) {
        0 => vec![Reject, BookRejected],
        1 => vec![Return, Reject, Recover],
        2 => vec![Pay, Reject, Reject, RejectFile, Return, BookRejected, LeaveConflict, Recover],
        _ => {
            let copy = RefuseCopy(rng.random());
            vec![Pay, RejectWithIban, RejectFile, copy, copy, RejectAsDuplicate, DebitOtherAmount]
        }
    }
}

impl Generator {
    fn generate_steps(mut self, weights: &[(StepKind, i32)], counts: Range<i32>) -> Vec<Step> {
        self.add_step(StepKind::NewEvent);
        if self.focus == Some(Focus::ConfirmedLimits) && self.rng.random_bool(0.6) {
            (0..2).for_each(|_| self.add_step(StepKind::NewEvent));
            if self.rng.random_bool(0.6) {
                self.add_batch(StepKind::Correction, (self.batches.len() - 1) * LABEL_STEP);
            }
        }
        for _ in 0..self.rng.random_range(counts) {
            let kind = weights.choose_weighted(&mut self.rng, |row| row.1).unwrap().0;
            self.add_step(kind);
        }
        self.add_last_steps();
        self.steps
    }

    fn add_step(&mut self, kind: StepKind) {
        let newest = self.batches.len().saturating_sub(1);
        let batch =
            if self.rng.random_bool(0.4) { newest } else { self.rng.random_range(0..=newest) }
                * LABEL_STEP;
        let (id, choice) = (self.rng.random_range(0..self.id_count), self.rng.random_range(0..12));
        let other = self.rng.random_range(0..=newest) * LABEL_STEP;
        let step = match kind {
            StepKind::Finish => Step::Finish { batch },
            StepKind::Abort => Step::Abort { batch },
            StepKind::Hold => Step::Hold { batch, id },
            StepKind::Release => Step::Release { batch, release: self.choose_release(id) },
            StepKind::Export => self.choose_export(batch, 0.7, 0.5),
            StepKind::Declare => {
                let declarations = [
                    Declaration::RetryOf(other),
                    Declaration::Corrects(other),
                    Declaration::Event(other),
                ];
                Step::Declare { batch, declaration: *declarations.choose(&mut self.rng).unwrap() }
            }
            StepKind::Approve => Step::Approve { choice },
            StepKind::Cancel => Step::Cancel { choice },
            StepKind::Repeat => Step::Repeat { choice },
            StepKind::Reply => {
                let groupings =
                    [Grouping::OneImport, Grouping::SeparateImports, Grouping::Envelope];
                let grouping = *groupings.choose(&mut self.rng).unwrap();
                let packaging = Packaging { grouping, is_reversed: self.rng.random() };
                Step::Reply {
                    choice,
                    reply: *self.replies.choose(&mut self.rng).unwrap(),
                    packaging,
                }
            }
            StepKind::Inspect => Step::Inspect,
            _ if self.batches.len() == MAX_BATCH_COUNT => return,
            StepKind::LateBooking => {
                let packaging = Packaging { grouping: Grouping::OneImport, is_reversed: false };
                self.steps.push(Step::Reply { choice, reply: Reply::Reject, packaging });
                self.add_batch(StepKind::NewEvent, batch);
                Step::Reply { choice, reply: Reply::BookRejected, packaging }
            }
            StepKind::PartialPayment => {
                self.add_recovery();
                return self.add_batch(StepKind::NewEvent, batch);
            }
            _ => return self.add_batch(kind, batch),
        };

        let release = Release::Id { id, is_unverified: false, is_duplicate: false };
        // What an owner often does next.
        let next_step = match step {
            Step::Hold { .. } if other != batch => Some(Step::Release { batch: other, release }),
            Step::Abort { .. } => {
                Some(Step::Release { batch: other, release: Release::AllFinished })
            }
            Step::Reply { .. } if self.rng.random_bool(0.3) => Some(Step::Repeat { choice }),
            Step::Reply { .. } => Some(self.choose_export(other, 1.0, 0.0)),
            _ => None,
        };
        self.steps.push(step);
        self.steps.extend(next_step.filter(|_| self.rng.random_bool(0.4)));
    }

    fn add_recovery(&mut self) {
        let packaging = Packaging { grouping: Grouping::OneImport, is_reversed: false };
        let choice = self.rng.random_range(0..12);
        self.steps.push(Step::Reply { choice, reply: Reply::Recover, packaging });
    }

    fn choose_export(&mut self, batch: BatchLabel, advice_rate: f64, approval_rate: f64) -> Step {
        let options = ExportOptions {
            advice: self.rng.random_bool(advice_rate).then(|| self.rng.random_range(0..12)),
            approves: self.rng.random_bool(approval_rate),
            is_settle: self.rng.random_bool(self.rates.settle),
        };
        Step::Export { batch, options }
    }

    fn choose_release(&mut self, id: u8) -> Release {
        let is_unverified = self.rng.random_bool(self.rates.unverified);
        match self.rng.random_range(0..10) {
            0 => Release::AllUnverified,
            1 => Release::AllDuplicates,
            2 => Release::AllAmbiguous,
            3 | 4 => Release::AllFinished,
            5 => Release::AllInherited,
            number => Release::Id { id, is_unverified, is_duplicate: number == 6 },
        }
    }

    fn add_batch(&mut self, kind: StepKind, original: BatchLabel) {
        let batch = self.batches.len() * LABEL_STEP;
        let (root, declaration, mut jobs) = match (kind, self.batches.get(&original).cloned()) {
            (StepKind::Copy, Some((_, mut jobs))) => {
                jobs.iter_mut().for_each(|job| self.respell_job(job));
                (batch, self.choose_name(batch), jobs)
            }
            (StepKind::SameEvent, Some((root, jobs))) => {
                (root, Declaration::Event(root), self.derive_jobs(root, jobs, 0.6))
            }
            (StepKind::Retry, Some((root, jobs))) => {
                (root, Declaration::RetryOf(original), self.derive_jobs(root, jobs, 0.15))
            }
            (StepKind::Correction, Some((root, jobs))) => {
                let rate = if self.focus == Some(Focus::ConfirmedLimits) { 0.3 } else { 0.85 };
                (root, Declaration::Corrects(original), self.derive_jobs(root, jobs, rate))
            }
            (StepKind::LateDeclaration | StepKind::PaidLateDeclaration, Some((root, jobs))) => {
                (root, Declaration::Event(batch), self.derive_jobs(root, jobs, 0.6))
            }
            _ => {
                let mut jobs = Vec::from_iter((0..self.id_count).map(|id| self.create_job(id)));
                match self.focus {
                    Some(Focus::SharedLimits) => self.assign_insurers(&mut jobs),
                    Some(Focus::ConfirmedLimits) => self.assign_next_insurer(&mut jobs),
                    _ => {}
                }
                (batch, self.choose_name(batch), jobs)
            }
        };
        for job in &mut jobs {
            job.has_failed = self.rng.random_bool(self.rates.failure);
            job.is_verified = !self.rng.random_bool(self.rates.unverified);
            job.is_late = self.rng.random_bool(self.rates.late);
        }
        if self.focus == Some(Focus::InheritedLimits) {
            let has_limit_column = self.rng.random();
            jobs.iter_mut().for_each(|job| job.has_limit_column = has_limit_column);
        }
        let has_confirmations = self.focus == Some(Focus::ConfirmedLimits);
        if has_confirmations && matches!(kind, StepKind::Retry) {
            jobs.iter_mut().for_each(|job| job.policy = None);
        }
        // The jobs of this night fail, and their retry has no policy columns.
        let is_retried = has_confirmations
            && root == batch
            && self.batches.len() == 1
            && self.rng.random_bool(0.3);
        jobs.iter_mut().for_each(|job| job.has_failed |= is_retried);
        self.batches.insert(batch, (root, jobs.clone()));
        self.steps.push(Step::Submit { batch, declaration, jobs });
        if is_retried {
            return self.add_batch(StepKind::Retry, batch);
        }
        if matches!(kind, StepKind::PaidLateDeclaration) {
            let step = self.choose_export(batch, 1.0, 1.0);
            self.steps.push(step);
            self.add_recovery();
        }
        if matches!(kind, StepKind::LateDeclaration | StepKind::PaidLateDeclaration) {
            let declarations = [Declaration::Corrects(original), Declaration::RetryOf(original)];
            let declaration = declarations[usize::from(self.rng.random_bool(0.3))];
            self.steps.push(Step::Declare { batch, declaration });
        }
        if self.focus == Some(Focus::AddedBeneficiaries) && self.rng.random_bool(0.5) {
            self.steps.push(Step::Release { batch, release: Release::AllAmbiguous });
        }
        if self.rng.random_bool(self.rates.unverified) {
            self.steps.push(Step::Release { batch, release: Release::AllAmbiguous });
        }
        let has_insurers = matches!(self.focus, Some(Focus::SharedLimits | Focus::ConfirmedLimits));
        if self.rng.random_bool(if has_insurers { 0.9 } else { 0.5 }) {
            let step = self.choose_export(batch, 1.0, 0.6);
            self.steps.push(step);
        }
    }

    /// Gives each beneficiary a payer of its own, and most nights only one of them.
    fn assign_insurers(&mut self, jobs: &mut Vec<Job>) {
        let limit = if self.rng.random_bool(0.8) { LIMITS[0] } else { LIMITS[1] };
        for job in jobs.iter_mut() {
            job.payer = Some(job.beneficiary);
            job.policy = Some(Policy { key: PolicyKey { id: 0, period: 2026 }, limit });
        }
        if self.rng.random_bool(0.7) {
            jobs.remove(self.rng.random_range(0..jobs.len()));
        }
    }

    /// Gives a night to one of three insurers, mostly in turn. The third one's limit has room for all.
    fn assign_next_insurer(&mut self, jobs: &mut Vec<Job>) {
        let event_count = self.batches.iter().filter(|(label, row)| **label == row.0).count();
        let offset = if self.rng.random_bool(0.2) { self.rng.random_range(1..3) } else { 0 };
        let insurer = ((event_count + offset) % 3) as u8;
        let limit = if insurer == 2 { 10 * LIMITS[3] } else { LIMITS[1] };
        jobs.truncate(self.rng.random_range(1..=jobs.len()));
        // The first night leaves a part of the limit, and a later one mostly exceeds that.
        let readings = if event_count == 0 { [0, 3, 5] } else { [1, 1, 5] };
        let round = self.rng.random_range(0..READING_COUNT / 6);
        jobs[0].reading = readings.choose(&mut self.rng).unwrap() + 6 * round;
        for job in jobs {
            (job.payer, job.beneficiary) = (Some(insurer), insurer);
            job.policy = Some(Policy { key: PolicyKey { id: 0, period: 2026 }, limit });
        }
    }

    fn choose_name(&mut self, batch: BatchLabel) -> Declaration {
        if self.rng.random_bool(0.1) { Declaration::Unnamed } else { Declaration::Event(batch) }
    }

    fn create_job(&mut self, id: u8) -> Job {
        Job {
            id,
            beneficiary: if self.rng.random_bool(self.rates.new_beneficiary) { 2 } else { id % 2 },
            is_id_respelled: false,
            is_beneficiary_respelled: false,
            reading: self.rng.random_range(0..READING_COUNT),
            payer: self.choose_payer(),
            policy: self.choose_policy(),
            has_limit_column: false,
            has_failed: false,
            is_verified: true,
            is_late: false,
        }
    }

    fn choose_payer(&mut self) -> Option<u8> {
        self.rng.random_bool(self.rates.payer).then(|| self.rng.random_range(0..2))
    }

    fn choose_policy(&mut self) -> Option<Policy> {
        let id = u8::from(self.rng.random_bool(0.1));
        let key = PolicyKey { id, period: 2026 + u16::from(self.rng.random_bool(0.2)) };
        let limit = *LIMITS.choose(&mut self.rng).unwrap();
        self.rng.random_bool(self.rates.policy).then_some(Policy { key, limit })
    }

    fn respell_job(&mut self, job: &mut Job) {
        job.is_id_respelled ^= self.rng.random_bool(self.rates.respelling / 2.0);
        job.is_beneficiary_respelled ^= self.rng.random_bool(self.rates.respelling);
    }

    /// Returns a changed part of `jobs`, perhaps with a job that only the event's first file has, or none.
    fn derive_jobs(&mut self, root: BatchLabel, mut jobs: Vec<Job>, reading_rate: f64) -> Vec<Job> {
        if jobs.len() > 1 && self.rng.random_bool(0.4) {
            jobs.remove(self.rng.random_range(0..jobs.len()));
        }
        let id = self.rng.random_range(0..=self.id_count);
        if self.rng.random_bool(self.rates.other_id) && jobs.iter().all(|job| job.id != id) {
            let first_job = self.batches[&root].1.iter().find(|job| job.id == id).copied();
            jobs.push(first_job.unwrap_or_else(|| self.create_job(id)));
        }
        if self.focus == Some(Focus::ConfirmedLimits) {
            let limit = *LIMITS.choose(&mut self.rng).unwrap();
            jobs.iter_mut().flat_map(|job| &mut job.policy).for_each(|policy| policy.limit = limit);
        }
        let limit_rate = if self.focus == Some(Focus::InheritedLimits) { 0.2 } else { 0.7 };
        for job in &mut jobs {
            self.respell_job(job);
            if self.rng.random_bool(reading_rate) {
                job.reading = self.rng.random_range(0..READING_COUNT);
            }
            if self.rng.random_bool(self.rates.new_beneficiary) {
                job.beneficiary = if job.beneficiary == 2 { job.id % 2 } else { 2 };
            }
            if self.rng.random_bool(self.rates.new_terms) {
                job.payer = self.choose_payer();
            }
            if self.rng.random_bool(self.rates.new_terms) {
                job.policy = self.choose_policy().filter(|_| self.rng.random_bool(limit_rate));
            }
        }
        jobs
    }

    /// Every job ends, and the owner exports each batch and follows the advice.
    fn add_last_steps(&mut self) {
        let mut labels = Vec::from_iter(self.batches.keys().copied());
        if self.rng.random() {
            labels.reverse();
        }
        self.steps.extend(labels.iter().map(|&batch| Step::Finish { batch }));
        for &batch in &labels {
            let step = self.choose_export(batch, 1.0, 1.0);
            self.steps.push(step);
        }
        let batch = *labels.choose(&mut self.rng).unwrap();
        self.steps.push(Step::Inspect);
        self.steps.extend(self.rng.random_bool(0.3).then_some(Step::Audit { batch }));
    }
}
