//! The dashboard in a real browser.

use crate::{
    browser::Browser,
    disputes::{UNREACHED_BLOCKS, create_network},
    support::{TestNetwork, wait_until},
};
use gerdt_client::ReportRow;
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::{Action, Amount, BatchSpec, Parameters, tables::Penalties};
use jiff::{SignedDuration, Timestamp};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{fs, process::Stdio};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

mod events;
mod slow_link;
mod verdicts;
mod views;

const MARKUP: &str = "<mark>a&b</mark>";
const HEADER: &str = "job_id,beneficiary,limit,steps,result_bytes\n";

/// Returns the dashboard's process and URL.
async fn start_dashboard(network: &TestNetwork, cutoff: &str) -> (Child, String) {
    spawn_dashboard(create_dashboard_command(network, cutoff)).await
}

fn create_dashboard_command(network: &TestNetwork, cutoff: &str) -> Command {
    network.create_command(&format!("dashboard --listen 127.0.0.1:0 --cutoff {cutoff}"))
}

async fn spawn_dashboard(mut command: Command) -> (Child, String) {
    let mut server = command.stdout(Stdio::piped()).spawn().unwrap();
    let url = BufReader::new(server.stdout.take().unwrap()).lines().next_line().await.unwrap();
    (server, url.unwrap())
}

async fn send_request(url: &str, path: &str) -> reqwest::Response {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(format!("{url}api/{path}")).send().await.unwrap()
}

async fn fetch_json(url: &str, path: &str) -> Value {
    send_request(url, path).await.json().await.unwrap()
}

fn format_cutoff(delay_s: i64) -> String {
    (Timestamp::now() + SignedDuration::from_secs(delay_s)).strftime("%H:%M:%S").to_string()
}

fn sum_payouts(rows: &[ReportRow]) -> Amount {
    rows.iter().filter_map(|row| row.payout).sum()
}

async fn wait_for_amount(browser: &Browser, selector: &str, expected: Amount) {
    wait_until(&format!("{selector} shows {expected}"), async || {
        browser.get_text(selector).await.replace(',', "").contains(&format!("{expected} EUR"))
    })
    .await;
}

