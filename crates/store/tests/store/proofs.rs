//! Soundness: a proof that verifies states the truth, however it was produced.

use gerdt_store::Snapshot;
use gerdt_types::{Hash, KeyRange, StateRead, decode, encode, proof::*};
use proptest::prelude::*;

use crate::fixtures::*;

fn create_model(keys: &[&[u8]]) -> Model {
    keys.iter().zip(0..).map(|(key, index)| (key.to_vec(), vec![index; 3])).collect()
}

fn create_even_key_model() -> Model {
    (0..40).map(|index| (vec![index * 2], vec![index; 5])).collect()
}

fn prove_all(snapshot: &Snapshot, range: &KeyRange) -> RangeProof {
    snapshot.prove_range(range, usize::MAX, usize::MAX).unwrap()
}

/// Returns whether `proof` verifies, and panics if it does with a result that `model` contradicts.
fn assert_sound(proof: &RangeProof, root: &Hash, range: &KeyRange, model: &Model) -> bool {
    let Ok(VerifiedRange { rows, resume_key }) = proof.verify(root, range) else { return false };
    if let Some(resume_key) = &resume_key {
        assert!(
            !rows.is_empty() && *resume_key > range.start && range.contains(resume_key),
            "{proof:?}"
        );
    }
    let proven_range =
        KeyRange { start: range.start.clone(), end: resume_key.or(range.end.clone()) };
    assert_eq!(rows, model.scan_bytes(&proven_range, usize::MAX).unwrap(), "{range:?} {proof:?}");
    true
}

/// Returns every node list with the root of `full_proof`. Short of a hash collision, a forger has no others.
fn enumerate_prunings(full_proof: &RangeProof) -> Vec<Vec<ProofNode>> {
    let mut stack: Vec<(Hash, Vec<Vec<ProofNode>>)> = Vec::new();
    for node in &full_proof.nodes {
        let (hash, mut prunings) = if let ProofNode::Row { key, value } = node {
            let value_hash = compute_value_hash(value);
            let neighbor = ProofNode::Neighbor { key: key.clone(), value_hash };
            (compute_leaf_hash(key, &value_hash), vec![vec![node.clone()], vec![neighbor]])
        } else {
            let ((right_hash, rights), (left_hash, lefts)) = stack.pop().zip(stack.pop()).unwrap();
            let pairs = lefts.iter().flat_map(|left| {
                rights.iter().map(move |right| [left, right, &[ProofNode::Branch][..]].concat())
            });
            (compute_branch_hash(&left_hash, &right_hash), pairs.collect())
        };
        prunings.push(vec![ProofNode::Pruned(hash)]);
        stack.push((hash, prunings));
    }
    stack.pop().map_or(vec![vec![]], |(_, prunings)| prunings)
}

#[test]
fn every_pruning_of_small_trees_is_sound_for_every_range() {
    let keys: [&[u8]; 6] = [&[2], &[2, 0], &[4], &[], &[9], &[200]];
    let bounds = keys
        .iter()
        .flat_map(|key| [key.to_vec(), [key, &[0][..]].concat(), [key, &[1][..]].concat()]);
    let bounds: Vec<Vec<u8>> = bounds.collect();
    for row_count in 0..=keys.len() {
        let model = create_model(&keys[..row_count]);
        let snapshot = create_snapshot(&model);
        let prunings = enumerate_prunings(&prove_all(&snapshot, &FULL_RANGE));
        let proofs: Vec<_> = prunings.into_iter().map(|nodes| RangeProof { nodes }).collect();
        for start in &bounds {
            for end in bounds.iter().cloned().map(Some).chain([None]) {
                let range = KeyRange { start: start.clone(), end };
                let valid_proofs = proofs
                    .iter()
                    .filter(|proof| assert_sound(proof, &snapshot.get_root(), &range, &model));
                assert_ne!(valid_proofs.count(), 0, "{range:?} has no valid proof");
            }
        }
    }
}

#[test]
fn altering_any_field_or_node_invalidates_the_proof() {
    let snapshot = create_snapshot(&create_even_key_model());
    let range = KeyRange { start: vec![21], end: Some(vec![29]) };
    let proof = prove_all(&snapshot, &range);
    let extend = |bytes: &[u8]| [bytes, &[0]].concat();
    for (index, node) in proof.nodes.iter().enumerate() {
        let altered_nodes = match node.clone() {
            ProofNode::Branch => vec![],
            ProofNode::Pruned(_) => [Hash([0; 32]), Hash([255; 32]), snapshot.get_root()]
                .map(ProofNode::Pruned)
                .to_vec(),
            ProofNode::Neighbor { key, value_hash } => vec![
                ProofNode::Neighbor { key: extend(&key), value_hash },
                ProofNode::Neighbor { key, value_hash: Hash([0; 32]) },
            ],
            ProofNode::Row { key, value } => vec![
                ProofNode::Row { key: extend(&key), value: value.clone() },
                ProofNode::Row { key, value: extend(&value) },
            ],
        };
        let replacements =
            altered_nodes.into_iter().map(|node| vec![node]).chain([vec![], vec![node.clone(); 2]]);
        for replacement in replacements {
            let mut forged = proof.clone();
            forged.nodes.splice(index..=index, replacement);
            assert!(forged.verify(&snapshot.get_root(), &range).is_err(), "{forged:?}");
        }
    }
}

