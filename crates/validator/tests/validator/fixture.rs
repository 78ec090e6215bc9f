//! A genesis with funded accounts, for this crate's unit and integration tests.

use gerdt_types::certificate::ConsensusKey;
use gerdt_types::*;

pub const ACCOUNT_COUNT: u8 = 64;
pub const INITIAL_BALANCE: Amount = Amount::from_units(100_000);
pub const RECIPIENT: AccountId = PublicKey([0xee; 32]);

pub fn get_account_key(index: u8) -> SecretKey {
    SecretKey::from_seed(hash_value("test account", &index).0)
}

/// Returns the seed of both keys of a validator.
pub fn get_validator_seed(index: usize) -> [u8; 32] {
    hash_value("test validator", &index).0
}

/// Creates a genesis with one validator per pair of peer port and HTTP port on loopback.
pub fn create_genesis(ports: &[[u16; 2]]) -> Genesis {
    let validators = ports.iter().enumerate().map(|(index, [peer_port, rpc_port])| {
        let operator_key = SecretKey::from_seed(get_validator_seed(index)).get_public_key();
        let consensus_key = ConsensusKey::from_seed(get_validator_seed(index));
        ValidatorInfo {
            name: format!("validator-{index}"),
            operator_key,
            consensus_key: consensus_key.get_public_key(),
            proof_of_possession: consensus_key.create_proof_of_possession(&operator_key),
            peer_address: format!("127.0.0.1:{peer_port}"),
            rpc_url: format!("http://127.0.0.1:{rpc_port}"),
        }
    });
    let accounts = (0..ACCOUNT_COUNT).map(|index| get_account_key(index).get_public_key());
    Genesis {
        protocol_version: PROTOCOL_VERSION,
        chain_name: "validator-test".to_owned(),
        is_test_network: true,
        currency: "EUR".to_owned(),
        validators: ValidatorSet(validators.collect()),
        balances: accounts.map(|account| (account, INITIAL_BALANCE)).collect(),
        parameters: Parameters { block_interval_ms: 100, ..Parameters::default() },
    }
}

/// Signs `action` for the account `account_index`, with an expiry if the action needs one.
pub fn sign_action(genesis: &Genesis, account_index: u8, salt: u32, action: Action) -> Transaction {
    let expiry = Expiry { height: limits::MAX_TRANSACTION_LIFETIME_BLOCKS, salt };
    let expiry = (!action.is_idempotent()).then_some(expiry);
    Transaction::sign(
        &genesis.compute_chain_id(),
        &get_account_key(account_index),
        None,
        expiry,
        action,
    )
}

pub fn sign_transfer(
    genesis: &Genesis,
    account_index: u8,
    salt: u32,
    amount: Amount,
) -> Transaction {
    sign_action(genesis, account_index, salt, Action::Transfer { recipient: RECIPIENT, amount })
}
