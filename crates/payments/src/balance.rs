//! What each beneficiary of a key is owed and has been instructed. Every amount of a run, a list, a
//! statement or an approval comes from here.

use crate::keys::{Attempt, Instruction, Key, Role, sum_amounts};
use gerdt_types::{Amount, BatchNumber};

/// The account of one beneficiary under one key.
pub(crate) struct Balance<'k, 'a> {
    /// The result that states what it is owed, apart from extra attempts.
    pub result: Option<&'k Attempt<'a>>,
    pub owed: Amount,
    pub instructed: Amount,
    /// The part of `instructed` that is not in runs which lack approvals.
    sent: Amount,
    /// What its extra attempts are owed, and have not been instructed.
    unpaid_extras: Amount,
}

impl Balance<'_, '_> {
    pub fn compute_shortfall(&self) -> Amount {
        subtract_amount(self.owed, self.instructed)
    }

    pub fn compute_recoverable(&self) -> Amount {
        subtract_amount(self.sent, self.owed)
    }
}

impl Attempt<'_> {
    /// Returns its payout, less what the runs of its own batch have instructed.
    pub fn compute_unpaid(&self) -> Amount {
        subtract_amount(self.job.get_payout(), self.sum_instructed())
    }

    fn sum_limit_excess(&self) -> Amount {
        sum_amounts(self.instructions.iter().map(|row| row.limit_excess))
    }
}

