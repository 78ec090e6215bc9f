//! The voting guard: a validator never signs against a vote that its disk has lost.
//!
//! An old disk looks like an intact one, so every start assumes the worst. The validator asks its
//! peers for their highest certificate (`survey`) and takes H, the highest view in a quorum of
//! replies, its own included. Two facts then bound its earlier votes:
//!
//! 1. It voted in no view above H + 2. A vote in view v follows a certificate for v - 1, whose
//!    signers each held a certificate for v - 2, and one of them is among those that replied.
//! 2. It published no finalize vote above H, because such a vote leaves the node only after a
//!    quorum has stored a certificate for its view (`outbox`).
//!
//! A nullify vote conflicts only with a finalize vote. So the validator signs nothing up to H,
//! only nullify votes in H + 1 and H + 2, and anything from H + 3 on (`vote_permission`). The nullify votes
//! let a network resume even when it needs every restarted validator.

pub(crate) mod outbox;
pub(crate) mod survey;
