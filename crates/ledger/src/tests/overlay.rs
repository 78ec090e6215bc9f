//! An overlay reads like the state with its changes committed.

use super::support::*;
use crate::Overlay;
use proptest::collection::{btree_map, vec};
use proptest::{option, prelude::*};

fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(0..3u8, 0..4)
}

proptest! {
    #[test]
    fn nested_overlays_equal_the_committed_state(
        base in btree_map(generate_bytes(), generate_bytes(), 0..30),
        layers in vec(btree_map(generate_bytes(), option::of(generate_bytes()), 0..30), 2),
        start in generate_bytes(),
        end in option::of(generate_bytes()),
        max_rows in prop_oneof![0..8usize, Just(usize::MAX)],
    ) {
        let overlay = Overlay::new(Overlay::new(&base, &layers[0]), &layers[1]);
        let mut expected = base.clone();
        layers.iter().for_each(|changes| commit_changes(&mut expected, changes.clone()));
        prop_assert_eq!(overlay.get_bytes(&start), expected.get_bytes(&start));
        let range = KeyRange { start, end };
        prop_assert_eq!(overlay.scan_bytes(&range, max_rows), expected.scan_bytes(&range, max_rows));
    }
}
