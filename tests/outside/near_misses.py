"""Forgeries that fall just outside what a check excuses, so that an excuse can't grow unnoticed.

Most put a short story of one node in the place of the run.
"""

import itertools
from datetime import datetime, timezone
from types import SimpleNamespace as Note

from checks import batches, boarding, currency, observed, order, refusals, rules
from checks.history import RENEWAL, History
from forgeries import everyone_in_minority, last_call, own_state
from people import SUPERVISORS

LIVE = {"has_been_live": True, "voting": True, "epoch": 0, "disk_failure": None, "behind": {"history_entries": 0}}


class Story:
    def __init__(self, record):
        ended, self.numbers = record.of("ended")[0], itertools.count()
        self.record, self.node, self.position = record, ended.nodes[0], 0
        self.wall, self.now = record.of("run")[0].wall, ended.at
        self.signers = SUPERVISORS[:1] if record.of("register") else []
        record.notes[:] = [note for note in record.notes if note.kind in ("run", "register", "ended")]
        self.note("start")
        self.status()

    def note(self, kind, **fields):
        self.now += 1
        self.record.notes.append(Note(kind=kind, at=self.now, node=self.node, **fields))

    def call(self, method, path, status, answer, body=None):
        self.note(
            "call", sent=self.now + 0.5, method=method, path=path, query={}, body=body, status=status, answer=answer
        )

    def status(self, **changes):
        self.call("GET", "/v1/status", 200, LIVE | {"position": self.position} | changes)

    def time(self, ahead_s=0):
        return datetime.fromtimestamp(self.wall + self.now + ahead_s, timezone.utc).isoformat()

    def ask(self, **request):
        """Gives the request with its id."""
        request = {"reason": f"forged {next(self.numbers)}", "id": f"id {next(self.numbers)}"} | request
        self.call("POST", "/v1/decisions", 202, {"id": request["id"], "status": "pending"}, request)
        return request

    def turn_away(self, code, detail="", **request):
        request = {"kind": "lockout", "turbine": "T1", "reason": "turned away"} | request
        self.call("POST", "/v1/decisions", 503, {"code": code, "detail": detail}, request)

    def decide(self, request, code=None):
        self.position += 1
        entry = {"author": self.node, "operator": "trial", "signed_by": self.signers, "position": self.position}
        entry |= {"made": self.time(), "agreed_time": self.time(), "expires_at": self.time(100)}
        entry |= {"status": "refused" if code else "final", "code": code}
        self.call("GET", "/v1/order", 200, {"entries": [entry | request]})
        return request

    def lock_out(self):
        return self.decide(self.ask(kind="lockout", turbine="forged"))

    def change_roster(self, kind):
        self.decide({"kind": kind, "member": self.node, "id": kind, "reason": None})

    def turn_away_batch(self, code):
        self.call("POST", "/v1/observed", 503, {"code": code}, {"updates": [{"key": "fleet/forged", "set": 1}]})

    def lose_disk(self):
        self.note("forget", how="lose")
        self.note("start")


def near_miss(check):
    def register(tell):
        def forge(record):
            tell(Story(record))

        forge.__name__ = tell.__name__
        NEAR_MISSES.setdefault(check, []).append(forge)

    return register


def bring_back_an_alarm(record, is_in_doubt, cut_s):
    """In the end an alarm shows that was taken away. Its author was stranded for `cut_s`, counted from that removal."""
    history, alarms = History(record), own_state(record, "/alarms")
    author, sent = alarms["key"].removesuffix("/alarms"), observed.writes(history)
    held = batches.shown_by(observed.last_state(history, history.ended.nodes[0]))
    saved = {number for by, number in held if by == author and sent[by, number].status == 200}
    number = min(number for number in saved if number + 1 in saved)
    alarms["value"].append(str(number))
    doubted = [*alarms.get("elements_in_doubt", []), str(number if is_in_doubt else number + 1)]
    alarms.update(in_doubt=True, elements_in_doubt=doubted)
    since, until = (sent[author, number + 1].at + seconds for seconds in cut_s)
    record.notes.append(Note(kind="stranded", at=until, node=author, since=since))


def a_stranded_removal_is_undone_with_no_doubt_of_it(record):
    bring_back_an_alarm(record, is_in_doubt=False, cut_s=(-1, 1))


def a_removal_from_before_the_cut_is_in_doubt(record):
    bring_back_an_alarm(record, is_in_doubt=True, cut_s=(observed.LEAVES_WITHIN_S + 1, 60))


