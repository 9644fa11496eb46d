//! Forks that come too late for their round: hidden under later events, cited by nobody, or for a
//! round that is long gone. Each must be proven, and none may halt the fleet.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::{Hash, Height, MemberId, Purpose, Round, Standing, Timestamp, codec, trial};
use tidewatch_ledger::Proof;
use tidewatch_node::wire::{Bundle, Draft, Message};
use tidewatch_node::{Capacity, Input, Payload};
use tidewatch_order::{Body, Hint, parents_digest};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation, events_logged};

type Outcome = Result<(), Violation>;
type Event = (MemberId, Bundle);

const MEMBERS: usize = 16;
/// Its node signs as an honest one does, which is in nearly every round.
const FORKER: MemberId = MemberId(0);
/// Its node is off, so its slots are empty until a story fills them.
const HIDER: MemberId = MemberId(1);
/// Neither is a quorum, even with both liars.
const HALVES: [Range<usize>; 2] = [2..9, 9..MEMBERS];
const ISLAND: usize = MEMBERS - 1;
const WHILE: Duration = Duration::from_secs(30);

struct Story {
    fleet: Fleet,
    crews: Crews,
    /// What the forker's node has seen of each round.
    seen: Arc<Mutex<BTreeMap<Round, BTreeMap<MemberId, Hash>>>>,
}

impl Story {
    fn begin() -> Result<Story, Violation> {
        Story::among(MEMBERS)
    }

    fn among(members: usize) -> Result<Story, Violation> {
        let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
        fleet.close_slow_path();
        fleet.settle(PROMISED)?;
        let mut story = Story { fleet, crews: Crews::new(200, 40, 1), seen: Arc::default() };
        let (seen, hosts) = (story.seen.clone(), &mut story.fleet.hosts);
        hosts[..2].iter_mut().for_each(|liar| liar.is_captured = true);
        hosts[HIDER.index()].crash();
        hosts[FORKER.index()].meddler = Some(Box::new(move |node, now, input, out| {
            let before = out.len();
            node.step(now, input, out);
            for sum in events_logged(&out[before..]).into_iter().flat_map(|bundle| bundle.sums) {
                let mut seen = seen.lock().unwrap();
                for (hash, signers) in &sum.parts {
                    let round = seen.entry(sum.height.round).or_default();
                    signers.iter().for_each(|author| _ = round.entry(author).or_insert(*hash));
                }
            }
        }));
        story.work(WHILE)?;
        Ok(story)
    }

    fn work(&mut self, span: Duration) -> Outcome {
        self.crews.work(&mut self.fleet, span)
    }

    /// The round above the last that has a quorum.
    fn frontier(&self) -> Round {
        let quorum = self.fleet.genesis.roster().quorum() as usize;
        self.seen.lock().unwrap().iter().rfind(|(_, round)| round.len() >= quorum).unwrap().0 + 1
    }

    /// It cites `parent` and the rest of the round below. Each `branch` gives another event.
    fn sign(&self, author: MemberId, round: Round, parent: Option<&Event>, branch: u64) -> Event {
        let named = Vec::from_iter(parent.map(|(author, event)| (*author, event.drafts[0].hash)));
        let mut parents = self.seen.lock().unwrap()[&(round - 1)].clone();
        parents.extend(named.clone());
        let (height, cites) = (Height { epoch: 0, round }, parents.keys().copied().collect());
        let digest = parents_digest(&cites, parents.into_iter());
        let body = Body { height, time: Timestamp(branch), cites, payload: Payload::new() };
        let (hash, key) = (body.hash(digest), trial::member_key(author.index()));
        let sum = self.fleet.crypto.sign_sum(&key, author, Purpose::Event, height, hash);
        let hint = Hint { named, ..Hint::default() };
        let draft = Draft { hash, body: body.with_payload(Vec::new()), hint };
        (author, Bundle::single(sum.into_inner(), draft))
    }

    /// A second event of the forker's. If its node skipped that round, everyone is shown a first.
    fn fork(&mut self, round: Round, parent: Option<&Event>) -> Event {
        if !self.seen.lock().unwrap()[&round].contains_key(&FORKER) {
            self.show(&self.sign(FORKER, round, None, 1), 2..self.fleet.hosts.len());
        }
        self.sign(FORKER, round, parent, 0)
    }

