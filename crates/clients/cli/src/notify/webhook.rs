//! Requests to the receiver. Its URL may hold a secret, so no message names more of it than the host.

use std::io::Read;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::fmt::rfc2822::DateTimeParser;
use tidewatch_host::trust;
use ureq::http::{HeaderMap, HeaderValue, Response, StatusCode, Uri};
use ureq::{Agent, Body, Proxy, ProxyProtocol, RequestBuilder};

use super::alerts::Alert;
use super::turns::Outcome;
use crate::print;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(10);
/// Enough of an answer for a service's reason. Some give it with a status of 200.
const QUOTED_BYTES_MAX: u64 = 200;
/// Tens of thousands of alerts.
const ALERTS_BYTES_MAX: u64 = 64 << 20;

pub struct Webhook {
    agent: Agent,
    url: Uri,
    authorization: Option<HeaderValue>,
}

impl Webhook {
    pub fn new(url: &str, authorization: Option<&str>) -> Result<Webhook> {
        let url = url.trim().parse::<Uri>().ok();
        let url = url
            .filter(|it| matches!(it.scheme_str(), Some("http" | "https")) && it.host().is_some());
        let url = url.context("--webhook must be a URL that starts with http:// or https://")?;
        let authorization = authorization.map(|it| it.trim().parse()).transpose();
        let authorization = authorization.context("--authorization must be one line of text")?;
        let trusted = (url.scheme_str() == Some("https")).then(trust::trusting_this_machine);
        // A redirect turns a post into a read, which would pass for a delivery.
        let config = Agent::config_builder()
            .proxy(proxy_for(&url)?)
            .http_status_as_error(false)
            .max_redirects(0)
            .timeout_global(Some(ANSWER_WAIT_MAX));
        let agent = tidewatch_client::agent(config.build(), trusted.transpose()?);
        Ok(Webhook { agent, url, authorization })
    }

    /// With what the receiver said, for the log.
    pub fn post(&self, media_type: &str, body: String) -> (Outcome, String) {
        let request = self.authorized(self.agent.post(&self.url)).content_type(media_type);
        match request.send(body) {
            Err(silence) => (Outcome::Failed, silence.to_string()),
            Ok(answer) => {
                let outcome = match (answer.status(), retry_after(answer.headers())) {
                    (status, _) if status.is_success() => Outcome::Delivered,
                    (StatusCode::TOO_MANY_REQUESTS, pause) | (_, pause @ Some(_)) => {
                        Outcome::Throttled(pause)
                    }
                    _ => Outcome::Failed,
                };
                (outcome, self.describe(answer))
            }
        }
    }

    /// Tries the way to the receiver, and its certificate. It asks for the root of the site, since some webhooks
    /// page on any request. Any answer will do.
    pub fn knock(&self) -> Result<()> {
        let mut root = self.url.clone().into_parts();
        root.path_and_query = Some("/".parse()?);
        self.agent.head(Uri::from_parts(root)?).call()?;
        Ok(())
    }

    /// What fires in an Alertmanager.
    pub fn alerts(&self) -> Result<Vec<Alert>> {
        let mut answer = self.authorized(self.agent.get(&self.url)).call()?;
        ensure!(answer.status().is_success(), "{}", self.describe(answer));
        Ok(answer.body_mut().with_config().limit(ALERTS_BYTES_MAX).read_json()?)
    }

    fn authorized<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        self.authorization.iter().fold(request, |request, it| request.header("Authorization", it))
    }

    fn describe(&self, answer: Response<Body>) -> String {
        let (status, mut start) = (answer.status(), Vec::new());
        _ = answer.into_body().into_reader().take(QUOTED_BYTES_MAX).read_to_end(&mut start);
        let said = String::from_utf8_lossy(&start);
        let url = self.url.path_and_query().map_or("", |it| it.as_str());
        // An answer may quote the URL, and a part of a secret is too much.
        let mut secrets = url.split(['/', '?', '&', '=']).filter_map(|it| it.get(..6));
        match said.trim() {
            said if said.is_empty() || secrets.any(|it| said.contains(it)) => {
                format!("it answered {status}")
            }
            said => format!("it answered {status}: {}", print::plain(said)),
        }
    }
}

/// A date counts from the answer's own `Date`, since this machine's clock may be wrong.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| Some(headers.get(name)?.to_str().ok()?.trim());
    let date = |name| DateTimeParser::new().parse_timestamp(text(name)?).ok();
    if let Ok(seconds) = text("retry-after")?.parse() {
        return Duration::try_from_secs_f64(seconds).ok();
    }
    let now = date("date").unwrap_or_else(jiff::Timestamp::now);
    date("retry-after")?.duration_since(now).try_into().ok()
}

/// By the variable for the URL's scheme, as curl chooses. `ureq` would take any of them for any URL.
fn proxy_for(url: &Uri) -> Result<Option<Proxy>> {
    let own = format!("{}_proxy", url.scheme_str().unwrap_or_default());
    let names = [own.clone(), own.to_uppercase(), "all_proxy".into(), "ALL_PROXY".into()];
    let value = |name| Some((name, std::env::var(name).ok().filter(|it| !it.trim().is_empty())?));
    let is_exempt = Proxy::try_from_env().is_some_and(|it| it.is_no_proxy(url));
    let Some((name, value)) = names.iter().find_map(value).filter(|_| !is_exempt) else {
        return Ok(None);
    };
    let proxy = Proxy::new(value.trim()).with_context(|| format!("{name} is no proxy's URL"))?;
    if !matches!(proxy.protocol(), ProxyProtocol::Http | ProxyProtocol::Https) {
        tracing::warn!("{name} names no HTTP proxy, so posts go straight to the webhook");
        return Ok(None);
    }
    tracing::info!("posts go through the proxy {}:{}, by {name}", proxy.host(), proxy.port());
    Ok(Some(proxy))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_read_as_seconds_or_as_a_date_by_the_receivers_clock() {
        let pause_s = |asked: &str| {
            let mut headers = HeaderMap::new();
            headers.insert("date", "Sun, 06 Nov 1994 08:49:37 GMT".parse().unwrap());
            headers.insert("retry-after", asked.parse().unwrap());
            retry_after(&headers).map(|it| it.as_secs())
        };
        let asked = ["30", "Sun, 06 Nov 1994 08:50:37 GMT", "-1", "1e400", "soon"];
        assert_eq!(asked.map(pause_s), [Some(30), Some(60), None, None, None]);
    }
}