def a_removal_by_the_new_machine_is_in_doubt(record):
    bring_back_an_alarm(record, is_in_doubt=True, cut_s=(-120, -60))


def another_digest_in_the_end(record):
    last = record.of("ended")[0].nodes[-1]
    last_call(record, "/v1/status", lambda call: call.node == last).answer["observed_digest"] = "another"


NEAR_MISSES = {
    observed.same_state: [another_digest_in_the_end],
    rules.nothing_is_granted_late: [everyone_in_minority],
    observed.merges_are_right: [
        a_stranded_removal_is_undone_with_no_doubt_of_it,
        a_removal_from_before_the_cut_is_in_doubt,
        a_removal_by_the_new_machine_is_in_doubt,
    ],
}


def ask_release(story):
    return story.ask(kind="release", turbine="forged", lockout=story.lock_out()["id"])


@near_miss(rules.rules_hold)
def refused_for_a_key_that_was_replaced_later(story):
    story.decide(ask_release(story), "key_replaced")
    story.note("rekey")
    story.change_roster("rotate")


@near_miss(rules.rules_hold)
def refused_for_a_key_though_its_node_could_sign_again(story):
    release = ask_release(story)
    story.note("rekey")
    story.change_roster("rotate")
    story.status(epoch=1)
    story.now += 120
    story.decide(release, "key_replaced")


@near_miss(rules.rules_hold)
def the_withdrawal_of_a_release_is_refused_for_its_key(story):
    withdrawal = story.ask(kind="withdraw", decision=ask_release(story)["id"])
    story.lose_disk()
    story.note("rekey")
    story.change_roster("rotate")
    story.status(epoch=1)
    story.now += 120
    story.decide(withdrawal, "key_replaced")


@near_miss(rules.rules_hold)
def a_release_is_superseded(story):
    story.decide(ask_release(story), "superseded")


@near_miss(rules.rules_hold)
def a_word_is_superseded_by_nothing(story):
    word = story.ask(kind="isolation", isolated=True, turbine="forged", lockout=story.lock_out()["id"])
    story.decide(word, "superseded")


@near_miss(rules.rules_hold)
def a_retraction_is_taken_back(story):
    about = {"kind": "isolation", "turbine": "forged", "lockout": story.lock_out()["id"], "signed_by": []}
    word, retraction = story.ask(**about, isolated=True), story.ask(**about, isolated=False)
    story.decide(story.ask(kind="withdraw", decision=word["id"], signed_by=[]))
    story.decide(word, "withdrawn")
    story.decide(retraction, "taken_back")


@near_miss(rules.rules_hold)
def a_member_is_refused_as_none(story):
    story.lose_disk()
    story.decide(ask_release(story), "not_a_member")


@near_miss(rules.rules_hold)
def a_first_is_refused_as_repeated(story):
    story.lose_disk()
    story.decide(ask_release(story), "repeated")


@near_miss(order.once)
def a_twin_is_given_again_after_the_first(story):
    first = story.lock_out()
    story.lose_disk()
    twin = story.decide(story.ask(**first | {"id": "twin"}), "repeated")
    story.ask(**first)
    story.ask(**twin)


@near_miss(order.once_across_disks)
def a_twin_is_taken_after_catching_up(story):
    first = story.lock_out()
    story.lose_disk()
    story.status()
    story.decide(story.ask(**first | {"id": "twin"}), "repeated")


@near_miss(order.once_across_disks)
def the_twin_of_a_release_is_withdrawn(story):
    first = story.decide(ask_release(story))
    story.lose_disk()
    story.decide(story.ask(**first | {"id": "twin"}), "withdrawn")


@near_miss(order.once_across_disks)
def a_twin_is_taken_after_catching_up_and_withdrawn(story):
    first = story.lock_out()
    story.lose_disk()
    story.status()
    story.decide(story.ask(**first | {"id": "twin"}), "withdrawn")


def refuse_at_a_new_machine(story, first):
    story.lose_disk()
    story.note("rekey")
    story.status()
    story.call("POST", "/v1/decisions", 409, {"code": "no_such_lockout"}, first)


@near_miss(order.once_across_disks)
def a_repeat_is_refused_and_its_first_granted(story):
    first = ask_release(story)
    refuse_at_a_new_machine(story, first)
    story.decide(first)


@near_miss(order.once_across_disks)
def a_repeat_is_judged_anew_after_its_first_was_refused(story):
    refuse_at_a_new_machine(story, story.decide(ask_release(story), "expired"))


