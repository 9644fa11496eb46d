"""Crews at work on six turbines, behind both bridges. Seven nodes, on the lab's geostationary links.

    unshare -nm sh -c 'ip link set lo up; MINUTES=60 SEED=7 python3 shifts_of_work.py BIN_DIR [CASE...]'

T1 to T4 are p001's and speak MQTT. T5 and T6 are p002's and have OPC UA servers. Each has a crew of one.
With LOOPBACK=1 the links have no delay.
"""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import edges
from bridges import PLANT, tell
from connectors_cases import retractions
from edges import SAM, WORDS, until, within

MQTT, OPCUA = ["T1", "T2", "T3", "T4"], ["T5", "T6"]
PLATFORM = dict.fromkeys(MQTT, "p001") | dict.fromkeys(OPCUA, "p002")
SECONDS = 60 * float(os.environ.get("MINUTES", "10"))
SEED = int(os.environ.get("SEED", random.randrange(10**6)))
MACHINE = "10.9.0.1"
now = time.monotonic


def key_of(turbine):
    return "--key", f"fleet/people/tech{turbine[1]}.key"


def side_by_side(deed, each):
    with ThreadPoolExecutor(len(each) or 1) as pool:
        return list(pool.map(deed, each))


def found(site):
    register = {
        "turbines": ["name,latitude,longitude,platform", *(f"{it},54,6,{at}" for it, at in PLATFORM.items())],
        "crews": ["name,vessel", *(f"C{it[1]}," for it in PLATFORM)],
        "people": ["name,full_name,role,crew,key", *(f"tech{it[1]},Tech,technician,C{it[1]}," for it in PLATFORM)],
    }
    register["people"] += ["sam,Sam,supervisor,,", "cat,Cat,controller,,", "cy,Cy,controller,,"]
    (site.dir / "register").mkdir()
    for name, rows in register.items():
        (site.dir / f"register/{name}.csv").write_text("\n".join(rows))
    subprocess.run(["ip", "address", "replace", f"{MACHINE}/32", "dev", "lo"], check=True)
    addresses = [{"peer": f"{MACHINE}:{7400 + n}", "api": f"127.0.0.1:{9400 + n}"} for n in range(7)]
    (site.dir / "addresses.json").write_text(json.dumps(addresses))
    flags = "--nodes 7 --addresses addresses.json --register register --domain localhost"
    site.must("fleet", "init", "fleet", *flags.split())
    site.nodes = {it["name"]: it for it in json.loads((site.dir / "fleet/fleet.json").read_text())["nodes"]}
    if not os.environ.get("LOOPBACK"):
        links = [{"peer": it["peer"], "vessel": False, "up_kbit": 2000, "down_kbit": 2000} for it in addresses]
        (site.dir / "links.json").write_text(json.dumps(links))
        site.spawn("links", [edges.BIN / "tidewatch-lab", "links", "links.json", "--machine", MACHINE])
        until("the links", lambda: site.log("links"))
    side_by_side(site.start, site.nodes)
    side_by_side(site.await_live, site.nodes)


