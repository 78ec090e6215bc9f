//! Submissions from an account with little spare balance.

use crate::batches::{create_request, register_worker};
use crate::mock::*;
use gerdt_client::{BatchError, BatchRequest, Client, EventDeclaration, Signer};
use gerdt_types::*;
use gerdt_vm::{MACHINE_VERSION, SharedData};

/// Transfers all but `balance` away. The transfer's fee is one minor unit.
async fn reduce_balance(network: &Network, signer: &Signer, balance: Amount) {
    let amount = network.get_balance(signer.get_account()) - balance - Amount(1);
    let transfer = Action::Transfer { recipient: RECIPIENT, amount };
    network.create_client().submit_action(signer, transfer).await.unwrap();
}

async fn add_funds(client: &Client, signer: &Signer, amount: Amount) {
    let transfer = Action::Transfer { recipient: signer.get_account(), amount };
    client.submit_action(&create_signer(1), transfer).await.unwrap();
}

/// Returns the latest machine version of the genesis's protocol version.
pub fn get_machine_version(_client: &Client) -> u32 {
    MACHINE_VERSION
}

/// Uploads the program of `request`, and creates its batch without any job.
pub async fn create_empty_batch(client: &Client, signer: &Signer, request: &BatchRequest) {
    client.upload_program(signer, &request.programs[0]).await.unwrap();
    let spec = BatchSpec {
        name: request.name.clone(),
        machine_version: get_machine_version(client),
        job_count: request.jobs.len() as u32,
        total_limit: request.jobs.iter().map(|job| job.limit).sum(),
        jobs_digest: gerdt_types::hash_jobs(&request.jobs),
        verifiers: Vec::new(),
    };
    client.submit_action(signer, Action::CreateBatch(spec)).await.unwrap();
}

#[tokio::test]
async fn the_smallest_accepted_balance_completes_the_batch_and_a_smaller_one_spends_nothing() {
    let network = Network::start().await;
    let (client, signer, request) =
        (network.create_client(), create_signer(0), create_request(1000));
    let account = signer.get_account();
    let estimate = client.validate_submission(account, &request, None).await.unwrap().unwrap();
    let (required, data) = (estimate.min_required, SharedData::new(vec![1; 100]).unwrap());
    let upload = client.plan_file_upload(account, &data).await.unwrap();
    let with_data = client.validate_submission(account, &request, upload.as_ref()).await.unwrap();
    // A pack and the index, each with its transaction.
    assert_eq!(with_data.unwrap().min_required, required + Amount(2 * (64 + 1)));
    // The program and the jobs have over 300 KiB.
    assert!(estimate.max_required > required + Amount(1023 * 300));

    let available = required - Amount(1);
    reduce_balance(&network, &signer, available).await;
    let outcome = client.submit_batch(&signer, &request, drop).await;
    assert_eq!(outcome, Err(BatchError::InsufficientFunds { required, available }));
    assert_eq!(network.get_balance(account), available);

    add_funds(&client, &signer, Amount(1)).await;
    client.submit_batch(&signer, &request, drop).await.unwrap();
    assert!(network.get_balance(account) < Amount(5));
    assert_eq!(client.validate_submission(account, &request, None).await, Ok(None));
}

#[tokio::test]
async fn a_submission_whose_funds_were_spent_names_the_amount_that_completes_it() {
    let network = Network::start().await;
    let (client, signer, request) =
        (network.create_client(), create_signer(0), create_request(2000));
    create_empty_batch(&client, &signer, &request).await;
    reduce_balance(&network, &signer, Amount(1000)).await;
    let error = client.submit_batch(&signer, &request, drop).await.unwrap_err();
    let BatchError::FundsExhausted { added_count: ..1000, job_count: 2000, required, available } =
        error
    else {
        panic!("{error}")
    };
    add_funds(&client, &signer, required - available).await;
    client.submit_batch(&signer, &request, drop).await.unwrap();
}

