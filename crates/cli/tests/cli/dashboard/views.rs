//! An account's page, nights side by side, the search across batches, and the bank's answers.

use super::{
    HEADER, MARKUP, fetch_json, format_cutoff, send_request, spawn_dashboard, start_dashboard,
    sum_payouts, wait_for_amount,
};
use crate::bank_messages::{Booking, create_statement};
use crate::browser::Browser;
use crate::disputes::{UNREACHED_BLOCKS, create_network};
use crate::support::{TestNetwork, wait_until};
use gerdt_devnet::DevnetOptions;
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::{Amount, Parameters};
use serde_json::Value;
use std::fs;

fn parse_amount(value: &Value) -> Amount {
    value.as_str().unwrap().parse().unwrap()
}

async fn assert_fits_phone(browser: &Browser) {
    browser.set_screen_width(360).await;
    let script = "const sections = [...element.querySelectorAll('section')];
        return Math.max(element.scrollWidth - 360,
            ...sections.map((section) => section.scrollWidth - section.clientWidth))";
    assert_eq!(browser.run_script("body", script).await, 0);
    assert_eq!(browser.run_script("mark", "return element === null").await, true);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn a_slashed_account_and_the_nights_agree_with_the_commands() {
    let parameters = Parameters { base_game_blocks: UNREACHED_BLOCKS, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[WorkerBehavior::create_liar(1)]).await;
    network.devnet.start_network().await.unwrap();
    let mut reports = Vec::new();
    for name in ["monday", "tuesday"] {
        let text = format!("{HEADER}{name}-1,{MARKUP},1000,2000000,0\n{name}-2,b,9000,900000,0\n");
        fs::write(network.get_file_path(&format!("{name}.csv")), text).unwrap();
        network.run_command(&format!("batch submit {name}.csv --batch-id {name}")).await;
        reports.push(network.assert_settles_correctly(name).await);
    }
    let liar = network.devnet.get_node("executor-0").unwrap().account;
    let config = format!("genesis = \"genesis.json\"\nbatch_owner = \"{liar}\"\n");
    fs::write(network.get_file_path("liar.toml"), config).unwrap();
    let options = "--listen 127.0.0.1:0 --config liar.toml --validator validator-2";
    let command = network.create_command(&format!("dashboard {options}"));
    let (_liar_server, liar_url) = spawn_dashboard(command).await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let browser = Browser::open_page(&liar_url, &network.get_file_path("")).await;
    let slashed =
        parse_amount(&network.run_json::<Value>(&format!("account show {liar}")).await["slashed"]);
    assert!(slashed > Amount::ZERO);
    wait_until("the page shows the slashes", async || {
        browser.get_text(".cards .slashed strong").await.replace(',', "") == slashed.to_string()
    })
    .await;
    let entries: Vec<Value> = network.run_json(&format!("account statement {liar}")).await;
    browser.wait_for_text("#account-nights", entries[0]["night"].as_str().unwrap()).await;
    browser.wait_for_text("#statement", &entries[0]["time"].as_str().unwrap()[11..19]).await;
    browser.wait_for_text("#own-validator", "validator-2").await;
    browser.wait_for_text("#slashes", "was slashed in the night of").await;
    browser.wait_for_text("#workers tbody", "executor").await;
    assert_fits_phone(&browser).await;
    browser.click_element("#statement tbody a").await;
    browser.wait_for_text("#dispute li", &format!("refutedExecutor {liar:.8}")).await;
    let script = "return [...element.querySelectorAll('time')].every((time) => /:\\d\\d$/.test(time.textContent))";
    assert_eq!(browser.run_script("#job ol", script).await, true);
    assert_fits_phone(&browser).await;

    let operator = network.devnet.create_client().unwrap().get_validators().0[1].operator_key;
    browser.load_url(&format!("{url}#view=account&account={operator}")).await;
    browser.wait_for_text("#own-validator", "validator-1: voting").await;
    network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
    browser.wait_for_text("#own-validator", "validator-1: no proof").await;

    browser.click_element("#views a:nth-child(2)").await;
    for (row_index, report) in [(2, &reports[0]), (1, &reports[1])] {
        let fraud_count = report.iter().filter(|row| row.eliminated_claims > 0).count();
        let row = format!("#nights tbody tr:nth-child({row_index})");
        browser.wait_for_text(&row, "before the cut-off").await;
        let payouts = browser.get_text(&format!("{row} td:last-child")).await.replace(',', "");
        assert_eq!(payouts, sum_payouts(report).to_string());
        let fraud = browser.get_text(&format!("{row} [data-label='Proven fraud']")).await;
        assert!(fraud.starts_with(&fraud_count.to_string()), "{fraud}");
    }
    assert_fits_phone(&browser).await;

    browser.click_element("#views a:nth-child(3)").await;
    let script = "element.value = 'A&B'; element.dispatchEvent(new Event('input'))";
    browser.run_script("#text", script).await;
    browser.wait_for_text("#matches", "2 matching in 2 batch(es)").await;
    assert_fits_phone(&browser).await;
    browser.click_element("#matches tr + tr a").await;
    browser.wait_for_text("#job h2", "monday-1").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn the_banks_answers_are_listed_and_the_panel_stays_still() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let write_file = |name: &str, text: &str| fs::write(network.get_file_path(name), text).unwrap();
    let rows = [("b", "0.02"), ("c", "0.03"), ("a", "0.01")];
    let rows = rows.map(|(name, limit)| format!("{name},acme,{limit},100000,0\n"));
    write_file("jobs.csv", &(HEADER.to_owned() + &rows.concat()));
    network.run_command("settle jobs.csv --batch-id night --run-id first --output first.csv").await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let browser = Browser::open_page(&url, &network.get_file_path("")).await;
    wait_for_amount(&browser, "#payments .unanswered", Amount(6)).await;
    for expected in ["cba", "abc"] {
        browser.click_element("#sort a").await;
        let script = "return element.ariaBusy + [...element.querySelectorAll('a')].map((link) => link.text).join('')";
        wait_until(&format!("the order is {expected}"), async || {
            browser.run_script("#jobs", script).await == format!("false{expected}")
        })
        .await;
    }

    // The panel's job then leaves the list, and its payment changes.
    browser.click_element("#payments .unanswered").await;
    browser.wait_for_text("#pages", "bank unanswered").await;
    browser.run_script("#job ol", "getSelection().selectAllChildren(element)").await;
    let get_selection = async || browser.run_script("body", "return String(getSelection())").await;
    let selection = get_selection().await;
    assert!(selection.as_str().unwrap().contains("final with payout 0.01"), "{selection}");
    let text = fs::read_to_string(network.get_file_path("first.csv")).unwrap();
    let get_payment_id = |name: &str| {
        text.lines().find(|line| line.starts_with(name)).unwrap().split(',').nth(5).unwrap()
    };
    let bookings =
        [Booking::Debit(get_payment_id("c,"), 3), Booking::Return(get_payment_id("a,"), 1, "AC04")];
    write_file("statement.xml", &create_statement(false, &bookings));
    network.run_command("payment reconcile statement.xml").await;
    browser.wait_for_text("#job dl", "0.01 EUR in run first returned by the bank (AC04)").await;
    browser.wait_for_text("#pages", "1 matching").await;
    assert_eq!(get_selection().await, selection);
    for (status, expected) in [("paid", 3), ("unanswered", 2), ("returned", 1)] {
        wait_for_amount(&browser, &format!("#payments .{status}"), Amount(expected)).await;
    }
    for expected in ["returned by the bank", "Owner ", "gerdt payment export", "Due by the cut-off"]
    {
        browser.wait_for_text("#blockers", expected).await;
    }
    assert_fits_phone(&browser).await;
}

#[tokio::test]
async fn the_api_agrees_with_the_commands_and_refuses_bad_parameters() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    network.submit_jobs("night", 5, 100_000).await;
    let report = network.assert_settles_correctly("night").await;
    network.run_command("payment export night --run-id morning --output morning.csv").await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let payments: Vec<Value> = network.run_json("payment list night").await;
    assert_eq!(
        fetch_json(&url, "batches/0/payments?start=2").await["payments"],
        Value::from(&payments[2..])
    );
    let total = parse_amount(&fetch_json(&url, "batches/0/summary").await["verified"]["value"]);
    assert_eq!(total, sum_payouts(&report));
    let page = fetch_json(&url, "batches/0/jobs?sort=payout&page_size=2&page=2").await;
    assert_eq!(
        Some(parse_amount(&page["rows"][0]["payout"])),
        report.iter().flat_map(|row| row.payout).min()
    );
    assert_eq!(fetch_json(&url, "search?text=POLICY-3").await["matches"][0]["job_id"], "job-3");
    assert_eq!(fetch_json(&url, "search?text=job&before=0").await["match_count"], 0);

    let owner = network.devnet.load_submitter().unwrap().get_account();
    let account = fetch_json(&url, &format!("accounts/{owner}")).await;
    let nights = account["nights"].as_array().unwrap().iter();
    let fees: Amount = nights.map(|row| parse_amount(&row["execution_fees"])).sum();
    assert!(fees > Amount::ZERO && fees == parse_amount(&account["execution_fees"]), "{account}");

    for (path, expected) in [
        ("batches/0/jobs?fitler=fraud", 400),
        ("batches/0/jobs?page_size=0", 400),
        ("batches/0/jobs?page_size=10001", 400),
        ("batches/0/jobs?page=4294967295", 200),
        ("batches/0/payments?start=4294967295", 200),
        ("batches/night", 400),
        ("accounts/xyz", 400),
        ("events?after=12", 400),
        ("batches/1/summary", 404),
        ("batches/0/jobs/5", 404),
        ("openapi.json", 200),
    ] {
        assert_eq!(send_request(&url, path).await.status(), expected, "{path}");
    }
}

