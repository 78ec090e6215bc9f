//! Executes AVX and FMA instructions symbolically. Only the low 8 bytes of a vector register are modelled,
//! and no supported instruction moves other bytes into them.

use gerdt_vm::float::{FloatOperation, Format, IntegerType};
use iced_x86::{Mnemonic, OpKind};

use super::float_terms::{FloatTerm, count_bits};
use super::host::{Flags, Operand};
use super::host_instructions::{Step, UNSUPPORTED};
use super::terms::{Bit, Gate, Word, ZERO};
use super::{Proof, require};

/// Returns the operation and the format of an arithmetic instruction, and the indices of its operands.
fn decode_arithmetic(mnemonic: Mnemonic) -> Option<(FloatOperation, Format, &'static [u32])> {
    use Mnemonic as M;
    let fuse = |negates_product, negates_addend| FloatOperation::MulAdd {
        negates_product,
        negates_addend,
    };
    let instructions: [([Mnemonic; 2], FloatOperation, &[u32]); 14] = [
        ([M::Vaddss, M::Vaddsd], FloatOperation::Add, &[1, 2]),
        ([M::Vsubss, M::Vsubsd], FloatOperation::Sub, &[1, 2]),
        ([M::Vmulss, M::Vmulsd], FloatOperation::Mul, &[1, 2]),
        ([M::Vdivss, M::Vdivsd], FloatOperation::Div, &[1, 2]),
        ([M::Vsqrtss, M::Vsqrtsd], FloatOperation::Sqrt, &[2]),
        ([M::Vcvtsd2ss, M::Vcvtss2sd], FloatOperation::Convert, &[2]),
        ([M::Vfmadd132ss, M::Vfmadd132sd], fuse(false, false), &[0, 2, 1]),
        ([M::Vfmsub132ss, M::Vfmsub132sd], fuse(false, true), &[0, 2, 1]),
        ([M::Vfnmadd132ss, M::Vfnmadd132sd], fuse(true, false), &[0, 2, 1]),
        ([M::Vfnmsub132ss, M::Vfnmsub132sd], fuse(true, true), &[0, 2, 1]),
        ([M::Vfmadd231ss, M::Vfmadd231sd], fuse(false, false), &[1, 2, 0]),
        ([M::Vfmsub231ss, M::Vfmsub231sd], fuse(false, true), &[1, 2, 0]),
        ([M::Vfnmadd231ss, M::Vfnmadd231sd], fuse(true, false), &[1, 2, 0]),
        ([M::Vfnmsub231ss, M::Vfnmsub231sd], fuse(true, true), &[1, 2, 0]),
    ];
    let (mnemonics, operation, indices) =
        instructions.into_iter().find(|row| row.0.contains(&mnemonic))?;
    Some((operation, select_format(mnemonic == mnemonics[0]), indices))
}

fn select_format(is_single: bool) -> Format {
    if is_single { Format::Single } else { Format::Double }
}

