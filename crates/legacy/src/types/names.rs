//! The texts that users choose, and that reports and payment files repeat verbatim.

use crate::types::{Action, BatchSpec, JobSpec, Refusal, limits::MAX_NAME_BYTES, validate_range};

/// A spreadsheet evaluates a cell that starts with one of these.
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];

/// Returns whether `character` is a control character, a line separator, a bidirectional override,
/// or one of the two code points that XML excludes.
pub fn is_unprintable(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        || matches!(character, '\u{fffe}' | '\u{ffff}')
}

/// Escapes the characters with which another party's `text` could control a terminal.
pub fn escape_text(text: &str) -> String {
    let escape_character = |character: char| match is_unprintable(character) {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape_character).collect()
}

/// Refuses a `name` that a terminal, XML file or spreadsheet would not show as plain text. Names
/// are permanent, so one bad name would otherwise break every later export of its batch.
pub fn validate_name(field: &str, name: &str) -> Result<(), Refusal> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        let field = format!("the byte length of {field}");
        return validate_range(&field, name.len() as u64, 1..=MAX_NAME_BYTES as u64);
    }
    if name.contains(is_unprintable) || name.trim() != name || name.starts_with(FORMULA_PREFIXES) {
        return Err(Refusal::InvalidName { field: field.into(), name: name.into() });
    }
    Ok(())
}

/// Refuses a `name` of which a part becomes a formula in a spreadsheet that splits CSV rows at
/// semicolons, as most European locales do. Quotes do not prevent that split.
pub fn validate_csv_name(name: &str) -> Result<(), Refusal> {
    let is_padding = |character: char| character.is_whitespace() || character == '"';
    let mut cells = name.split(';').skip(1).map(|cell| cell.trim_start_matches(is_padding));
    if cells.any(|cell| cell.starts_with(FORMULA_PREFIXES)) {
        return Err(Refusal::EmbeddedFormula(format!("{name:.MAX_NAME_BYTES$}")));
    }
    Ok(())
}

impl JobSpec {
    /// Applies [`validate_csv_name`] to the job's name and beneficiary.
    pub fn validate_csv_names(&self) -> Result<(), Refusal> {
        validate_csv_name(&self.name)?;
        validate_csv_name(&self.beneficiary)
    }
}

impl Action {
    /// Applies [`validate_csv_name`] to each name that the action stores.
    pub fn validate_csv_names(&self) -> Result<(), Refusal> {
        match self {
            Self::CreateBatch(BatchSpec { name, .. })
            | Self::CreateRatedBatch { spec: BatchSpec { name, .. }, .. }
            | Self::NamedTransfer { name, .. }
            | Self::ApproveIssuance(crate::types::Issuance { name, .. })
            | Self::RecordObservedRun { name, .. }
            | Self::RecordPaymentRun { name, .. } => validate_csv_name(name),
            Self::AddJobs { jobs, .. } => jobs.iter().try_for_each(JobSpec::validate_csv_names),
            _ => Ok(()),
        }
    }
}