    /// By the forker's link.
    fn show(&mut self, (_, event): &Event, hosts: impl IntoIterator<Item = usize>) {
        self.tell(&Message::Events(event.clone()), hosts);
    }

    fn tell(&mut self, message: &Message, hosts: impl IntoIterator<Item = usize>) {
        let (now, bytes) = (self.fleet.now(), codec::encode(message));
        for host in hosts {
            let (clock, bytes) = (self.fleet.hosts[host].clock(now), bytes.clone());
            let node = self.fleet.hosts[host].node_mut().unwrap();
            node.step(clock, Input::Received { peer: FORKER, bytes }, &mut Vec::new());
        }
    }

    /// Switches the liars off, so that the honest must manage with what they hold.
    fn expelled_in_the_end(mut self) -> Result<Vec<MemberId>, Violation> {
        self.fleet.hosts[FORKER.index()].crash();
        self.work(WHILE)?;
        self.fleet.settle(PROMISED)?;
        let members = self.fleet.audit().roster().members.iter().zip(0..);
        Ok(members
            .filter(|it| it.0.standing == Standing::Expelled)
            .map(|it| MemberId(it.1))
            .collect())
    }
}

/// Each half holds one of the hider's late branches. The forker's second event cites one of them,
/// and the hider's later events descend from that. So once the first half cites those, the second
/// needs two events of slots that it has already filled with others.
#[test]
fn a_fork_hidden_under_another_is_fetched_by_those_who_hold_the_other_branches() -> Outcome {
    let mut story = Story::begin()?;
    let [first, second] = HALVES;
    let round = story.frontier() - 3;
    let branches = [0, 1].map(|branch| story.sign(HIDER, round, None, branch));
    story.show(&branches[0], first.clone());
    story.show(&branches[1], second);
    let mut tip = story.fork(round + 1, Some(&branches[0]));
    story.show(&tip, first.clone());
    for round in round + 2..round + 6 {
        for _ in 0..50 {
            if story.frontier() < round {
                story.fleet.step()?;
            }
        }
        if story.frontier() >= round {
            tip = story.sign(HIDER, round, Some(&tip), 0);
            story.show(&tip, first.clone());
        }
    }
    assert_eq!(story.expelled_in_the_end()?, [FORKER, HIDER]);
    Ok(())
}

#[test]
fn two_late_branches_that_nobody_cites_meet_though_each_was_shown_to_one_node() -> Outcome {
    for (branches, expelled) in [([0, 0], vec![]), ([0, 1], vec![HIDER])] {
        let mut story = Story::begin()?;
        let round = story.frontier() - 6;
        for (branch, half) in branches.into_iter().zip(HALVES) {
            story.show(&story.sign(HIDER, round, None, branch), [half.start]);
        }
        assert_eq!(story.expelled_in_the_end()?, expelled);
    }
    Ok(())
}

/// The island hears the fleet for some seconds more, and is not heard. After the shortest absence it
/// needs no jump.
#[test]
fn two_late_branches_meet_though_one_was_shown_to_an_island_that_went_on_hearing() -> Outcome {
    [(8, 60), (12, 0), (40, 0)].into_par_iter().try_for_each(|(mute_s, cut_s)| {
        let expelled = after_a_fork_at_an_island(Story::begin()?, mute_s, cut_s)?;
        assert_eq!(expelled, [HIDER], "unheard for {mute_s} s");
        Ok(())
    })
}

/// Such a node recalls no orphans when it returns.
#[test]
#[should_panic(expected = "the forker keeps its vote")] // Open: a32
fn so_they_do_though_the_island_is_on_a_narrow_link() {
    for mute_s in 8..12 {
        let mut story = Story::begin().unwrap();
        story.fleet.hosts[ISLAND].crash();
        let narrow = Capacity { up_bits_s: 400_000, down_bits_s: 400_000 };
        story.fleet.hosts[ISLAND].set_capacity(narrow);
        story.fleet.start(ISLAND);
        story.work(WHILE * 2).unwrap();
        let expelled = after_a_fork_at_an_island(story, mute_s, 60).unwrap();
        assert_eq!(expelled, [HIDER], "the forker keeps its vote");
    }
}

