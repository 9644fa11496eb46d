use std::time::Duration;

use tidewatch_fleet::{MemberId, NOBODY, Now, Round, trial};
use tidewatch_order::{
    Checked, Clearance, Conduct, Due, Fences, Lane, Leave, Order, PACE, PATIENCE, PATIENCE_MAX,
    Quorums, Role, RoundBlock, View,
};

use crate::drawing::{
    Drawing, Name, aggregate, crypto, draw, empty_view, letter, member, seconds, winners,
};

/// A member that has held all of its view since uptime zero.
struct Member {
    me: MemberId,
    view: View<Name>,
    order: Order,
    clearance: Clearance,
    quorums: Quorums,
    pending_rounds: Round,
}

impl Member {
    fn new(me: MemberId, view: View<Name>) -> Member {
        let (mut order, mut quorums, fences) =
            (Order::after(0), Quorums::default(), view.roll_of(me));
        let mut clearance = Clearance::at_start(fences, false);
        clearance.clear_by_roll_call();
        winners(&mut order, &view, &[]);
        quorums.note(&view, Duration::ZERO);
        Member { me, view, order, clearance, quorums, pending_rounds: 0 }
    }

    fn stuck(self) -> Member {
        Member { pending_rounds: 20, ..self }
    }

    fn after(&self, uptime: Duration) -> Conduct<'_, Name> {
        Conduct {
            me: self.me,
            now: Now { wall: seconds(7).after(uptime), uptime },
            view: &self.view,
            order: &self.order,
            clearance: &self.clearance,
            quorums: &self.quorums,
            oldest_pending_rounds: self.pending_rounds,
            cites_proposal_blocks: true,
            is_payload_block_coming: false,
            loners: &NOBODY,
        }
    }

    /// When it signs its next round block if nothing more comes, and that round block.
    fn signs(&self) -> (Duration, RoundBlock) {
        let mut uptime = Duration::ZERO;
        loop {
            match self.after(uptime).next_round_block() {
                Due::Now(round_block) => return (uptime, round_block),
                Due::At(later) => uptime = later,
                Due::Idle => panic!("it never signs"),
            }
        }
    }

    fn cites<'a>(&self, drawing: &'a Drawing) -> (Duration, &'a str) {
        (self.signs().0, drawing.name_of(self.signs().1.list))
    }
}

/// The names of a round's lists, best-ranked first.
fn lists(round: Round) -> Vec<String> {
    let name = |it| format!("{}{round}", letter(it).to_ascii_uppercase());
    empty_view(0).listers(round).map(name).collect()
}

/// The first-ranked list of round 2 leaves out a citer of x, and the second has them all.
fn close_election() -> (Drawing, Vec<String>) {
    let names = lists(2);
    let text = format!(
        "calm 0 1
        x = bid d1 on A0
        a2 b2 d2 <- A0 x
        c2       <- A0
        {} = a2 b2 c2
        {} = a2 b2 c2 d2
        h = candidacy 1st3 on A1
        a3 b3 c3 <- A1",
        names[0], names[1]
    );
    (draw(&text), names)
}

#[test]
fn a_voter_signs_above_its_highest_quorum_and_cites_all_payload_blocks_but_a_forkers() {
    let drawing = draw(
        "calm 0 1
        x = bid b1 on A0
        y = bid d1 on A0
        z = bid d1 on A0
        h = candidacy c1 on A0
        at 8
        a2 <- A0 x h",
    );
    let mut member = Member::new(member("a"), drawing.without("a2"));
    assert_eq!(
        member.after(Duration::from_millis(999)).next_round_block(),
        Due::Now(drawing.round_block("a2").clone())
    );
    let closed = Conduct { cites_proposal_blocks: false, ..member.after(PACE) }.next_round_block();
    assert!(matches!(closed, Due::Now(round_block) if round_block.payload_blocks.len() == 1));
    member.clearance = Clearance::at_start(Fences::default(), false);
    assert_eq!(member.after(Duration::ZERO).next_round_block(), Due::Idle);
}

