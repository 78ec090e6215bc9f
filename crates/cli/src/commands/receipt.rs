//! Prints a verified receipt of `gerdt evidence`.

use crate::context::Context;
use gerdt_evidence::{ModelSummary, PayoutReceipt};
use serde::Serialize;

#[derive(Serialize)]
struct ReceiptView {
    #[serde(flatten)]
    receipt: PayoutReceipt,
    is_program_checked: bool,
    is_data_checked: bool,
}

pub fn describe_model_checks(is_program_checked: bool, is_data_checked: bool) -> &'static str {
    match (is_program_checked, is_data_checked) {
        (true, true) => "; both match the given files",
        (true, false) => "; the program matches the given file",
        (false, true) => "; the data matches the given file",
        (false, false) => "",
    }
}

pub fn print_receipt(
    context: &Context,
    receipt: PayoutReceipt,
    is_program_checked: bool,
    is_data_checked: bool,
) -> anyhow::Result<()> {
    let view = ReceiptView { receipt, is_program_checked, is_data_checked };
    let receipt @ PayoutReceipt { spec, currency, payout, .. } = &view.receipt;
    context.print_data(&view, |stdout| {
        writeln!(stdout, "valid receipt of job {} in batch {}", spec.name, receipt.batch_id)?;
        let note = if receipt.is_test_network { "; a test network" } else { "" };
        writeln!(stdout, "chain        {}{note}", receipt.chain_id)?;
        writeln!(stdout, "owner        {}", receipt.owner)?;
        writeln!(stdout, "beneficiary  {}", spec.beneficiary)?;
        let note = describe_model_checks(is_program_checked, is_data_checked);
        let declarations = receipt.declarations.clone().unwrap_or_default();
        let model = ModelSummary { declarations, ..ModelSummary::list_models([spec]).remove(0) };
        writeln!(stdout, "model        {model}{note}")?;
        let note = if receipt.is_verified { "verified" } else { "unverified" };
        writeln!(
            stdout,
            "status       {} at height {}, {note}",
            receipt.status, receipt.settled_height
        )?;
        if let Some(failure) = &receipt.failure {
            writeln!(stdout, "failure      {failure}")?;
        }
        let note = if receipt.is_capped { "capped at" } else { "within" };
        writeln!(stdout, "payout       {payout} {currency}, {note} the limit of {}", spec.limit)?;
        writeln!(stdout, "not proven   its payment, a later correction, or an aggregate limit")
    })
}