#[tokio::test]
async fn cached_payments_and_events_follow_settlements_and_the_abort_of_a_settled_batch() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(-3600)).await;
    let write_job = |network: &TestNetwork, seed: u8| {
        let text = format!("job_id,beneficiary,limit,steps,seed\njob,p,250000,100000,{seed}\n");
        fs::write(network.get_file_path("jobs.csv"), text).unwrap();
    };
    let wait_for_state = async |network: &TestNetwork, expected: &str| {
        let rows: Value = network.run_json("payment list second").await;
        assert_eq!(rows[0]["state"], expected);
        wait_until(&format!("the API shows {rows}"), async || {
            fetch_json(&url, "batches/1/payments").await["payments"] == rows
        })
        .await;
    };
    write_job(&network, 1);
    network.run_command("batch submit jobs.csv --batch-id first --event flood").await;
    network.run_command("batch wait first").await;
    network.run_command("events").await;

    network.devnet.kill_nodes(|node| node.name == "executor-0").unwrap();
    write_job(&network, 2);
    network.run_command("batch submit jobs.csv --batch-id second --event flood").await;
    wait_for_state(&network, "unsettled").await;
    network.devnet.start_nodes(|node| node.name == "executor-0").unwrap();
    network.run_command("batch wait second").await;
    wait_for_state(&network, "ambiguous").await;
    network.run_command("batch abort first").await;
    wait_for_state(&network, "payable").await;
    let events = network.run_command("events").await;
    for expected in ["batch.settled first", "batch.withdrawn first"] {
        assert_eq!(events.matches(expected).count(), 1, "{events}");
    }
}