#[test]
fn a_voter_cites_a_loners_payload_blocks_only_while_it_is_stuck() {
    let drawing = draw(
        "calm 0 1
        x = bid b1 on A0
        h = candidacy c1 on A0",
    );
    let loners = &[member("c")].into_iter().collect();
    let cited =
        |it: &Member| match (Conduct { loners, ..it.after(PATIENCE_MAX) }).next_round_block() {
            Due::Now(round_block) => {
                Vec::from_iter(round_block.payload_blocks.iter().map(|it| it.0.author))
            }
            other => panic!("{other:?}"),
        };
    let it = Member::new(member("a"), drawing.without(""));
    assert_eq!(cited(&it), [member("b")]);
    assert_eq!(cited(&it.stuck()), [member("b"), member("c")]);
}

#[test]
fn a_voter_prefers_a_hard_vote_to_rank_and_waits_a_little_for_one() {
    let (drawing, lists) = close_election();
    let cites = |missed| Member::new(member("d"), drawing.without(missed)).cites(&drawing);
    assert_eq!(cites(""), (PACE, &*lists[1]));
    assert_eq!(cites(&lists[1]), (PATIENCE * 3, &*lists[0]));
}

#[test]
fn when_stuck_it_goes_by_rank_alone_and_waits_twice_as_long_as_a_lister() {
    let (drawing, lists) = close_election();
    let stuck = |missed| {
        let mut member = Member::new(member("d"), drawing.without(missed)).stuck();
        assert!(member.clearance.sign(Lane::RoundBlock, member.view.at(3)));
        member
    };
    let patience = stuck("").after(Duration::ZERO).patience();
    assert_eq!(stuck("").cites(&drawing), (PACE, &*lists[0]));
    assert_eq!(stuck(&lists[0]).cites(&drawing), (patience * 2, &*lists[1]));
    assert_eq!(stuck("h").cites(&drawing), (patience * 2, &*lists[0]));
}

#[test]
fn when_stuck_it_jumps_no_round_but_hurries_one_that_has_its_quorum() {
    let drawing = draw(
        "calm 0 1
        a2 b2 c2 <- A0
        a3 b3 c3 <- A1
        A2 = a2 b2 c2",
    );
    let slow = Member::new(member("d"), drawing.whole());
    assert_eq!(slow.signs().1.height.round, 4);
    let slow = slow.stuck();
    let (when, round_block) = slow.signs();
    assert_eq!((when, round_block.height.round), (slow.after(when).patience() / 2, 2));
}

#[test]
fn a_voter_is_stuck_after_twenty_rounds_with_no_head_and_patience_doubles_up_to_a_cap() {
    let after = |rounds| Member::new(member("a"), draw(&format!("calm 0 {rounds}")).whole());
    let state = |member: Member| {
        let conduct = member.after(Duration::ZERO);
        (conduct.is_stuck(), conduct.patience())
    };
    assert_eq!(state(after(19)), (false, PATIENCE));
    assert_eq!(state(after(20)), (true, PATIENCE * 2));
    assert_eq!(state(Member { pending_rounds: Round::MAX, ..after(1) }), (true, PATIENCE_MAX));
}

#[test]
fn a_lister_waits_only_for_round_blocks_that_could_make_a_vote_hard() {
    let (drawing, lists) = close_election();
    let due = |missed: &str| {
        let view = drawing.without(&format!("{missed} {} {}", lists[0], lists[1]));
        let mut lister = Member::new(member(&lists[0]), view);
        for other in [1, 3] {
            _ = lister.clearance.sign(Lane::of_list(other), lister.view.at(other));
        }
        lister.after(Duration::ZERO).next_list()
    };
    assert_eq!(due("d2 a3 b3 c3"), Due::At(Duration::from_millis(3200)));
    assert_eq!(due("d2"), Due::At(PATIENCE), "the next round is over, and waits for this list");
    assert_eq!(due("c2 a3 b3 c3"), Due::Now(2));
}

#[test]
fn three_list_at_once_and_twice_as_many_every_900_ms_until_there_is_a_list() {
    let mut view = View::new(trial::genesis(&[1; 31]).roster().into(), 0);
    let round_block = draw("a0").round_block("a0").clone();
    let dark = view.listers(0).next().unwrap();
    for author in (0..31).map(MemberId).filter(|&it| it != dark) {
        view.take_round_blocks(&round_block, &aggregate(author, &round_block)).unwrap();
        let next = tidewatch_order::RoundBlock { height: view.at(1), ..round_block.clone() };
        view.take_round_blocks(&next, &aggregate(author, &next)).unwrap();
    }
    let due_after = |view: &View<Name>, millis| {
        let lists = |&me: &MemberId| {
            Member::new(me, view.clone()).after(Duration::from_millis(millis)).next_list()
                == Due::Now(0)
        };
        view.listers(0).skip(1).take_while(lists).count()
    };
    let due = [0, 449, 450, 1349, 1350, 3149, 3150].map(|it| due_after(&view, it));
    assert_eq!(due, [3, 3, 6, 6, 12, 24, 30]);

    let list = Member::new(dark, view.clone()).after(Duration::ZERO).list(0, Name(String::new()));
    let list = Checked::sign(list.unwrap(), &crypto(), &trial::member_key(dark.index()));
    assert_eq!(view.take_list(&list, None, Leave::Unasked), Ok(true));
    assert_eq!(due_after(&view, 3600), 3);
}

