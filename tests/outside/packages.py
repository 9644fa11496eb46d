"""Does to one node what `apt` and systemd would do to its machine.

As a program, it runs a command with only the kinds of socket that a unit allows: `packages.py UNIT COMMAND...`.
"""

import ctypes
import errno
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

UNIT = "lib/systemd/system/tidewatch.service"
SCMP_ACT_ALLOW, SCMP_ACT_ERRNO, SCMP_CMP_EQ = 0x7FFF0000, 0x00050000, 4
FAMILIES = 46


class Package:
    def __init__(self, path, folder):
        self.version = subprocess.check_output(["dpkg-deb", "--field", path, "Version"], text=True).strip()
        self.root = folder / self.version
        self.programs = self.root / "usr/bin"
        subprocess.run(["dpkg-deb", "--extract", path, self.root], check=True)

    def is_older_than(self, other):
        return subprocess.run(["dpkg", "--compare-versions", self.version, "lt", other.version]).returncode == 0

    def unpack(self, node):
        """Replaces the node's programs and its unit, under its running process. Its next start is by those."""
        root = programs_of(node)
        root.mkdir(exist_ok=True)
        files = {path.name: path for path in [*self.programs.iterdir(), self.root / UNIT]}
        for name, path in files.items():
            (root / "new").hardlink_to(path)
            (root / "new").replace(root / name)
        for path in root.iterdir():
            if path.name not in files:
                path.unlink()
        node.release = sys.executable, "-BS", __file__, root / Path(UNIT).name, root / "tidewatch"


def programs_of(node):
    return node.folder.with_suffix(".bin")


class Comparison(ctypes.Structure):
    _fields_ = [("argument", ctypes.c_uint), ("how", ctypes.c_int), ("to", ctypes.c_uint64), ("mask", ctypes.c_uint64)]


def restrict_address_families(unit):
    allowed = {getattr(socket, name) for name in re.search(r"^RestrictAddressFamilies=(.*)", unit, re.M)[1].split()}
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules, call = ctypes.c_void_p(seccomp.seccomp_init(SCMP_ACT_ALLOW)), seccomp.seccomp_syscall_resolve_name(b"socket")
    for family in set(range(FAMILIES)) - allowed:
        is_it = ctypes.byref(Comparison(0, SCMP_CMP_EQ, family, 0))
        assert seccomp.seccomp_rule_add_array(rules, SCMP_ACT_ERRNO | errno.EAFNOSUPPORT, call, 1, is_it) == 0
    assert seccomp.seccomp_load(rules) == 0


if __name__ == "__main__":
    restrict_address_families(Path(sys.argv[1]).read_text())
    os.execv(sys.argv[2], sys.argv[2:])
