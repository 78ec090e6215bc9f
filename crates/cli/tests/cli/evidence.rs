//! An auditor's workflow, with every node stopped.

use crate::disputes::create_network;
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::Parameters;
use gerdt_vm::assembler::{
    A1, ZERO, addi, build_extended_elf, exit_program, store_extended_payout,
};
use serde_json::Value;
use std::fs;

const IBANS: [&str; 2] = ["DE89370400440532013000", "GB82WEST12345698765432"];

#[tokio::test]
async fn evidence_verifies_offline_across_a_set_change_and_detects_tampering() {
    let parameters = Parameters { epoch_length_blocks: 40, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[WorkerBehavior::create_liar(1)]).await;
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", 2, 2_000_000).await;
    let code = [vec![addi(A1, ZERO, 42)], store_extended_payout(A1), exit_program(0)].concat();
    let jobs = "job_id,beneficiary,limit,step_limit\nfull,a,1,10000\ncapped,b,0.30,10000\nfails,c,1,2\nsecond,b,0.01,10000\n";
    for (name, bytes) in
        [("elf", build_extended_elf(&code, &[])), ("data", vec![7; 5000]), ("own.csv", jobs.into())]
    {
        fs::write(network.get_file_path(name), bytes).unwrap();
    }
    network.run_command("batch submit own.csv --batch-id own --program elf --data data").await;

    // The rotated key never starts, so the other three validators form each quorum.
    let member = network.devnet.create_client().unwrap().get_validators().0.remove(0);
    let addresses = format!("--peer-address {} --rpc-url {}", member.peer_address, member.rpc_url);
    let identity = "--name validator-0 --operator-key-file nodes/validator-0/node.key";
    network.run_command(&format!("key generate validator --dir new {identity} {addresses}")).await;
    let rows = network.assert_settles_correctly("night").await;
    network.run_command("batch wait own").await;
    network.run_command("payment hold own fails").await;
    network.run_command("payment export own --run-id morning --output paid.csv").await;
    let bank_details = format!(
        "beneficiary,name,iban,bic,address_town,address_country\n\
         us,Us,{0},,Köln,DE\na,A & <Söhne>,{0},COBADEFF,,\nb,B,{1},,,\n",
        IBANS[0], IBANS[1]
    );
    fs::write(network.get_file_path("bank.csv"), bank_details).unwrap();
    for options in [
        "accounts.csv --bank-details bank.csv",
        "accounts.xml --bank-details bank.csv --debtor us --format pain001",
        "paid.xml --bank-details bank.csv --debtor us --format pain001 --execution-date 2030-01-02",
    ] {
        network
            .run_command(&format!("payment export own --run-id morning --output {options}"))
            .await;
    }
    network.run_command("payment export night --run-id first --output first.csv").await;
    network.run_command("payment export night --run-id empty --output empty.csv").await;
    network.change_validators(1, "--remove validator-0 --add new/validator.json").await;
    network.run_command("evidence export night --output night.bin").await;
    let summary: Value = network.run_json("evidence export own --output own.bin").await;
    let receipt: Value =
        network.run_json("evidence export own --job capped --output receipt.bin").await;
    network
        .run_command(
            "batch submit own.csv --batch-id declared --program elf --data data --handles-nans --event other",
        )
        .await;
    network.run_command("batch wait declared").await;
    network.run_command("evidence export declared --job fails --output declared.bin").await;
    let report = network.run_command("batch report night").await;
    let payments = network.run_command("payment list own").await;
    network.devnet.kill_nodes(|_| true).unwrap();
    fs::remove_file(network.get_file_path("client.toml")).unwrap();

    let add_genesis = |arguments: &str| format!("evidence {arguments} --genesis genesis.json");
    assert_eq!(network.run_json::<Value>(&add_genesis("verify own.bin")).await, summary);
    assert_eq!(network.run_json::<Value>(&add_genesis("verify receipt.bin")).await, receipt);
    assert!(receipt["payout"] == "0.30" && receipt["is_capped"] == true, "{receipt}");
    let text =
        network.run_command(&add_genesis("verify declared.bin --program elf --data data")).await;
    assert!(text.contains("both match") && text.contains("status       failed"), "{text}");
    assert_eq!(summary["failed_count"], 1);
    assert_eq!(summary["runs"][0]["total"], "0.73");
    assert_eq!(network.run_command(&add_genesis("report night.bin")).await, report);
    assert_eq!(network.run_command(&add_genesis("payments own.bin")).await, payments);
    for arguments in [
        "rerun own.bin capped",
        "rerun own.bin fails",
        "verify own.bin --payments paid.csv",
        "verify own.bin --payments paid.xml",
        "verify night.bin --payments empty.csv --payments first.csv",
        "verify own.bin --payments accounts.csv --bank-details bank.csv",
        "verify own.bin --payments accounts.xml --bank-details bank.csv",
    ] {
        network.run_command(&add_genesis(arguments)).await;
    }
    let text = network.run_command(&add_genesis("verify own.bin --program elf --data data")).await;
    let program = gerdt_types::hash_program(&build_extended_elf(&code, &[]));
    let data = gerdt_vm::SharedData::new(vec![7; 5000]).unwrap().get_commitment().root;
    let expected =
        format!("4 job(s) with program {program} and data {data} (5000 bytes); both match");
    assert!(text.contains(&expected), "{text}");
    for name in ["accounts.csv", "accounts.xml"] {
        let arguments = add_genesis(&format!("verify own.bin --payments {name}"));
        for options in ["", " --bank-details bank.csv --debtor us"] {
            let text = network.run_command(&format!("{arguments}{options}")).await;
            assert!(text.contains("its file matches"), "{text}");
        }
    }
    let rerun: Value =
        network.run_json(&add_genesis("rerun night.bin job-0 --output result")).await;
    assert!(rerun["events"].to_string().contains("eliminated"), "{rerun}");
    let result = fs::read(network.get_file_path("result")).unwrap();
    assert_eq!(Some(gerdt_vm::compute_result_root(&result)), rows[0].result_root);

    let assert_rejected = async |content: &[u8], arguments: &str, expected: &str| {
        fs::write(network.get_file_path("altered"), content).unwrap();
        let message = network.run_failing_command(&add_genesis(arguments)).await;
        assert!(message.contains(expected), "expected {expected:?}: {message}");
    };
    assert_rejected(b"other", "verify own.bin --program altered", "ran with program").await;
    assert_rejected(&[7; 5001], "verify own.bin --data altered", "(5001 bytes)").await;
    assert_rejected(&[7; 5000], "verify night.bin --data altered", "no data file").await;
    for (arguments, expected) in [
        ("verify receipt.bin --program altered", "ran with program"),
        ("verify receipt.bin --data altered", "(5 bytes)"),
        ("verify receipt.bin --payments paid.csv", "proves no payment run"),
        ("report receipt.bin", "one payout"),
    ] {
        assert_rejected(b"other", arguments, expected).await;
    }
    let bundle = fs::read(network.get_file_path("own.bin")).unwrap();
    let name_offset = bundle.windows(6).position(|bytes| bytes == b"capped").unwrap();
    for (offset, expected) in [
        (0, "not an evidence bundle"),
        (16, "format version 261"),
        (20, "is from chain"),
        (name_offset, "proof hashes to root"),
        // The data file precedes an empty list of pages.
        (bundle.len() - 5, "does not match its commitment"),
    ] {
        let mut altered = bundle.clone();
        altered[offset] ^= 1;
        assert_rejected(&altered, "verify altered", expected).await;
    }
    let paid = fs::read_to_string(network.get_file_path("paid.csv")).unwrap();
    let lines = Vec::from_iter(paid.lines());
    let xml = fs::read_to_string(network.get_file_path("accounts.xml")).unwrap();
    let offsets = Vec::from_iter(xml.match_indices("<CdtTrfTxInf>").map(|(offset, _)| offset));
    let transfer = &xml[offsets[0]..offsets[1]];
    for (text, expected) in [
        (paid.replace("0.30", "0.31"), "expected \"0.30\""),
        (paid.replace(",b,", ",x,"), "expected \"b\""),
        (paid.clone() + lines[1], "occurs twice"),
        (lines[..3].join("\n"), "job \"second\" in run \"morning\" is missing"),
        (lines[0].to_owned(), "no payment"),
        (paid.clone(), "given twice"),
        (format!("header\nx,x,9.00,EUR,morning,0,,,\n{paid}"), "expected an unedited"),
        (xml.clone(), "given twice"),
        (xml.replace(">0.30<", ">0.31<"), ">0.30<"),
        (xml.replace("<CtrlSum>", "<CtrlSum>1"), "<CtrlSum>0.73<"),
        (xml.replace("EUR", "USD"), "EUR"),
        (xml.replace("<MsgId>", "<MsgId>0"), "line 6 is"),
        (xml.replace("</PmtInf>", "</PmtInf><x:PmtInf/>"), "<x:PmtInf/>"),
        (xml.replace(transfer, &transfer.repeat(2)), "occurs twice"),
        (xml.replace(transfer, ""), "job \"full\" in run \"morning\" is missing"),
        (xml.clone() + "<Document/>", "the end of the file"),
        (xml.replacen(IBANS[1], IBANS[0], 1), "beneficiary's first payment"),
        (xml.replace(IBANS[1], IBANS[0]), "other accounts than those"),
    ] {
        let arguments = "verify own.bin --payments altered --payments paid.csv";
        assert_rejected(text.as_bytes(), arguments, expected).await;
    }
    let other_debtor = xml.replacen(IBANS[0], IBANS[1], 1);
    let arguments = "verify own.bin --payments altered --bank-details bank.csv";
    assert_rejected(other_debtor.as_bytes(), arguments, "other accounts than those").await;
    for name in ["accounts.csv", "accounts.xml", "paid.csv"] {
        let text = fs::read_to_string(network.get_file_path(name)).unwrap();
        let arguments = "verify own.bin --payments altered --bank-details bank.csv";
        let expected = "differs from the bank details";
        assert_rejected(text.replace(IBANS[1], IBANS[0]).as_bytes(), arguments, expected).await;
    }
}
