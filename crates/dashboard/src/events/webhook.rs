//! Delivers events in order and at least once, signed as Standard Webhooks.

use super::{Event, EventLog};
use backon::{ExponentialBuilder, Retryable};
use gerdt_client::files::{AtomicFile, FileError, read_text};
use gerdt_types::hash_value;
use reqwest::{Url, header::CONTENT_TYPE, redirect::Policy};
use standardwebhooks::{HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);
const MAX_FILE_BYTES: u64 = 1024;

pub struct Webhook {
    http: reqwest::Client,
    url: Url,
    signer: standardwebhooks::Webhook,
    /// Holds the cursor of an event that `url` has accepted.
    cursor_path: PathBuf,
}

impl Webhook {
    /// `secret_path` holds `whsec_` and a key in Base64. The cursor's file is beside `log`.
    pub fn new(url: Url, secret_path: &Path, log: &EventLog) -> Result<Self, FileError> {
        let signer = standardwebhooks::Webhook::new(read_text(secret_path, MAX_FILE_BYTES)?.trim());
        let signer = signer
            .map_err(|_| FileError::new(secret_path, "expected `whsec_` and a secret in Base64"))?;
        let digest = hash_value("webhook", &url.as_str()).to_string();
        let cursor_path = log.get_path().with_extension(format!("{digest:.16}.cursor"));
        AtomicFile::create(&cursor_path)?;
        // A redirection would turn the request into a GET, whose success would drop the event.
        let http =
            reqwest::Client::builder().no_proxy().redirect(Policy::none()).timeout(REQUEST_TIMEOUT);
        // Plain HTTP needs no root certificates, and some firewalls require an agent.
        let http = if url.scheme() == "https" { http } else { http.tls_certs_only([]) };
        let http = http
            .user_agent(concat!("gerdt/", env!("CARGO_PKG_VERSION")))
            .build()
            .map_err(|error| FileError::new(secret_path, error))?;
        Ok(Self { http, url, signer, cursor_path })
    }

    /// Returns the cursor after which the delivery resumes.
    pub fn load_cursor(&self) -> Result<Option<String>, FileError> {
        self.cursor_path.exists().then(|| read_text(&self.cursor_path, MAX_FILE_BYTES)).transpose()
    }

    /// Returns once the URL has accepted each of `events`, and that is saved.
    pub async fn deliver_events(&self, events: &[Event]) -> Result<(), FileError> {
        let Some(last) = events.last() else { return Ok(()) };
        let backoff = ExponentialBuilder::new().with_max_delay(MAX_RETRY_DELAY).without_max_times();
        for event in events {
            let retries = (|| self.post_event(event)).retry(backoff).notify(|error, delay| {
                tracing::warn!(id = event.id, %error, ?delay, "the webhook failed, and is retried");
            });
            retries.await.expect("the retries have no limit");
        }
        AtomicFile::create(&self.cursor_path)?.commit(|file| file.write_all(last.cursor.as_bytes()))
    }

    async fn post_event(&self, event: &Event) -> Result<(), String> {
        let body = serde_json::to_vec(event).expect("an event has only text keys");
        let time_s = jiff::Timestamp::now().as_second();
        let signature =
            self.signer.sign(&event.id, time_s, &body).map_err(|error| error.to_string())?;
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/cloudevents+json")
            .header(HEADER_WEBHOOK_ID, &event.id)
            .header(HEADER_WEBHOOK_TIMESTAMP, time_s)
            .header(HEADER_WEBHOOK_SIGNATURE, signature);
        // The URL can hold a token.
        let reply = request.body(body).send().await;
        let status = reply.map_err(|error| format!("{:?}", error.without_url()))?.status();
        if status.is_success() { Ok(()) } else { Err(format!("its status is {status}")) }
    }
}
