//! A forged file is refused with memory near its size. This binary has one test, which measures its process.

use gerdt_evidence::{verify_evidence, verify_policy_evidence, verify_receipt};
use gerdt_types::{Genesis, certificate::*, encode};
use std::{fs, io::Read};

const FILE_BYTES: usize = 24 << 20;
const REPLY_NODE_COUNT: usize = 1 << 16;

fn load_genesis() -> Genesis {
    let archive = include_bytes!("fixtures/bundles-0.5.0.tar.zst");
    let mut archive = tar::Archive::new(zstd::Decoder::new(&archive[..]).unwrap());
    let mut entries = archive.entries().unwrap().map(Result::unwrap);
    let mut entry = entries.find(|entry| entry.path().unwrap().ends_with("genesis.json")).unwrap();
    let mut text = String::new();
    entry.read_to_string(&mut text).unwrap();
    serde_json::from_str(&text).unwrap()
}

fn read_peak_bytes() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Returns the encoding of a list of [`FILE_BYTES`], whose items are all `item`.
fn encode_list(item: &[u8]) -> Vec<u8> {
    let count = FILE_BYTES / item.len();
    [encode(&(count as u32)), item.repeat(count)].concat()
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_forged_file_takes_a_few_times_its_size() {
    let genesis = load_genesis();
    let chain_id = genesis.compute_chain_id();
    // It ends with an account id and an empty subject.
    let create_prefix =
        |version: u32| encode(&(b"gerdt evidence\n", version, chain_id, [0u8; 32], 0u32));
    let finality = encode(&0u32).into_iter().chain([0; 256]).collect::<Vec<u8>>();
    let finality: FinalityProof = borsh::BorshDeserialize::deserialize(&mut &finality[..]).unwrap();
    // A zero byte is a branch of a proof.
    let reply = encode(&(&finality, vec![vec![0u8; REPLY_NODE_COUNT]]));
    let empty_list = encode(&0u32);
    let mut max_bytes = read_peak_bytes() + 5 * FILE_BYTES;
    for (position, item) in [(1, reply), (2, empty_list.clone()), (3, empty_list.clone())] {
        for version in [4, 1001] {
            let mut lists = vec![empty_list.clone(); 4];
            lists[position] = encode_list(&item);
            let bytes = [create_prefix(version), lists.concat(), vec![0; usize::from(version > 4)]]
                .concat();
            drop(lists);
            let error = match version {
                4 => verify_evidence(&bytes, &genesis).err(),
                _ => verify_policy_evidence(&bytes, &genesis).err(),
            };
            assert!(error.is_some());
            assert!(read_peak_bytes() < max_bytes, "list {position} of format {version}");
        }
    }
    let bytes = [create_prefix(2001), encode(&(0u32, 0u32, &finality)), encode_list(&[0])].concat();
    max_bytes += FILE_BYTES;
    verify_receipt(&bytes, &genesis).unwrap_err();
    assert!(read_peak_bytes() < max_bytes);
}
