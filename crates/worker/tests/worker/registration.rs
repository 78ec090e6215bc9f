//! Registrations that a mock validator never includes.

use super::*;
use axum::http::StatusCode;
use tokio::{sync::watch, time::timeout};

/// Returns a client of a new mock validator, and the transactions that it has received. Unless
/// `admission` is a refusal, the validator answers no query after its first transaction.
async fn start_validator(admission: Admission) -> (Client, watch::Receiver<Vec<Transaction>>) {
    let genesis = create_genesis(1, 1000);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let validator_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let options = ClientOptions {
        validator_urls,
        timeout: Duration::from_secs(2),
        ..ClientOptions::from_genesis()
    };
    let client = Client::new(genesis.clone(), options).unwrap();
    let (sender, receiver) = watch::channel(Vec::new());
    let (transactions, has_outage) = (receiver.clone(), admission == Admission::Pending);
    let answer_query = move |body: Bytes| async move {
        match has_outage && !receiver.borrow().is_empty() {
            true => Err(StatusCode::SERVICE_UNAVAILABLE),
            false => Ok(handle_query(genesis, body).await),
        }
    };
    let admit_transactions = move |body: Bytes| async move {
        sender.send_modify(|list| list.extend(decode::<Submission>(&body).unwrap().transactions));
        encode(&vec![admission])
    };
    let router = Router::new()
        .route(QUERY_PATH, post(answer_query))
        .route(TRANSACTIONS_PATH, post(admit_transactions));
    tokio::spawn(axum::serve(listener, router).into_future());
    (client, transactions)
}

async fn run_executor(
    client: Client,
    owners: &[AccountId],
    drain_request: impl Future<Output = Option<Duration>> + Send,
) -> Result<(), WorkerError> {
    let runtime = WorkerRuntime::new(client, Default::default(), NonZeroUsize::MIN, 0);
    let owners = owners.iter().copied().collect();
    let capacity = Capacity { role: Role::Executor, slot_count: 1, core_count: 1, owners };
    let signer = SecretKey::from_seed([1; 32]).into();
    let daemon = run_daemon(runtime, signer, Some(capacity), HonestHooks, drain_request);
    timeout(Duration::from_secs(120), daemon).await.unwrap()
}

#[tokio::test]
async fn a_drain_waits_for_the_outcome_of_a_registration() {
    let (client, mut transactions) = start_validator(Admission::Pending).await;
    let transactions = tokio::select! {
        result = run_executor(client, &[], async { None }) => panic!("the drain ended with {result:?}"),
        list = transactions.wait_for(|list| list.len() >= 3) => list.unwrap().clone(),
    };
    assert!(transactions.iter().all(|transaction| *transaction == transactions[0]));
}
