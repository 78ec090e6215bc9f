//! Bounds on messages that may quote untrusted input.

/// Returns `text`, or if it exceeds `max_bytes` its two ends, which usually hold the diagnosis.
pub fn abbreviate_text(text: &str, max_bytes: usize) -> String {
    if text.len() <= max_bytes {
        return text.to_owned();
    }
    let format_marker = |omitted_bytes| format!("[{omitted_bytes} bytes omitted]");
    let end_bytes = max_bytes.saturating_sub(format_marker(text.len()).len()) / 2;
    let head_end = text.floor_char_boundary(end_bytes);
    let tail_start = text.ceil_char_boundary(text.len() - end_bytes);
    [&text[..head_end], &format_marker(tail_start - head_end), &text[tail_start..]].concat()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_marker_counts_towards_max_bytes() {
        for text in ["a".repeat(513), "€".repeat(1 << 20)] {
            assert!((500..=512).contains(&super::abbreviate_text(&text, 512).len()));
        }
    }
}
