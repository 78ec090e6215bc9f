//! What a validator assumes of the library's Tokio runtime, which the simulation replaces.

use commonware_runtime::Storage;
use gerdt_consensus::runtime::{Spawner, Supervisor, run_blocking, run_on_tokio};
use std::{fs, panic::catch_unwind, time::Duration};

/// The library reports a disk fault by a panic in one of its tasks.
#[test]
fn a_panic_in_any_task_stops_the_whole_runtime() {
    for is_blocking in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let outcome = catch_unwind(|| {
            run_on_tokio(directory.path(), async |context| {
                context.child("task").spawn(async move |context| match is_blocking {
                    true => run_blocking::<()>(&context, || panic!("planted fault")).await,
                    false => panic!("planted fault"),
                });
                tokio::time::sleep(Duration::from_secs(120)).await;
            })
        });
        assert!(outcome.is_err(), "the runtime outlived a panic; is_blocking is {is_blocking}");
    }
}

/// An unreadable vote journal must not look like an empty one.
#[test]
fn an_unreadable_partition_is_an_error_and_a_missing_one_is_distinct() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("damaged"), "not a directory").unwrap();
    run_on_tokio(directory.path(), async |context| {
        for (partition, expected) in [("missing", true), ("damaged", false)] {
            let error = context.scan(partition).await.unwrap_err();
            let is_missing = matches!(error, commonware_runtime::Error::PartitionMissing(_));
            assert_eq!(is_missing, expected, "{partition}: {error}");
        }
    })
    .unwrap();
}
