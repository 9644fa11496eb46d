"""A command that protects people is carried out though its output goes to a full disk.

python3 tests/cases unread_commands
"""

import subprocess
import sys

import edges
from edges import ADA, SAM

CASES = {}


def case(story):
    CASES[story.__name__] = story
    return story


def run_unread(site, *words):
    env = {"TIDEWATCH_URL": f"http://{site.nodes['p001']['api']}", "TIDEWATCH_TOKEN": site.nodes["p001"]["token"]}
    with open("/dev/full", "w") as full:
        return subprocess.call([edges.BIN / "tidewatch", *words], cwd=site.dir, env=env, stdout=full, stderr=full)


@case
def not_isolated_is_sent_though_nothing_can_be_printed(site):
    site.found(4, register=True)
    turbines = ["T042", "T043", "T044"]
    site.must("lockout", *turbines, *SAM, node="p001")
    code = run_unread(site, "isolated", *turbines, "--no-longer", *ADA)
    barred = [it for it in turbines if site.get(f"/v1/lockouts/{it}", "p002")["lockout"]["retraction"]]
    return (code, barred) == (0, turbines), f"the command ended with {code}, and barred {barred}"


@case
def stop_of_work_is_sent_though_nothing_can_be_printed(site):
    site.found(4, register=True)
    code = run_unread(site, "stop-work", "--all", "--reason", "lightning", *SAM)
    stops = site.get("/v1/lockouts").get("stops", [])
    failure = run_unread(site, "stop-work", "--group", "nowhere", *SAM)
    return code == 0 and len(stops) == 1 and failure > 0, f"{len(stops)} stops stand. It gave {code}, then {failure}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
