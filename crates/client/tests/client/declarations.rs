//! The correction of wrong declarations pays each event exactly once.

use crate::{exports::*, mock::*, withdrawals::create_partial_batch};
use gerdt_client::{BatchError, EventDeclaration, PaymentState};
use gerdt_types::{
    Action, BatchEvent, BatchNumber, Height, PaymentDecision, Refusal, hash_value,
    tables::BatchEvents,
};

fn create_event(name: &str) -> EventDeclaration {
    EventDeclaration::Event(name.into())
}

fn create_retry(batch_id: &str) -> EventDeclaration {
    EventDeclaration::RetryOf(batch_id.into())
}

/// Settles the batches `unrelated`, `night`, `attempt` and `retry`, and exports `paid_id`.
async fn start_exchange(declarations: [Option<EventDeclaration>; 4], paid_id: &str) -> Exchange {
    let exchange = Exchange::start(create_genesis()).await;
    let batches = [("unrelated", 0), ("night", 1), ("attempt", 2), ("retry", 3)];
    for ((batch_id, variant), declaration) in batches.into_iter().zip(declarations) {
        exchange.settle_batch(&create_night(batch_id, variant, declaration)).await.unwrap();
    }
    assert_eq!(exchange.export_counts(paid_id, "run").await, (2, 0));
    exchange
}

fn create_retries(originals: [Option<&str>; 4]) -> [Option<EventDeclaration>; 4] {
    originals.map(|original| original.map(create_retry))
}

#[tokio::test]
async fn a_correction_does_not_ignore_an_older_attempt_that_has_paid() {
    let exchange =
        start_exchange(create_retries([None, None, None, Some("unrelated")]), "night").await;
    let result = exchange.declare_event(3, &create_retry("attempt"), &["unrelated"]).await;
    let Err(BatchError::DeclarationSaved(cause)) = result else { panic!("{result:?}") };
    assert!(matches!(*cause, BatchError::AmbiguousJobs { .. }), "{cause:?}");
    assert_eq!(
        exchange.list_separated_ids(2, &create_event("flood")).await,
        ["unrelated", "night"]
    );
    exchange.declare_event(2, &create_retry("night"), &[]).await.unwrap();
    assert_eq!(exchange.export_counts("retry", "run").await, (0, 2));
}

#[tokio::test]
async fn a_correction_releases_no_other_retry_with_the_same_mistake() {
    let declarations = create_retries([None, None, Some("unrelated"), Some("unrelated")]);
    let exchange = start_exchange(declarations, "night").await;
    assert_eq!(
        exchange.list_separated_ids(3, &create_retry("night")).await,
        ["unrelated", "attempt"]
    );
    exchange.declare_event(1, &create_event("flood"), &[]).await.unwrap();
    assert_eq!(exchange.list_separated_ids(0, &create_event("storm")).await, ["night"]);
    exchange.declare_event(3, &create_retry("attempt"), &[]).await.unwrap_err();
    exchange.confirm_event(2, &create_retry("night"), &["unrelated"]).await;
    exchange.declare_event(0, &create_event("storm"), &[]).await.unwrap();
    // The second job is an exact copy.
    for (batch_id, expected) in [("attempt", (0, 2)), ("retry", (0, 2)), ("unrelated", (1, 1))] {
        assert_eq!(exchange.export_counts(batch_id, "run").await, expected, "{batch_id}");
    }
}

#[tokio::test]
async fn a_correction_keeps_a_retry_with_its_original_that_has_paid() {
    let [_, _, attempt, retry] = create_retries([None, None, Some("unrelated"), Some("attempt")]);
    let [storm, flood] = ["storm", "flood"].map(|name| Some(create_event(name)));
    let exchange = start_exchange([storm, flood, attempt, retry], "attempt").await;
    assert_eq!(
        exchange.list_separated_ids(3, &create_event("flood")).await,
        ["unrelated", "attempt"]
    );
    exchange.confirm_event(2, &create_retry("night"), &["unrelated"]).await;
    for (batch_id, expected) in [("retry", (0, 2)), ("night", (0, 2)), ("unrelated", (1, 1))] {
        assert_eq!(exchange.export_counts(batch_id, "run").await, expected, "{batch_id}");
    }
}

