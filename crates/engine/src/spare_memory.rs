//! The memories of a thread's finished jobs, for its next ones.
//!
//! Mapping, faulting in and unmapping one takes a millisecond in the kernel, and interrupts every other thread.

use std::cell::RefCell;

use crate::memory::GuestMemory;

/// Bounds the resident bytes that one thread keeps until it exits.
const MAX_SPARE_BYTES: u64 = 64 << 20;
const MAX_SPARE_COUNT: usize = 8;

thread_local! {
    /// The most recently used is last.
    static MEMORIES: RefCell<Vec<GuestMemory>> = const { RefCell::new(Vec::new()) };
}

/// Removes and returns a memory for which `is_suitable` holds.
pub(crate) fn take_memory(is_suitable: impl Fn(&GuestMemory) -> bool) -> Option<GuestMemory> {
    MEMORIES
        .with_borrow_mut(|memories| Some(memories.remove(memories.iter().rposition(is_suitable)?)))
}

/// Keeps `memory`, whose job has ended, if it is small.
pub(crate) fn offer_memory(mut memory: GuestMemory) {
    if memory.update_resident_bytes() > MAX_SPARE_BYTES {
        return;
    }
    memory.initial.close_dataset();
    memory.dataset = Default::default();
    MEMORIES.with_borrow_mut(|memories| {
        memories.push(memory);
        while memories.len() > MAX_SPARE_COUNT
            || memories.iter().map(GuestMemory::get_resident_bytes).sum::<u64>() > MAX_SPARE_BYTES
        {
            memories.remove(0);
        }
    });
}
