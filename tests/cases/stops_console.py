"""Stops of work and groups in the console and on a technician's phone, in Chromium with passkeys.

python3 tests/cases stops_console
"""

from concurrent.futures import ThreadPoolExecutor

from console_cases import OTHERS, play
from control_room import fits, resize, sign_and_close, sign_in_as

SCREENS = (1920, 1080), (1024, 768), (390, 844)


def fits_every_screen(phone, what):
    for size in SCREENS:
        resize(phone, *size)
        phone.check(f"expected {what} to fit {size[0]} px", lambda: fits(phone))


def stop_by_passkey_holds_in_a_cut_takes_a_permit_away_and_ends_with_a_controllers_resume(site):
    phone = site.open(passkeys=("sue", "cat"), string=("T1", "T2"))
    site.make_safe()
    site.run("lock-on T1 @ada")
    phone.press("Permit T1")
    phone.says("#permit-body", "Locks on: ada")
    site.run("stop-work --group S1 --reason <b>swell</b> @sam", at="p002")
    phone.says("#permit-body", "WORK IS STOPPED in group S1", never="Locks on")
    phone.tap("#permit-close")
    phone.says("#alarms", "<b>swell</b>. By sam")
    phone.says("#lockouts", "Do NOT board: work stopped", never="Permit")
    phone.check("expected the alarm in the title", lambda: "Work stopped" in phone.evaluate("return document.title"))
    fits_every_screen(phone, "a stop")

    with site.pausing(*OTHERS):
        phone.shows("#state", "Cut off")
        phone.tap("#stop-work")
        phone.fill("#area", "*")
        phone.fill("#reason", "lightning")
        phone.begin()
        phone.says("#terms", "Reason: lightning")
        phone.sign("sue")
        phone.says("#outcome", "Act on it now", never="Do not act")
        phone.tap("#dismiss")
        phone.says("#alarms", "Not final yet")
        phone.says("#pending", "Stop work in the fleet", never="Withdraw")
    site.kill("p001")
    site.start("p001")
    phone.shows("#state", "Live")
    phone.says("#alarms", "WORK IS STOPPED in the fleet: lightning. By sue", never="Not final yet")

    phone.press("Resume work in group S1")
    phone.says("#caution", "Other stops stay in force, in the fleet")
    phone.begin()
    phone.sign("sue")
    phone.says("#outcome", "Not signed")
    sign_and_close(phone, "cat", "Final")
    phone.says("#alarms", "in the fleet", never="group S1")
    phone.says("#lockouts", "Do NOT board: work stopped")
    phone.begin("Resume work in the fleet")
    sign_and_close(phone, "cat", "Final")
    phone.press("Permit T1")
    phone.says("#permit-body", "Locks on: ada")
    phone.tap("#permit-close")
    phone.tab("record")
    phone.says("#order", "Resume work in the fleet")


def technicians_phone_says_to_leave_when_work_is_stopped_and_still_takes_their_lock_off(site):
    phone = site.open(string=("T3",))
    site.make_safe()
    sign_in_as(site, phone, "ada")
    resize(phone, 390, 844)
    phone.begin("Put my lock on")
    sign_and_close(phone, "ada", "Final")
    phone.says("#mine", "Safe to board")
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(site.run, [f"stop-work --group S1 --reason swell-{n} @sam" for n in range(20)]))
    site.run("stop-work --all --reason lightning @sam", at="p003")
    phone.says("#alarms", "WORK IS STOPPED in the fleet: lightning", never="swell")
    phone.says("#alarms", "lightning", never="Resume")
    phone.says("#mine", "Work is stopped. Call your supervisor", never="My permit")
    phone.begin("Take my lock off")
    sign_and_close(phone, "ada", "Final")
    phone.says("#mine", "Work is stopped. Do NOT board", never="get my permit")
    phone.tap("#show-all")
    phone.check("expected all 21 stops", lambda: phone.text("#alarms").count("WORK IS STOPPED") == 21, "#alarms")
    phone.says("#alarm-summary", "Work stopped in group S1, the fleet")


def group_is_locked_out_by_passkey_and_its_rows_say_which_part_is_awaited(site):
    phone = site.open(passkeys=("sue", "cat"), string=("T1", "T2", "T4"))
    site.run("lockout T3 @sam")
    phone.shows("#lock-out-group", "group")
    phone.tap("#lock-out-group")
    phone.fill("#group", "S1")
    phone.fill("#reference", "WO-17")
    phone.begin()
    phone.says("#terms", "T1, T2, T4")
    sign_and_close(phone, "sue", "Final")
    phone.press("Dispatch T2")
    phone.fill("#crew", "C3")
    phone.begin()
    sign_and_close(phone, "sue", "Final")
    site.run("isolated T1 T2")
    phone.says("#lockouts .turbine", "T1 S1 T2 S1 T4 S1 T3")
    phone.says("#lockouts", "T4 of its group S1 is not known to be isolated", never="Safe to board")
    fits_every_screen(phone, "a group")
    site.run("isolated T4", "lock-on T2 @ada", at="p002")
    phone.says("#lockouts", "Safe to board")
    for sought in "s1", "wo-17":
        phone.fill("#turbine", sought)
        phone.says("#verdict", f"3 turbines locked out under {sought.upper()}")
    phone.fill("#turbine", "")

    phone.says("#lockouts li:first-child", "T1 S1", never="Release")
    refusal = site.post("drafts", {"kind": "release", "lockout": site.locked()["T1"]["id"]})
    phone.check(f"expected part_in_use ({refusal})", lambda: refusal.get("code") == "part_in_use", limit=1)
    phone.press("More about T1")
    phone.says("#people", "Lock on T2")
    phone.press("Override T1")
    phone.says("#fields", "Take off the lock of ada on T2")
    phone.tap("#dismiss")

    phone.press("More about T2")
    phone.press("Extend crew T2")
    phone.fill("#hours", "20")
    phone.begin()
    sign_and_close(phone, "cat", "Final")
    phone.tab("record")
    phone.says("#order", "Give crew C3 on T2 another 20 h")
    phone.tap("#open-record")
    phone.fill("#record-filter [name=reference]", "WO-17")
    phone.tap("#record-search")
    phone.says("#found", "Lock out group S1: T1, T2, T4", never="Dispatch")


CASES = [
    stop_by_passkey_holds_in_a_cut_takes_a_permit_away_and_ends_with_a_controllers_resume,
    technicians_phone_says_to_leave_when_work_is_stopped_and_still_takes_their_lock_off,
    group_is_locked_out_by_passkey_and_its_rows_say_which_part_is_awaited,
]

if __name__ == "__main__":
    play(CASES)