#[tokio::test]
async fn a_question_about_a_policy_that_arises_after_the_first_request_is_shown() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    for (batch_id, payer) in [("first", "nord"), ("second", "sued")] {
        let header = "job_id,beneficiary,limit,steps,payer,policy_id,period,aggregate_limit";
        let row = format!("{batch_id},{payer}-client,0.20,100000,{payer},P,2027,0.25");
        fs::write(network.get_file_path(&format!("{batch_id}.csv")), format!("{header}\n{row}\n"))
            .unwrap();
    }
    network.run_command("settle first.csv --batch-id first --output paid.csv").await;
    network.devnet.kill_nodes(|node| node.name == "executor-0").unwrap();
    network.run_command("batch submit second.csv --batch-id second").await;
    let fetch_rows = async || fetch_json(&url, "batches/1/payments").await["payments"].clone();
    assert_eq!(fetch_rows().await[0]["state"], "unsettled");
    network.devnet.start_nodes(|node| node.name == "executor-0").unwrap();
    network.run_command("batch wait second").await;
    wait_until("the job has settled", async || fetch_rows().await[0]["state"] != "unsettled").await;
    let rows: Value = network.run_json("payment list second").await;
    assert_eq!(rows[0]["state"], "ambiguous");
    assert_eq!(fetch_rows().await, rows);
}

