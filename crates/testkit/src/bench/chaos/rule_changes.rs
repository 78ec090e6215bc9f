//! Changes of parameters (V5), each of which a minority of validators approves first.

use super::history::{Observation, read_time_ms};
use super::load::{POLL_INTERVAL, RecordingClient};
use anyhow::Result;
use gerdt_client::Signer;
use gerdt_types::{Action, Amount, Parameters, RuleChange, tables::ActiveParameters};
use tokio::time::{Duration, sleep};

const CHANGE_INTERVAL: Duration = Duration::from_secs(5);
const APPROVAL_LIFETIME_BLOCKS: u64 = 16;

impl RecordingClient {
    pub async fn change_rules(self) -> Result<()> {
        let (load, operators) = (&self.load, self.load.load_operators()?);
        let minority = &operators[..2 * load.genesis.validators.get_max_faulty_count()];
        while load.is_active() {
            sleep(CHANGE_INTERVAL).await;
            let (index, old_parameters) = self.wait_for_rules().await;
            let change = RuleChange {
                protocol_parameters: self.client.get_genesis().compute_protocol_parameters(),
                index,
                parameters: derive_parameters(load.genesis.parameters, index.into()),
                program_caps: Default::default(),
                default_owners: Default::default(),
            };
            let start_ms = read_time_ms();
            self.approve_rules(minority, &change).await;
            let has_waited = self.wait_for_rules().await == (index, old_parameters);
            let rules = loop {
                self.approve_rules(&operators, &change).await;
                let rules = self.wait_for_rules().await;
                if rules.0 != index {
                    break rules;
                }
            };
            let is_approved = has_waited && rules == (index + 1, change.parameters);
            let reply = Observation::RuleChange { is_approved };
            load.history.record_event(&self.name, "change rules", start_ms, Ok(reply));
        }
        Ok(())
    }

    async fn approve_rules(&self, operators: &[Signer], change: &RuleChange) {
        let sign_approval = |signer| {
            let action = Action::ApproveRules(change.clone().into());
            self.sign_expiring_as(signer, action, APPROVAL_LIFETIME_BLOCKS)
        };
        let transactions = Vec::from_iter(operators.iter().map(sign_approval));
        self.client.submit_transactions(&transactions).await;
    }

    async fn wait_for_rules(&self) -> (u32, Parameters) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Ok(row) = self.client.get_row::<ActiveParameters>(&()).await {
                return row.value.unwrap_or((0, self.load.genesis.parameters));
            }
        }
    }
}

/// Leaves execution fees and replay shares alone, which the audits compute from the genesis.
fn derive_parameters(genesis: Parameters, index: u64) -> Parameters {
    let offset = (index + 1) % 3;
    Parameters {
        base_window_blocks: genesis.base_window_blocks + offset,
        base_game_blocks: genesis.base_game_blocks + offset,
        min_bond: genesis.min_bond + Amount::from_units(10 * offset),
        slot_deposit: genesis.slot_deposit + Amount::from_units(offset),
        lease_penalty: genesis.lease_penalty + Amount::from_units(offset),
        watch_cores: Parameters::default().watch_cores - offset,
        ..genesis
    }
}
