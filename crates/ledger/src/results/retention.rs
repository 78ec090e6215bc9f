//! The expiry of encodings (R5).

use crate::ledger::{Ledger, Result, get_key_range};
use crate::schema::{RetentionCursor, RetentionTimers};
use gerdt_types::data::FIRST_DATA_NUMBER;
use gerdt_types::storage::{EncodingNumber, ResultEncoding};
use gerdt_types::tables::{Encodings, Jobs, Table};
use gerdt_types::{Row, StateRead};

/// Encodings that one block reviews in order of creation, and likewise by their timers.
const EXPIRY_BUDGET: usize = 1024;

impl Ledger<'_> {
    /// Deletes the encodings that are past their retention. They are numbered in order of creation,
    /// so they need no timers until one retention after that.
    pub fn expire_encodings(&mut self) -> Result<()> {
        let range = get_key_range::<RetentionTimers>(&(), &self.height);
        for row in self.state.scan_bytes(&range, EXPIRY_BUDGET)? {
            let ((height, number), ()) = RetentionTimers::decode_row(&row)?;
            self.delete_row::<RetentionTimers>(&(height, number));
            if let Some(encoding) = self.get_row::<Encodings>(&number)? {
                self.review_retention(number, &encoding)?;
            }
        }
        for row in self.list_unreviewed_rows()? {
            let (number, encoding) = Encodings::decode_row(&row)?;
            if !self.has_outlived_retention(&encoding) {
                break;
            } else {
                self.put_row::<RetentionCursor>(&(), &(number + 1));
                self.review_retention(number, &encoding)?;
            }
        }
        Ok(())
    }

    fn has_outlived_retention(&self, encoding: &ResultEncoding) -> bool {
        encoding.created_height + self.rules.result_retention_blocks < self.height
    }

    /// Returns the next rows of [`Encodings`], unless the first is still too young for a review.
    fn list_unreviewed_rows(&self) -> Result<Vec<Row>> {
        let first_number = self.get_row::<RetentionCursor>(&())?.unwrap_or(0);
        let range = get_key_range::<Encodings>(&first_number, &FIRST_DATA_NUMBER);
        match self.state.scan_bytes(&range, 1)?.pop() {
            Some(row) if self.has_outlived_retention(&Encodings::decode_row(&row)?.1) => {
                self.state.scan_bytes(&range, EXPIRY_BUDGET)
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Deletes `encoding`, unless its job may still become final or has been for less than the retention.
    fn review_retention(
        &mut self,
        number: EncodingNumber,
        encoding: &ResultEncoding,
    ) -> Result<()> {
        // A pack or an index has a timer only until it is dispersed.
        let Some(id) = encoding.get_job() else { return self.delete_encoding(number, encoding) };
        let job = self.get_existing_row::<Jobs>(&id)?;
        let end_height = match job.has_ended() {
            true => self.rules.compute_result_end_height(&job),
            false => self.height + self.rules.result_retention_blocks,
        };
        if end_height < self.height {
            return self.delete_encoding(number, encoding);
        }
        self.put_row::<RetentionTimers>(&(end_height, number), &());
        Ok(())
    }
}
