//! Changes of parameters, caps and default owners by the validators' approval (V5).

use crate::genesis::{validate_parameters, validate_rates};
use crate::ledger::{Ledger, Plan, PlanResult, Result};
use crate::schema::RuleProposals;
use gerdt_types::limits::MAX_RULE_ENTRY_COUNT;
use gerdt_types::tables::{
    ActiveParameters, ActiveProtocolParameters, DefaultOwners, ProgramCaps, RuleApprovals,
};
use gerdt_types::{
    Genesis, Parameters, PublicKey, Refusal, RuleChange, TableRead, hash_value, validate_range,
};

/// With this maximum no sum of a bond and a fee overflows.
const MAX_VERIFIER_BOND: u64 = 1 << 56;

/// Checks everything about `change` that needs no state.
pub fn validate_rule_change(genesis: &Genesis, change: &RuleChange) -> Result<(), Refusal> {
    let entry_count = change.program_caps.len() + change.default_owners.len();
    let max_count = MAX_RULE_ENTRY_COUNT as u64;
    validate_range("the number of caps and owners", entry_count as u64, 0..=max_count)?;
    validate_rates(change.program_caps.values().flatten())?;
    validate_parameters(&change.parameters, gerdt_types::PROTOCOL_VERSION)?;
    validate_range(
        "verifier_bond",
        change.protocol_parameters.verifier_bond.0,
        change.parameters.min_bond.0..=MAX_VERIFIER_BOND,
    )?;
    let (old, new) = (&genesis.parameters, &change.parameters);
    // Consensus, stored traces and stored deadlines depend on these.
    let list_fixed = |rules: &Parameters| {
        [
            ("block_interval_ms", rules.block_interval_ms),
            ("epoch_length_blocks", rules.epoch_length_blocks),
            ("min_stride_steps", rules.min_stride_steps),
            ("dissection_arity", rules.dissection_arity.into()),
            ("verification_blocks", rules.verification_blocks),
            ("base_widening_blocks", rules.base_widening_blocks),
            ("retention_blocks", rules.retention_blocks),
            ("result_retention_blocks", rules.result_retention_blocks),
            ("base_lease_blocks", rules.base_lease_blocks),
        ]
    };
    for ((field, expected), (_, value)) in list_fixed(old).into_iter().zip(list_fixed(new)) {
        validate_range(field, value, expected..=expected)?;
    }
    // Validators and watchers size their reaction times by the genesis.
    validate_range("base_window_blocks", new.base_window_blocks, old.base_window_blocks..=u64::MAX)
}

impl Ledger<'_> {
    pub fn plan_rule_approval<'t>(
        &self,
        signer: PublicKey,
        change: &'t RuleChange,
    ) -> PlanResult<'t> {
        self.validators.find_index(&signer).ok_or(Refusal::NotValidator(signer))?;
        let (index, parameters) = self.genesis.load_parameters(&self.state)?;
        validate_range(
            "the index of the change",
            change.index.into(),
            index.into()..=index.into(),
        )?;
        validate_rule_change(self.genesis, change)?;
        let digest = change.compute_digest();
        let is_withdrawal = *change
            == RuleChange::create_empty(
                index,
                parameters,
                self.genesis.load_protocol_parameters(&self.state)?,
            );
        let plan = Plan::new(move |ledger| {
            let approval = (!is_withdrawal).then_some((&digest, change));
            ledger.set_approval::<RuleApprovals, RuleProposals>(&signer, approval);
            match !is_withdrawal && ledger.has_approval_quorum::<RuleApprovals>(digest)? {
                true => ledger.adopt_rules(change),
                false => Ok(()),
            }
        });
        Ok(Plan { conflict_key: Some(hash_value("rule approval slot", &signer)), ..plan })
    }

    /// The parameters apply from the next block on. An admitted job keeps its terms.
    pub fn adopt_rules(&mut self, change: &RuleChange) -> Result<()> {
        for (signer, _) in self.state.scan_rows::<RuleApprovals>(&(), usize::MAX)? {
            self.set_approval::<RuleApprovals, RuleProposals>(&signer, None);
        }
        self.record_window_changes(change)?;
        self.put_row::<ActiveParameters>(&(), &(change.index + 1, change.parameters));
        self.put_row::<ActiveProtocolParameters>(&(), &change.protocol_parameters);
        for (program, cap) in &change.program_caps {
            self.set_row::<ProgramCaps>(program, cap.as_ref());
        }
        for (owner, is_default) in &change.default_owners {
            self.put_row::<DefaultOwners>(owner, is_default);
        }
        Ok(())
    }
}
