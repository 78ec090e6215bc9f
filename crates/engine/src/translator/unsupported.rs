//! Replaces the translator on hosts other than x86-64 Linux.

use std::sync::Arc;

use gerdt_vm::{Cpu, Program};

use crate::instance::RunEnd;
use crate::interpreter::Interpreter;
use crate::listing::Listing;
use crate::memory::GuestMemory;
use crate::{Cancellation, EngineError};

pub(crate) enum Translator {}

impl Translator {
    pub fn is_supported() -> bool {
        false
    }

    pub fn new(_: Arc<Program>, _: Arc<Listing>) -> Result<Self, EngineError> {
        Err(EngineError::UnsupportedHost)
    }

    pub fn prefetch_steps(
        &self,
        _: &Interpreter,
        _: &mut Cpu,
        _: &mut GuestMemory,
        _: u64,
    ) -> Result<(), EngineError> {
        match *self {}
    }

    pub fn diagnose_fault(
        &self,
        _: &Interpreter,
        _: &mut Cpu,
        _: &mut GuestMemory,
        _: u64,
        _: &Cancellation,
    ) -> Result<(), EngineError> {
        match *self {}
    }

    pub fn bound_all_accesses(&self) {
        match *self {}
    }

    pub fn translate_eagerly(&self, _: bool) {
        match *self {}
    }

    pub fn get_rejection_count(&self) -> u64 {
        match *self {}
    }

    pub fn run_until(
        &self,
        _: &Interpreter,
        _: &mut Cpu,
        _: &mut GuestMemory,
        _: u64,
        _: &Cancellation,
    ) -> Result<RunEnd, EngineError> {
        match *self {}
    }
}