/// Gives those that are expelled in the end.
fn after_a_fork_at_an_island(
    mut story: Story,
    mute_s: u64,
    cut_s: u64,
) -> Result<Vec<MemberId>, Violation> {
    story.fleet.cut(&[ISLAND].into());
    story.fleet.hosts[ISLAND].deaf_to.clear();
    let round = story.frontier() - 6;
    for (branch, host) in [(0, HALVES[0].start), (1, ISLAND)] {
        story.show(&story.sign(HIDER, round, None, branch), [host]);
    }
    story.work(Duration::from_secs(mute_s))?;
    story.fleet.cut(&[ISLAND].into());
    story.work(Duration::from_secs(cut_s))?;
    story.fleet.heal();
    story.expelled_in_the_end()
}

/// Each node is led to think that all the others have its branch too.
#[test]
fn two_late_branches_meet_though_liars_bring_each_twice_and_cite_it() -> Outcome {
    let mut story = Story::begin()?;
    let round = story.frontier() - 6;
    for (branch, half) in [0, 1].into_iter().zip(HALVES) {
        let event = story.sign(HIDER, round, None, branch);
        for _ in 0..2 {
            story.show(&event, [half.start]);
            story.work(Duration::from_millis(900))?;
        }
        let child = story.sign(HIDER, round + 1, Some(&event), 0);
        story.show(&child, (branch == 0).then_some(half.start));
    }
    assert_eq!(story.expelled_in_the_end()?, [HIDER]);
    Ok(())
}

/// Neither is sent by its signer, so no relay takes it up.
#[test]
fn two_attestations_meet_though_each_was_shown_to_one_node() -> Outcome {
    for (lies, expelled) in [([false, false], vec![]), ([false, true], vec![HIDER])] {
        let mut story = Story::begin()?;
        let ledger = story.fleet.hosts[2].node().unwrap().ledger();
        let granted = Vec::from_iter(ledger.lockouts().map(|it| it.id));
        let archive = story.fleet.hosts[2].archive().unwrap();
        let proof = granted.iter().find_map(|id| archive.prove_final(id).ok());
        let Some(Proof::Finality(proof)) = proof else { panic!("nothing is certified") };
        let checkpoint = proof.certificate.checkpoint;
        for (lies, half) in lies.into_iter().zip(HALVES) {
            let mut checkpoint = checkpoint;
            checkpoint.position += u64::from(lies);
            let (crypto, key) = (&story.fleet.crypto, trial::member_key(HIDER.index()));
            let attestation = checkpoint.attest(crypto, HIDER, &key);
            story.tell(&Message::Attestations(attestation.into_inner()), [half.start]);
        }
        assert_eq!(story.expelled_in_the_end()?, expelled);
    }
    Ok(())
}

/// The node that holds the true one hears of the other from one neighbour alone, as if the rest lied.
#[test]
fn two_attestations_meet_if_there_is_any_honest_way_between_them() -> Outcome {
    (3..11).into_par_iter().try_for_each(|honest: u16| {
        let (mut story, holder) = (Story::begin()?, 2);
        let draft = story.fleet.hosts[holder].node().unwrap().draft_refounding().unwrap().unwrap();
        let mut checkpoint = draft.certificate.checkpoint;
        for host in [holder, MEMBERS - 1] {
            let (crypto, key) = (&story.fleet.crypto, trial::member_key(HIDER.index()));
            let attestation = checkpoint.attest(crypto, HIDER, &key);
            story.tell(&Message::Attestations(attestation.into_inner()), [host]);
            checkpoint.position += 1;
        }
        assert!(story.fleet.hosts[holder].node().unwrap().mesh().neighbours().contains(MemberId(honest)));
        story.fleet.hosts[holder].meddler = Some(Box::new(move |node, now, input, out| {
            let is_withheld = matches!(&input, Input::Received { peer, bytes } if peer.0 != honest
                && matches!(codec::decode(bytes), Ok(Message::Attestations(sum)) if sum.signers().contains(HIDER)));
            if !is_withheld {
                node.step(now, input, out);
            }
        }));
        assert_eq!(story.expelled_in_the_end()?, [HIDER], "by way of {honest}");
        Ok(())
    })
}

