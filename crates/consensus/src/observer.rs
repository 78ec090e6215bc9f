//! Follows an engine's certificates and its evidence of equivocation.

use crate::committee::{Activity, Certificate, Committee};
use crate::leader_monitor::LeaderMonitor;
use crate::parent_chain::ParentChain;
use crate::{Equivocation, Runtime, handle::SharedState, pacer::Pacer, timeouts::TimeoutScale};
use commonware_actor::Feedback;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::Attributable;
use commonware_consensus::{Epochable, Reporter, Viewable, types::Participant};
use commonware_parallel::Sequential;
use std::sync::Arc;
use tracing::{debug, error};

pub(crate) struct Observer<E> {
    pub context: E,
    pub shared: Arc<SharedState>,
    pub committee: Arc<Committee>,
    pub pacer: Arc<Pacer>,
    pub parent_chain: Arc<ParentChain>,
    pub timeout_scale: Arc<TimeoutScale>,
}

impl<E: Runtime> Observer<E> {
    fn observe_activity(&self, activity: &Activity) {
        self.parent_chain.record_activity(activity);
        match activity {
            Activity::Notarization(value) => {
                self.record_certificate(Certificate::Notarization(value.clone()))
            }
            Activity::Nullification(value) => {
                self.record_certificate(Certificate::Nullification(value.clone()))
            }
            Activity::Finalization(value) => {
                self.record_certificate(Certificate::Finalization(value.clone()))
            }
            Activity::ConflictingNotarize(votes) => {
                self.record_equivocation(votes.signer(), activity)
            }
            Activity::ConflictingFinalize(votes) => {
                self.record_equivocation(votes.signer(), activity)
            }
            Activity::NullifyFinalize(votes) => self.record_equivocation(votes.signer(), activity),
            _ => {}
        }
    }

    fn record_certificate(&self, certificate: Certificate) {
        let (view, now) = (certificate.view().get(), self.context.current());
        self.shared.tip.lock().add_certificate(certificate.clone());
        let is_finalization = matches!(certificate, Certificate::Finalization(_));
        let timeout_doubling_count = self.timeout_scale.record_certificate(is_finalization, now);
        let is_nullification = matches!(certificate, Certificate::Nullification(_));
        debug!(
            view,
            is_nullification, is_finalization, timeout_doubling_count, "stored a certificate"
        );
        if !is_nullification {
            self.pacer.record_block(view, now);
        }
        self.shared.update_status(|status| {
            status.view = status.view.max(view + 1);
            status.timeout_doubling_count = timeout_doubling_count;
        });
    }

    /// The engine reports conflicting votes before it has checked their signatures.
    fn record_equivocation(&self, signer: Participant, activity: &Activity) {
        let mut rng = self.context.child("rng");
        if !activity.verify(&mut rng, &*self.committee.verifier, &Sequential) {
            return;
        }
        let validator = self.committee.get_operator_key(signer);
        let (epoch, view) = (activity.epoch().get(), activity.view().get());
        let evidence = activity.encode().to_vec();
        error!(%validator, epoch, view, evidence = hex::encode(&evidence), "equivocation");
        self.shared.update_status(|status| {
            if status.equivocations.iter().all(|known| known.validator != validator) {
                status.equivocations.push(Equivocation { validator, epoch, view, evidence });
                self.shared.equivocation_signal.notify_one();
            }
        });
    }
}

/// Passes each activity to an [`Observer`], to a [`LeaderMonitor`] and then to `inner`.
pub(crate) struct ObservedReporter<E, R> {
    pub observer: Arc<Observer<E>>,
    pub monitor: Arc<LeaderMonitor>,
    pub inner: R,
}

impl<E, R: Clone> Clone for ObservedReporter<E, R> {
    fn clone(&self) -> Self {
        Self {
            observer: self.observer.clone(),
            monitor: self.monitor.clone(),
            inner: self.inner.clone(),
        }
    }
}

impl<E: Runtime, R: Reporter<Activity = Activity>> Reporter for ObservedReporter<E, R> {
    type Activity = Activity;

    fn report(&mut self, activity: Activity) -> Feedback {
        self.observer.observe_activity(&activity);
        if let Activity::Certification(_) | Activity::Nullification(_) | Activity::Finalization(_) =
            activity
        {
            self.monitor.enter_view(activity.view().get() + 1, self.observer.context.current());
        }
        self.inner.report(activity)
    }
}

#[cfg(test)]
mod tests;
