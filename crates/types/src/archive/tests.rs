use super::*;
use crate::{KeyRange, Row, StateRead};
use gerdt_fuzz::{fuzz_decoder, run_seeds};
use rand::{Rng, RngExt};
use std::collections::BTreeMap;

type State = BTreeMap<Vec<u8>, Vec<u8>>;

const TABLE_ID: u8 = live::PaidKeys::ID;

#[derive(Default)]
struct Archive {
    roots: Vec<PageReference>,
    pages: BTreeMap<Hash, Vec<u8>>,
}

impl Archive {
    fn seal_rows(&mut self, rows: State, height: Height) {
        let mut writer = PageWriter::default();
        rows.into_iter().for_each(|row| writer.add_row(row));
        let (reference, bytes, _) = writer.finish_page(height).unwrap();
        let pages = append_root(&mut self.roots, reference).into_iter().chain([bytes]);
        self.pages.extend(pages.map(|bytes| (hash_page(&bytes), bytes)));
    }

    /// Returns the rows of each of `ranges`, and the number of pages that were read.
    fn read_ranges(&self, live_rows: &State, ranges: &[KeyRange]) -> (Vec<Vec<Row>>, usize) {
        let mut rows = scan_ranges(live_rows, ranges);
        let (mut reader, mut page_count) = (ArchiveReader::new(ranges, &rows), 0);
        if reader.list_root_ranges().contains(&live::ArchiveRoots::get_prefix_range(&TABLE_ID)) {
            reader.add_references(self.roots.clone());
        }
        while let references @ [_, ..] = &reader.take_pending_pages()[..] {
            page_count += references.len();
            for reference in references.iter().rev() {
                reader.add_page(reference, &self.pages[&reference.hash]).unwrap();
            }
        }
        reader.merge_rows(ranges, &mut rows);
        (rows, page_count)
    }
}

fn scan_ranges(state: &State, ranges: &[KeyRange]) -> Vec<Vec<Row>> {
    ranges.iter().map(|range| state.scan_bytes(range, usize::MAX).unwrap()).collect()
}

fn create_key(rng: &mut impl Rng) -> Vec<u8> {
    let length = rng.random_range(0..6);
    [TABLE_ID].into_iter().chain((0..length).map(|_| rng.random_range(0..4))).collect()
}

fn create_rows(rng: &mut impl Rng) -> State {
    let create_row = |rng: &mut _| (create_key(rng), create_key(rng).into_iter().skip(4).collect());
    (0..rng.random_range(1..6)).map(|_| create_row(rng)).collect()
}

fn create_range(rng: &mut impl Rng) -> KeyRange {
    let start = create_key(rng);
    match rng.random_range(0..12) {
        0 => KeyRange { start, end: None },
        1 => KeyRange { start: Vec::new(), end: Some(start) },
        2..5 => KeyRange { start, end: Some(create_key(rng)) },
        5..8 => KeyRange::from_prefix(start),
        _ => KeyRange::from_key(start),
    }
}

#[test]
fn fuzzed_reads_equal_those_of_a_state_without_an_archive() {
    run_seeds(60, |rng| {
        let (mut archive, mut expected) = (Archive::default(), State::new());
        for height in 0..rng.random_range(0..3 * INDEX_FANOUT as u64) {
            let rows = create_rows(rng);
            expected.extend(rows.clone());
            archive.seal_rows(rows, height);
        }
        let live_rows = create_rows(rng);
        expected.extend(live_rows.clone());
        for _ in 0..20 {
            let ranges = Vec::from_iter((0..rng.random_range(0..6)).map(|_| create_range(rng)));
            assert_eq!(archive.read_ranges(&live_rows, &ranges).0, scan_ranges(&expected, &ranges));
        }
    });
}

#[test]
fn roots_and_point_reads_grow_with_the_logarithm_of_the_page_count() {
    let create_key = |index: u64| [&[TABLE_ID][..], &index.to_be_bytes()].concat();
    let (mut archive, page_count) = (Archive::default(), 2 * INDEX_FANOUT.pow(2) as u64 + 33);
    (0..page_count)
        .for_each(|index| archive.seal_rows([(create_key(index), vec![1])].into(), index));
    assert_eq!(Vec::from_iter(archive.roots.iter().map(|root| root.level)), [2, 2, 1, 0]);
    let read_key =
        |index| archive.read_ranges(&State::new(), &[KeyRange::from_key(create_key(index))]);
    assert_eq!(read_key(1500), (vec![vec![(create_key(1500), vec![1])]], 3));
    assert_eq!(read_key(page_count), (vec![Vec::new()], 0));
}

