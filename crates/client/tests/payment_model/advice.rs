//! An owner who knows only the text of each message, and does what it says.

use crate::{
    owner::Owner,
    properties::{Verdict, Violation},
    require,
    scenario::*,
};
use gerdt_payments::PaymentState;
use std::collections::BTreeSet;

/// More than the questions that the batches of a scenario can raise.
const MAX_ANSWER_COUNT: usize = 12;
/// Two thirds of the choices are below this, and take the first answer, which pays.
const FIRST_ALTERNATIVE: u8 = 8;
/// Above every label, after which the other events are named.
const FIRST_UNUSED_NAME: usize = 1000;

#[derive(Clone, Copy, PartialEq)]
enum Answer {
    Release(Release),
    HoldAmbiguous,
    Corrects,
    DistinctFrom,
    RetryOf,
    NameEvent,
    NameOtherEvent,
    RestorePolicy,
    RaiseLimit,
    StateLimit,
}

const ANSWER_PHRASES: [(&str, Answer); 14] = [
    ("the former limit to keep it", Answer::StateLimit),
    ("share one limit, confirm it", Answer::Release(Release::AllShared)),
    ("release --all-ambiguous", Answer::Release(Release::AllAmbiguous)),
    ("--all-finished", Answer::Release(Release::AllFinished)),
    ("--all-unverified", Answer::Release(Release::AllUnverified)),
    ("the policy_id and period of that payment", Answer::RestorePolicy),
    ("the new limit and --corrects", Answer::RaiseLimit),
    ("with --corrects", Answer::Corrects),
    ("--distinct-from", Answer::DistinctFrom),
    ("--event NAME", Answer::NameEvent),
    ("its own --event", Answer::NameOtherEvent),
    ("declare it --retry-of", Answer::RetryOf),
    ("hold --all-ambiguous", Answer::HoldAmbiguous),
    ("--all-inherited", Answer::Release(Release::AllInherited)),
];

/// Returns the batches that `message` names, in order.
pub fn list_named_batches(message: &str) -> Vec<BatchLabel> {
    let labels = message.split("\"batch-").skip(1);
    labels.filter_map(|text| text.split('"').next()?.parse().ok()).collect()
}

