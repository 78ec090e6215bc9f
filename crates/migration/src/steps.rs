//! The order of the migration, and its budget.
//!
//! A step visits the rows of one table, a page per block. It reads old rows from the state before
//! the block, and writes through the live [`Ledger`]. A table without a step has the same rows in
//! both versions, which the tests check.

use crate::frozen::{self, FrozenState, convert_error};
use crate::{Result, accounts, batches, disputes, jobs, old_tables as old, payments};
use crate::{programs, recode_value, results, workers};
use gerdt_ledger::internals::{Challenges, JobStates, Ledger};
use gerdt_legacy::JobReader;
use gerdt_types::tables::{ActiveParameters, Migrations, Table};
use gerdt_types::{
    Block, Changes, Genesis, KeyRange, MigrationProgress, Row, StateRead, StorageError, TableRead,
    TableRow,
};

/// The jobs that one block converts or restarts.
pub(crate) const JOB_BUDGET: usize = 4096;
/// The same for rows that need few others.
const ROW_BUDGET: usize = 8192;
const DELETION_BUDGET: usize = 32_768;
/// For a program, a run or a data file, each of which can have megabytes.
const FILE_BUDGET: usize = 4;

/// One block of the migration.
pub(crate) struct Migrator<'a> {
    /// The state before the block.
    pub parent: &'a dyn StateRead,
    pub old_jobs: JobReader<'a>,
    pub ledger: Ledger<'a>,
    pub progress: MigrationProgress,
}

impl Migrator<'_> {
    /// Reads an old row that another one refers to.
    pub fn get_old_row<T: Table>(&self, key: &T::Key) -> Result<T::Value> {
        let row = self.parent.get_row::<T>(key)?;
        row.ok_or_else(|| StorageError(format!("old row {:02x?} is missing", T::encode_key(key))))
    }
}

pub(crate) fn decode_rows<T: Table>(rows: &[Row]) -> Result<Vec<TableRow<T>>> {
    rows.iter().map(|row| Ok(T::decode_row(row)?)).collect()
}

struct Step {
    name: &'static str,
    /// In ascending order.
    table_ids: &'static [u8],
    max_row_count: usize,
    visit_rows: fn(&mut Migrator, &[Row]) -> Result<()>,
}

const fn define_step(
    name: &'static str,
    table_ids: &'static [u8],
    max_row_count: usize,
    visit_rows: fn(&mut Migrator, &[Row]) -> Result<()>,
) -> Step {
    Step { name, table_ids, max_row_count, visit_rows }
}

/// Rule approvals, whose digests have changed. The sets of keys are bounded.
const APPROVAL_TABLE_IDS: &[u8] = &[81, 230];
/// The queues, timers and sums that saving a job or a worker writes again.
const DERIVED_TABLE_IDS: &[u8] = &[5, 58, 85, 88, 145, 146, 150, 175];
/// The tables whose rows no live rule reads.
const RETIRED_TABLE_IDS: &[u8] = &[
    20, 39, 40, 41, 42, 43, 44, 45, 46, 48, 49, 55, 57, 87, 89, 91, 120, 127, 130, 134, 135, 136,
    137, 142, 147, 148, 149, 158, 159, 161, 162, 163, 164, 165, 166, 167, 169, 170, 172, 173, 174,
    200, 210, 211, 212, 213, 214, 215, 216, 217, 218, 219, 220, 225, 232, 234, 235,
];

/// A change of the validators can occur in any block, and reads the rows of these steps. So they
/// share the first block.
const FIRST_STEPS: &[Step] = &[
    define_step("approvals", APPROVAL_TABLE_IDS, usize::MAX, delete_rows),
    define_step("acknowledgements", &[53], usize::MAX, results::clear_acknowledgements),
    define_step("rule changes", &[89], usize::MAX, batches::convert_activation_height),
    define_step("verifier bond", &[ActiveParameters::ID], usize::MAX, workers::set_verifier_bond),
];

