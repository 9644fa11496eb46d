#!/usr/bin/env python3
"""Stories of the bridges beside plants as they are in the field: wrong clocks, wrapped payloads, odd certificates and
small controllers. They are played on the site of edges.py."""

import asyncio
import copy
import datetime
import gzip
import json
import logging
import subprocess
import sys
import threading
import time
import zlib
from unittest import mock

import bridges
import edges
from bridges import ROTOR_KEY, follow_wind, metric, metric_shown, reading, scada, send_metrics, shown
from edges import field, start_opcua, trust_the_refused, until, within

CASES = {}
DAY = 86400


def case(story):
    CASES[story.__name__] = story
    return story


def openssl(site, words):
    subprocess.run(["openssl", *words.split()], cwd=site.dir, check=True, capture_output=True)


# OPC UA


class Turbine:
    """A server in a thread, with WROT/RotSpd and Isolated. `adapt` may change it before it starts."""

    URI = "urn:example:turbine"

    def __init__(self, site, adapt=None, names="URI:{uri},IP:{host}", signer=""):
        self.site, self.host = site, f"{site.block}.202"
        openssl(
            site,
            f"req -x509 -newkey rsa:2048 -nodes -keyout turbine.pem -outform der -out turbine.der {signer}"
            " -subj /CN=turbine"
            f" -addext subjectAltName={names.format(uri=self.URI, host=self.host)} -addext basicConstraints=CA:FALSE"
            " -addext keyUsage=digitalSignature,nonRepudiation,keyEncipherment,dataEncipherment"
            " -addext extendedKeyUsage=serverAuth,clientAuth",
        )
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.call(self.begin(adapt))

    def call(self, work):
        return asyncio.run_coroutine_threadsafe(work, self.loop).result(120)

    async def begin(self, adapt):
        from asyncua import Server, ua

        logging.disable()
        self.server = server = Server()
        await server.init()
        server.set_endpoint(f"opc.tcp://{self.host}:4841/")
        await server.set_application_uri(self.URI)
        await server.load_certificate(self.site.dir / "turbine.der")
        await server.load_private_key(self.site.dir / "turbine.pem")
        server.set_security_policy([ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt])
        self.space = await server.register_namespace("urn:example:wind")
        named = lambda name: (ua.NodeId(name, self.space), ua.QualifiedName(name, self.space))
        self.rotor = await server.nodes.objects.add_object_with_id(*named("WROT"))
        self.speed = await self.rotor.add_variable(self.space, "RotSpd", 11.5)
        self.isolated = await server.nodes.objects.add_variable_with_id(
            *named("Isolated"), ua.Variant(False, ua.VariantType.Boolean)
        )
        await server.nodes.objects.add_variable_with_id(*named("Name"), ua.Variant("T042", ua.VariantType.String))
        if adapt:
            await adapt(self)
        await server.start()

    def start_bridge(self, more=""):
        source = f"[[source]]\nname = 'T042'\nurl = 'opc.tcp://{self.host}:4841/'\n"
        start_opcua(self.site, f"{source}nodes = ['nsu=urn:example:wind;s=WROT']\n{more}")


def last_complaint(site):
    return [it[-300:] for it in site.log("opcua").splitlines() if "held up" in it or "dropped" in it][-1:]


def is_read(site, **turbine):
    site.found(1)
    Turbine(site, **turbine).start_bridge()
    until("a complaint", lambda: last_complaint(site))
    for refused in (site.dir / "pki/rejected").iterdir():
        refused.rename(site.dir / "pki/trusted" / refused.name)
    within(30, lambda: site.value(ROTOR_KEY))
    return shown(site, ROTOR_KEY) == (
        11.5,
        "good",
    ), f"the node shows {reading(site, ROTOR_KEY)}. Bridge: {last_complaint(site)}"


SERVICED = datetime.datetime(2026, 5, 1, 12, tzinfo=datetime.UTC)


