//! An owned range of the host's virtual memory.

use std::io;
use std::ops::Range;

use rustix::mm::{self, MapFlags, MprotectFlags, ProtFlags};

/// Size and alignment of a transparent huge page.
pub(crate) const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// Zero-filled memory that is aligned to [`HUGE_PAGE_BYTES`] and committed when first written.
#[derive(Debug)]
pub(crate) struct Mapping {
    allocation: *mut u8,
    start: *mut u8,
    size_bytes: u64,
}

// SAFETY: A mapping is plain memory with one owner, like a `Box<[u8]>`.
unsafe impl Send for Mapping {}
// SAFETY: A shared reference only yields raw pointers.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Reserves `size_bytes` of inaccessible memory.
    pub fn new(size_bytes: u64) -> io::Result<Self> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        let length = (size_bytes + HUGE_PAGE_BYTES) as usize;
        // SAFETY: The kernel chooses an unused address.
        let allocation: *mut u8 = unsafe {
            mm::mmap_anonymous(std::ptr::null_mut(), length, ProtFlags::empty(), flags)?.cast()
        };
        let start =
            allocation.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES as usize));
        Ok(Self { allocation, start, size_bytes })
    }

    /// Maps `size_bytes` of code that `write_code` fills. It is never writable and executable at once.
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    pub fn from_code(size_bytes: usize, write_code: impl FnOnce(&mut [u8])) -> io::Result<Self> {
        let mapping =
            Self::new((size_bytes as u64).next_multiple_of(gerdt_vm::layout::PAGE_BYTES))?;
        let offsets = 0..mapping.size_bytes;
        // SAFETY: Nothing else refers to the new mapping, which has at least `size_bytes`.
        unsafe {
            mapping.protect_range(offsets.clone(), MprotectFlags::READ | MprotectFlags::WRITE)?;
            write_code(std::slice::from_raw_parts_mut(mapping.start, size_bytes));
            mapping.protect_range(offsets, MprotectFlags::READ | MprotectFlags::EXEC)?;
        }
        Ok(mapping)
    }

    #[inline(always)]
    pub fn get_pointer(&self, offset: u64) -> *mut u8 {
        self.start.wrapping_add(offset as usize)
    }

    /// Sets the access rights of the page-aligned `offsets`. It is async-signal-safe.
    ///
    /// # Safety
    /// No live reference may rely on a right that this call removes.
    pub unsafe fn protect_range(
        &self,
        offsets: Range<u64>,
        flags: MprotectFlags,
    ) -> io::Result<()> {
        assert!(offsets.start <= offsets.end && offsets.end <= self.size_bytes);
        let length = (offsets.end - offsets.start) as usize;
        // SAFETY: The range is inside this mapping, and the caller guarantees the rest.
        Ok(unsafe { mm::mprotect(self.get_pointer(offsets.start).cast(), length, flags) }?)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: This is the range that `new` mapped, and every borrow of it has ended.
        unsafe { mm::munmap(self.allocation.cast(), (self.size_bytes + HUGE_PAGE_BYTES) as usize) }
            .expect("unmapping a whole mapping cannot fail");
    }
}
