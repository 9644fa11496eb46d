"""Commands and bridges trust the certificates that the guide to HTTPS gives them, on any clock, and no others.

python3 tests/cases certificate_trust
"""

import signal
import subprocess
import sys

import edges
from edges import WORDS, until, within
from people import keys

CASES = {}
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def case(story):
    CASES[story.__name__] = story
    return story


def openssl(site, words):
    subprocess.run(["openssl", *words.split()], cwd=site.dir, check=True, capture_output=True)


def issue(site, name, extension, by="ca", days=90):
    """Writes NAME.key and NAME.pem. The company's authority is in ca.pem."""
    if not (site.dir / "ca.pem").exists():
        openssl(site, f"req -x509 {NEW_KEY} -days 3650 -subj /CN=Saltmarsh -keyout ca.key -out ca.pem")
    subject = name.rpartition("/")[2]
    openssl(site, f"req {NEW_KEY} -subj /CN={subject} -addext {extension} -keyout {name}.key -out asked.csr")
    signer = f"-CA {by}.pem -CAkey {by}.key"
    openssl(site, f"x509 -req -in asked.csr {signer} -days {days} -copy_extensions copy -out {name}.pem")


def give_a_certificate(site, node="p001", host=None, **how):
    site.end(node, signal.SIGTERM)
    issue(site, f"fleet/{node}/api", f"subjectAltName=IP:{host or site.address(node)[0]}", **how)
    config = site.dir / f"fleet/{node}/config.toml"
    if "api.pem" not in config.read_text():
        config.write_text('tls = { certificate = "api.pem", key = "api.key" }\n' + config.read_text())
    return f"https://{site.nodes[node]['api']}"


def machine_trusts(site, file):
    (site.dir / "no-roots").mkdir(exist_ok=True)
    return {"SSL_CERT_FILE": str(site.dir / file), "SSL_CERT_DIR": str(site.dir / "no-roots")}


def clock_at(site, date):
    (site.dir / "clock").write_text(f"{date}\n")
    return edges.faked(site.dir / "clock")


def false_is_carried(site, settings):
    site.found(4, register=True)
    site.crew_sent("T042", "C3")
    site.must("prove-dead", "T042", "--for", 60, *keys("sam", "cat"), node="p001")
    url = give_a_certificate(site)
    site.start("p001")
    until("HTTPS", lambda: "is live" in site.command("status", "--ca", "ca.pem", node="p001", url=url)[1])
    site.start_broker()
    until("the proving", lambda: site.is_safe("T042", "p002"))
    command = [edges.BIN / "tidewatch", "mqtt", "--broker", "{}:{}".format(*site.broker_at), *WORDS]
    site.spawn("bridge", command, site.bridge_env() | {"TIDEWATCH_URL": url} | settings)
    site.repeat("isolated/T042", '{"isolated":false}')
    is_barred = within(60, lambda: site.get("/v1/lockouts/T042", "p002")["lockout"]["retraction"])
    return bool(is_barred), f"the plant says false, and the bridge logged {site.log('bridge').splitlines()[-1:]}"


@case
def bridge_that_is_given_the_nodes_own_certificate_carries_a_false(site):
    return false_is_carried(site, {"TIDEWATCH_CA": "fleet/p001/api.pem"})


@case
def bridge_on_an_unset_clock_trusts_the_machines_authorities(site):
    return false_is_carried(site, machine_trusts(site, "ca.pem") | clock_at(site, "@2020-01-01 00:00:00"))


@case
def command_refuses_another_certificate_another_name_and_an_expired_one(site):
    site.found(1)

    def status(**settings):
        env = {"TIDEWATCH_URL": url, "TIDEWATCH_TOKEN": site.nodes["p001"]["token"], **settings}
        done = subprocess.run([edges.BIN / "tidewatch", "status"], cwd=site.dir, env=env, capture_output=True)
        return (done.stdout + done.stderr).decode()

    url = give_a_certificate(site)
    site.start("p001")
    until("HTTPS", lambda: "is live" in status(**machine_trusts(site, "ca.pem")))
    issue(site, "sibling", f"subjectAltName=IP:{site.address()[0]}")
    got = [
        ("UnknownIssuer", status(TIDEWATCH_CA="sibling.pem")),
        ("UnknownIssuer", status(**machine_trusts(site, "sibling.pem"))),
        ("expired", status(**machine_trusts(site, "ca.pem"), **clock_at(site, "+100d"))),
        ("ca-certificates", status(**machine_trusts(site, "missing.pem"))),
    ]
    give_a_certificate(site, host=f"{site.block}.99")
    site.start("p001")
    until("HTTPS", lambda: "certificate" in status(TIDEWATCH_CA="ca.pem"))
    got.append(("not valid for name", status(TIDEWATCH_CA="fleet/p001/api.pem")))
    return all(words in printed for words, printed in got), f"it gave {got}"


@case
def doctor_warns_of_an_intermediate_certificate_that_ends_in_two_days(site):
    site.found(1)
    told = {}
    for days in 90, 2:
        issue(site, "deputy", "basicConstraints=CA:TRUE", days=days)
        give_a_certificate(site, by="deputy")
        with open(site.dir / "fleet/p001/api.pem", "a") as chain:
            chain.write((site.dir / "deputy.pem").read_text())
        told[days] = next(it for it in site.command("doctor", "--dir", "fleet/p001")[1].splitlines() if " api " in it)
        site.start("p001")
    return told[90].startswith("ok") and not told[2].startswith("ok"), f"by the days that are left, it says {told}"


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
