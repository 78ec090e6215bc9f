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
    let liars = [WorkerBehavior::create_liar(1)];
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
