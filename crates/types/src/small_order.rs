//! Small-order Ed25519 keys. Under the ZIP 215 rules anyone can sign for them, so they must hold no
//! funds and no rights. The all-zero key, a common placeholder, is one of them.

use crate::{Action, PublicKey, Refusal, TransactionBody, ValidatorSet};

/// The y coordinates of the 8 points whose order divides 8, little-endian, and the non-canonical
/// encodings p and p + 1. A table avoids a point decompression per transaction.
const SMALL_ORDER_COORDINATES: [[u8; 32]; 7] = [
    create_coordinate(0x00, 0x00, 0x00),
    create_coordinate(0x01, 0x00, 0x00),
    create_coordinate(0xec, 0xff, 0x7f),
    create_coordinate(0xed, 0xff, 0x7f),
    create_coordinate(0xee, 0xff, 0x7f),
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
       \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
       \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];
/// The bit of the last byte that holds the sign of x.
const SIGN_BIT: u8 = 0x80;

const fn create_coordinate(first_byte: u8, middle_byte: u8, last_byte: u8) -> [u8; 32] {
    let mut bytes = [middle_byte; 32];
    (bytes[0], bytes[31]) = (first_byte, last_byte);
    bytes
}

impl PublicKey {
    /// Refuses a small-order key.
    pub fn validate_order(&self) -> Result<(), Refusal> {
        let mut coordinate = self.0;
        coordinate[31] &= !SIGN_BIT;
        if SMALL_ORDER_COORDINATES.contains(&coordinate) {
            return Err(Refusal::SmallOrderKey(*self));
        }
        Ok(())
    }
}

impl ValidatorSet {
    /// Refuses a set with a small-order operator key.
    pub fn validate_key_orders(&self) -> Result<(), Refusal> {
        self.0.iter().try_for_each(|validator| validator.operator_key.validate_order())
    }
}

impl TransactionBody {
    /// Refuses a transaction that acts for a small-order key, or gives it funds or rights.
    pub fn validate_key_orders(&self) -> Result<(), Refusal> {
        self.signer.validate_order()?;
        self.principal.iter().try_for_each(PublicKey::validate_order)?;
        match &self.action {
            Action::Transfer { recipient: key, .. }
            | Action::NamedTransfer { recipient: key, .. }
            | Action::ApproveIssuance(crate::Issuance { recipient: key, .. })
            | Action::AuthorizeWorker { worker: key, is_authorized: true }
            | Action::EnrolWorker { worker: key }
            | Action::AuthorizeSubmitter { submitter: key, is_authorized: true } => {
                key.validate_order()
            }
            Action::CreateBatch(spec) | Action::CreateRatedBatch { spec, .. } => {
                spec.verifiers.iter().try_for_each(PublicKey::validate_order)
            }
            Action::ApproveValidators { validators, .. } => validators.validate_key_orders(),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, SecretKey, Signature};
    use std::collections::BTreeSet;

    /// R is the identity and s is 0, so verification reduces to 8kA = 0.
    fn accepts_forgery(key: &PublicKey) -> bool {
        let mut signature = Signature([0; 64]);
        signature.0[0] = 1;
        key.verify_digest(&Hash([7; 32]), &signature)
    }

    /// The 8 points have 6 non-canonical encodings, so 14 distinct ones are all that exist.
    #[test]
    fn all_14_small_order_encodings_are_refused() {
        let mut keys = BTreeSet::new();
        for mut bytes in SMALL_ORDER_COORDINATES {
            keys.insert(PublicKey(bytes));
            bytes[31] |= SIGN_BIT;
            keys.insert(PublicKey(bytes));
        }
        assert_eq!(keys.len(), 14);
        for key in keys {
            assert!(accepts_forgery(&key), "{key}");
            let expected = Refusal::SmallOrderKey(key);
            let error = key.to_string().parse::<PublicKey>().unwrap_err();
            assert_eq!(error.to_string(), expected.to_string());
            assert_eq!(key.validate_order(), Err(expected));
        }
    }

    #[test]
    fn generated_keys_are_accepted() {
        for seed in 0..=u8::MAX {
            let key = SecretKey::from_seed([seed; 32]).get_public_key();
            assert!(!accepts_forgery(&key));
            assert_eq!(key.to_string().parse(), Ok(key));
        }
    }
}
