//! Jobs files as users save them.

mod arguments;
mod dialects;
mod jobs;
mod policies;
mod rules;
mod typed_files;
