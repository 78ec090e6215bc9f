//! Set `GERDT_SEEDS=FIRST..END` to run other seeds than the default ones.

use super::{Fault, Fault::*, PlantedBug, Report, Scenario, Violation, run_scenario};
use gerdt_types::Evidence;

const ALL_FAULTS: &[Fault] =
    &[Crash, PowerLoss, TotalPowerLoss, Partition, FullDisk, DamagedDisk, OldDisk, EmptyDisk];

fn create_scenario(faults: &'static [Fault], fault_count: usize) -> Scenario {
    Scenario {
        seed: 0,
        validator_count: 4,
        epoch_length_blocks: 12,
        twin_count: 0,
        faults,
        fault_count,
        job_count: 0,
        has_disputes: false,
        genesis_version: gerdt_types::PROTOCOL_VERSION,
        planted_bug: None,
    }
}

fn get_seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("GERDT_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("GERDT_SEEDS must be FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Returns the report of each seed.
fn assert_no_violation(scenario: Scenario) -> Vec<Report> {
    let mut reports = Vec::new();
    for seed in get_seeds() {
        let report = run_scenario(&Scenario { seed, ..scenario });
        assert!(
            report.violations.is_empty() && report.receipt_count >= scenario.fault_count,
            "{} receipts, {:#?} after {:?}\nreplay: GERDT_SEEDS={seed}..{} cargo test -p gerdt-testkit --lib {}",
            report.receipt_count,
            report.violations,
            report.injected_faults,
            seed + 1,
            std::thread::current().name().unwrap_or_default(),
        );
        reports.push(report);
    }
    reports
}

fn assert_violation(scenario: Scenario, expected: Violation) {
    let is_detected =
        |seed| run_scenario(&Scenario { seed, ..scenario }).violations.contains_key(&expected);
    assert!((0..8).any(is_detected), "no seed shows {expected:?} in {scenario:?}");
}

#[test]
fn power_loss_on_all_validators_just_after_a_receipt_loses_nothing() {
    assert_no_violation(create_scenario(&[TotalPowerLoss], 12));
}

#[test]
fn a_migration_survives_a_fault_at_each_step() {
    for (genesis_version, faults) in
        [(3, &[TotalPowerLoss][..]), (4, &[Crash, PowerLoss]), (5, &[EmptyDisk, LongIsolation])]
    {
        let scenario = Scenario { genesis_version, ..create_scenario(faults, 0) };
        for report in assert_no_violation(scenario) {
            assert!(report.receipt_count > 0 && report.injected_faults.len() > 4, "{report:?}");
        }
    }
}

#[test]
fn torn_writes_heal_and_full_or_damaged_disks_stop_only_their_node() {
    assert_no_violation(create_scenario(&[PowerLoss, FullDisk, DamagedDisk], 12));
}

#[test]
fn an_old_or_empty_data_directory_mid_view_causes_no_second_vote() {
    assert_no_violation(create_scenario(&[OldDisk, EmptyDisk], 10));
}

#[test]
fn twins_across_partitions_cannot_fork_the_state() {
    // A twin that misses an epoch change needs a quorum to vote again, and only one twin has it.
    let scenario = Scenario {
        twin_count: 1,
        epoch_length_blocks: 200,
        ..create_scenario(&[Partition, Partition, PowerLoss], 12)
    };
    let reports = assert_no_violation(scenario);
    assert!(
        reports.iter().any(|report| report.equivocating_twin_count > 0),
        "the twins never equivocated"
    );
}

#[test]
fn a_validator_that_synced_its_state_answers_only_from_the_new_state() {
    assert_no_violation(create_scenario(&[LongIsolation], 2));
}

#[test]
fn clock_steps_among_restarts_and_partitions_break_no_promise() {
    assert_no_violation(create_scenario(&[ClockStep, ClockStep, PowerLoss, Partition], 12));
}

#[test]
fn all_faults_together_break_no_promise() {
    assert_no_violation(Scenario {
        validator_count: 7,
        twin_count: 1,
        ..create_scenario(ALL_FAULTS, 16)
    });
}

#[test]
fn every_job_is_paid_and_its_result_stays_stored_through_power_losses_and_lost_disks() {
    let faults = &[PowerLoss, TotalPowerLoss, FullDisk, Partition, OldDisk, EmptyDisk];
    assert_no_violation(Scenario { job_count: 24, ..create_scenario(faults, 10) });
}

#[test]
fn every_lie_loses_to_a_refutation_or_a_replay_through_power_losses_and_lost_disks() {
    let faults = &[PowerLoss, TotalPowerLoss, TotalPowerLoss, Partition, OldDisk, EmptyDisk];
    let scenario = Scenario { job_count: 24, has_disputes: true, ..create_scenario(faults, 10) };
    for Report { eliminations, .. } in assert_no_violation(scenario) {
        let expected_kinds = [
            Evidence::Step { step: 36 },
            Evidence::SegmentReplay { segment_index: 1 },
            Evidence::JobReplay,
        ];
        assert!(expected_kinds.iter().all(|kind| eliminations.contains(kind)), "{eliminations:?}");
    }
}

#[test]
fn false_attestations_settle_a_wrong_trace_and_slash_a_right_claim() {
    let planted_bug = Some(PlantedBug::FalseAttestations);
    let scenario =
        Scenario { job_count: 3, has_disputes: true, planted_bug, ..create_scenario(&[], 0) };
    assert_violation(scenario.clone(), Violation::WrongOutcome);
    assert_violation(scenario, Violation::SlashedHonestClaim);
}

#[test]
fn acknowledging_unsynced_shards_loses_a_result() {
    let planted_bug = Some(PlantedBug::IgnoredShardSyncs);
    let scenario = Scenario { job_count: 3, planted_bug, ..create_scenario(&[PowerLoss], 1) };
    assert_violation(scenario, Violation::LostResult);
}

#[test]
fn a_seed_determines_the_run() {
    for seed in get_seeds() {
        let scenario = Scenario { seed, ..create_scenario(ALL_FAULTS, 5) };
        let report = run_scenario(&scenario);
        assert_eq!(run_scenario(&scenario), report);
        assert!(report.receipt_count > 0);
    }
}

#[test]
fn a_seed_determines_the_disputes() {
    let scenario =
        Scenario { job_count: 6, has_disputes: true, ..create_scenario(&[PowerLoss], 2) };
    let report = run_scenario(&scenario);
    assert_eq!(run_scenario(&scenario), report);
    assert_eq!(report.eliminations.len(), 5);
}

#[test]
fn more_than_f_twins_fork_the_state() {
    let scenario =
        Scenario { twin_count: 2, epoch_length_blocks: 200, ..create_scenario(&[Partition], 8) };
    assert_violation(scenario, Violation::ConflictingStates);
}

#[test]
fn each_planted_bug_fails_its_check() {
    let cases: [(_, &[_], _, _); 6] = [
        (PlantedBug::DisabledVotingGuard, &[OldDisk, EmptyDisk], 10, Violation::ConflictingVotes),
        (PlantedBug::IgnoredSyncs, &[TotalPowerLoss], 3, Violation::LostReceipt),
        (PlantedBug::RegressingState, &[Crash], 3, Violation::StaleReply),
        (PlantedBug::ForgedReplies, &[], 0, Violation::InvalidReply),
        (PlantedBug::DroppedTransactions, &[], 0, Violation::NoProgress),
        (PlantedBug::PanickingProposer, &[], 0, Violation::UnexpectedExit),
    ];
    for (bug, faults, fault_count, expected) in cases {
        assert_violation(
            Scenario { planted_bug: Some(bug), ..create_scenario(faults, fault_count) },
            expected,
        );
    }
}

#[test]
fn ignored_syncs_lose_a_receipt_with_every_seed() {
    for seed in 0..8 {
        let planted_bug = Some(PlantedBug::IgnoredSyncs);
        let scenario = Scenario { seed, planted_bug, ..create_scenario(&[TotalPowerLoss], 3) };
        let violations = run_scenario(&scenario).violations;
        assert!(violations.contains_key(&Violation::LostReceipt), "seed {seed}: {violations:?}");
    }
}
