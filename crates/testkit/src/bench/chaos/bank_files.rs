//! Writes a recorded run as a pain.001 file, and reads that file as a bank would.

use super::history::{Observation, ObservedTransfer};
use super::load::{ConfirmedBatch, RecordingClient};
use anyhow::Result;
use gerdt_payments::PaymentFormat;
use gerdt_settlement::{ExportRequest, export_with_signer};
use gerdt_types::{Amount, hash_value};
use quick_xml::{Reader, events::Event};
use std::{collections::BTreeSet, fs};

const DEBTOR: &str = "exchange";

impl RecordingClient {
    pub async fn write_bank_file(&self, batch: usize, run_id: &str) -> Result<Observation> {
        let ConfirmedBatch { name, owner, expected_rows, .. } = self.load.get_batch(batch);
        let beneficiaries = expected_rows.iter().map(|row| row.beneficiary.as_str());
        let mut bank_details = "beneficiary,name,iban\n".to_owned();
        for party in BTreeSet::from_iter(beneficiaries.chain([DEBTOR])) {
            bank_details += &format!("{party},{party},{}\n", derive_iban(party));
        }
        let directory = tempfile::tempdir()?;
        let bank_details_path = directory.path().join("bank.csv");
        fs::write(&bank_details_path, bank_details)?;
        let request = ExportRequest {
            format: PaymentFormat::Pain001,
            bank_details_path: Some(bank_details_path),
            debtor: Some(DEBTOR.into()),
            ..ExportRequest::new(&name, run_id, directory.path().join("payments.xml"))
        };
        export_with_signer(&self.client, owner.get_account(), &|| Ok(owner.clone()), &request)
            .await?;
        read_bank_file(batch, run_id, &fs::read_to_string(&request.output_path)?)
    }
}

/// Returns a valid Dutch IBAN that depends on `party`.
pub fn derive_iban(party: &str) -> String {
    let digest = hash_value("chaos-iban", &party).0;
    let number = u128::from(u32::from_le_bytes(std::array::from_fn(|index| digest[index])));
    // ISO 7064 reads ABNA as 10112310 and NL as 2321.
    let check_digits = 98 - ((10_112_310 * 10u128.pow(10) + number) * 1_000_000 + 232_100) % 97;
    format!("NL{check_digits:02}ABNA{number:010}")
}

fn read_bank_file(batch: usize, run_id: &str, text: &str) -> Result<Observation> {
    let (mut reader, mut transfers) = (Reader::from_str(text), Vec::<ObservedTransfer>::new());
    let (mut counts, mut totals) = (Vec::new(), Vec::new());
    loop {
        let element = match reader.read_event()? {
            Event::Start(element) => element,
            Event::Eof => break,
            _ => continue,
        };
        let mut read_text = || anyhow::Ok(reader.read_text(element.name())?.to_string());
        match (element.name().0, transfers.last_mut()) {
            ("NbOfTxs", _) => counts.push(read_text()?.parse()?),
            ("CtrlSum", _) => totals.push(read_text()?.parse::<Amount>()?),
            ("CdtTrfTxInf", _) => transfers.push(ObservedTransfer::default()),
            ("EndToEndId", Some(transfer)) => transfer.payment_id = read_text()?,
            ("InstdAmt", Some(transfer)) => transfer.amount = read_text()?.parse()?,
            ("IBAN", Some(transfer)) => transfer.iban = read_text()?,
            ("Ustrd", Some(transfer)) => transfer.job_id = read_text()?,
            _ => {}
        }
    }
    let digest = hash_value("chaos-file", &text);
    Ok(Observation::BankFile { batch, run_id: run_id.into(), digest, counts, totals, transfers })
}