impl Step<'_, '_> {
    /// Executes an instruction that has a vector register as an operand.
    pub fn execute_vector_instruction(&mut self) -> Proof {
        let (mnemonic, (destination, _)) = (self.instruction.mnemonic(), self.decode_operand(0)?);
        let word = match mnemonic {
            Mnemonic::Vmovaps
            | Mnemonic::Vmovsd
            | Mnemonic::Vmovq
            | Mnemonic::Vmovss
            | Mnemonic::Vmovd => {
                let width =
                    if matches!(mnemonic, Mnemonic::Vmovss | Mnemonic::Vmovd) { 32 } else { 64 };
                let has_registers =
                    [0, 1].map(|index| self.instruction.op_kind(index)) == [OpKind::Register; 2];
                require(
                    self.instruction.op_count() == 2
                        && (has_registers || mnemonic != Mnemonic::Vmovaps),
                    UNSUPPORTED,
                )?;
                let (source, _) = self.decode_operand(1)?;
                return self.move_operand(destination, source, width);
            }
            Mnemonic::Vcomiss | Mnemonic::Vcomisd | Mnemonic::Vucomiss | Mnemonic::Vucomisd => {
                self.host.flags = Some(self.compute_flags()?);
                return Ok(());
            }
            Mnemonic::Vcmpss | Mnemonic::Vcmpsd => {
                let operations = [FloatOperation::Eq, FloatOperation::Lt, FloatOperation::Le];
                let operation = *operations
                    .get(usize::from(self.instruction.immediate8()))
                    .ok_or(UNSUPPORTED)?;
                let format = select_format(mnemonic == Mnemonic::Vcmpss);
                let operands = [self.read_operand(1)?, self.read_operand(2)?];
                let bit = self.compare_floats(operation, format, operands);
                let mask = self.terms.create_word(|_| bit);
                self.terms.forget_upper_bits(mask, count_bits(format))
            }
            Mnemonic::Vminss | Mnemonic::Vminsd | Mnemonic::Vmaxss | Mnemonic::Vmaxsd => {
                let format = select_format(matches!(mnemonic, Mnemonic::Vminss | Mnemonic::Vmaxss));
                let [first, second] = [self.read_operand(1)?, self.read_operand(2)?];
                let is_minimum = matches!(mnemonic, Mnemonic::Vminss | Mnemonic::Vminsd);
                let operands = if is_minimum { [first, second] } else { [second, first] };
                let gate = Gate::Select(self.compare_floats(FloatOperation::Lt, format, operands));
                let word = self.terms.apply_gate(gate, first, second);
                self.terms.forget_upper_bits(word, count_bits(format))
            }
            Mnemonic::Vandps | Mnemonic::Vorps | Mnemonic::Vxorps => self.combine_vectors()?,
            Mnemonic::Vblendvps | Mnemonic::Vblendvpd => {
                let width = count_bits(select_format(mnemonic == Mnemonic::Vblendvps));
                let [unset, set, mask] = [1, 2, 3].map(|index| self.read_vector(index));
                let gate = Gate::Select(self.terms.get_bits(mask?)[width as usize - 1]);
                let word = self.terms.apply_gate(gate, set?, unset?);
                self.terms.forget_upper_bits(word, width)
            }
            Mnemonic::Vcvtsi2ss | Mnemonic::Vcvtsi2sd => {
                let (word, width) =
                    self.host.read_sized_operand(self.instruction, 2, self.code, self.terms)?;
                let operation = FloatOperation::FromInteger(if width == 32 {
                    IntegerType::I32
                } else {
                    IntegerType::I64
                });
                let format = select_format(mnemonic == Mnemonic::Vcvtsi2ss);
                let word = self.apply_float(operation, format, &[word]);
                self.terms.forget_upper_bits(word, count_bits(format))
            }
            _ => {
                let (operation, format, indices) =
                    decode_arithmetic(mnemonic).ok_or(UNSUPPORTED)?;
                let operands = indices
                    .iter()
                    .map(|&index| self.read_operand(index))
                    .collect::<Proof<Vec<_>>>()?;
                let exact = self.apply_float(operation, format, &operands);
                if self.code.assumes_numbers {
                    let is_conversion = operation == FloatOperation::Convert;
                    let source_format = if is_conversion { format.get_other() } else { format };
                    self.host.consume_results(&operands, source_format, self.terms);
                    self.host.unchecked_results.push((self.terms.get_bits(exact)[0], format));
                    self.terms.forget_upper_bits(exact, count_bits(format))
                } else {
                    self.terms.create_raw(exact, format)
                }
            }
        };
        self.host.set_content(destination, Some(word))
    }

    fn apply_float(
        &mut self,
        operation: FloatOperation,
        format: Format,
        operands: &[Word],
    ) -> Word {
        let operands = std::array::from_fn(|index| *operands.get(index).unwrap_or(&ZERO));
        self.terms.apply_float(
            FloatTerm { operation, format, rounding: None, operands },
            &mut self.host.effects,
        )
    }

    fn compare_floats(
        &mut self,
        operation: FloatOperation,
        format: Format,
        operands: [Word; 2],
    ) -> Bit {
        let word = self.apply_float(operation, format, &operands);
        self.terms.get_bits(word)[0]
    }

    fn compute_flags(&mut self) -> Proof<Flags> {
        let mnemonic = self.instruction.mnemonic();
        let format = select_format(matches!(mnemonic, Mnemonic::Vcomiss | Mnemonic::Vucomiss));
        let operands = [self.read_operand(1)?, self.read_operand(0)?];
        if matches!(mnemonic, Mnemonic::Vucomiss | Mnemonic::Vucomisd) {
            require(operands[0] == operands[1], UNSUPPORTED)?;
            return Ok(Flags::SelfComparison {
                is_ordered: self.compare_floats(FloatOperation::Eq, format, operands),
            });
        }
        let [is_above, is_not_below] = [FloatOperation::Lt, FloatOperation::Le]
            .map(|operation| self.compare_floats(operation, format, operands));
        self.host.consume_results(&operands, format, self.terms);
        let is_equal = self
            .code
            .assumes_numbers
            .then(|| self.compare_floats(FloatOperation::Eq, format, operands));
        Ok(Flags::FloatComparison { is_above, is_not_below, is_equal })
    }

    /// Reads the low 8 bytes of an operand of 16. Further fields of the frame follow each constant.
    fn read_vector(&mut self, index: u32) -> Proof<Word> {
        let (operand @ (Operand::Register(_) | Operand::Constant(_)), _) =
            self.decode_operand(index)?
        else {
            return Err(UNSUPPORTED);
        };
        self.host.read_operand(operand, 64, self.code, self.terms)
    }

    fn combine_vectors(&mut self) -> Proof<Word> {
        let (mnemonic, instruction) = (self.instruction.mnemonic(), self.instruction);
        let is_repeated = instruction.op2_kind() == OpKind::Register
            && instruction.op1_register() == instruction.op2_register();
        if mnemonic == Mnemonic::Vxorps && is_repeated {
            return Ok(ZERO);
        }
        let (left, right) = (self.read_vector(1)?, self.read_vector(2)?);
        Ok(match mnemonic {
            Mnemonic::Vandps => self.terms.apply_gate(Gate::And, left, right),
            Mnemonic::Vxorps => self.terms.apply_gate(Gate::Xor, left, right),
            _ => self.terms.apply_or(left, right),
        })
    }
}
