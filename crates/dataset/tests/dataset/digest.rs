//! The provider's digests.

use gerdt_dataset::{DigestError, find_listed_digest, validate_digest};
use gerdt_fuzz::fuzz_decoder;
use gerdt_vm::SharedData;

/// The digest of "abc", from FIPS 180.
const DIGEST: &str = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

fn list_listings() -> [String; 6] {
    let other = "0".repeat(64);
    [
        format!("{other}  grid 1.bin.gz\n{DIGEST}  grid 1.bin\n{other}  old/grid 1.bin\n"),
        format!("\u{feff}{} *grid 1.bin\r\n\r\n", DIGEST.to_uppercase()),
        format!("# Release 7\n{DIGEST}  ./grid 1.bin"),
        format!("{DIGEST} grid 1.bin\n{DIGEST}\tgrid 1.bin\n"),
        format!("SHA256 (grid 1.bin) = {DIGEST}\n"),
        format!("\\{other}  a\\nb\n{DIGEST}  grid 1.bin\n"),
    ]
}

#[test]
fn every_form_of_a_listing_gives_the_digest_of_the_named_file() {
    for listing in list_listings() {
        assert_eq!(
            find_listed_digest(&listing, "grid 1.bin"),
            Ok(DIGEST.parse().ok()),
            "{listing}"
        );
        assert_eq!(find_listed_digest(&listing, "1.bin"), Ok(None));
    }
    assert_eq!(
        find_listed_digest(&format!("\\{DIGEST}  a\\\\n\\n"), "a\\n\n"),
        Ok(DIGEST.parse().ok())
    );
}

#[test]
fn a_damaged_or_contradictory_listing_is_refused() {
    let truncated = format!("{DIGEST}  b\n{}", &DIGEST[..40]);
    assert_eq!(find_listed_digest(&truncated, "a"), Err(DigestError::MalformedLine(2)));
    let contradictory = format!("{DIGEST}  a\n{}  a\n", "0".repeat(64));
    assert_eq!(find_listed_digest(&contradictory, "a"), Err(DigestError::Conflict(2)));
}

#[test]
fn a_waiver_does_not_excuse_a_wrong_digest() {
    let validate_bytes = |bytes: &[u8]| {
        validate_digest(&SharedData::new(bytes.into()).unwrap(), DIGEST.parse().ok(), true, None)
    };
    assert_eq!(validate_bytes(b"abc"), Ok(()));
    for bytes in [&b"ab"[..], b"abc\0", b""] {
        assert!(matches!(validate_bytes(bytes), Err(DigestError::Mismatch { .. })));
    }
}

#[test]
fn fuzzed_listings_give_only_digests_that_they_contain() {
    fuzz_decoder(5000, &list_listings(), |bytes| {
        let listing = String::from_utf8_lossy(bytes);
        let Ok(Some(digest)) = find_listed_digest(&listing, "grid 1.bin") else { return false };
        assert!(listing.to_lowercase().contains(&digest.to_string()));
        true
    });
}
