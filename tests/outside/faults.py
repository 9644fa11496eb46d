"""Faults that harm some members, each as a context that ends by undoing what can be undone."""

import contextlib
import os
import shutil
import threading
import time

from checks.history import MENDS_WITHIN_S
from client import until

FINAL_WITHIN_S = 60
# A running node reads its faked clock again after a second.
CLOCK_TAKES_S = 2.1


def names(nodes):
    return [node.name for node in nodes]


@contextlib.contextmanager
def stopped(nodes):
    for node in nodes:
        node.kill()
    yield
    for node in nodes:
        node.start()


@contextlib.contextmanager
def minority(trial, nodes, deaf=True, mute=True):
    since = trial.record.now()
    yield
    trial.record.note("minority", nodes=names(nodes), since=since, deaf=deaf, mute=mute)


@contextlib.contextmanager
def blocked(trial, name, *pairs):
    trial.fleet.set_cut(name, *pairs)
    yield
    trial.fleet.set_cut(name)


def apart(*sides):
    return [(one, other) for one in sides for other in sides if one is not other]


def kill(trial, victims):
    return stopped(victims)


@contextlib.contextmanager
def crash_loop(trial, victims):
    def restart():
        with stopped(victims):
            pass

    with repeated(trial, restart, 3):
        yield


@contextlib.contextmanager
def repeated(trial, act, gap_s_max):
    done, chance = threading.Event(), trial.side_chance

    def repeat():
        while not done.wait(chance.uniform(0, gap_s_max)):
            act()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    yield
    done.set()
    thread.join()


@contextlib.contextmanager
def pause(trial, victims):
    for node in victims:
        node.pause()
    yield
    for node in victims:
        node.resume()


@contextlib.contextmanager
def cut(trial, victims):
    with blocked(trial, "cut", *apart(victims, trial.fleet.others(victims))), minority(trial, victims):
        yield
        try_conflict(trial, victims)


def try_conflict(trial, island):
    first = island[0].lock_out_unused_turbine()
    trial.record.probe("pending", f"{island[0].name} takes a proposal while cut off", first.status, 202)
    again = island[0].propose(kind="lockout", turbine=first.body["turbine"])
    trial.record.probe("pending", f"{island[0].name} refuses its rival", again.status, 409)
    # Vessels only dial out, so two of them can't meet.
    if first.status == 202 and len(island) > 1 and not all(node.is_vessel for node in island):

        def has_heard():
            pending = island[-1].get_all("/v1/pending", "pending", stale="true") or []
            return any(record["id"] == first.answer["id"] for record in pending)

        until(has_heard, FINAL_WITHIN_S)
        rival = island[-1].propose(kind="lockout", turbine=first.body["turbine"])
        trial.record.probe("pending", f"{island[-1].name}, on the same island, refuses it too", rival.status, 409)


@contextlib.contextmanager
def deaf(trial, victims):
    with blocked(trial, "deaf", (trial.fleet.others(victims), victims)), minority(trial, victims, mute=False):
        yield


@contextlib.contextmanager
def mute(trial, victims):
    with blocked(trial, "mute", (victims, trial.fleet.others(victims))), minority(trial, victims, deaf=False):
        yield


@contextlib.contextmanager
def flap(trial, victims):
    states = [[], apart(victims, trial.fleet.others(victims))]

    def toggle():
        states.reverse()
        trial.fleet.set_cut("flap", *states[0])

    with repeated(trial, toggle, 6):
        yield
    trial.fleet.set_cut("flap")


@contextlib.contextmanager
def skew(trial, victims):
    for node in victims:
        node.set_clock(trial.chance.choice([-86400, -3600, -45, 45, 3600, 86400]))
    yield
    for node in victims:
        node.set_clock(0)


@contextlib.contextmanager
def skew_by(node, ahead_s):
    node.set_clock(ahead_s)
    time.sleep(CLOCK_TAKES_S)
    yield
    node.set_clock(0)
    time.sleep(CLOCK_TAKES_S)


@contextlib.contextmanager
def full_disk(trial, victims):
    """Once there is room, a node must come back by itself. Some are restarted by hand instead."""
    for node in victims:
        trial.record.note("fill", node=node.name)
        node.fill_disk()
    yield
    for node in victims:
        node.free_disk()
    with stopped(by_hand := victims[1::2]):
        pass
    for node in victims:
        if node not in by_hand:
            await_mending(trial, node)


def await_mending(trial, node):
    def saves():
        body = {"updates": [{"key": f"{node.name}/mended", "set": True}]}
        is_saved = node.call("POST", "/v1/observed", body=body).status == 200
        status = node.get("/v1/status")
        return is_saved and status.get("state") == "live" and not status["disk_failure"]

    trial.record.probe("mended", f"{node.name} saves again by itself", until(saves, MENDS_WITHIN_S), True)
    trial.record.note("mended", node=node.name)


@contextlib.contextmanager
def failing_flush(trial, victims):
    """A killed process loses nothing that it wrote, so only this shows an answer before the flush."""
    for node in victims:
        trial.record.note("fill", node=node.name)
        node.fail_flushes()
        proposal = node.lock_out_unused_turbine()
        update = node.call("POST", "/v1/observed", body={"updates": [{"key": f"{node.name}/unflushed", "set": 1}]})
        for write in proposal, update:
            trial.record.probe("flushed", f"{node.name} answers {write.path} unflushed", write.status, 503, None)
    yield
    with stopped(victims):
        pass


def lose(trial, node):
    shutil.rmtree(node.data)


def put_back(trial, node):
    shutil.rmtree(node.data)
    shutil.copytree(trial.old_disk(node), node.data)


def put_back_in_place(trial, node):
    """As `cp` does it: the files are the same files, with old contents."""
    shutil.copytree(trial.old_disk(node), node.data, dirs_exist_ok=True, copy_function=shutil.copyfile)


def damage(trial, node):
    for path in sorted(node.data.rglob("*")):
        if path.is_file() and (size := path.stat().st_size) and trial.side_chance.random() < 0.7:
            with open(path, "r+b") as file:
                file.seek(trial.side_chance.randrange(size))
                file.write(os.urandom(8))


def spoil(trial, node, how):
    trial.record.note("forget", node=node.name, how=how.__name__)
    how(trial, node)


def disk_fault(how):
    @contextlib.contextmanager
    def fault(trial, victims):
        """Half the time it comes back cut off, where nothing can tell it what it has lost."""
        alone = apart(victims, trial.fleet.others(victims)) if trial.chance.random() < 0.5 else []
        with contextlib.ExitStack() as stack:
            with stopped(victims):
                for node in victims:
                    spoil(trial, node, how)
                stack.enter_context(blocked(trial, how.__name__, *alone))
            yield

    return fault


PLAIN = [kill, crash_loop, pause, cut, deaf, mute, flap, skew, full_disk, failing_flush]
LOCAL = {fault.__name__: fault for fault in PLAIN} | {
    "lost_disk": disk_fault(lose),
    "old_disk": disk_fault(put_back),
    "old_disk_in_place": disk_fault(put_back_in_place),
    "damaged_disk": disk_fault(damage),
}


def can_suffer(fault, node):
    return {"skew": node.clock.exists(), "full_disk": node.is_mounted}.get(fault, True)
