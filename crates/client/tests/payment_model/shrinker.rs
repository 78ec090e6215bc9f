//! The scenarios that are one simplification away from another.

use crate::scenario::*;

/// The largest simplifications come first.
pub fn list_simplifications(scenario: &Scenario) -> Vec<Scenario> {
    let mut candidates = Vec::new();
    let mut add_candidate = |change: &dyn Fn(&mut Scenario)| {
        let mut candidate = scenario.clone();
        change(&mut candidate);
        if candidate != *scenario && !candidates.contains(&candidate) {
            candidates.push(candidate);
        }
    };
    for (index, step) in scenario.steps.iter().enumerate() {
        if matches!(step, Step::Submit { .. }) {
            add_candidate(&|candidate| remove_batch(candidate, index));
        }
    }
    for index in 0..scenario.steps.len() {
        add_candidate(&|candidate| drop(candidate.steps.remove(index)));
    }
    add_candidate(&|candidate| candidate.needs_approval = false);
    let job_changes: [fn(&mut Job); 10] = [
        |job| job.has_limit_column = false,
        |job| job.policy = None,
        |job| job.payer = None,
        |job| job.is_late = false,
        |job| job.is_verified = true,
        |job| job.has_failed = false,
        |job| job.is_id_respelled = false,
        |job| job.is_beneficiary_respelled = false,
        |job| job.beneficiary = 0,
        |job| job.reading = 0,
    ];
    let batch_indexes = (0..list_job_lists(&mut scenario.clone()).count()).map(Some);
    for selected in [None].into_iter().chain(batch_indexes) {
        let mut change_batches = |change: &dyn Fn(&mut Vec<Job>)| {
            add_candidate(&|candidate| {
                let lists = list_job_lists(candidate).enumerate();
                let lists = lists.filter(|(index, _)| selected.is_none_or(|only| only == *index));
                lists.for_each(|(_, jobs)| change(jobs));
            });
        };
        for id in 0..4 {
            change_batches(&|jobs| jobs.retain(|job| job.id != id));
        }
        for change in job_changes {
            change_batches(&|jobs| jobs.iter_mut().for_each(change));
        }
    }
    for index in 0..scenario.steps.len() {
        add_candidate(&|candidate| match &mut candidate.steps[index] {
            Step::Export { options, .. } if options.is_settle => options.is_settle = false,
            Step::Export { options, .. } => options.advice = None,
            Step::Submit { batch, declaration: declaration @ Declaration::Unnamed, .. } => {
                *declaration = Declaration::Event(*batch)
            }
            Step::Reply { packaging, .. } => {
                *packaging = Packaging { grouping: Grouping::OneImport, is_reversed: false }
            }
            _ => {}
        });
    }
    candidates
}

fn list_job_lists(scenario: &mut Scenario) -> impl Iterator<Item = &mut Vec<Job>> {
    scenario.steps.iter_mut().filter_map(|step| match step {
        Step::Submit { jobs, .. } => Some(jobs),
        _ => None,
    })
}

/// Removes the submission at `index`, and gives its retries and corrections its original.
fn remove_batch(scenario: &mut Scenario, index: usize) {
    let Step::Submit { batch, declaration: removed, .. } = scenario.steps.remove(index) else {
        return;
    };
    for step in &mut scenario.steps {
        if let Step::Submit { declaration, .. } = step
            && declaration.get_original() == Some(batch)
        {
            *declaration = match (*declaration, removed.get_original()) {
                (Declaration::Corrects(_), Some(original)) => Declaration::Corrects(original),
                _ => removed,
            };
        }
    }
}
