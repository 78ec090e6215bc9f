//! Compiles the library that offsets the wall clock of a devnet node.

use std::{env, path::Path};

const SOURCE_PATH: &str = "src/clock_offset.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let output_path = Path::new(&env::var("OUT_DIR").unwrap()).join("clock_offset.so");
    let mut command = cc::Build::new().get_compiler().to_command();
    let status = command.args(["-shared", SOURCE_PATH, "-ldl", "-o"]).arg(output_path).status();
    assert!(status.unwrap().success(), "cannot compile {SOURCE_PATH}");
}
