//! A guest's address space as one host mapping, so that a guest address is an offset.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use gerdt_vm::layout::{DATA_BASE, MAX_DATA_BYTES, PAGE_BYTES};
use gerdt_vm::merkle::Page;
use gerdt_vm::{DataCommitment, Hash, SharedData};
use rustix::mm::{self, MapFlags, MprotectFlags, ProtFlags};

use crate::mapping::{HUGE_PAGE_BYTES, Mapping};

/// Page protection cannot end inside a page, so a partial last page of the data file is inaccessible.
/// The whole file is mapped again this much higher, which only a load that has checked its length reaches.
pub(crate) const MIRROR_DISTANCE: u64 = 1 << 32;
/// Covers an 8-byte access at any 32-bit address, and the mirror.
pub(crate) const RESERVED_BYTES: u64 = MIRROR_DISTANCE + DATA_BASE + MAX_DATA_BYTES;

/// A copy of a data file that any number of address spaces can map.
#[derive(Debug)]
pub(crate) struct DataFile {
    file: Arc<File>,
    pub commitment: DataCommitment,
}

impl DataFile {
    pub fn open(data: &SharedData) -> io::Result<Self> {
        Ok(Self {
            file: data.open_host_file(Self::create_file)?,
            commitment: data.get_commitment(),
        })
    }

    fn create_file(bytes: &[u8]) -> io::Result<File> {
        #[cfg(target_os = "linux")]
        let mut file =
            File::from(rustix::fs::memfd_create("gerdt-data", rustix::fs::MemfdFlags::CLOEXEC)?);
        #[cfg(not(target_os = "linux"))]
        let mut file = tempfile::tempfile()?;
        file.write_all(bytes)?;
        Ok(file)
    }
}

/// The addresses that the guest can load from are accessible, and the rest of the reservation faults.
pub(crate) struct AddressSpace {
    pub mapping: Mapping,
    /// Page-aligned.
    readable_ranges: [Range<u64>; 5],
    /// Present if the last run of translated code has left its write protection in place.
    pub protection: Option<Protection>,
}

/// The parts of a space that are writable while all others are read-only.
pub(crate) struct Protection {
    pub writable_ranges: [Range<u64>; 2],
    /// By index of a huge page, its node before the last run. Only their parts of `writable_ranges` are writable.
    pub open_regions: BTreeMap<u64, Hash>,
}

impl AddressSpace {
    /// Creates a space that is zero except for `data`. `dense_ranges` get huge pages if the host has them.
    pub fn new(
        readable_ranges: [Range<u64>; 5],
        dense_ranges: &[Range<u64>],
        data: Option<&DataFile>,
    ) -> io::Result<Self> {
        let mut mapping = Mapping::new(if data.is_some() {
            RESERVED_BYTES
        } else {
            MIRROR_DISTANCE + HUGE_PAGE_BYTES
        })?;
        request_huge_pages(&mut mapping, dense_ranges)?;
        // SAFETY: Nothing refers to the new mapping, and each range lies inside it.
        unsafe {
            for range in readable_ranges.iter().filter(|range| !range.is_empty()) {
                mapping.protect_range(range.clone(), MprotectFlags::READ | MprotectFlags::WRITE)?;
            }
            if let Some(data) = data {
                let length = data.commitment.length_bytes;
                let end = readable_ranges
                    .iter()
                    .find(|range| range.contains(&DATA_BASE))
                    .map_or(DATA_BASE, |range| range.end);
                let views = [
                    (DATA_BASE, length.min(end - DATA_BASE)),
                    (MIRROR_DISTANCE + DATA_BASE, length),
                ];
                for (address, length) in views.into_iter().filter(|(_, length)| *length > 0) {
                    let (start, flags) =
                        (mapping.get_pointer(address), MapFlags::SHARED | MapFlags::FIXED);
                    mm::mmap(start.cast(), length as usize, ProtFlags::READ, flags, &data.file, 0)?;
                }
            }
        }
        Ok(Self { mapping, readable_ranges, protection: None })
    }

    /// Undoes the translator's protection of `addresses`, which are readable.
    pub fn allow_writes(&mut self, addresses: Range<u64>) -> io::Result<()> {
        // SAFETY: This only adds rights.
        unsafe { self.mapping.protect_range(addresses, MprotectFlags::READ | MprotectFlags::WRITE) }
    }

