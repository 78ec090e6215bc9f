use gerdt_dataset::DiskCache;
use gerdt_types::{Hash, hash_value};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, path::Path, path::PathBuf};

const FILE_BYTES: usize = 100_000;

/// Returns whether loading the file `id` downloaded it.
fn is_downloaded(cache: &DiskCache, id: u8) -> bool {
    let (expected, mut is_downloaded) = (vec![id; FILE_BYTES], false);
    let mut root: Hash = hash_value("", &id);
    // Two buckets, so that the eviction has an order to test.
    root.0[0] = id % 2;
    let decode_bytes = |bytes: &[u8]| (bytes == expected).then_some(id);
    let download_bytes = || {
        is_downloaded = true;
        Ok::<_, ()>(expected.clone())
    };
    assert_eq!(cache.load_or_download(&root, decode_bytes, download_bytes), Ok(Some(id)));
    is_downloaded
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
    entries.filter(|entry| entry.file_name().len() == 64).map(|entry| entry.into_path()).collect()
}

#[test]
fn concurrent_readers_share_one_download_and_damage_costs_another() {
    let (directory, download_count) = (tempfile::tempdir().unwrap(), AtomicUsize::new(0));
    let create_cache = || DiskCache::new(directory.path().into(), 1 << 30);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                download_count.fetch_add(is_downloaded(&create_cache(), 1).into(), Relaxed)
            });
        }
    });
    assert_eq!(download_count.into_inner(), 1);
    fs::write(&list_files(directory.path())[0], "damaged").unwrap();
    assert_eq!([1, 1].map(|id| is_downloaded(&create_cache(), id)), [true, false]);
}

#[test]
fn the_least_recently_used_file_makes_room() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::new(directory.path().into(), 16 * 2 * FILE_BYTES as u64);
    assert_eq!(
        [0, 2, 0, 4, 0].map(|id| is_downloaded(&cache, id)),
        [true, true, false, true, false]
    );
    assert!(is_downloaded(&cache, 2));
    (0..50).for_each(|id| _ = is_downloaded(&cache, id));
    assert_eq!(list_files(directory.path()).len(), 4);
}

#[test]
fn a_cache_that_cannot_be_written_only_costs_downloads() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let cache = DiskCache::new(file.path().into(), 1 << 30);
    assert_eq!([1, 1].map(|id| is_downloaded(&cache, id)), [true; 2]);
}

/// A FIFO blocks its reader until a writer opens it, as a stalled disk would.
#[test]
fn a_stalled_disk_costs_only_downloads_until_it_recovers() {
    let directory = tempfile::tempdir().unwrap();
    let cache = DiskCache::new(directory.path().into(), 1 << 30);
    assert!(is_downloaded(&cache, 0));
    let path = list_files(directory.path()).remove(0);
    assert!(is_downloaded(&cache, 1));
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    assert!(is_downloaded(&cache, 0) && is_downloaded(&cache, 1));

    let writer = fs::File::create(&path).unwrap();
    fs::remove_file(&path).unwrap();
    drop(writer);
    while is_downloaded(&cache, 1) {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
}
