//! Whose share of the API a connection or a request uses.

use gerdt_types::{AccountId, Amount, PublicKey};
use std::net::{IpAddr, Ipv6Addr};

/// The unit among which capacity is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Holder {
    /// The traffic of an address that has no valid credential.
    Address(IpAddr),
    Account(AccountId),
    /// A key of `api.reserved_keys`, or a validator's operator key.
    ReservedKey(PublicKey),
}

impl Holder {
    pub fn is_anonymous(self) -> bool {
        matches!(self, Self::Address(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Identity {
    pub holder: Holder,
    /// The keys of an account divide its share.
    pub signer: Option<PublicKey>,
    /// An account's balance and bonds.
    pub funds: Amount,
}

impl Identity {
    /// An IPv6 `address` stands for its /64 prefix, because a host controls all of that.
    pub fn from_address(address: IpAddr) -> Self {
        let source = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        Self { holder: Holder::Address(source), signer: None, funds: Amount::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ipv6_prefix_is_one_holder_and_mapped_ipv4_addresses_are_not() {
        let parse_identity = |text: &str| Identity::from_address(text.parse().unwrap());
        assert_eq!(parse_identity("2001:db8::1"), parse_identity("2001:db8::ffff:2"));
        assert_ne!(parse_identity("2001:db8::1"), parse_identity("2001:db8:0:1::1"));
        assert_ne!(parse_identity("::ffff:192.0.2.1"), parse_identity("::ffff:192.0.2.2"));
    }
}
