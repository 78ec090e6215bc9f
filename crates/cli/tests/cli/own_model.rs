//! The steps of docs/guides/own-model.md.

use crate::disputes::create_network;
use gerdt_client::ReportRow;
use gerdt_testkit::adversary::WorkerBehavior;
use gerdt_types::{Amount, Parameters};
use std::fs;

const GUESTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests");

#[tokio::test]
#[ignore = "needs gcc, g++ and gfortran for riscv64-linux-gnu"]
async fn a_model_in_each_language_settles_beside_a_liar() {
    let liars = [WorkerBehavior { changes_keys: true, ..WorkerBehavior::create_liar(1) }];
    let mut network = create_network(Parameters::for_devnet(), &liars).await;
    network.devnet.start_network().await.unwrap();
    let jobs = "job_id,beneficiary,limit,step_limit,input\nwet,a,250000,1000000,3.2 250000 5000\n\
        dry,b,80000,1000000,1 80000 5000\nunreadable,c,80000,1000000,high 80000 5000\n";
    fs::write(network.get_file_path("jobs.csv"), jobs).unwrap();
    fs::copy(format!("{GUESTS_DIRECTORY}/examples/sites.txt"), network.get_file_path("sites.txt"))
        .unwrap();
    let languages = [("c", "cc"), ("cpp", "c++"), ("f90", "fortran")];
    for (language, compiler) in languages {
        let source = format!("gauge.{language}");
        fs::copy(format!("{GUESTS_DIRECTORY}/examples/{source}"), network.get_file_path(&source))
            .unwrap();
        network.run_command(&format!("{compiler} -O1 {source} -o gauge.elf")).await;
        let local_run = "vm run gauge.elf --input 1,2,3 --data sites.txt";
        let output = network.create_command(local_run).output().await.unwrap();
        // Only Fortran accepts the commas.
        assert_eq!(output.stderr.starts_with(b"loss before the deductible"), language == "f90");
        let submission = format!("batch submit jobs.csv --batch-id {language} --program gauge.elf");
        let error = network.run_failing_command(&submission).await;
        assert!(error.contains("--data"), "{error}");
        network.run_command(&format!("{submission} --data sites.txt")).await;
    }
    let mut eliminated_count = 0;
    for (language, _) in languages {
        network.run_command(&format!("batch wait {language}")).await;
        let rows: Vec<ReportRow> = network.run_json(&format!("batch report {language}")).await;
        let actual =
            Vec::from_iter(rows.iter().map(|row| (row.payout.unwrap(), row.failure.is_some())));
        assert_eq!(actual, [(Amount(8_102_062), false), (Amount(0), false), (Amount(0), true)]);
        eliminated_count += rows.iter().map(|row| row.eliminated_claims).sum::<u32>();
        network.run_command(&format!("result get {language} wet --output result")).await;
        assert_eq!(fs::read(network.get_file_path("result")).unwrap(), b" 29.53\n  4.88\n  0.00\n");
    }
    assert!(eliminated_count > 0);
}

/// The steps of docs/guides/existing-model.md.
#[tokio::test]
#[ignore = "needs gcc-riscv64-linux-gnu"]
async fn an_existing_model_and_its_routine_settle_beside_a_liar() {
    let mut network =
        create_network(Parameters::for_devnet(), &[WorkerBehavior::create_liar(1)]).await;
    network.devnet.start_network().await.unwrap();
    for name in ["ponding.c", "depth_payout.c", "river"] {
        std::os::unix::fs::symlink(
            format!("{GUESTS_DIRECTORY}/examples/{name}"),
            network.get_file_path(name),
        )
        .unwrap();
    }
    // The table makes the model larger than the 4 MiB of earlier releases.
    fs::write(network.get_file_path("table.c"), "const char table[5 << 20] = {1};").unwrap();
    network.run_command("cc ponding.c table.c -Wl,-u,table -o ponding.elf").await;
    assert!(fs::metadata(network.get_file_path("ponding.elf")).unwrap().len() > 5 << 20);
    network.run_command("cc depth_payout.c -o pay.elf").await;
    let rows = (0..8).map(|index| match index % 2 {
        0 => format!(
            "farm-{index},a,10000,1e9,tiles/west.asc 3.4 depths.asc,depths.asc 25 15 1000000\n"
        ),
        _ => format!(
            "mill-{index},b,50000,1e9,tiles/east.asc 3.4 depths.asc,depths.asc 55 25 5000000\n"
        ),
    });
    let jobs =
        format!("job_id,beneficiary,limit,step_limit,arguments,input\n{}", String::from_iter(rows));
    fs::write(network.get_file_path("jobs.csv"), jobs).unwrap();
    let model = "--program ponding.elf --data river --payout-routine pay.elf";
    let submission = format!("batch submit jobs.csv --batch-id river {model} --output-file");
    let error = network.run_failing_command(&format!("{submission} levels.asc")).await;
    assert!(error.contains("has written no file named levels.asc"), "{error}");
    network.run_command(&format!("{submission} ./depths.asc")).await;
    network.run_command("batch wait river").await;
    let rows: Vec<ReportRow> = network.run_json("batch report river").await;
    let payouts = Vec::from_iter(rows.iter().map(|row| row.payout.unwrap().0));
    assert_eq!(payouts, [750_000, 2_000_000].repeat(4));
    assert!(rows.iter().any(|row| row.eliminated_claims > 0));
    network.run_command("result get river farm-0 --output-dir farm").await;
    let depths = fs::read_to_string(network.get_file_path("farm/depths.asc")).unwrap();
    assert!(depths.ends_with("0.000 0.400 1.500 -9999.000\n"), "{depths}");

    network.run_command("evidence export river --output river.evidence").await;
    let verification = "evidence verify river.evidence --genesis genesis.json";
    network.run_command(&format!("{verification} {model}")).await;
    for options in ["", " --payout-routine ponding.elf"] {
        let error = network
            .run_failing_command(&format!("{verification} --program ponding.elf{options}"))
            .await;
        assert!(error.contains("payout routine"), "{error}");
    }
}