/// Old clients cannot decode a converted batch, so batches come before every row whose absence
/// would mislead them. Likewise, old runs are deleted only after every job is converted: evidence of
/// formats 1 and 2 does not prove its protocol version, and could otherwise omit them.
const STEPS: &[Step] = &[
    define_step("batches", &[old::Batches::ID], JOB_BUDGET, batches::convert_batches),
    define_step("queues and timers", DERIVED_TABLE_IDS, DELETION_BUDGET, delete_rows),
    define_step("workers", &[old::Workers::ID], ROW_BUDGET, workers::convert_workers),
    define_step("tasks", &[old::Tasks::ID], ROW_BUDGET, workers::convert_tasks),
    define_step("games", &[old::GameTasks::ID], ROW_BUDGET, workers::convert_game_tasks),
    define_step("accounts", &[old::Accounts::ID], ROW_BUDGET, accounts::convert_accounts),
    define_step("receipts", &[old::Receipts::ID], ROW_BUDGET, accounts::convert_receipts),
    define_step("programs", &[old::Programs::ID], FILE_BUDGET, programs::convert_programs),
    define_step("order of runs", &[40, 43], ROW_BUDGET, payments::order_runs),
    define_step("runs", &[old::OrderedRuns::ID], JOB_BUDGET, payments::append_runs),
    define_step("jobs", &[old::Jobs::ID], JOB_BUDGET, jobs::convert_jobs),
    define_step("claims", &[old::Claims::ID], ROW_BUDGET, disputes::convert_claims),
    define_step("payments", &[old::IncompleteRuns::ID], FILE_BUDGET, payments::complete_runs),
    define_step("decisions", &[old::PaymentControls::ID], ROW_BUDGET, payments::append_decisions),
    define_step("retired tables", RETIRED_TABLE_IDS, DELETION_BUDGET, delete_retired_rows),
    define_step("challenges", &[Challenges::ID], ROW_BUDGET, disputes::restart_challenges),
    define_step("windows", &[JobStates::ID], JOB_BUDGET, jobs::restart_windows),
];

fn delete_rows(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    rows.iter().for_each(|(key, _)| migrator.ledger.state.write_bytes(key, None));
    Ok(())
}

fn delete_retired_rows(migrator: &mut Migrator, rows: &[Row]) -> Result<()> {
    delete_rows(migrator, rows)?;
    payments::keep_former_event_names(migrator, rows)
}

/// Says which step the block after a state with `progress` continues.
pub fn describe_progress(progress: &MigrationProgress) -> String {
    let (number, count) = (usize::from(progress.step_number), STEPS.len());
    let name = number.checked_sub(1).and_then(|index| STEPS.get(index)).map(|step| step.name);
    format!("step {number} of {count} ({})", name.unwrap_or("pending reviews and runs"))
}

pub(crate) fn apply_block(
    genesis: &Genesis,
    state: &dyn StateRead,
    block: &Block,
    progress: MigrationProgress,
) -> Result<Changes> {
    if progress.step_number == 0
        && let Some(changes) = frozen::finish_pending_work(genesis, state, block)?
    {
        return Ok(changes);
    }
    let (old_genesis, old_state) =
        (recode_value(genesis)?, FrozenState::from_migrating_state(state));
    let mut migrator = Migrator {
        parent: state,
        old_jobs: JobReader::new(&old_genesis, &old_state).map_err(convert_error)?,
        ledger: Ledger::new(genesis, state, block.header.height)?,
        progress,
    };
    let is_complete = migrator.continue_steps()?;
    let Migrator { mut ledger, progress, .. } = migrator;
    if let Some(validators) = &block.header.next_validators {
        ledger.adopt_validators(validators)?;
        ledger.update_shard_holders()?;
    }
    if is_complete {
        ledger.start_grace_period();
    }
    ledger.set_row::<Migrations>(&(), (!is_complete).then_some(&progress));
    Ok(ledger.into_changes())
}

impl Migrator<'_> {
    /// Visits one page, and returns whether it was the migration's last. A step reads what earlier
    /// ones have written from the parent state, so it never shares a block with them.
    fn continue_steps(&mut self) -> Result<bool> {
        let Some(index) = usize::from(self.progress.step_number).checked_sub(1) else {
            FIRST_STEPS.iter().try_for_each(|step| self.visit_page(step).map(drop))?;
            self.progress.step_number = 1;
            return Ok(false);
        };
        if self.visit_page(&STEPS[index])? {
            self.progress.step_number += 1;
        }
        Ok(usize::from(self.progress.step_number) > STEPS.len())
    }

    /// Returns whether `step` has ended.
    fn visit_page(&mut self, step: &Step) -> Result<bool> {
        let (start_key, mut rows) = (std::mem::take(&mut self.progress.next_key), Vec::new());
        for &id in step.table_ids.iter().filter(|&id| Some(id) >= start_key.first()) {
            let range = KeyRange::from_prefix(vec![id]);
            let range = KeyRange { start: range.start.max(start_key.clone()), end: range.end };
            rows.extend(self.parent.scan_bytes(&range, step.max_row_count - rows.len())?);
            if rows.len() == step.max_row_count {
                self.progress.next_key = [&rows[rows.len() - 1].0[..], &[0]].concat();
                break;
            }
        }
        (step.visit_rows)(self, &rows)?;
        Ok(rows.len() < step.max_row_count)
    }
}
