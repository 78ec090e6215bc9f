//! An overlay reads like the state with its changes committed.

use super::support::*;
use crate::overlay::Overlay;
use proptest::collection::{btree_map, vec};
use proptest::{option, prelude::*};

fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
    vec(0..3u8, 0..4)
}

#[test]
fn a_row_that_one_block_inserts_and_deletes_is_no_change() {
    let base = State::from([(vec![1], vec![7])]);
    let mut overlay = Overlay::new(&base);
    overlay.write_bytes(&[1], None);
    for key in [[1], [2], [3]] {
        overlay.insert_bytes(&key, &[8]);
        overlay.write_bytes(&key, None);
    }
    overlay.insert_bytes(&[3], &[9]);
    assert_eq!(overlay.get_bytes(&[2]), Ok(None));
    assert_eq!(overlay.into_changes(), Changes::from([(vec![1], None), (vec![3], Some(vec![9]))]));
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
