//! Exhaustive search of the real ledger on the keys and votes of one account. Every key signs every
//! action in every order, and [`Checker`] judges each one that the ledger accepts.

use super::*;
use crate::tests::model::{SearchModel, assert_model_holds, find_counterexample};
use stateright::{Model, Property};
use std::panic::{AssertUnwindSafe, catch_unwind};

const PROPERTY: &str = "authorization";

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    /// Three policies, and proposals that can become stale.
    Policies,
    /// The votes on one run, while an approver is replaced.
    Votes,
}

struct KeyModel {
    scope: Scope,
    fault: Option<Fault>,
}

#[derive(Clone)]
struct KeyState {
    exchange: Exchange,
    checker: Checker,
    is_violated: bool,
}

impl KeyState {
    /// Omits fees and receipts, on which no authority depends.
    fn encode_identity(&self) -> Vec<u8> {
        let (chain, Checker { proposals, votes, .. }) = (&self.exchange.0, &self.checker);
        let rows = (chain.list_rows::<KeyProposals>(&()), chain.list_rows::<RunTallies>(&()));
        encode(&(self.exchange.get_policy(), rows, proposals, votes, self.is_violated))
    }
}

impl std::hash::Hash for KeyState {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.encode_identity().hash(hasher);
    }
}

impl PartialEq for KeyState {
    fn eq(&self, other: &Self) -> bool {
        self.encode_identity() == other.encode_identity()
    }
}

impl std::fmt::Debug for KeyState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.exchange.get_policy().fmt(formatter)
    }
}

/// Returns the initial policy, one in which the admin replaces an approver, and one that restores the
/// account's own key.
fn list_policies() -> [KeyPolicy; 3] {
    let mut policies = [(); 3].map(|()| create_policy());
    policies[1].keys.remove(&APPROVERS[0]);
    policies[1].keys.insert(ADMIN, [Admin, Approver].into());
    policies[2].keys.insert(SUBMITTER, [Admin].into());
    policies
}

impl SearchModel for KeyModel {}

impl Model for KeyModel {
    type State = KeyState;
    type Action = (PublicKey, Action);

    fn init_states(&self) -> Vec<KeyState> {
        let mut exchange = Exchange::with_policy();
        exchange.change_log(NIGHTLY, create_run(true)).unwrap();
        exchange.0.is_audited = false;
        vec![KeyState { exchange, checker: Checker::default(), is_violated: false }]
    }

    fn actions(&self, KeyState { exchange, .. }: &KeyState, actions: &mut Vec<Self::Action>) {
        let (policies, mut candidates) = (list_policies(), Vec::new());
        if self.scope == Scope::Votes {
            let votes =
                [RunVerdict::Approve, RunVerdict::Cancel].map(|row| exchange.list_votes(row));
            candidates.extend(votes.concat().into_iter().map(Action::VoteOnRun));
            candidates.push(create_approval(policies[1].clone()));
        } else {
            let previous_digest = Some(policies[0].compute_digest());
            candidates.extend([
                Action::ApproveKeys(KeyProposal { previous_digest, policy: policies[1].clone() }),
                Action::Transfer { recipient: NIGHTLY, amount: Amount(1) },
                create_registration(Role::Executor, 0, 0),
            ]);
            for policy in policies {
                candidates.push(exchange.create_key_change(policy.clone()));
                candidates.push(create_approval(policy));
            }
        }
        for signer in KEYS {
            actions.extend(candidates.iter().map(|action| (signer, action.clone())));
        }
    }

    fn next_state(&self, state: &KeyState, (signer, action): Self::Action) -> Option<KeyState> {
        PLANTED_FAULT.set(self.fault);
        let (KeyState { mut exchange, mut checker, .. }, old) = (state.clone(), &state.exchange);
        exchange.submit(signer, action.clone()).ok()?;
        let entry = exchange.list_entries().into_iter().nth(old.list_entries().len());
        let effect = (entry.map(|row| row.1), Amount::ZERO);
        let check = || checker.check_action(&exchange, &old.get_policy(), (signer, action), effect);
        let is_violated = catch_unwind(AssertUnwindSafe(check)).is_err();
        Some(KeyState { exchange, checker, is_violated })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROPERTY, |_, state| !state.is_violated),
            Property::<Self>::sometimes("change of approvers", |_, state| {
                state.checker.events.contains("change of approvers")
            }),
            Property::<Self>::sometimes("verdict", |model, state| {
                model.scope != Scope::Votes || state.checker.events.contains("verdict")
            }),
        ]
    }
}

#[test]
fn no_order_of_proposals_or_votes_gets_around_a_quorum() {
    for scope in [Scope::Policies, Scope::Votes] {
        assert_model_holds(KeyModel { scope, fault: None });
    }
}

#[test]
fn the_search_finds_each_planted_fault() {
    for (scope, fault) in [
        (Scope::Policies, Fault::RevokedKeyWorks),
        (Scope::Policies, Fault::AdminChangesApprovers),
        (Scope::Policies, Fault::StaleProposalApplies),
        (Scope::Votes, Fault::RevokedVotesCount),
    ] {
        find_counterexample(KeyModel { scope, fault: Some(fault) }, PROPERTY);
    }
}
