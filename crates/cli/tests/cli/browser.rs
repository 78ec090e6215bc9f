//! Headless Chromium, driven through WebDriver.

use crate::support::wait_until;
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::{Value, json};
use std::{path::Path, process::Stdio};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

const CHROMIUM_FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run \
    --disable-background-networking --disable-component-update --disable-sync";

pub struct Browser {
    driver: Child,
    session_url: String,
}

async fn post_command(url: &str, body: Value) -> Value {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let response = http.post(url).json(&body).send().await.unwrap();
    let (status, mut reply) = (response.status(), response.json::<Value>().await.unwrap());
    assert!(status.is_success(), "{body}: {reply}");
    reply["value"].take()
}

impl Browser {
    /// Opens `url` with a new profile in `temporary_directory`.
    pub async fn open_page(url: &str, temporary_directory: &Path) -> Self {
        let mut command = Command::new("chromedriver");
        command.arg("--port=0").env("TMPDIR", temporary_directory).process_group(0);
        let driver = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut browser = Self { driver, session_url: String::new() };
        let mut lines = BufReader::new(browser.driver.stdout.as_mut().unwrap()).lines();
        let base_url = loop {
            let line = lines.next_line().await.unwrap().expect("chromedriver exited");
            if let Some((_, port)) = line.split_once("started successfully on port ") {
                break format!("http://127.0.0.1:{}/session", port.trim_end_matches('.'));
            }
        };
        let flags = CHROMIUM_FLAGS.split(' ').chain(geteuid().is_root().then_some("--no-sandbox"));
        let options = json!({ "goog:chromeOptions": { "args": Vec::from_iter(flags) } });
        let session =
            post_command(&base_url, json!({ "capabilities": { "alwaysMatch": options } })).await;
        browser.session_url = format!("{base_url}/{}", session["sessionId"].as_str().unwrap());
        browser.load_url(url).await;
        browser
    }

    pub async fn load_url(&self, url: &str) {
        post_command(&format!("{}/url", self.session_url), json!({ "url": url })).await;
    }

    /// Emulates a phone whose screen is `width_px` wide.
    pub async fn set_screen_width(&self, width_px: u32) {
        let params =
            json!({ "width": width_px, "height": 800, "deviceScaleFactor": 1, "mobile": true });
        let body = json!({ "cmd": "Emulation.setDeviceMetricsOverride", "params": params });
        post_command(&format!("{}/goog/cdp/execute", self.session_url), body).await;
    }

    pub async fn get_text(&self, selector: &str) -> String {
        let text = self.run_script(selector, "return element?.textContent").await;
        text.as_str().unwrap_or_default().to_owned()
    }

    /// Clicks the first match of `selector`, once there is one.
    pub async fn click_element(&self, selector: &str) {
        wait_until(&format!("{selector} exists"), async || {
            self.run_script(selector, "element?.click(); return element !== null").await == true
        })
        .await;
    }

    /// Runs `script` with `element` bound to the first match of `selector`.
    pub async fn run_script(&self, selector: &str, script: &str) -> Value {
        let script = format!("const element = document.querySelector(arguments[0]); {script}");
        let url = format!("{}/execute/sync", self.session_url);
        post_command(&url, json!({ "script": script, "args": [selector] })).await
    }

    pub async fn wait_for_text(&self, selector: &str, expected: &str) {
        wait_until(&format!("{selector} contains {expected:?}"), async || {
            self.get_text(selector).await.contains(expected)
        })
        .await;
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if let Some(group) = self.driver.id().and_then(|id| Pid::from_raw(id as i32)) {
            let _ = kill_process_group(group, Signal::KILL);
        }
    }
}