def with_wrong_clock(seconds):
    """The server dates everything by a wrong clock, gives a channel 8 s, and ends one that is not renewed in time."""

    async def adapt(turbine):
        from asyncua import ua
        from asyncua.common import connection
        from asyncua.server import uaprocessor

        class Wrong(datetime.datetime):
            @classmethod
            def now(cls, zone=None):
                return datetime.datetime.now(zone) + datetime.timedelta(seconds=seconds)

        open_channel, send = uaprocessor.UaProcessor.open_secure_channel, uaprocessor.UaProcessor.send_response
        open_token, turbine.tokens = connection.SecureConnection.open, 0

        def issue(channel, asked, server):
            asked.RequestedLifetime, turbine.tokens = 8000, turbine.tokens + 1
            return open_token(channel, asked, server)

        def open_for_a_while(processor, *request):
            if hasattr(processor, "expiry"):
                processor.expiry.cancel()
            processor.expiry = turbine.loop.call_later(10, processor._transport.close)
            return open_channel(processor, *request)

        def send_dated(processor, handle, sequence, response, *rest, **named):
            response.ResponseHeader.Timestamp = Wrong.now(datetime.UTC)
            return send(processor, handle, sequence, response, *rest, **named)

        connection.datetime, connection.SecureConnection.open = Wrong, issue
        uaprocessor.UaProcessor.open_secure_channel, uaprocessor.UaProcessor.send_response = (
            open_for_a_while,
            send_dated,
        )
        await turbine.rotor.add_variable(turbine.space, "Serviced", SERVICED)
        measured = lambda it: ua.DataValue(
            ua.Variant(it, ua.VariantType.Double), SourceTimestamp=Wrong.now(datetime.UTC)
        )
        turbine.measure = lambda it: turbine.call(
            turbine.server.write_attribute_value(turbine.speed.nodeid, measured(it))
        )

    return adapt


def clock_story(site, seconds):
    site.found(1)
    turbine = Turbine(site, with_wrong_clock(seconds))
    turbine.start_bridge(edges.OPCUA_WORD)
    trust_the_refused(site)
    words = lambda: [it["isolated"] for it in site.get("/v1/order")["entries"] if it["kind"] == "isolation"]
    if not within(90, lambda: words() and site.value(ROTOR_KEY)):
        return False, f"the order has {words()}, and the node {site.value(ROTOR_KEY)}. Bridge: {last_complaint(site)}"
    site.must("lockout", "T042", node="p001")
    time.sleep(1.5)
    turbine.call(turbine.isolated.write_value(True))
    tokens = turbine.tokens
    time.sleep(30)
    tokens, sessions = turbine.tokens - tokens, site.log("opcua").count("subscribed")
    turbine.measure(12.5)
    until("12.5", lambda: site.value(ROTOR_KEY) == 12.5)
    rotor, serviced = reading(site, ROTOR_KEY), site.value("p001/T042/WROT/Serviced")
    age = time.time() - datetime.datetime.fromisoformat(rotor["source_time"]).timestamp()
    holds = words() == [False, True] and tokens < 30 and sessions == 1
    holds = holds and -2 < age < 10 and not rotor["stale"] and datetime.datetime.fromisoformat(serviced) == SERVICED
    return holds, (
        f"the order has {words()}, after {tokens} channel tokens and {sessions} sessions. "
        f"A new reading is {age:.0f} s old, and the date of service is {serviced}"
    )


@case
def opcua_clock_30_s_fast(site):
    return clock_story(site, 30)


@case
def opcua_clock_an_hour_slow(site):
    return clock_story(site, -3600)


@case
def opcua_clock_20_years_fast(site):
    return clock_story(site, 7300 * DAY)


@case
def opcua_clock_that_began_in_1601(site):
    return clock_story(site, datetime.datetime(1601, 1, 2, tzinfo=datetime.UTC).timestamp() - time.time())


@case
def opcua_server_with_no_clock(site):
    """It dates everything, its channel's token too, by the null time."""

    async def undate(turbine):
        from asyncua.common import connection
        from asyncua.server import uaprocessor

        class Null(datetime.datetime):
            now = classmethod(lambda *_: datetime.datetime(1601, 1, 1, tzinfo=datetime.UTC))

        send = uaprocessor.UaProcessor.send_response

        def send_undated(processor, handle, sequence, response, *rest, **named):
            response.ResponseHeader.Timestamp = Null.now()
            return send(processor, handle, sequence, response, *rest, **named)

        connection.datetime, uaprocessor.UaProcessor.send_response = Null, send_undated

    was_read, said = is_read(site, adapt=undate)
    time.sleep(20)
    sessions = site.log("opcua").count("subscribed")
    return was_read and sessions == 1, f"in {sessions} sessions, {said} {last_complaint(site)}"


