//! Executors that an enroller authorizes. Its key is on every machine of a fleet, so whoever steals
//! it must reach nothing but the account's funds as bonds and fees. See `journal/enrolment.md`.

use crate::ledger::{Ledger, Plan, PlanError, PlanResult, Result, is_planted, require_condition};
use gerdt_types::tables::{
    Authorizations, BatchNames, Enrolments, SubmitterAuthorizations, VerifierBonds,
};
use gerdt_types::{
    AccountId, KeyRefusal, KeyRole, PublicKey, Refusal, TableRead, WorkerId, hash_value,
};

impl Ledger<'_> {
    pub fn plan_enrolment(
        &self,
        account: AccountId,
        enroller: PublicKey,
        worker: WorkerId,
    ) -> PlanResult<'static> {
        // An enrolment would otherwise restrict a key that an admin has authorized.
        let is_authorized = worker == account || self.is_authorized_worker(account, worker)?;
        require_condition(
            !is_authorized || is_planted!(EnrolmentReplacesAuthorization),
            Refusal::Duplicate,
        )?;
        let is_bond_account = self.state.scan_rows::<BatchNames>(&account, 1)?.is_empty()
            && self.state.scan_rows::<SubmitterAuthorizations>(&account, 1)?.is_empty()
            && !self.has_row::<VerifierBonds>(&(account, worker))?;
        require_condition(is_bond_account, KeyRefusal::NotBondAccount.into())?;
        let plan = Plan::new(move |ledger| {
            ledger.put_row::<Authorizations>(&(account, worker), &());
            ledger.put_row::<Enrolments>(&(account, worker), &enroller);
            Ok(())
        });
        Ok(Plan { conflict_key: Some(hash_value("enrolment slot", &(account, worker))), ..plan })
    }

    /// Returns whether an admin has authorized `worker`, or a key that may still enrol.
    pub fn is_authorized_worker(&self, account: AccountId, worker: WorkerId) -> Result<bool> {
        let Some(enroller) = self.get_row::<Enrolments>(&(account, worker))? else {
            return self.has_row::<Authorizations>(&(account, worker));
        };
        let policy = self.get_key_policy(account)?;
        Ok(policy.validate_roles(enroller, &[KeyRole::Enroller]).is_ok()
            || is_planted!(EnrolmentOutlastsRole))
    }

    /// Refuses an enrolled `worker`, which could confirm a lie in the name of a verifier.
    pub fn validate_watcher_key(
        &self,
        account: AccountId,
        worker: WorkerId,
    ) -> Result<(), PlanError> {
        let is_enrolled =
            self.has_row::<Enrolments>(&(account, worker))? && !is_planted!(EnrolledKeyVerifies);
        Ok(require_condition(!is_enrolled, KeyRefusal::EnrolledWatcher.into())?)
    }
}
