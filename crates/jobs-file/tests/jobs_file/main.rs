//! Jobs files as users save them.

mod arguments;
mod dialects;
mod ids;
mod jobs;
mod policies;
mod recorded_batches;
mod rules;
mod typed_files;