#[test]
fn a_reader_refuses_an_altered_page_and_yields_nothing_without_it() {
    let (mut archive, ranges) = (Archive::default(), [KeyRange::from_prefix(vec![TABLE_ID])]);
    archive.seal_rows([(vec![TABLE_ID, 1], vec![7])].into(), 1);
    let mut reader = ArchiveReader::new(&ranges, &[Vec::new()]);
    reader.add_references(archive.roots.clone());
    let reference = reader.take_pending_pages().remove(0);
    let mut bytes = archive.pages[&reference.hash].clone();
    *bytes.last_mut().unwrap() = 8;
    assert!(reader.add_page(&reference, &bytes).is_err());
    assert!(std::panic::catch_unwind(|| reader.merge_rows(&ranges, &mut [Vec::new()])).is_err());
}

#[test]
fn fuzzed_pages_decode_or_are_refused() {
    let mut writer = PageWriter::default();
    for (key, value) in [(&b"ab"[..], &b"x"[..]), (b"abc", b"x"), (b"ad", b"")] {
        writer.add_row((key.into(), value.into()));
    }
    let (reference, bytes, _) = writer.finish_page(1).unwrap();
    // Stored pages are never rewritten, so this format cannot change.
    assert_eq!(bytes, b"\0\x02ab\x01\x01\0\0\0x\x02\x01c\0\x01\x01d\x01\0\0\0\0");
    assert_eq!((&reference.first_key[..], &reference.last_key[..]), (&b"ab"[..], &b"ad"[..]));
    fuzz_decoder(2000, &[bytes], |bytes| visit_page_rows(bytes, |_, _| {}).is_ok());
}

#[test]
fn a_row_proof_opens_one_row_below_index_pages_and_reveals_no_other() {
    use crate::proof::{ProofNode, RangeProof};
    crate::define_tables! { Numbers = 13: u32 => u32; }
    let (mut archive, mut next_key) = (Archive::default(), 0u32);
    for row_count in 1..=INDEX_FANOUT as u32 + 2 {
        let keys = next_key..next_key + row_count;
        next_key = keys.end;
        archive.seal_rows(keys.map(|key| (Numbers::encode_key(&key), encode(&!key))).collect(), 1);
    }
    let roots_row = (live::ArchiveRoots::encode_key(&Numbers::ID), encode(&archive.roots));
    let roots = RangeProof::from_rows(&[roots_row]);
    let (state_root, index_page) =
        (roots.compute_root().unwrap(), &archive.pages[&archive.roots[0].hash]);
    let children = archive.roots[0].list_children(index_page).unwrap();
    let leaves = children.iter().map(|page| (page, vec![index_page.clone()]));
    let leaves = Vec::from_iter(leaves.chain(archive.roots[1..].iter().map(|page| (page, vec![]))));
    for key in 0..next_key {
        let create_proof = |(page, index_pages): &(&PageReference, Vec<Vec<u8>>)| {
            let path = ArchivePath { roots: roots.clone(), index_pages: index_pages.clone() };
            RowProof::from_page(path, &archive.pages[&page.hash], &Numbers::encode_key(&key))
        };
        let mut proof = leaves.iter().find_map(|leaf| create_proof(leaf).unwrap()).unwrap();
        assert_eq!(proof.verify::<Numbers>(&state_root, &key), Ok(!key));
        assert!(proof.verify::<Numbers>(&state_root, &(key + 1)).is_err());
        assert!(proof.row.nodes.len() <= 13, "{} nodes for key {key}", proof.row.nodes.len());
        let is_revealing =
            |node: &&mut ProofNode| !matches!(node, ProofNode::Branch | ProofNode::Pruned(_));
        let mut revealed = Vec::from_iter(proof.row.nodes.iter_mut().filter(is_revealing));
        let [ProofNode::Row { value, .. }] = &mut revealed[..] else { panic!("key {key}") };
        value[0] ^= 1;
        assert!(proof.verify::<Numbers>(&state_root, &key).is_err());
    }
}