/// The holder of the true one is told of an earlier lie, and never of the lie that matters.
#[test]
fn two_attestations_meet_though_a_flood_of_lies_keeps_the_false_one_from_its_rival() -> Outcome {
    let (mut story, holder) = (Story::begin()?, 2);
    let attest = |story: &mut Story, error, host| {
        let draft = story.fleet.hosts[holder].node().unwrap().draft_refounding().unwrap().unwrap();
        let mut checkpoint = draft.certificate.checkpoint;
        checkpoint.position += error;
        let sum = checkpoint.attest(&story.fleet.crypto, HIDER, &trial::member_key(HIDER.index()));
        story.tell(&Message::Attestations(sum.into_inner()), [host]);
        checkpoint.height
    };
    let first = attest(&mut story, 1, MEMBERS - 1);
    story.work(WHILE * 3)?;
    assert!(attest(&mut story, 0, holder) > first);
    attest(&mut story, 1, MEMBERS - 1);
    story.fleet.hosts[holder].meddler = Some(Box::new(move |node, now, input, out| {
        let is_withheld = matches!(&input, Input::Received { bytes, .. }
            if matches!(codec::decode(bytes), Ok(Message::Attestations(sum)) if sum.signers().contains(HIDER)));
        if !is_withheld {
            node.step(now, input, out);
        }
    }));
    assert_eq!(story.expelled_in_the_end()?, [HIDER]);
    Ok(())
}

#[test]
fn a_second_branch_for_a_round_below_the_floor_convicts() -> Outcome {
    let mut story = Story::begin()?;
    let round = story.frontier();
    // Three checkpoints.
    while story.frontier() < round + 36 {
        story.work(Duration::from_secs(1))?;
    }
    let second = story.fork(round, None);
    story.show(&second, [HALVES[0].start]);
    assert_eq!(story.expelled_in_the_end()?, [FORKER]);
    Ok(())
}

#[test]
fn two_branches_for_a_round_below_the_floor_meet_though_each_was_shown_to_one_node() -> Outcome {
    let mut story = Story::begin()?;
    let round = story.frontier();
    // Past the rounds that are still served, and within those whose signatures are kept.
    while story.frontier() < round + 100 {
        story.work(Duration::from_secs(1))?;
    }
    for (branch, half) in [0, 1].into_iter().zip(HALVES) {
        story.show(&story.sign(HIDER, round, None, branch), [half.start]);
    }
    assert_eq!(story.expelled_in_the_end()?, [HIDER]);
    Ok(())
}

/// In a fleet that is large enough for relays, one sets aside what comes too late for its sum.
#[test]
fn a_second_branch_that_comes_too_late_for_a_relay_convicts() -> Outcome {
    let mut story = Story::among(64)?;
    let grid = story.fleet.hosts[0].node().unwrap().mesh().grid();
    let line = grid.members(grid.lines_of(FORKER).next().unwrap());
    let relay = line.iter().find(|&it| it > HIDER).unwrap();
    let second = story.fork(story.frontier() - 3, None);
    story.show(&second, [relay.index()]);
    assert_eq!(story.expelled_in_the_end()?, [FORKER]);
    Ok(())
}

/// The same attack, sprung all at once and six rounds late, so that the branch which is needed may lie
/// on either side of a checkpoint's floor. The larger fleet has relays.
#[test]
fn a_hidden_fork_halts_no_fleet_wherever_the_next_checkpoint_falls() -> Outcome {
    let sizes = (0..12).map(|phase| (MEMBERS, phase)).chain([(48, 11), (48, 5)]);
    Vec::from_iter(sizes).into_par_iter().try_for_each(|(members, phase)| {
        let mut story = Story::among(members)?;
        while (story.frontier() - 3) % 12 != phase {
            story.work(Duration::from_millis(100))?;
        }
        let (round, first) = (story.frontier() - 3, 2..members / 2 + 1);
        let branches = [0, 1].map(|branch| story.sign(HIDER, round, None, branch));
        story.show(&branches[0], first.clone());
        story.show(&branches[1], first.end..members);
        while story.frontier() < round + 6 {
            story.work(Duration::from_millis(100))?;
        }
        let mut tip = story.fork(round + 1, Some(&branches[0]));
        for round in round + 2..=story.frontier() {
            story.show(&tip, first.clone());
            tip = story.sign(HIDER, round, Some(&tip), 0);
        }
        story.show(&tip, first);
        assert_eq!(story.expelled_in_the_end()?, [FORKER, HIDER], "{members} at {phase}");
        Ok(())
    })
}
