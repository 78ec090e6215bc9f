//! Recognizes wide loads, wide stores and byte swaps that the guest's compiler has split into bytes.

use super::ir::{Expression, Operator, Sum, Tree, Value};
use super::simplifier::Builder;

/// Bounds the expressions that one search visits.
const MAX_VISIT_COUNT: u32 = 64;
/// Fused accesses lie among this many consecutive values.
const MAX_DISTANCE: usize = 96;

/// The origin of one byte of a value.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Byte {
    Zero,
    /// The byte at this index of another value.
    Copy(Value, u8),
    /// Eight copies of the highest bit of such a byte.
    Sign(Value, u8),
}

/// The least significant byte is first.
type Bytes = [Byte; 8];

impl Byte {
    fn get_sign(self) -> Self {
        match self {
            Self::Copy(value, index) => Self::Sign(value, index),
            _ => self,
        }
    }
}

fn extend_bytes(bytes: &[Byte], is_signed: bool) -> Bytes {
    let filler = if is_signed { bytes[bytes.len() - 1].get_sign() } else { Byte::Zero };
    std::array::from_fn(|index| *bytes.get(index).unwrap_or(&filler))
}

struct ByteTracer<'a> {
    tree: &'a Tree,
    visit_count: u32,
}

impl ByteTracer<'_> {
    fn trace_value(&mut self, value: Value) -> Bytes {
        self.visit_count += 1;
        let own_bytes: Bytes = std::array::from_fn(|index| Byte::Copy(value, index as u8));
        let bytes = match self.tree.expressions[value] {
            Expression::Load { byte_count, is_signed, .. } => {
                Some(extend_bytes(&own_bytes[..byte_count.into()], is_signed))
            }
            _ if self.visit_count > MAX_VISIT_COUNT => None,
            Expression::Extract { source, byte_offset, byte_count, is_signed } => {
                Some(extend_bytes(
                    &self.trace_value(source)[byte_offset.into()..][..byte_count.into()],
                    is_signed,
                ))
            }
            Expression::SwapBytes { source, width } => {
                let bytes = &mut self.trace_value(source)[..width.into()];
                bytes.reverse();
                Some(extend_bytes(bytes, false))
            }
            Expression::Binary { operator, width, left, right } => {
                self.trace_binary(operator, width, left, right)
            }
            _ => None,
        };
        bytes.unwrap_or(own_bytes)
    }

    fn trace_binary(
        &mut self,
        operator: Operator,
        width: u8,
        left: Value,
        right: Value,
    ) -> Option<Bytes> {
        let bytes = &mut self.trace_value(left)[..width.into()];
        match (operator, self.tree.get_constant(right)) {
            (Operator::Shl, Some(amount)) if amount % 8 == 0 => {
                bytes.rotate_right(amount as usize / 8);
                bytes[..amount as usize / 8].fill(Byte::Zero);
            }
            (Operator::Shr, Some(amount)) if amount % 8 == 0 => {
                bytes[..amount as usize / 8].fill(Byte::Zero);
                bytes.rotate_left(amount as usize / 8);
            }
            (Operator::And, Some(mask)) => {
                for (byte, mask) in
                    bytes.iter_mut().zip(mask.to_le_bytes()).filter(|(_, mask)| *mask != 0xff)
                {
                    *byte = (mask == 0).then_some(Byte::Zero)?;
                }
            }
            (Operator::Or, None) => {
                for (byte, other) in bytes
                    .iter_mut()
                    .zip(self.trace_value(right))
                    .filter(|(_, other)| *other != Byte::Zero)
                {
                    *byte = (*byte == Byte::Zero).then_some(other)?;
                }
            }
            _ => return None,
        }
        Some(extend_bytes(bytes, false))
    }
}

/// Returns the lowest of `positions` and whether they descend, if they are consecutive.
fn match_sequence(positions: &[i64]) -> Option<(i64, bool)> {
    let has_stride = |stride| positions.windows(2).all(|pair| pair[1] - pair[0] == stride);
    (has_stride(1) || has_stride(-1)).then_some((*positions.iter().min()?, has_stride(-1)))
}

impl Builder {
    /// Returns `left | right` if that has consecutive bytes of memory or of one value, in either order.
    pub fn fuse_bytes(&mut self, width: u8, left: Value, right: Value) -> Option<Value> {
        let bytes = ByteTracer { tree: &self.tree, visit_count: 0 }.trace_binary(
            Operator::Or,
            width,
            left,
            right,
        )?;
        let get_origin = |byte: &Byte| match *byte {
            Byte::Copy(value, index) => Some((value, i64::from(index))),
            _ => None,
        };
        let origins: Vec<_> = bytes.iter().map_while(get_origin).collect();
        let byte_count @ (2 | 4 | 8) = origins.len() as u8 else { return None };
        let is_signed = [false, true].into_iter().find(|&is_signed| {
            extend_bytes(&bytes[..origins.len()], is_signed)[..width.into()]
                == bytes[..width.into()]
        })?;
        let (mut value, is_reversed) = if origins.iter().all(|origin| origin.0 == origins[0].0) {
            let indices: Vec<_> = origins.iter().map(|origin| origin.1).collect();
            let (0, is_reversed) = match_sequence(&indices)? else { return None };
            (origins[0].0, is_reversed)
        } else {
            self.fuse_loads(&origins, is_signed)?
        };
        if is_reversed {
            let swap_width = byte_count.max(4);
            value = self.add_value(Expression::SwapBytes { source: value, width: swap_width });
            value = self.add_shift(Operator::Shr, swap_width, value, 8 * (swap_width - byte_count));
        }
        let value = self.add_extension(value, byte_count, is_signed);
        Some(self.add_extension(value, width, false))
    }

