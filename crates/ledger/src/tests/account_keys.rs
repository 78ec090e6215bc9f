//! Roles and votes. A seeded adversary signs every kind of action with every key, and a checker that
//! has only the accepted transactions decides whether each change had the signatures that it needs.

mod model;

use super::payments::{create_chunk, create_decision, create_declaration, create_run_start};
use super::{Fault, PLANTED_FAULT, support::*};
use KeyRole::{Admin, Approver, Reviewer, Submitter};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

/// A job of [`Exchange::create_submission`] has an execution fee of 1.00.
const FEE_LIMIT: Amount = Amount(350);
const NIGHTLY: PublicKey = get_worker(1);
const ADMIN: PublicKey = get_worker(2);
const APPROVERS: [PublicKey; 3] = [get_worker(3), get_worker(4), get_worker(5)];
const KEYS: [PublicKey; 6] = [SUBMITTER, NIGHTLY, ADMIN, APPROVERS[0], APPROVERS[1], APPROVERS[2]];

/// Two of three approvers. The account's own key is revoked.
fn create_policy() -> KeyPolicy {
    let roles = [(NIGHTLY, Submitter), (ADMIN, Admin)].into_iter();
    let keys = roles.chain(APPROVERS.map(|key| (key, Approver)));
    let keys = keys.map(|(key, role)| (key, [role].into())).collect();
    KeyPolicy { keys, approval_count: 2, daily_fee_limit: FEE_LIMIT }
}

fn create_approval(policy: KeyPolicy) -> Action {
    Action::ApproveKeys(KeyProposal { previous_digest: None, policy })
}

fn create_missing_role(signer: PublicKey, role: KeyRole) -> Result<(), Refusal> {
    Err(KeyRefusal::MissingRole { signer, role }.into())
}

fn create_run(needs_approval: bool) -> LogChange {
    let mut start = create_run_start(1, create_chunk(0));
    let LogChange::StartRun { run, .. } = &mut start else { unreachable!() };
    run.needs_approval = needs_approval;
    start
}

#[derive(Clone)]
struct Exchange(TestChain);

impl Exchange {
    fn new() -> Self {
        Self(TestChain::with_default_job(&[]).0)
    }

    fn with_policy() -> Self {
        let mut exchange = Self::new();
        exchange.submit(SUBMITTER, exchange.create_key_change(create_policy())).unwrap();
        exchange
    }

    fn submit(&mut self, signer: PublicKey, action: Action) -> Result<(), Refusal> {
        self.0.submit_worker_action(SUBMITTER, signer, action).map(drop)
    }

    fn get_policy(&self) -> KeyPolicy {
        self.0.find_row::<KeyPolicies>(&SUBMITTER).unwrap_or(KeyPolicy::create_initial(SUBMITTER))
    }

    fn create_key_change(&self, policy: KeyPolicy) -> Action {
        Action::SetKeys { previous_digest: self.get_policy().compute_digest(), policy }
    }

    fn create_payment(&self, change: LogChange) -> Action {
        let log = self.0.find_row::<PaymentLogs>(&SUBMITTER).unwrap_or_default();
        PaymentAction { batch: 0, previous_sequence: log.sequence, change }.into()
    }

    /// Returns a new batch of one job, or else the job that the latest batch lacks.
    fn create_submission(&self) -> Action {
        let (batch, record) = self.0.list_rows::<Batches>(&()).pop().unwrap();
        let jobs = vec![self.0.get_row::<JobSpecs>(&JOB)];
        match record.added_count {
            0 => Action::AddJobs { batch, first_index: 0, jobs },
            _ => Action::CreateBatch(create_batch_spec(&format!("after-{batch}"), &jobs, &[])),
        }
    }

    /// Returns the balance, with the limits that will return to it.
    fn get_funds(&self) -> Amount {
        let batches = self.0.list_rows::<Batches>(&()).into_iter();
        self.0.get_account(SUBMITTER).balance + batches.map(|row| row.1.spec.total_limit).sum()
    }

    fn change_log(&mut self, signer: PublicKey, change: LogChange) -> Result<(), Refusal> {
        self.submit(signer, self.create_payment(change))
    }

    fn list_entries(&self) -> Vec<(PaymentSequence, PaymentEntry)> {
        let rows = self.0.list_rows::<PaymentEntries>(&()).into_iter();
        rows.map(|((_, sequence), (_, entry))| (sequence, entry)).collect()
    }

