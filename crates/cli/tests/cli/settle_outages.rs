//! `gerdt settle` with all of its steps, while an outage starts at each of its requests.

use crate::support::{BINARY, TestNetwork};
use crate::uploads::{bind_proxy, forward_request};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::IntoResponse;
use axum::{Router, body::Bytes, extract::DefaultBodyLimit};
use gerdt_client::{ClientConfig, ExternalSigner, files};
use gerdt_devnet::DevnetOptions;
use gerdt_types::api::{CREDENTIAL_HEADER, QUERY_PATH, Query, Submission, TRANSACTIONS_PATH};
use gerdt_types::storage::{SHARD_DOWNLOAD_PATH, SHARD_UPLOAD_PATH};
use gerdt_types::{Parameters, SecretKey, decode, encode};
use parking_lot::Mutex;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, sync::Arc};

const VALIDATOR_COUNT: usize = 4;
/// What a proxy without a backend answers. The client would itself repeat a request after 503.
const OUTAGE_STATUSES: [StatusCode; 4] =
    [StatusCode::NOT_FOUND, StatusCode::OK, StatusCode::FOUND, StatusCode::BAD_GATEWAY];
const SETTLE: &str = "settle jobs.csv --batch-id night --event flood --program model.elf --cutoff 2999-01-01T00:00Z \
    --format pain001 --bank-details bank.csv --debtor us --max-file-payments 1 --min-executions 3 \
    --output out.xml --evidence night.evidence --config cron.toml";

/// A request fails at every validator, until it reaches one of them for the second time.
#[derive(Default)]
struct Outage {
    failed_indexes: BTreeSet<usize>,
    passed_count: usize,
}

#[derive(Default)]
struct Outages {
    /// By the path and the part of the body that a repetition keeps.
    current: BTreeMap<(String, Vec<u8>), Outage>,
    /// By path, the requests that have failed at every validator, or for an upload at its holder.
    counts: BTreeMap<String, usize>,
}

impl Outages {
    /// Returns the status with which the proxy of the validator at `index` answers instead of it.
    fn choose_failure(&mut self, index: usize, path: &str, body: &[u8]) -> Option<StatusCode> {
        // After the replies that it needs, the same request from a later step has its own outage.
        let (content, reply_count) = match path {
            QUERY_PATH => (encode(&decode::<Query>(body).unwrap().ranges), 1),
            SHARD_DOWNLOAD_PATH => (body.to_vec(), 2),
            TRANSACTIONS_PATH => {
                (encode(&decode::<Submission>(body).unwrap().transactions), usize::MAX)
            }
            _ => (encode(&body.len()), usize::MAX),
        };
        let key = (path.to_owned(), content);
        let outage = self.current.entry(key.clone()).or_default();
        if outage.passed_count > 0 || !outage.failed_indexes.insert(index) {
            outage.passed_count += 1;
            if outage.passed_count == reply_count {
                self.current.remove(&key);
            }
            return None;
        }
        let count = self.counts.entry(key.0).or_default();
        let status = OUTAGE_STATUSES[*count % OUTAGE_STATUSES.len()];
        *count += usize::from(outage.failed_indexes.len() == VALIDATOR_COUNT);
        Some(status)
    }
}

/// Starts a network whose proxies fail the requests with the credential of `key`.
async fn start_network(key: &SecretKey) -> (TestNetwork, Arc<Mutex<Outages>>) {
    let parameters =
        Parameters { block_interval_ms: 100, base_lease_blocks: 40, ..Parameters::for_devnet() };
    let options = DevnetOptions { parameters, executor_count: 1, ..Default::default() };
    let (mut network, outages) =
        (TestNetwork::create(options).await, Arc::<Mutex<Outages>>::default());
    for index in 0..VALIDATOR_COUNT {
        let (listener, backend) = bind_proxy(&network, &format!("validator-{index}")).await;
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let (outages, key_text) = (outages.clone(), hex::encode(key.get_public_key().0));
        let handle_request =
            async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
                let credential =
                    headers.get(CREDENTIAL_HEADER).map(|value| value.to_str().unwrap());
                if credential.is_some_and(|text| text.contains(&key_text))
                    && let Some(status) = outages.lock().choose_failure(index, uri.path(), &body)
                {
                    return (status, "<html>").into_response();
                }
                forward_request(&http, backend, method, uri, headers, body).await.into_response()
            };
        let router = Router::new().fallback(handle_request).layer(DefaultBodyLimit::disable());
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    network.devnet.start_network().await.unwrap();
    (network, outages)
}

