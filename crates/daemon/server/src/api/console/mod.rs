//! The console: one page, served from the binary, that needs no internet and no build step.
//!
//! The files hold nothing about the fleet, so they are served without a token. The page then reads
//! the same API as any other client. It shows text written by other members, so the policy below
//! lets it run only these files, and forbids turning any string into markup.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' data:; connect-src 'self'; form-action 'none'; base-uri 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const TEXT: &str = "text/plain; charset=utf-8";
const SVG: &str = "image/svg+xml";

macro_rules! asset {
    ($name:literal, $media_type:expr) => {
        (concat!("/console/", $name), $media_type, include_str!(concat!("page/", $name)))
    };
}

/// Path, media type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", HTML, include_str!("page/index.html")),
    asset!("check.html", HTML),
    asset!("icon.svg", SVG),
    asset!("frame.css", CSS),
    asset!("panels.css", CSS),
    asset!("phone.css", CSS),
    asset!("alarms.js", SCRIPT),
    asset!("annunciator.js", SCRIPT),
    asset!("check.js", SCRIPT),
    asset!("declare.js", SCRIPT),
    asset!("dom.js", SCRIPT),
    asset!("fleet.js", SCRIPT),
    asset!("forms.js", SCRIPT),
    asset!("horn.js", SCRIPT),
    asset!("lockouts.js", SCRIPT),
    asset!("main.js", SCRIPT),
    asset!("muster.js", SCRIPT),
    asset!("map.js", SCRIPT),
    asset!("mine.js", SCRIPT),
    asset!("node.js", SCRIPT),
    asset!("offline.js", SCRIPT),
    asset!("order.js", SCRIPT),
    asset!("outcome.js", SCRIPT),
    ("/console/passkey.js", SCRIPT, include_str!("../../signing_page/passkey.js")),
    asset!("passkeys.js", SCRIPT),
    asset!("paths.js", SCRIPT),
    asset!("permit.js", SCRIPT),
    asset!("propose.js", SCRIPT),
    asset!("record.js", SCRIPT),
    asset!("register.js", SCRIPT),
    asset!("reports.js", SCRIPT),
    asset!("requests.js", SCRIPT),
    asset!("stops.js", SCRIPT),
    asset!("tabs.js", SCRIPT),
    asset!("telemetry.js", SCRIPT),
    asset!("trend.js", SCRIPT),
    asset!("verify.js", SCRIPT),
    asset!("view.js", SCRIPT),
    asset!("what-if.js", SCRIPT),
    asset!("whereabouts.js", SCRIPT),
    asset!("words.js", SCRIPT),
    asset!("worker.js", SCRIPT),
    // BLS, BLAKE3, base 32 and a QR reader, as `scripts/vendor-noble` bundles them.
    asset!("noble/LICENSE", TEXT),
    asset!("noble/noble.min.js", SCRIPT),
    // uPlot 1.6.32 as it was published, from https://github.com/leeoniya/uPlot.
    asset!("uplot/LICENSE", TEXT),
    asset!("uplot/uPlot.iife.min.js", SCRIPT),
    asset!("uplot/uPlot.min.css", CSS),
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            // After an upgrade, old and new files must not mix.
            (header::CACHE_CONTROL, "no-store"),
        ];
        router.route(path, get(move || async move { (headers, content) }))
    })
}