@near_miss(order.once)
def a_merged_retraction_is_taken_anew_on_the_same_disk(story):
    held = story.decide(story.ask(kind="isolation", turbine="forged", isolated=False))
    merged = story.ask(**held | {"reason": "merged"})
    story.decide(story.ask(**merged | {"id": "anew"}))


@near_miss(refusals.refusals_are_true)
def too_late_for_what_is_granted_later(story):
    target = story.ask(kind="lockout", turbine="forged")
    withdrawal = {"kind": "withdraw", "decision": target["id"], "reason": "withdrawal"}
    story.call("POST", "/v1/decisions", 409, {"code": "too_late", "conflicts_with": target["id"]}, withdrawal)
    story.now += 60
    story.decide(story.ask(kind="lockout", turbine="another"))
    story.decide(target)


@near_miss(order.held_proposals_survive)
def lost_by_a_full_disk_that_went_on_saving(story):
    story.note("fill")
    story.call("GET", "/v1/pending", 200, {"pending": [{"id": "lost", "kind": "lockout", "author": "another"}]})
    story.now += order.FLUSHES_WITHIN_S
    story.status()


@near_miss(currency.writes_are_taken)
def history_is_missing_for_what_got_no_202(story):
    story.decide({"kind": "lockout", "turbine": "T1", "reason": "turned away", "id": "unanswered"})
    story.turn_away("history_missing", f"it is of the decision at position {story.position}, which is missing")


@near_miss(currency.writes_are_taken)
def history_is_missing_after_catching_up(story):
    for _ in range(currency.LEDGER_KEYS + 1):
        story.lock_out()
    story.lose_disk()
    story.status()
    story.turn_away("history_missing", "this may repeat a decision")


@near_miss(currency.writes_are_taken)
def history_is_missing_for_a_withdrawal_with_no_gap(story):
    story.now += 60
    story.turn_away("history_missing", kind="withdraw", decision="another's")
    story.status()


@near_miss(currency.writes_are_taken)
def not_current_with_no_status_to_show_it(story):
    story.note("start")
    story.now += 60
    story.turn_away("not_current")


@near_miss(currency.waits_are_proved)
def a_wait_is_cut_short(story):
    story.call("GET", "/v1/lockouts", 503, {"code": "not_current"})
    story.record.notes[-1].query = {"proof_wait": 1}


def turn_away_after_a_start(story):
    story.note("start")
    story.turn_away("not_current", turbine="U1-p001")
    story.status(has_been_live=False)


@near_miss(currency.writes_are_taken)
def not_current_on_its_own_disk(story):
    turn_away_after_a_start(story)


@near_miss(currency.writes_are_taken)
def not_current_for_a_disk_that_was_lost_before_it_was_last_live(story):
    story.lose_disk()
    story.status()
    story.now += 60
    story.status()
    turn_away_after_a_start(story)


@near_miss(currency.writes_are_taken)
def not_current_for_a_disk_that_was_lost_before_it_started_itself_again(story):
    story.lose_disk()
    story.status()
    story.now += 60
    story.status()
    story.turn_away("not_current", turbine="U1-p001")
    story.status(has_been_live=False)


@near_miss(currency.a_lost_disk_takes_no_proposal)
def taken_on_a_second_lost_disk_after_it_was_live_on_the_first(story):
    story.lose_disk()
    story.status()
    story.now += 60
    story.status()
    story.lose_disk()
    story.ask(kind="lockout", turbine="forged")
    story.status(has_been_live=False)


@near_miss(currency.a_lost_disk_takes_no_proposal)
def taken_just_before_it_is_live_for_good(story):
    story.lose_disk()
    story.ask(kind="lockout", turbine="forged")
    story.status(has_been_live=False)
    story.status()
    story.now += 60
    story.status()


@near_miss(currency.writes_are_taken)
def disk_failed_for_what_was_sent_just_after_a_start_with_room(story):
    story.note("fill")
    story.note("start")
    story.turn_away("disk_failed")


@near_miss(currency.writes_are_taken)
def disk_failed_for_what_was_sent_just_after_it_was_mended(story):
    story.note("fill")
    story.note("mended")
    story.turn_away("disk_failed")


@near_miss(currency.writes_are_taken)
def not_current_for_a_retraction_on_a_lost_disk(story):
    story.lose_disk()
    story.turn_away("not_current", kind="isolation", isolated=False)
    story.status(has_been_live=False)