@case
def opcua_chain(site):
    async def send_chain(turbine):
        set_up = turbine.server._setup_server_nodes

        async def with_issuer():
            await set_up()
            for endpoint in turbine.server.iserver.endpoints:
                endpoint.ServerCertificate += (site.dir / "ca.der").read_bytes()

        turbine.server._setup_server_nodes = with_issuer

    openssl(site, "req -x509 -nodes -keyout ca.key -out ca.pem -subj /CN=plant")
    openssl(site, "x509 -in ca.pem -outform der -out ca.der")
    return is_read(site, adapt=send_chain, signer="-CA ca.pem -CAkey ca.key")


def chain_everywhere(site, is_forged=False):
    """The chain is in its endpoints, its session's answer and its channel's headers, and a channel lasts 4 s."""

    async def adapt(turbine):
        from asyncua.common.connection import SecureConnection
        from asyncua.server.uaprocessor import UaProcessor
        from cryptography.hazmat.primitives.serialization import load_pem_private_key

        issuer, send, open_token = (site.dir / "ca.der").read_bytes(), UaProcessor.send_response, SecureConnection.open
        site.tokens = 0

        def issue(channel, asked, server):
            asked.RequestedLifetime, site.tokens = 4000, site.tokens + 1
            channel.security_policy.host_certificate_chain = [issuer]
            return open_token(channel, asked, server)

        def send_chain(processor, handle, sequence, response, *rest, **named):
            kind, response = type(response).__name__, copy.deepcopy(response)
            for it in [response.Parameters] if kind == "CreateSessionResponse" else getattr(response, "Endpoints", []):
                it.ServerCertificate += issuer
            policy = processor._connection.security_policy
            if not (is_forged and kind == "OpenSecureChannelResponse" and policy.host_certificate):
                return send(processor, handle, sequence, response, *rest, **named)
            issuers_key = load_pem_private_key((site.dir / "ca.key").read_bytes(), None)
            with mock.patch.object(policy.asymmetric_cryptography.Signer, "host_privkey", issuers_key):
                return send(processor, handle, sequence, response, *rest, **named)

        UaProcessor.send_response, SecureConnection.open = send_chain, issue

    openssl(site, "req -x509 -nodes -keyout ca.key -out ca.pem -subj /CN=plant")
    openssl(site, "x509 -in ca.pem -outform der -out ca.der")
    return is_read(site, adapt=adapt, signer="-CA ca.pem -CAkey ca.key")


@case
def opcua_chain_in_every_answer(site):
    was_read, said = chain_everywhere(site)
    tokens = site.tokens
    is_renewed = was_read and within(60, lambda: site.tokens >= tokens + 3)
    sessions = site.log("opcua").count("subscribed")
    return bool(is_renewed) and sessions == 1, f"in {sessions} sessions and {site.tokens} tokens, {said}"


@case
def control_opcua_channel_that_the_issuer_signed(site):
    was_read, said = chain_everywhere(site, is_forged=True)
    return not was_read and "the session has ended" in said, said


@case
def opcua_name_order(site):
    return is_read(site, names="IP:{host},URI:{uri}")


@case
def control_opcua_certificate_of_another_host(site):
    was_read, said = is_read(site, names="IP:127.0.0.9,URI:{uri},DNS:t043")
    return not was_read and "does not name the host" in said, said


