//! Random payment histories against an independent model of what is owed. See `journal/payment-model.md`.
//!
//! Each test has its own seeds, and checks on them every property that is not a known issue.

mod advice;
mod bank;
#[path = "../../../payments/tests/payments/bank_messages.rs"]
mod bank_messages;
mod books;
mod exports;
mod generator;
mod ledger;
mod limits;
mod owed;
mod owner;
mod properties;
mod reports;
mod scenario;
mod search;
mod shrinker;

use generator::{FIRST_CONFIRMATION_SEED, FIRST_FOCUSED_SEED, generate_scenario};
use owner::run_scenario;
use properties::Property::{self, *};
use search::{map_on_ledgers, shrink_failure};
use std::{collections::BTreeMap, env};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SEEDS_PER_PROPERTY: u64 = 150;
const FOCUSED_SEEDS_PER_PROPERTY: u64 = 30;
const CONFIRMATION_SEEDS_PER_PROPERTY: u64 = 15;

/// The properties that the product violates, each with a seed that shows it.
const KNOWN_ISSUES: &[(Property, u64)] = &[];

/// By violated rule, its seeds.
type Failures = BTreeMap<(Property, &'static str), Vec<u64>>;

fn find_failures(seeds: impl Iterator<Item = u64>, thread_count: usize) -> Failures {
    let seeds = Vec::from_iter(seeds);
    let reports = map_on_ledgers(&seeds, thread_count, async |ledger, &seed| {
        run_scenario(ledger, &generate_scenario(seed)).await
    });
    let mut failures = Failures::new();
    for (&seed, report) in seeds.iter().zip(reports) {
        for (_, violation) in report.violations {
            failures.entry((violation.property, violation.rule)).or_default().push(seed);
        }
    }
    failures
}

/// Fails with the shrunk histories of the first `example_count` seeds of each rule.
fn assert_no_failures(failures: &Failures, example_count: usize, thread_count: usize) {
    let examples = Vec::from_iter(failures.iter().flat_map(|(&(_, rule), seeds)| {
        seeds.iter().take(example_count).map(move |&seed| (seed, rule))
    }));
    let histories = map_on_ledgers(&examples, thread_count, async |ledger, &(seed, rule)| {
        shrink_failure(ledger, seed, rule).await
    });
    let counts = String::from_iter(failures.iter().map(|((property, rule), seeds)| {
        format!("{:5} seed(s), from {}, violate {property:?}: {rule}\n", seeds.len(), seeds[0])
    }));
    assert!(failures.is_empty(), "{}\n{counts}", histories.join("\n"));
}

fn check_property(property: Property) {
    if let Some(&(_, seed)) = KNOWN_ISSUES.iter().find(|row| row.0 == property) {
        let failures = find_failures(seed..seed + 1, 1);
        assert!(failures.keys().all(|row| row.0 != property), "known issue {property:?}");
    }
    let ranges = [
        (0, SEEDS_PER_PROPERTY),
        (FIRST_FOCUSED_SEED, FOCUSED_SEEDS_PER_PROPERTY),
        (FIRST_CONFIRMATION_SEED, CONFIRMATION_SEEDS_PER_PROPERTY),
    ];
    let seeds = ranges.into_iter().flat_map(|(start, count)| {
        start + property as u64 * count..start + (property as u64 + 1) * count
    });
    let mut failures = find_failures(seeds, 1);
    failures.retain(|(violated, _), _| KNOWN_ISSUES.iter().all(|row| row.0 != *violated));
    assert_no_failures(&failures, 1, 1);
}

/// Checks every property on `GERDT_SEEDS`, which is `N` or `N..M`. `GERDT_RULE` selects the rules that
/// contain its text, and `GERDT_EXAMPLES` is the number of histories for each.
#[test]
#[ignore = "a search that GERDT_SEEDS directs"]
fn selected_seeds_violate_no_property() {
    let text = env::var("GERDT_SEEDS").unwrap_or("0..32".into());
    let parse_seed = |text: &str| text.parse::<u64>().expect("GERDT_SEEDS must be N or N..M");
    let seeds = match text.split_once("..") {
        Some((start, end)) => parse_seed(start)..parse_seed(end),
        None => parse_seed(&text)..parse_seed(&text) + 1,
    };
    let (thread_count, filter) =
        (rayon::current_num_threads(), env::var("GERDT_RULE").unwrap_or_default());
    let mut failures = find_failures(seeds, thread_count);
    failures.retain(|(_, rule), _| rule.contains(&filter));
    let example_count = env::var("GERDT_EXAMPLES").map_or(1, |text| text.parse().unwrap());
    assert_no_failures(&failures, example_count, thread_count);
}

#[test]
fn no_run_pays_more_than_is_owed() {
    check_property(Overpayment);
}

#[test]
fn only_verified_or_released_results_are_paid() {
    check_property(Acceptance);
}

#[test]
fn no_new_file_pays_a_held_key() {
    check_property(Holds);
}

#[test]
fn contradicting_results_need_an_answer() {
    check_property(Questions);
}

#[test]
fn a_copy_of_another_event_needs_an_answer() {
    check_property(Copies);
}

#[test]
fn no_run_exceeds_an_aggregate_limit() {
    check_property(Limits);
}

#[test]
fn each_payment_is_drawn_from_its_payer() {
    check_property(Payers);
}

#[test]
fn nothing_that_is_owed_is_withheld_silently() {
    check_property(Liveness);
}

#[test]
fn the_advice_of_each_refusal_works() {
    check_property(Advice);
}

#[test]
fn replies_count_in_any_order_and_packaging() {
    check_property(Replies);
}

#[test]
fn a_run_keeps_its_files() {
    check_property(Files);
}

#[test]
fn exactly_the_overpayments_are_recoverable() {
    check_property(Recoverable);
}

#[test]
fn statements_agree_with_the_books() {
    check_property(Statements);
}

#[test]
fn evidence_agrees_with_the_books() {
    check_property(Evidence);
}
