//! The request header by which validators tell an account's requests from anonymous ones.

use crate::{AccountId, ChainId, Hash, PublicKey, SecretKey, Signature};
use crate::{compute_signing_digest, decode, encode, hash_value};
use borsh::{BorshDeserialize, BorshSerialize};

/// The optional header that holds a [`Credential`].
pub const CREDENTIAL_HEADER: &str = "gerdt-credential";
/// Occurs in the reply with status 403 to a credential whose signer is not a key of its account.
pub const UNAUTHORIZED_KEY_TEXT: &str = "has not authorized the key";

/// Selects whose share of a validator a request uses. It authorizes no transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    pub account: AccountId,
    /// The hash of the validator's URL. Others ignore the credential, so a Byzantine one cannot replay it.
    pub audience: Hash,
    /// The key of `account`, or one of its worker keys.
    pub signer: PublicKey,
    signature: Signature,
}

impl Credential {
    pub fn new(chain_id: &ChainId, key: &SecretKey, account: AccountId, rpc_url: &str) -> Self {
        let audience = Self::compute_audience(rpc_url);
        let signature = key.sign_digest(&compute_digest(chain_id, account, audience));
        Self { account, audience, signer: key.get_public_key(), signature }
    }

    pub fn compute_audience(rpc_url: &str) -> Hash {
        hash_value("credential audience", &rpc_url.trim_end_matches('/'))
    }

    pub fn format_header(&self) -> String {
        hex::encode(encode(self))
    }

    /// Returns `None` if `header` is malformed or its signature is invalid.
    pub fn verify_header(chain_id: &ChainId, header: &[u8]) -> Option<Self> {
        let credential: Self = decode(&hex::decode(header).ok()?).ok()?;
        let digest = compute_digest(chain_id, credential.account, credential.audience);
        credential.signer.verify_digest(&digest, &credential.signature).then_some(credential)
    }
}

fn compute_digest(chain_id: &ChainId, account: AccountId, audience: Hash) -> Hash {
    compute_signing_digest("credential", chain_id, &(account, audience))
}
