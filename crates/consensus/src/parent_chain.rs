//! Restores what a validator needs to extend the chain beyond its last final block.
//!
//! A notarized block may be final already, so no view can skip it. A validator that has lost its
//! disk was perhaps one of its few holders, and has not recovered until it holds the block again.

use crate::{Runtime, archive::Marshal, committee::Activity, handle::SharedState, wire::Digest};
use commonware_consensus::marshal::core::{CommitmentFallback, DigestFallback};
use commonware_consensus::{Block as _, Heightable, Viewable};
use commonware_macros::select;
use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};
use tokio::sync::Notify;

/// After this time a later parent replaces a missing one, which a state sync may have skipped.
const PARENT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Follows the certificates from which one engine derives the parent of its next block.
#[derive(Default)]
pub(crate) struct ParentChain {
    certificates: Mutex<Certificates>,
    change_signal: Notify,
}

#[derive(Default)]
struct Certificates {
    /// The view of the highest certified or final block, or 0.
    parent_view: u64,
    parent_digest: Option<Digest>,
    nullified_views: BTreeSet<u64>,
}

impl ParentChain {
    pub fn record_activity(&self, activity: &Activity) {
        let proposal = match activity {
            Activity::Certification(value) => Some(&value.proposal),
            Activity::Finalization(value) => Some(&value.proposal),
            Activity::Nullification(_) => None,
            _ => return,
        };
        let (mut certificates, view) = (self.certificates.lock(), activity.view().get());
        if view <= certificates.parent_view {
            return;
        }
        if let Some(proposal) = proposal {
            (certificates.parent_view, certificates.parent_digest) = (view, Some(proposal.payload));
            certificates.nullified_views.retain(|nullified_view| *nullified_view > view);
        } else {
            certificates.nullified_views.insert(view);
        }
        self.change_signal.notify_one();
    }

    /// Waits until the archive holds a valid parent for the view after `certified_view`, and all
    /// unexecuted ancestors of that parent.
    pub async fn restore_blocks(
        &self,
        context: &impl Runtime,
        marshal: &Marshal,
        shared: &SharedState,
        certified_view: u64,
    ) {
        while let Some(digest) = self.wait_for_parent(certified_view).await
            && fetch_ancestors(context, marshal, shared, digest).await.is_none()
        {
            context.sleep(RETRY_DELAY).await;
        }
    }

    /// Waits until the engine has fetched a nullification for each view between its parent and
    /// `certified_view`. Returns `None` if the parent is the last block of the previous epoch.
    async fn wait_for_parent(&self, certified_view: u64) -> Option<Digest> {
        loop {
            {
                let Certificates { parent_view, parent_digest, nullified_views } =
                    &*self.certificates.lock();
                if (parent_view + 1..=certified_view).all(|view| nullified_views.contains(&view)) {
                    return *parent_digest;
                }
            }
            self.change_signal.notified().await;
        }
    }
}

/// The engine fetches only the block with `digest`. Returns `None` if the caller must retry.
async fn fetch_ancestors(
    context: &impl Runtime,
    marshal: &Marshal,
    shared: &SharedState,
    digest: Digest,
) -> Option<()> {
    let subscription = marshal.subscribe_by_digest(digest, DigestFallback::Wait);
    let mut block = context.timeout(PARENT_TIMEOUT, subscription).await.ok()?.ok()?;
    while let Some(height) = block.height().previous() {
        let fallback = CommitmentFallback::FetchByCommitment { height };
        block = select! {
            _ = shared.wait_until(|| shared.get_status().executed_height >= height.get()) => break,
            parent = async { marshal.subscribe_by_commitment(block.parent(), fallback).await } => parent.ok()?,
        };
    }
    Some(())
}