impl<'a> Key<'a> {
    fn list_attempts(&self, payee: usize) -> impl Iterator<Item = &Attempt<'a>> + Clone {
        self.attempts.iter().filter(move |row| row.payee == payee)
    }

    /// Returns whether `payee` stays owed whatever a correction gives another beneficiary.
    pub fn is_further_payee(&self, payee: usize) -> bool {
        self.list_attempts(payee).any(|row| row.role == Role::FurtherPayee)
    }

    /// Returns the attempts of newer versions that replace `attempt`, or will once they have a result.
    pub fn list_successors(&self, attempt: &Attempt) -> impl Iterator<Item = &Attempt<'a>> {
        self.attempts.iter().filter(move |row| {
            row.version > attempt.version
                && !row.is_withdrawn()
                && !(attempt.role == Role::Extra && attempt.has_instruction())
                && (row.payee == attempt.payee
                    || !(self.is_further_payee(attempt.payee) || self.is_of_further_payee(row)))
        })
    }

    /// Returns whether the beneficiary of `attempt` was added beside another, in its version or an older one.
    /// It then replaces only that beneficiary's results. Once it is paid, no older version changes the answer.
    fn is_of_further_payee(&self, attempt: &Attempt) -> bool {
        let is_paid = self.find_first_instruction(attempt).is_some();
        self.list_attempts(attempt.payee).any(|row| {
            row.role == Role::FurtherPayee
                && (row.version == attempt.version || (row.version < attempt.version && !is_paid))
        })
    }

    /// Returns the newest correction that supersedes `attempt`, which no run then pays.
    pub fn find_correction(&self, attempt: &Attempt) -> Option<BatchNumber> {
        self.list_successors(attempt).filter_map(|row| row.version).max()
    }

    /// Returns whether `attempt` is a result that no newer one replaces.
    fn is_in_force(&self, attempt: &Attempt) -> bool {
        let is_decided = |row: &Attempt| row.is_result() && !row.lacks_answer;
        is_decided(attempt) && !self.list_successors(attempt).any(is_decided)
    }

    pub fn compute_balance(&self, payee: usize) -> Balance<'_, 'a> {
        let attempts = self.list_attempts(payee);
        let results = attempts.clone().filter(|row| self.is_in_force(row));
        let extras = results.clone().filter(|row| row.role == Role::Extra);
        // These have one version. They differ only while a question is open, or after two paid events have joined.
        let result = results.filter(|row| row.role != Role::Extra).max_by_key(|row| {
            let order = if row.is_paid() { i64::from(row.batch) } else { -i64::from(row.batch) };
            (row.is_paid(), !row.decision.is_held, !row.lacks_release, order)
        });
        let instructions = attempts.flat_map(|row| &row.instructions);
        let sent = instructions.clone().filter(|row| !row.lacks_approval());
        Balance {
            result,
            owed: sum_amounts(extras.clone().chain(result).map(|row| row.job.get_payout())),
            instructed: sum_amounts(instructions.map(Instruction::compute_instructed)),
            sent: sum_amounts(sent.map(Instruction::compute_instructed)),
            unpaid_extras: sum_amounts(extras.map(Attempt::compute_unpaid)),
        }
    }

    /// Returns whether the payout of `attempt` is a part of its balance's `owed`.
    pub fn is_owed(&self, attempt: &Attempt) -> bool {
        match attempt.role {
            Role::Extra => self.is_in_force(attempt),
            _ => self
                .compute_balance(attempt.payee)
                .result
                .is_some_and(|row| std::ptr::eq(row, attempt)),
        }
    }

    /// Returns the part of its beneficiary's shortfall that a run of `attempt` may pay. For an attempt that
    /// is not in force, or is held, it is what a release could make payable.
    pub fn compute_shortfall(&self, attempt: &Attempt) -> Amount {
        let (mut balance, payout) = (self.compute_balance(attempt.payee), attempt.job.get_payout());
        if attempt.role != Role::Extra {
            let owed_payout = balance.result.map_or(Amount::ZERO, |row| row.job.get_payout());
            let is_bounded = self.is_in_force(attempt) && !attempt.is_declined();
            let payout = if is_bounded { payout.min(owed_payout) } else { payout };
            let other_payouts = subtract_amount(balance.owed, owed_payout);
            let owed = sum_amounts([other_payouts, payout].into_iter());
            balance.owed = subtract_amount(owed, balance.unpaid_extras);
        }
        balance.compute_shortfall().min(attempt.compute_unpaid())
    }

    /// Returns what a run can pay for `attempt` within its aggregate limit.
    pub fn compute_due(&self, attempt: &Attempt) -> Amount {
        self.compute_shortfall(attempt).min(attempt.remaining_limit.unwrap_or(Amount(u64::MAX)))
    }

    /// Divides what `payee` owes back among the attempts that have paid it.
    pub fn list_recoverable(&self, payee: usize) -> Vec<(&Attempt<'a>, Amount)> {
        let overpaid = self.list_overpaid_instructions(payee).into_iter();
        let excesses = self.list_attempts(payee).map(|row| (row, row.sum_limit_excess()));
        let excesses = excesses.filter(|row| row.1 > Amount::ZERO);
        overpaid.map(|(attempt, _, share)| (attempt, share)).chain(excesses).collect()
    }

    /// Returns the part of the payout of `attempt` that was sent beyond its aggregate limit.
    pub fn compute_limit_excess(&self, attempt: &Attempt) -> Amount {
        let payers = self.list_attempts(attempt.payee).filter(|row| match attempt.role {
            Role::Extra => std::ptr::eq(*row, attempt),
            _ => row.role != Role::Extra,
        });
        let excess = sum_amounts(payers.map(Attempt::sum_limit_excess));
        if excess > Amount::ZERO && self.is_owed(attempt) { excess } else { Amount::ZERO }
    }

    /// Divides what `payee` was sent beyond its results among its payments, the newest first.
    pub fn list_overpaid_instructions(
        &self,
        payee: usize,
    ) -> Vec<(&Attempt<'a>, &Instruction<'a>, Amount)> {
        let mut rest = self.compute_balance(payee).compute_recoverable();
        if rest == Amount::ZERO {
            return Vec::new();
        }
        let mut payments = Vec::new();
        for attempt in self.list_attempts(payee) {
            let sent = attempt.instructions.iter().filter(|row| !row.lacks_approval());
            payments.extend(sent.map(|row| (attempt, row)));
        }
        payments.sort_by_key(|(_, row)| row.get_sequence());
        // An extra attempt is overpaid only beyond its own payout.
        let mut excesses = Vec::from_iter(self.attempts.iter().map(|row| match row.role {
            Role::Extra => subtract_amount(row.sum_instructed(), row.job.get_payout()),
            _ => row.sum_instructed(),
        }));
        let mut shares = Vec::new();
        for (attempt, payment) in payments.into_iter().rev() {
            let position = self.attempts.iter().position(|row| std::ptr::eq(row, attempt));
            let excess = &mut excesses[position.expect("the attempt is of the key")];
            let share = payment.compute_instructed().min(rest).min(*excess);
            (rest, *excess) = (rest - share, *excess - share);
            shares.extend((share > Amount::ZERO).then_some((attempt, payment, share)));
        }
        shares
    }

    /// Returns what the row of `attempt` lists as recoverable. Each amount is in one row of the event: that
    /// of the result in force if it has the payment's payer, and otherwise that of the payment.
    pub fn sum_listed_recoverable(&self, attempt: &Attempt) -> Amount {
        let shares = self.list_recoverable(attempt.payee).into_iter().filter(|(paying, _)| {
            let result = self.compute_balance(attempt.payee).result;
            let listing = result.filter(|row| row.job.payer == paying.job.payer).unwrap_or(paying);
            std::ptr::eq(listing, attempt)
        });
        sum_amounts(shares.map(|share| share.1))
    }

    /// Returns the flag of a new payment of `attempt`, from which later readers derive its [`Role`].
    pub fn is_additional(&self, attempt: &Attempt) -> bool {
        let mut payers =
            self.attempts.iter().filter(|row| row.version == attempt.version && row.is_paid());
        let mut older =
            self.list_attempts(attempt.payee).filter(|row| row.version < attempt.version);
        attempt.role == Role::Extra
            || (older.any(|row| row.role == Role::FurtherPayee)
                && self.is_of_further_payee(attempt))
            || (attempt.role == Role::FurtherPayee && attempt.has_instruction())
            || (payers.clone().all(|row| row.payee != attempt.payee)
                && payers.any(|row| !self.is_further_payee(row.payee)))
    }

    /// Returns whether no run has to pay the failed or superseded `attempt`: the owner holds the version
    /// that decides, or that has a result and nothing due.
    pub fn is_closed(&self, attempt: &Attempt) -> bool {
        let correction = self.find_correction(attempt);
        let rows = self.attempts.iter().filter(|row| row.version == correction.or(attempt.version));
        let mut results = rows.clone().filter(|row| row.is_result()).peekable();
        // A release after the correction's hold asks for a payment.
        let is_released = correction.is_some() && self.find_hold(attempt).is_none();
        (rows.clone().any(|row| row.decision.is_held) && !is_released)
            || (results.peek().is_some()
                && results.all(|row| self.compute_due(row) == Amount::ZERO))
    }
}

pub(crate) fn subtract_amount(minuend: Amount, subtrahend: Amount) -> Amount {
    Amount(minuend.0.saturating_sub(subtrahend.0))
}
