use tidewatch_fleet::{Crypto, Hash, Height, MemberId, codec, trial};
use tidewatch_order::{
    BULK_BYTES_MAX, Checked, HEAVY_BYTES_MAX, HEAVY_RANKS, LIGHT_BYTES_MAX, Leave, List, Parents,
    PayloadBlock, Role, RoundBlock, Signed, Slot, Unfit, View, totals,
};

use crate::drawing::{Name, aggregate, crypto, draw, empty_view, member, members, seconds};

#[test]
fn an_event_waits_for_the_list_or_the_round_blocks_that_it_cites_but_not_for_payload_blocks() {
    let drawing = draw(
        "a0 b0 c0
        A0 = a0 b0 c0
        x = bid d1 on A0
        a2 <- A0 x",
    );
    let (mut view, list) = (drawing.without("c0"), drawing.list("A0"));
    assert_eq!(
        view.take_list(list, None, Leave::Unasked),
        Err(Unfit::NeedsRoundBlocks(members("c")))
    );
    for name in ["x", "a2"] {
        assert_eq!(
            drawing.offer(&mut view, name, Leave::Unasked),
            Err(Unfit::NeedsList(0, list.citation()))
        );
    }
    assert_eq!(drawing.without("x").authors(2), &members("a"));
}

#[test]
fn malformed_events_are_refused() {
    let drawing = draw(
        "calm 0 5
        B0 = a0 b0              # no quorum
        B1 = a1 b1 c1
        far = bid a6 on B1      # five rounds down
        near = bid a5 on A5     # its own round
        x  = bid d5 on A4
        x' = bid d5 on A4
        a6 <- A4 x x'           # both variants
        b6                      # no list
        d1' <- A0               # a list too soon",
    );
    for name in ["B0", "far", "near", "a6", "b6", "d1'"] {
        let refusal = drawing.offer(&mut drawing.whole(), name, Leave::Always);
        assert_eq!(refusal, Err(Unfit::Malformed), "{name}");
    }
}

#[test]
fn a_list_of_another_round_does_not_do() {
    let drawing = draw("calm 0 3\na4 <- A3");
    let needed = Unfit::NeedsList(2, drawing.list("A3").citation());
    assert_eq!(drawing.offer(&mut drawing.whole(), "a4", Leave::Unasked), Err(needed));
}

#[test]
fn a_list_may_not_name_one_member_under_two_bodies() {
    let drawing = draw("a0 b0 d0 d0'\nD0 = a0 b0 d0 d0'");
    assert_eq!(drawing.offer(&mut drawing.whole(), "D0", Leave::Unasked), Err(Unfit::Malformed));
}

#[test]
fn a_list_is_read_from_its_members_unless_it_names_a_second_branch() {
    let drawing = draw(
        "a0 b0 d0 d0'
        A0 = a0 b0 d0
        B0 = a0 b0 d0'",
    );
    let mut view = drawing.without("d0' A0 B0");
    assert_eq!(view.take_list(drawing.list("A0"), None, Leave::Unasked), Ok(true));
    assert_eq!(view.take_list(drawing.list("B0"), None, Leave::Unasked), Err(Unfit::NeedsSpelling));
    let branch = Parents(vec![(drawing.round_block("d0'").hash(), members("d"))]);
    assert_eq!(drawing.offer(&mut view, "B0", Leave::Unasked), Err(Unfit::NeedsBranches(branch)));
    assert_eq!(drawing.fill(view, "").lists(0).count(), 2);
}

#[test]
fn another_epochs_events_and_those_of_members_with_no_vote_do_not_count() {
    let mut view = View::<Name>::new(trial::genesis(&[1, 1, 1, 0]).roster().into(), 0);
    let drawing = draw("calm 0 0\nD0 = a0 b0 c0\nB0 = a0 b0 c0\nx = bid d1 on B0");
    let foreign =
        RoundBlock { height: Height { epoch: 1, round: 0 }, ..drawing.round_block("a0").clone() };
    assert_eq!(
        view.take_round_blocks(&foreign, &aggregate(member("a"), &foreign)),
        Err(Unfit::OutOfReach)
    );
    view = drawing.fill(view, "");
    assert_eq!(view.authors(0), &members("a b c"));
    assert_eq!(Vec::from_iter(view.lists(0)), [drawing.list("B0")]);
    assert_eq!(view.payload_blocks(1).count(), 0);
}

#[test]
fn every_list_is_light_and_only_the_first_candidates_may_load_up() {
    let mut view = View::<Name>::new(trial::genesis(&[1; 16]).roster().into(), 0);
    let round_block =
        RoundBlock { height: view.at(0), time: seconds(0), list: None, payload_blocks: [].into() };
    (0..16).for_each(|it| {
        _ = view.take_round_blocks(&round_block, &aggregate(MemberId(it), &round_block)).unwrap()
    });
    let (members, digest) = (view.voters().clone(), view.listable(0).unwrap().digest());
    let key = |author: MemberId| trial::member_key(author.index());
    let list = |author, load| {
        let list =
            List { height: round_block.height, author, members: members.clone(), digest, load };
        Checked::sign(list, &crypto(), &key(author))
    };
    let first = list(MemberId(0), Name(String::new()));
    view.take_list(&first, None, Leave::Unasked).unwrap();
    // Each is just within a limit or just beyond it, with the bytes of its length.
    let most = HEAVY_BYTES_MAX + BULK_BYTES_MAX - 1;
    let sizes = [LIGHT_BYTES_MAX, HEAVY_BYTES_MAX, most].map(|it| [it - 2, it - 1]);
    let loads = || sizes.as_flattened().iter().map(|&bytes| Name(".".repeat(bytes)));
    for author in view.listers(0) {
        let is_taken =
            |load| view.clone().take_list(&list(author, load), None, Leave::Unasked).is_ok();
        assert!(loads().map(is_taken).eq((0..6).map(|at| at < 1)));
    }
    for (rank, author) in view.candidates(1).into_iter().enumerate() {
        for (role, taken) in [
            (Role::ProposalBlock, 1),
            (Role::CandidateBlock, if rank < HEAVY_RANKS { 5 } else { 3 }),
        ] {
            let is_taken = |load| {
                let (height, slot, list) = (view.at(1), Slot { role, author }, first.citation());
                let payload_block =
                    PayloadBlock { height, slot, time: seconds(0), list_round: 0, list, load };
                view.clone()
                    .take_payload_block(
                        &Checked::sign(payload_block, &crypto(), &key(author)),
                        Leave::Unasked,
                    )
                    .is_ok()
            };
            assert!(loads().map(is_taken).eq((0..6).map(|at| at < taken)));
        }
    }
}