#[tokio::test]
async fn a_recoverable_excess_follows_the_abort_of_another_event() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let settle_job = async |batch_id: &str, job_id: &str, aggregate_limit: &str, option: &str| {
        let header = "job_id,beneficiary,limit,steps,policy_id,period,aggregate_limit";
        let text = format!("{header}\n{job_id},acme,0.20,100000,P,2027,{aggregate_limit}\n");
        fs::write(network.get_file_path("jobs.csv"), text).unwrap();
        network.run_command(&format!("batch submit jobs.csv --batch-id {batch_id}{option}")).await;
        network.run_command(&format!("batch wait {batch_id}")).await;
    };
    let wait_for_recoverable = async |expected: &str| {
        let rows: Value = network.run_json("payment list lower").await;
        assert_eq!(rows[0]["recoverable"], expected);
        wait_until(&format!("the API shows {rows}"), async || {
            fetch_json(&url, "batches/1/payments").await["payments"] == rows
        })
        .await;
    };
    settle_job("night", "a", "0.25", "").await;
    network.run_command("payment export night --run-id run --output night.csv").await;
    settle_job("lower", "a", "0.15", " --corrects night").await;
    settle_job("higher", "b", "0.90", "").await;
    wait_for_recoverable("0.00").await;
    network.run_command("batch abort higher").await;
    wait_for_recoverable("0.05").await;
}

#[tokio::test]
async fn a_recoverable_excess_follows_the_result_of_a_correction_of_another_event() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let mut network = TestNetwork::start(options).await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let write_file = |network: &TestNetwork, name: &str, text: String| {
        fs::write(network.get_file_path(name), text).unwrap();
    };
    let header = "job_id,beneficiary,limit,steps,policy_id,period,aggregate_limit";
    for (name, job_id, limit) in
        [("night", "a", "0.20"), ("storm", "b", "0.20"), ("fix", "b", "0.05")]
    {
        write_file(&network, name, format!("{header}\n{job_id},acme,{limit},100000,P,2027,0.25\n"));
    }
    network.run_command("settle night --batch-id night --output night.csv").await;
    let text = fs::read_to_string(network.get_file_path("night.csv")).unwrap();
    let id = text.lines().nth(1).unwrap().split(',').nth(5).unwrap();
    for status in ["rejected", "reinstated"] {
        write_file(
            &network,
            status,
            format!("payment_id,status,booking_date\n{id},{status},2026-03-02\n"),
        );
    }
    network.run_command("payment reconcile rejected").await;
    network.run_command("settle storm --batch-id storm --output storm.csv").await;
    network.run_command("payment reconcile reinstated").await;
    network.devnet.kill_nodes(|node| node.name == "executor-0").unwrap();
    network.run_command("batch submit fix --batch-id fix --corrects storm").await;
    let fetch_excess =
        async || fetch_json(&url, "batches/0/payments").await["payments"][0]["recoverable"].clone();
    assert_eq!(fetch_excess().await, "0.15");
    network.devnet.start_nodes(|node| node.name == "executor-0").unwrap();
    network.run_command("batch wait fix").await;
    wait_until("the excess is gone", async || fetch_excess().await == "0.00").await;
}