    fn list_votes(&self, verdict: RunVerdict) -> Vec<RunVote> {
        let votes = self.list_entries().into_iter().filter_map(|(run_sequence, entry)| {
            let PaymentEntry::Run(run) = entry else { return None };
            let digest = run.compute_digest(&self.0.chain_id, 0);
            Some(RunVote { batch: 0, run_sequence, digest, verdict })
        });
        votes.collect()
    }

    /// Votes on the first run.
    fn vote(&mut self, signer: PublicKey, verdict: RunVerdict) -> Result<(), Refusal> {
        self.submit(signer, Action::VoteOnRun(self.list_votes(verdict)[0]))
    }

    fn get_verdict(&self) -> Option<RunVerdict> {
        self.0.get_row::<RunTallies>(&(0, 2)).verdict
    }
}

#[test]
fn the_nightly_key_records_runs_and_cannot_move_funds_or_decide() {
    let mut exchange = Exchange::with_policy();
    let declaration = create_declaration(BatchEvent::Named("flood".into()));
    let hold = create_decision(PaymentDecision::Hold, 0);
    for change in [declaration.clone(), hold, create_run(true)] {
        exchange.change_log(NIGHTLY, change).unwrap();
    }
    let transfer = Action::Transfer { recipient: NIGHTLY, amount: Amount(1) };
    for (action, role) in [
        (transfer.clone(), Admin),
        (Action::AuthorizeWorker { worker: NIGHTLY, is_authorized: true }, Admin),
        (exchange.create_key_change(create_policy()), Admin),
        (exchange.create_payment(declaration), Reviewer),
        (exchange.create_payment(create_decision(PaymentDecision::Release, 0)), Reviewer),
        (Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 }, Reviewer),
        (create_approval(create_policy()), Approver),
        (Action::VoteOnRun(exchange.list_votes(RunVerdict::Approve)[0]), Approver),
    ] {
        assert_eq!(exchange.submit(NIGHTLY, action), create_missing_role(NIGHTLY, role));
    }
    let expected = Err(PaymentRefusal::ApprovalRequired.into());
    assert_eq!(exchange.change_log(NIGHTLY, create_run(false)), expected);
    assert_eq!(exchange.vote(ADMIN, RunVerdict::Approve), create_missing_role(ADMIN, Approver));
    assert_eq!(exchange.submit(SUBMITTER, transfer.clone()), create_missing_role(SUBMITTER, Admin));
    exchange.submit(ADMIN, transfer).unwrap();
}

#[test]
fn a_run_is_approved_and_cancelled_by_distinct_approvers_of_its_digest() {
    let mut exchange = Exchange::with_policy();
    exchange.change_log(NIGHTLY, create_run(true)).unwrap();
    let vote = RunVote { digest: Hash([0; 32]), ..exchange.list_votes(RunVerdict::Approve)[0] };
    let expected = Err(PaymentRefusal::UnknownRun(2).into());
    assert_eq!(exchange.submit(APPROVERS[1], Action::VoteOnRun(vote)), expected);
    for (index, verdict, expected) in [
        (0, RunVerdict::Approve, None),
        (0, RunVerdict::Approve, None),
        (0, RunVerdict::Cancel, None),
        (1, RunVerdict::Approve, None),
        (2, RunVerdict::Approve, Some(RunVerdict::Approve)),
        (1, RunVerdict::Cancel, Some(RunVerdict::Approve)),
        (2, RunVerdict::Cancel, Some(RunVerdict::Cancel)),
    ] {
        exchange.vote(APPROVERS[index], verdict).unwrap();
        assert_eq!(exchange.get_verdict(), expected);
    }
    let create_entry = |verdict| PaymentEntry::RunVerdict {
        run_sequence: 2,
        verdict,
        keys: APPROVERS[1..].to_vec(),
    };
    let expected = [(3, create_entry(RunVerdict::Approve)), (4, create_entry(RunVerdict::Cancel))];
    assert_eq!(exchange.list_entries()[1..], expected);
    let expected = Err(PaymentRefusal::RunCancelled.into());
    assert_eq!(exchange.vote(APPROVERS[0], RunVerdict::Approve), expected);
}

