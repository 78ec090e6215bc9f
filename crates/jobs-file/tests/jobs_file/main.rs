//! Jobs files as users save them.

mod dialects;
mod jobs;
mod rules;
mod typed_files;
