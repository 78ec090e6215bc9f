//! The credential header for each validator's URL.

use crate::Signer;
use gerdt_types::{ChainId, api::Credential};
use parking_lot::Mutex;
use std::collections::BTreeMap;

pub(crate) struct CredentialCache {
    chain_id: ChainId,
    signer: Signer,
    headers: Mutex<BTreeMap<String, String>>,
}

impl CredentialCache {
    pub fn new(chain_id: ChainId, signer: Signer) -> Self {
        Self { chain_id, signer, headers: Mutex::default() }
    }

    pub fn get_header(&self, rpc_url: &str) -> String {
        let Self { chain_id, signer, headers } = self;
        let sign_header = || {
            Credential::new(chain_id, &signer.key, signer.get_account(), rpc_url).format_header()
        };
        headers.lock().entry(rpc_url.to_owned()).or_insert_with(sign_header).clone()
    }
}
