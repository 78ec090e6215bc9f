//! Registration of data files, and the tally of the validators that hold them in full (R7, C1).
//!
//! The ledger cannot check a manifest against its commitment. A pending upload is therefore keyed
//! by its manifest, so that a false manifest does not block the right one.

use crate::ledger::{Ledger, Plan, PlanResult, Result, get_key_range, require_condition};
use crate::schema::DataUploadTimers;
use gerdt_types::limits::MAX_DATA_BYTES;
use gerdt_types::storage::{
    DATA_CHUNK_BYTES, DATA_UPLOAD_BLOCKS, DataManifest, DataUpload, hash_data_commitment,
};
use gerdt_types::tables::{DataFiles, DataUploads, Table};
use gerdt_types::{
    AccountId, Hash, Height, PublicKey, Refusal, StateRead, TableRead, hash_value, validate_range,
};

/// Abandoned uploads that are deleted in one block.
const EXPIRY_BUDGET: usize = 256;

impl Ledger<'_> {
    pub fn plan_data_registration<'t>(
        &self,
        account: AccountId,
        manifest: &'t DataManifest,
    ) -> PlanResult<'t> {
        let length_bytes = manifest.commitment.length_bytes;
        validate_range("the data file's byte length", length_bytes, 0..=MAX_DATA_BYTES)?;
        let chunk_count = length_bytes.div_ceil(DATA_CHUNK_BYTES as u64);
        let hash_count = manifest.chunk_hashes.len() as u64;
        validate_range("the number of chunk hashes", hash_count, chunk_count..=chunk_count)?;
        let id = manifest.compute_id();
        let is_known = self.has_row::<DataUploads>(&id)?
            || self.has_row::<DataFiles>(&hash_data_commitment(&manifest.commitment))?;
        require_condition(!is_known, Refusal::Duplicate)?;

        let fee = self.rules.compute_data_fee(length_bytes);
        let plan = Plan::new(move |ledger| {
            let deadline_height = ledger.height + DATA_UPLOAD_BLOCKS;
            let upload = DataUpload {
                manifest: manifest.clone(),
                deadline_height,
                acknowledgers: Vec::new(),
            };
            ledger.put_row::<DataUploads>(&id, &upload);
            ledger.put_row::<DataUploadTimers>(&(deadline_height, id), &());
            ledger.charge_fee(&account, fee)
        });
        Ok(Plan { debit: fee, conflict_key: Some(id), ..plan })
    }

    pub fn plan_data_acknowledgement(
        &self,
        signer: PublicKey,
        generation: u64,
        id: Hash,
        deadline_height: Height,
    ) -> PlanResult<'static> {
        self.validators.find_index(&signer).ok_or(Refusal::NotValidator(signer))?;
        self.validate_generation(signer, generation)?;
        let mut upload = (self.get_row::<DataUploads>(&id)?)
            .filter(|upload| upload.deadline_height == deadline_height)
            .ok_or(Refusal::UnknownData(id))?;
        require_condition(!upload.acknowledgers.contains(&signer), Refusal::Duplicate)?;
        let plan = Plan::new(move |ledger| {
            upload.acknowledgers.retain(|key| ledger.validators.find_index(key).is_some());
            upload.acknowledgers.push(signer);
            ledger.put_row::<DataUploads>(&id, &upload);
            ledger.tally_data_upload(id, &upload)
        });
        Ok(Plan { conflict_key: Some(hash_value("data slot", &(signer, id))), ..plan })
    }

    /// Stores the file of `upload` if a quorum has acknowledged it (R7, R11).
    fn tally_data_upload(&mut self, id: Hash, upload: &DataUpload) -> Result<()> {
        if upload.acknowledgers.len() < self.validators.get_quorum_count() {
            return Ok(());
        }
        let indexes = upload.acknowledgers.iter().map(|&key| self.find_holder_index(key));
        let indexes = indexes.filter_map(Result::transpose).collect::<Result<_>>()?;
        if !self
            .admit_stored_bytes(indexes, |indexes, faulty_count| indexes.len() > faulty_count)?
        {
            return Ok(());
        }
        let key = hash_data_commitment(&upload.manifest.commitment);
        self.put_row::<DataFiles>(&key, &upload.manifest);
        self.delete_data_upload(upload.deadline_height, id);
        Ok(())
    }

    /// Stores the files that a handover has kept pending (R11).
    pub fn review_data_tallies(&mut self) -> Result<()> {
        let uploads = self.state.scan_rows::<DataUploads>(&(), usize::MAX)?;
        uploads.iter().try_for_each(|(id, upload)| self.tally_data_upload(*id, upload))
    }

    pub fn expire_data_uploads(&mut self) -> Result<()> {
        let range = get_key_range::<DataUploadTimers>(&(), &self.height);
        for row in self.state.scan_bytes(&range, EXPIRY_BUDGET)? {
            let ((deadline_height, id), ()) = DataUploadTimers::decode_row(&row)?;
            self.delete_data_upload(deadline_height, id);
        }
        Ok(())
    }

    fn delete_data_upload(&mut self, deadline_height: Height, id: Hash) {
        self.delete_row::<DataUploads>(&id);
        self.delete_row::<DataUploadTimers>(&(deadline_height, id));
    }
}
