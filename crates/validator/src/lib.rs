//! The validator node.
