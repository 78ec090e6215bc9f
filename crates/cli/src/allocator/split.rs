//! An allocator that takes medium blocks from the C library and all others from mimalloc.
//!
//! mimalloc gives each thread a 512 KiB page for each medium size class that it uses. A validator's
//! 36 threads held up to 176 MiB in such pages, nearly all of it free (journal/validator-memory.md).

#![allow(unsafe_code, reason = "`GlobalAlloc` is an unsafe trait")]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::RangeInclusive;

/// mimalloc's medium size classes.
const MEDIUM_SIZES_BYTES: RangeInclusive<usize> = (10 << 10) + 1..=80 << 10;

pub struct SplitAllocator;

#[inline]
fn is_medium(size_bytes: usize) -> bool {
    MEDIUM_SIZES_BYTES.contains(&size_bytes)
}

// SAFETY: A block's size alone selects its allocator, and callers pass that size to every method.
unsafe impl GlobalAlloc for SplitAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller guarantees that `layout` has a non-zero size.
        unsafe {
            if is_medium(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller guarantees that `layout` has a non-zero size.
        unsafe {
            match is_medium(layout.size()) {
                true => System.alloc_zeroed(layout),
                false => MiMalloc.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `block` was allocated with `layout`, and so by the selected allocator.
        unsafe {
            match is_medium(layout.size()) {
                true => System.dealloc(block, layout),
                false => MiMalloc.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: As in `dealloc`. The caller also guarantees that `new_size` is non-zero and valid
        // with `layout.align()`. The copy is within two distinct live blocks.
        unsafe {
            match (is_medium(layout.size()), is_medium(new_size)) {
                (true, true) => System.realloc(block, layout, new_size),
                (false, false) => MiMalloc.realloc(block, layout, new_size),
                _ => {
                    let new_block =
                        self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// This executable's global allocator is a [`SplitAllocator`].
    #[test]
    fn a_block_keeps_its_bytes_between_all_sizes_at_the_limits() {
        let (min_bytes, max_bytes) = MEDIUM_SIZES_BYTES.into_inner();
        let sizes = [1, min_bytes - 1, min_bytes, max_bytes, max_bytes + 1];
        let expected = Vec::from_iter((0..=max_bytes).map(|index| (index % 251) as u8));
        for (old_size, new_size) in sizes.into_iter().flat_map(|old| sizes.map(|new| (old, new))) {
            let (mut block, kept_size) = (vec![0; old_size], old_size.min(new_size));
            assert!(block.iter().all(|&byte| byte == 0));
            block.copy_from_slice(&expected[..old_size]);
            block.truncate(kept_size);
            block.shrink_to_fit();
            block.reserve_exact(new_size - kept_size);
            assert_eq!((block.capacity(), &block[..]), (new_size, &expected[..kept_size]));
        }
    }
}
