//! What an owner's next export does with the payments of the releases.

use crate::chain::{TestChain, recode_value};
use crate::old_chain::{LIMIT, OWNER, create_spec};
use gerdt_client::{ClientError, LogReader, RowSource, Verified, create_job_facts};
use gerdt_legacy::types as old;
use gerdt_payments::{EventHistory, PaymentState, PaymentState::*};
use gerdt_types::archive::PageReference;
use gerdt_types::proof::VerifiedRange;
use gerdt_types::tables::Batches;
use gerdt_types::{Amount, BatchNumber, KeyRange, StateRead, Termination};

struct ChainSource<'a>(&'a TestChain);

impl RowSource for ChainSource<'_> {
    type Error = ClientError;

    async fn read_page(
        &mut self,
        ranges: &[KeyRange],
    ) -> Result<Verified<Vec<VerifiedRange>>, ClientError> {
        let rows = ranges.iter().map(|range| self.0.state.scan_bytes(range, usize::MAX).unwrap());
        let value = rows.map(|rows| VerifiedRange { rows, resume_key: None }).collect();
        Ok(Verified { height: self.0.height, value })
    }

    async fn read_archive_pages(
        &mut self,
        pages: &[PageReference],
    ) -> Result<Vec<Vec<u8>>, ClientError> {
        assert!(pages.is_empty(), "nothing is sealed before the first live block");
        Ok(Vec::new())
    }
}

impl TestChain {
    /// Reads the payments of a batch as a client does.
    fn read_history(&self, number: BatchNumber) -> EventHistory {
        futures::executor::block_on(async {
            let (source, batch) =
                (&mut ChainSource(self), self.find_row::<Batches>(&number).unwrap());
            let jobs = create_job_facts(&source.read_jobs(number, &batch).await.unwrap());
            let chain_id = self.genesis.compute_chain_id();
            let mut reader = LogReader::open(source, chain_id, recode_value(&OWNER)).await.unwrap();
            let history = reader.read_history(number, jobs).await.unwrap();
            history.batches.values().for_each(|batch| batch.validate_runs().unwrap());
            history
        })
    }

    #[track_caller]
    fn assert_states(&self, number: BatchNumber, expected: &[PaymentState]) {
        let rows = self.read_history(number).list_payments();
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.state)), expected);
    }

    fn declare_event(&mut self, batch: BatchNumber, event: old::BatchEvent) {
        let observed_height = self.height;
        self.send_action(OWNER, old::Action::DeclareEvent { batch, event, observed_height });
    }
}

fn create_specs(payouts: &[u64]) -> Vec<old::JobSpec> {
    payouts
        .iter()
        .enumerate()
        .map(|(index, &payout)| create_spec(&format!("job-{index}"), payout))
        .collect()
}

#[test]
fn runs_holds_and_releases_keep_their_meaning() {
    for version in 3..=5 {
        let mut chain = TestChain::start_old_chain(version);
        let batch = chain.settle_batch(&create_specs(&[10, 20, 30, 40, 0]));
        (1..=3).for_each(|index| chain.decide_payment(batch, index, old::PaymentDecision::Hold));
        chain.record_run(batch, "morning");
        chain.decide_payment(batch, 1, old::PaymentDecision::Release);
        chain.record_run(batch, "noon");
        chain.record_run(batch, "empty");
        chain.decide_payment(batch, 2, old::PaymentDecision::Release);
        chain.migrate_chain();

        chain.assert_states(batch, &[Exported, Exported, Payable, Held, NoPayout]);
        let history = chain.read_history(batch);
        let runs = history.get_batch().runs.iter().map(|run| {
            (&*run.header.name, Vec::from_iter(run.payments.iter().map(|row| row.amount.0)))
        });
        assert_eq!(
            Vec::from_iter(runs),
            [("morning", vec![10]), ("noon", vec![20]), ("empty", vec![])]
        );
    }
}

