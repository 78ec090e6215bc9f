//! The jobs of a benchmark: a file, or a seeded sample with heavy-tailed steps and skewed
//! beneficiaries.

use anyhow::{Context, Result, ensure};
use gerdt_engine::workloads::{DEFAULT_RESULT_BYTES, Kernel};
use gerdt_jobs_file::{JobList, read_jobs};
use gerdt_types::{Amount, limits::MAX_BATCH_JOB_COUNT};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{fs::File, path::PathBuf};

const CSV_HEADER: &str = "job_id,beneficiary,limit,steps,seed,kernel,result_bytes\n";
const BENEFICIARY_COUNT: f64 = 10_000.0;

/// Selects the jobs of a benchmark.
#[derive(Clone, Debug, clap::Args)]
pub struct JobOptions {
    /// Use this jobs file instead of generated jobs
    #[arg(long, value_name = "FILE", conflicts_with_all = ["job_count", "min_steps", "max_steps", "result_bytes"])]
    pub jobs: Option<PathBuf>,
    /// Jobs to generate
    #[arg(long, value_name = "N", default_value_t = Self::default().job_count)]
    pub job_count: u32,
    /// Steps of the shortest generated job
    #[arg(long, value_name = "N", default_value_t = Self::default().min_steps)]
    pub min_steps: u64,
    /// Steps of the longest generated job; lengths follow a Pareto distribution of index 1
    #[arg(long, value_name = "N", default_value_t = Self::default().max_steps)]
    pub max_steps: u64,
    /// Result size of each generated job
    #[arg(long, value_name = "N", default_value_t = Self::default().result_bytes)]
    pub result_bytes: u64,
}

impl Default for JobOptions {
    fn default() -> Self {
        Self {
            jobs: None,
            job_count: 100,
            min_steps: 100_000_000,
            max_steps: 10_000_000_000,
            result_bytes: DEFAULT_RESULT_BYTES,
        }
    }
}

impl JobOptions {
    /// Reads the jobs file, or generates the jobs that `seed` determines.
    pub fn load_jobs(&self, seed: u64) -> Result<JobList> {
        if let Some(path) = &self.jobs {
            let read_file = || anyhow::Ok(read_jobs(File::open(path)?, None)?);
            return read_file().with_context(|| path.display().to_string());
        }
        Ok(read_jobs(self.generate_csv(seed)?.as_bytes(), None)?)
    }

    /// Returns the jobs that `seed` determines, as a jobs file.
    pub fn generate_csv(&self, seed: u64) -> Result<String> {
        ensure!(self.jobs.is_none(), "--jobs names a file, so there is nothing to generate");
        let Self { job_count, min_steps, max_steps, .. } = *self;
        ensure!(
            (1..=MAX_BATCH_JOB_COUNT).contains(&job_count),
            "--job-count is {job_count}, expected 1 to {MAX_BATCH_JOB_COUNT}"
        );
        ensure!(
            (1..=max_steps).contains(&min_steps),
            "--min-steps is {min_steps}, expected 1 to --max-steps ({max_steps})"
        );
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let rows = (0..job_count).map(|index| self.generate_row(index, &mut rng));
        Ok(std::iter::once(CSV_HEADER.to_owned()).chain(rows).collect())
    }

    fn generate_row(&self, index: u32, rng: &mut ChaCha8Rng) -> String {
        // The reciprocal of a bounded Pareto variate of index 1 is uniform.
        let reciprocal_steps =
            rng.random_range((self.max_steps as f64).recip()..=(self.min_steps as f64).recip());
        let kernel = Kernel::INTEGER[rng.random_range(0..Kernel::INTEGER.len())];
        let (steps, seed) = (reciprocal_steps.recip().round() as u64, rng.random::<u64>());
        // A log-uniform rank approximates Zipf's law.
        let beneficiary_rank = BENEFICIARY_COUNT.powf(rng.random()) as u32;
        let limit = Amount::from_units(rng.random_range(1..=100) * 10_000);
        let result_bytes = self.result_bytes;
        format!(
            "job-{index},policy-{beneficiary_rank},{limit},{steps},{seed},{kernel},{result_bytes}\n"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_jobs_are_seeded_bounded_and_heavy_tailed() {
        let options = JobOptions { job_count: 2000, ..JobOptions::default() };
        let list = options.load_jobs(1).unwrap();
        assert_eq!(list, options.load_jobs(1).unwrap());
        assert_ne!(list, options.load_jobs(2).unwrap());
        let mut steps: Vec<_> = list.jobs.iter().map(|job| job.expected_steps).collect();
        steps.sort();
        assert!(steps[0] >= options.min_steps && steps[1999] <= options.max_steps);
        assert!(steps[1000] < 3 * options.min_steps && steps[1999] > 50 * options.min_steps);
    }
}
