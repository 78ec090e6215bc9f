//! `gerdt vm run` and `gerdt bench vm`.

use serde_json::Value;
use std::process::Command;

const FLOOD_ELF: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../guests/elf/flood.elf");

fn run_json_command(arguments: &[&str]) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_gerdt")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn vm_run_reports_the_final_state_on_every_engine() {
    let run_model =
        |options: &[&str]| run_json_command(&[&["vm", "run", FLOOD_ELF], options].concat());
    let report = run_model(&["--input", "3.2 250000 100"]);
    assert_eq!((&report["status"], &report["failure"]), (&"halted".into(), &Value::Null));
    assert_eq!(report["registers"].as_array().unwrap().len(), 32);
    assert_eq!(run_model(&["--input", "3.2 250000 100", "--engine", "interpreter"]), report);
    assert_eq!(run_model(&["--input", "high"])["failure"], "exit code 1");
    assert_eq!(run_model(&["--step-limit", "7"])["status"], "step_limit");
}

#[test]
fn bench_vm_agrees_with_native_builds_and_witnesses() {
    let command = "bench vm --json --steps 1 --repeats 1 --sybils 3 --dispute-steps 5000000";
    let report = run_json_command(&Vec::from_iter(command.split(' ')));
    assert_eq!(report["programs"].as_array().unwrap().len(), 20);
    assert_eq!([&report["wrong_payouts"], &report["honest_bonds_slashed"]], [0, 0]);
}