#[test]
fn a_negative_payout_that_version_3_has_paid_stays_in_its_run_and_no_other_is_paid() {
    let mut chain = TestChain::start_old_chain(3);
    let batch = chain.settle_batch(&create_specs(&[-5i64 as u64, -5i64 as u64]));
    chain.decide_payment(batch, 1, old::PaymentDecision::Hold);
    chain.record_run(batch, "morning");
    chain.decide_payment(batch, 1, old::PaymentDecision::Release);
    chain.migrate_chain();

    chain.assert_states(batch, &[Exported, Failed]);
    let history = chain.read_history(batch);
    assert_eq!(history.get_batch().runs[0].payments[0].amount, Amount(LIMIT.0));
    assert_eq!(history.plan_run().unwrap(), []);
}

#[test]
fn a_withheld_copy_stays_unpaid_and_a_released_one_stays_paid() {
    for version in 4..=5 {
        let (mut chain, specs) = (TestChain::start_old_chain(version), create_specs(&[10, 20]));
        let (first, copy) = (chain.settle_batch(&specs), chain.settle_batch(&specs));
        // The newer batch pays first.
        chain.record_run(copy, "morning");
        chain.decide_payment(first, 1, old::PaymentDecision::ReleaseDuplicate);
        chain.record_run(first, "noon");
        chain.migrate_chain();

        chain.assert_states(copy, &[Exported, Exported]);
        chain.assert_states(first, &[Ambiguous, Exported]);
        assert!(chain.read_history(first).plan_run().is_err());
    }
}

#[test]
fn a_copy_that_version_3_has_not_exported_is_not_paid() {
    let (mut chain, specs) = (TestChain::start_old_chain(3), create_specs(&[10]));
    let (first, copy) = (chain.settle_batch(&specs), chain.settle_batch(&specs));
    chain.record_run(first, "morning");
    chain.migrate_chain();
    chain.assert_states(copy, &[Ambiguous]);
}

#[test]
fn declared_events_keep_their_duplicates_and_their_new_payments() {
    let mut chain = TestChain::start_old_chain(5);
    let name_event = |name: &str| old::BatchEvent::Named(name.into());
    let [first, retry] = [(); 2].map(|()| chain.settle_batch(&create_specs(&[10, 20])));
    let next_flood = chain.settle_batch(&create_specs(&[11, 21]));
    chain.declare_event(first, name_event("march"));
    chain.declare_event(retry, old::BatchEvent::RetryOf(first));
    chain.declare_event(next_flood, name_event("april"));
    chain.decide_payment(first, 1, old::PaymentDecision::Hold);
    chain.record_run(first, "morning");
    chain.record_run(retry, "noon");
    chain.decide_payment(first, 1, old::PaymentDecision::Release);
    chain.migrate_chain();

    chain.assert_states(first, &[Exported, Duplicate]);
    chain.assert_states(retry, &[Duplicate, Exported]);
    chain.assert_states(next_flood, &[Payable, Payable]);
}

#[test]
fn a_job_that_only_the_old_rules_call_ambiguous_is_held() {
    let mut chain = TestChain::start_old_chain(5);
    let first = chain.settle_batch(&create_specs(&[10]));
    chain.record_run(first, "morning");
    let batch = chain.settle_batch(&create_specs(&[11, 21]));
    // A late name did not state that the older batch is another event.
    let separation = old::EventSeparation { remaining_batches: vec![], unnamed_end_batch: 0 };
    let (event, observed_height) = (old::BatchEvent::Named("march".into()), chain.height);
    chain.send_action(
        OWNER,
        old::Action::DeclareLateEvent { batch, event, observed_height, separation },
    );
    chain.migrate_chain();
    chain.assert_states(batch, &[Held, Payable]);
}