class Farm:
    def __init__(self, site):
        import paho.mqtt.client as mqtt

        self.site, self.words, self.states, self.lock = site, {}, {}, threading.Lock()
        found(site)
        site.start_broker()
        site.start_bridge(*WORDS, "--map", "scada/=p001/")
        settings = "pki = 'pki'\n"
        for turbine in OPCUA:
            (site.dir / turbine).mkdir()
            host = f"{site.block}.21{turbine[1]}"
            site.spawn(turbine, [sys.executable, PLANT + "/turbine.py", turbine, host, 4841, f"--name={turbine}"])
            until(turbine, lambda turbine=turbine: "listening" in site.log(turbine))
            settings += f"[[source]]\nname = '{turbine}'\nurl = 'opc.tcp://{host}:4841/'\n"
            settings += "nodes = ['nsu=urn:example:wind;s=WROT']\n" + edges.OPCUA_WORD
        (site.dir / "opcua.toml").write_text(settings)
        self.token = site.must("token", "issue", "opcua", "--role", "telemetry", "--dir", "fleet/p002").split()[0]
        self.start("opcua")
        refused = lambda: list((site.dir / "pki/rejected").iterdir())
        until("both servers' certificates", lambda: len(refused()) == len(OPCUA))
        for it in refused():
            it.rename(site.dir / "pki/trusted" / it.name)
        self.client = mqtt.Client()
        self.client.on_connect = lambda client, *_: client.subscribe("state/+")
        self.client.on_message = lambda _, __, it: self.states.update({it.topic[6:]: json.loads(it.payload or "{}")})
        self.client.reconnect_delay_set(1, 1)
        self.client.connect(*site.broker_at)
        self.client.loop_start()
        threading.Thread(target=self.run_plants, daemon=True).start()

    def start(self, name):
        site = self.site
        if name == "opcua":
            env = {"TIDEWATCH_URL": f"http://{site.nodes['p002']['api']}", "TIDEWATCH_TOKEN": self.token}
            site.spawn(name, [edges.BIN / "tidewatch-opcua", "opcua.toml"], env)
        elif name == "bridge":
            site.spawn(name, site.bridge_command, site.bridge_env())
        else:
            site.start_broker() if name == "broker" else site.start(name)

    def run_plants(self):
        """Forty readings a second, and each MQTT plant's word every 5 s."""
        with contextlib.suppress(OSError):
            for tick in range(10**9):
                time.sleep(0.1)
                for turbine in OPCUA * (tick % 5 == 0):
                    self.tell(turbine, f"RotSpd {tick % 97}.5")
                for turbine in MQTT * self.client.is_connected():
                    self.client.publish(f"scada/{turbine}/s{tick % 20}", tick, qos=1)
                    with self.lock:
                        if tick % 50 == 10 * int(turbine[1]) and (word := self.words.get(turbine)):
                            self.client.publish(f"isolated/{turbine}", edges.stamped(word), qos=1)

    def tell(self, turbine, line):
        with self.lock:
            tell(self.site, turbine, line)

    def plant_says(self, turbine, isolated):
        """A `true` names what the bridge's state had before the plant made sure."""
        if turbine in OPCUA:
            return self.tell(turbine, f"Isolated {json.dumps(isolated)}")
        word = {"isolated": isolated}
        if isolated:
            state = until("the state", lambda: (it := self.states[turbine])["lockout"] and it)
            word |= {"lockout": state["lockout"], "after": state["retraction"]}
        self.words[turbine] = json.dumps(word)

    def lockout(self, turbine, node=None):
        return until(
            "a lockout", lambda: self.site.get(f"/v1/lockouts/{turbine}", node or PLATFORM[turbine])["lockout"]
        )

    def is_safe_everywhere(self, turbine):
        return all(side_by_side(lambda node: self.site.is_safe(turbine, node), self.site.nodes))


