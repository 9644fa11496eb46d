"""A crew's phone tells nobody that a protection stands when it does not. In Chromium, with passkeys.

python3 tests/cases crew_screens
"""

import time

from console_cases import OTHERS, SmallPhone, play
from control_room import fits, sign_and_close, sign_in_as

STRING = "T1", "T2", "T3"
# Longer than the page waits before it asks a node again.
SEVERAL_REFRESHES_S = 8


def adas_phone(site, **fleet):
    phone = site.open(**fleet)
    sign_in_as(site, phone, "ada")
    return phone


def sign_to_board(phone):
    phone.begin("Lock on and get my permit")
    phone.sign("ada")


def locks_on(site, turbine="T1"):
    return [it["person"] for it in site.locked()[turbine]["locks"]]


def count_boardings(phone):
    phone.evaluate(
        """const honest = fetch;
        window.boardings = 0;
        fetch = (path, options) => ((window.boardings += path.includes('/boarding')), honest(path, options))"""
    )
    return lambda: phone.evaluate("return window.boardings")


def open_permit_tells_the_truth_of_its_lock_through_a_not_isolated_a_stop_and_a_lock_off(site):
    phone = adas_phone(site)
    site.make_safe()
    boardings = count_boardings(phone)
    sign_to_board(phone)
    phone.says("#permit-body", "Only for ada")

    site.run("isolated T1 --no-longer --reason 690V @bo", at="p002")
    phone.says("#permit-body", "bo at p002 said that it is NOT isolated: “690V”")
    time.sleep(SEVERAL_REFRESHES_S)
    phone.says("#permit", "Your lock is still on. Take it off once you have left", never="no lock")
    site.run(f"isolated T1 --after {site.locked()['T1']['retraction']} @sam")
    phone.says("#permit", "Board by", never="NOT isolated")

    site.run("stop-work --all --reason lightning @sam")
    phone.says("#permit-body", "WORK IS STOPPED", never="Board by")
    time.sleep(SEVERAL_REFRESHES_S)
    phone.says("#permit-body", "Your lock is still on", never="no lock")
    site.run(f"resume {site.get('lockouts')['stops'][0]['id']} @cat")
    phone.says("#permit-body", "Locks on: ada")

    # As in another tab, since only Ada's passkey can take her lock off.
    other = SmallPhone(site)
    other.begin("Lock off ada")
    sign_and_close(other, "ada", "Final")
    time.sleep(SEVERAL_REFRESHES_S)
    phone.says("#permit", "Your lock is off", never="Board by")
    phone.says("#permit", "Do NOT board", never="stay on")
    phone.check("expected the signature to be sent once", lambda: boardings() == 1, limit=1)


def permit_is_not_shown_to_a_technician_whose_lock_is_off(site):
    phone = site.open(passkeys=("sue",))
    site.make_safe()
    phone.press("Permit T1")
    phone.says("#permit-body", "Not without your own lock on")
    phone.tap("#permit-close")
    sign_in_as(site, phone, "ada")
    phone.tap("#show-all")
    phone.press("Permit T1")
    phone.says("#permit", "Your lock is not on", never="Board by")
    phone.tap("#permit-close")

    site.run("lock-on T1 @ada")
    phone.press("My permit")
    phone.says("#permit-body", "Locks on: ada")
    site.run("lock-off T1 @ada", at="p003")
    phone.says("#permit", "Your lock is off")
    time.sleep(SEVERAL_REFRESHES_S)
    phone.says("#permit", "Your lock is off", never="Board by")


def signed_boarding_that_awaits_its_report_is_shown_as_signed_and_can_be_called_off(site):
    phone = adas_phone(site)
    site.run("lockout T1 @sam", "dispatch T1 C3 @sam")
    sign_to_board(phone)
    phone.says("#permit-body", "Signed. Waiting")
    phone.tap("#permit-close")
    phone.says("#propose", "Your lock goes on if the turbine is reported isolated", never="Sign with passkey")
    phone.tap("#end-draft")
    phone.says("#outcome", "Ended Nothing was proposed")
    phone.tap("#dismiss")

    sign_to_board(phone)
    phone.tap("#permit-close")
    phone.tap("#dismiss")
    phone.says("#requests", "even if you close this", never="Unknown")
    phone.says("#mine", "Your lock is not on yet", never="get my permit")
    phone.press("Call off")
    phone.says("#requests", "Ended")
    site.run("isolated T1")
    time.sleep(SEVERAL_REFRESHES_S)
    phone.check("expected no lock after two that were called off", lambda: not locks_on(site), limit=1)
    phone.press("Dismiss")

    site.run("clear C3 @sam", "lockout T2 @sam", "dispatch T2 C3 @sam")
    phone.says("#mine", "T2")
    sign_to_board(phone)
    phone.tap("#permit-close")
    phone.tap("#dismiss")
    site.run("isolated T2")
    phone.says("#requests", "Final")
    phone.says("#mine", "Safe to board")