#[tokio::test]
async fn a_wrong_original_is_paid_after_a_run_has_excluded_its_job() {
    let exchange =
        start_exchange(create_retries([None, None, None, Some("unrelated")]), "retry").await;
    assert_eq!(exchange.export_counts("unrelated", "early").await, (0, 2));
    exchange.confirm_event(3, &create_retry("night"), &["unrelated"]).await;
    assert_eq!(exchange.fetch_states(0).await[0], PaymentState::Ambiguous);
    match exchange.declare_event(0, &create_event("storm"), &["retry"]).await {
        Err(BatchError::UnconfirmedSeparation { other_ids, .. }) => {
            assert_eq!(other_ids, ["attempt"]);
        }
        result => panic!("expected UnconfirmedSeparation, got {result:?}"),
    }
    exchange.declare_event(0, &create_event("storm"), &["attempt", "retry"]).await.unwrap();
    assert_eq!(exchange.export_counts("unrelated", "run").await, (1, 1));
    assert_eq!(exchange.export_counts("night", "run").await, (0, 2));
}

#[tokio::test]
async fn two_paid_events_stay_paid_after_their_merge_is_corrected() {
    let [_, _, attempt, retry] = create_retries([None, None, Some("unrelated"), Some("night")]);
    let [storm, flood] = ["storm", "flood"].map(|name| Some(create_event(name)));
    let exchange = start_exchange([storm, flood, attempt, retry], "night").await;
    assert_eq!(exchange.export_counts("unrelated", "run").await, (1, 1));
    exchange.declare_event(0, &create_event("flood"), &[]).await.unwrap();
    exchange.confirm_event(1, &create_event("rain"), &["unrelated", "attempt"]).await;
    for batch_id in ["attempt", "retry"] {
        assert_eq!(exchange.export_counts(batch_id, "run").await, (0, 2), "{batch_id}");
    }
}

#[tokio::test]
async fn one_declaration_corrects_a_wrong_original_or_name() {
    for wrong_declaration in [create_retry("unrelated"), create_event("attempt-2")] {
        for (event, original) in
            [(None, "night"), (None, "attempt"), (Some(create_event("flood")), "night")]
        {
            let declarations =
                [None, event, Some(create_retry("night")), Some(wrong_declaration.clone())];
            let exchange = start_exchange(declarations, "night").await;
            let result = exchange.declare_event(3, &create_retry(original), &["night"]).await;
            assert!(matches!(result, Err(BatchError::InvalidBatch(_))), "{result:?}");
            exchange.declare_event(3, &create_retry(original), &["unrelated"]).await.unwrap();
            assert_eq!(exchange.export_counts("retry", "run").await, (0, 2));
            exchange.declare_event(0, &create_event("storm"), &["night"]).await.unwrap();
            assert_eq!(exchange.export_counts("unrelated", "run").await, (1, 1));
        }
    }
}

async fn decide_first_job(exchange: &Exchange, batch: BatchNumber, decision: PaymentDecision) {
    let (client, owner) = (&exchange.client, create_signer(0));
    client.control_payments(&owner, batch, &[0], decision, Height::MAX).await.unwrap();
}

#[tokio::test]
async fn a_first_name_lists_every_named_payer_of_a_retry() {
    let [flood, storm] = ["flood", "storm"].map(|name| Some(create_event(name)));
    let exchange =
        start_exchange([flood, storm, None, Some(create_retry("attempt"))], "unrelated").await;
    assert_eq!(exchange.export_counts("night", "run").await, (1, 1));
    exchange.confirm_event(2, &create_event("rain"), &["unrelated", "night"]).await;
    assert_eq!(exchange.export_counts("retry", "run").await, (1, 1));
}

#[tokio::test]
async fn a_first_name_lists_the_other_payer_of_a_former_duplicate() {
    let [_, _, attempt, retry] = create_retries([None, None, Some("unrelated"), Some("night")]);
    let exchange =
        start_exchange([Some(create_event("storm")), None, attempt, retry], "attempt").await;
    decide_first_job(&exchange, 1, PaymentDecision::ReleaseUnverifiedDuplicate).await;
    assert_eq!(exchange.export_counts("night", "run").await, (1, 1));
    assert_eq!(exchange.list_separated_ids(3, &create_event("flood")).await, ["night", "attempt"]);
}