#[test]
fn the_nightly_key_spends_at_most_its_fee_limit_in_a_day() {
    let mut exchange = Exchange::with_policy();
    for _ in 0..2 {
        let funds = exchange.get_funds();
        let mut results =
            std::iter::repeat_with(|| exchange.submit(NIGHTLY, exchange.create_submission()));
        let refusal = results.find_map(Result::err).unwrap();
        assert!(matches!(refusal, Refusal::Key(KeyRefusal::FeeLimit { .. })), "{refusal}");
        assert!((Amount(300)..=FEE_LIMIT).contains(&(funds - exchange.get_funds())));
        exchange.submit(ADMIN, exchange.create_submission()).unwrap();
        exchange.0.height += 86_400_000 / exchange.0.genesis.parameters.block_interval_ms;
    }
}

#[test]
fn a_stolen_admin_key_cannot_keep_the_approvers_from_revoking_it() {
    let (mut exchange, mut policy) = (Exchange::with_policy(), create_policy());
    exchange.change_log(NIGHTLY, create_run(true)).unwrap();
    policy.keys.remove(&ADMIN);
    let expected = Err(KeyRefusal::NoAdmin.into());
    assert_eq!(exchange.submit(APPROVERS[0], create_approval(policy.clone())), expected);
    policy.keys.insert(get_worker(9), [Admin].into());
    exchange.submit(APPROVERS[0], create_approval(policy.clone())).unwrap();

    let (mut other, stale_change) = (create_policy(), exchange.create_key_change(create_policy()));
    other.keys.remove(&NIGHTLY);
    other.daily_fee_limit = Amount::ZERO;
    other.keys.extend(APPROVERS.map(|key| (key, [Approver, Reviewer, Submitter].into())));
    exchange.submit(ADMIN, exchange.create_key_change(other)).unwrap();
    assert_eq!(exchange.submit(ADMIN, stale_change), Err(KeyRefusal::StalePolicy.into()));
    // The limit still applies to an approver's other roles.
    let result = exchange.change_log(APPROVERS[2], create_decision(PaymentDecision::Hold, 0));
    assert!(matches!(result, Err(Refusal::Key(KeyRefusal::FeeLimit { .. }))), "{result:?}");
    exchange.submit(APPROVERS[2], Action::Barrier).unwrap();
    exchange.vote(APPROVERS[2], RunVerdict::Cancel).unwrap();
    exchange.submit(APPROVERS[2], create_approval(policy.clone())).unwrap();
    assert_eq!(exchange.get_policy(), policy);
    assert!(exchange.0.list_rows::<KeyProposals>(&()).is_empty());
}

/// [`TestChain::submit_transaction`] compares each transaction with its estimate.
#[test]
fn the_largest_policy_and_run_cost_no_more_than_estimated() {
    let mut exchange = Exchange::new();
    let keys = Vec::from_iter((1..=MAX_ACCOUNT_KEY_COUNT).map(get_worker));
    let roles = BTreeSet::from([Admin, Submitter, Reviewer, Approver]);
    let policy = KeyPolicy {
        keys: keys.iter().map(|key| (*key, roles.clone())).collect(),
        approval_count: keys.len() as u8,
        daily_fee_limit: FEE_LIMIT,
    };
    exchange.submit(SUBMITTER, exchange.create_key_change(policy.clone())).unwrap();
    let mut start = create_run(true);
    let LogChange::StartRun { run, .. } = &mut start else { unreachable!() };
    let accounts = AccountDigests { creditors: Some(Hash([1; 32])), parties: Some(Hash([2; 32])) };
    run.files = vec![RunFile { payment_count: 1, accounts }; MAX_RUN_FILE_COUNT];
    run.chunk_count = 2;
    exchange.change_log(NIGHTLY, start).unwrap();
    let addition = LogChange::AddChunk { chunk_index: 1, chunk: RunChunk::default() };
    exchange.change_log(NIGHTLY, addition).unwrap();
    exchange.submit(ADMIN, Action::Transfer { recipient: NIGHTLY, amount: Amount(1) }).unwrap();
    let successor = KeyPolicy { approval_count: 1, ..policy };
    keys.iter().for_each(|&key| exchange.vote(key, RunVerdict::Approve).unwrap());
    for key in keys {
        exchange.submit(key, create_approval(successor.clone())).unwrap();
    }
    assert_eq!(exchange.get_verdict(), Some(RunVerdict::Approve));
    assert_eq!(exchange.get_policy(), successor);
}

