//! The executor and watcher daemon.