/// Returns an exchange on which `night` has paid, and its retry has the name of `unrelated`.
async fn start_with_wrong_name() -> Exchange {
    let declarations = [Some(create_event("storm")), None, None, Some(create_retry("unrelated"))];
    start_exchange(declarations, "night").await
}

#[tokio::test]
async fn a_first_name_lists_a_batch_that_a_newer_payer_also_withholds() {
    let exchange = start_with_wrong_name().await;
    decide_first_job(&exchange, 2, PaymentDecision::ReleaseUnverifiedDuplicate).await;
    assert_eq!(exchange.export_counts("attempt", "run").await, (1, 1));
    assert_eq!(exchange.list_separated_ids(1, &create_event("flood")).await, ["retry"]);
}

#[tokio::test]
async fn a_first_name_lists_a_batch_whose_run_has_omitted_the_job() {
    for decision in [PaymentDecision::ReleaseUnverified, PaymentDecision::Hold] {
        let exchange = start_with_wrong_name().await;
        decide_first_job(&exchange, 3, decision).await;
        exchange.client.record_payment_run(&create_signer(0), 3, "early").await.unwrap();
        exchange.confirm_event(1, &create_event("flood"), &["retry"]).await;
    }
}

#[tokio::test]
async fn the_declaration_of_a_partial_batch_succeeds() {
    let exchange = Exchange::start(create_genesis()).await;
    create_partial_batch(&exchange.client, &create_night("night", 0, None), &[0]).await;
    exchange.declare_event(0, &create_event("flood"), &[]).await.unwrap();
}

#[tokio::test]
async fn an_error_after_a_declaration_says_that_it_is_saved() {
    let exchange = start_exchange(create_retries([None; 4]), "night").await;
    let error = exchange.declare_event(3, &create_retry("attempt"), &[]).await.unwrap_err();
    assert!(exchange.client.get_row::<BatchEvents>(&3).await.unwrap().value.is_some());
    assert!(error.to_string().starts_with("the declaration is saved"), "{error}");
}

#[tokio::test]
async fn a_renamed_batch_no_longer_pays_for_its_former_event() {
    let [storm, flood] = ["storm", "flood"].map(|name| Some(create_event(name)));
    let exchange = start_exchange([storm, flood, None, None], "unrelated").await;
    exchange.declare_event(0, &create_event("flood"), &[]).await.unwrap();
    assert_former_name(exchange.declare_event(1, &create_event("storm"), &["unrelated"]).await);
    exchange.confirm_event(1, &create_event("storm-2027"), &["unrelated"]).await;
    assert_eq!(exchange.export_counts("night", "run").await, (1, 1));
}

#[tokio::test]
async fn a_first_name_lists_every_older_payer_without_a_name() {
    let exchange = Exchange::start(create_genesis()).await;
    for (batch_id, input) in ["unrelated", "night", "attempt", "retry"].into_iter().zip(0..) {
        let mut request = create_night(batch_id, input, None);
        request.jobs[1].name = batch_id.into();
        exchange.settle_batch(&request).await.unwrap();
    }
    assert_eq!(exchange.export_counts("night", "run").await, (2, 0));
    decide_first_job(&exchange, 2, PaymentDecision::ReleaseUnverifiedDuplicate).await;
    assert_eq!(exchange.export_counts("attempt", "run").await, (2, 0));
    assert_eq!(
        exchange.list_separated_ids(2, &create_event("storm")).await,
        ["unrelated", "night"]
    );
    exchange.declare_event(3, &create_event("flood"), &["unrelated", "attempt"]).await.unwrap_err();
    exchange.confirm_event(3, &create_event("flood"), &["unrelated", "night", "attempt"]).await;
    assert_eq!(exchange.export_counts("retry", "run").await, (2, 0));
}

#[tokio::test]
async fn a_correction_is_refused_if_a_batch_has_joined_its_former_event_meanwhile() {
    let exchange = start_exchange([None, Some(create_event("storm")), None, None], "night").await;
    let (client, owner) = (&exchange.client, create_signer(0));
    let observed_height = client.fetch_barrier_height(&owner).await.unwrap();
    exchange.declare_event(2, &create_event("storm"), &[]).await.unwrap();
    let (event, separation) = (BatchEvent::Named("flood".into()), Default::default());
    let action = Action::DeclareLateEvent { batch: 1, event, observed_height, separation };
    let error = client.submit_action(&owner, action).await.unwrap_err();
    assert!(error.to_string().contains(&Refusal::NewerDeclaration(2).to_string()), "{error}");
    exchange.confirm_event(1, &create_event("flood"), &["attempt"]).await;
}