/// The latest accepted proposal of each key, and its latest accepted vote on each run.
#[derive(Clone, Default)]
struct Checker {
    proposals: BTreeMap<PublicKey, KeyPolicy>,
    votes: BTreeMap<(PaymentSequence, PublicKey), RunVote>,
    /// What each submitter or reviewer has cost the account while it was no admin, apart from its votes as an approver.
    losses: BTreeMap<PublicKey, Amount>,
    /// The kinds of change that were checked.
    events: BTreeSet<&'static str>,
}

impl Checker {
    /// `signer` has signed the accepted `action` under `policy`, and it has appended `entry`
    /// and cost the account `loss`.
    fn check_action(
        &mut self,
        exchange: &Exchange,
        policy: &KeyPolicy,
        (signer, action): (PublicKey, Action),
        (entry, loss): (Option<PaymentEntry>, Amount),
    ) {
        let has_role = |key, role| policy.keys.get(&key).is_some_and(|set| set.contains(&role));
        let is_quorum = |keys: BTreeSet<PublicKey>| match usize::from(policy.approval_count) {
            0 => has_role(signer, Admin),
            count => keys.into_iter().filter(|&key| has_role(key, Approver)).count() >= count,
        };
        let mut check = |event, is_allowed: bool| {
            assert!(is_allowed, "unauthorized {event} by {signer} under {policy:?}");
            self.events.insert(event);
        };
        let is_vote = matches!(action, Action::ApproveKeys(_) | Action::VoteOnRun(_));
        // Without a required approval, the admins vote.
        let voter_role = if policy.approval_count == 0 { Admin } else { Approver };
        assert!(
            !is_vote || has_role(signer, voter_role),
            "unauthorized vote by {signer} under {policy:?}"
        );
        let is_limited = has_role(signer, Submitter) || has_role(signer, Reviewer);
        if is_limited && !has_role(signer, Admin) && !is_vote {
            *self.losses.entry(signer).or_default() += loss;
            check("fee", self.losses[&signer] <= FEE_LIMIT);
        }
        match action {
            Action::ApproveKeys(KeyProposal { previous_digest, policy: proposal }) => {
                check(
                    "proposal",
                    previous_digest.is_none_or(|digest| digest == policy.compute_digest()),
                );
                self.proposals.insert(signer, proposal);
            }
            Action::VoteOnRun(vote) => drop(self.votes.insert((vote.run_sequence, signer), vote)),
            Action::Transfer { .. } | Action::AuthorizeWorker { .. } => {
                check("use of funds", has_role(signer, Admin))
            }
            Action::RegisterWorker(_) if signer == SUBMITTER => {
                check("own worker", has_role(signer, Admin))
            }
            _ => {}
        }
        let successor = exchange.get_policy();
        let rows = self.proposals.iter().filter(|row| *row.1 == successor);
        let is_approved = is_quorum(rows.map(|row| *row.0).collect());
        if successor.approval_count != policy.approval_count
            || KEYS.iter().any(|&key| has_role(key, Approver) != successor.has_role(&key, Approver))
        {
            check("change of approvers", is_approved);
            self.proposals.clear();
        } else if successor != *policy {
            check("change of keys", is_approved || has_role(signer, Admin));
        }
        let is_reviewer = has_role(signer, Admin) || has_role(signer, Reviewer);
        let entries = exchange.list_entries();
        match entry {
            Some(PaymentEntry::Run(run)) => {
                check("run", run.needs_approval || policy.approval_count == 0)
            }
            Some(PaymentEntry::RunAccounts { run_sequence, .. }) => {
                let is_unreviewed = entries.iter().any(|(sequence, entry)| {
                    *sequence == run_sequence
                        && matches!(entry, PaymentEntry::Run(run) if !run.needs_approval)
                });
                check("bank details", is_unreviewed && policy.approval_count == 0)
            }
            Some(PaymentEntry::RunVerdict { run_sequence, verdict, .. }) => {
                let expected = exchange.list_votes(verdict);
                let rows = self.votes.iter();
                let rows = rows.filter(|row| row.0.0 == run_sequence && expected.contains(row.1));
                check("verdict", is_quorum(rows.map(|row| row.0.1).collect()));
                self.votes.retain(|key, _| key.0 != run_sequence);
            }
            Some(PaymentEntry::Decision { decision: PaymentDecision::Hold, .. }) | None => {}
            Some(PaymentEntry::Declaration { .. }) if entries.len() == 1 => {}
            Some(_) => check("decision", is_reviewer),
        }
    }
}

