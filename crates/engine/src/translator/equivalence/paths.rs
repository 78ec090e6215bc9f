//! Follows every path of the host from one contract to the next, and the guest beside it.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use iced_x86::{Code, ConditionCode, Instruction, OpKind};
use indexmap::IndexSet;

use super::contract::{Contract, Variables};
use super::division::prove_division;
use super::guest::{Guest, GuestCode};
use super::host::{Flags, Host, HostCode, UNDEFINED};
use super::jump_table::{TableCall, TableLookup};
use super::templates::execute_template;
use super::terms::{Bit, FALSE, TRUE, Terms, Word, invert_bit};
use super::{Hint, Proof, require};
use crate::translator::budget::WorkBudget;
use crate::translator::ir::PC;
use crate::translator::partition::MAX_OVERRUN_STEPS;
use crate::translator::x86::{HostRegister, RAX};

/// Bounds the guest's steps between two contracts.
const MAX_PATH_STEPS: i64 = 2 * MAX_OVERRUN_STEPS as i64;
/// Bounds the memory of one proof.
const MAX_TERM_COUNT: usize = 1 << 19;
/// Proofs share their terms up to this number, which keeps them in the processor's cache.
const MAX_SHARED_TERM_COUNT: usize = 1 << 11;

/// An assumption of one proof that needs a proof of its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Obligation {
    /// A `call` has pushed this address.
    Return(u64),
    /// All indirect calls share one table, whose entries are so checked only once.
    CallTable(TableCall, HostRegister),
}

#[derive(Clone, PartialEq, Eq)]
struct Path {
    guest: Guest,
    host: Host,
    /// Whether the path may end in a call.
    has_stack_space: bool,
    /// Whether the path must end in a call or an exit, because no return address is left.
    is_stack_empty: bool,
}

/// The translator's untrusted description of its image. The keys are host addresses.
pub struct Annotations<'a> {
    /// Where paths end.
    pub contracts: HashMap<u64, &'a Contract>,
    pub hints: HashMap<u64, Hint>,
    pub call_contract: Contract,
    pub return_contract: Contract,
}

pub struct Prover<'a> {
    guest_code: GuestCode<'a>,
    host_code: HostCode<'a>,
    annotations: &'a Annotations<'a>,
    terms: Terms,
    budget: WorkBudget,
    variables: Variables,
    pending_paths: Vec<Path>,
    obligations: IndexSet<Obligation, RandomState>,
    /// The latest path through a switch. The copies of a switch would otherwise take quadratic time.
    previous_switch: Option<(TableLookup, Path)>,
}

/// The registers outside `register_mask` are never read, so they share one variable.
fn create_terms(&GuestCode { code, register_mask, .. }: &GuestCode) -> (Terms, Variables) {
    let mut terms = Terms::default();
    terms.checks_nans = code.program.checks_nans();
    let unread_variable = terms.create_variable();
    let variables = std::array::from_fn(|register| match register_mask >> register & 1 {
        0 => [unread_variable; _],
        _ => [(); _].map(|()| terms.create_variable()),
    });
    (terms, variables)
}

impl Annotations<'_> {
    fn get_call_contract(&self, pc: HostRegister) -> &Contract {
        if pc == RAX { &self.call_contract } else { &self.return_contract }
    }
}

impl Path {
    /// Replaces the pc, and every register that equals it, by `value`.
    fn substitute_pc(&mut self, value: Word) {
        let pc = self.guest.registers[PC];
        let words = self.guest.registers.iter_mut().chain(self.host.list_words());
        words.filter(|word| **word == pc).for_each(|word| *word = value);
    }
}

impl<'a> Prover<'a> {
    pub fn new(
        guest_code: GuestCode<'a>,
        host_code: HostCode<'a>,
        annotations: &'a Annotations<'a>,
        budget: WorkBudget,
    ) -> Self {
        let (terms, variables) = create_terms(&guest_code);
        let (pending_paths, obligations, previous_switch) = Default::default();
        Self {
            guest_code,
            host_code,
            annotations,
            terms,
            budget,
            variables,
            pending_paths,
            obligations,
            previous_switch,
        }
    }

    /// Proves the paths from `contract` at each of `addresses`, and then the new obligations.
    pub fn prove_contract(&mut self, contract: &Contract, addresses: &[u64]) -> Proof {
        self.budget.charge_work(std::mem::take(&mut self.terms.pending_work))?;
        if self.terms.get_size() > MAX_SHARED_TERM_COUNT {
            (self.terms, self.variables) = create_terms(&self.guest_code);
        }
        self.terms.sums.clear_representatives();
        self.pending_paths.clear();
        self.previous_switch = None;
        let first_index = self.obligations.len();
        addresses.iter().try_for_each(|&address| self.prove_start(contract, address))?;
        self.prove_obligations(first_index, false)
    }