#[tokio::test]
async fn a_retry_under_the_former_name_of_its_event_is_not_paid() {
    let exchange = start_exchange([None, Some(create_event("flood")), None, None], "night").await;
    exchange.declare_event(1, &create_event("flood-2027"), &[]).await.unwrap();
    let request = create_night("late", 4, Some(create_event("flood")));
    assert_former_name(exchange.settle_batch(&request).await);
    assert_former_name(exchange.declare_event(3, &create_event("flood"), &["night"]).await);
    let request = create_night("late", 4, Some(create_event("flood-2027")));
    exchange.settle_batch(&request).await.unwrap();
    assert_eq!(exchange.export_counts("late", "run").await, (0, 2));
    exchange.settle_batch(&create_night("other", 5, Some(create_event("rain")))).await.unwrap();
    assert_eq!(exchange.export_counts("other", "run").await, (1, 1));
}

#[tokio::test]
async fn a_former_name_is_refused_for_a_batch_with_other_job_ids() {
    let exchange = start_exchange([None, Some(create_event("flood")), None, None], "night").await;
    exchange.declare_event(1, &create_event("flood-2027"), &[]).await.unwrap();
    let mut request = create_night("south", 4, None);
    request.jobs.iter_mut().for_each(|job| job.name.push_str("-south"));
    exchange.settle_batch(&request).await.unwrap();
    assert_former_name(exchange.declare_event(4, &create_event("flood"), &["night"]).await);
}

#[track_caller]
fn assert_former_name(result: Result<impl std::fmt::Debug, BatchError>) {
    let error = result.unwrap_err();
    assert!(error.to_string().contains("is a former name"), "{error}");
}

#[tokio::test]
async fn a_name_is_former_after_its_batch_becomes_a_retry_of_an_unnamed_payer() {
    let exchange = start_exchange([None, None, Some(create_event("flood")), None], "night").await;
    exchange.declare_event(2, &create_retry("night"), &[]).await.unwrap();
    assert_former_name(exchange.declare_event(0, &create_event("flood"), &[]).await);
}

#[tokio::test]
async fn a_retry_does_not_lose_the_event_of_an_interrupted_submission() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 0, Some(create_event("flood")));
    create_partial_batch(&exchange.client, &night, &[]).await;
    let retry = create_night("retry", 1, Some(create_retry("night")));
    let error = exchange.settle_batch(&retry).await.unwrap_err();
    assert!(error.to_string().contains("neither a job nor an event"), "{error}");
    exchange.settle_batch(&create_night("attempt", 2, Some(create_event("flood")))).await.unwrap();
    assert_eq!(exchange.declare_event(1, &create_retry("night"), &[]).await.unwrap_err(), error);
    exchange.declare_event(0, &create_event("flood"), &[]).await.unwrap();
    exchange.settle_batch(&retry).await.unwrap();
    assert_eq!(exchange.export_counts("retry", "run").await, (2, 0));
    assert_eq!(exchange.export_counts("attempt", "run").await, (0, 2));
}

#[tokio::test]
async fn two_corrections_that_list_each_other_succeed_as_one_retry_of_the_other() {
    let exchange = Exchange::start(create_genesis()).await;
    for (batch_id, input, job_ids, declaration) in [
        ("unrelated", 0, ["a", "c"], Some(create_event("storm"))),
        ("night", 1, ["b", "d"], Some(create_event("flood"))),
        ("attempt", 2, ["b", "d"], None),
        ("retry", 3, ["b", "a"], Some(create_retry("unrelated"))),
    ] {
        let mut request = create_night(batch_id, input, declaration);
        request.jobs.iter_mut().zip(job_ids).for_each(|(job, id)| job.name = id.into());
        exchange.settle_batch(&request).await.unwrap();
    }
    for batch_id in ["unrelated", "attempt"] {
        assert_eq!(exchange.export_counts(batch_id, "run").await, (2, 0));
    }
    let original = create_retry("night");
    assert_eq!(exchange.list_separated_ids(3, &original).await, ["unrelated", "attempt"]);
    assert_eq!(exchange.list_separated_ids(2, &original).await, ["retry"]);
    let result = exchange.declare_event(3, &create_retry("attempt"), &["unrelated"]).await;
    assert!(matches!(result, Err(BatchError::DeclarationSaved(_))), "{result:?}");
    exchange.confirm_event(2, &original, &["unrelated"]).await;
    assert_eq!(exchange.export_counts("retry", "run").await, (1, 1));
    assert_eq!(exchange.export_counts("night", "run").await, (0, 2));
}

