//! Amounts have the ISO 4217 minor unit of the chain's currency.

use crate::support::{CommandNetwork, TestNetwork, run_failing_command, run_json};
use gerdt_devnet::DevnetOptions;
use serde_json::Value;
use std::fs;

/// The workload pays more than this, so the payout is the limit.
const JOBS: &str =
    "job_id,beneficiary,limit,steps,seed,result_bytes\nclaim,payee,LIMIT,1000000,1,0\n";
const BANK_DETAILS: &str = "beneficiary,name,iban\nus,Exchange,DE89370400440532013000\n\
                            payee,Polder BV,NL91ABNA0417164300\n";

async fn settle_in_currency(currency: &str, limit: &str, inexact_limit: &str) {
    // This process formats amounts in EUR, so only commands can use the network.
    let network = CommandNetwork::create().await;
    let shape = "--validators 1 --executors 1 --watchers 1";
    network.run_command(&format!("devnet up --dir . {shape} --currency {currency}")).await;
    fs::write(network.get_file_path("bank.csv"), BANK_DETAILS).unwrap();
    fs::write(network.get_file_path("jobs.csv"), JOBS.replace("LIMIT", inexact_limit)).unwrap();
    let submission = "batch submit jobs.csv --batch-id night";
    let error = run_failing_command(network.get_directory(), submission).await;
    assert!(error.contains("(limit)") && error.contains("decimals"), "{error}");

    fs::write(network.get_file_path("jobs.csv"), JOBS.replace("LIMIT", limit)).unwrap();
    network.run_command(submission).await;
    assert!(
        network.run_command("batch wait night").await.contains(&format!(" {limit} {currency}"))
    );
    let job: Value = run_json(network.get_directory(), "job show night claim").await;
    assert!(job.to_string().contains(&format!(r#""limit":"{limit}""#)), "{job}");
    for command in ["batch report night", "batch run-local jobs.csv", "payment list night"] {
        let output = network.run_command(command).await;
        assert!(output.contains(&format!(",{limit},")), "{command}: {output}");
    }
    let options = "--format pain001 --bank-details bank.csv --debtor us --output pay.xml";
    network.run_command(&format!("payment export night --run-id bank {options}")).await;
    let xml = fs::read_to_string(network.get_file_path("pay.xml")).unwrap();
    assert!(xml.contains(&format!(r#"<InstdAmt Ccy="{currency}">{limit}<"#)), "{xml}");
    network.run_command("evidence export night --output night.bin").await;
    let options = "--genesis genesis.json --payments pay.xml --bank-details bank.csv";
    network.run_command(&format!("evidence verify night.bin {options}")).await;

    let recipient = network.run_command("key show nodes/executor-0/node.key").await;
    let transfer = format!("account transfer {} {limit} --transfer-id one", recipient.trim());
    assert!(network.run_command(&transfer).await.contains(&format!("moved {limit} {currency}")));
}

#[tokio::test]
async fn yen_have_no_decimals() {
    settle_in_currency("JPY", "45", "0.45").await;
}

#[tokio::test]
async fn dinars_have_three_decimals() {
    settle_in_currency("KWD", "0.045", "0.0045").await;
}

#[tokio::test]
async fn yen_chain_of_version_3_keeps_its_chain_id_and_takes_no_batch() {
    let network = TestNetwork::create(DevnetOptions::default()).await;
    let path = network.get_file_path("genesis.json");
    let mut genesis = gerdt_client::files::load_genesis(&path).unwrap();
    (genesis.protocol_version, genesis.currency) = (3, "JPY".into());
    genesis.parameters.watch_cores = 0;
    fs::write(&path, serde_json::to_vec(&genesis).unwrap()).unwrap();
    let chain_id = genesis.compute_chain_id();
    let verification = format!("genesis verify genesis.json --test-network --chain-id {chain_id}");
    network.run_command(&verification).await;
    fs::write(network.get_file_path("jobs.csv"), JOBS.replace("LIMIT", "45")).unwrap();
    let error = network.run_failing_command("batch submit jobs.csv --batch-id night").await;
    assert!(error.contains("JPY has 0 decimals, but this chain stores hundredths"), "{error}");
    let error = network.run_failing_command("devnet create --dir other --currency YEN").await;
    assert!(error.contains("ISO 4217"), "{error}");
}
