//! Headless Chromium, driven as a person would: by what is on the screen.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use axum::http::Method;
use fantoccini::wd::WebDriverCompatibleCommand;
use fantoccini::{ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewatch_storage::folder::trial::Listing;
use tokio::runtime::Runtime;
use url::Url;

use crate::support::{Process, eventually, until};

pub const ENTER: &str = "\u{e007}";
pub const TAB: &str = "\u{e004}";
pub const ESCAPE: &str = "\u{e00c}";

pub const FIRST_PORT: u16 = 8000;

#[derive(Debug)]
struct DevTools(Value);

impl WebDriverCompatibleCommand for DevTools {
    fn endpoint(&self, base: &Url, session: Option<&str>) -> Result<Url, url::ParseError> {
        base.join(&format!("session/{}/goog/cdp/execute", session.unwrap()))
    }

    fn method_and_body(&self, _: &Url) -> (Method, Option<String>) {
        (Method::POST, Some(self.0.to_string()))
    }
}

pub struct Browser {
    page: fantoccini::Client,
    runtime: Runtime,
    _driver: Process,
    home: TempDir,
}

impl Browser {
    pub fn open(node: &Listing, width: u32, height: u32) -> Browser {
        let browser = Browser::start(&[], json!({}));
        browser.runtime.block_on(browser.page.set_window_size(width, height)).unwrap();
        browser.visit(&format!("http://{}/", node.api));
        browser
    }

    /// A touch screen 360 px wide that can keep passkeys. They belong to a domain, so it reaches
    /// each node at `localhost`, on a port that is `FIRST_PORT` plus the node's place.
    pub fn phone(nodes: &[Listing]) -> Browser {
        let rule = |(port, node): (u16, &Listing)| format!("MAP localhost:{port} {}", node.api);
        let rules: Vec<_> = (FIRST_PORT..).zip(nodes).map(rule).collect();
        let screen = json!({"deviceMetrics": {"width": 360, "height": 740, "pixelRatio": 3}});
        let rules = format!("--host-resolver-rules={}", rules.join(","));
        Browser::start(&[&rules], json!({"mobileEmulation": screen}))
    }

    fn start(further_arguments: &[&str], mut options: Value) -> Browser {
        let home = TempDir::new().unwrap();
        let launch = || {
            Process::start(Command::new("chromedriver").arg("--port=0").env("TMPDIR", home.path()))
        };
        let mut driver = launch();
        // The driver draws a free IPv6 port, and exits if that port is taken on IPv4.
        let started = eventually("the browser's driver to start", || {
            if !driver.lines_with("port not available").is_empty() {
                driver = launch();
            }
            driver.lines_with("started successfully on port").pop()
        });
        let port = started.trim_end_matches('.').rsplit(' ').next().unwrap();

        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-dev-shm-usage",
            "--disable-component-update",
            "--disable-background-networking",
        ];
        if rustix::process::geteuid().is_root() {
            arguments.push("--no-sandbox");
        }
        options["args"] = json!([&arguments, further_arguments].concat());
        options["prefs"] = json!({"download.default_directory": home.path()});
        let options = json!({"goog:chromeOptions": options});
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let page = runtime.block_on(async {
            let mut builder = ClientBuilder::new(HttpConnector::new());
            builder.capabilities(options.as_object().unwrap().clone());
            builder.connect(&format!("http://127.0.0.1:{port}")).await.unwrap()
        });
        Browser { page, runtime, _driver: driver, home }
    }

    pub fn visit(&self, address: &str) {
        self.runtime.block_on(self.page.goto(address)).unwrap();
    }

    /// Goes to the window that the page has opened, and closes it afterwards.
    #[track_caller]
    pub fn in_new_window<T>(&self, work: impl FnOnce() -> T) -> T {
        let first = self.runtime.block_on(self.page.window()).unwrap();
        let opened = eventually("a new window", || {
            self.runtime.block_on(self.page.windows()).unwrap().into_iter().find(|it| *it != first)
        });
        self.runtime.block_on(self.page.switch_to_window(opened)).unwrap();
        let outcome = work();
        self.runtime.block_on(self.page.close_window()).unwrap();
        self.runtime.block_on(self.page.switch_to_window(first)).unwrap();
        outcome
    }

    /// A command of Chromium's DevTools protocol, such as those of its virtual authenticator.
    pub fn devtools(&self, command: &str, parameters: Value) -> Value {
        let command = DevTools(json!({"cmd": command, "params": parameters}));
        self.runtime.block_on(self.page.issue_cmd(command)).unwrap()
    }

    pub fn sign_in(&self, token: &str) {
        self.fill("#token", &format!("{token}{ENTER}"));
    }

    pub fn evaluate(&self, script: &str) -> Value {
        self.runtime.block_on(self.page.execute(&format!("return {script}"), vec![])).unwrap()
    }

    /// The text of each visible element that matches.
    pub fn texts(&self, selector: &str) -> Vec<String> {
        let [texts] = self.texts_at_once([selector]);
        texts
    }

    /// All from one drawing of the page.
    pub fn texts_at_once<const N: usize>(&self, selectors: [&str; N]) -> [Vec<String>; N] {
        let visible = "[...document.querySelectorAll(selector)].filter(it => it.checkVisibility())";
        let script = format!("{selectors:?}.map(selector => {visible}.map(it => it.innerText))");
        serde_json::from_value::<Vec<_>>(self.evaluate(&script)).unwrap().try_into().unwrap()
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

    pub fn upload(&self, selector: &str, file: &Path) {
        let file = file.to_str().unwrap();
        let pick = async { self.page.find(Locator::Css(selector)).await?.send_keys(file).await };
        self.runtime.block_on(pick).unwrap();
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

    #[track_caller]
    pub fn tab(&self, name: &str) {
        let open = format!(
            "(it => (it?.click(), !!it?.checkVisibility()))(document.querySelector('#to-{name}'))"
        );
        until(&format!("the tab {name}"), || self.evaluate(&open) == true);
    }

    pub fn download(&self, name: &str) -> Option<PathBuf> {
        Some(self.home.path().join(name)).filter(|path| path.exists())
    }

    /// Into `target/tmp/console/`, for a person to look at.
    pub fn screenshot(&self, name: &str) -> PathBuf {
        let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("console");
        fs::create_dir_all(&folder).unwrap();
        let picture = self.runtime.block_on(self.page.screenshot()).unwrap();
        let file = folder.join(format!("{name}.png"));
        fs::write(&file, picture).unwrap();
        file
    }
}

impl Drop for Browser {
    /// Killing the driver alone would leave Chromium running.
    fn drop(&mut self) {
        if std::thread::panicking() {
            let text = self.page.execute("return document.body.innerText", vec![]);
            eprintln!("The page showed: {:?}", self.runtime.block_on(text));
        }
        let _ = self.runtime.block_on(self.page.clone().close());
    }
}