/// Round 2 takes three seconds, either by itself or because the list of round 0 is late.
#[test]
fn a_slow_round_puts_off_the_call_for_more_listers_unless_it_was_waiting_for_a_list() {
    let called_at = |list_comes: u64| {
        let mut view = View::new(trial::genesis(&[1; 7]).roster().into(), 0);
        let mut member = Member::new(view.listers(1).nth(3).unwrap(), view.clone());
        let mut round_block = draw("a0").round_block("a0").clone();
        for (round, millis) in [(0, 0), (1, 0), (2, 3000)] {
            round_block.height = view.at(round);
            if round == 2 {
                let lister = Member::new(MemberId(0), view.clone());
                let list = lister.after(Duration::ZERO).list(0, Name(String::new())).unwrap();
                let list = Checked::sign(list, &crypto(), &trial::member_key(0));
                view.take_list(&list, None, Leave::Unasked).unwrap();
                member.quorums.note(&view, Duration::from_millis(list_comes));
                round_block.list = Some(list.citation());
            }
            (0..7).for_each(|it| {
                _ = view
                    .take_round_blocks(&round_block, &aggregate(MemberId(it), &round_block))
                    .unwrap()
            });
            member.quorums.note(&view, Duration::from_millis(millis));
        }
        assert!(member.clearance.sign(Lane::of_list(2), view.at(2)));
        Member { view, ..member }.after(Duration::from_secs(3)).next_list()
    };
    assert_eq!([0, 2300].map(called_at), [4500, 3450].map(Duration::from_millis).map(Due::At));
}

#[test]
fn the_two_best_ranked_who_are_heard_stand_on_the_newest_list() {
    let drawing = draw("calm 0 1");
    let ranking = empty_view(0).candidates(3);
    let conduct = |me, ask: fn(Conduct<Name>) -> bool| {
        ask(Member::new(me, drawing.whole()).after(Duration::ZERO))
    };
    let stands = ranking.iter().map(|&me| conduct(me, |it| it.stands_in(3)));
    assert_eq!(Vec::from_iter(stands), [true, true, false, false]);
    let member = Member::new(ranking[0], drawing.whole());
    let on = |round| {
        member.after(Duration::ZERO).payload_block(round, Role::CandidateBlock, Name(String::new()))
    };
    assert_eq!([3, 5, 6].map(|round| on(round).map(|it| it.list_round)), [Some(1), Some(1), None]);
}

#[test]
fn liars_can_not_hurry_it_through_rounds_that_take_no_time() {
    let member = Member::new(member("a"), draw("calm 0 5").whole());
    assert_eq!(member.signs().0, PACE);
}

#[test]
fn only_a_large_fleets_voter_rounds_its_time_up_to_two_or_four_seconds_when_rounds_are_slow() {
    let signed_times = |members: usize| {
        let mut view = View::new(trial::genesis(&vec![1; members]).roster().into(), 0);
        let time = seconds(7);
        let first = RoundBlock { height: view.at(0), time, list: None, payload_blocks: [].into() };
        for author in 0..members as u16 {
            let signed = aggregate(MemberId(author), &first);
            view.take_round_blocks(&first, &signed).unwrap();
        }
        let voter = Member::new(MemberId(0), view);
        [1_500, 5_500, 9_500, 61_500].map(|uptime_ms| {
            match voter.after(Duration::from_millis(uptime_ms)).next_round_block() {
                Due::Now(round_block) => round_block.time,
                other => panic!("it does not sign: {other:?}"),
            }
        })
    };
    assert_eq!(signed_times(512), [9, 13, 17, 69].map(seconds));
    assert_eq!(signed_times(513), [9, 14, 20, 72].map(seconds));
}