#[tokio::test]
async fn a_first_name_lists_an_older_batch_that_can_pay_later() {
    for has_run in [false, true] {
        let exchange = start_exchange(create_retries([None; 4]), "night").await;
        if has_run {
            decide_first_job(&exchange, 0, PaymentDecision::Hold).await;
            exchange.client.record_payment_run(&create_signer(0), 0, "early").await.unwrap();
        }
        exchange.declare_event(3, &create_event("flood"), &["night"]).await.unwrap_err();
        exchange.confirm_event(3, &create_event("flood"), &["unrelated", "night"]).await;
    }
}

const BATCH_COUNT: usize = 5;

/// An owner of two events whose batches, named by their numbers, each hold a version of one job.
struct Model {
    exchange: Exchange,
    /// The true event of each batch.
    events: [usize; BATCH_COUNT],
    /// The current name of each event.
    names: [String; 2],
    /// Every event that a batch has had.
    used_events: Vec<BatchEvent>,
    /// By event.
    payment_counts: [usize; 2],
    /// The batches that have a run which excludes their job as a duplicate.
    excluded_batches: Vec<usize>,
    history: Vec<String>,
}

/// What precedes the random steps of a history.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Scenario {
    WrongOriginals,
    /// Each event's first batch has the other's name, and one of them has paid.
    SwappedNames,
    /// No batch has a declaration, and each event's first batch has paid.
    UnnamedPayers,
}

impl Model {
    fn create_name(&self, batch: usize) -> EventDeclaration {
        create_event(&self.names[self.events[batch]])
    }

    /// Replaces a former name with an unused one, and confirms a separation only if it is true.
    async fn declare_event(&mut self, batch: usize, mut declaration: EventDeclaration) {
        let number = batch as BatchNumber;
        let is_former = self.is_former_name(&declaration).await;
        let mut result = self.exchange.declare_event(number, &declaration, &[]).await;
        if is_former {
            assert_former_name(result);
            self.names[self.events[batch]].push('x');
            declaration = self.create_name(batch);
            result = self.exchange.declare_event(number, &declaration, &[]).await;
        }
        let get_event = |id: &String| self.events[id.parse::<usize>().unwrap()];
        if let Err(BatchError::UnconfirmedSeparation { batch_ids, other_ids }) = &result
            && batch_ids
                .iter()
                .all(|id| other_ids.iter().all(|other| get_event(id) != get_event(other)))
        {
            let ids = Vec::from_iter(other_ids.iter().map(String::as_str));
            result = self.exchange.declare_event(number, &declaration, &ids).await;
        }
        self.history.push(format!("declare {batch} {declaration:?}: {result:?}"));
        let is_refused = result.is_err_and(|error| error.to_string().contains("is a former name"));
        assert!(!is_refused, "a current or unused name was refused: {:#?}", self.history);
    }

    /// Returns whether a batch has had the name in `declaration`, and none has it now. It must precede
    /// every declaration, to record the names that it could replace.
    async fn is_former_name(&mut self, declaration: &EventDeclaration) -> bool {
        let rows = self.exchange.client.scan_rows::<BatchEvents>(&()).await.unwrap().value;
        let current_events = Vec::from_iter(rows.into_iter().map(|(_, row)| row.event));
        self.used_events.extend(current_events.iter().cloned());
        let EventDeclaration::Event(name) = declaration else { return false };
        let name = BatchEvent::Named(name.clone());
        self.used_events.contains(&name) && !current_events.contains(&name)
    }

