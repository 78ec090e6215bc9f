//! What the ledger awaits from workers.

use crate::{Client, ClientError, decode_rows};
use gerdt_types::tables::{GameTasks, Table, Tasks};
use gerdt_types::{TaskKey, WorkerId};

impl Client {
    /// Returns the keys of the tasks of each of `workers`, its games included.
    pub async fn fetch_task_keys(
        &self,
        workers: &[WorkerId],
    ) -> Result<Vec<Vec<TaskKey>>, ClientError> {
        let ranges = workers
            .iter()
            .flat_map(|id| [Tasks::get_prefix_range(id), GameTasks::get_prefix_range(id)]);
        let rows = self.read_ranges(ranges.collect()).await?.value;
        let decode_keys = |rows: &[Vec<_>]| {
            let tasks = [decode_rows::<Tasks>(&rows[0])?, decode_rows::<GameTasks>(&rows[1])?];
            Ok(tasks.into_iter().flatten().map(|((.., key), _)| key).collect())
        };
        rows.chunks(2).map(decode_keys).collect()
    }
}
