//! The compute floor of a night whose work arrives over time on a changing number of cores.

/// Work that becomes available at once.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub time_s: f64,
    /// The CPU time of one execution of every job.
    pub work_s: f64,
    pub longest_job_s: f64,
}

/// Returns the earliest time at which one pool can have executed all `arrivals`. `count_cores`
/// returns its live honest cores during the second that starts at its argument, and must not stay zero.
pub fn compute_floor_s(arrivals: &[Arrival], count_cores: impl Fn(u32) -> usize) -> f64 {
    let compute_end_s = |first: &Arrival| {
        let later_arrivals = arrivals.iter().filter(|arrival| arrival.time_s >= first.time_s);
        let mut work_s: f64 = later_arrivals.map(|arrival| arrival.work_s).sum();
        let mut time_s = first.time_s;
        while work_s > 0.0 {
            let core_count = count_cores(time_s as u32) as f64;
            let capacity_s = core_count * (time_s.floor() + 1.0 - time_s);
            time_s = match work_s < capacity_s {
                true => time_s + work_s / core_count,
                false => time_s.floor() + 1.0,
            };
            work_s -= capacity_s;
        }
        time_s.max(first.time_s + first.longest_job_s)
    };
    arrivals.iter().map(compute_end_s).fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_arrival(time_s: f64, work_s: f64, longest_job_s: f64) -> Arrival {
        Arrival { time_s, work_s, longest_job_s }
    }

    #[test]
    fn floor_follows_work_arrivals_cores_and_the_longest_job() {
        let first = create_arrival(0.0, 42.0, 1.0);
        assert_eq!(compute_floor_s(&[first], |_| 4), 10.5);
        assert_eq!(compute_floor_s(&[first, create_arrival(5.5, 8.0, 1.0)], |_| 4), 12.5);
        assert_eq!(compute_floor_s(&[first, create_arrival(20.5, 8.0, 1.0)], |_| 4), 22.5);
        assert_eq!(compute_floor_s(&[first, create_arrival(9.0, 8.0, 8.0)], |_| 4), 17.0);
        assert_eq!(compute_floor_s(&[first], |time_s| if time_s < 5 { 4 } else { 2 }), 16.0);
        assert_eq!(compute_floor_s(&[first], |time_s| if time_s == 3 { 0 } else { 4 }), 11.5);
    }
}