#[tokio::test]
async fn a_submission_waits_for_bonded_funds_but_not_forever() {
    let network = Network::start().await;
    let (client, signer, request) =
        (network.create_client(), create_signer(0), create_request(2000));
    create_empty_batch(&client, &signer, &request).await;
    // Its executor's lease of another owner's job locks a bond.
    register_worker(&client, &signer, Role::Executor).await;
    let mut long_request = create_request(1);
    long_request.jobs[0].step_limit = 1 << 40;
    let other_batch = client.submit_batch(&create_signer(1), &long_request, drop).await.unwrap();
    while client
        .get_row::<tables::Workers>(&signer.get_account())
        .await
        .unwrap()
        .value
        .unwrap()
        .used_slot_count
        == 0
    {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    reduce_balance(&network, &signer, Amount(5)).await;
    let outcome = run_with_timeout(client.submit_batch(&signer, &request, drop)).await;
    assert!(
        matches!(outcome, Err(BatchError::FundsExhausted { added_count: 0, .. })),
        "{outcome:?}"
    );

    let release_bond = async {
        let end_height = client.get_height() + 30;
        while network.chain.lock().get_height() < end_height {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        let action = Action::AbortJobs { batch: other_batch.number, first_index: 0, job_count: 1 };
        client.submit_action(&create_signer(1), action).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(client.submit_batch(&signer, &request, drop), release_bond);
    assert_eq!(outcome.unwrap().job_count, 2000);
}

#[tokio::test]
async fn a_verifier_needs_no_balance_but_its_bond_must_cover_each_replay() {
    let network = Network::start().await;
    let (client, owner, signer) = (network.create_client(), create_signer(1), create_signer(0));
    let (verifier, submitter) = (signer.get_account(), owner.get_account());
    register_worker(&client, &signer, Role::Watcher).await;
    let consent = Action::AuthorizeSubmitter { submitter, is_authorized: true };
    client.submit_action(&signer, consent).await.unwrap();
    reduce_balance(&network, &signer, Amount::ZERO).await;
    let mut request = BatchRequest { verifiers: vec![verifier], ..create_request(10) };
    client.plan_batch(submitter, &request, None).await.unwrap().unwrap();

    request.jobs[3].step_limit = limits::MAX_STEP_LIMIT;
    request.jobs[3].memory_bytes = 1 << 30;
    let balance = network.get_balance(submitter);
    let error = client.submit_batch(&owner, &request, drop).await.unwrap_err();
    let is_expected = matches!(&error, BatchError::ReplayShareTooHigh { name, .. } if *name == request.jobs[3].name);
    assert!(is_expected, "{error}");
    assert_eq!(network.get_balance(submitter), balance);
}

#[tokio::test]
async fn the_required_balance_covers_the_declaration_of_an_event() {
    let network = Network::start().await;
    let (client, signer, mut request) =
        (network.create_client(), create_signer(0), create_request(1));
    request.event = Some(gerdt_client::EventDeclaration::Event("flood".into()));
    let estimate = client.validate_submission(signer.get_account(), &request, None).await;
    reduce_balance(&network, &signer, estimate.unwrap().unwrap().min_required).await;
    client.submit_batch(&signer, &request, drop).await.unwrap();
}

#[tokio::test]
async fn the_required_balance_covers_the_bytes_of_an_event_name_and_of_rates() {
    for (name_length, rate_count) in [(128, 0), (1, 8)] {
        let mut genesis = create_genesis();
        genesis.parameters.min_fee_per_kib = Amount(1024);
        let network = Network::start_with_genesis(genesis).await;
        let (client, signer, mut request) =
            (network.create_client(), create_signer(0), create_request(8));
        request.event = Some(EventDeclaration::Event("e".repeat(name_length)));
        for (index, job) in request.jobs.iter_mut().enumerate().take(rate_count) {
            // Trailing bytes give each job its own program.
            let program = [&request.programs[0][..], &[index as u8]].concat();
            job.program = client.upload_program(&signer, &program).await.unwrap();
            request.rates.insert(job.program, 100_000_000);
        }
        client.upload_program(&signer, &request.programs[0]).await.unwrap();
        let account = signer.get_account();
        let estimate = client.validate_submission(account, &request, None).await.unwrap().unwrap();
        let balance = network.get_balance(account);
        client.submit_batch(&signer, &request, drop).await.unwrap();
        let (spent, required) = (balance - network.get_balance(account), estimate.min_required);
        assert!(spent <= required, "spent {spent}, but the estimate is {required}");
    }
}
