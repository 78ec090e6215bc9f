//! Steps the wall clock of one node's process, through a preloaded library.

use crate::Node;
use std::{fs, io, os::unix::fs::FileExt, process::Command};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/clock_offset.so"));
const LIBRARY_FILE: &str = "clock_offset.so";
const OFFSET_FILE: &str = "clock_offset";

impl Node {
    /// Makes [`Node::set_clock_offset_s`] take effect from the node's next start.
    pub fn enable_clock_offset(&self) -> io::Result<()> {
        fs::write(self.get_file_path(OFFSET_FILE), 0i64.to_ne_bytes())?;
        fs::write(self.get_file_path(LIBRARY_FILE), LIBRARY)
    }

    /// Sets the node's wall clock `offset_s` ahead of the machine's, at once and across restarts.
    pub fn set_clock_offset_s(&self, offset_s: i64) -> io::Result<()> {
        // The process has mapped the file, so it must not be truncated.
        let file = fs::File::options().write(true).open(self.get_file_path(OFFSET_FILE))?;
        file.write_all_at(&offset_s.to_ne_bytes(), 0)
    }

    /// Gives `command` the node's wall clock.
    pub fn add_clock_environment(&self, command: &mut Command) {
        if self.get_file_path(LIBRARY_FILE).exists() {
            command.env("LD_PRELOAD", self.get_file_path(LIBRARY_FILE));
            command.env("GERDT_CLOCK_OFFSET_FILE", self.get_file_path(OFFSET_FILE));
        }
    }
}