def healthy_load(site):
    """Nothing fails. No turbine turns `unknown` with a crew aboard, and each is safe everywhere within 15 s of its word
    being final anywhere. T1 and T5 keep one lockout all through."""
    farm, finals, safes, aboard, faults, reads = Farm(site), {}, {}, set(), [], Counter()
    ends, ended = now() + SECONDS, threading.Event()

    def watch(node):
        while not ended.wait(0.3):
            for turbine in PLATFORM:
                was_aboard, it = turbine in aboard, site.get(f"/v1/lockouts/{turbine}", node)
                lockout = it.get("lockout") or {}
                if (lockout.get("isolation") or {}).get("isolated"):
                    finals.setdefault(lockout["id"], now())
                if it.get("safe_to_board"):
                    safes.setdefault((lockout["id"], node), now())
                if was_aboard and turbine in aboard:
                    reads[node] += 1
                    if not it.get("safe_to_board"):
                        faults.append(f"{time.strftime('%T')} {node} {turbine} {it.get('isolation_state', it)}")
                        print(faults[-1], os.getloadavg(), flush=True)

    def work(turbine):
        draw, crew, waits = random.Random(f"{SEED}{turbine}"), f"C{turbine[1]}", []
        must = lambda *words: site.must(*words, node=draw.choice(list(site.nodes)))
        while now() < ends:
            farm.plant_says(turbine, False)
            time.sleep(draw.uniform(10, 25))
            must("lockout", turbine, *SAM)
            time.sleep(2)
            must("dispatch", turbine, crew, *SAM)
            lockout = farm.lockout(turbine)["id"]
            farm.plant_says(turbine, True)
            until(f"{turbine} to be safe", lambda it=lockout: all((it, node) in safes for node in site.nodes))
            waits.append(max(safes[lockout, node] for node in site.nodes) - finals[lockout])
            print(time.strftime("%T"), turbine, f"is safe after {waits[-1]:.1f} s", os.getloadavg(), flush=True)
            aboard.add(turbine)
            must("lock-on", turbine, *key_of(turbine))
            time.sleep(max(2, min(ends - now(), SECONDS if turbine in ("T1", "T5") else draw.uniform(10, 90))))
            must("lock-off", turbine, *key_of(turbine))
            aboard.remove(turbine)
            for words in ("clear", crew), ("release", turbine):
                time.sleep(2)
                must(*words, *SAM)
        return waits

    def work_or_tell(turbine):
        try:
            return work(turbine)
        except edges.Unplayable as why:
            faults.append(f"{turbine}: {why}")
            print(faults[-1], site.get(f"/v1/lockouts/{turbine}"), flush=True)
            return []

    with ThreadPoolExecutor(len(site.nodes)) as pool:
        watchers = [pool.submit(watch, node) for node in site.nodes]
        try:
            waits = sorted(wait for waits in side_by_side(work_or_tell, PLATFORM) for wait in waits)
        finally:
            ended.set()
        [it.result() for it in watchers]
    return not faults and waits[-1] <= 15, (
        f"{len(waits)} lockouts were safe everywhere {waits[len(waits) // 2]:.1f} s after the word at the median, and "
        f"{waits[-1]:.1f} s at most. {len(faults)} of {reads.total()} reads with a crew aboard were unsafe {faults[:3]}"
    )


