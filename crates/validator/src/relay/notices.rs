//! When a player of each job last reported that it is computing a move (D7).

use gerdt_types::{Height, JobId};
use lru::LruCache;
use parking_lot::Mutex;
use std::num::NonZeroUsize;

const MAX_JOB_COUNT: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();

pub(crate) struct GameNotices(Mutex<LruCache<JobId, Height>>);

impl Default for GameNotices {
    fn default() -> Self {
        Self(LruCache::sparse(MAX_JOB_COUNT).into())
    }
}

impl GameNotices {
    pub fn get_height(&self, job: JobId) -> Option<Height> {
        self.0.lock().peek(&job).copied()
    }

    pub fn record_notice(&self, job: JobId, height: Height) {
        self.0.lock().put(job, height);
    }
}