/// Returns a network whose batch `night` has cut, corrected, partly paid and conflicting payments.
async fn start_irregular_night() -> TestNetwork {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let settle_jobs = async |batch_id: &str, limits: &[(&str, &str, &str)], options: &str| {
        let rows =
            limits.iter().map(|(id, limit, policy)| format!("{id},acme,{limit},100000,{policy}\n"));
        let header = "job_id,beneficiary,limit,steps,policy_id,period,aggregate_limit\n";
        fs::write(network.get_file_path("jobs.csv"), header.to_owned() + &String::from_iter(rows))
            .unwrap();
        network.run_command(&format!("batch submit jobs.csv --batch-id {batch_id}{options}")).await;
        network.run_command(&format!("batch wait {batch_id}")).await;
    };
    let policy = "P,2027,0.25";
    let jobs = [
        ("a", "0.20", policy),
        ("b", "0.20", policy),
        ("c", "0.20", policy),
        ("d", "0.30", ",,"),
        ("e", "0.40", ",,"),
    ];
    settle_jobs("night", &jobs, "").await;
    network.run_command("payment export night --run-id first --output first.csv").await;
    settle_jobs("fixed", &[("d", "0.35", ",,"), ("e", "0.10", ",,")], " --corrects night").await;
    let text = fs::read_to_string(network.get_file_path("first.csv")).unwrap();
    let ids = Vec::from_iter(text.lines().skip(1).map(|line| line.split(',').nth(5).unwrap()));
    let replies = format!(
        "payment_id,status,booking_date,kept_amount\n{0},partly_paid,2026-03-01,0.15\n\
         {1},paid,2026-03-01,\n{1},returned,2026-03-01,\n",
        ids[0], ids[1]
    );
    fs::write(network.get_file_path("replies.csv"), replies).unwrap();
    network.run_failing_command("payment reconcile replies.csv").await;
    network
}

#[tokio::test]
async fn each_total_and_row_has_the_amounts_of_the_commands() {
    let network = start_irregular_night().await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let columns = [
        ("exported", "instructed"),
        ("payable", "due"),
        ("over_limit", "over_limit"),
        ("overpaid", "recoverable"),
    ];
    let get_amount =
        |value: &Value| if value.is_null() { Amount::ZERO } else { parse_amount(value) };
    let mut sums = [Amount::ZERO; 4];
    for (number, batch_id) in ["night", "fixed"].into_iter().enumerate() {
        let expected: Vec<Value> = network.run_json(&format!("payment list {batch_id}")).await;
        let overview = fetch_json(&url, &format!("batches/{number}")).await;
        let page = fetch_json(&url, &format!("batches/{number}/jobs?sort=index")).await;
        for ((state, column), sum) in columns.into_iter().zip(&mut sums) {
            let amounts = Vec::from_iter(expected.iter().map(|row| parse_amount(&row[column])));
            let rows = page["rows"].as_array().unwrap().iter();
            assert_eq!(
                Vec::from_iter(rows.map(|row| get_amount(&row["payment_amounts"][state]))),
                amounts
            );
            let total = amounts.into_iter().sum();
            assert_eq!(
                get_amount(&overview["payments"][state]["value"]),
                total,
                "{state} of {batch_id}"
            );
            *sum += total;
        }
    }
    assert!(!sums.contains(&Amount::ZERO), "{sums:?}");
    let statement: Value = network.run_json("policy show acme").await;
    let overview = fetch_json(&url, "batches/0").await;
    for status in ["paid", "returned"] {
        assert_eq!(overview["runs"][0]["answers"][status]["value"], statement[status]);
    }
    assert_eq!(overview["projection"]["verdict"], "blocked");
    assert!(overview["blockers"].to_string().contains("gerdt payment reconcile"), "{overview}");
}