async fn search_jobs(browser: &Browser, text: &str) {
    let script = format!("element.value = {text:?}; element.dispatchEvent(new Event('input'))");
    browser.run_script("#search", &script).await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn dashboard_follows_a_disputed_batch_and_an_outage() {
    let parameters = Parameters { base_game_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let liar = WorkerBehavior { changes_keys: true, ..WorkerBehavior::create_liar(1) };
    let mut network = create_network(parameters, &[liar]).await;
    network.devnet.start_network().await.unwrap();
    let (mut server, url) = start_dashboard(&network, "07:30").await;
    let browser = Browser::open_page(&url, &network.get_file_path("")).await;
    browser.wait_for_text("#identity", "Your account").await;
    browser.click_element("#views a").await;
    browser.wait_for_text("#projection", "no batch").await;
    browser.wait_for_text("#validator-summary", "4 of 4 healthy").await;

    let rows = (10..23).map(|index| format!("{MARKUP}{index},{MARKUP},{index}000.00,2000000,0\n"));
    fs::write(network.get_file_path("<mark>.csv"), HEADER.to_owned() + &String::from_iter(rows))
        .unwrap();
    network.run_command("batch submit <mark>.csv --batch-id <mark>").await;
    let report = network.assert_settles_correctly("<mark>").await;
    browser.wait_for_text("#projection", "13 of 13 settled").await;
    browser.wait_for_text("#projection", "07:30:00 UTC").await;
    browser.wait_for_text("#batch", "<mark>").await;
    let total = sum_payouts(&report);
    let script = "return element.textContent.replaceAll(',', '').split(' ')[0]";
    assert_eq!(browser.run_script("#totals .final small", script).await, total.to_string());
    browser.wait_for_text("#jobs tr", "22,000.00").await;
    browser.click_element("#pages a[href]").await;
    browser.wait_for_text("#jobs tr", "10,000.00").await;

    let row = report.iter().find(|row| row.eliminated_claims > 0).unwrap();
    browser.click_element("#filters .fraud").await;
    search_jobs(&browser, &row.job_id.to_uppercase()).await;
    browser.wait_for_text("#pages", "1 matching").await;
    browser.click_element("#jobs a").await;
    browser.wait_for_text("#job h2", &row.job_id).await;
    browser.wait_for_text("#job ol", "validators execute step").await;
    let liar = network.devnet.get_node("executor-0").unwrap().account;
    browser.wait_for_text("#dispute li", &format!("refutedExecutor {liar:.8} claimed ")).await;
    browser.wait_for_text("#dispute li", "EUR. Validators executed step").await;
    let client = network.devnet.create_client().unwrap();
    let id = client.find_job(0, &row.job_id).await.unwrap();
    let penalties = client.scan_rows::<Penalties>(&liar).await.unwrap().value;
    let (_, penalty) = penalties.iter().find(|(key, _)| key.2 == id).unwrap();
    let text = browser.get_text("#dispute li").await.replace(',', "");
    assert!(text.ends_with(&format!("slashed {} EUR.", penalty.slashed_bond)), "{text}");
    browser.wait_for_text("#dispute li + li", "upheldVerifier").await;
    wait_for_amount(&browser, "#dispute li + li b", row.payout.unwrap()).await;
    let script = "return [...element.querySelectorAll('.interval')].map((bar) => bar.offsetWidth)";
    let widths: Vec<u32> =
        serde_json::from_value(browser.run_script("#job", script).await).unwrap();
    assert!(widths.iter().rev().is_sorted() && widths.first() > widths.last(), "{widths:?}");
    assert_eq!(browser.run_script("mark", "return element === null").await, true);
    browser.click_element("#totals .queued").await;
    browser.wait_for_text("#job", "The filter hides 1 matching job(s)").await;
    browser.click_element("#job a").await;
    browser.wait_for_text("#job h2", &row.job_id).await;
    search_jobs(&browser, "absent").await;
    browser.wait_for_text("#job", "No job matches").await;

    fs::write(network.get_file_path("lie.csv"), format!("{HEADER}lie,payee,1e6,2000000,0\n"))
        .unwrap();
    network.run_command("batch submit lie.csv --batch-id lie --no-verifier").await;
    network.run_command("batch wait lie").await;
    let lie = sum_payouts(&network.run_json::<Vec<_>>("batch report lie").await);
    browser.load_url(&format!("{url}#batch=lie")).await;
    wait_for_amount(&browser, "#totals .unverified small", lie).await;
    browser.wait_for_text("#job h2", "lie unverified").await;
    assert_eq!(browser.get_text("#totals .final strong").await, "0");
    assert_eq!(browser.get_text("#verdict").await, "blocked");
    assert_eq!(browser.get_text("#filters .blocking").await, "Blocking 1");
    browser.click_element("#filters .blocking").await;
    browser.wait_for_text("#pages", "1 matching · filter blocking").await;

    network
        .devnet
        .kill_nodes(|node| ["validator-2", "validator-3"].contains(&&*node.name))
        .unwrap();
    browser.wait_for_text("#network-error", "No quorum").await;
    browser.wait_for_text("#validators .badge", "validator-2: no proof").await;
    browser.wait_for_text("#validators .warning", "not voting").await;
    browser.wait_for_text("#validator-summary", "2 of 4 reachable").await;
    server.kill().await.unwrap();
    browser.wait_for_text("#batch-error", "may be outdated").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn dashboard_shows_payments_and_never_another_job_or_batch() {
    let network = TestNetwork::start(Default::default()).await;
    let long_id = "x".repeat(128);
    let mut text = "job_id,beneficiary,limit,step_limit,input\n".to_owned();
    for (job_id, beneficiary, limit, step_limit) in [
        ("job-1", "policy-1", 1, 100_000_000),
        ("job-4", "policy-4", 2, 100_000_000),
        ("job-1002", "policy-490", 3, 100_000_000),
        (&long_id, &long_id, 4, 100_000_000),
        ("short", "policy-5", 5, 100),
    ] {
        text += &format!("{job_id},{beneficiary},{limit},{step_limit},9.5 1000 10\n");
    }
    fs::write(network.get_file_path("night.csv"), text).unwrap();
    let program = include_bytes!("../../../../guests/elf/flood.elf");
    fs::write(network.get_file_path("flood.elf"), program).unwrap();
    for arguments in [
        "batch submit night.csv --program flood.elf --batch-id night",
        "batch submit night.csv --program flood.elf --batch-id copy --retry-of night",
        "batch wait night",
        "payment hold night job-1 job-4 short",
        "payment export night --run-id morning --output morning.csv",
    ] {
        network.run_command(arguments).await;
    }
    let (server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    let browser = Browser::open_page(&format!("{url}#batch=0"), &network.get_file_path("")).await;
    wait_for_amount(&browser, "#payments .run :last-child", Amount(700)).await;
    wait_for_amount(&browser, "#payments .held :last-child", Amount(300)).await;
    assert_eq!(browser.get_text("#verdict").await, "jobs failed");
    assert_eq!(browser.get_text("#payments .failed :last-child").await, "0.00 EUR");
    browser.wait_for_text("#job dl", "Failureno exit within step_limit 100").await;
    browser.click_element("#payments .run").await;
    browser.wait_for_text("#pages", "2 matching").await;
    browser.wait_for_text("#jobs tr", "exportedrun morning").await;

    browser.click_element("#payments .held").await;
    browser.wait_for_text("#jobs tr", "job-4").await;
    let get_focus =
        async || browser.run_script(":focus", "return element?.dataset.key ?? element?.id").await;
    browser.run_script("#jobs tr + tr a", "element.focus()").await;
    network.run_command("payment release night job-4").await;
    browser.wait_for_text("#pages", "1 matching").await;
    assert_eq!(get_focus().await, "0");
    wait_for_amount(&browser, "#payments .payable :last-child", Amount(200)).await;
    network.run_command("payment release night job-1").await;
    browser.wait_for_text("#pages", "0 matching").await;
    assert_eq!(get_focus().await, "jobs");

    assert!(browser.get_text("#pages").await.contains("payment held"));
    for (search, expected) in [("job-1", "job-1 final"), ("POLICY-4", "job-4 final")] {
        search_jobs(&browser, search).await;
        browser.wait_for_text("#job h2", expected).await;
        assert!(browser.get_text("#pages").await.starts_with("2 matching"));
    }
    search_jobs(&browser, "xxx").await;
    browser.wait_for_text("#job h2", &long_id).await;
    for width_px in [1100, 360] {
        browser.set_screen_width(width_px).await;
        let script = "const section = element.closest('section');
            return Math.max(element.getBoundingClientRect().right, document.body.scrollWidth)
                + section.scrollWidth - section.clientWidth";
        let right_px = browser.run_script("#jobs .number", script).await.as_f64().unwrap();
        assert!(right_px <= width_px.into(), "{right_px} of {width_px}");
    }

    for fragment in ["batch=9", "filter=finl", "page=x"] {
        browser.load_url(&format!("{url}#{fragment}")).await;
        browser.wait_for_text("#batch-error", "This address is invalid").await;
        assert!(!browser.get_text("#batch-error").await.contains("deserialize"));
        assert_eq!(browser.get_text("#projection").await, "");
        browser.click_element("#batch-error a").await;
        wait_for_amount(&browser, "#payments .duplicate :last-child", Amount(700)).await;
    }
    browser.wait_for_text("#jobs", "duplicatepaid in night").await;

    kill_process(Pid::from_raw(server.id().unwrap() as i32).unwrap(), Signal::STOP).unwrap();
    browser.wait_for_text("#age .error", "s old").await;
    browser
        .run_script("#batch", "element.value = 'night'; element.dispatchEvent(new Event('change'))")
        .await;
    let text = browser.get_text("main").await;
    assert!(text.contains("Loading") && !text.contains("EUR"), "{text}");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn missed_cutoff_survives_an_outage_and_a_restart() {
    let parameters = Parameters { base_lease_blocks: 30, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[WorkerBehavior::default()]).await;
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(|node| node.name == "watcher-0").unwrap();
    network.submit_jobs("night", 4, 1_000_000).await;
    let client = network.devnet.create_client().unwrap();
    let spec = BatchSpec { name: "partial".into(), ..client.fetch_batch(0).await.unwrap().spec };
    let submitter = network.devnet.load_submitter().unwrap();
    client.submit_action(&submitter, Action::CreateBatch(spec)).await.unwrap();
    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    let browser = Browser::open_page(&url, &network.get_file_path("")).await;
    browser.wait_for_text("#blockers", "Only 0 of 4 jobs are submitted").await;
    assert_eq!(browser.get_text("#verdict").await, "blocked");
    browser.load_url(&format!("{url}#batch=night")).await;
    browser.wait_for_text("#totals .claimed strong", "4").await;
    browser.wait_for_text("#blockers", "has no running watcher").await;
    assert_eq!(browser.get_text("#verdict").await, "blocked");

    let is_stopped = |name: &str| ["validator-2", "validator-3"].contains(&name);
    network.devnet.kill_nodes(|node| is_stopped(&node.name)).unwrap();
    let cutoff = format_cutoff(2);
    let restart_dashboard = async |network: &TestNetwork| {
        let (server, url) = start_dashboard(network, &cutoff).await;
        browser.load_url(&format!("{url}#batch=night")).await;
        browser.wait_for_text("#verdict", "cut-off missed").await;
        wait_for_amount(&browser, "#blockers", Amount(100_000_000)).await;
        server
    };
    let fetch_projection = async || -> Value {
        let script = "return fetch('api/batches/0').then((response) => response.json())";
        browser.run_script("body", script).await["projection"].take()
    };
    let _server = restart_dashboard(&network).await;
    browser.wait_for_text("#blockers", "no quorum").await;
    browser.wait_for_text("#age .error", "old").await;
    let (before, outage_end_s) = (fetch_projection().await, Timestamp::now().as_second() as f64);
    network.devnet.start_nodes(|node| is_stopped(&node.name)).unwrap();
    browser.wait_for_text("#quorum", "finalizing").await;
    let _server = restart_dashboard(&network).await;

    network.devnet.start_nodes(|node| node.name == "watcher-0").unwrap();
    let total = sum_payouts(&network.assert_settles_correctly("night").await);
    browser.wait_for_text("#verdict", "settled late").await;
    wait_for_amount(&browser, "#blockers", total).await;
    let after = fetch_projection().await;
    assert_eq!(
        (&after["cutoff_s"], &after["history"][0]),
        (&before["cutoff_s"], &before["history"][0])
    );
    assert!(after["history"][1][0].as_f64().unwrap() >= outage_end_s, "{after}");
}
