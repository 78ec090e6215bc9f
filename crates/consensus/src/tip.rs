//! The highest certificates that a validator holds.

use crate::committee::{Certificate, Finalization};
use commonware_consensus::Roundable;

#[derive(Clone, Default)]
pub(crate) struct Tip {
    /// The highest certificate of any kind.
    pub certificate: Option<Certificate>,
    pub finalization: Option<Finalization>,
}

impl Tip {
    /// Returns whether [`Self::add_certificate`] would keep `certificate`.
    pub fn is_raised_by(&self, certificate: &Certificate) -> bool {
        let highest_round = match certificate {
            Certificate::Finalization(_) => self.finalization.as_ref().map(Roundable::round),
            _ => self.certificate.as_ref().map(Roundable::round),
        };
        Some(certificate.round()) > highest_round
    }

    /// Adds a verified certificate.
    pub fn add_certificate(&mut self, certificate: Certificate) {
        if let Certificate::Finalization(finalization) = &certificate
            && self.is_raised_by(&certificate)
        {
            self.finalization = Some(finalization.clone());
        }
        if Some(certificate.round()) > self.certificate.as_ref().map(Roundable::round) {
            self.certificate = Some(certificate);
        }
    }

    pub fn get_certificates(&self, epoch: u64) -> Vec<Certificate> {
        let finalization = self.finalization.clone().map(Certificate::Finalization);
        let certificates = finalization.into_iter().chain(self.certificate.clone());
        certificates.filter(|certificate| certificate.round().epoch().get() == epoch).collect()
    }
}
