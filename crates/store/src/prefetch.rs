//! Hints that let cache misses overlap. They have an effect on x86-64 only.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the cache line at `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code, reason = "the stable prefetch instruction needs a target feature")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch never faults.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    let _ = address;
}

/// Starts loading every cache line of `items`.
#[inline(always)]
pub fn prefetch_slice<T>(items: &[T]) {
    let start = items.as_ptr().cast::<u8>();
    let padding_bytes = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..padding_bytes + size_of_val(items)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_sub(padding_bytes).wrapping_add(offset));
    }
}
