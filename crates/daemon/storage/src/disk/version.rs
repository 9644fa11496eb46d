//! Which releases may open a data folder.
//!
//! Each log and each stored value says which format it is in, and a release translates the older
//! ones as it reads them. So an upgrade converts nothing beforehand, and a crash has no half-done
//! conversion to leave. `data/format` names the newest format that the folder may hold. It is raised
//! before any of that is written and lowered only when none is left, so an older release can tell
//! from it alone that it must keep its hands off.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidewatch_host::files;
use tidewatch_host::release::{self, Format};

use super::format::{HEADER_BYTES, Header};
use super::{
    DATABASE, DECISION_LOG, Database, Log, OBSERVED_HISTORY, OBSERVED_LOG, SPARE_DATABASE,
};

const STAMP: &str = "format";

/// The newest format that the folder may hold, unless nothing in it tells.
pub fn found(data: &Path) -> Option<u8> {
    stamp(data).or_else(|| version_of(&data.join(DECISION_LOG)))
}

/// Refuses a folder that this release can't read, and changes nothing.
pub fn check(data: &Path) -> Result<()> {
    let (release, name) = (release::running(), data.display());
    match found(data) {
        Some(found) if found > release.disk[0].version => bail!(
            "{name} is in disk format {found}, from a newer release than {}. Nothing was changed. \
             Install that release again. To go back, first run its `tidewatch roll-back`",
            release.name
        ),
        Some(found) if release.disk_format(found).is_none() => bail!(
            "{name} is in disk format {found}, which is too old for release {}. Nothing was \
             changed. upgrades.md says which releases can be upgraded, and how",
            release.name
        ),
        _ => Ok(()),
    }
}

/// To be called before anything is written.
pub fn claim(data: &Path) -> Result<()> {
    check(data)?;
    let newest = release::running().disk[0].version;
    if stamp(data) == Some(newest) { Ok(()) } else { set_stamp(data, newest) }
}

/// Rewrites whatever is newer than `format`. It may be stopped anywhere, and run again.
pub fn roll_back(data: &Path, format: &'static Format) -> Result<()> {
    check(data)?;
    let is_newer = |path: &Path| version_of(path).is_some_and(|version| version > format.version);
    for path in [DECISION_LOG, OBSERVED_LOG].map(|name| data.join(name)) {
        let (log, contents) = Log::open(&path)?;
        // A new file would hide the signs that tell the node not to trust this one.
        ensure!(
            !contents.suspect,
            "{} is a copy, or damaged. Start the node on this release until it is live, and then \
             try again",
            path.display()
        );
        if is_newer(&path) {
            log.convert(&contents.records, format)?;
        }
    }
    let history = fs::read_dir(data.join(OBSERVED_HISTORY)).into_iter().flatten();
    for path in history.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()? {
        if is_newer(&path) {
            Log::convert_closed(&path, format)?;
        }
    }
    for path in [DATABASE, SPARE_DATABASE].map(|name| data.join(name)) {
        Database::open(&path)?.convert(format)?;
    }
    set_stamp(data, format.version)
}

/// None if it is damaged. Releases before disk format 5 wrote no checksum.
fn stamp(data: &Path) -> Option<u8> {
    let text = fs::read_to_string(data.join(STAMP)).ok()?;
    let version = text.split_whitespace().next()?.parse().ok()?;
    [stamped(version), format!("{version}\n")].contains(&text).then_some(version)
}

fn set_stamp(data: &Path, version: u8) -> Result<()> {
    files::write(&data.join(STAMP), stamped(version)).context("nothing else was changed")
}

fn stamped(version: u8) -> String {
    format!("{version} {:08x}\n", crc32fast::hash(&[version]))
}

fn version_of(log: &Path) -> Option<u8> {
    let mut header = [0; HEADER_BYTES];
    File::open(log).and_then(|mut file| file.read_exact(&mut header)).ok()?;
    Header::version_of(&header)
}
