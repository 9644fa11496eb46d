//! Makes a server's processes as slow as a platform's gateway, with no change to the program.
//!
//! The kernel's control groups hold each node to a share of a core. A preloaded library delays each
//! flush, as another skews the clock.

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::system::CC;

/// A node runs at full speed until its quota is spent. Over periods of half a tick, that is much
/// like a slow core.
const PERIOD_US: f64 = 20_000.0;
/// The kernel takes no less.
const QUOTA_MIN_US: f64 = 1_000.0;
const CORES_MIN: f64 = 0.001;
const CGROUPS: &str = "/sys/fs/cgroup";
const PREFIX: &str = "tidewatch-lab-";

// Both are off, since the published figures are without them, and the first needs root. Give them
// to see what a fleet does on real gateways. See journal/design/a-price-on-computing.md.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, clap::Args)]
pub struct Gateway {
    /// Hold each node to this share of a core. A real gateway has about 0.06. Needs root.
    #[arg(long, value_parser = read_cores)]
    pub cores: Option<f64>,
    /// Make each of a node's flushes take this much longer.
    #[arg(long, value_name = "MS")]
    pub flush_ms: Option<u32>,
}

fn read_cores(text: &str) -> Result<f64> {
    let cores: f64 = text.parse()?;
    ensure!(cores.is_finite() && cores >= CORES_MIN, "it must be at least {CORES_MIN}");
    Ok(cores)
}

impl Gateway {
    /// Builds in this folder the library that slows flushes, if one is wanted.
    pub(crate) fn slow_flush(&self, folder: &Path) -> Result<Option<PathBuf>> {
        let Some(flush_ms) = self.flush_ms else { return Ok(None) };
        let (library, delay) =
            (folder.canonicalize()?.join("slow-flush.so"), format!("-DFLUSH_MS={flush_ms}"));
        let path = library.to_string_lossy();
        ensure!(
            !path.contains([' ', ':']),
            "{path} can't be preloaded. Give `--out` a path with no space or colon"
        );
        CC.run(
            &["-shared", "-fPIC", &delay, "-o", &path, "-x", "c", "-"],
            include_str!("slow_flush.c"),
        )?;
        Ok(Some(library))
    }
}

impl Display for Gateway {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.cores.map_or(Ok(()), |cores| write!(f, ", {cores} of a core each"))?;
        self.flush_ms.map_or(Ok(()), |ms| write!(f, ", flushes {ms} ms slower"))
    }
}

/// One process's control group. It must be dropped after the process has ended.
pub(crate) struct Quota(PathBuf);

impl Quota {
    pub fn impose(cores: f64, process: u32) -> Result<Quota> {
        let quota = Quota(parent()?.join(format!("{PREFIX}{:x}", rand::random::<u64>())));
        let quota_us = (cores * PERIOD_US).max(QUOTA_MIN_US).round();
        let period_us = (quota_us / cores).round();
        let set = |file: &str, value: String| fs::write(quota.0.join(file), value);
        let imposed = fs::create_dir(&quota.0).and_then(|()| {
            if quota.0.join("cpu.cfs_quota_us").exists() {
                set("cpu.cfs_period_us", period_us.to_string())?;
                set("cpu.cfs_quota_us", quota_us.to_string())?;
            } else {
                set("cpu.max", format!("{quota_us} {period_us}"))?;
            }
            set("cgroup.procs", process.to_string())
        });
        imposed.with_context(|| {
            format!("`--cores` needs root and the cpu controller, to make {}", quota.0.display())
        })?;
        Ok(quota)
    }

    /// Removes the groups that a lab which was killed has left empty.
    pub fn sweep() -> Result<()> {
        for group in fs::read_dir(parent()?)?.flatten() {
            // Another lab may be just about to fill a new one.
            let age = group.metadata().ok().and_then(|it| it.modified().ok()?.elapsed().ok());
            if group.file_name().to_string_lossy().starts_with(PREFIX)
                && age.is_some_and(|age| age.as_secs() > 60)
            {
                drop(Quota(group.path()));
            }
        }
        Ok(())
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        // The kernel refuses while a process is in it.
        let _ = fs::remove_dir(&self.0);
    }
}

/// With the first version of control groups, the lab's own group. With the second only the root
/// may have both processes and groups that are limited.
fn parent() -> Result<PathBuf> {
    let mut groups = procfs::process::Process::myself()?.cgroups()?.into_iter();
    let own = groups.find(|group| group.controllers.iter().any(|it| it == "cpu"));
    Ok(own.map_or(CGROUPS.into(), |own| format!("{CGROUPS}/cpu{}", own.pathname).into()))
}
