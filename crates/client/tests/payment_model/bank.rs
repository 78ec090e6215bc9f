//! The bank's messages, and the owner's imports of them as `docs/guides/bank-replies.md` describes.

use crate::{
    bank_messages::{Booking, create_dated_statement, create_status_report},
    books::{BankState::*, *},
    owner::Owner,
    properties::Verdict,
    require,
    scenario::*,
};
use gerdt_payments::BankStatus;
use gerdt_settlement::{ReconcileRequest, reconcile_payments};
use gerdt_types::Amount;
use std::fs;

const IBAN: &str = "NL91ABNA0417164300";
/// Each declaration needs a later day of March.
const MAX_DAY: u8 = 28;

/// What an import lists.
#[derive(Default)]
struct Findings {
    has_unmatched: bool,
    /// Whether it has a conflict that the owner does not know yet.
    has_conflict: bool,
}

fn create_booking(day: u8, booking: Booking) -> String {
    create_dated_statement(false, day, &[(booking, Some(usize::from(day)))])
}

fn create_table(payment_id: &str, status: &str, reason: &str) -> String {
    format!("payment_id,status,reason\n{payment_id},{status},{reason}\n")
}

/// Returns a return whose transaction code marks it, and whose remark calls it a duplicate.
fn create_duplicate_return(payment_id: &str, amount: u64) -> String {
    let code = "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>ICDT</Cd><SubFmlyCd>RRTN</SubFmlyCd></Fmly></Domn></BkTxCd>";
    create_booking(3, Booking::Return(payment_id, amount, "AM05"))
        .replace("<BkTxCd/>", code)
        .replace(
            "<RtrInf><Rsn><Cd>AM05</Cd></Rsn></RtrInf>",
            "<AddtlTxInf>AM05 duplicate payment</AddtlTxInf>",
        )
}

fn wrap_messages(messages: &[String]) -> String {
    let documents = messages.iter().map(|text| text.split_once("?>").unwrap().1);
    format!("<Envelope>{}</Envelope>", String::from_iter(documents))
}

