//! RV64IM semantics, Merkle memory and witnesses.