    /// Makes the guest's writable ranges writable for the host too.
    pub fn remove_protection(&mut self) -> io::Result<()> {
        let ranges =
            self.protection.take().into_iter().flat_map(|protection| protection.writable_ranges);
        ranges.into_iter().try_for_each(|range| self.allow_writes(range))
    }

    /// Replaces the page at `address`, which is read-only for the guest, and restores the protection if there is one.
    pub fn replace_page(&mut self, address: u64, page: &Page) -> io::Result<()> {
        let addresses = address..address + PAGE_BYTES;
        self.allow_writes(addresses.clone())?;
        self.write_bytes(address, page);
        match self.protection {
            // SAFETY: `&mut self` excludes references into the page, and the host writes it only here.
            Some(_) => unsafe { self.mapping.protect_range(addresses, MprotectFlags::READ) },
            None => Ok(()),
        }
    }

    pub fn list_readable_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.readable_ranges.iter().filter(|range| !range.is_empty()).cloned()
    }

    /// Whether one range holds the whole access. Only [`gerdt_vm::execute_step`] interprets one that straddles two.
    #[inline(always)]
    pub fn is_readable(&self, address: u64, byte_count: usize) -> bool {
        (self.readable_ranges.iter())
            .any(|range| range.contains(&address) && address + byte_count as u64 <= range.end)
    }

    /// Returns the `N` bytes at `address`, if all are readable.
    #[inline(always)]
    pub fn get_bytes<const N: usize>(&self, address: u64) -> Option<&[u8; N]> {
        // SAFETY: The range is mapped and initialized, and writes need `&mut self`.
        self.is_readable(address, N).then(|| unsafe { &*self.mapping.get_pointer(address).cast() })
    }

    /// Starts to load `addresses` into the processor's cache. They need not be readable.
    #[inline]
    pub fn prefetch_range(&self, addresses: Range<u64>) {
        const LINE_BYTES: usize = 64;
        for _pointer in
            addresses.step_by(LINE_BYTES).map(|address| self.mapping.get_pointer(address))
        {
            // SAFETY: Every x86-64 processor has the instruction, and it never faults.
            #[cfg(target_arch = "x86_64")]
            unsafe {
                use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
                _mm_prefetch::<_MM_HINT_T0>(_pointer.cast());
            }
        }
    }

    /// Writes `bytes` at `address`. The caller checks the guest's permissions.
    #[inline(always)]
    pub fn write_bytes(&mut self, address: u64, bytes: &[u8]) {
        assert!(self.is_readable(address, bytes.len()));
        // SAFETY: The range is mapped, and `&mut self` excludes references into it.
        unsafe {
            self.mapping.get_pointer(address).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len())
        }
    }
}

/// Prepares the new, inaccessible `mapping`, and leaves it inaccessible.
#[cfg(target_os = "linux")]
fn request_huge_pages(mapping: &mut Mapping, dense_ranges: &[Range<u64>]) -> io::Result<()> {
    for range in dense_ranges {
        let start = range.start - range.start % HUGE_PAGE_BYTES;
        let (pointer, first_page) = (mapping.get_pointer(start), start..start + HUGE_PAGE_BYTES);
        // SAFETY: Nothing refers to `mapping`, each range lies inside it, and its bytes are zero already.
        unsafe {
            // A kernel may refuse the advice, which only costs speed.
            let _ = mm::madvise(
                pointer.cast(),
                (range.end - start) as usize,
                mm::Advice::LinuxHugepage,
            );
            // RAM shares its first huge page with the code and the null guard. Once their rights differ,
            // the kernel would allocate and free 512 small pages instead.
            if start < range.start && first_page.end <= range.end {
                mapping.protect_range(
                    first_page.clone(),
                    MprotectFlags::READ | MprotectFlags::WRITE,
                )?;
                pointer.write_volatile(0);
                mapping.protect_range(first_page, MprotectFlags::empty())?;
            }
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn request_huge_pages(_: &mut Mapping, _: &[Range<u64>]) -> io::Result<()> {
    Ok(())
}