@near_miss(currency.writes_are_taken)
def history_missing_for_a_withdrawal_before_a_full_disk_has_failed(story):
    story.note("fill")
    story.turn_away("history_missing", kind="withdraw", decision="forged")
    story.status()


@near_miss(currency.writes_are_taken)
def history_missing_for_a_retraction_on_a_failed_disk(story):
    story.note("fill")
    story.turn_away("history_missing", kind="isolation", isolated=False)
    story.status(disk_failure="full")


@near_miss(currency.writes_are_taken)
def just_resumed_long_after_it_was_live(story):
    story.now += 60
    story.status()
    story.turn_away("not_current", "the fleet has only just resumed", kind="release")


@near_miss(currency.writes_are_taken)
def not_current_once_it_votes_with_its_new_key(story):
    story.note("rekey")
    story.change_roster("rotate")
    story.status(epoch=1)
    story.turn_away("not_current")


def steal_key(story):
    story.note("liar")
    story.note("thief")
    story.lose_disk()
    story.now += 60


@near_miss(currency.writes_are_taken)
def not_current_for_a_thiefs_retraction(story):
    steal_key(story)
    story.turn_away("not_current", kind="isolation", isolated=False)


@near_miss(currency.writes_are_taken)
def not_current_for_a_thiefs_batch(story):
    steal_key(story)
    story.turn_away_batch("not_current")


@near_miss(currency.writes_are_taken)
def not_a_member_before_its_removal_is_proposed(story):
    story.turn_away_batch("not_a_member")
    story.now += 60
    since = story.now
    story.lock_out()
    story.change_roster("remove")
    story.note("removed", since=since)


@near_miss(currency.writes_are_taken)
def not_a_member_at_the_owner_of_a_new_key(story):
    story.note("rekey")
    story.change_roster("rotate")
    story.turn_away_batch("not_a_member")


@near_miss(boarding.the_latest_word_stands)
def safe_to_board_though_its_platform_is_not_heard(story):
    story.change_roster("remove")
    story.decide(story.ask(kind="isolation", isolated=False, turbine="forged"), "not_a_member")
    story.call("GET", "/v1/lockouts", 200, {"position": story.position, "safe_to_board": ["forged"]})


@near_miss(boarding.the_latest_word_stands)
def a_repeat_swallows_a_retraction(story):
    about = {"kind": "isolation", "turbine": "forged", "lockout": story.lock_out()["id"]}
    retraction = story.decide(story.ask(**about, isolated=False))
    story.decide(story.ask(**about, isolated=True, after=story.position))
    story.ask(**retraction)


@near_miss(order.only_what_was_asked)
def a_renewal_with_no_repeat(story):
    retraction = story.decide(story.ask(kind="isolation", turbine="forged", isolated=False, signed_by=[]))
    story.decide(retraction | {"id": "renewal", "reason": RENEWAL + retraction["id"]})


def renew_after_a_silent_repeat(story, is_merged, renewals):
    """A second retraction is repeated, and gets no answer. The first may have stood for it."""
    about = {"kind": "isolation", "turbine": "forged", "isolated": False, "signed_by": []}
    first = story.decide(story.ask(**about))
    second = story.ask(**about, id=first["id"] if is_merged else "another")
    story.call("POST", "/v1/decisions", None, None, second)
    for number in range(renewals):
        story.decide(first | {"id": f"renewal {number}", "reason": RENEWAL + first["id"]})


@near_miss(order.only_what_was_asked)
def a_renewal_for_the_repeat_of_another_retraction(story):
    renew_after_a_silent_repeat(story, is_merged=False, renewals=1)


@near_miss(order.only_what_was_asked)
def two_renewals_for_one_repeat(story):
    renew_after_a_silent_repeat(story, is_merged=True, renewals=2)


@near_miss(order.once_across_disks)
def a_retraction_is_taken_anew_after_catching_up(story):
    first = story.decide(story.ask(kind="isolation", turbine="forged", isolated=False))
    story.lose_disk()
    story.status()
    story.decide(story.ask(**first | {"id": "twin"}))


@near_miss(order.once)
def a_retraction_is_ordered_twice_with_a_sound_disk(story):
    retraction = {"kind": "isolation", "turbine": "forged", "isolated": False, "reason": "one key"}
    story.turn_away("stopping", **retraction)
    story.decide(retraction | {"id": "untold"})
    story.decide(story.ask(**retraction))
