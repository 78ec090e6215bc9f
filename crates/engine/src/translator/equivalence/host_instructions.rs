//! Executes x86-64 instructions symbolically, except branches, calls, returns and divisions.

use gerdt_vm::instruction::Condition;
use gerdt_vm::instruction::Operation::{self, *};
use iced_x86::{Code, ConditionCode, Instruction, Mnemonic, OpKind, Register};

use super::host::{
    Flags, Host, HostCode, Operand, UNDEFINED, convert_register, find_frame_location,
};
use super::terms::{Bit, FALSE, Gate, Terms, Word, ZERO, invert_bit};
use super::{Proof, require};
use crate::translator::frame::STACK_LIMIT;
use crate::translator::x86::{RAX, RDX};

pub const UNSUPPORTED: &str = "an instruction is unsupported";

/// The execution of one instruction.
pub struct Step<'a, 'b> {
    pub host: &'a mut Host,
    pub instruction: &'a Instruction,
    pub code: &'a mut HostCode<'b>,
    pub terms: &'a mut Terms,
}

fn is_conditional_move(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    matches!(
        instruction.mnemonic(),
        Cmove
            | Cmovne
            | Cmovb
            | Cmovae
            | Cmova
            | Cmovbe
            | Cmovl
            | Cmovge
            | Cmovg
            | Cmovle
            | Cmovp
            | Cmovnp
    )
}

/// Returns the register that is the operand of `instruction` at `index`, or `Register::None`.
fn get_register(instruction: &Instruction, index: u32) -> Register {
    match instruction.op_kind(index) {
        OpKind::Register => instruction.op_register(index),
        _ => Register::None,
    }
}

impl Host {
    /// Returns the condition of `instruction`.
    pub fn test_flags(&self, instruction: &Instruction, terms: &mut Terms) -> Proof<Bit> {
        self.test_condition_code(instruction.condition_code(), terms)
    }

    fn test_condition_code(&self, code: ConditionCode, terms: &mut Terms) -> Proof<Bit> {
        let ([left, right], width) = match (self.flags.ok_or(UNDEFINED)?, code) {
            (Flags::Comparison { operands, width }, _) => (operands, width),
            (Flags::FloatComparison { is_above: bit, .. }, ConditionCode::a)
            | (Flags::FloatComparison { is_not_below: bit, .. }, ConditionCode::ae)
            | (Flags::FloatComparison { is_equal: Some(bit), .. }, ConditionCode::e)
            | (Flags::SelfComparison { is_ordered: bit }, ConditionCode::np) => return Ok(bit),
            (Flags::FloatComparison { is_above: bit, .. }, ConditionCode::be)
            | (Flags::FloatComparison { is_not_below: bit, .. }, ConditionCode::b)
            | (Flags::FloatComparison { is_equal: Some(bit), .. }, ConditionCode::ne)
            | (Flags::SelfComparison { is_ordered: bit }, ConditionCode::p) => {
                return Ok(invert_bit(bit));
            }
            _ => return Err(UNDEFINED),
        };
        let (condition, mut operands) = match code {
            ConditionCode::e => (Condition::Eq, [left, right]),
            ConditionCode::ne => (Condition::Ne, [left, right]),
            ConditionCode::b => (Condition::Ltu, [left, right]),
            ConditionCode::ae => (Condition::Geu, [left, right]),
            ConditionCode::a => (Condition::Ltu, [right, left]),
            ConditionCode::be => (Condition::Geu, [right, left]),
            ConditionCode::l => (Condition::Lt, [left, right]),
            ConditionCode::ge => (Condition::Ge, [left, right]),
            ConditionCode::g => (Condition::Lt, [right, left]),
            ConditionCode::le => (Condition::Ge, [right, left]),
            _ => return Err(UNSUPPORTED),
        };
        if matches!(condition, Condition::Lt | Condition::Ge) {
            operands = operands.map(|word| terms.extend_sign(word, width));
        }
        Ok(terms.test_condition(condition, operands[0], operands[1]))
    }

    /// Executes the fetched `instruction`.
    pub fn execute_instruction(
        &mut self,
        instruction: &Instruction,
        code: &mut HostCode,
        terms: &mut Terms,
    ) -> Proof {
        let mut step = Step { host: self, instruction, code, terms };
        match (instruction.code(), get_register(instruction, 0)) {
            (Code::Jmp_rel8_64 | Code::Jmp_rel32_64, _) => {
                self.address = instruction.near_branch_target()
            }
            (Code::Sub_rm64_imm8 | Code::Sub_rm64_imm32, Register::R15) => {
                self.effects.step_count += instruction.immediate(1) as i64;
                self.flags = Some(Flags::Budget);
            }
            (Code::Cmp_r64_rm64, Register::RSP) => {
                require(find_frame_location(instruction) == Some(STACK_LIMIT), UNSUPPORTED)?;
                self.flags = Some(Flags::Stack);
            }
            (Code::Lea_r64_m, _) if instruction.memory_base() == Register::R15 => {
                step.count_conditional_steps()?
            }
            (Code::Push_rm64, _) => step.move_through_stack()?,
            (Code::Cdq | Code::Cqo | Code::Mul_rm64 | Code::Imul_rm64, _) => {
                step.compute_upper_half()?
            }
            _ if (0..instruction.op_count())
                .any(|index| get_register(instruction, index).is_vector_register()) =>
            {
                step.execute_vector_instruction()?
            }
            _ => step.update_destination()?,
        }
        Ok(())
    }
}

