use gerdt_dataset::{DatasetContents, DigestError, Directory, DirectoryError};
use gerdt_vm::dataset::{CHUNK_BYTES, Dataset};
use std::{fs, path::Path};
use tempfile::TempDir;

/// The SHA-256 digest of `abc`.
const DIGEST: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

fn write_files(files: &[(&str, Vec<u8>)]) -> TempDir {
    let root = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        let path = root.path().join(name);
        match name.ends_with('/') {
            true => fs::create_dir_all(path),
            false => fs::create_dir_all(path.parent().unwrap()).and(fs::write(path, bytes)),
        }
        .unwrap();
    }
    root
}

fn get_error(root: &Path) -> DirectoryError {
    Directory::scan(root).err().unwrap()
}

#[test]
fn a_directory_is_the_dataset_of_its_files_until_one_changes() {
    let grid = Vec::from_iter((0..2 * CHUNK_BYTES + 9).map(|index| (index % 251) as u8));
    let files = [
        ("a-empty", vec![]),
        ("a/grid", grid),
        ("a/out/", vec![]),
        ("a0.txt", b"1\n".into()),
        ("exact", vec![7; CHUNK_BYTES as usize]),
        ("z/", vec![]),
    ];
    let (root, expected) = (write_files(&files), Dataset::from_files(files).unwrap());
    let dataset = Directory::scan(root.path()).unwrap().into_dataset();
    assert_eq!(dataset.get_root(), expected.get_root());
    let size_bytes = 7 * CHUNK_BYTES as usize;
    assert!(dataset.read_bytes(0, size_bytes) == expected.read_bytes(0, size_bytes));

    let dataset = Directory::scan(root.path()).unwrap().into_dataset();
    fs::write(root.path().join("a0.txt"), "2\n").unwrap();
    let reason = dataset.load_chunk(4).unwrap_err().reason;
    assert!(reason.ends_with("a0.txt\" has changed since it was hashed"), "{reason}");
}

#[test]
fn each_listing_is_checked_against_the_files_below_it() {
    let listing = |name| format!("{DIGEST}  {name}\r\n{DIGEST}  SHA256SUMS\n").into_bytes();
    let root = write_files(&[
        ("SHA256SUMS", listing("./terrain/a")),
        ("terrain/a", b"abc".into()),
        ("rain/SHA256SUMS", listing("b")),
        ("rain/b", b"abc".into()),
    ]);
    Directory::scan(root.path()).unwrap();
    fs::write(root.path().join("rain/b"), "ab").unwrap();
    assert!(matches!(get_error(root.path()), DirectoryError::Digest {
        path, reason: DigestError::Mismatch { length_bytes: 2, .. }
    } if path.ends_with("rain/b")));
    fs::remove_file(root.path().join("rain/b")).unwrap();
    assert!(
        matches!(get_error(root.path()), DirectoryError::AbsentFile { name, .. } if name == "b")
    );
}

#[test]
fn links_are_followed_and_what_is_no_tree_of_files_is_refused() {
    let (root, terrain) = (write_files(&[]), write_files(&[("a", b"abc".into())]));
    assert!(matches!(get_error(root.path()), DirectoryError::Empty(_)));
    assert!(matches!(get_error(&root.path().join("absent")), DirectoryError::Walk(_)));
    std::os::unix::fs::symlink(terrain.path(), root.path().join("terrain")).unwrap();
    let directory = Directory::scan(root.path()).unwrap();
    assert_eq!(directory.get_manifest().get_entries()[0].path, "terrain/a");
    std::os::unix::net::UnixListener::bind(root.path().join("socket")).unwrap();
    assert!(matches!(get_error(root.path()), DirectoryError::UnsupportedFile(_)));
    fs::remove_file(root.path().join("socket")).unwrap();
    std::os::unix::fs::symlink(root.path(), root.path().join("loop")).unwrap();
    assert!(matches!(get_error(root.path()), DirectoryError::Walk(_)));
}

/// Scans `root` in a fixed tree, to which it first adds each of `links` with its target.
fn scan_with_links(links: &[(&str, &str)], root: &str) -> Directory {
    let paths = ["root/rain/day-2", "root-old/day-1", "archive/rain/day-1"];
    let parent = write_files(&paths.map(|path| (path, b"abc".into())));
    for (link, target) in links {
        std::os::unix::fs::symlink(target, parent.path().join(link)).unwrap();
    }
    Directory::scan(&parent.path().join(root)).unwrap()
}

