//! A dataset's commitment, manifest and proofs.

use gerdt_vm::dataset::{
    CHUNK_BYTES, Chunk, ChunkSource, ChunkTree, DATASET_BYTES, DATASET_LEVEL, Dataset,
    DatasetProof, FileProperties, Manifest, ManifestError, compute_chunk_root,
};
use gerdt_vm::merkle::{get_zero_hash, hash_node};
use gerdt_vm::{Hash, SharedData};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_files() -> Vec<(&'static str, Vec<u8>)> {
    let mut grid = vec![0; 2 * CHUNK_BYTES as usize + 300];
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut grid);
    vec![
        ("empty", vec![]),
        ("out/", vec![]),
        ("rain.txt", b"12\n".into()),
        ("tiles/grid", grid),
        ("tiles/zeros", vec![0; 5000]),
    ]
}

#[test]
fn each_file_is_found_by_its_path_and_read_whole() {
    let dataset = Dataset::from_files(create_files()).unwrap();
    let manifest = dataset.read_manifest().unwrap();
    for (path, expected) in create_files() {
        let entry = manifest.find_entry(path).unwrap();
        assert_eq!(entry.properties.is_text, path == "rain.txt");
        let size_bytes = entry.properties.size_bytes as usize;
        assert!(dataset.read_bytes(entry.offset, size_bytes).unwrap() == expected, "{path}");
    }
    assert_eq!(manifest.find_entry("tiles"), None);
}

#[test]
fn root_is_pinned_and_agrees_with_the_hashing_of_memory() {
    let dataset = Dataset::from_files(create_files()).unwrap();
    let bytes = dataset.read_bytes(0, 8 * CHUNK_BYTES as usize).unwrap();
    let region_root = SharedData::new(bytes).unwrap().get_commitment().root;
    let hash_parent = |node, level| hash_node(&node, &get_zero_hash(level));
    assert_eq!((20..DATASET_LEVEL).fold(region_root, hash_parent), dataset.get_root());
    assert_eq!(
        dataset.get_root().to_string(),
        "8ebd0f638c0d7863dcbbe758cb1b52972bdfc9a500f98e189c7b4b35f3e90beb"
    );
}

#[test]
fn a_proof_holds_at_every_edge_and_fails_if_any_field_is_altered() {
    let dataset = Dataset::from_files(create_files()).unwrap();
    let alterations: [fn(&mut DatasetProof); 4] = [
        |proof| proof.index += DATASET_BYTES / 256,
        |proof| proof.bytes[255] ^= 1,
        |proof| proof.siblings[0].0[0] ^= 1,
        |proof| proof.siblings[29].0[0] ^= 1,
    ];
    let offsets =
        (0..8).flat_map(|index| [0, 299, CHUNK_BYTES - 1].map(|at| index * CHUNK_BYTES + at));
    for offset in offsets.chain([DATASET_BYTES - 1]) {
        let proof = dataset.prove_leaf(offset).unwrap();
        assert!(proof.is_valid(&dataset.get_root()), "{offset}");
        assert_eq!(proof.bytes[..], dataset.read_bytes(offset / 256 * 256, 256).unwrap());
        for alter_proof in alterations {
            let mut altered = proof.clone();
            alter_proof(&mut altered);
            assert!(!altered.is_valid(&dataset.get_root()), "{offset}");
        }
    }
    let moved = DatasetProof { index: 1, ..dataset.prove_leaf(0).unwrap() };
    assert!(!moved.is_valid(&dataset.get_root()));
}

#[test]
fn wrong_or_missing_bytes_are_an_error_and_zeros_need_no_source() {
    struct FaultySource;
    impl ChunkSource for FaultySource {
        fn read_chunk(&self, index: u32, _root: &Hash) -> Result<Chunk, String> {
            Chunk::new(vec![2]).filter(|_| index == 0).ok_or("offline".into())
        }
    }
    let roots = [&[1][..], &[1, 1], &[0; 9]].map(compute_chunk_root);
    let dataset = Dataset::new(ChunkTree::new(roots.into()).unwrap(), Box::new(FaultySource));
    assert!(dataset.load_chunk(0).unwrap_err().reason.starts_with("its root is not"));
    assert_eq!(dataset.prove_leaf(CHUNK_BYTES).unwrap_err().reason, "offline");
    assert_eq!(dataset.read_bytes(2 * CHUNK_BYTES + 5, 3).unwrap(), [0; 3]);
}

#[test]
fn paths_that_no_directory_tree_has_are_refused() {
    for path in ["", "/a", "a//b", "./a", "a/..", "a\0", "/", &"x".repeat(1025)] {
        let error = Dataset::from_files([(path, "")]).unwrap_err();
        assert!(matches!(error, ManifestError::InvalidPath(_)), "{path:?}: {error}");
    }
    for files in [&[("a", ""), ("a/b", "")][..], &[("a", ""), ("a/", "")], &[("a/", "x")]] {
        let error = Dataset::from_files(files.iter().copied()).unwrap_err();
        assert_eq!(error, ManifestError::Conflict("a".into()));
    }
    let huge = FileProperties { size_bytes: u64::MAX, is_text: false };
    assert_eq!(Manifest::new([("a".into(), huge)].into()), Err(ManifestError::TooManyChunks));
}

#[test]
fn fuzzed_manifests_have_one_encoding() {
    let sample = Dataset::from_files(create_files()).unwrap().read_manifest().unwrap().encode();
    gerdt_fuzz::fuzz_decoder(3000, &[sample], |bytes| {
        Manifest::decode(bytes).inspect(|manifest| assert_eq!(manifest.encode(), bytes)).is_ok()
    });
}
