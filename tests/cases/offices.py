#!/usr/bin/env python3
"""Stories of the API as offices set it up: certificates of their own making, files from Windows, and a proxy in front.
They are played on the site of edges.py."""

import socket
import sys

import edges
from edges import until, within
from field import certify

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def status_over_tls(site, trusted, encoding="utf-8", newline="\n"):
    """The node has api.pem, and the command is given those that are `trusted`."""
    site.found(1)
    site.end("p001")
    folder, bundle = site.dir / "fleet/p001", site.dir / "trusted.pem"
    config = folder / "config.toml"
    config.write_text(f'tls = {{ certificate = "../../api.pem", key = "../../api.key" }}\n{config.read_text()}')
    bundle.write_text("".join((site.dir / f"{it}.pem").read_text() for it in trusted))
    for file in [config, bundle, *site.dir.glob("api.*"), *folder.glob("*.json"), folder / "node.key"]:
        file.write_text(file.read_text(), encoding, newline=newline)
    site.start("p001")
    until("the API", lambda: socket.create_connection(site.address()).close() is None)
    return site.command("status", "--ca", bundle, node="p001", url=f"https://{site.nodes['p001']['api']}")


def is_answered(outcome):
    code, printed = outcome
    return code == 0 and "p001" in printed, printed.splitlines()[0]


@case
def tls_self_signed(site):
    certify(site, "api", f"{site.block}.1")
    return is_answered(status_over_tls(site, ["api"]))


@case
def tls_bundle(site):
    certify(site, "old"), certify(site, "new")
    certify(site, "api", f"{site.block}.1", "-CA new.pem -CAkey new.key -addext basicConstraints=CA:FALSE")
    return is_answered(status_over_tls(site, ["old", "new"]))


@case
def control_tls_with_another_certificate(site):
    certify(site, "api", f"{site.block}.1"), certify(site, "other", f"{site.block}.1")
    code, printed = status_over_tls(site, ["other"])
    return code == 1 and "invalid peer certificate" in printed, printed


@case
def control_tls_with_the_certificate_of_another_host(site):
    certify(site, "api", "127.0.0.9")
    code, printed = status_over_tls(site, ["api"])
    return code == 1 and "not valid for name" in printed, printed


@case
def files_that_notepad_saved(site):
    certify(site, "api", f"{site.block}.1")
    return is_answered(status_over_tls(site, ["api"], "utf-8-sig", "\r\n"))


@case
def files_that_powershell_saved(site):
    certify(site, "api", f"{site.block}.1")
    return is_answered(status_over_tls(site, ["api"], "utf-16", "\r\n"))


@case
def doctor_names_a_mistyped_interest_and_makes_up_no_history(site):
    site.found(1)
    with open(site.dir / "fleet/p001/config.toml", "a") as config:
        config.write('[interests]\nprefixes = ["p0", "p001/WROT/", "fleet/"]\nfarms = ["north"]\n')
        config.write('[farms]\nnorth = ["p001", "P001", "p001-p030"]\n')
    _, printed = site.command("doctor", "--dir", "fleet/p001")
    is_named = 'match no member: ["P001/", "p001-p030/"]' in printed
    return is_named and "inf days" not in printed and "0.0 hours" not in printed, printed


@case
def proxy_stream(site):
    """nginx has nothing but `proxy_pass`, and so buffers whatever it is not told to leave alone."""
    site.found(1)
    proxy, node = (f"{site.block}.203", 8080), site.nodes["p001"]
    scratch = " ".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"listen {proxy[0]}:{proxy[1]}; location / {{ proxy_pass http://{node['api']}; }}"
    (site.dir / "nginx.conf").write_text(
        "daemon off; master_process off; user root; pid nginx.pid; events {}"
        f" http {{ access_log off; {scratch} server {{ {server} }} }}"
    )
    site.spawn("nginx", ["nginx", "-e", "stderr", "-p", site.dir, "-c", "nginx.conf"])
    until("nginx", lambda: socket.create_connection(proxy).close() is None)
    behind = {"TIDEWATCH_URL": f"http://{proxy[0]}:{proxy[1]}", "TIDEWATCH_TOKEN": node["token"]}
    site.spawn("order", [edges.BIN / "tidewatch", "watch", "--after", 0], behind)
    site.spawn("values", [edges.BIN / "tidewatch", "observed", "watch", "p001/"], behind)
    site.must("lockout", "T042", node="p001")
    shown = lambda: ("T042" in site.log("order"), "11.5" in site.log("values"))
    # A stream of values begins when it is opened, and nothing says when that is. Five events fill no buffer.
    for _ in range(5):
        site.must("observed", "set", "p001/rotor", 11.5, node="p001")
        if within(3, lambda: shown()[1]):
            break
    return bool(within(15, lambda: all(shown()))), f"whether the lockout and the reading are shown: {shown()}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
