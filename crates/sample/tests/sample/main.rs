//! Tests of the checks that precede a submission.

mod sample;