    /// Proves the code at `return_address`, which follows the trampoline's call.
    pub fn prove_trampoline(&mut self, return_address: u64) -> Proof {
        let (index, _) = self.obligations.insert_full(Obligation::Return(return_address));
        self.prove_obligations(index, true)
    }

    fn prove_obligations(&mut self, first_index: usize, is_stack_empty: bool) -> Proof {
        for index in first_index.. {
            match self.obligations.get_index(index) {
                Some(&Obligation::Return(address)) => {
                    let path = self.create_path(&self.annotations.return_contract, address)?;
                    self.pending_paths.push(Path { has_stack_space: true, is_stack_empty, ..path });
                    self.prove_pending_paths()?;
                }
                Some(&Obligation::CallTable(call, pc)) => self.prove_call_table(call, pc)?,
                None => break,
            }
        }
        Ok(())
    }

    fn create_path(&mut self, contract: &Contract, address: u64) -> Proof<Path> {
        let (guest, host) =
            contract.create_states(address, &self.variables, &self.host_code, &mut self.terms)?;
        Ok(Path { guest, host, has_stack_space: false, is_stack_empty: false })
    }

    fn prove_start(&mut self, contract: &Contract, address: u64) -> Proof {
        let mut path = self.create_path(contract, address)?;
        // A contract must not justify itself without an instruction in between.
        let is_end = self
            .annotations
            .contracts
            .get(&address)
            .is_some_and(|&end| std::ptr::eq(end, contract));
        if !is_end || self.execute_instruction(&mut path)? {
            self.pending_paths.push(path);
        }
        self.prove_pending_paths()
    }

    fn prove_call_table(&mut self, call: TableCall, pc: HostRegister) -> Proof {
        for address in call.list_targets(&mut self.host_code)? {
            let path = self.create_path(self.annotations.get_call_contract(pc), address)?;
            self.pending_paths.push(path);
            self.prove_pending_paths()?;
        }
        Ok(())
    }