#[test]
fn fuzzed_proofs_are_refused_or_sound() {
    let model = create_even_key_model();
    let snapshot = create_snapshot(&model);
    let ranges = [(0, Some(5)), (21, Some(22)), (21, Some(29)), (70, None)]
        .map(|(start, end)| KeyRange { start: vec![start], end: end.map(|end| vec![end]) });
    let samples = ranges.each_ref().map(|range| encode(&(range, prove_all(&snapshot, range))));
    gerdt_fuzz::fuzz_decoder(20_000, &samples, |bytes| {
        decode::<(KeyRange, RangeProof)>(bytes)
            .is_ok_and(|(range, proof)| assert_sound(&proof, &snapshot.get_root(), &range, &model))
    });
}

#[test]
fn valid_proof_is_refused_for_another_key_or_root() {
    let snapshot = create_snapshot(&create_even_key_model());
    let root = snapshot.get_root();
    let range = KeyRange::from_key(vec![20]);
    let proof = prove_all(&snapshot, &range);
    assert_eq!(proof.verify(&root, &KeyRange::from_key(vec![22])), Err(ProofError::UnexpectedLeaf));
    assert_eq!(proof.verify(&root, &FULL_RANGE), Err(ProofError::StartNotCovered));
    let expected = compute_empty_root();
    assert_eq!(
        proof.verify(&expected, &range),
        Err(ProofError::RootMismatch { expected, actual: root })
    );
}

#[test]
fn false_absence_is_refused() {
    let snapshot = create_snapshot(&create_even_key_model());
    let (root, range) = (snapshot.get_root(), KeyRange::from_key(vec![20]));
    for absent_key in [19, 21] {
        let proof = prove_all(&snapshot, &KeyRange::from_key(vec![absent_key]));
        assert_eq!(proof.verify(&root, &range), Err(ProofError::UnexpectedLeaf));
    }
    assert!(matches!(
        RangeProof { nodes: vec![] }.verify(&root, &range),
        Err(ProofError::RootMismatch { .. })
    ));
    let root_only = RangeProof { nodes: vec![ProofNode::Pruned(root)] };
    assert_eq!(root_only.verify(&root, &range), Err(ProofError::StartNotCovered));
}

#[test]
fn proof_without_progress_is_refused() {
    let snapshot = create_snapshot(&create_model(&[&[1], &[3]]));
    let range = KeyRange { start: vec![2], end: None };
    let mut proof = prove_all(&snapshot, &range);
    proof.nodes[1] = ProofNode::Pruned(compute_leaf_hash(&[3], &compute_value_hash(&[1; 3])));
    assert_eq!(proof.verify(&snapshot.get_root(), &range), Err(ProofError::NoProgress));
}

#[test]
fn deeply_nested_proof_does_not_overflow_the_stack() {
    const DEPTH: usize = 200_000;
    let nodes = [vec![ProofNode::Pruned(Hash([1; 32])); DEPTH + 1], vec![ProofNode::Branch; DEPTH]]
        .concat();
    let proof: RangeProof = borsh::from_slice(&borsh::to_vec(&nodes).unwrap()).unwrap();
    assert!(matches!(
        proof.verify(&compute_empty_root(), &FULL_RANGE),
        Err(ProofError::RootMismatch { .. })
    ));
}

#[test]
fn json_round_trips_with_hexadecimal_bytes() {
    let proof = prove_all(&create_snapshot(&create_model(&[&[0xab]])), &FULL_RANGE);
    let json = serde_json::to_string(&proof).unwrap();
    assert_eq!(json, r#"{"nodes":[{"row":{"key":"ab","value":"000000"}}]}"#);
    assert_eq!(serde_json::from_str::<RangeProof>(&json).unwrap(), proof);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn mutated_encoding_is_refused_or_sound(
        start in 0..90u8,
        end in 0..90u8,
        mutations in prop::collection::vec((any::<prop::sample::Index>(), 0..3usize, prop::collection::vec(0..5u8, 0..3)), 1..4),
    ) {
        let model = create_even_key_model();
        let snapshot = create_snapshot(&model);
        let range = KeyRange { start: vec![start], end: Some(vec![end]) };
        let mut bytes = borsh::to_vec(&prove_all(&snapshot, &range)).unwrap();
        for (index, removed_length, inserted) in mutations {
            let offset = index.index(bytes.len() - removed_length);
            bytes.splice(offset..offset + removed_length, inserted);
        }
        if let Ok(proof) = borsh::from_slice(&bytes) {
            assert_sound(&proof, &snapshot.get_root(), &range, &model);
        }
    }
}