#[tokio::test]
async fn a_corrected_job_names_its_correction() {
    let network = start_irregular_night().await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let panel = fetch_json(&url, "batches/0/jobs/3").await;
    assert_eq!(panel["row"]["job_id"], "d");
    let correction = serde_json::json!([{
        "batch_number": 1, "batch_id": "fixed", "corrects": "night", "index": 0,
        "beneficiary": "acme", "payout": "0.35",
    }]);
    assert_eq!(panel["other_attempts"], correction);
    let original = &fetch_json(&url, "batches/1/jobs/0").await["other_attempts"][0];
    assert_eq!((&original["batch_id"], &original["payout"]), (&"night".into(), &"0.30".into()));
    assert_eq!(fetch_json(&url, "batches/0/jobs/0").await["other_attempts"], serde_json::json!([]));
    assert_eq!(fetch_json(&url, "batches/0").await["corrects"], Value::Null);
    assert_eq!(fetch_json(&url, "batches/1").await["corrects"], "night");
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn the_page_links_corrections_and_forgets_outdated_health() {
    let network = start_irregular_night().await;
    let (mut server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let page_url = format!("{url}#batch=night&job=3");
    let browser = Browser::open_page(&page_url, &network.get_file_path("")).await;
    browser.wait_for_text("#job", "fixed, which corrects night: 0.35 EUR for acme").await;
    browser.wait_for_text("#validator-summary", "healthy").await;
    server.kill().await.unwrap();
    browser.wait_for_text("#validator-summary", "health unknown").await;
}

#[tokio::test]
async fn other_machines_are_served_only_with_consent() {
    let network = TestNetwork::start(DevnetOptions::default()).await;
    let error = network.run_failing_command("dashboard --listen 192.0.2.1:7611").await;
    assert!(error.contains("--allow-remote"), "{error}");
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for (option, remote_status) in [("", 403), (" --allow-remote", 200)] {
        let command = network.create_command(&format!("dashboard --listen 127.0.0.1:0{option}"));
        let (_server, url) = spawn_dashboard(command).await;
        for (host, expected) in [
            ("localhost:8000", 200),
            ("[::1]:7611", 200),
            ("127.0.0.1", 200),
            ("127.0.0.1.example", remote_status),
            ("localhost.example:7611", remote_status),
        ] {
            let request = http.get(format!("{url}api/batches")).header("host", host);
            assert_eq!(request.send().await.unwrap().status(), expected, "{host}{option}");
        }
    }
}

#[tokio::test]
async fn a_cancelled_run_that_the_bank_has_paid_blocks_nothing() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    fs::write(network.get_file_path("jobs.csv"), format!("{HEADER}a,acme,0.01,100000,0\n"))
        .unwrap();
    network.run_command("settle jobs.csv --batch-id night --output first.csv").await;
    network.run_command("payment cancel night --run-id settle").await;
    let text = fs::read_to_string(network.get_file_path("first.csv")).unwrap();
    let id = text.lines().nth(1).unwrap().split(',').nth(5).unwrap();
    fs::write(network.get_file_path("replies.csv"), format!("payment_id,status\n{id},paid\n"))
        .unwrap();
    network.run_failing_command("payment reconcile replies.csv").await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let overview = fetch_json(&url, "batches/0").await;
    assert_eq!(overview["blockers"], serde_json::json!([]));
    assert!(overview["tasks"].to_string().contains("cancelled run"), "{overview}");
}

#[tokio::test]
async fn a_run_without_payments_awaits_no_approval() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 1, ..Default::default() };
    let network = TestNetwork::start(options).await;
    let write_job = |limit| {
        fs::write(network.get_file_path("jobs.csv"), format!("{HEADER}a,acme,{limit},100000,0\n"))
            .unwrap()
    };
    write_job("0.02");
    network.run_command("settle jobs.csv --batch-id night --output first.csv").await;
    let approver = gerdt_types::SecretKey::from_seed([7; 32]).get_public_key();
    network
        .run_command(&format!("account change-keys --grant {approver}=approver --approval-count 1"))
        .await;
    write_job("0.01");
    network
        .run_failing_command(
            "settle jobs.csv --batch-id fixed --corrects night --output second.csv",
        )
        .await;
    let (_server, url) = start_dashboard(&network, &format_cutoff(7200)).await;
    let overview = fetch_json(&url, "batches/1").await;
    assert_eq!(overview["runs"][0]["total"]["count"], 0, "{overview}");
    assert_eq!(overview["blockers"], serde_json::json!([]));
}