impl Owner<'_> {
    pub async fn export_batch(&mut self, batch: BatchLabel, options: ExportOptions) -> Verdict {
        let mut used_answers = Vec::new();
        for _ in 0..MAX_ANSWER_COUNT {
            let (message, is_refusal) = match self.record_run(batch, options).await? {
                Ok(None) => return Ok(()),
                Ok(Some(omissions)) => (omissions, false),
                Err(message) => (message, true),
            };
            let Some(choice) = options.advice else { return Ok(()) };
            let questions = Vec::from_iter(message.split(". A further "));
            let question = questions[usize::from(choice) % questions.len()].to_owned();
            let answers = self.list_answers(batch, &question);
            require!(
                !is_refusal || !answers.is_empty(),
                Advice,
                "a refusal has advice",
                "{question}"
            );
            let index = usize::from(choice.saturating_sub(FIRST_ALTERNATIVE - 1));
            let Some(&answer) = answers.get(index).or(answers.last()) else { return Ok(()) };
            if used_answers.contains(&(answer, message.clone())) {
                // The jobs of an abort can be held for another cause too, or have no outcome.
                let is_abort = answer == Answer::Release(Release::AllFinished);
                require!(is_abort, Advice, "an advised answer settles its question", "{question}");
                return Ok(());
            }
            used_answers.push((answer, message));
            self.give_answer(batch, answer, &question, options).await?;
        }
        require!(false, Advice, "the questions end", "{}", format_batch(batch));
        Ok(())
    }

    /// Returns the answers that `question` offers, and whose stated conditions hold.
    fn list_answers(&self, batch: BatchLabel, question: &str) -> Vec<Answer> {
        let answers = ANSWER_PHRASES.iter().filter(|row| question.contains(row.0));
        let mut answers = Vec::from_iter(answers.map(|row| row.1));
        let other = list_named_batches(question).first().copied().unwrap_or(batch);
        let list_ids = |label| {
            BTreeSet::from_iter(self.books.list_attempts(label).map(|row| row.job.format_id()))
        };
        let get_declaration = |label| self.books.batches[&label].declaration;
        let first_answer = answers.first().copied();
        answers.retain(|answer| match (answer, first_answer) {
            (Answer::Corrects, Some(Answer::RestorePolicy)) => false,
            (Answer::Corrects, Some(Answer::Release(Release::AllAmbiguous))) => {
                !matches!(get_declaration(batch.max(other)), Declaration::Corrects(_))
            }
            (Answer::RetryOf, _) => {
                list_ids(batch).is_subset(&list_ids(other))
                    && get_declaration(batch).get_original().is_none()
            }
            _ => true,
        });
        answers
    }

    async fn give_answer(
        &mut self,
        batch: BatchLabel,
        answer: Answer,
        question: &str,
        options: ExportOptions,
    ) -> Verdict {
        let others = list_named_batches(question);
        let other = others.first().copied().unwrap_or(batch);
        let name_event = |label| {
            let root = self.books.list_lineage(label).last().unwrap();
            (root, Declaration::Event(root), Vec::new())
        };
        let (label, declaration, distinct_batches) = match answer {
            Answer::Release(release) => {
                let has_succeeded = self.release_jobs(batch, release).await?;
                require!(has_succeeded, Advice, "an advised release succeeds", "{question}");
                return Ok(());
            }
            Answer::HoldAmbiguous => {
                let has_succeeded = self.hold_ambiguous_jobs(batch).await?;
                require!(has_succeeded, Advice, "an advised hold succeeds", "{question}");
                return Ok(());
            }
            Answer::RestorePolicy | Answer::RaiseLimit | Answer::StateLimit => {
                let jobs = self.change_policies(batch, other, answer).await?;
                return self.submit_correction(batch, jobs, options).await;
            }
            Answer::Corrects => {
                (batch.max(other), Declaration::Corrects(batch.min(other)), Vec::new())
            }
            Answer::RetryOf => (batch, Declaration::RetryOf(other), Vec::new()),
            Answer::DistinctFrom => match self.books.batches[&batch].declaration {
                Declaration::Unnamed => (batch, Declaration::Event(batch), others),
                declaration => (batch, declaration, others),
            },
            Answer::NameEvent => name_event(batch),
            Answer::NameOtherEvent => name_event(other),
        };
        let mut result =
            self.declare_separation(label, declaration, distinct_batches.clone()).await;
        if result.as_ref().is_err_and(|refusal| refusal.contains("an unused name")) {
            let name = Declaration::Event(FIRST_UNUSED_NAME + self.books.time);
            result = self.declare_separation(label, name, distinct_batches).await;
        }
        if let Some(original) = declaration.get_original()
            && result.as_ref().is_err_and(|refusal| refusal.contains("first declare"))
        {
            let event = self.books.get_event(label);
            if self.books.batches[&event].declaration == Declaration::Unnamed {
                result =
                    self.declare_separation(event, Declaration::Event(event), Vec::new()).await;
                require!(result.is_ok(), Advice, "an advised declaration succeeds", "{result:?}");
            }
            result = self
                .declare_separation(original, self.books.batches[&event].declaration, Vec::new())
                .await;
            if result.is_ok() {
                result = self.declare_separation(label, declaration, Vec::new()).await;
            }
        }
        let Err(refusal) = result else { return Ok(()) };
        let original =
            declaration.get_original().filter(|_| refusal.contains("a batch of their own"));
        require!(original.is_some(), Advice, "an advised declaration succeeds", "{refusal}");
        let original = original.unwrap();
        let jobs = self.books.list_attempts(label).filter_map(|attempt| {
            let is_id_respelled =
                self.books.find_attempt(original, attempt.job.id)?.job.is_id_respelled;
            Some(Job { is_id_respelled, ..attempt.job })
        });
        self.submit_correction(original, jobs.collect(), options).await
    }

    /// Declares the batch. If the refusal lists batches that need `--distinct-from`, it adds them.
    pub async fn declare_separation(
        &mut self,
        batch: BatchLabel,
        declaration: Declaration,
        distinct_batches: Vec<BatchLabel>,
    ) -> Result<(), String> {
        match self.declare_event(batch, declaration, distinct_batches).await {
            Err(refusal) if refusal.contains("--distinct-from") => {
                self.declare_event(batch, declaration, list_named_batches(&refusal)).await
            }
            result => result,
        }
    }

    /// Returns the jobs that `answer` is about, with the policy of batch `other` or with the newest limit.
    async fn change_policies(
        &self,
        batch: BatchLabel,
        other: BatchLabel,
        answer: Answer,
    ) -> Result<Vec<Job>, Violation> {
        let rows = self.books.list_attempts(batch).zip(self.fetch_payments(batch).await?);
        let jobs = rows.filter_map(|(attempt, row)| {
            let key = self.books.get_key(attempt);
            let policy = match answer {
                Answer::RaiseLimit if row.over_limit.0 > 0 => {
                    let key = key.find_inherited_policy(attempt)?.key;
                    let limit = self
                        .books
                        .list_limits(key, self.books.get_event(batch).min(batch))
                        .map(|row| row.1)
                        .max()?;
                    Policy { key, limit }
                }
                Answer::RestorePolicy | Answer::StateLimit
                    if row.state == PaymentState::Ambiguous
                        && row.paid_in_batch == Some(format_batch(other)) =>
                {
                    key.find_inherited_policy(self.books.find_attempt(other, attempt.job.id)?)?
                }
                _ => return None,
            };
            Some(Job { policy: Some(policy), ..attempt.job })
        });
        Ok(jobs.collect())
    }

    async fn submit_correction(
        &mut self,
        original: BatchLabel,
        mut jobs: Vec<Job>,
        options: ExportOptions,
    ) -> Verdict {
        let batch = self.books.batches.last_key_value().unwrap().0 + 1;
        require!(
            !batch.is_multiple_of(LABEL_STEP),
            Advice,
            "the questions end",
            "{}",
            format_batch(original)
        );
        for job in &mut jobs {
            (job.has_failed, job.is_verified, job.is_late) = (false, true, false);
        }
        if jobs.is_empty() {
            return Ok(());
        }
        self.submit_batch(batch, Declaration::Corrects(original), jobs).await?;
        require!(
            self.books.batches.contains_key(&batch),
            Advice,
            "an advised submission succeeds",
            "{}",
            format_batch(batch)
        );
        Box::pin(self.export_batch(batch, options)).await
    }
}
