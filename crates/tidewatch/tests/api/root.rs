//! Commands that root runs in a folder whose user has laid traps in it.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::Command;

use crate::commands::run;
use crate::support::{Fleet, output_of};

const NODES_USER: u32 = 54321;
const SECRET: &str = "[] \n";

/// A fleet whose node belongs to another user, and a file beside it that only root may read.
/// `None` unless the tests run as root, which nothing else can stand in for.
fn handed_over() -> Option<Fleet> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: only root can show what root would do");
        return None;
    }
    let fleet = Fleet::found(1);
    let script =
        format!("chmod 755 . && chown -R {NODES_USER}:{NODES_USER} p001 && mkdir -m 777 out");
    output_of(Command::new("sh").args(["-ec", &script]).current_dir(&fleet.dir));
    let victim = fleet.dir.path().join("victim");
    fs::write(&victim, SECRET).unwrap();
    fs::set_permissions(&victim, fs::Permissions::from_mode(0o600)).unwrap();
    Some(fleet)
}

#[test]
fn no_link_in_a_nodes_folder_leads_root_to_another_file() {
    for (trap, command) in [
        ("tokens.json", "token revoke trial --dir p001"),
        ("tokens.json", "token issue ada --role viewer --dir p001/"),
        ("next.key.pub.draft", "new key --dir p001"),
        ("successions.json.draft", "join --dir p001"),
        ("bait", "backup --dir p001 out/backup"),
    ] {
        let Some(fleet) = handed_over() else { return };
        let (victim, trap) = (fleet.dir.path().join("victim"), fleet.folder(0).join(trap));
        let _ = fs::remove_file(&trap);
        symlink(&victim, &trap).unwrap();
        let printed = run(&fleet, command).printed;
        let was_stopped = printed.contains("Permission denied");
        assert!(was_stopped || !command.starts_with("token"), "`{command}` opened it: {printed}");
        assert_eq!(fs::metadata(&victim).unwrap().uid(), 0, "`{command}` gave the file away");
        assert_eq!(fs::read_to_string(&victim).unwrap(), SECRET, "`{command}` wrote to it");
        assert!(!fleet.dir.path().join("out/backup/bait").exists(), "`{command}` copied it");
    }
}

#[test]
fn what_root_makes_in_a_nodes_folder_belongs_to_the_node() {
    let Some(mut fleet) = handed_over() else { return };
    for command in ["token issue ada --role viewer", "new key", "join"] {
        run(&fleet, &format!("{command} --dir p001")).exits(0);
    }
    fleet.start(0);
    fleet.await_state(0, "live");
    let roots = output_of(Command::new("find").arg(fleet.folder(0)).args(["-user", "root"]));
    assert_eq!(roots, "");
}
