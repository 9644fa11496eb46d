"""A small fleet behind the lab's emulator of geostationary links, which tells nodes apart by their ports."""

import json
import subprocess

from fleet import Fleet, shell

MACHINE = "10.9.0.1"
PEER_PORT, API_PORT = 7400, 9400
FROM_A_SPARE_PORT = f"udp sport > {API_PORT} udp dport {PEER_PORT}-{API_PORT}"


class GeoFleet(Fleet):
    def __init__(self, programs, folder, record, count, has_register):
        shell("ip", "address", "replace", f"{MACHINE}/32", "dev", "lo")
        addresses = [{"peer": f"{MACHINE}:{PEER_PORT + n}", "api": f"127.0.0.1:{API_PORT + n}"} for n in range(count)]
        self.addresses = folder / "addresses.json"
        self.addresses.write_text(json.dumps(addresses))
        super().__init__(programs, folder, record, count, has_register)
        links = folder / "links.json"
        listed = [{"peer": node.peer, "vessel": node.is_vessel} | self.rates(node) for node in self.members]
        links.write_text(json.dumps(listed))
        emulator = [programs / "tidewatch-lab", "links", links, "--machine", MACHINE]
        self.beside += (subprocess.Popen(emulator, stdin=subprocess.PIPE, stdout=subprocess.PIPE),)
        assert self.beside[-1].stdout.readline(), "the links could not be set up"
        # The emulator would drop those.
        knocks = f"type filter hook prerouting priority -200\n{FROM_A_SPARE_PORT} meta mark set 0"
        shell("nft", "-f", "-", input=f"table ip knocks {{\nchain knocks {{\n{knocks}\n}}\n}}\n")

    def rates(self, node):
        return {"up_kbit": 512 if node.is_vessel else 2000, "down_kbit": 2000}

    def command(self, *words, **how):
        is_founding = words[:3] == ("fleet", "init", self.folder)
        return super().command(*words, *(["--addresses", self.addresses] if is_founding else []), **how)

    def between(self, senders, receivers):
        def ports(nodes):
            return "{" + ", ".join(node.peer.split(":")[1] for node in nodes) + "}"

        return f"udp sport {ports(senders)} udp dport {ports(receivers)}"
