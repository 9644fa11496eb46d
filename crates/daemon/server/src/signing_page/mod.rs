//! The signing page: static files for an origin that no node holds.
//!
//! A passkey signs whatever the page that asks for it gives, and shows nothing. So a passkey that
//! belongs to a node's own console can be misused by whoever captures that node. One that belongs
//! to this page signs only a challenge that has the shown words hashed into it, and the ledger
//! works those words out again from the request. The page holds nothing about any fleet, and asks
//! nothing of any node.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Name, media type and content.
const FILES: [(&str, &str, &str); 6] = [
    ("index.html", "text/html; charset=utf-8", include_str!("index.html")),
    ("sign.js", SCRIPT, include_str!("sign.js")),
    ("passkey.js", SCRIPT, include_str!("passkey.js")),
    ("worker.js", SCRIPT, include_str!("worker.js")),
    ("sign.css", "text/css; charset=utf-8", include_str!("sign.css")),
    ("icon.svg", "image/svg+xml", include_str!("../api/console/page/icon.svg")),
];

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Where to write its files. Serve them over HTTPS, at the root of the register's signing origin.
    folder: PathBuf,
}

pub fn command(Args { folder }: &Args) -> Result<ExitCode> {
    fs::create_dir_all(folder).with_context(|| format!("can't make {}", folder.display()))?;
    for (name, _, content) in FILES {
        let path = folder.join(name);
        fs::write(&path, content).with_context(|| format!("can't write {}", path.display()))?;
    }
    println!(
        "Wrote the signing page to {}. Serve it from a host that no node holds.",
        folder.display()
    );
    Ok(ExitCode::SUCCESS)
}

/// Serves it to this machine alone until the process ends, for a trial. Gives its origin.
pub fn serve_on_loopback() -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").context("can't serve the signing page")?;
    listener.set_nonblocking(true)?;
    let origin = format!("http://sign.localhost:{}", listener.local_addr()?.port());
    let routes = FILES.into_iter().fold(Router::new(), |routes, (name, media_type, content)| {
        let file = get(move || async move { ([(header::CONTENT_TYPE, media_type)], content) });
        routes.route(&format!("/{}", name.trim_end_matches("index.html")), file)
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::spawn(move || {
        runtime.block_on(async {
            axum::serve(tokio::net::TcpListener::from_std(listener)?, routes).await
        })
    });
    Ok(origin)
}
