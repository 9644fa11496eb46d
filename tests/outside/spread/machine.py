"""One machine's share of the fleet, behind satellite links."""

import contextlib
import json
import shutil
import subprocess
import threading
from pathlib import Path

import fleet
from client import Client, until

PEER_PORT, API_PORT, VACANT_PORT = 7400, 9400, 11400
NEWCOMERS = 1
THIN_KBIT = {"up_kbit": 64, "down_kbit": 128}
# The chains stay for the whole run, since removing one makes the kernel drop all that the emulator holds.
FIREWALL = f"""table ip outside {{
    chain cuts {{
        type filter hook prerouting priority -350
    }}
    # A node that joins, or tries its next key, knocks from a port of the moment. The emulator can't tell
    # whose link that is, and would drop it. So those few packets lose the mark that sends them there.
    chain knocks {{
        type filter hook prerouting priority -200
        udp sport > {API_PORT} udp dport {PEER_PORT}-{API_PORT} meta mark set 0
    }}
}}
"""


def found(programs, folder, count, machines, fragile):
    """Writes the fleet's folder, with nodes.json: each node's addresses, token and link."""

    def addresses(number):
        slot, machine = divmod(number, len(machines))
        # The follower and the newcomers need a machine that keeps its power.
        if number >= count - 1:
            slot, machine = count // len(machines) + 1 + number - (count - 1), 0
        return {"peer": f"{machines[machine]}:{PEER_PORT + slot}", "api": f"{machines[machine]}:{API_PORT + slot}"}

    machines = [*machines, *fragile]
    folder.parent.mkdir(parents=True, exist_ok=True)
    listing = folder.with_suffix(".addresses")
    listing.write_text(json.dumps([addresses(number) for number in range(count)]))
    sizes = "--nodes", count, "--vessels", count // 8
    fleet.shell(programs / "tidewatch", "fleet", "init", folder, *sizes, "--addresses", listing)
    listing.unlink()
    listed = json.loads((folder / "fleet.json").read_text())["nodes"]
    for number in range(count, count + NEWCOMERS):
        node = {"name": f"n{number + 1:03}", "token": None, "vessel": False, **addresses(number)}
        where = "--dir", folder / node["name"], "--peer", node["peer"], "--api", node["api"]
        fleet.shell(programs / "tidewatch", "new", "node", node["name"], *where, stdout=subprocess.DEVNULL)
        listed.append(node)
    for number, node in enumerate(listed):
        node["follows"], node["fragile"] = number == count - 1, node["peer"].split(":")[0] in fragile
        node |= THIN_KBIT if node["follows"] else {"up_kbit": 512 if node["vessel"] else 2000, "down_kbit": 2000}
        # By a LAN, nodes on one machine would go round the emulator.
        settings = {"allow_plain_http": "true", "lans": "[]"}
        config = folder / node["name"] / "config.toml"
        kept = [line for line in config.read_text().splitlines() if line.split(" ")[0] not in settings]
        config.write_text("\n".join([f"{key} = {value}" for key, value in settings.items()] + kept) + "\n")
    (folder / "nodes.json").write_text(json.dumps(listed, indent=1))


class Node(fleet.Node):
    """Faults overlap here, so it runs only once each `kill` has had its `start`."""

    def __init__(self, *details):
        super().__init__(*details)
        self.lock, self.kills = threading.RLock(), 1
        self.character, self.awaits_cue = None, False

    def kill(self):
        with self.lock:
            self.kills += 1
            super().kill()

    def start(self):
        with self.lock:
            self.kills -= 1
            if not self.kills:
                super().start(self.character, self.awaits_cue)

    def begin_to_lie(self, character):
        with self.lock:
            self.character, self.awaits_cue = character, False
            if self.process and self.process.stdin:
                self.process.stdin.close()

    def pause(self):
        with self.lock:
            if self.process:
                super().pause()

    def resume(self):
        with self.lock:
            if self.process:
                super().resume()

    def copy_disk(self, to):
        with self.lock:
            self.pause()
            until(lambda: not self.process or self.is_paused(), 30)
            shutil.rmtree(to, ignore_errors=True)
            shutil.copytree(self.data, to)
            self.resume()


