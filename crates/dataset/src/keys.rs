//! Finds a secret key in bytes that are about to become public.

/// Every key has one of these.
const KEY_MARKERS: [&str; 7] = [
    "gerdt-secret-v1:",
    "gerdt-consensus-secret-v1:",
    // The armor of PEM, OpenSSH, OpenPGP and SSH2.
    " PRIVATE KEY-----",
    " PRIVATE KEY BLOCK-----",
    " PRIVATE KEY ----",
    "PGP SECRET KEY BLOCK-----",
    "PuTTY-User-Key-File-",
];
/// No marker is longer.
const OVERLAP_BYTES: usize = 32;
/// A block fits the processor's cache.
const BLOCK_BYTES: usize = 64 << 10;

/// Searches a file of any size, which may arrive in parts.
#[derive(Default)]
pub(crate) struct KeyDetector {
    /// The end of the searched text, in which a marker may start.
    text: Vec<u8>,
    pub has_key: bool,
}

impl KeyDetector {
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        for block in bytes.chunks(BLOCK_BYTES) {
            // Without its zero bytes, ASCII that an editor has saved as UTF-16 is found too.
            // The loop has no branch, because zeros lie at random in a raster.
            let mut length = self.text.len();
            self.text.resize(length + block.len(), 0);
            for &byte in block {
                self.text[length] = byte.min(0x7f);
                length += usize::from(byte != 0);
            }
            self.text.truncate(length);
            let text = str::from_utf8(&self.text).expect("every byte is ASCII");
            self.has_key |= KEY_MARKERS.iter().any(|marker| text.contains(marker));
            self.text.drain(..length.saturating_sub(OVERLAP_BYTES));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_tells_a_private_key_from_a_public_one() {
        for (line, is_private) in [
            ("-----BEGIN OPENSSH PRIVATE KEY-----", true),
            ("-----BEGIN PGP PRIVATE KEY BLOCK-----", true),
            ("-----BEGIN PGP SECRET KEY BLOCK-----", true),
            ("---- BEGIN SSH2 ENCRYPTED PRIVATE KEY ----", true),
            ("PuTTY-User-Key-File-3: ssh-ed25519", true),
            ("-----BEGIN PGP PUBLIC KEY BLOCK-----", false),
            ("KEEP YOUR PRIVATE KEY SAFE", false),
        ] {
            let mut detector = KeyDetector::default();
            detector.append_bytes(line.as_bytes());
            assert_eq!(detector.has_key, is_private, "{line}");
        }
    }

    #[test]
    fn a_marker_is_found_across_any_boundary_and_in_utf_16() {
        for marker in KEY_MARKERS {
            let wide_marker = Vec::from_iter(marker.encode_utf16().flat_map(u16::to_le_bytes));
            for bytes in [marker.as_bytes(), &wide_marker] {
                for offset in BLOCK_BYTES - bytes.len()..=BLOCK_BYTES {
                    let file = [&vec![0xe4; offset], bytes, &[1; 99]].concat();
                    let mut detector = KeyDetector::default();
                    detector.append_bytes(&file[..offset + 1]);
                    assert!(!detector.has_key);
                    detector.append_bytes(&file[offset + 1..]);
                    let mut whole_detector = KeyDetector::default();
                    whole_detector.append_bytes(&file);
                    assert!(detector.has_key && whole_detector.has_key, "{marker} at {offset}");
                }
            }
        }
    }
}
