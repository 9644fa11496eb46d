"""A Sparkplug B edge node to try the bridge with: python3 edge_node.py HOST PORT

Each line typed is a new rotor speed for its turbine, or `off` to take the turbine away.
"""

import sys
import time

import pysparkplug as sp


def metric(name, datatype, value, alias):
    return sp.Metric(sp.get_current_timestamp(), name, datatype, value=value, alias=alias)


client = sp.Client()
node = sp.EdgeNode("wind", "gateway", [metric("Air", sp.DataType.INT16, -4, 1)], client)
turbine = sp.Device("T042", [metric("RotSpd", sp.DataType.FLOAT, 11.4, 2)])
node.register(turbine)
speed, seq = 11.4, 0


def publish(kind, payload, metrics=None, device=None):
    global seq
    seq = 0 if kind == "NBIRTH" else (seq + 1) % 256
    topic = sp.Topic.from_str("/".join(filter(None, ["spBv1.0/wind", kind, "gateway", device])))
    fields = {} if metrics is None else {"metrics": tuple(metrics)}
    body = payload(timestamp=sp.get_current_timestamp(), seq=seq, **fields)
    message = sp.Message(topic, body, sp.QoS.AT_MOST_ONCE, retain=False)
    client.publish(message, include_dtypes=kind.endswith("BIRTH"))


def command(_, message):
    if any(it.name == "Node Control/Rebirth" and it.value for it in message.payload.metrics):
        # It must be that of the will. The library has already counted on, for the next connection's.
        life = metric("bdSeq", sp.DataType.INT64, (node._bd_seq_metric.value - 1) % 256, None)
        publish("NBIRTH", sp.NBirth, [*node.metrics.values(), life])
        publish("DBIRTH", sp.DBirth, [metric("RotSpd", sp.DataType.FLOAT, speed, 2)], "T042")


# The library announces the first births and leaves the will. It has no rebirth, and no aliases in data.
node.subscribe(sp.Topic.from_str("spBv1.0/wind/NCMD/gateway"), sp.QoS.AT_LEAST_ONCE, command)
node.connect(sys.argv[1], port=int(sys.argv[2]))
seq = 1
time.sleep(1)
for line in sys.stdin:
    if line.strip() == "off":
        publish("DDEATH", sp.DDeath, device="T042")
    else:
        speed = float(line)
        # The library announces this at its next connection.
        turbine.update([metric("RotSpd", sp.DataType.FLOAT, speed, 2)])
        publish("DDATA", sp.DData, [metric(None, sp.DataType.FLOAT, speed, 2)], "T042")
