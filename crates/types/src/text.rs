//! Bounds on messages that may quote untrusted input.

/// Returns `text`, or if it exceeds `max_bytes` its two ends, which usually hold the diagnosis.
pub fn abbreviate_text(text: &str, max_bytes: usize) -> String {
    if text.len() <= max_bytes {
        return text.to_owned();
    }
    let head_end = text.floor_char_boundary(max_bytes / 2);
    let tail_start = text.ceil_char_boundary(text.len() - max_bytes / 2);
    let omitted_bytes = tail_start - head_end;
    format!("{}[{omitted_bytes} bytes omitted]{}", &text[..head_end], &text[tail_start..])
}