def limit_story(site, per_call, per_subscription):
    async def take_few(turbine):
        from asyncua import ua
        from asyncua.server.internal_session import InternalSession

        create, held = InternalSession.create_monitored_items, {}

        async def limited(session, asked):
            items, before = asked.ItemsToCreate, held.get(asked.SubscriptionId, 0)
            if len(items) > per_call:
                raise ua.utils.ServiceError(ua.StatusCodes.BadTooManyOperations)
            asked.ItemsToCreate = items[: per_subscription - before]
            held[asked.SubscriptionId] = before + len(asked.ItemsToCreate)
            refusal = ua.MonitoredItemCreateResult(StatusCode=ua.StatusCode(ua.StatusCodes.BadTooManyMonitoredItems))
            return await create(session, asked) + [refusal] * (len(items) - len(asked.ItemsToCreate))

        InternalSession.create_monitored_items = limited
        for number in range(149):
            await turbine.rotor.add_variable(turbine.space, f"v{number}", 1.0)

    is_read(site, adapt=take_few)
    count = lambda: len(site.get("/v1/observed?prefix=p001/T042/WROT/&limit=1000")["values"])
    return bool(
        within(20, lambda: count() == 150)
    ), f"{count()} of 150 variables are read. Bridge: {last_complaint(site)}"


@case
def opcua_few_items_in_a_call(site):
    return limit_story(site, 20, 1000)


@case
def opcua_few_items_in_a_subscription(site):
    return limit_story(site, 100, 64)


def unit_story(site, name):
    async def add_unit(turbine):
        from asyncua import ua

        await turbine.speed.add_property(
            0, "EngineeringUnits", ua.EUInformation(UnitId=4408652, DisplayName=ua.LocalizedText(name))
        )

    was_read, said = is_read(site, adapt=add_unit)
    return was_read and "unit" not in reading(site, ROTOR_KEY), said


@case
def opcua_unnamed_unit(site):
    return unit_story(site, None)


@case
def opcua_long_unit(site):
    return unit_story(site, "standard cubic metres per hour (dry)")


# MQTT and Sparkplug


def payload_story(site, outcomes):
    """Each payload follows a good 61.5 kW on a topic of its own."""
    site.found(1)
    site.start_broker()
    site.start_bridge("--map", "scada/=p001/")
    for number, payload in enumerate(outcomes):
        scada(site, number, {"value": 61.5, "quality": "good", "unit": "kW"})
        site.publish(f"scada/{number}", payload, "-q", "1")
    now = lambda number: tuple(map(reading(site, f"p001/{number}").get, ("value", "quality", "unit")))
    wrong = lambda: {
        payload[:40]: now(at) for at, (payload, wanted) in enumerate(outcomes.items()) if now(at) != wanted
    }
    return bool(within(30, lambda: not wrong())), f"of {len(outcomes)} payloads, these are shown wrongly: {wrong()}"


@case
def mqtt_sensor_that_has_failed(site):
    nulls = b"nan", b"-inf", b"null", b'{"value": null}', b'{"value": null, "quality": "good"}'
    return payload_story(site, dict.fromkeys(nulls, (61.5, "bad", "kW")))


@case
def mqtt_message_that_is_dropped(site):
    dropped = (
        b'{"value": NaN}',
        b'{"value": 1',
        b'{"val": 1}',
        b'{"value": [1]}',
        b'{"value": 1, "timestamp": "noon"}',
        b"\xb0\xff",
    )
    refused = b"x" * 5000, b"x" * 2_000_000, b'{"insert": "A20"}'
    return payload_story(site, dict.fromkeys(dropped + refused, (61.5, "bad", "kW")))


@case
def mqtt_wrapping(site):
    text = '{"value": 12.5, "quality": "bad"}'
    wrapped = (
        text.encode("utf-8-sig"),
        text.encode("utf-16"),
        text.encode() + b"\0",
        text.encode("utf-8-sig") + b"\r\n\0\0",
    )
    return payload_story(site, dict.fromkeys(wrapped, (12.5, "bad", "kW")))


@case
def mqtt_odd_unit_and_quality(site):
    said = lambda **more: json.dumps({"value": 12.5, **more}).encode()
    return payload_story(
        site,
        {
            said(unit="standard cubic metres per hour (dry)"): (12.5, None, None),
            said(quality=-2147483136): (12.5, "bad", "kW"),
            said(quality="Bad_NotConnected"): (12.5, "bad", "kW"),
        },
    )


def compressed(algorithm, squeeze, *metrics, seq):
    named = field(2, field(1, b"algorithm") + field(4, 12) + field(15, algorithm)) if algorithm else b""
    return named + field(4, b"SPBV1.0_COMPRESSED") + field(5, squeeze(b"".join(metrics) + field(3, seq)))