def boarding_that_failed_in_a_cut_hangs_no_lock_after_the_heal(site):
    phone = adas_phone(site)
    site.make_safe()
    phone.shows("#mine", "Not for you to board yet")
    with site.pausing(*OTHERS):
        phone.shows("#state", "Cut off")
        sign_to_board(phone)
        phone.check("expected it to fail", lambda: "No permit" in phone.text("#permit-body"), "#permit", 90)
        phone.says("#permit-body", "will not send your signature again")
    phone.says("#state", "Live")
    time.sleep(2 * SEVERAL_REFRESHES_S)
    phone.check("expected no lock", lambda: not locks_on(site), "#permit", 1)
    phone.says("#permit-body", "Do NOT board. Your lock is not on")
    phone.tap("#permit-close")
    phone.says("#propose", "This put no lock on, and will not", never="Sign with passkey")


def boarding_with_another_persons_passkey_is_plainly_refused(site):
    phone = adas_phone(site)
    site.make_safe()
    phone.begin("Lock on and get my permit")
    phone.sign("sue")
    phone.says("#permit-body", "Your lock is not on. At")
    phone.tap("#permit-close")
    phone.says("#outcome", "No lock")
    phone.tap("#dismiss")
    time.sleep(SEVERAL_REFRESHES_S)
    phone.says("main", "Put your lock on", never="Unknown")


def phone_does_not_call_safe_what_its_owner_has_called_not_isolated_with_no_network(site):
    phone = adas_phone(site, passkeys=("sue",), string=STRING)
    site.run("lockout --group S1 @sam", "dispatch T1 C3 @sam", "isolated T1 T2 T3", "lock-on T1 @ada")
    phone.shows("#mine", "Safe to board")
    phone.tap("#show-all")
    phone.set_offline(True)
    phone.fill("#turbine", "t-2")
    phone.tap("#not-isolated")
    phone.says("#confirm", "Send it now")
    phone.begin()
    phone.says("#outcome", "Unknown")
    phone.tap("#dismiss")
    phone.set_offline(False)
    phone.reload()
    phone.says("#state", "Live")
    phone.evaluate("document.querySelector('#mine').scrollIntoView()")
    phone.says("#mine", "Do NOT board: you said NOT isolated", never="My permit")
    phone.tap("#show-all")
    phone.says("#lockouts", "you said NOT isolated", never="Safe to board")
    phone.evaluate("scrollTo(0, 0)")
    if phone.offers("Send again"):
        phone.press("Send again")
        phone.says("#outcome", "Final")
        phone.tap("#dismiss")
        phone.says("#mine", "said that T2 is NOT isolated", never="may not have heard")


def isolated_turbine_with_no_crew_is_not_called_not_isolated(site):
    phone = adas_phone(site, passkeys=("sue",))
    site.run("lockout T1 @sam", "isolated T1", "lock-on T1 @ada")
    phone.evaluate("document.querySelector('#mine').scrollIntoView()")
    phone.says("#mine", "Do NOT board: no crew has been sent", never="not the one sent")


def not_isolated_on_a_group_names_the_turbine_that_was_reported_and_the_reason(site):
    phone = site.open(passkeys=("sue",), string=STRING)
    site.run("lockout --group S1 @sam", "dispatch T2 C3 @sam", "isolated T1 T2 T3", "lock-on T2 @ada")
    phone.press("Permit T2")
    phone.shows("#permit-body", "Locks on: ada")
    site.run("isolated T1 --no-longer --reason busbar @bo")
    said = "bo at p001 said that T1 is NOT isolated: “busbar”"
    phone.says("#permit-body", said)
    phone.tap("#permit-close")
    phone.says("#alarms", said, never="that it is NOT")
    phone.evaluate("document.querySelector('#lockouts').scrollIntoView()")
    phone.check("expected T1 named in two rows", lambda: phone.text("#lockouts").count(said) == 2, "#lockouts")
    _, printed = site.command("lockouts T2")
    phone.check(f"the command must not say it of T2 ({printed})", lambda: "that it is NOT" not in printed, limit=1)

    site.run(*(f"isolated {it} --after {site.locked()[it]['retraction']} @sam" for it in STRING))
    phone.press("Permit T2")
    site.run("isolated T2 --no-longer @bo")
    phone.says("#permit-body", "No permit: bo at p001 said that it is NOT isolated", never="T1")


