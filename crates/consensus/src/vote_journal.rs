//! The file in which an epoch's engine stores its votes and certificates.

use crate::archive::{IO_BUFFER_BYTES, create_page_cache};
use crate::committee::Certificate;
use crate::{Runtime, scheme::Scheme, tip::Tip, wire::Digest};
use commonware_consensus::simplex::types::Artifact;
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::ReadOptions;
use commonware_storage::journal::{self, segmented::variable};

pub(crate) fn get_vote_partition(epoch: u64) -> String {
    format!("votes-{epoch}")
}

/// Adds the certificates in the journal of `epoch` to `tip`. The engine replays them too, but it
/// starts only after a survey, and validators that restart together must reply before that.
pub(crate) async fn read_certificates(
    tip: &mut Tip,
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
    let journal = variable::Journal::<_, Artifact<Scheme, Digest>>::init(context, config).await?;
    let mut replay = journal.replay(0, 0, IO_BUFFER_BYTES, ReadOptions::default()).await?;
    while let Some(entry) = replay.next().await {
        let (.., artifact) = entry?;
        tip.add_certificate(match artifact {
            Artifact::Notarization(value) => Certificate::Notarization(value),
            Artifact::Nullification(value) => Certificate::Nullification(value),
            Artifact::Finalization(value) => Certificate::Finalization(value),
            _ => continue,
        });
    }
    replay.finish().map(drop)
}
