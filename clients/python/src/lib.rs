//! `gerdt._native`: the Rust client behind the Python package. See `docs/guides/python.md`.
//!
//! Records cross the boundary as the JSON that the commands print. The Python layer turns them into
//! dataclasses, and `gerdt/_native.pyi` declares this module's types.

#![cfg(feature = "extension")]

mod client;
mod error;
mod evidence;
mod runtime;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        client::NativeClient,
        evidence::{verify_evidence, verify_policy_evidence, verify_receipt},
    };
}
