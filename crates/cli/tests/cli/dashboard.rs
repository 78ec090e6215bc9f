//! The dashboard in a real browser.

use crate::{
    browser::Browser,
    disputes::{UNREACHED_BLOCKS, create_network},
};
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::{Amount, Parameters};
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, BufReader};

const MARKUP: &str = "<mark>a&b</mark>";

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn dashboard_follows_a_disputed_batch_and_an_outage() {
    let parameters = Parameters { base_game_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[WorkerBehavior::create_liar(1)]).await;
    network.devnet.start_network().await.unwrap();
    let mut command = network.create_command("dashboard --listen 127.0.0.1:0 --cutoff 07:30");
    let mut server = command.stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(server.stdout.take().unwrap()).lines().next_line().await.unwrap();
    let browser = Browser::open_page(&url.unwrap(), &network.get_file_path("")).await;
    browser.wait_for_text("#projection", "no batch").await;
    browser.wait_for_text("#validator-summary", "4 of 4 healthy").await;

    let rows = (10..23).map(|index| format!("{MARKUP}{index},{MARKUP},{index}000.00,2000000,0\n"));
    let text =
        "job_id,beneficiary,limit,steps,result_bytes\n".to_owned() + &String::from_iter(rows);
    std::fs::write(network.get_file_path("<mark>.csv"), text).unwrap();
    network.run_command("batch submit <mark>.csv --batch-id <mark>").await;
    let report = network.assert_settles_correctly("<mark>").await;
    browser.wait_for_text("#projection", "13 of 13 settled").await;
    browser.wait_for_text("#projection", "07:30 UTC").await;
    browser.wait_for_text("#batch", "<mark>").await;
    let total: Amount = report.iter().filter_map(|row| row.payout).sum();
    let script = "return element.textContent.replaceAll(',', '').split(' ')[0]";
    assert_eq!(browser.run_script("#totals .final small", script).await, total.to_string());
    browser.wait_for_text("#jobs tr", "22,000.00").await;
    browser.run_script("#pages a[href]", "element.click()").await;
    browser.wait_for_text("#jobs tr", "10,000.00").await;

    let job_id = &report.iter().find(|row| row.eliminated_claims > 0).unwrap().job_id;
    browser.run_script("#filters .fraud", "element.click()").await;
    let search = job_id.to_uppercase();
    let script = format!("element.value = {search:?}; element.dispatchEvent(new Event('input'))");
    browser.run_script("#search", &script).await;
    browser.wait_for_text("#pages", "1 matching").await;
    browser.run_script("#jobs a", "element.click()").await;
    browser.wait_for_text("#job h2", job_id).await;
    browser.wait_for_text("#job ol", "validators execute step").await;
    let script = "return [...element.querySelectorAll('.interval')].map((bar) => bar.offsetWidth)";
    let widths: Vec<u32> =
        serde_json::from_value(browser.run_script("#job", script).await).unwrap();
    assert!(widths.iter().rev().is_sorted() && widths.first() > widths.last(), "{widths:?}");
    assert_eq!(browser.run_script("mark", "return element === null").await, true);
    browser.run_script("#totals .queued", "element.click()").await;
    browser.wait_for_text("#job", "No job matches").await;

    network
        .devnet
        .kill_nodes(|node| ["validator-2", "validator-3"].contains(&&*node.name))
        .unwrap();
    browser.wait_for_text("#network-error", "No quorum").await;
    browser.wait_for_text("#validators .badge", "validator-2: no proof").await;
    server.kill().await.unwrap();
    browser.wait_for_text("#batch-error", "may be outdated").await;
}
