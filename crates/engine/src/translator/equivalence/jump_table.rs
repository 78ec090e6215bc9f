//! Recognizes the instructions that jump or call through a table.

use std::collections::BTreeSet;

use iced_x86::{Code, OpKind, Register};

use super::host::{Host, HostCode, convert_register};
use super::{Proof, require};
use crate::translator::x86::{HostRegister, RDX};

const OUTSIDE_IMAGE: &str = "a table leaves the image";

/// Continues at entry `i` of the table if `pc` holds `first_pc + stride * i`, and otherwise jumps to `default_address`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TableLookup {
    pub pc: HostRegister,
    first_pc: u64,
    stride: u64,
    table_address: u64,
    entry_count: usize,
    pub default_address: u64,
}

impl TableLookup {
    /// Decodes the following instructions and advances `host` past them.
    ///
    /// ```text
    /// lea  scratch, [pc - first_pc]
    /// test scratch, !(stride * (entry_count - 1))
    /// jne  default_address
    /// lea  scratch, [table_address - 8 / stride * first_pc]
    /// jmp  [scratch + 8 / stride * pc]
    /// ```
    pub fn decode(host: &mut Host, code: &mut HostCode) -> Proof<Self> {
        let [subtraction, test, branch, base, jump] =
            [(); _].map(|()| host.fetch_instruction(code));
        let (subtraction, test, branch, base, jump) = (subtraction?, test?, branch?, base?, jump?);
        let (pc, scratch) = (subtraction.memory_base(), subtraction.op0_register());
        let offset_mask = !test.immediate32to64() as u64;
        let scale = u64::from(jump.memory_index_scale());
        let stride = 8 / scale;
        let entry_count = (offset_mask / stride).wrapping_add(1) as usize;
        let is_lookup = [subtraction, test, branch, base].map(|instruction| instruction.code())
            == [Code::Lea_r64_m, Code::Test_rm64_imm32, Code::Jne_rel32_64, Code::Lea_r64_m]
            && jump.code() == Code::Jmp_rm64
            && (pc.is_gpr64() && pc != scratch && subtraction.memory_index() == Register::None)
            && (test.op0_kind() == OpKind::Register && test.op0_register() == scratch)
            && (offset_mask.is_multiple_of(stride) && entry_count.is_power_of_two())
            && [base.op0_register(), base.memory_base()] == [scratch, Register::RIP]
            && (jump.op0_kind() == OpKind::Memory && !jump.has_segment_prefix())
            && jump.memory_displacement64() == 0
            && (jump.memory_base(), jump.memory_index()) == (scratch, pc);
        require(is_lookup, "a table lookup has unexpected instructions")?;
        (host[convert_register(scratch)?], host.flags) = (None, None);
        let first_pc = subtraction.memory_displacement64().wrapping_neg();
        Ok(Self {
            pc: convert_register(pc)?,
            first_pc,
            stride,
            table_address: base.memory_displacement64().wrapping_add(first_pc.wrapping_mul(scale)),
            entry_count,
            default_address: branch.near_branch_target(),
        })
    }

    fn read_entries<'a>(&self, code: &HostCode<'a>) -> Proof<&'a [[u8; 8]]> {
        code.read_table(self.table_address, self.entry_count).ok_or(OUTSIDE_IMAGE)
    }

    /// Returns the host address that `pc` leads to.
    pub fn find_target(&self, pc: u64, code: &HostCode) -> Proof<u64> {
        let (offset, stride) = (pc.wrapping_sub(self.first_pc) as usize, self.stride as usize);
        let entry =
            self.read_entries(code)?.get(offset / stride).filter(|_| offset.is_multiple_of(stride));
        Ok(entry.map_or(self.default_address, |&entry| u64::from_le_bytes(entry)))
    }

    /// Returns each pc that leads to another host address than the default, with that address.
    pub fn list_targets(&self, code: &mut HostCode) -> Proof<Vec<(u64, u64)>> {
        code.charge_work(self.entry_count.saturating_mul(4))?;
        let targets = (0..).zip(self.read_entries(code)?).map(|(index, &entry): (u64, _)| {
            (self.first_pc.wrapping_add(self.stride * index), u64::from_le_bytes(entry))
        });
        Ok(targets.filter(|&(_, address)| address != self.default_address).collect())
    }
}

/// Calls some entry of a table. Each must be right for every guest address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TableCall {
    table_address: u64,
    entry_count: usize,
}

impl TableCall {
    /// Decodes the following instructions and advances `host` past them.
    ///
    /// ```text
    /// lea  edx, [any hash]
    /// and  edx, 8 * (entry_count - 1)
    /// add  rdx, [word in the image]                   ; holds table_address
    /// call [rdx]
    /// ```
    pub fn decode(host: &mut Host, code: &mut HostCode) -> Proof<Self> {
        let [hash, mask, addition, call] = [(); _].map(|()| host.fetch_instruction(code));
        let (hash, mask, addition, call) = (hash?, mask?, addition?, call?);
        let is_call = [hash, addition, call].map(|instruction| instruction.code())
            == [Code::Lea_r32_m, Code::Add_r64_rm64, Code::Call_rm64]
            && matches!(mask.code(), Code::And_rm32_imm8 | Code::And_rm32_imm32)
            && [hash, mask, addition].map(|instruction| instruction.op0_register())
                == [Register::EDX, Register::EDX, Register::RDX]
            && (mask.immediate(1) as u32).is_multiple_of(8)
            && [addition.memory_base(), call.memory_base()] == [Register::RIP, Register::RDX]
            && (call.memory_index(), call.memory_displacement64()) == (Register::None, 0)
            && !(addition.has_segment_prefix() || call.has_segment_prefix());
        require(is_call, "a call through a table has unexpected instructions")?;
        (host[RDX], host.flags) = (None, None);
        let word = code.read_table(addition.memory_displacement64(), 1).ok_or(OUTSIDE_IMAGE)?[0];
        let entry_count = mask.immediate(1) as u32 as usize / 8 + 1;
        Ok(Self { table_address: u64::from_le_bytes(word), entry_count })
    }

    /// Returns the distinct host addresses in the table.
    pub fn list_targets(&self, code: &mut HostCode) -> Proof<BTreeSet<u64>> {
        let entries = code.read_table(self.table_address, self.entry_count).ok_or(OUTSIDE_IMAGE)?;
        code.charge_work(entries.len())?;
        Ok(entries.iter().copied().map(u64::from_le_bytes).collect())
    }
}