def partly_released_group_says_so_and_offers_no_dispatch(site):
    phone = site.open(string=STRING)
    site.run("lockout --group S1 @sam", "isolated T1 T2 T3")
    phone.offers("Dispatch T2")
    site.run("release T1 @sam")
    phone.shows("#lockouts-note", "2 turbines")
    phone.evaluate("document.querySelector('#lockouts').scrollIntoView()")
    phone.says("#lockouts", "T1 of its group S1 has been RELEASED", never="Dispatch")
    phone.check("expected the rows to fit a phone", lambda: fits(phone))
    if site.command("dispatch T2 C3 @sam")[0] == 0:
        sign_in_as(site, phone, "ada")
        phone.evaluate("document.querySelector('#mine').scrollIntoView()")
        phone.says("#mine", "T1 of its group S1 has been RELEASED", never="see T1")
        phone.says("#mine", "Do NOT board. Call your supervisor", never="get my permit")


def supervisor_on_a_vessel_and_controller_ashore_complete_a_proving_at_their_own_consoles(site):
    shore = site.open(passkeys=("sue", "cat"), vessels=1)
    deck = SmallPhone(site, at="v001")
    site.run("lockout T1 @sam", "dispatch T1 C3 @sam")
    deck.press("More about T1")
    deck.press("Proved dead T1")
    deck.fill("#person", "sue")
    deck.fill("#hours", "1")
    deck.begin()
    deck.sign("sue")
    deck.says("#outcome", "Signed by sue. It needs a controller, at any node")

    if shore.says("#drafts", "begun at v001 · signed by sue"):
        shore.press("Read and sign")
        shore.says("#propose", "Sign with passkey", never="End this draft")
        sign_and_close(shore, "cat", "Final")
        shore.says("main", "countersigned by cat", never="Read and sign")
        deck.says("#outcome", "Final")
        deck.tap("#dismiss")
        deck.press("Permit T1")
        deck.says("#permit-body", "on the word of sue, countersigned by cat")


def refused_form_can_be_corrected_and_its_lockout_is_found_while_pending_in_a_cut(site):
    phone = site.open()
    with site.pausing(*OTHERS):
        phone.shows("#state", "Cut off")
        phone.lock_out("T1")
        phone.fill("#reference", "WO [17] ü")
        phone.fill("#reason", "gearbox")
        phone.begin()
        phone.says("#outcome", "Refused")
        if not phone.says("#confirm", "Continue"):
            return
        phone.fill("#reference", "WO-17")
        phone.begin()
        phone.says("#terms", "gearbox")
        sign_and_close(phone, "sue", "Pending")
        phone.evaluate("document.querySelector('#verdict').scrollIntoView({ block: 'center' })")
        phone.says("#verdict", "this view is old. Lockout pending")
        phone.check("expected the verdict to fit a phone", lambda: fits(phone))


def checker_blames_no_permit_when_it_was_given_no_code(site):
    phone = site.open()
    phone.visit("/console/check.html")
    for text in "", "see you at ten":
        phone.fill("#code", text)
        phone.tap("#check")
        phone.says("#outcome", "Not read", never="NOT hold")
    if phone.says("#checker a", "Back to the console"):
        phone.tap("#checker a")
        phone.says("#state", "Live")


CASES = [
    open_permit_tells_the_truth_of_its_lock_through_a_not_isolated_a_stop_and_a_lock_off,
    permit_is_not_shown_to_a_technician_whose_lock_is_off,
    signed_boarding_that_awaits_its_report_is_shown_as_signed_and_can_be_called_off,
    boarding_that_failed_in_a_cut_hangs_no_lock_after_the_heal,
    boarding_with_another_persons_passkey_is_plainly_refused,
    phone_does_not_call_safe_what_its_owner_has_called_not_isolated_with_no_network,
    isolated_turbine_with_no_crew_is_not_called_not_isolated,
    not_isolated_on_a_group_names_the_turbine_that_was_reported_and_the_reason,
    partly_released_group_says_so_and_offers_no_dispatch,
    supervisor_on_a_vessel_and_controller_ashore_complete_a_proving_at_their_own_consoles,
    refused_form_can_be_corrected_and_its_lockout_is_found_while_pending_in_a_cut,
    checker_blames_no_permit_when_it_was_given_no_code,
]

if __name__ == "__main__":
    play(CASES)