#[test]
fn a_link_to_a_file_of_the_dataset_is_no_second_regular_file() {
    let cases: [&[_]; 12] = [
        &[("root/rain/latest", "day-2")],
        &[("root/latest", "rain")],
        &[("root/latest", "../root/rain/day-2")],
        &[("archive/latest", "../root/rain/day-2"), ("root/latest", "../archive/latest")],
        &[("root/old", "../archive"), ("archive/rain/latest", "day-1")],
        &[("root/old", "../archive"), ("root/latest", "../archive/rain/day-1")],
        &[("root/old", "../archive"), ("archive/latest", "../root/rain")],
        &[("root/old", "../archive"), ("root/latest", "old")],
        &[("root/old", "../archive"), ("root/rain/latest", "../../current/old/")],
        &[("root/day-1", "../root-old/day-1"), ("root/latest", "day-1")],
        &[("root/old", "../archive"), ("alias", "root/old"), ("root/latest", "../alias")],
        &[("root/old", "../archive"), ("archive/2", "../root-old"), ("root/latest", "old/2")],
    ];
    for links in cases {
        for root in ["root", "current"] {
            let directory = scan_with_links(&[links, &[("current", "root")]].concat(), root);
            let result = directory.validate_publication(true, None);
            assert!(
                matches!(&result, Err(DirectoryError::InternalLink { link, .. }) if link.ends_with("latest")),
                "{links:?}: {result:?}"
            );
        }
    }
}

#[test]
fn a_directory_that_is_a_link_or_has_links_to_other_files_is_accepted() {
    let cases: [&[_]; 7] = [
        &[],
        &[("root/old", "../archive")],
        &[("root/rain/day-1", "../../root-old/day-1")],
        &[("root/old", "../archive/rain/day-1"), ("root/default", "../archive/rain/day-1")],
        &[("alias", "archive"), ("root/old", "../alias"), ("root/rain/old", "../../alias")],
        &[("root/old", "rain/../../archive/")],
        &[("root/old", "../archive/rain/..")],
    ];
    for links in cases {
        for root in ["root", "current", "current/", "archive/../current/."] {
            let directory = scan_with_links(&[links, &[("current", "root")]].concat(), root);
            directory.validate_publication(true, None).unwrap();
        }
    }
}

/// A link to a file elsewhere is the usual way to stage one, and a manifest cannot mark it.
#[test]
#[should_panic(expected = "known issue external-symlink-becomes-file")]
fn a_link_to_another_file_is_no_regular_file() {
    let directory = scan_with_links(&[("root/rain/day-1", "../../root-old/day-1")], "root");
    let has_file = directory.get_manifest().find_entry("rain/day-1").is_some();
    let is_accepted = directory.validate_publication(true, None).is_ok();
    assert!(!(has_file && is_accepted), "known issue external-symlink-becomes-file");
}

#[test]
fn an_excerpt_proves_the_digests_and_lets_a_part_of_the_files_be_read() {
    let listing = format!("{DIGEST}  a\n").into_bytes();
    let files = [("t/SHA256SUMS", listing), ("t/a", b"abc".into()), ("unlisted", vec![5; 100_000])];
    let dataset = Dataset::from_files(files.clone()).unwrap();
    let root = dataset.get_root();
    let excerpt = DatasetContents::create_excerpt(dataset.into()).unwrap();
    assert!(excerpt.len() < 1000);
    let contents = DatasetContents::verify_excerpt(&excerpt, &root).unwrap();
    assert_eq!(contents.digests, [("t/a".into(), DIGEST.parse().unwrap())].into());
    assert!(contents.list_files().map(|file| &file.path).eq(["t/a", "unlisted"]));
    gerdt_fuzz::run_seeds(3000, |rng| {
        // A chunk may have further trailing zeros, which prove the same.
        let altered =
            DatasetContents::verify_excerpt(&gerdt_fuzz::mutate_bytes(rng, &excerpt), &root);
        assert!(altered.is_none_or(|altered| altered.digests == contents.digests));
    });

    let directory = write_files(&files[1..2]);
    let partial = contents.open_directory(directory.path().into()).unwrap();
    assert_eq!(partial.read_bytes(2 * CHUNK_BYTES, 3).unwrap(), b"abc");
    assert!(partial.load_chunk(3).is_err());
}
