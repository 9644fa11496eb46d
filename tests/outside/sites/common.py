"""What the sites' stories share."""

import hashlib
import subprocess
import threading

from client import until
from faults import FINAL_WITHIN_S


class Program:
    """A process beside the fleet. What it prints is kept, and passed to `hear` line by line."""

    def __init__(self, trial, *command, hear=lambda line: None, env=None):
        self.lines = []
        streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        self.process = subprocess.Popen(list(map(str, command)), **streams, text=True, cwd=trial.folder, env=env)
        trial.fleet.beside += (self.process,)

        def listen():
            with open(trial.folder / "beside.log", "a", buffering=1) as log:
                for line in self.process.stdout:
                    log.write(f"{trial.record.now():.1f} {self.process.pid} {line}")
                    self.lines.append(line.strip())
                    hear(line.strip())

        threading.Thread(target=listen, daemon=True).start()

    def has_said(self, words, seconds=FINAL_WITHIN_S):
        return until(lambda: any(words in line for line in self.lines), seconds)

    def tell(self, line):
        print(line, file=self.process.stdin, flush=True)

    def exit_code(self, seconds):
        """None if it goes on for that long."""
        until(lambda: self.process.poll() is not None, seconds)
        code = self.process.poll()
        self.kill()
        return code

    def kill(self):
        self.process.kill()
        self.process.wait()


def comes_to(trial, promise, what, read, wanted, seconds=FINAL_WITHIN_S):
    """Probes what `read` gives, once that is as wanted or the time is up."""
    seen = []
    until(lambda: seen.append(read()) or seen[-1] == wanted, seconds)
    trial.record.probe(promise, what, seen[-1], wanted)


def verdict(node, call):
    """`final`, or the code with which it was refused, at once or in the order."""
    if call.status != 202:
        return call.answer and call.answer["code"]
    outcome = node.outcome(call, FINAL_WITHIN_S)
    return node.get(f"/v1/decisions/{call.answer['id']}").get("code") or outcome


def lockouts(node):
    """Each locked turbine with its lockout, its dispatch and its people, or None with no answer."""
    listed = node.get("/v1/lockouts").get("lockouts")
    return listed and {
        one["turbine"]: [one["id"], (one["dispatch"] or {}).get("id"), sorted(lock["person"] for lock in one["locks"])]
        for one in listed
    }


def is_safe(node, turbine):
    return node.get(f"/v1/lockouts/{turbine}").get("safe_to_board")


def order(node):
    entries = until(lambda: node.get_all("/v1/order", "entries"), FINAL_WITHIN_S) or []
    return [[entry["position"], entry["id"], entry["code"], entry["agreed_time"]] for entry in entries]


def value(node, key, **query):
    """The key's value with all that is said of it."""
    return next(
        (one for one in node.get("/v1/observed", prefix=key, **query).get("values", []) if one["key"] == key), {}
    )


def save(node, *updates):
    return node.call("POST", "/v1/observed", body={"updates": list(updates)})


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {
        str(path.relative_to(folder)): hashlib.blake2b(path.read_bytes(), digest_size=4).hexdigest() for path in files
    }
