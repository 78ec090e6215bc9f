//! The gerdt command.

fn main() {}
