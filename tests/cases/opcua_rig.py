"""A turbine's OPC UA server that can be made to behave like a small or a failing controller."""

import sys

import edges
from bridges import PLANT, tell
from edges import start_opcua, until

WORD = edges.OPCUA_WORD
READINGS = "nodes = ['nsu=urn:example:wind;s=Plant']\n"
GAS = "p001/T042/Plant/Gas"
UNSET_CLOCK = "@1970-01-02 00:00:00"

# It checks the dates of a client's certificate, as the standard asks. Each line that it is told is an expression, which
# it awaits. Its last argument is a dictionary of the settings in `main`.
SERVER = """
import asyncio, os, sys
from datetime import datetime, timezone
sys.path.insert(0, sys.argv[1])
from asyncua import Server, ua
from asyncua.crypto.validator import CertificateValidator, CertificateValidatorOptions
from certificate import key_and_certificate

async def main(host, port=4841, name="T042", isolated=True, level=255, queue_max=10_000, publish_ms=0, samples=True,
               subscribes=True, dies_at_a_subscription=False):
    server, T = Server(), ua.VariantType
    await server.init()
    server.set_endpoint(f"opc.tcp://{host}:{port}/")
    await server.set_application_uri("urn:example:turbine")
    key, certificate = await key_and_certificate(".", "turbine", host)
    await server.load_certificate(certificate)
    await server.load_private_key(key)
    server.set_security_policy([ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt])
    server.set_certificate_validator(CertificateValidator(CertificateValidatorOptions.TIME_RANGE))
    server.iserver.max_monitored_item_queue_size = queue_max
    space, objects = await server.register_namespace("urn:example:wind"), server.nodes.objects
    named = lambda name: (ua.NodeId(name, space), ua.QualifiedName(name, space))
    plant, neighbour = [await objects.add_object_with_id(*named(it)) for it in ("Plant", "Neighbour")]
    for parent, variable, value, kind in [(objects, "Isolated", isolated, T.Boolean), (objects, "Name", name, T.String),
                                          (plant, "Gas", 0, T.Int32), (neighbour, "Neighbours", True, T.Boolean)]:
        await parent.add_variable_with_id(*named(variable), ua.Variant(value, kind))
    allowed = {"subscriptions": subscribes}

    def before(owner, method, note):
        usual = getattr(owner, method)
        setattr(owner, method, lambda *given, **more: (note(*given), usual(*given, **more))[1])

    def grant(asked, *_):
        if dies_at_a_subscription:
            os._exit(1)
        if not allowed["subscriptions"]:
            raise ua.utils.ServiceError(ua.StatusCodes.BadTooManySubscriptions)
        asked.RequestedPublishingInterval = max(asked.RequestedPublishingInterval, float(publish_ms))

    for method in "create_subscription", "modify_subscription":
        before(server.iserver.subscription_service, method, grant)

    async def put(name, value, kind, status="Good"):
        code, now = ua.StatusCode(getattr(ua.StatusCodes, status)), datetime.now(timezone.utc)
        data = ua.DataValue(ua.Variant(value, T[kind]), code, SourceTimestamp=now)
        await server.write_attribute_value(named(name)[0], data)

    async def declare(node, value, kind):
        await server.write_attribute_value(ua.NodeId(node), ua.DataValue(ua.Variant(value, T[kind])))

    service_level = lambda level: declare(ua.ObjectIds.Server_ServiceLevel, level, "Byte")
    state = lambda name: declare(ua.ObjectIds.Server_ServerStatus_State, ua.ServerState[name].value, "Int32")

    async def add_turbines(share_a_folder, **isolated_by_name):
        for turbine, value in isolated_by_name.items():
            folder = objects if share_a_folder else await objects.add_object_with_id(*named(turbine))
            await folder.add_variable_with_id(*named(f"{turbine}.Isolated"), ua.Variant(value, T.Boolean))
            await folder.add_variable_with_id(*named(f"{turbine}.Name"), ua.Variant(turbine, T.String))

    async def allow_subscriptions():
        allowed["subscriptions"] = True

    async def brief_false(seconds=0):
        if not samples:
            # Its next sample comes after the false has gone.
            server.iserver.aspace[named("Isolated")[0]].attributes[ua.AttributeIds.Value].datachange_callbacks.clear()
        await put("Isolated", False, "Boolean")
        if seconds:
            await asyncio.sleep(seconds)
        await put("Isolated", True, "Boolean")

    async def count_gas(last, every_s):
        for gas in range(1, last + 1):
            await put("Gas", gas, "Int32")
            await asyncio.sleep(every_s)

    async with server:
        await service_level(level)
        print("listening", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            await eval(line, globals() | locals())
            print("did", line.strip(), flush=True)

asyncio.run(main(sys.argv[2], **eval(sys.argv[3])))
"""


def start_server(site, process="turbine", **settings):
    before = site.log(process).count("listening") if (site.dir / f"{process}.log").exists() else 0
    server = site.spawn(process, [sys.executable, "-c", SERVER, PLANT, f"{site.block}.202", repr(settings)])
    until("the turbine", lambda: site.log(process).count("listening") > before)
    return server


def have(site, deed, process="turbine"):
    before = site.log(process).count(f"did {deed}")
    tell(site, process, deed)
    until(deed, lambda: site.log(process).count(f"did {deed}") > before)


def source(site, work=WORD, name="T042", port=4841):
    return f"[[source]]\nname = '{name}'\nurl = 'opc.tcp://{site.block}.202:{port}/'\n{work}"


def follow(site, settings, env=None):
    start_opcua(site, settings, env)
    edges.trust_the_refused(site)


def is_safe(site, turbine="T042"):
    return site.is_safe(turbine, "p002")


def safe_by_its_server(site, work=WORD, **server):
    site.found(4, register=True)
    start_server(site, **server)
    follow(site, source(site, work))
    site.crew_sent("T042", "C3")
    until("the plant's word", lambda: is_safe(site))


def clock_at(site, time):
    (site.dir / "clock").write_text(f"{time}\n")
    return edges.faked(site.dir / "clock")


def last_line(site):
    return (site.log("opcua").split("Stack backtrace")[0].strip().splitlines() or [""])[-1][-330:]


def add_cases(into, story, **variants):
    """Each variant is a case: its name, and what the story is given."""
    for name, given in variants.items():
        into[name] = lambda site, given=given: story(site, **given)
