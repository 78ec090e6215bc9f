//! Files as users save them, and as banks read them.

mod jobs;
mod payments;
mod sample;