fn choose_action(exchange: &Exchange, policies: &[KeyPolicy], random: &mut ChaCha8Rng) -> Action {
    let verdict = [RunVerdict::Approve, RunVerdict::Cancel][usize::from(random.random_bool(0.2))];
    let vote = exchange.list_votes(verdict).iter().rev().nth(random.random_range(0..2)).copied();
    let policy = policies.choose(random).unwrap().clone();
    let change = match (random.random_range(0..23), vote) {
        (20.., _) => return exchange.create_submission(),
        (0, _) => return Action::Transfer { recipient: NIGHTLY, amount: Amount(1) },
        (1, _) => return Action::AuthorizeWorker { worker: NIGHTLY, is_authorized: true },
        (2, _) => return create_registration(Role::Executor, 0, 0),
        (3, _) => return exchange.create_key_change(policy),
        (4..7, _) => return create_approval(policy),
        (7..9, _) => {
            let previous_digest = policies.choose(random).map(KeyPolicy::compute_digest);
            return Action::ApproveKeys(KeyProposal { previous_digest, policy });
        }
        (9..14, Some(vote)) => return Action::VoteOnRun(vote),
        (14, Some(vote)) => return Action::VoteOnRun(RunVote { digest: Hash([0; 32]), ..vote }),
        (15, Some(RunVote { run_sequence, .. })) => {
            LogChange::Append(PaymentEntry::RunVerdict { run_sequence, verdict, keys: KEYS.into() })
        }
        (16, Some(RunVote { run_sequence, .. })) => {
            LogChange::Append(PaymentEntry::RunAccounts { run_sequence, accounts: Vec::new() })
        }
        (17, _) => create_decision(PaymentDecision::Release, 0),
        (18, _) => create_declaration(BatchEvent::Named("flood".into())),
        _ => create_run(random.random()),
    };
    exchange.create_payment(change)
}

fn run_adversary() -> BTreeSet<&'static str> {
    let mut events = BTreeSet::new();
    for seed in 0..super::support::read_setting("GERDT_KEY_SEED_COUNT", 40) {
        let (mut exchange, mut checker) = (Exchange::new(), Checker::default());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut policies = Vec::from_iter((0..2).map(|_| {
            let mut choose_roles = || {
                let roles = [Admin, Submitter, Reviewer, Approver].into_iter();
                roles.filter(|_| random.random_bool(0.5)).collect()
            };
            let keys = KEYS.map(|key| (key, choose_roles())).into();
            KeyPolicy {
                keys,
                approval_count: random.random_range(0..4),
                daily_fee_limit: FEE_LIMIT,
            }
        }));
        policies.push(policies[0].clone());
        policies[2].keys.values_mut().for_each(|roles| _ = roles.remove(&Reviewer));
        for _ in 0..500 {
            let (policy, entry_count) = (exchange.get_policy(), exchange.list_entries().len());
            let signer = *KEYS.choose(&mut random).unwrap();
            let action = choose_action(&exchange, &policies, &mut random);
            let funds = exchange.get_funds();
            if exchange.submit(signer, action.clone()).is_ok() {
                let entry = exchange.list_entries().into_iter().nth(entry_count).map(|row| row.1);
                checker.check_action(
                    &exchange,
                    &policy,
                    (signer, action),
                    (entry, funds - exchange.get_funds()),
                );
            }
        }
        events.extend(checker.events);
    }
    events
}

#[test]
fn no_sequence_of_transactions_gets_around_a_role_or_a_quorum() {
    let events = run_adversary();
    assert_eq!(events.len(), 10, "{events:?}");
}

#[test]
fn the_adversary_finds_each_planted_fault() {
    for (fault, expected) in [
        (Fault::RevokedKeyWorks, "unauthorized own worker"),
        (Fault::AdminChangesApprovers, "unauthorized change of approvers"),
        (Fault::LimitIgnoresExecutionFees, "unauthorized fee"),
        (Fault::StaleProposalApplies, "unauthorized proposal"),
        (Fault::RevokedVotesCount, "unauthorized verdict"),
        (Fault::AccountsSkipApproval, "unauthorized bank details"),
    ] {
        PLANTED_FAULT.set(Some(fault));
        let message = std::panic::catch_unwind(run_adversary).unwrap_err().downcast::<String>();
        assert!(message.as_ref().unwrap().starts_with(expected), "{fault:?}: {message:?}");
    }
}
