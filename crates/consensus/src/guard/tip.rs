//! The highest certificates that a validator holds.

use crate::archive::{IO_BUFFER_BYTES, create_page_cache};
use crate::committee::{Certificate, Finalization};
use crate::{Runtime, engine::get_vote_partition, guard::scheme::Scheme, wire::Digest};
use commonware_consensus::{Roundable, simplex::types::Artifact};
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::ReadOptions;
use commonware_storage::journal::{self, segmented::variable};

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

    /// Adds the certificates in the vote journal of `epoch`. The engine replays them too, but it
    /// starts only after a survey, and validators that restart together must reply before that.
    pub async fn read_journal(
        &mut self,
        context: impl Runtime,
        epoch: u64,
    ) -> Result<(), journal::Error> {
        let config = variable::Config {
            partition: get_vote_partition(epoch),
            compression: None,
            codec_config: Scheme::certificate_codec_config_unbounded(),
            page_cache: create_page_cache(),
            write_buffer: IO_BUFFER_BYTES,
        };
        let journal =
            variable::Journal::<_, Artifact<Scheme, Digest>>::init(context, config).await?;
        let mut replay = journal.replay(0, 0, IO_BUFFER_BYTES, ReadOptions::default()).await?;
        while let Some(entry) = replay.next().await {
            let (.., artifact) = entry?;
            self.add_certificate(match artifact {
                Artifact::Notarization(value) => Certificate::Notarization(value),
                Artifact::Nullification(value) => Certificate::Nullification(value),
                Artifact::Finalization(value) => Certificate::Finalization(value),
                _ => continue,
            });
        }
        replay.finish().map(drop)
    }
}