    /// Replaces the loads in `origins` by parts of one load. Returns it, and whether `origins` descend.
    ///
    /// It reads exactly their bytes, so it faults if and only if one of them would.
    fn fuse_loads(&mut self, origins: &[(Value, i64)], is_signed: bool) -> Option<(Value, bool)> {
        let get_load = |&(value, _): &(Value, i64)| match self.tree.expressions[value] {
            Expression::Load { address, byte_count, is_signed } => {
                Some((value, address, byte_count, is_signed))
            }
            _ => None,
        };
        let loads: Vec<_> = origins.iter().map(get_load).collect::<Option<_>>()?;
        let offsets: Vec<_> = loads
            .iter()
            .zip(origins)
            .map(|(load, origin)| i64::from(load.1.offset) + origin.1)
            .collect();
        let (start, is_reversed) = match_sequence(&offsets)?;
        let address = Sum { offset: start.try_into().ok()?, ..loads[0].1 };
        let is_part = |&(_, part, byte_count, _): &(Value, Sum, u8, bool)| {
            part.base == address.base
                && (start..=start + origins.len() as i64 - i64::from(byte_count))
                    .contains(&part.offset.into())
        };
        if !loads.iter().all(is_part) {
            return None;
        }
        let (block_index, position) =
            self.find_first_load(&Vec::from_iter(origins.iter().map(|origin| origin.0)))?;
        let source = self.tree.create_value(Expression::Load {
            address,
            byte_count: origins.len() as u8,
            is_signed,
        });
        self.tree.blocks[block_index].values.insert(position, source);
        for (load, part, byte_count, is_signed) in loads {
            let byte_offset = (part.offset - address.offset) as u8;
            // The parts of an earlier, narrower fusion then no longer need `load`.
            for &value in &self.tree.blocks[block_index].values[position..] {
                if let Expression::Extract {
                    source: whole,
                    byte_offset: offset,
                    byte_count: count,
                    ..
                } = &mut self.tree.expressions[value]
                    && *whole == load
                    && *offset + *count <= byte_count
                {
                    (*whole, *offset) = (source, *offset + byte_offset);
                }
            }
            self.tree.expressions[load] =
                Expression::Extract { source, byte_offset, byte_count, is_signed };
        }
        Some((source, is_reversed))
    }

    /// Returns the block and the position of the first of `loads`, if no branch or store lies between them.
    fn find_first_load(&self, loads: &[Value]) -> Option<(usize, usize)> {
        let find_load = |load: &Value| {
            Some(self.list_earlier_values().take(MAX_DISTANCE).find(|(_, value)| value == load)?.0)
        };
        let positions: Vec<_> = loads.iter().map(find_load).collect::<Option<_>>()?;
        let (&first, &last) = positions
            .iter()
            .min()
            .zip(positions.iter().max())
            .filter(|(first, last)| first.0 == last.0)?;
        let is_store =
            |&value: &Value| matches!(self.tree.expressions[value], Expression::Store { .. });
        (!self.tree.blocks[first.0].values[first.1..last.1].iter().any(is_store)).then_some(first)
    }

    /// Adds a store, and fuses it with the preceding ones if together they store the low bytes of one value.
    pub fn add_store(&mut self, address: Sum, byte_count: u8, source: Value) {
        let source = self.tree.narrow_value(source, byte_count.max(4));
        self.add_value(Expression::Store { address, byte_count, source });
        let accesses = (self.tree.blocks[self.block_index].values.iter().rev().take(MAX_DISTANCE))
            .filter(|&&value| self.tree.expressions[value].has_effect());
        let mut parts = accesses
            .map_while(|&value| Some((value, self.match_partial_store(value)?)))
            .take(8)
            .peekable();
        let Some(&(_, (address, source, _))) = parts.peek() else { return };
        let (mut stores, mut stored_mask, mut fusion) = (Vec::new(), 0u8, None);
        for (store, (_, _, mask)) in
            parts.take_while(|(_, part)| (part.0, part.1) == (address, source))
        {
            stores.push(store);
            stored_mask |= mask;
            if stores.len() > 1 && matches!(stored_mask, 0b11 | 0xf | 0xff) {
                fusion = Some((stores.len(), stored_mask.count_ones() as u8));
            }
        }
        if let Some((store_count, byte_count)) = fusion {
            self.get_block().values.retain(|value| !stores[..store_count].contains(value));
            self.add_value(Expression::Store { address, byte_count, source });
        }
    }

    /// Reads `store` as a part of the store of a whole value. Returns its address, the value and a mask of bytes.
    fn match_partial_store(&self, store: Value) -> Option<(Sum, Value, u8)> {
        let Expression::Store { address, byte_count: byte_count @ ..8, source } =
            self.tree.expressions[store]
        else {
            return None;
        };
        if self.tree.is_float[source] {
            return None;
        }
        let bytes = ByteTracer { tree: &self.tree, visit_count: 0 }.trace_value(source);
        let Byte::Copy(whole, start) = bytes[0] else { return None };
        let address = Sum { offset: address.offset.checked_sub(start.into())?, ..address };
        (0..byte_count)
            .all(|index| bytes[usize::from(index)] == Byte::Copy(whole, start + index))
            .then(|| (address, whole, ((1 << byte_count) - 1) << start))
    }
}
