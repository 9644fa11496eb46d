"""Stories that need a fleet of their own: it is refounded, upgraded, given liars for good, or stands beside a plant.

They are played one after another beside the main run, and each has its own network and its own record.
"""

import ctypes
import traceback
from types import SimpleNamespace

from fleet import Fleet
from load import Load
from record import Record
from trial import Trial

from . import (
    amnesia,
    captured,
    clocks,
    control_room,
    demo,
    gale,
    guests,
    historian,
    interests,
    liars,
    mqtt,
    narrows,
    office,
    opcua,
    persons,
    refounding,
    retention,
    upgrade,
    worksite,
)

CLONE_NEWNET = 0x40000000
QUIET_NODES = 6


class LightLoad(Load):
    decisions_a_second, batches_a_second = 10, 20
    plain_read_gap_s = 1


def site(story, nodes=QUIET_NODES, is_loaded=False, register=None, fleet=Fleet, load=LightLoad):
    """Under load, a site's record is held against every check. `nodes` and `register` override the run's choice."""
    return SimpleNamespace(story=story, nodes=nodes, is_loaded=is_loaded, register=register, fleet=fleet, load=load)


SITES = {
    "refounding": site(refounding.refounding),
    "upgrade": site(upgrade.upgrade, nodes=7, is_loaded=True),
    "mqtt": site(mqtt.mqtt, register=True),
    "opcua": site(opcua.opcua, register=True),
    "retention": site(retention.retention, register=False),
    "persons": site(persons.persons, register=True),
    "office": site(office.office, register=False),
    "liars": site(liars.liars, nodes=10, is_loaded=True, register=False),
    "captured": site(captured.captured, nodes=10, register=False),
    "narrows": site(narrows.narrows, register=False),
    "demo": site(demo.demo, register=False),
    "worksite": site(worksite.worksite, register=True),
    "control_room": site(control_room.control_room, register=True),
    "amnesia": site(amnesia.amnesia, register=False),
    "clocks": site(clocks.clocks, register=False),
    "interests": site(interests.interests, nodes=7, register=False),
    "historian": site(historian.historian, register=False),
    "gale": site(gale.gale, None, is_loaded=True, register=True, fleet=gale.StringsFleet, load=gale.GaleLoad),
    "guests": site(guests.guests, 13, is_loaded=True, fleet=guests.ThinFleet, load=guests.ThinLoad),
}


def chosen_ones(chosen):
    """Only a run with a register has what it takes to sign."""
    return [name for name, site in SITES.items() if name in chosen.faults and (chosen.register or not site.register)]


def play(name, chosen, folder):
    site, record = SITES[name], Record()
    has_register = chosen.register if site.register is None else site.register
    folder.mkdir()
    record.begin()
    record.note("site", name=name, is_loaded=site.is_loaded)
    choices = SimpleNamespace(**vars(chosen) | {"nodes": site.nodes or chosen.nodes, "register": has_register})
    trial = Trial(choices, folder, record, site.fleet)
    trial.load, trial.title = site.load(trial.fleet, chosen.seed), f"[{name}]"
    try:
        for node in trial.fleet.members:
            node.start()
            if site.is_loaded:
                trial.load.add(node)
        trial.recover()
        site.story(trial)
        if site.is_loaded:
            trial.settle()
    except Exception as error:
        traceback.print_exc()
        record.note("died", who=name, error=repr(error))
    finally:
        trial.load.stop_writing()
        trial.load.stop_reading()
        if not record.of("ended"):
            record.note("ended", nodes=[], followers=[])
        trial.fleet.stop()
        record.save(folder / "record.jsonl.xz")


def play_all(chosen, folder):
    """For a process of its own."""
    for name in chosen_ones(chosen):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "no network of its own")
        play(name, chosen, folder / name)