impl Step<'_, '_> {
    pub fn decode_operand(&mut self, index: u32) -> Proof<(Operand, u32)> {
        self.host.decode_operand(self.instruction, index, self.code, self.terms)
    }

    pub fn read_operand(&mut self, index: u32) -> Proof<Word> {
        Ok(self.host.read_sized_operand(self.instruction, index, self.code, self.terms)?.0)
    }

    /// Executes `lea scratch, [r15 - steps]` and `cmovcc r15, scratch`.
    fn count_conditional_steps(&mut self) -> Proof {
        let (scratch, next) =
            (self.instruction.op0_register(), self.host.fetch_instruction(self.code)?);
        let is_pair = self.instruction.memory_index() == Register::None
            && is_conditional_move(&next)
            && [0, 1].map(|index| get_register(&next, index)) == [Register::R15, scratch];
        let condition = self.host.test_flags(&next, self.terms)?;
        self.host
            .effects
            .count_steps_if(condition, -(self.instruction.memory_displacement64() as i64));
        self.host[convert_register(scratch)?] = None;
        require(is_pair, UNSUPPORTED)
    }

    /// Executes `push source` and `pop destination`.
    fn move_through_stack(&mut self) -> Proof {
        let ((source, _), next) =
            (self.decode_operand(0)?, self.host.fetch_instruction(self.code)?);
        require(next.code() == Code::Pop_rm64, UNSUPPORTED)?;
        let (destination, _) = self.host.decode_operand(&next, 0, self.code, self.terms)?;
        self.move_operand(destination, source, 64)
    }

    pub fn move_operand(&mut self, destination: Operand, source: Operand, width: u32) -> Proof {
        let is_guest =
            |operand| matches!(operand, Operand::GuestMemory(_) | Operand::GuestView(..));
        if width == 64 && !is_guest(destination) && !is_guest(source) {
            return self.host.set_content(destination, self.host.get_content(source));
        }
        let word = self.host.read_operand(source, width, self.code, self.terms)?;
        self.host.write_operand(destination, width, word, self.terms)
    }

    /// Executes an instruction that extends or multiplies `rax` into `rdx`.
    fn compute_upper_half(&mut self) -> Proof {
        let left = self.host[RAX].ok_or(UNDEFINED)?;
        self.host[RDX] = Some(match self.instruction.mnemonic() {
            Mnemonic::Cqo => self.terms.apply_constant(Sra, left, 63),
            Mnemonic::Cdq => {
                let sign = self.terms.apply_constant(Sraw, left, 31);
                self.terms.truncate_word(sign, 32)
            }
            mnemonic => {
                let right = self.read_operand(0)?;
                (self.host[RAX], self.host.flags) = (None, None);
                self.terms.apply_operation(
                    if mnemonic == Mnemonic::Mul { Mulhu } else { Mulh },
                    left,
                    right,
                )
            }
        });
        Ok(())
    }

    /// Executes an instruction whose only outputs are its explicit operands and the flags.
    fn update_destination(&mut self) -> Proof {
        let (destination, width) = self.decode_operand(0)?;
        let word = match self.instruction.mnemonic() {
            Mnemonic::Mov => {
                let (source, _) = self.decode_operand(1)?;
                return self.move_operand(destination, source, width);
            }
            Mnemonic::Cmp | Mnemonic::Test => return self.compare_operands(width),
            Mnemonic::Xchg if matches!(destination, Operand::Register(_)) => {
                let (left, right, (source, _)) =
                    (self.read_operand(0)?, self.read_operand(1)?, self.decode_operand(1)?);
                self.host.write_operand(source, width, left, self.terms)?;
                right
            }
            Mnemonic::Sete
            | Mnemonic::Setne
            | Mnemonic::Setb
            | Mnemonic::Setae
            | Mnemonic::Seta
            | Mnemonic::Setbe
            | Mnemonic::Setl
            | Mnemonic::Setge
            | Mnemonic::Setg
            | Mnemonic::Setp
            | Mnemonic::Setnp
            | Mnemonic::Setle => {
                let condition = self.host.test_flags(self.instruction, self.terms)?;
                self.terms.widen_bit(condition)
            }
            _ if width < 32 => return Err(UNSUPPORTED),
            _ => self.compute_result(width)?,
        };
        self.host.write_operand(destination, width, word, self.terms)
    }

    /// `test` sets the flags like a comparison of the conjunction with zero.
    fn compare_operands(&mut self, width: u32) -> Proof {
        let (left, right) = (self.read_operand(0)?, self.read_operand(1)?);
        let operands = match self.instruction.mnemonic() {
            Mnemonic::Cmp => [left, self.terms.truncate_word(right, width)],
            _ if left == right => [left, ZERO],
            _ => [self.terms.apply_operation(And, left, right), ZERO],
        };
        self.host.flags = Some(Flags::Comparison { operands, width });
        Ok(())
    }

