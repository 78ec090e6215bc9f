//! The search for job ids and beneficiaries, across all batches of an owner.

use crate::{error::ApiError, jobs::JobSummary};
use futures::future::try_join_all;
use gerdt_client::{Client, ClientError};
use gerdt_types::{AccountId, Batch, BatchNumber, JobId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::Mutex;

/// One request searches further batches until it has covered this many jobs.
const SEARCHED_JOB_COUNT: usize = 500_000;
/// About 100 MB of short names.
const MAX_CACHED_JOB_COUNT: usize = 1_500_000;
const MAX_MATCH_COUNT: usize = 50;

/// How well a name matches a search, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MatchRank {
    Exact,
    OtherCase,
    Partial,
}

/// A part of a job id or beneficiary, in any letter case.
pub struct SearchText<'a> {
    text: &'a str,
    lowercase: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchQuery {
    /// A part of a job id or beneficiary, in any letter case.
    text: String,
    /// Search only the batches below this number.
    #[schemars(range(max = u32::MAX))]
    before: Option<BatchNumber>,
}

#[derive(Serialize, JsonSchema)]
struct SearchMatch {
    batch_number: BatchNumber,
    batch_id: String,
    #[serde(flatten)]
    summary: JobSummary,
}

/// The matches in the newest batches.
#[derive(Serialize, JsonSchema)]
pub struct SearchResult {
    match_count: usize,
    /// At most 50: exact ones first, then by descending batch number.
    matches: Vec<SearchMatch>,
    searched_batch_count: usize,
    /// The value of `before` that searches the older batches. Absent if there is none.
    next_before: Option<BatchNumber>,
}

/// The index, id and beneficiary of each job of a batch.
type JobNames = Vec<(u32, Box<str>, Box<str>)>;

/// The most recently searched batch is first.
#[derive(Default)]
pub struct NameCache(Mutex<VecDeque<(BatchNumber, Arc<JobNames>)>>);

/// The lower case of a dotted İ is an i and a combining dot, which nobody types.
fn fold_case(text: &str) -> String {
    let mut lowercase = text.to_lowercase();
    lowercase.retain(|character| character != '\u{307}');
    lowercase
}

impl<'a> SearchText<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text: text.trim(), lowercase: fold_case(text.trim()) }
    }

    pub fn is_empty(&self) -> bool {
        self.text.is_empty()
    }

    fn rank_name(&self, name: &str) -> Option<MatchRank> {
        match fold_case(name) {
            _ if name == self.text => Some(MatchRank::Exact),
            name if name == self.lowercase => Some(MatchRank::OtherCase),
            name => name.contains(&self.lowercase).then_some(MatchRank::Partial),
        }
    }

    /// Returns the best rank, and whether only `beneficiary` has it as a whole name.
    pub fn rank_job(&self, job_id: &str, beneficiary: &str) -> Option<(MatchRank, bool)> {
        if self.is_empty() {
            return Some((MatchRank::Partial, false));
        }
        let id_rank = self.rank_name(job_id);
        let rank = id_rank.into_iter().chain(self.rank_name(beneficiary)).min()?;
        Some((rank, rank != MatchRank::Partial && id_rank != Some(rank)))
    }
}

impl NameCache {
    async fn fetch_names(
        &self,
        client: &Client,
        number: BatchNumber,
        batch: &Batch,
    ) -> Result<Arc<JobNames>, ClientError> {
        let mut batches = self.0.lock().await;
        let index = batches.iter().position(|row| row.0 == number);
        let cached = index.and_then(|index| batches.remove(index)).map(|row| row.1);
        let names = match cached.filter(|names| names.len() >= batch.added_count as usize) {
            Some(names) => names,
            None => {
                let specs = client.fetch_job_specs(number, batch).await?.into_iter();
                let mut names = Vec::from_iter(
                    specs.map(|(id, spec)| (id.index, spec.name.into(), spec.beneficiary.into())),
                );
                names.shrink_to_fit();
                Arc::new(names)
            }
        };
        batches.push_front((number, names.clone()));
        while batches.iter().map(|row| row.1.len()).sum::<usize>() > MAX_CACHED_JOB_COUNT {
            batches.pop_back();
        }
        Ok(names)
    }

    pub async fn search_batches(
        &self,
        client: &Client,
        owner: AccountId,
        query: SearchQuery,
    ) -> Result<SearchResult, ApiError> {
        let mut batches = client.fetch_batches(owner).await?.value;
        batches.retain(|(number, _)| query.before.is_none_or(|before| *number < before));
        let text = SearchText::new(&query.text);
        let (mut searched, mut matches, mut job_count) = (Vec::new(), Vec::new(), 0);
        while job_count < SEARCHED_JOB_COUNT
            && let Some((number, batch)) = batches.pop()
        {
            let names = self.fetch_names(client, number, &batch).await?;
            matches.extend(names.iter().filter_map(|(index, job_id, beneficiary)| {
                Some((text.rank_job(job_id, beneficiary)?.0, searched.len(), *index))
            }));
            job_count += names.len();
            searched.push((number, batch.spec.name));
        }
        matches.sort_unstable();
        let reads = matches.iter().take(MAX_MATCH_COUNT).map(|&(_, batch_index, index)| {
            let (number, name) = searched[batch_index].clone();
            fetch_match(client, name, JobId { batch: number, index })
        });
        Ok(SearchResult {
            match_count: matches.len(),
            matches: try_join_all(Vec::from_iter(reads)).await?,
            searched_batch_count: searched.len(),
            next_before: batches.last().map(|(number, _)| number + 1),
        })
    }
}

async fn fetch_match(
    client: &Client,
    batch_id: String,
    id: JobId,
) -> Result<SearchMatch, ApiError> {
    let (spec, job) = client.fetch_job(id).await?.value;
    let summary = JobSummary::new(id.index, &spec, &job);
    Ok(SearchMatch { batch_number: id.batch, batch_id, summary })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dotted_capital_i_matches_a_plain_one() {
        for (text, name) in [("istanbul", "İstanbul-1"), ("İZMİR", "izmir-2")] {
            assert!(SearchText::new(text).rank_job(name, "").is_some(), "{text}");
        }
        assert!(SearchText::new("istanbul").rank_job("İzmir-1", "").is_none());
    }
}
