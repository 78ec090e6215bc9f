//! An overlay reads like the state with its changes committed.

use super::support::*;
use crate::overlay::Overlay;
use proptest::collection::{btree_map, vec};
use proptest::{option, prelude::*};

fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(0..3u8, 0..4)
}

#[test]
fn toggles_that_restore_a_row_are_no_change() {
    let base = State::from([(vec![1], vec![]), (vec![2], vec![])]);
    let mut overlay = Overlay::new(&base);
    for (key, toggle_count) in [(1, 2), (2, 3), (3, 2), (4, 3)] {
        for _ in 0..toggle_count {
            overlay.toggle_key(&[key], overlay.get_bytes(&[key]) == Ok(None));
        }
    }
    let rows = overlay.scan_bytes(&KeyRange { start: Vec::new(), end: None }, usize::MAX);
    assert_eq!(rows, Ok(vec![(vec![1], vec![]), (vec![4], vec![])]));
    assert_eq!(overlay.into_changes(), Changes::from([(vec![2], None), (vec![4], Some(vec![]))]));
}

proptest! {
    #[test]
    fn overlay_equals_the_committed_state(
        base in btree_map(generate_bytes(), generate_bytes(), 0..30),
        layers in vec(btree_map(generate_bytes(), option::of(generate_bytes()), 0..30), 2),
        start in generate_bytes(),
        end in option::of(generate_bytes()),
        max_rows in prop_oneof![0..8usize, Just(usize::MAX)],
    ) {
        let mut overlay = Overlay::new(&base);
        for (key, value) in layers.iter().flatten() {
            overlay.write_bytes(key, value.as_deref());
            // The later writes meet keys that a scan has ordered.
            overlay.scan_bytes(&KeyRange::from_key(key.clone()), value.as_ref().map_or(0, Vec::len) % 2)?;
        }
        let mut expected = base.clone();
        layers.iter().for_each(|changes| commit_changes(&mut expected, Changes::from_iter(changes.clone())));
        prop_assert_eq!(overlay.get_bytes(&start), expected.get_bytes(&start));
        let range = KeyRange { start, end };
        prop_assert_eq!(overlay.scan_bytes(&range, max_rows), expected.scan_bytes(&range, max_rows));
        prop_assert_eq!(overlay.into_changes(), Changes::from_iter(layers.into_iter().flatten()));
    }
}
