use std::fs;
use std::process::Command;

use spdx::{Expression, LicenseReq, ParseMode};
use tempfile::TempDir;

use crate::support::{TIDEWATCH, output_of, repository};

/// Those that ask nothing more of whoever ships Tidewatch than to pass on a notice.
const LICENCES: [&str; 9] = [
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "Unicode-3.0",
    "Zlib",
];

/// Under the MPL 2.0, which also asks that their source be on offer, as the package's notice says.
const UNDER_THE_MPL: [&str; 5] = [
    "async-opcua",
    "crypto-glue ",
    "webauthn-attestation-ca ",
    "webauthn-rs-core ",
    "webauthn-rs-proto ",
];

fn is_permissive(expression: &str) -> bool {
    let listed =
        |term: &LicenseReq| term.license.id().is_some_and(|id| LICENCES.contains(&id.name));
    Expression::parse_mode(expression, ParseMode::LAX).is_ok_and(|terms| terms.evaluate(listed))
}

#[test]
fn every_library_that_is_shipped_has_a_permissive_licence_or_is_a_named_exception() {
    assert_eq!(
        ["MIT OR GPL-3.0-only", "MIT AND GPL-3.0-only", ""].map(is_permissive),
        [true, false, false]
    );

    let mut command = Command::new(env!("CARGO"));
    command.args(["tree", "--locked", "--package", "tidewatch", "--package", "tidewatch-opcua"]);
    command.args(["--edges", "normal"]);
    let tree = output_of(command.args(["--prefix", "none", "--no-dedupe", "--format", "{p}|{l}"]));
    assert!(tree.contains("blake3") && !tree.contains("tidewatch-lab"));
    let is_allowed = |&(library, licence): &(&str, &str)| {
        is_permissive(licence)
            || licence == "MPL-2.0" && UNDER_THE_MPL.iter().any(|name| library.starts_with(name))
    };
    let libraries = tree.lines().filter(|it| !it.is_empty()).map(|it| it.split_once('|').unwrap());
    let mut others: Vec<_> = libraries.filter(|library| !is_allowed(library)).collect();
    others.sort_unstable();
    others.dedup();
    assert_eq!(others, []);
}

#[test]
fn the_package_holds_working_programs_and_confined_services() {
    let dir = TempDir::new().unwrap();
    let package = output_of(
        Command::new(repository().join("scripts/build-deb")).arg(TIDEWATCH).arg(dir.path()),
    );
    let root = dir.path().join("root");
    output_of(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(&root));
    assert!(
        output_of(Command::new("dpkg-deb").args(["--field", package.trim(), "Depends"]))
            .contains("libc6")
    );
    assert_eq!(fs::read_dir(root.join("usr/bin")).unwrap().count(), 2);
    assert!(root.join("usr/share/bash-completion/completions/tidewatch").exists());
    assert!(root.join("usr/share/doc/tidewatch/docs/../README.md").exists());

    for name in [
        "tidewatch.service",
        "tidewatch-mqtt.service",
        "tidewatch-notify.service",
        "tidewatch-opcua.service",
    ] {
        let unit = root.join("lib/systemd/system").join(name);
        let text = fs::read_to_string(&unit).unwrap();
        let start = text.lines().find_map(|line| line.strip_prefix("ExecStart=/")).unwrap();
        let mut words = start.split(' ');
        output_of(Command::new(root.join(words.next().unwrap())).args(words).arg("--help"));
        // Exposure runs from 0 to 100, and a unit with no confinement scores over 90.
        output_of(
            Command::new("systemd-analyze")
                .args(["security", "--offline=true", "--threshold=20"])
                .arg(unit),
        );
    }
}

#[test]
fn removing_or_purging_the_package_leaves_the_nodes_key() {
    // The scripts are the real ones, so all that they could touch is covered over first.
    let script = "
        for folder in /var /run /etc; do mount -t tmpfs none $folder; done
        mkdir -p /var/lib/tidewatch; echo secret >/var/lib/tidewatch/node.key
        sh prerm remove; sh postrm remove; sh postrm purge
        cat /var/lib/tidewatch/node.key";
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", script]);
    // The folder is entered before anything is mounted over the way to it.
    assert_eq!(output_of(command.current_dir(repository().join("deploy/debian"))).trim(), "secret");
}