@case
def sparkplug_compressed(site):
    follow_wind(site)
    bomb = [metric(alias=1, value=17), field(5, bytes(200 << 20))]
    for kind, payload, wanted in [
        ("NBIRTH", compressed(b"GZIP", gzip.compress, metric(b"RotSpd", 1, 14), seq=0), (14, "good")),
        ("NDATA", compressed(b"DEFLATE", zlib.compress, metric(alias=1, value=15), seq=1), (15, "good")),
        ("NDATA", compressed(None, zlib.compress, metric(alias=1, value=16), seq=2), (16, "good")),
        ("NDATA", compressed(b"GZIP", gzip.compress, *bomb, seq=3), (16, "stale")),
    ]:
        if kind == "NBIRTH":
            bridges.ask_for_a_birth(site)
        site.publish(f"spBv1.0/wind/{kind}/gw", payload)
        if not within(20, lambda: shown(site, "p001/wind/gw/RotSpd") == wanted):
            return False, f"where {wanted} is due, the node has {site.get('/v1/observed?prefix=p001/')['values']}"
    taken = site.memory_mb("bridge", "VmHWM")
    return taken < 150, f"each was read, and a body of 200 MB was refused in {taken} MB"


@case
def sparkplug_quality_and_unit(site):
    follow_wind(site)
    codes = {0x8000_0200: "bad", 0xC000_0300: "bad", 516: "bad", 0x4000_0100: "uncertain", 500: "stale", 192: "good"}
    send_metrics(site, "NBIRTH", 0, *(metric(b"%d" % it, value=1, quality=it, unit=b"u" * 40) for it in codes))
    now = lambda: {it: metric_shown(site, it).get("quality") for it in codes}
    return bool(within(20, lambda: now() == codes)), f"by their codes, the node shows {now()}"


# The broker's TLS


def tls_story(site, trusted, host=None, wanted="subscribed"):
    """The broker has broker.pem, and the bridge is given those that are `trusted`."""
    host = host or site.broker_at[0]
    site.found(1)
    (site.dir / "trusted.pem").write_text("".join((site.dir / f"{it}.pem").read_text() for it in trusted))
    site.start_broker(settings=f"listener 8883 {host.strip('[]')}\ncertfile broker.pem\nkeyfile broker.key\n")
    work = "--broker", f"{host}:8883", "--broker-ca", "trusted.pem", "--map", "scada/=p001/"
    site.spawn("bridge", [edges.BIN / "tidewatch", "mqtt", *work], site.bridge_env())
    is_outcome = lambda line: "subscribed" in line or "held up" in line
    said = until("the bridge", lambda: next(filter(is_outcome, site.log("bridge").splitlines()), None))
    return wanted in said, f"the bridge says: {said}"


def certify(site, name, address=None, more=""):
    names = f"-addext subjectAltName=IP:{address or site.broker_at[0]}"
    openssl(site, f"req -x509 -nodes -keyout {name}.key -out {name}.pem -subj /CN={name} {names} {more}")


@case
def broker_that_signed_its_own_certificate(site):
    certify(site, "broker")
    return tls_story(site, ["broker"])


@case
def broker_at_an_ipv6_address(site):
    certify(site, "broker", "::1")
    return tls_story(site, ["broker"], "[::1]")


@case
def broker_under_the_second_authority(site):
    certify(site, "old"), certify(site, "new")
    certify(site, "broker", more="-CA new.pem -CAkey new.key -addext basicConstraints=CA:FALSE")
    return tls_story(site, ["old", "new"])


@case
def control_broker_with_another_certificate(site):
    certify(site, "broker"), certify(site, "other")
    return tls_story(site, ["other"], wanted="invalid peer certificate")


@case
def control_broker_with_the_certificate_of_another_host(site):
    certify(site, "broker", "127.0.0.9")
    return tls_story(site, ["broker"], wanted="not valid for name")


@case
def broker_with_a_certificate_of_version_1(site):
    certify(site, "plant")
    openssl(site, "req -new -nodes -keyout broker.key -out broker.csr -subj /CN=broker")
    openssl(site, "x509 -req -in broker.csr -CA plant.pem -CAkey plant.key -out broker.pem")
    return tls_story(site, ["plant"], wanted="subjectAltName")


if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
