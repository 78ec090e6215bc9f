//! The main function of a replay process.
//!
//! It reads frames from stdin and writes one frame to stdout per exchange. A frame is a
//! little-endian `u32` length and that many bytes. The first exchange is a [`Setup`], and each later
//! one a command with its start state. Any error ends the process.

use super::sandbox::confine_process;
use crate::replay::runner::Replayer;
use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_engine::{Engine, run_self_test};
use gerdt_types::{decode, encode};
use gerdt_vm::SharedData;
use std::io::{self, Read, Write};
use std::sync::Arc;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Setup {
    SelfTest,
    /// Two frames follow: the ELF file and the data file.
    Program {
        niceness: i32,
        machine_version: u32,
        has_data: bool,
    },
}

/// Confines this process, which must have one thread, and serves the validator that started it.
pub fn serve_replay_requests(engine: Engine) -> Result<()> {
    let Setup::Program { niceness, machine_version, has_data } = decode(&read_frame()?)? else {
        confine_process(0)?;
        run_self_test(engine)?;
        return Ok(write_frame(&[])?);
    };
    confine_process(niceness)?;
    let (elf, data_bytes) = (read_frame()?, read_frame()?);
    let data = has_data.then(|| SharedData::new(data_bytes).map(Arc::new)).transpose()?;
    let mut replayer = Replayer::new(&elf, machine_version, data, engine)?;
    write_frame(&[])?;
    loop {
        let output = replayer.run_command(&decode(&read_frame()?)?, &read_frame()?)?;
        write_frame(&encode(&output))?;
    }
}

fn read_frame() -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    io::stdin().read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    io::stdin().read_exact(&mut bytes)?;
    Ok(bytes)
}

fn write_frame(bytes: &[u8]) -> io::Result<()> {
    io::stdout().write_all(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat())?;
    io::stdout().flush()
}
