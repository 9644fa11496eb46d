"""Makes the fleet that upgrades.py opens. It is kept to show what is in that, and need not be run again.

    unshare -rn sh -c 'ip link set lo up; python3 pin_handed_over.py RELEASE_0_1_0 STEPPING_STONE'

Each argument is a `tidewatch` program. The keys in the fleet were made for the purpose, and guard nothing.
"""

import json
import pathlib
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from locks import until
from upgrades import PINNED, PLATFORMS, VESSEL, Fleet

SPARE = [f"S{number}" for number in range(200)]
REGISTER = {
    "turbines.csv": "name,latitude,longitude,platform,needs_isolation\nT9,54,6,p001,true\n"
    + "".join(f"{name},54,6,p001,false\n" for name in ["T1", "T2", "T3", "T4", "T8", *SPARE]),
    "crews.csv": "name,vessel\nC1,v001\nC2,\n",
    "people.csv": "name,full_name,role,crew,key\nada,A,technician,C1,\nbo,B,technician,C2,\nsam,S,supervisor,,\n",
}


def write(fleet, name, *updates, key=None):
    assert fleet.call(name, "/v1/observed", {"updates": updates}, key)


def work(fleet):
    fleet.run("p002", "lockout T1 @sam --idempotency-key first", "dispatch T1 C2 @sam", "lock-on T1 @bo")
    fleet.run("p001", "lockout T9 @sam", "isolated T9", "dispatch T9 C1 @sam", "lock-on T9 @ada")
    fleet.run(VESSEL, "lockout T2 @sam", "release T2 @sam")
    for name in [*PLATFORMS, VESSEL]:
        write(fleet, name, {"key": f"{name}/speed", "set": 11.4, "unit": "rpm"}, {"key": f"{name}/gone", "set": 1})
        write(fleet, name, {"key": f"{name}/speed", "set": 12}, {"key": f"{name}/gone", "delete": True})
        write(fleet, name, {"key": "fleet/alarms", "insert": name}, {"key": "fleet/mode", "set": name})
        write(fleet, name, {"key": "fleet/n", "add": 1}, key="once")
    time.sleep(5)
    write(fleet, "p002", {"key": "fleet/alarms", "remove": "p003"})
    time.sleep(5)


def answers(fleet):
    order = fleet.get("p001", "/v1/order?after=0")["entries"]
    proof = f"/v1/decisions/{order[0]['id']}/proof"
    (fleet.folder / "proof.json").write_text(json.dumps(fleet.get("p001", proof)))
    (fleet.folder / "permit.txt").write_text(fleet.get("p001", "/v1/lockouts/T9/permit")["code"])
    history = ["p001/speed", "v001/speed", "p003/gone"]
    return {
        "order": order,
        "proof": proof,
        "count": 5,
        "lockouts": fleet.get("p001", "/v1/lockouts")["lockouts"],
        "values": fleet.get("p001", "/v1/observed?prefix=")["values"],
        "history": {key: fleet.get("p001", f"/v1/observed/history?key={key}")["updates"] for key in history},
    }


def propose(fleet, name, turbine):
    printed = fleet.attempt(name, f"lockout {turbine} @sam --wait 0 --json").stdout
    return json.loads(printed)["id"] if '"pending"' in printed else None


def close(fleet):
    """Gives what p001 took while the rules changed. The last few are pending still."""
    fleet.run("p002", "motion draft motion rules 6 --via p002")
    for steward in 1, 2:
        fleet.run("p002", f"motion approve motion --key stewards/steward{steward}.key --genesis genesis.json")
    fleet.run("p002", "motion propose motion")
    with ThreadPoolExecutor(2) as pool:
        taken = list(pool.map(lambda it: fleet.running["p001"].poll() is None and propose(fleet, "p001", it), SPARE))
    for name in PLATFORMS:
        fleet.running.pop(name).wait(60)
        assert (fleet.folder / name / "data/handed-over").exists()
    return dict.fromkeys(filter(None, taken), "final")


def let_be_copied(log):
    """A log names its own file, and a node does not trust a copy. One that names none may be copied."""
    data = bytearray(log.read_bytes())
    data[19:27] = bytes(8)
    data[27:31] = zlib.crc32(data[:27]).to_bytes(4, "little")
    log.write_bytes(data)


def pack(folder, then, archive):
    (folder / "answers.json").write_text(json.dumps(then | {"time": time.time()}))
    for log in folder.glob("*/data/*.log"):
        let_be_copied(log)
    for needless in [*folder.glob("*.log"), *folder.glob("*/volumes.json"), *folder.glob("*/data/reserve*")]:
        needless.unlink()
    with tarfile.open(archive, "w:xz") as pinned:
        pinned.add(folder, ".")


def main(old, stone, scratch):
    folder, beside = scratch / "fleet", scratch / "tidewatch-next"
    for name, text in REGISTER.items():
        (scratch / name).write_text(text)
    subprocess.run([old, "fleet", "init", folder, "--nodes", "5", "--vessels", "1", "--register", scratch], check=True)
    beside.write_text("#!/bin/sh\n")
    beside.chmod(0o755)
    fleet = Fleet(old, folder)
    fleet.start(*PLATFORMS, VESSEL)
    fleet.await_live(*PLATFORMS, VESSEL)
    work(fleet)
    fleet.kill(VESSEL)
    fleet.run("p003", "lockout T3 @sam")
    write(fleet, "p001", {"key": "p001/late", "set": True})
    time.sleep(5)
    then = answers(fleet)

    fleet.program = shutil.copy(stone, scratch / "tidewatch")
    for name in PLATFORMS:
        fleet.kill(name)
        fleet.start(name)
        fleet.await_live(*PLATFORMS)
    until("four to be ready", lambda: [it["rules"] for it in fleet.get("p002", "/v1/members")["members"]].count(6) == 4)
    then["pending"] = {"p001": close(fleet)}

    fleet.program = old
    fleet.start(VESSEL)
    fleet.get(VESSEL, "/v1/status")
    write(fleet, VESSEL, {"key": "v001/dark", "set": "alone"})
    then["pending"][VESSEL] = {propose(fleet, VESSEL, "T4"): "final", propose(fleet, VESSEL, "T3"): "refused"}
    assert None not in then["pending"][VESSEL]
    fleet.kill(VESSEL)
    pack(folder, then, PINNED)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        main(*(pathlib.Path(it).resolve() for it in sys.argv[1:]), pathlib.Path(temporary))