    /// Follows the advice of [`BatchError::UnconfirmedSeparation`] for the event of `batch`.
    async fn correct_event(&mut self, batch: usize) {
        let (events, mut root, mut ancestor) = (self.events, batch, batch as BatchNumber);
        for _ in 0..BATCH_COUNT {
            let row = self.exchange.client.get_row::<BatchEvents>(&ancestor).await.unwrap().value;
            let Some(BatchEvent::RetryOf(original)) = row.map(|row| row.declaration) else { break };
            ancestor = original;
            if events[original as usize] == events[root] {
                root = original as usize;
            }
        }
        for batch in
            (0..BATCH_COUNT).filter(|&batch| batch != root && events[batch] == events[root])
        {
            self.declare_event(batch, create_retry(&root.to_string())).await;
        }
        self.declare_event(root, self.create_name(root)).await;
    }

    async fn export_batch(&mut self, batch: usize) {
        let (exchange, number) = (&self.exchange, batch as BatchNumber);
        let run_id = format!("run-{}", self.history.len());
        let result =
            exchange.export_run(&exchange.create_export(&batch.to_string(), &run_id)).await;
        let payment = exchange.client.fetch_payments(number).await.unwrap().remove(0);
        assert_eq!(result.is_err(), payment.state == PaymentState::Ambiguous, "{result:?}");
        self.history.push(format!("export {batch}: {:?}", payment.state));
        self.excluded_batches.extend((payment.state == PaymentState::Duplicate).then_some(batch));
        self.payment_counts[self.events[batch]] += usize::from(payment.run_id == Some(run_id));
    }

    /// Counts the batches that have the name of `map_event` of their true event.
    async fn count_names(&self, map_event: fn(usize) -> usize) -> usize {
        let mut rows = self.exchange.client.scan_rows::<BatchEvents>(&()).await.unwrap().value;
        rows.retain(|(batch, row)| {
            row.event
                == BatchEvent::Named(self.names[map_event(self.events[*batch as usize])].clone())
        });
        rows.len()
    }

    /// Returns the batches whose export would pay their event again.
    async fn list_unprotected_batches(&self) -> Vec<usize> {
        let mut batches = Vec::new();
        for batch in (0..BATCH_COUNT).filter(|&batch| self.payment_counts[self.events[batch]] > 0) {
            let payments = self.exchange.client.fetch_payments(batch as BatchNumber).await.unwrap();
            batches.extend((payments[0].state == PaymentState::Payable).then_some(batch));
        }
        batches
    }
}