    fn prove_pending_paths(&mut self) -> Proof {
        while let Some(mut path) = self.pending_paths.pop() {
            loop {
                self.budget.charge_work(std::mem::take(&mut self.terms.pending_work))?;
                if let Some(contract) = self.annotations.contracts.get(&path.host.address) {
                    break self.prove_end(&mut path, contract)?;
                } else if !self.execute_instruction(&mut path)? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns whether `path` continues.
    fn execute_instruction(&mut self, path: &mut Path) -> Proof<bool> {
        require(self.terms.get_size() < MAX_TERM_COUNT, "the proof has too many terms")?;
        match self.annotations.hints.get(&path.host.address) {
            Some(Hint::Exit) => return self.prove_exit(path).map(|()| false),
            Some(Hint::TableLookup) => return self.follow_table(path).map(|()| false),
            Some(&Hint::TableCall(pc)) => {
                let call = TableCall::decode(&mut path.host, &mut self.host_code)?;
                self.push_return_address(path)?;
                self.obligations.insert(Obligation::CallTable(call, pc));
                return self
                    .prove_end(path, self.annotations.get_call_contract(pc))
                    .map(|()| false);
            }
            Some(&Hint::Division(hint)) => {
                return prove_division(hint, &mut path.host, &mut self.host_code, &mut self.terms)
                    .map(|()| true);
            }
            Some(&Hint::Template(template)) => {
                let instructions = &self.guest_code.code.listing.instructions;
                return execute_template(
                    template,
                    instructions,
                    &mut path.host,
                    &mut self.host_code,
                    &mut self.terms,
                )
                .map(|()| true);
            }
            Some(Hint::Copy(_)) | None => {}
        }
        let instruction = path.host.fetch_instruction(&mut self.host_code)?;
        match instruction.code() {
            Code::Retnq => {
                return self.prove_end(path, &self.annotations.return_contract).map(|()| false);
            }
            Code::Call_rel32_64 => {
                self.push_return_address(path)?;
                path.host.address = instruction.near_branch_target();
            }
            _ if instruction.is_jcc_short_or_near()
                && instruction.op0_kind() == OpKind::NearBranch64 =>
            {
                self.follow_branch(path, &instruction)?
            }
            _ => {
                path.host.execute_instruction(&instruction, &mut self.host_code, &mut self.terms)?
            }
        }
        Ok(true)
    }

    fn push_return_address(&mut self, path: &mut Path) -> Proof {
        self.obligations.insert(Obligation::Return(path.host.address));
        path.is_stack_empty = false;
        require(std::mem::take(&mut path.has_stack_space), "a call does not check the stack")
    }

    /// Runs the guest until it is `pending_steps` ahead of the host's count, and compares their effects.
    fn synchronize_guest(
        &mut self,
        Path { guest, host, .. }: &mut Path,
        pending_steps: i32,
    ) -> Proof {
        let step_count = host.effects.step_count + i64::from(pending_steps);
        let branch =
            guest.run_until(step_count.min(MAX_PATH_STEPS), &self.guest_code, &mut self.terms)?;
        require(branch.is_none() && guest.effects.step_count == step_count, "step counts differ")?;
        guest.effects.prove_equal(&mut host.effects, &self.terms)
    }

    fn prove_end(&mut self, path: &mut Path, contract: &Contract) -> Proof {
        require(!path.is_stack_empty, "the stack has no return address")?;
        self.synchronize_guest(path, contract.pending_steps)?;
        contract.prove_registers(&path.guest, &path.host, &self.host_code, &mut self.terms)
    }

    fn prove_exit(&mut self, path: &mut Path) -> Proof {
        self.synchronize_guest(path, 0)?;
        let contract = Contract::for_exit(
            self.guest_code.code.get_exit_mask(path.guest.get_index(self.guest_code.code)),
        );
        contract.prove_registers(&path.guest, &path.host, &self.host_code, &mut self.terms)
    }

    /// Continues `path` after the conditional jump `instruction`, and defers the path that takes it.
    fn follow_branch(&mut self, path: &mut Path, instruction: &Instruction) -> Proof {
        let mut taken = match (path.host.flags, instruction.condition_code()) {
            (Some(Flags::Budget), code @ (ConditionCode::l | ConditionCode::ge)) => {
                self.synchronize_guest(path, 0)?;
                let mut taken = path.clone();
                let within_budget = if code == ConditionCode::ge { &mut taken } else { path };
                within_budget.guest.unchecked_steps = 0;
                taken
            }
            (Some(Flags::Stack), ConditionCode::b) => {
                let taken = path.clone();
                path.has_stack_space = true;
                taken
            }
            _ => match path.host.test_flags(instruction, &mut self.terms)? {
                FALSE => return Ok(()),
                TRUE => {
                    path.host.address = instruction.near_branch_target();
                    return Ok(());
                }
                condition => self.split_path(path, condition)?,
            },
        };
        taken.host.address = instruction.near_branch_target();
        self.pending_paths.push(taken);
        Ok(())
    }

    /// Runs the guest to its next decision. Returns the path on which `condition` holds, and leaves the other.
    fn split_path(&mut self, path: &mut Path, condition: Bit) -> Proof<Path> {
        const MESSAGE: &str = "branch conditions differ";
        let branch = path.guest.run_until(MAX_PATH_STEPS, &self.guest_code, &mut self.terms)?;
        path.guest.effects.prove_equal(&mut path.host.effects, &self.terms)?;
        let mut other = path.clone();
        let guest_condition = if let Some(branch) = branch {
            [other.guest.registers[PC], path.guest.registers[PC]] = branch.targets;
            path.guest.effects.step_count -= i64::from(branch.is_guard);
            if let Some((register, values)) = branch.flag {
                [other.guest.registers[register], path.guest.registers[register]] = values;
            }
            branch.condition
        } else {
            // The host compares the target of an indirect jump with its prediction.
            let Some(Flags::Comparison { operands: [_, prediction], .. }) = path.host.flags else {
                return Err(MESSAGE);
            };
            other.substitute_pc(prediction);
            self.terms.test_equality(path.guest.registers[PC], prediction)
        };
        if guest_condition != condition {
            require(guest_condition == invert_bit(condition), MESSAGE)?;
            std::mem::swap(path, &mut other);
        }
        Ok(other)
    }

    /// Defers a path for each target of a table lookup.
    fn follow_table(&mut self, path: &mut Path) -> Proof {
        const MESSAGE: &str = "a table lookup does not use the guest's pc";
        let lookup = TableLookup::decode(&mut path.host, &mut self.host_code)?;
        let pc = path.host[lookup.pc].ok_or(UNDEFINED)?;
        path.host.address = lookup.default_address;
        if let Word::Constant(pc) = pc {
            path.host.address = lookup.find_target(pc, &self.host_code)?;
        } else {
            let branch = path.guest.run_until(MAX_PATH_STEPS, &self.guest_code, &mut self.terms)?;
            require(branch.is_none() && pc == path.guest.registers[PC], MESSAGE)?;
            path.guest.effects.prove_equal(&mut path.host.effects, &self.terms)?;
            if self.previous_switch.replace((lookup, path.clone())) == self.previous_switch {
                return Ok(());
            }
            for (pc, address) in lookup.list_targets(&mut self.host_code)? {
                let mut case = path.clone();
                (case.guest.registers[PC], case.host.address) = (Word::Constant(pc), address);
                self.pending_paths.push(case);
            }
        }
        self.pending_paths.push(path.clone());
        Ok(())
    }
}