#[test]
fn a_round_block_cites_twelve_proposal_blocks_at_most_and_no_candidate_block_from_beyond_the_ranking()
 {
    let mut view = View::<Name>::new(trial::genesis(&[1; 16]).roster().into(), 5);
    let outsider = (0..16).map(MemberId).find(|it| !view.candidates(4).contains(it)).unwrap();
    let list = Some(draw("calm 0 0").list("A0").citation());
    let mut is_taken = |role, authors: Vec<u16>| {
        let payload_blocks =
            authors.into_iter().map(|it| (Slot { role, author: MemberId(it) }, Hash::ZERO));
        let round_block = RoundBlock {
            height: view.at(5),
            time: seconds(0),
            list,
            payload_blocks: payload_blocks.collect(),
        };
        view.take_round_blocks(&round_block, &aggregate(member("a"), &round_block)).is_ok()
    };
    assert!(
        !is_taken(Role::ProposalBlock, (0..13).collect())
            && !is_taken(Role::CandidateBlock, vec![outsider.0])
    );
    assert!(is_taken(Role::ProposalBlock, (0..12).collect()));
}

#[test]
fn a_signature_covers_the_whole_event_and_its_author() {
    let (drawing, view) = (draw("calm 0 0\nx = bid d1 on A0"), empty_view(0));
    let Signed { event, signature } = drawing.payload_block("x").signed().clone();
    let holds = |event: PayloadBlock<Name>| {
        Signed { event, signature }.check(&crypto(), view.roster()).is_some()
    };
    assert!(holds(event.clone()));
    assert!(!holds(PayloadBlock { load: Name("y".into()), ..event.clone() }));
    assert!(!holds(PayloadBlock {
        slot: Slot { role: Role::CandidateBlock, ..event.slot },
        ..event.clone()
    }));
    assert!(!holds(PayloadBlock { slot: Slot { author: MemberId(9), ..event.slot }, ..event }));
    let list = drawing.list("A0").signed().clone();
    assert!(list.clone().check(&crypto(), view.roster()).is_some());
    assert!(list.check(&Crypto::new(Hash([1; 32])), view.roster()).is_none());
}

#[test]
fn events_survive_the_wire_and_are_small() {
    let drawing = draw("calm 0 1\nx = bid d1 on A0\na2 <- A0 x");
    let (round_block, list) = (drawing.round_block("a2"), drawing.list("A0").signed());
    assert_eq!(codec::decode(&codec::encode(round_block)), Ok(round_block.clone()));
    let decoded: Signed<List<String>> = codec::decode(&codec::encode(list)).unwrap();
    assert_eq!(Checked::from_own_disk(decoded).header(), drawing.list("A0").header());
    assert!(codec::encoded_len(round_block) < 80 && codec::encoded_len(list) < 110);
}

#[test]
fn an_aggregate_that_would_spoil_a_total_goes_beside_it() {
    let (drawing, roster) = (draw("a0 d0'"), trial::genesis(&[1; 4]).roster());
    let [a, b, d] = ["a", "b", "d"].map(|it| aggregate(member(it), drawing.round_block("a0")));
    let (often, forked) =
        (crypto().add_aggregates(&[&d; 32]), aggregate(member("d"), drawing.round_block("d0'")));
    assert_eq!(totals(&crypto(), &[&a, &b, &d]).len(), 1);
    let totals = totals(&crypto(), &[&a, &d, &b, &often, &forked]);
    assert_eq!(totals.len(), 3);
    assert!(totals.iter().all(|total| crypto().check_aggregates(&roster, &[total]).is_some()));
}

/// Its author may have another key by then, and a thief the old one.
#[test]
fn a_roster_vouches_for_no_signature_of_a_later_epoch() {
    let list = draw("calm 0 0").list("A0").signed().event.clone();
    let list = List { height: Height { epoch: 1, round: 0 }, ..list };
    let list = Checked::sign(list, &crypto(), &trial::member_key(0));
    let mut roster = trial::genesis(&[1; 4]).roster();
    assert!(list.signed().clone().check(&crypto(), &roster).is_none());
    roster.epoch = 1;
    assert!(list.signed().clone().check(&crypto(), &roster).is_some());
}

#[test]
fn a_large_total_that_counts_its_members_three_times_is_added_to_no_other() {
    let drawing = draw("a0");
    let signed = (0..600).map(|it| aggregate(MemberId(it), drawing.round_block("a0")));
    let once = crypto().add_aggregates(&Vec::from_iter(&Vec::from_iter(signed)));
    let [twice, thrice] = [2, 3].map(|times| crypto().add_aggregates(&vec![&once; times]));
    assert_eq!(totals(&crypto(), &[&once, &twice]), std::slice::from_ref(&thrice));
    assert_eq!(totals(&crypto(), &[&thrice, &once, &once]), [twice, thrice]);
}
