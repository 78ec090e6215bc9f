//! The workers' upload tasks (R3).
//!
//! A worker reads all its tasks at each change and keeps each in memory. So it gets a bounded
//! number of uploads, and the rest of a backlog waits on the ledger.

use crate::ledger::{Ledger, Result};
use crate::schema::{QueuedUploads, UploadCounts};
use gerdt_types::storage::{EncodingNumber, MAX_UPLOAD_TASK_COUNT};
use gerdt_types::{JobId, Task, TaskKey, WorkerId, tables::Tasks};

impl Ledger<'_> {
    pub fn start_upload(
        &mut self,
        worker: WorkerId,
        job: JobId,
        number: EncodingNumber,
    ) -> Result<()> {
        let key = (worker, job, TaskKey::Store);
        if !self.has_row::<Tasks>(&key)? {
            let task_count = self.get_row::<UploadCounts>(&worker)?.unwrap_or(0);
            if task_count == MAX_UPLOAD_TASK_COUNT {
                self.put_row::<QueuedUploads>(&(worker, number), &job);
                return Ok(());
            }
            self.put_row::<UploadCounts>(&worker, &(task_count + 1));
        }
        self.put_row::<Tasks>(&key, &Task::Store { number });
        Ok(())
    }

    /// Most uploaders never get the task, and a write would wake their long polls.
    pub fn end_upload(
        &mut self,
        worker: WorkerId,
        job: JobId,
        number: EncodingNumber,
    ) -> Result<()> {
        let Some(task_count) = self.get_row::<UploadCounts>(&worker)? else { return Ok(()) };
        let has_queue = task_count == MAX_UPLOAD_TASK_COUNT;
        if has_queue && self.has_row::<QueuedUploads>(&(worker, number))? {
            self.delete_row::<QueuedUploads>(&(worker, number));
        }
        let key = (worker, job, TaskKey::Store);
        if self.get_row::<Tasks>(&key)? != Some(Task::Store { number }) {
            return Ok(());
        }
        self.delete_row::<Tasks>(&key);
        self.set_row::<UploadCounts>(&worker, (task_count > 1).then_some(&(task_count - 1)));
        // An upload that replaces another one of its job leaves the capacity free.
        while has_queue
            && self.get_row::<UploadCounts>(&worker)? < Some(MAX_UPLOAD_TASK_COUNT)
            && let Some((key, job)) = self.get_first_row::<QueuedUploads>(&worker)?
        {
            self.delete_row::<QueuedUploads>(&key);
            self.start_upload(worker, job, key.1)?;
        }
        Ok(())
    }
}
