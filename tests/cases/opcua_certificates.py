"""The OPC UA bridge's own certificate, and those of its SCADA clients.

A case named *_control tells the same story without its trigger.
"""

import asyncio
import logging
import sys
import time

import edges
import field
from edges import start_opcua, within
from opcua_rig import UNSET_CLOCK, add_cases, clock_at, follow, is_safe, last_line, source, start_server

CASES = {}


def first_start_story(site, clock=None, empties=()):
    """The bridge's first start is on a wrong clock, or just before a power cut. The next start is an ordinary one."""
    site.found(4, register=True)
    start_server(site)
    follow(site, source(site), clock and clock_at(site, clock))
    site.end("opcua")
    for pattern in empties:
        next((site.dir / "pki").glob(pattern)).write_bytes(b"")
    bridge = start_opcua(site, source(site))
    site.crew_sent("T042", "C3")
    holds = within(40, lambda: is_safe(site))
    return holds, f"the bridge's exit code is {bridge.poll()}, and p002 has {site.isolation('T042')}. {last_line(site)}"


add_cases(
    CASES,
    first_start_story,
    bridge_works_after_a_first_start_on_an_unset_clock={"clock": UNSET_CLOCK},
    bridge_works_after_a_first_start_on_a_fast_clock={"clock": "+20y"},
    bridge_works_after_a_power_cut_empties_its_key={"empties": ["private/private.pem", "own/cert.der"]},
    bridge_works_after_a_power_cut_empties_a_trusted_certificate={"empties": ["trusted/*"]},
    bridge_works_after_an_ordinary_first_start_control={},
)


def scada_story(site, sends_chain=True, bits=2048, policy="Basic256Sha256", clock="+0"):
    """A SCADA client has a certificate from its plant's authority. It reads through several renewals of its channel."""
    from asyncua import Client, ua
    from asyncua.crypto import security_policies

    site.found(1)
    host, port = edges.serve_opcua(site, clock_at(site, clock))
    field.openssl(site, "req -x509 -nodes -keyout ca.key -out ca.pem -subj /CN=plant")
    field.openssl(
        site,
        f"req -x509 -newkey rsa:{bits} -nodes -keyout scada.pem -outform der -out scada.der -CA ca.pem -CAkey ca.key"
        " -subj /CN=scada -addext subjectAltName=URI:urn:example:scada,DNS:scada -addext basicConstraints=CA:FALSE"
        " -addext keyUsage=digitalSignature,nonRepudiation,keyEncipherment,dataEncipherment",
    )

    async def read():
        client = Client(f"opc.tcp://{host}:{port}/", timeout=20)
        client.application_uri = "urn:example:scada"
        files, chain = (site.dir / "scada.der", site.dir / "scada.pem"), [site.dir / "ca.pem"] * sends_chain
        security = getattr(security_policies, f"SecurityPolicy{policy}")
        await client.set_security(security, *files, certificate_chain=chain)
        async with client:
            state = client.get_node(ua.NodeId("T042.State", await client.get_namespace_index("urn:tidewatch:lockouts")))
            for _ in range(3):
                await client.open_secure_channel(renew=True)
                read = await state.read_value()
            return read, {it.EndpointUrl for it in await client.get_endpoints()}

    def attempt():
        try:
            return asyncio.run(read())
        except Exception as refusal:
            return repr(refusal)

    logging.disable()
    time.sleep(2)
    first, refused = attempt(), list((site.dir / "pki/rejected").iterdir())
    if not isinstance(first, str) or [it.read_bytes() for it in refused] != [(site.dir / "scada.der").read_bytes()]:
        return False, f"before it is trusted it gets {first}, and pki/rejected has {refused}. {last_line(site)}"
    edges.trust_the_refused(site)
    return (got := attempt()) == ("free", {f"opc.tcp://{host}:{port}/"}), f"it gets {got}. {last_line(site)}"


add_cases(
    CASES,
    scada_story,
    scada_that_sends_its_issuers_certificate_can_be_trusted={},
    scada_that_sends_its_issuers_certificate_can_be_trusted_control={"sends_chain": False},
    scada_that_sends_a_chain_with_a_long_key_can_be_trusted={"bits": 4096, "policy": "Aes256Sha256RsaPss"},
    scada_is_served_by_a_bridge_whose_clock_is_unset={"sends_chain": False, "clock": UNSET_CLOCK},
)

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