    /// Applies the first of `operations` if `width` is 64, and otherwise the second.
    fn apply_operation(
        &mut self,
        operations: [Operation; 2],
        width: u32,
        left: Word,
        right: Word,
    ) -> Word {
        self.terms.compute_low_bits(operations[usize::from(width == 32)], left, right)
    }

    /// Applies one of `operations` to the last two operands.
    fn combine_operands(&mut self, operations: [Operation; 2], width: u32) -> Proof<Word> {
        let first_index = self.instruction.op_count().checked_sub(2).ok_or(UNSUPPORTED)?;
        let (left, right) = (self.read_operand(first_index)?, self.read_operand(first_index + 1)?);
        Ok(self.apply_operation(operations, width, left, right))
    }

    /// Returns the low `width` bits of the result, where `width` is 32 or 64.
    fn compute_result(&mut self, width: u32) -> Proof<Word> {
        match self.instruction.mnemonic() {
            Mnemonic::Movzx => self.read_operand(1),
            Mnemonic::Movsx | Mnemonic::Movsxd => {
                let (word, source_width) =
                    self.host.read_sized_operand(self.instruction, 1, self.code, self.terms)?;
                Ok(self.terms.extend_sign(word, source_width))
            }
            Mnemonic::Lea => self.compute_address(width),
            Mnemonic::Shlx => self.combine_operands([Sll, Sllw], width),
            Mnemonic::Shrx => self.combine_operands([Srl, Srlw], width),
            Mnemonic::Sarx => self.combine_operands([Sra, Sraw], width),
            Mnemonic::Rorx => {
                let amount = usize::from(self.instruction.immediate8());
                self.permute_bits(1, width, |index| (index + amount) % width as usize)
            }
            Mnemonic::Bswap => self.permute_bits(0, width, |index| index ^ (width as usize - 8)),
            // With equal destinations, only the upper half is written.
            Mnemonic::Mulx
                if width == 64
                    && self.instruction.op0_register() == self.instruction.op1_register() =>
            {
                let (left, right) = (self.host[RDX].ok_or(UNDEFINED)?, self.read_operand(2)?);
                Ok(self.terms.apply_operation(Mulhu, left, right))
            }
            _ if is_conditional_move(self.instruction) => {
                let gate = Gate::Select(self.host.test_flags(self.instruction, self.terms)?);
                let (source, previous) = (self.read_operand(1)?, self.read_operand(0)?);
                Ok(self.terms.apply_gate(gate, source, previous))
            }
            _ => self.compute_arithmetic(width).inspect(|_| self.host.flags = None),
        }
    }

    /// The same for the instructions that change the flags.
    fn compute_arithmetic(&mut self, width: u32) -> Proof<Word> {
        let operations = match self.instruction.mnemonic() {
            Mnemonic::Add => [Add, Addw],
            Mnemonic::Sub => [Sub, Subw],
            Mnemonic::And => [And; 2],
            Mnemonic::Or => [Or; 2],
            Mnemonic::Xor => [Xor; 2],
            Mnemonic::Imul => [Mul, Mulw],
            Mnemonic::Shl => [Sll, Sllw],
            Mnemonic::Shr => [Srl, Srlw],
            Mnemonic::Sar => [Sra, Sraw],
            Mnemonic::Neg => {
                let word = self.read_operand(0)?;
                return Ok(self.apply_operation([Sub, Subw], width, ZERO, word));
            }
            Mnemonic::Adc => {
                let carry = self.host.test_condition_code(ConditionCode::b, self.terms)?;
                let (sum, carry) =
                    (self.combine_operands([Add, Addw], width)?, self.terms.widen_bit(carry));
                return Ok(self.apply_operation([Add, Addw], width, sum, carry));
            }
            _ => return Err(UNSUPPORTED),
        };
        self.combine_operands(operations, width)
    }

    fn compute_address(&mut self, width: u32) -> Proof<Word> {
        let instruction = self.instruction;
        require(
            instruction.memory_base().is_gpr64() || instruction.memory_index().is_gpr64(),
            UNSUPPORTED,
        )?;
        let [base, index] = self.host.read_address_registers(instruction)?;
        let index =
            self.terms.apply_constant(Sll, index, instruction.memory_index_scale().ilog2().into());
        let sum = self.apply_operation([Add, Addw], width, base, index);
        Ok(self.apply_operation(
            [Add, Addw],
            width,
            sum,
            Word::Constant(instruction.memory_displacement64()),
        ))
    }

    /// Returns a word of `width` bits that has bit `get_source(i)` of the operand at each position `i`.
    fn permute_bits(
        &mut self,
        operand_index: u32,
        width: u32,
        get_source: impl Fn(usize) -> usize,
    ) -> Proof<Word> {
        let word = self.read_operand(operand_index)?;
        let bits = self.terms.get_bits(word);
        Ok(self.terms.create_word(|index| {
            if index < width as usize { bits[get_source(index)] } else { FALSE }
        }))
    }
}