/// Submissions may name a wrong original or event. The later declarations are true, but in any order.
async fn check_random_history(scenario: Scenario, seed: u32) {
    let draw_values = |step: usize| hash_value("step", &(seed, step as u32)).0.map(usize::from);
    let events: [usize; BATCH_COUNT] = std::array::from_fn(|batch| draw_values(batch)[0] % 2);
    let find_first_batch =
        |batch: usize| events.iter().position(|&event| event == events[batch]).unwrap();
    let names = [0, 1].map(|event| format!("event-{event}"));
    let (exchange, history) =
        (Exchange::start(create_genesis()).await, vec![format!("{scenario:?} {seed}: {events:?}")]);
    let mut model = Model {
        exchange,
        events,
        names,
        used_events: Vec::new(),
        payment_counts: [0; 2],
        excluded_batches: Vec::new(),
        history,
    };
    for batch in 0..BATCH_COUNT {
        let [_, kind, original, ..] = draw_values(batch);
        let declaration = match kind % 4 {
            _ if scenario == Scenario::SwappedNames && find_first_batch(batch) == batch => {
                Some(create_event(&format!("event-{}", 1 - model.events[batch])))
            }
            _ if scenario != Scenario::WrongOriginals => None,
            0 if find_first_batch(batch) == batch => Some(model.create_name(batch)),
            1 | 2 if batch > 0 => Some(create_retry(&(original % batch).to_string())),
            _ => None,
        };
        model.history.push(format!("submit {batch} {declaration:?}"));
        let mut request = create_night(&batch.to_string(), batch as u8, declaration);
        if scenario == Scenario::UnnamedPayers {
            // An exact copy would reveal the first payer.
            request.jobs[1].name = format!("other-{batch}");
        }
        model.exchange.settle_batch(&request).await.unwrap();
    }
    for batch in (0..BATCH_COUNT).filter(|&batch| find_first_batch(batch) == batch) {
        if scenario == Scenario::UnnamedPayers {
            let decision = PaymentDecision::ReleaseUnverifiedDuplicate;
            decide_first_job(&model.exchange, batch as BatchNumber, decision).await;
            model.export_batch(batch).await;
        } else if scenario == Scenario::SwappedNames && batch == 0 {
            model.export_batch(batch).await;
            // Until then, no rule can tell that its payment belongs to the true name.
            model.declare_event(batch, model.create_name(batch)).await;
        }
    }
    let mut unprotected = Vec::new();
    for step in BATCH_COUNT..BATCH_COUNT + 10 {
        let [kind, batch, other, ..] = draw_values(step);
        let (batch, other) = (batch % BATCH_COUNT, other % BATCH_COUNT);
        let mut is_wrong_name_paid = false;
        match kind % 3 {
            0 if unprotected.contains(&batch) => continue,
            0 => {
                // No rule can tell such a batch from a true retry of the other event.
                is_wrong_name_paid = model.count_names(|event| 1 - event).await > 0;
                model.export_batch(batch).await;
            }
            1 if events[batch] == events[other] => {
                model.declare_event(batch, create_retry(&other.to_string())).await
            }
            _ => model.declare_event(batch, model.create_name(batch)).await,
        }
        let actual = model.list_unprotected_batches().await;
        assert!(
            is_wrong_name_paid || actual.iter().all(|batch| unprotected.contains(batch)),
            "{actual:?} would pay again: {:#?}",
            model.history
        );
        unprotected = actual;
    }
    // One event's correction can wait for that of the other.
    for _ in 0..2 {
        for batch in 0..BATCH_COUNT {
            if model.count_names(|event| event).await < BATCH_COUNT {
                model.correct_event(batch).await;
            }
        }
    }
    for batch in 0..BATCH_COUNT {
        // As the export's error says, a repeated declaration releases what an earlier run has excluded.
        let number = batch as BatchNumber;
        if model.exchange.fetch_states(number).await[0] == PaymentState::Ambiguous
            && model.excluded_batches.contains(&batch)
        {
            // It must correct nothing: the event is unchanged, and no separation is confirmed.
            let row =
                model.exchange.client.get_row::<BatchEvents>(&number).await.unwrap().value.unwrap();
            let expected = BatchEvent::Named(model.names[model.events[batch]].clone());
            assert_eq!(row.event, expected, "{:#?}", model.history);
            model.exchange.declare_event(number, &model.create_name(batch), &[]).await.unwrap();
        }
        model.export_batch(batch).await;
    }
    let expected = [0, 1].map(|event| usize::from(events.contains(&event)));
    assert_eq!(model.payment_counts, expected, "{:#?}", model.history);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_correction_pays_an_event_twice_and_each_event_can_be_paid() {
    // Seeds 42 and 100 have a wrong retry of a wrong retry.
    let seeds = (0..30).chain([42, 100]);
    let cases =
        (seeds.map(|seed| (Scenario::WrongOriginals, seed)))
            .chain((0..8).flat_map(|seed| {
                [(Scenario::SwappedNames, seed), (Scenario::UnnamedPayers, seed)]
            }));
    let tasks = Vec::from_iter(
        cases.map(|case| (case, tokio::spawn(check_random_history(case.0, case.1)))),
    );
    let mut failed_cases = Vec::new();
    for (case, task) in tasks {
        failed_cases.extend(task.await.is_err().then_some(case));
    }
    assert_eq!(failed_cases, []);
}

#[tokio::test]
async fn a_submission_waits_for_the_uncertified_declaration_of_a_concurrent_one() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let request = create_night("night", 0, Some(create_event("storm")));
    create_partial_batch(&client, &request, &[]).await;
    (0..4).for_each(|_| network.chain.lock().produce_block());
    let event = BatchEvent::Named("storm".into());
    let action = Action::DeclareEvent { batch: 0, event, observed_height: 0 };
    let declared_height = client.submit_action(&owner, action).await.unwrap();
    // Mempools have executed the declaration. Queries reach it only by waiting for later blocks.
    network.set_all_faults(Fault::Forge(std::sync::Arc::new(move |chain, query| {
        let height = query.min_height.max(declared_height - 4);
        let height = if height < declared_height { height } else { chain.get_height() };
        gerdt_types::encode(&chain.create_reply(height, query))
    })));
    let client = network.create_client();
    let submitted = run_with_timeout(client.submit_batch(&owner, &request, drop)).await.unwrap();
    assert_eq!(submitted.job_count, 2);
}
