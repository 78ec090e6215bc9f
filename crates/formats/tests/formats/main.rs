//! Files as users save them, and as banks read them.

mod dialects;
mod jobs;
mod payments;
mod sample;
