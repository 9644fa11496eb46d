"""Takes a loaded fleet of an earlier release to this one as the manual says, and holds the record against every check.

    scripts/try-upgrade 0.3.0 [--seed S] [--nodes N] [--geo] [--kills none|some|all]

One vessel is dark throughout, and one platform is cut off while rules 8 come in.
Half way, the two releases run side by side for longer than any silence takes to show.
"""

import sys
import time

import proofs
from boarding import try_permit
from checks.boarding import SILENCE_S
from client import until
from crews_at_work import READ_FOR_S, Crews, give_word
from faults import FINAL_WITHIN_S
from membership import AGREED_WITHIN_S
from people import story_turbine
from sites.common import comes_to, is_safe
from upgrading import (
    away,
    begin_work,
    bring_in_new_rules,
    close_a_segment,
    granted,
    install,
    main,
    own_history,
    try_history,
)


def upgrade(trial, chosen):
    fleet, probe = trial.fleet, trial.record.probe
    *present, vessel = fleet.members
    office, late = trial.chance.sample([node for node in present[1:] if not node.is_vessel], 2)
    trial.chance.shuffle(present)
    probe("upgraded", "apt takes it for an upgrade", chosen.old.is_older_than(chosen.new), True)
    proof, permit, ending = begin_work(trial, office)
    crews = Crews(trial, office)
    with away(trial, "dark", vessel):
        waiting = vessel.lock_out_unused_turbine()
        report = crews.report(vessel, crews.reported_in_the_dark)
        for node in [] if chosen.geo else [office, vessel]:
            close_a_segment(node)
        histories = {node: own_history(node) for node in present}
        for node in present:
            trial.say(node.name)
            with crews.installing(node):
                install(trial, node, chosen.new, chosen.kills)
            crews.expect_none_safe(node)
            time.sleep(SILENCE_S if node is present[len(present) // 2] else 0)
        fleet.programs = chosen.new.programs
        # By now the plant's bridge has long been heard again.
        time.sleep(READ_FOR_S)
        crews.expect_none_safe(office)
        bring_in_new_rules(trial, office, late, chosen.kills)
        crews.note_the_move()
        crews.expect_safe(crews.sound, "once its plant has answered the move to rules 8")
        time.sleep(READ_FOR_S)
        probe("moved up", "a steady OPC UA true answers the move", is_safe(office, crews.wired), False)
        give_word(trial, crews.wired)
        crews.expect_safe(crews.wired, "once its operator has answered the move to rules 8")
    trial.say(f"{vessel.name} comes back on the old release")
    reason = until(lambda: vessel.get("/v1/status").get("must_upgrade"), AGREED_WITHIN_S)
    probe("new rules", f"{vessel.name}, left behind, says why: {reason}", bool(reason), True)
    histories[vessel] = own_history(vessel)
    install(trial, vessel, chosen.new, chosen.kills)
    probe("moved up", "what it saved meanwhile", vessel.outcome(waiting, FINAL_WITHIN_S), "final")
    crews.await_bar(vessel, crews.reported_in_the_dark, report)
    proofs.try_proof(trial, "moved up", proof)
    try_permit(trial, permit["code"])
    crews.give_first_word()
    give_word(trial, story_turbine(0))
    for node, before in histories.items():
        try_history(trial, node, before)
        comes_to(trial, "moved up", f"safe to board at {node.name}", lambda: is_safe(node, story_turbine(0)), True)
    try_permit(trial, until(lambda: vessel.permit(story_turbine(0)), AGREED_WITHIN_S)["code"])
    for request in ending:
        granted(trial, office, **request)
    crews.end()


if __name__ == "__main__":
    sys.exit(0 if main(upgrade, __doc__) else 1)