impl Owner<'_> {
    async fn import_files(&mut self, texts: &[String], confirms_rejections: bool) -> Findings {
        let directory = tempfile::tempdir_in(self.get_path("")).unwrap();
        let paths = Vec::from_iter(texts.iter().enumerate().map(|(index, text)| {
            let path = directory.path().join(index.to_string());
            fs::write(&path, text).map(|()| path).unwrap()
        }));
        let request = ReconcileRequest { paths, confirms_rejections, is_dry_run: false };
        let summary = reconcile_payments(self.client, &self.config, &request).await.unwrap();
        Findings {
            has_unmatched: !summary.unmatched.is_empty(),
            has_conflict: summary.conflicts.iter().any(|row| {
                let mut earlier =
                    self.books.transfers.iter().filter(|transfer| transfer.bank_state == Conflict);
                earlier.all(|transfer| transfer.payment_id != row.payment_id)
            }),
        }
    }

    async fn import_messages(
        &mut self,
        mut messages: Vec<String>,
        Packaging { grouping, is_reversed }: Packaging,
        confirms_rejections: bool,
    ) -> Findings {
        if is_reversed {
            messages.reverse();
        }
        let imports = match grouping {
            Grouping::SeparateImports => messages.into_iter().map(|text| vec![text]).collect(),
            Grouping::Envelope if messages.iter().all(|text| text.starts_with('<')) => {
                vec![vec![wrap_messages(&messages)]]
            }
            _ => vec![messages],
        };
        let mut findings = Findings::default();
        for texts in imports {
            let Findings { has_unmatched, has_conflict } =
                self.import_files(&texts, confirms_rejections).await;
            findings.has_unmatched |= has_unmatched;
            findings.has_conflict = has_conflict;
        }
        findings
    }

    /// Declares that the beneficiary has `kept_amount` of the transfer at `index`.
    async fn declare_payment(&mut self, index: usize, kept_amount: u64) {
        let transfer = &mut self.books.transfers[index];
        (transfer.instructed, transfer.bank_state) = (kept_amount, Declared);
        transfer.last_day = transfer.last_day.max(3) + 1;
        let (status, cell) = match kept_amount {
            0 => ("unpaid", String::new()),
            _ if kept_amount == transfer.amount => ("reinstated", String::new()),
            _ => ("partly_paid", Amount(kept_amount).to_string()),
        };
        let Transfer { payment_id, last_day, .. } = transfer;
        let table = format!(
            "payment_id,status,booking_date,kept_amount\n{payment_id},{status},2026-03-{last_day:02},{cell}\n"
        );
        self.import_files(&[table], false).await;
        self.log_command(
            format_args!("payment reconcile: the owner declares it {status} {cell}"),
            "ok",
        );
    }

    fn can_answer(&self, transfer: &Transfer, reply: Reply) -> bool {
        let mut file =
            self.books.transfers.iter().filter(|row| row.message_id == transfer.message_id);
        let is_eligible = match reply {
            Reply::RejectFile | Reply::DebitOtherAmount | Reply::RefuseCopy(_) => {
                file.all(|row| row.bank_state == Unanswered)
            }
            Reply::RejectAsDuplicate => {
                file.clone().count() > 1 && file.all(|row| row.bank_state == Unanswered)
            }
            Reply::Pay | Reply::Reject | Reply::RejectWithIban => transfer.bank_state == Unanswered,
            Reply::Return => [Unanswered, Paid].contains(&transfer.bank_state),
            Reply::BookRejected | Reply::LeaveConflict => transfer.bank_state == Rejected,
            Reply::Recover => transfer.instructed > 1,
        };
        is_eligible && self.books.is_written(transfer) && transfer.last_day < MAX_DAY
    }

    pub async fn import_reply(
        &mut self,
        choice: u8,
        reply: Reply,
        packaging: Packaging,
    ) -> Verdict {
        let indexes = 0..self.books.transfers.len();
        let indexes = Vec::from_iter(
            indexes.filter(|&index| self.can_answer(&self.books.transfers[index], reply)),
        );
        let Some(&index) = indexes.get(usize::from(choice) % indexes.len().max(1)) else {
            return Ok(());
        };
        let Transfer {
            payment_id: id,
            message_id,
            amount,
            instructed,
            attempt,
            run,
            bank_state,
            ..
        } = self.books.transfers[index].clone();
        let file = Vec::from_iter(
            (0..self.books.transfers.len())
                .filter(|&other| self.books.transfers[other].message_id == message_id),
        );
        let report_payment = |status| create_status_report(&message_id, "PART", &[(&id, status)]);
        let report_file = |status| create_status_report(&message_id, status, &[]);
        let debit = create_booking(2, Booking::Debit(&id, amount));
        // The messages, and the new state of the payment or of its whole file.
        let (messages, new_state, is_for_file) = match reply {
            Reply::Pay => (vec![report_payment("ACSC"), debit], Paid, false),
            Reply::Reject => (vec![report_payment("RJCT AC04")], Rejected, false),
            Reply::RejectWithIban => (vec![create_table(&id, "rejected", IBAN)], Rejected, false),
            Reply::RejectFile => {
                let rows = Vec::from_iter(
                    file.iter().map(|&other| (&*self.books.transfers[other].payment_id, "ACCP")),
                );
                (
                    vec![
                        create_status_report(&message_id, "ACCP", &rows),
                        report_file("RJCT AM04"),
                    ],
                    Rejected,
                    true,
                )
            }
            Reply::Return => {
                let credit = create_booking(3, Booking::Return(&id, amount, "AC06"));
                (
                    if bank_state == Paid { vec![credit] } else { vec![debit, credit] },
                    Returned,
                    false,
                )
            }
            Reply::RefuseCopy(style) => {
                let refusal = match style % 5 {
                    0 => report_file("RJCT DU01"),
                    1 => report_file("RJCT DT01"),
                    2 => create_table(&id, "rejected", "AM05"),
                    3 => create_table(&id, "rejected", "Duplicate"),
                    _ => create_duplicate_return(&id, amount),
                };
                (vec![report_file("ACCP"), refusal], Declared, true)
            }
            Reply::RejectAsDuplicate => {
                (vec![report_payment("RJCT AM05"), report_file("ACSC")], Declared, true)
            }
            Reply::DebitOtherAmount => (
                vec![report_file("ACSC"), create_booking(2, Booking::Debit(&id, amount * 10))],
                Declared,
                true,
            ),
            Reply::BookRejected | Reply::LeaveConflict => (vec![debit], Conflict, false),
            Reply::Recover => (Vec::new(), Declared, false),
        };
        let mut findings = Findings::default();
        if !messages.is_empty() {
            findings = self.import_messages(messages.clone(), packaging, false).await;
        }
        // The owner confirms a listed rejection if it has sent the file once.
        if new_state == Rejected && findings.has_unmatched {
            findings = self.import_messages(messages, packaging, true).await;
        }
        let subject =
            format!("{} for {} in run-{run}", Amount(amount), self.books.attempts[attempt]);
        let result =
            format!("unmatched: {}, conflict: {}", findings.has_unmatched, findings.has_conflict);
        self.log_command(
            format_args!("payment reconcile: {reply:?} of {subject}, {packaging:?}"),
            result,
        );
        self.change_time = self.books.time;
        for other in file.into_iter().filter(|&other| is_for_file || other == index) {
            let transfer = &mut self.books.transfers[other];
            transfer.bank_state = new_state;
            if [Rejected, Returned].contains(&new_state) {
                transfer.instructed = 0;
            }
        }
        if new_state == Conflict {
            self.books.transfers[index].rebooking_run = Some(self.books.runs.len());
        }
        let is_listed = findings.has_unmatched || findings.has_conflict;
        let batch = self.books.runs[run].batch;
        match reply {
            Reply::Pay | Reply::Reject | Reply::RejectFile | Reply::Return => {
                require!(!is_listed, Replies, "a clear reply is explained", "{subject}");
            }
            Reply::DebitOtherAmount | Reply::BookRejected => {
                require!(is_listed, Replies, "a contradicting debit is listed", "{subject}");
                self.declare_payment(index, amount).await;
            }
            Reply::LeaveConflict => {
                require!(
                    findings.has_conflict,
                    Replies,
                    "a rejection with a debit is a conflict",
                    "{subject}"
                );
                self.books.transfers[index].instructed = amount;
            }
            Reply::RefuseCopy(_) if findings.has_conflict => {
                self.declare_payment(index, amount).await
            }
            // A reason that is no code may leave the rejection in doubt.
            Reply::RejectWithIban if findings.has_conflict => self.declare_payment(index, 0).await,
            Reply::Recover => self.declare_payment(index, instructed / 2).await,
            _ => {}
        }
        let position =
            self.books.list_attempts(batch).position(|row| row.index == attempt).unwrap();
        let row = self.fetch_payments(batch).await?.remove(position);
        require!(
            !row.bank_reason.is_some_and(|reason| reason.contains(IBAN)),
            Replies,
            "no account reaches the ledger",
            "{subject}"
        );
        if reply == Reply::RejectAsDuplicate {
            let is_latest =
                self.books.transfers[index + 1..].iter().all(|row| row.attempt != attempt);
            require!(
                !is_latest || row.bank_status != Some(BankStatus::Paid),
                Replies,
                "a rejected payment is not shown as paid",
                "{subject}"
            );
            self.declare_payment(index, 0).await;
        }
        Ok(())
    }
}