class Guest(Client):
    """A node on a fragile machine. Its clients run here, where their record is safe."""

    process = "elsewhere"

    def start(self):
        """Its own machine starts it."""


class Machine(fleet.Fleet):
    """`everyone` is only those that run here, and `members` those whose clients do."""

    def __init__(self, programs, folder, record, address):
        self.programs, self.folder, self.record, self.address = programs, Path(folder), record, address
        self.genesis = self.folder / "genesis.json"
        self.listed = json.loads((self.folder / "nodes.json").read_text())
        self.peers = {node["name"]: node["peer"] for node in self.listed}
        here = [node for node in self.listed if node["peer"].startswith(f"{address}:")]
        self.everyone = [Node(self, node["name"], node["peer"], node["api"], node["token"]) for node in here]
        self.members = [node for node in self.everyone if node.token]
        self.is_fragile = here[0]["fragile"]
        if not self.is_fragile:
            sturdy = sorted({node["peer"].split(":")[0] for node in self.listed if not node["fragile"]})
            guests = [node for node in self.listed if node["fragile"]][sturdy.index(address) :: len(sturdy)]
            self.members += [Guest(record, node["name"], node["api"], node["token"]) for node in guests]
        self.cuts, self.cutting = {}, threading.Lock()

    def here(self, names):
        return [node for node in self.everyone if node.name in names]

    def names(self):
        return list(self.peers)

    def vacancy(self):
        """On a port that the emulator leaves alone, as it does a knock. Each machine has room for one."""
        number = len(self.listed) + 1 + list(self.peers.values()).index(self.everyone[0].peer)
        return number, f"{self.address}:{VACANT_PORT}", f"127.0.0.1:{VACANT_PORT}"

    def clients(self, record):
        """One for each founder, on whatever machine."""
        return [Client(record, node["name"], node["api"], node["token"]) for node in self.listed if node["token"]]

    @contextlib.contextmanager
    def links(self):
        """The lab lends its emulator, and has no other part in this check."""
        command = [self.programs / "tidewatch-lab", "links", self.folder / "nodes.json", "--machine", self.address]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as lab:
            if not lab.stdout.readline():
                raise OSError("the links could not be set up")
            self.weather = lab.stdin
            fleet.shell("nft", "-f", "-", input=FIREWALL + "flush chain ip outside cuts\n")
            try:
                yield
            finally:
                print("The links:", lab.communicate()[0])
                fleet.shell("nft", "delete table ip outside")

    def fade(self, names, to):
        numbers = [number for number, name in enumerate(self.peers) if name in names]
        print(json.dumps({"nodes": numbers, "to": to}), file=self.weather, flush=True)

    def set_cut(self, name, *blocked):
        """Drops what each (senders, receivers) pair of names would carry. With no pairs, that cut is healed."""

        def ends(names):
            return "{" + ", ".join(self.peers[name].replace(":", " . ") for name in names) + "}"

        rules = [f"ip saddr . udp sport {ends(a)} ip daddr . udp dport {ends(b)} drop" for a, b in blocked]
        # A node whose dials go unanswered tries a fresh port, which must not lead it round the cut.
        for senders, receivers in blocked:
            hosts = ", ".join(sorted({self.peers[name].split(":")[0] for name in senders}))
            rules.append(f"ip saddr {{{hosts}}} udp sport > {API_PORT} ip daddr . udp dport {ends(receivers)} drop")
        with self.cutting:
            self.cuts[name] = "".join(f"add rule ip outside cuts {rule}\n" for rule in rules)
            fleet.shell("nft", "-f", "-", input="flush chain ip outside cuts\n" + "".join(self.cuts.values()))
