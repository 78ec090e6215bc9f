//! Bounded pointers, with which machine version 4 finds an access beyond a mapped file at the exact byte.
//!
//! Such a pointer has [`BOUNDED_FLAG`] set, and the end of its mapping in its upper 32 bits. Pointer
//! arithmetic keeps both, so the machine needs no table of mappings. See `journal/machine-4.md`.

use crate::MachineVersion;

/// No memory has an address with this bit, so an access that ignores the bound faults.
pub const BOUNDED_FLAG: u64 = 1 << 31;

/// Returns the pointer to `address` through which no access reaches `end`.
pub const fn create_bounded_pointer(address: u64, end: u64) -> u64 {
    end << 32 | BOUNDED_FLAG | address
}

impl MachineVersion {
    pub const fn has_bounded_pointers(self) -> bool {
        matches!(self, Self::V4 | Self::V5)
    }

    /// Returns the address at which `pointer` accesses `byte_count` bytes. Beyond a bound it keeps [`BOUNDED_FLAG`].
    ///
    /// An ordinary pointer's upper 32 bits are ignored, so that a translator can replace its checks by guard pages.
    #[inline(always)]
    pub fn resolve_pointer(self, pointer: u64, byte_count: u8) -> u64 {
        let address = u64::from(pointer as u32);
        let end = (address ^ BOUNDED_FLAG) + u64::from(byte_count);
        match self.has_bounded_pointers() && end as i64 <= pointer as i64 >> 32 {
            true => address ^ BOUNDED_FLAG,
            false => address,
        }
    }
}
