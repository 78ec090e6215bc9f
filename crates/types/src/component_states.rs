//! The part of a validator's status that programs act on.

use crate::{Height, api::NodeStatus};
use std::collections::BTreeMap;

wire_types! {
    /// The facts that [`NodeStatus::components`] describes in words.
    #[derive(Default)]
    pub struct ComponentStates {
        /// The validator's keys are not in the current validator set.
        pub is_outside_set: bool,
        /// It holds its shard of every stored result, and has capacity for more.
        pub has_all_shards: bool,
        pub has_all_data_files: bool,
        /// The height of the state to which `has_all_shards` refers. Absent before release 0.5.0.
        pub shards_height: Option<Height>,
        /// The same for `has_all_data_files`.
        pub data_files_height: Option<Height>,
        /// It holds every page that the blocks up to this height have sealed. Absent during a repair.
        pub archive_height: Option<Height>,
        /// The consensus key that it has loaded for a rotation, in hexadecimal.
        pub next_consensus_key: Option<String>,
        pub replay_counters: BTreeMap<String, u64>,
    }
}

impl NodeStatus {
    /// Returns `states`. A validator of release 0.3.0 sends none, but its texts no longer change.
    pub fn get_states(&self) -> ComponentStates {
        self.states.clone().unwrap_or_else(|| {
            let get_text = |name| self.components.get(name).map_or("", String::as_str);
            ComponentStates {
                is_outside_set: get_text("consensus").ends_with("not in the validator set"),
                has_all_shards: get_text("results").starts_with("complete"),
                has_all_data_files: get_text("data files").starts_with("complete"),
                next_consensus_key: Some(get_text("next_key").to_owned())
                    .filter(|text| !text.is_empty() && hex::decode(text).is_ok()),
                ..ComponentStates::default()
            }
        })
    }

    /// Returns whether the validator reports its part of everything that was stored up to
    /// `min_height`. One that is cut off from its peers reports on an old state.
    pub fn is_repair_complete(&self, min_height: Height) -> bool {
        let states = self.get_states();
        let is_recent =
            |height: Option<Height>| height.unwrap_or(self.executed_height) >= min_height;
        (states.has_all_shards && is_recent(states.shards_height))
            && (states.has_all_data_files && is_recent(states.data_files_height))
            && (self.states.is_none() || states.archive_height >= Some(min_height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_count_only_in_a_status_without_states() {
        let mut status: NodeStatus =
            borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
        for (results, expected) in [("repairing; 1 missing", false), ("complete; 0 missing", true)]
        {
            let texts = [("results", results), ("data files", "complete"), ("next_key", "none")];
            status.components = texts.map(|(name, text)| (name.into(), text.into())).into();
            assert_eq!(status.is_repair_complete(0), expected);
            assert!(!status.is_repair_complete(1));
            assert_eq!(status.get_states().next_consensus_key, None);
        }
        status.states = Some(ComponentStates::default());
        assert!(!status.is_repair_complete(0));
    }
}