/// Settles the night that `write_inputs` writes, whose options it returns.
async fn assert_night_survives(has_external_signer: bool, write_inputs: fn(&TestNetwork) -> &str) {
    let (key, external_key) = (SecretKey::generate(), SecretKey::generate());
    let (network, outages) = start_network(&key).await;
    let (public_key, external_public_key) = (key.get_public_key(), external_key.get_public_key());
    network
        .run_command(&format!(
            "account change-keys --grant {public_key}=submitter --grant {external_public_key}=submitter \
             --daily-fee-limit 100000"
        ))
        .await;
    files::write_key(&network.get_file_path("cron.key"), &key).unwrap();
    files::write_key(&network.get_file_path("external.key"), &external_key).unwrap();
    let config = ClientConfig::load(&network.get_file_path("client.toml")).unwrap();
    let config = ClientConfig {
        account: Some(config.resolve_batch_owner().unwrap()),
        key_file: Some("cron.key".into()),
        signer: has_external_signer.then(|| ExternalSigner {
            public_key: external_public_key,
            command: [BINARY, "key", "sign", "external.key"].map(String::from).into(),
            directory: Default::default(),
        }),
        ..config
    };
    files::write_config(&network.get_file_path("cron.toml"), &config).unwrap();
    let details = "beneficiary,name,iban\nus,Exchange,DE89370400440532013000\nsite,Polder BV,NL91ABNA0417164300\n";
    fs::write(network.get_file_path("bank.csv"), details).unwrap();
    let options = write_inputs(&network);

    let summary: Value = network.run_json(&format!("{SETTLE} {options}")).await;
    let export = &summary["export"];
    assert_eq!((&summary["outcome"], &export["executed_count"]), (&"complete".into(), &2.into()));
    let evidence: Value = network
        .run_json("evidence verify night.evidence --genesis genesis.json --payments out-001.xml --payments out-002.xml")
        .await;
    assert_eq!(evidence["runs"].as_array().unwrap().len(), 1);
    assert_eq!(evidence["reconciled_run_ids"][0], "settle");
    let counts = &outages.lock().counts;
    assert!(counts[QUERY_PATH] > 50 && counts[TRANSACTIONS_PATH] > 5, "{counts:?}");
    assert!(
        counts[SHARD_DOWNLOAD_PATH] > 1 && counts.contains_key(SHARD_UPLOAD_PATH),
        "{counts:?}"
    );
}

#[tokio::test]
async fn a_night_with_a_dataset_and_a_submitters_key_survives_an_outage_at_each_request() {
    assert_night_survives(false, |network| {
        let dataset = crate::datasets::write_terrain(&network.get_file_path("terrain"));
        let mut text = "job_id,beneficiary,limit,step_limit,input\n".to_owned();
        for job in [1, 2].map(|tile| crate::datasets::create_job(&dataset, tile)) {
            let input = hex::encode(job.input);
            text += &format!("{},site,1.00,{},hex:{input}\n", job.name, job.step_limit);
        }
        fs::write(network.get_file_path("jobs.csv"), text).unwrap();
        fs::write(network.get_file_path("model.elf"), crate::datasets::create_program()).unwrap();
        "--data terrain"
    })
    .await;
}

#[tokio::test]
async fn a_night_with_a_data_file_and_an_external_signer_survives_an_outage_at_each_request() {
    assert_night_survives(true, |network| {
        let text = "job_id,beneficiary,limit,step_limit,input\n\
            a,site,250000.00,100000000,9000 1234 10\nb,site,250000.00,100000000,9500 1234 10\n";
        fs::write(network.get_file_path("jobs.csv"), text).unwrap();
        let model = include_bytes!("../../../../guests/elf/flood.elf");
        fs::write(network.get_file_path("model.elf"), model).unwrap();
        fs::write(network.get_file_path("terrain"), [0xff; 2]).unwrap();
        "--data terrain"
    })
    .await;
}
