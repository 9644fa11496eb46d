"""The processes, and the disks, clocks and firewall around them."""

import contextlib
import glob
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

from client import Client, until
from people import People

FAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)


def shell(*command, **how):
    subprocess.run([str(word) for word in command], check=True, text=True, **how)


class Node(Client):
    release = ("tidewatch",)

    def __init__(self, fleet, name, peer, api, token):
        super().__init__(fleet.record, name, api, token)
        self.fleet, self.peer, self.people = fleet, peer, fleet.people
        self.is_vessel = name.startswith("v")
        self.ip = peer.split(":")[0]
        self.folder = fleet.folder / name
        self.data = self.folder / "data"
        self.clock = fleet.folder / f"{name}.clock"
        self.process = None
        self.is_mounted = False

    def start(self, liar=None, on_cue=False):
        """A liar that is `on_cue` is honest until its input is closed."""
        command = ["tidewatch-lab", "liar", "--as", liar] if liar else [*self.release, "run"]
        command += ["--on-cue"] if on_cue else []
        environment = dict(os.environ, NO_COLOR="1")
        if self.clock.exists():
            environment |= {
                "LD_PRELOAD": FAKETIME,
                "FAKETIME_TIMESTAMP_FILE": str(self.clock),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
        self.record.note("start", node=self.name)
        with open(self.fleet.folder / f"{self.name}.log", "a") as log:
            print(f"--- started at {self.record.now():.1f} s", file=log, flush=True)
            command = [self.fleet.programs / command[0], *command[1:], "--dir", self.folder]
            # Only the check itself may run ahead of other programs.
            command = ["nice", "-n", str(max(0, -os.nice(0))), *command]
            streams = {"stdin": subprocess.PIPE if on_cue else subprocess.DEVNULL, "stdout": log, "stderr": log}
            # In a session of its own, no hang-up meant for whoever started us can reach it.
            self.process = subprocess.Popen(command, **streams, env=environment, start_new_session=True)

    def kill(self, by=signal.SIGKILL):
        if self.process is None:
            return
        if self.process.poll() is not None:
            self.record.note("exit", node=self.name, code=self.process.returncode)
        self.record.note("kill", node=self.name)
        self.process.send_signal(by)
        self.process.wait()
        self.process = None

    def pause(self):
        self.record.note("pause", node=self.name)
        self.process.send_signal(signal.SIGSTOP)

    def threads(self):
        """The kernel's status of each. One may end while it is being read."""
        for thread in Path(f"/proc/{self.process.pid}/task").glob("*/status"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                yield thread.read_text()

    def is_paused(self):
        """A signal takes effect only once each thread is out of its system call."""
        return all("State:\tT" in status for status in self.threads())

    def resume(self):
        self.process.send_signal(signal.SIGCONT)
        self.record.note("resume", node=self.name)

    def set_clock(self, ahead_s):
        """It takes effect if the node was started after the first call."""
        self.record.note("clock", node=self.name, ahead=ahead_s)
        draft = self.clock.with_suffix(".draft")
        draft.write_text(f"{ahead_s:+}")
        draft.replace(self.clock)

    def move_to_own_disk(self):
        """Only a file system of its own can be filled. Do this before the first start."""
        aside = self.folder.rename(self.folder.with_suffix(".aside"))
        self.folder.mkdir()
        shell("mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "disk", self.folder)
        shutil.copytree(aside, self.folder, dirs_exist_ok=True)
        shutil.rmtree(aside)
        self.is_mounted = True

    def fill_disk(self):
        while True:
            used = shutil.disk_usage(self.folder).used
            remount = ["mount", "-o", f"remount,size={used}", self.folder]
            if subprocess.run(remount, capture_output=True).returncode == 0:
                return  # Otherwise it had written more in between.

    def fail_flushes(self):
        """Every flush fails until the process ends. Writes still succeed, as on a dying disk."""
        self.tamper_with_flushes("error=EIO")

    def tamper_with_flushes(self, how, *only):
        """Until the process ends, or the tracer that this gives."""
        calls, pid = "fsync,fdatasync", self.process.pid
        tracer = ["strace", "-qqf", "-o", os.devnull, "-e", f"trace={calls}", "-e", f"inject={calls}:{how}"]
        tracing = subprocess.Popen([*tracer, *(f"--trace-path={path}" for path in only), "-p", str(pid)])

        def is_traced():
            return all(f"TracerPid:\t{tracing.pid}\n" in status for status in self.threads())

        if not until(is_traced, 30):
            raise OSError("strace could not attach to a node")
        return tracing

    def free_disk(self):
        shell("mount", "-o", "remount,size=1g", self.folder)


class Fleet:
    people = None
    # The turbines of each group of the register.
    groups = {}
    pages = "--domain", "localhost", "--signing-origin", "http://sign.localhost:7399"
    # Processes that are not nodes, such as bridges.
    beside = ()

    def __init__(self, programs, folder, record, count, has_register):
        self.programs, self.folder, self.record = programs, folder / "fleet", record
        self.genesis = self.folder / "genesis.json"
        shell("ip", "link", "set", "lo", "up", "mtu", 1500)
        vessels = count // 6
        init = "fleet", "init", self.folder, "--nodes", count, "--vessels", vessels
        if has_register:
            self.people = People(folder / "register", count, count - vessels, self.groups)
            record.note("register", platforms=self.people.platforms)
            self.command(*init, "--register", folder / "register", *self.pages).check_returncode()
            self.people.take_keys(self.folder / "people")
        else:
            self.command(*init).check_returncode()
        listed = json.loads((self.folder / "fleet.json").read_text())["nodes"]
        self.everyone = [Node(self, n["name"], n["peer"], n["api"], n["token"]) for n in listed]
        self.members = list(self.everyone)
        for node in self.members[1::3]:
            node.move_to_own_disk()
        for node in self.members[::2]:
            node.set_clock(0)

    def command(self, *words, at=None, **variables):
        environment = (at.environment() if at else {"PATH": os.environ["PATH"]}) | variables
        words = [self.programs_at(at) / "tidewatch", *map(str, words)]
        return subprocess.run(words, capture_output=True, text=True, env=environment)

    def programs_at(self, node):
        return self.programs

    def names(self):
        return [node.name for node in self.everyone]

    def vacancy(self):
        """A number, a peer address and an API address that no node has."""
        number = len(self.everyone) + 1
        return number, f"127.3.0.{number}:7400", f"127.4.0.{number}:7401"

    def new_node(self):
        """A folder and a key that the fleet has never heard of."""
        number, peer, api = self.vacancy()
        name = f"n{number:03}"
        folder = self.folder / name
        self.command("new", "node", name, "--dir", folder, "--peer", peer, "--api", api).check_returncode()
        node = Node(self, name, peer, api, None)
        node.token = self.issue_token(node, "trial", "operator")
        self.everyone.append(node)
        return node

    def copy_of(self, node):
        """Its key and tokens, with an empty disk, at other addresses."""
        number, peer, api = self.vacancy()
        copy = Node(self, f"x{number:03}", peer, api, node.token)
        shutil.copytree(node.folder, copy.folder, ignore=shutil.ignore_patterns("data"))
        copy.data.mkdir()
        config = copy.folder / "config.toml"
        config.write_text(config.read_text().replace(node.peer, copy.peer).replace(node.address, copy.address))
        self.everyone.append(copy)
        return copy

    def issue_token(self, node, name, role):
        issued = self.command("token", "issue", name, "--role", role, "--dir", node.folder)
        issued.check_returncode()
        return issued.stdout.strip()

    def spare(self):
        """How many members may be away with a supermajority left. All weigh the same."""
        return (len(self.members) - 1) // 3

    def others(self, nodes):
        return [node for node in self.members if node not in nodes]

    def between(self, senders, receivers):
        def addresses(nodes):
            return "{" + ", ".join(node.ip for node in nodes) + "}"

        return f"ip saddr {addresses(senders)} ip daddr {addresses(receivers)}"

    def set_cut(self, name, *blocked):
        """Drops what each (senders, receivers) pair would carry. With no pairs, that cut is healed."""
        self.drop(name, *(self.between(*pair) for pair in blocked))

    def drop(self, name, *matches):
        rules = "".join(f"{match} drop\n" for match in matches)
        chain = f"chain cut {{ type filter hook input priority 0\n{rules}}}"
        script = f"table ip {name}\ndelete table ip {name}\ntable ip {name} {{\n{chain}\n}}\n"
        shell("nft", "-f", "-", input=script)

    def stop(self):
        for process in self.beside:
            process.kill()
        for node in self.everyone:
            node.kill()
            if node.is_mounted:
                # The kernel may let go of a dead process's files a moment later.
                shell("umount", "--lazy", node.folder)
