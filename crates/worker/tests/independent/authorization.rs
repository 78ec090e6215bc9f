//! A watcher must not report jobs as covered while the ledger refuses its key.

use super::*;
use gerdt_worker::WorkerError;

const PRINCIPAL: u8 = 3;

/// Runs a watcher for `account`, calls `revoke_key` after its first poll, and returns its refusal.
async fn run_until_revoked(fixture: &Fixture, account: u8, revoke_key: impl FnOnce()) -> Refusal {
    let account = Some(create_signer(account).get_account());
    let config = WorkerConfig { account, ..fixture.create_config(1) };
    let owner = create_signer(OWNER).get_account();
    let selection = JobSelection { owner, batch_ids: [].into(), beneficiaries: [].into() };
    let mut revoke_key = Some(revoke_key);
    let on_change = |_: &WatchStatus| revoke_key.take().into_iter().for_each(|revoke| revoke());
    let result = run_with_timeout(run_independent_watcher(config, selection, on_change)).await;
    assert!(revoke_key.is_none(), "the watcher stopped before the revocation: {result:?}");
    let Err(WorkerError::Unauthorized(refusal)) = result else { panic!("{result:?}") };
    refusal
}

#[tokio::test]
async fn a_watcher_stops_when_its_worker_key_is_revoked() {
    let (fixture, worker) = (Fixture::start().await, create_signer(WATCHER).get_account());
    let set_authorization = |is_authorized| {
        fixture.apply_actions(PRINCIPAL, [Action::AuthorizeWorker { worker, is_authorized }])
    };
    set_authorization(true);
    let refusal = run_until_revoked(&fixture, PRINCIPAL, || set_authorization(false)).await;
    assert!(matches!(refusal, Refusal::UnauthorizedWorker { .. }), "{refusal}");
}

#[tokio::test]
async fn a_watcher_stops_when_its_account_key_is_replaced() {
    let fixture = Fixture::start().await;
    let [current, policy] = [WATCHER, PRINCIPAL]
        .map(|seed| KeyPolicy::create_initial(create_signer(seed).get_account()));
    let action = Action::SetKeys { previous_digest: current.compute_digest(), policy };
    let replace_key = || fixture.apply_actions(WATCHER, [action]);
    let refusal = run_until_revoked(&fixture, WATCHER, replace_key).await;
    assert!(matches!(refusal, Refusal::Key(KeyRefusal::MissingRole { .. })), "{refusal}");
}
