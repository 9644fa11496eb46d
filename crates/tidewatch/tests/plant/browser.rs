//! Headless Chromium, driven as a person would: by what is on the screen.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use fantoccini::{ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewatch::folder::trial::Listing;
use tokio::runtime::Runtime;

use crate::support::{Process, eventually, until};

pub const ENTER: &str = "\u{e007}";
pub const TAB: &str = "\u{e004}";
pub const ESCAPE: &str = "\u{e00c}";

pub struct Browser {
    page: fantoccini::Client,
    runtime: Runtime,
    _driver: Process,
    home: TempDir,
}

impl Browser {
    pub fn open(node: &Listing, width: u32, height: u32) -> Browser {
        let home = TempDir::new().unwrap();
        let driver =
            Process::start(Command::new("chromedriver").arg("--port=0").env("TMPDIR", home.path()));
        let started = driver.prints("started successfully on port");
        let port = started.trim_end_matches('.').rsplit(' ').next().unwrap();

        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--disable-component-update",
        ];
        if rustix::process::geteuid().is_root() {
            arguments.push("--no-sandbox");
        }
        let options = json!({"goog:chromeOptions": {
            "args": arguments,
            "prefs": {"download.default_directory": home.path()},
        }});
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let page = runtime.block_on(async {
            let mut builder = ClientBuilder::new(HttpConnector::new());
            builder.capabilities(options.as_object().unwrap().clone());
            let page = builder.connect(&format!("http://127.0.0.1:{port}")).await.unwrap();
            page.set_window_size(width, height).await.unwrap();
            page.goto(&format!("http://{}/", node.api)).await.unwrap();
            page
        });
        Browser { page, runtime, _driver: driver, home }
    }

    pub fn sign_in(&self, token: &str) {
        self.fill("#token", &format!("{token}{ENTER}"));
    }

    pub fn evaluate(&self, script: &str) -> Value {
        self.runtime.block_on(self.page.execute(&format!("return {script}"), vec![])).unwrap()
    }

    /// The text of each visible element that matches.
    pub fn texts(&self, selector: &str) -> Vec<String> {
        let visible = format!(
            "[...document.querySelectorAll({selector:?})].filter(it => it.checkVisibility())"
        );
        serde_json::from_value(self.evaluate(&format!("{visible}.map(it => it.innerText)")))
            .unwrap()
    }

    pub fn has(&self, selector: &str, text: &str) -> bool {
        self.texts(selector).iter().any(|shown| shown.contains(text))
    }

    #[track_caller]
    pub fn shows(&self, selector: &str, text: &str) {
        until(&format!("{selector} to show {text:?}"), || self.has(selector, text));
    }

    #[track_caller]
    pub fn fill(&self, selector: &str, text: &str) {
        self.shows(selector, "");
        self.runtime.block_on(async {
            let field = self.page.find(Locator::Css(selector)).await.unwrap();
            field.clear().await.unwrap();
            field.send_keys(text).await.unwrap();
        });
    }

    /// Types at whatever has the focus.
    pub fn press(&self, keys: &str) {
        let press = async { self.page.active_element().await?.send_keys(keys).await };
        self.runtime.block_on(press).unwrap();
    }

    #[track_caller]
    pub fn click(&self, selector: &str) {
        let click = async || self.page.find(Locator::Css(selector)).await?.click().await;
        eventually(&format!("{selector} to take a click"), || self.runtime.block_on(click()).ok());
    }

    pub fn download(&self, name: &str) -> Option<PathBuf> {
        Some(self.home.path().join(name)).filter(|path| path.exists())
    }

    /// Into `target/tmp/console/`, for a person to look at.
    pub fn screenshot(&self, name: &str) {
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("console");
        fs::create_dir_all(&folder).unwrap();
        let picture = self.runtime.block_on(self.page.screenshot()).unwrap();
        fs::write(folder.join(format!("{name}.png")), picture).unwrap();
    }
}

impl Drop for Browser {
    /// Killing the driver alone would leave Chromium running.
    fn drop(&mut self) {
        let _ = self.runtime.block_on(self.page.clone().close());
    }
}
