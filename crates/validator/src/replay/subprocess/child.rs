//! The main function of a replay process.
//!
//! It reads frames from stdin and writes one frame to stdout per exchange. A frame is a
//! little-endian `u32` length and that many bytes. The first exchange is a [`Setup`], and each later
//! one a command with its start state. Before its reply, the process may request chunks of
//! the dataset, each with [`CHUNK_REQUEST_TAG`] and an index. Any error ends the process.

use super::sandbox::confine_process;
use crate::replay::runner::Replayer;
use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use gerdt_engine::{Engine, run_self_test};
use gerdt_types::{Hash, decode, encode};
use gerdt_vm::SharedData;
use gerdt_vm::dataset::{Chunk, ChunkSource, ChunkTree, Dataset};
use std::io::{self, Read, Write};
use std::sync::Arc;

/// Takes the place of a reply's length.
pub(super) const CHUNK_REQUEST_TAG: u32 = u32::MAX;
/// A larger buffer for start states is freed after its replay. A new one costs a fault per page.
const MAX_KEPT_BUFFER_BYTES: usize = 32 << 20;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Setup {
    SelfTest,
    /// Two frames follow: the ELF file and the data file.
    Program {
        niceness: i32,
        machine_version: u32,
        has_data: bool,
        /// Those of the dataset.
        chunk_roots: Option<Vec<Hash>>,
    },
}

/// Confines this process, which must have one thread, and serves the validator that started it.
pub fn serve_replay_requests(engine: Engine) -> Result<()> {
    let Setup::Program { niceness, machine_version, has_data, chunk_roots } =
        decode(&read_frame()?)?
    else {
        confine_process(0)?;
        run_self_test(engine)?;
        return Ok(write_frame(&[])?);
    };
    confine_process(niceness)?;
    let (elf, data_bytes) = (read_frame()?, read_frame()?);
    let data = has_data.then(|| SharedData::new(data_bytes).map(Arc::new)).transpose()?;
    let tree =
        chunk_roots.map(|roots| ChunkTree::new(roots).context("too many chunks")).transpose()?;
    let dataset = tree.map(|tree| Dataset::new(tree, Box::new(ParentProcess)).into());
    let mut replayer = Replayer::new(&elf, machine_version, data, dataset, engine)?;
    write_frame(&[])?;
    let mut state_buffer = Vec::new();
    loop {
        let command = decode(&read_frame()?)?;
        let output = replayer.run_command(&command, read_frame_into(&mut state_buffer)?)?;
        if state_buffer.len() > MAX_KEPT_BUFFER_BYTES {
            state_buffer = Vec::new();
        }
        write_frame(&encode(&output))?;
    }
}

/// The validator downloads each chunk, because this process can open no socket.
struct ParentProcess;

impl ChunkSource for ParentProcess {
    fn read_chunk(&self, index: u32, _root: &Hash) -> Result<Chunk, String> {
        let request = [CHUNK_REQUEST_TAG, index].map(u32::to_le_bytes);
        let sent =
            io::stdout().write_all(request.as_flattened()).and_then(|()| io::stdout().flush());
        let bytes = sent.and_then(|()| read_frame()).map_err(|error| error.to_string())?;
        Chunk::new(bytes).ok_or_else(|| "it is too large".into())
    }
}

fn read_frame() -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    read_frame_into(&mut bytes)?;
    Ok(bytes)
}

/// Returns the frame, which is a prefix of `buffer`. Only a shorter `buffer` is replaced.
fn read_frame_into(buffer: &mut Vec<u8>) -> io::Result<&[u8]> {
    let mut length = [0; 4];
    io::stdin().read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if buffer.len() < length {
        *buffer = vec![0; length];
    }
    io::stdin().read_exact(&mut buffer[..length])?;
    Ok(&buffer[..length])
}

fn write_frame(bytes: &[u8]) -> io::Result<()> {
    io::stdout().write_all(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat())?;
    io::stdout().flush()
}
