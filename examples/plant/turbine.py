"""A turbine's OPC UA server to try the bridge with: python3 turbine.py FOLDER HOST PORT [FLAG...]

It keeps its key in FOLDER. Type `RotSpd 12.1`, `RotSpd bad`, `Isolated true` or `State Failed`.
The flags are --unencrypted, --login, --rush and --name=T042, which sets the string `Name` beside `Isolated`.
With --rush it has a thousand more variables, and `rush N SECONDS` makes N changes a second.
"""

import asyncio
import json
import sys
import time
from datetime import datetime, timezone

from asyncua import Server, ua
from asyncua.crypto.permission_rules import User, UserRole

from certificate import key_and_certificate

RUSH_VARIABLES = 1000


class OneUser:
    def get_user(self, iserver, username, password, certificate):
        return User(UserRole.User) if (username, password) == ("bridge", "sesame") else None


def reading(value, kind, status=ua.StatusCodes.Good):
    return ua.DataValue(ua.Variant(value, kind), ua.StatusCode(status), SourceTimestamp=datetime.now(timezone.utc))


async def rush(server, signals, rate, seconds):
    began = time.monotonic()
    for change in range(rate * seconds):
        await server.write_attribute_value(signals[change % len(signals)].nodeid, reading(change, ua.VariantType.Int64))
        if change % 50 == 0:
            await asyncio.sleep(began + change / rate - time.monotonic())


async def main(folder, host, port, *flags):
    server = Server(user_manager=OneUser() if "--login" in flags else None)
    await server.init()
    server.set_endpoint(f"opc.tcp://{host}:{port}/")
    await server.set_application_uri("urn:example:turbine")
    key, certificate = await key_and_certificate(folder, "turbine", host)
    await server.load_certificate(certificate)
    await server.load_private_key(key)
    policies = ua.SecurityPolicyType
    weak = [policies.NoSecurity, policies.Basic256Sha256_Sign]
    server.set_security_policy(weak if "--unencrypted" in flags else [policies.Basic256Sha256_SignAndEncrypt])

    space = await server.register_namespace("urn:example:wind")
    objects = server.nodes.objects

    def named(name):
        return ua.NodeId(name, space), ua.QualifiedName(name, space)

    rotor = await objects.add_object_with_id(*named("WROT"))
    turbine = next((it.removeprefix("--name=") for it in flags if it.startswith("--name=")), "T042")
    variables = {
        "Name": await objects.add_variable_with_id(*named("Name"), ua.Variant.from_python(turbine)),
        "RotSpd": await rotor.add_variable(space, "RotSpd", 11.4, ua.VariantType.Float),
        "Isolated": await objects.add_variable_with_id(*named("Isolated"), ua.Variant.from_python(False)),
    }
    await variables["RotSpd"].add_property(0, "EngineeringUnits", ua.EUInformation(DisplayName=ua.LocalizedText("rpm")))
    await rotor.add_variable(space, "Pitches", [1.0, 2.0, 3.0])
    bulk = await objects.add_object_with_id(*named("Rush"))
    signals = [await bulk.add_variable(space, f"s{n}", -1) for n in range(RUSH_VARIABLES if "--rush" in flags else 0)]

    async with server:
        print("listening", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            match line.split():
                case ["rush", rate, seconds]:
                    await rush(server, signals, int(rate), int(seconds))
                    print("rushed", flush=True)
                case ["State", state]:
                    await server.get_node(ua.NodeId(ua.ObjectIds.Server_ServerStatus_State)).write_value(ua.ServerState[state], ua.VariantType.Int32)
                case [name, "bad"]:
                    await server.write_attribute_value(variables[name].nodeid, reading(None, ua.VariantType.Null, ua.StatusCodes.BadSensorFailure))
                case [name, value]:
                    kind = await variables[name].read_data_type_as_variant_type()
                    await server.write_attribute_value(variables[name].nodeid, reading(json.loads(value), kind))


asyncio.run(main(*sys.argv[1:]))