#[test]
fn the_settled_jobs_of_an_aborted_batch_stay_payable() {
    let (mut chain, specs) = (TestChain::start_old_chain(5), create_specs(&[10, 20, 30]));
    let batch = chain.create_batch(&specs, 0);
    chain.claim_jobs(batch, &specs[..2]);
    chain.decide_payment(batch, 1, old::PaymentDecision::Hold);
    chain.send_action(OWNER, old::Action::AbortJobs { batch, first_index: 0, job_count: 3 });
    chain.close_old_windows();
    chain.migrate_chain();

    assert!(chain.find_row::<Batches>(&batch).unwrap().is_aborted());
    chain.assert_states(batch, &[Payable, Held, Aborted]);
}

#[test]
fn the_placeholders_of_a_cancelled_batch_are_deleted() {
    let (mut chain, mut specs) = (TestChain::start_old_chain(4), create_specs(&[0, 20]));
    (specs[0].name, specs[0].beneficiary) = ("cancelled-0".into(), "none".into());
    (specs[0].limit, specs[0].step_limit) = (old::Amount::ZERO, 1);
    let batch = chain.create_batch(&specs, 1);
    chain.send_action(OWNER, old::Action::CancelBatch { batch });
    chain.claim_jobs(batch, &specs);
    chain.close_old_windows();
    chain.migrate_chain();

    let record = chain.find_row::<Batches>(&batch).unwrap();
    assert_eq!((record.spec.job_count, record.settled_count, record.end_index), (1, 1, 2));
    assert_eq!(record.termination, Some(Termination::Cancelled));
    chain.assert_states(batch, &[Payable]);
}

#[test]
fn a_run_of_a_yen_chain_of_version_3_keeps_its_latest_unit() {
    let mut chain = TestChain::start_old_chain(3);
    chain.genesis.currency = "JPY".into();
    let batch = chain.settle_batch(&create_specs(&[10]));
    for run_id in ["morning", "noon"] {
        chain.record_run(batch, run_id);
    }
    let suffix = hex::encode(&old::hash_name("morning").0[..8]);
    for (revision, code) in [(0, 1), (1, 2)] {
        let (name, amount) =
            (format!("payout-unit-{batch}-{revision}-{suffix}"), old::Amount(code));
        chain.send_action(OWNER, old::Action::NamedTransfer { name, recipient: OWNER, amount });
    }
    chain.migrate_chain();
    let history = chain.read_history(batch);
    let units = Vec::from_iter(history.get_batch().runs.iter().map(|run| run.header.unit));
    assert_eq!(units, [Some(gerdt_types::PayoutUnit::Minor), None]);
}

#[test]
fn each_pair_of_id_and_beneficiary_that_a_release_has_paid_stays_owed() {
    let mut chain = TestChain::start_old_chain(5);
    let batches = [("1", "north", 10), ("1", "south", 20), ("01", "south", 30)].map(|row| {
        let (job_id, beneficiary, payout) = row;
        let spec = old::JobSpec { beneficiary: beneficiary.into(), ..create_spec(job_id, payout) };
        let batch = chain.settle_batch(&[spec]);
        chain.declare_event(batch, old::BatchEvent::Named("flood".into()));
        chain.record_run(batch, "morning");
        batch
    });
    chain.migrate_chain();
    for batch in batches {
        chain.assert_states(batch, &[Exported]);
        assert_eq!(chain.read_history(batch).list_overpayments(), []);
    }
}

#[test]
fn only_the_names_that_every_batch_has_left_stay_former_names() {
    let mut chain = TestChain::start_old_chain(5);
    let batches = [(); 3].map(|()| chain.settle_batch(&create_specs(&[10])));
    for (index, name) in [(0, "flood"), (0, "march"), (1, "storm"), (2, "storm")] {
        chain.declare_event(batches[index], old::BatchEvent::Named(name.into()));
    }
    chain.migrate_chain();
    let owner: gerdt_types::AccountId = recode_value(&OWNER);
    let names = ["flood", "march", "storm"].into_iter().filter(|name| {
        let key = (owner, gerdt_types::hash_name(name));
        chain.find_row::<gerdt_types::tables::FormerEventNames>(&key).is_some()
    });
    assert_eq!(Vec::from_iter(names), ["flood"]);
}
