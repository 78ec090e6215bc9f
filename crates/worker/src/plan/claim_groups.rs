//! Puts the claims that are due into few transactions (C11).

use gerdt_types::limits::{MAX_CLAIM_MEMBER_COUNT, MAX_TRANSACTION_BYTES};
use gerdt_types::{Action, ClaimMember, Task, get_encoded_length};

use super::{Effect, is_challenge};
use crate::view::{Progress, TaskId, TaskState, View};

/// A later send is a transaction of its own, because the claim may need funds or another lane.
const MAX_GROUPED_SEND_COUNT: u32 = 2;
/// Leaves space for the envelope.
const MAX_GROUP_BYTES: usize = MAX_TRANSACTION_BYTES - 1024;

/// Returns whether claims wait for others: while a short job is running, for half a block at most.
pub(crate) fn is_holding_claims(view: &View) -> bool {
    let max_wait = view.block_interval / 2;
    let is_short = |state: &TaskState| matches!(state.task, Task::Execute { declared_ms, .. } if u128::from(declared_ms) <= max_wait.as_millis());
    let is_unsent = |state: &&TaskState| {
        matches!(state.task, Task::Execute { is_claimable: true, .. }) && state.last_send.is_none()
    };
    let first_time =
        view.tasks.values().filter(is_unsent).filter_map(|state| state.finish_time).min();
    first_time.is_some_and(|time| view.now < time + max_wait)
        && view.tasks.values().any(|state| state.progress == Progress::Running && is_short(state))
}

/// Replaces the claims among `sends`, which are in the order of their jobs, by groups. A challenge keeps
/// its own transaction and never waits.
pub(super) fn group_claims(view: &View, sends: impl Iterator<Item = Effect>) -> Vec<Effect> {
    let (is_holding, mut effects) = (is_holding_claims(view), Vec::new());
    // A repeated group must not conflict with its own pending copy because of a new member.
    let mut groups: [Group; MAX_GROUPED_SEND_COUNT as usize] = Default::default();
    for effect in sends {
        let Effect::Send { tasks, action, attempt } = effect else { unreachable!("it is a send") };
        let state = &view.tasks[&tasks[0]];
        let send_count = state.last_send.map_or(0, |record| record.send_count);
        let is_member = send_count < MAX_GROUPED_SEND_COUNT && !is_challenge(&state.task, &action);
        match action {
            Action::Claim { .. } if is_member && is_holding && send_count == 0 => {}
            Action::Claim { job, trace, shards } if is_member => {
                let (group, member) =
                    (&mut groups[send_count as usize], ClaimMember { job, trace, shards });
                let byte_count = get_encoded_length(&member);
                if group.members.len() == MAX_CLAIM_MEMBER_COUNT
                    || group.byte_count + byte_count > MAX_GROUP_BYTES
                {
                    effects.extend(std::mem::take(group).into_effect());
                }
                (group.byte_count, group.attempt) = (group.byte_count + byte_count, attempt);
                group.tasks.extend(tasks);
                group.members.push(member);
            }
            action => effects.push(Effect::Send { tasks, action, attempt }),
        }
    }
    effects.extend(groups.into_iter().filter_map(Group::into_effect));
    effects
}

#[derive(Default)]
struct Group {
    tasks: Vec<TaskId>,
    members: Vec<ClaimMember>,
    byte_count: usize,
    attempt: u32,
}

impl Group {
    fn into_effect(self) -> Option<Effect> {
        let Self { tasks, mut members, attempt, .. } = self;
        let action = match members.len() {
            0 | 1 => members.pop().map(|ClaimMember { job, trace, shards }| Action::Claim {
                job,
                trace,
                shards,
            })?,
            _ => Action::ClaimJobs { members },
        };
        Some(Effect::Send { tasks, action, attempt })
    }
}
