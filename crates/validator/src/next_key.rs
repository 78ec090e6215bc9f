//! Loads the next consensus key before a rotation, without a restart.
//!
//! With f validators faulty, the first block of the new validator set needs a vote with the new
//! key. A validator that holds both keys switches at the epoch boundary.

use crate::Node;
use gerdt_client::files::read_consensus_key;
use gerdt_consensus::{Runtime, runtime::run_blocking};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The status component with the next consensus key in hexadecimal, `none`, or a read error.
const NEXT_KEY_COMPONENT: &str = "next_key";
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the file of the key that follows the one in `consensus_key_file`.
pub fn get_next_key_path(consensus_key_file: &Path) -> PathBuf {
    consensus_key_file.with_added_extension("next")
}

/// Passes each key that appears in `consensus_key_file` or its next file to consensus, until the
/// future is dropped.
pub(crate) async fn watch_next_key(context: impl Runtime, node: Node, consensus_key_file: PathBuf) {
    loop {
        let (node, path) = (node.clone(), consensus_key_file.clone());
        let load_keys = move || {
            load_next_key(&node, &get_next_key_path(&path));
            // The operator may have renamed the next key while this process was starting or paused.
            if let Ok(key) = read_consensus_key(&path) {
                node.get_consensus().add_consensus_key(key);
            }
        };
        run_blocking(&context, load_keys).await;
        context.sleep(POLL_INTERVAL).await;
    }
}

/// An unreadable file is not fatal: it may be half copied, and the current key still votes.
fn load_next_key(node: &Node, path: &Path) {
    let (next_key, description) = match path.exists().then(|| read_consensus_key(path)) {
        None => (None, "none".to_owned()),
        Some(Err(error)) => (None, error.to_string()),
        Some(Ok(key)) => {
            node.get_consensus().add_consensus_key(key.clone());
            let public_key = hex::encode(key.get_public_key());
            (Some(public_key.clone()), public_key)
        }
    };
    node.update_component_states(|states| states.next_consensus_key = next_key);
    node.set_component_status(NEXT_KEY_COMPONENT, description);
}
