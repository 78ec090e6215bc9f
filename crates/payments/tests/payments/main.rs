//! Payment files as banks read them.

mod files;