def drawn_faults(site):
    """All six are safe. Up to three faults overlap, while someone says NOT isolated of each turbine, once. After
    healing, each that was accepted must be in the order within a minute, and bar its turbine at every node."""
    farm, draw, counts, lost = Farm(site), random.Random(SEED), Counter(), []
    ends = now() + SECONDS

    def fail(target, how, begins, lasts):
        time.sleep(begins)
        if how == "cut":
            port = site.nodes[target]["peer"].split(":")[1]
            rules = [["INPUT", "-p", "udp", way, port, "-j", "DROP"] for way in ("--sport", "--dport")]
            [subprocess.run(["iptables", "-w", "-A", *rule], check=True) for rule in rules]
            time.sleep(lasts)
            [subprocess.run(["iptables", "-w", "-D", *rule], check=True) for rule in rules]
        elif how == "SIGSTOP":
            site.running[target].send_signal(signal.SIGSTOP)
            time.sleep(lasts)
            site.running[target].send_signal(signal.SIGCONT)
        else:
            site.end(target, signal.Signals[how])
            time.sleep(lasts)
            farm.start(target)

    def speak(turbine, who, node, begins):
        """Whether it was accepted."""
        time.sleep(begins)
        if who == "plant" and turbine in MQTT:
            said = ["mosquitto_pub", "-h", site.broker_at[0], "-t", f"isolated/{turbine}", "-q", "1", "-m", "false"]
            return subprocess.run(said, capture_output=True).returncode == 0
        if who in ("plant", "flicker"):
            farm.plant_says(turbine, False)
            if who == "flicker":
                time.sleep(1)
                farm.plant_says(turbine, True)
            return True
        key, node = (key_of(turbine), node) if who == "person" else ((), PLATFORM[turbine])
        return site.command("isolated", turbine, "--no-longer", *key, "--wait", 0, node=node)[0] in (0, 4)

    def make_safe(turbine):
        for _ in range(6):
            lockout = farm.lockout(turbine)
            if lockout.get("reported_by") or (turbine in OPCUA and _):
                after = ["--after", lockout["retraction"]] if lockout["retraction"] else []
                site.command("isolated", turbine, *after, *SAM, node=PLATFORM[turbine])
            farm.plant_says(turbine, True)
            if within(20, lambda: farm.is_safe_everywhere(turbine)):
                return
        raise edges.Unplayable(f"{turbine} is not safe again: {site.get(f'/v1/lockouts/{turbine}')}")

    for turbine in PLATFORM:
        site.crew_sent(turbine, f"C{turbine[1]}")
    while not lost:
        side_by_side(make_safe, PLATFORM)
        if now() > ends:
            break
        before = {turbine: set(retractions(site, turbine)) for turbine in PLATFORM}
        faults = []
        for target in draw.sample(["p001", "p002", "p003", "p004", "bridge", "opcua", "broker"], draw.randint(1, 3)):
            # A broker that is killed forgets what it has acknowledged.
            hows = (
                ["SIGTERM", "SIGSTOP"] + ["SIGKILL"] * 2 * (target != "broker") + ["cut"] * 2 * (target in site.nodes)
            )
            faults.append((target, draw.choice(hows), round(draw.uniform(0, 8), 1), draw.choice([1, 5, 15, 40])))
        # A flicker passes unseen while its bridge is away.
        flicker = ["flicker"] * all(it[0] != "opcua" for it in faults)
        words = [
            (
                turbine,
                draw.choice(["plant", "plant", "person", "operator"] + flicker * (turbine in OPCUA)),
                draw.choice(["p001", "p002", "p003", "p004"]),
                round(max(0, draw.choice(faults)[2] + draw.choice([-0.5, -0.1, 0, 0.3, 3, 10])), 1),
            )
            for turbine in PLATFORM
        ]
        deeds = [(speak, it) for it in words] + [(fail, it) for it in faults]
        accepted = [it for it, was in zip(words, side_by_side(lambda it: it[0](*it[1]), deeds), strict=False) if was]
        side_by_side(site.await_live, site.nodes)

        def is_heeded(word, before=before):
            turbine, who = word[:2]
            is_ordered = lambda: set(retractions(site, turbine)) - before[turbine]
            is_safe = lambda: any(side_by_side(lambda node: site.is_safe(turbine, node), site.nodes))
            # An OPC UA plant's later `true` answers its own `false`.
            return within(60, is_ordered) and (who == "flicker" or not within(8, is_safe))

        lost += [it for it, was in zip(accepted, side_by_side(is_heeded, accepted), strict=True) if not was]
        counts.update(rounds=1, faults=len(faults), refused=len(words) - len(accepted), accepted=len(accepted))
        counts.update(it[1] for it in accepted)
        print(time.strftime("%T"), faults, accepted, lost, os.getloadavg(), flush=True)
    if lost:
        print(*(f"{it}:\n{site.log(it)[-3000:]}" for it in ("bridge", "opcua")), sep="\n")
        print(*(site.get(f"/v1/order?turbine={it[0]}")["entries"][-4:] for it in lost))
    return not lost, f"seed {SEED}: {dict(counts)}. Lost: {lost}"


CASES = {it.__name__: it for it in (healthy_load, drawn_faults)}

if __name__ == "__main__":
    edges.CASES = CASES
    sys.exit(edges.main(*sys.argv[1:]) if sys.argv[1:] else __doc__)
