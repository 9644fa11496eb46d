"""Backups of a node's folder that changes meanwhile.

python3 backups.py BIN_DIR [CASE...]
"""

import sys

import edges
from edges import until


def backup_that_spans_a_change_of_key_has_the_new_key(site):
    """Each flush of the backup is held up. The case renames the key's file as a node does, once the old is copied."""
    site.found(1)
    site.end("p001")
    folder = site.dir / "fleet/p001"
    site.must("new", "key", "--dir", folder)
    slowly = "strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=300ms"
    backup = site.spawn("backup", [*slowly, edges.BIN / "tidewatch", "backup", "--dir", folder, "copy"])
    until("the old key's copy", lambda: any(it.stat().st_size for it in site.dir.glob("copy.INCOMPLETE-*/node.key")))
    (folder / "next.key").replace(folder / "node.key")
    if backup.wait(120):
        return False, f"the backup failed: {site.log('backup')}"
    has_the_key = (site.dir / "copy/node.key").read_bytes() == (folder / "node.key").read_bytes()
    return has_the_key, f"whether the backup has the node's present key: {has_the_key}"


CASES = {it.__name__: it for it in [backup_that_spans_a_change_of_key_has_the_new_key]}

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
