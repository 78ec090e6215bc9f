//! Bounds each log line, whatever a peer's or client's input makes it quote.

use crate::stderr::write_line;
use gerdt_types::abbreviate_text;
use serde_json::Value;
use std::io::{self, Write};

/// The limit on a line of text, or on each string in a line of JSON.
pub const MAX_MESSAGE_BYTES: usize = 4096;

/// Standard error. The logging library passes each event to one call of `write`.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        match event.len() {
            ..=MAX_MESSAGE_BYTES => write_line(event),
            _ => write_line(abbreviate_event(event).as_bytes()),
        }
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn abbreviate_event(event: &[u8]) -> String {
    match serde_json::from_slice(event) {
        Ok(mut value) => {
            abbreviate_strings(&mut value);
            format!("{value}\n")
        }
        Err(_) => abbreviate_text(&String::from_utf8_lossy(event), MAX_MESSAGE_BYTES),
    }
}

fn abbreviate_strings(value: &mut Value) {
    match value {
        Value::String(text) => *text = abbreviate_text(text, MAX_MESSAGE_BYTES),
        Value::Array(items) => items.iter_mut().for_each(abbreviate_strings),
        Value::Object(fields) => fields.values_mut().for_each(abbreviate_strings),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_event_keeps_its_ends_and_its_format() {
        let message = format!("start {} end", "é".repeat(1 << 20));
        let line = abbreviate_event(format!("{message}\n").as_bytes());
        assert!(line.len() < 5000 && line.starts_with("start é") && line.ends_with("é end\n"));

        let event = serde_json::json!({ "level": "WARN", "fields": { "error": message } });
        let line = abbreviate_event(event.to_string().as_bytes());
        assert!(line.len() < 5000 && line.ends_with('\n'));
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["level"], "WARN");
    }
}
