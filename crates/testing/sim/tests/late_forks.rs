//! Forks that come too late for their round: hidden under later events, cited by nobody, or for a
//! round that is long gone. Each must be proven, whatever the kind of event, and none may halt the fleet.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_fleet::{
    Hash, Height, MemberId, MemberSet, Purpose, Round, Standing, Timestamp, codec, trial,
};
use tidewatch_ledger::Proof;
use tidewatch_node::archive::Task;
use tidewatch_node::wire::{FreshnessNonce, Message, Parcel, RoundBlocks, Rumour, Solo};
use tidewatch_node::{Capacity, Effect, Events, Input, Lane, Payload};
use tidewatch_order::{Checked, Citation, List, Parents, PayloadBlock, Role, RoundBlock, Slot};
use tidewatch_sim::{Crews, Fleet, Layout, PROMISED, Profile, Violation, events_logged};

type Outcome = Result<(), Violation>;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    RoundBlock,
    List,
    PayloadBlock(Role),
}

fn of_every_kind(story: impl Fn(Kind) -> Outcome + Sync + Send) -> Outcome {
    let kinds = [
        Kind::RoundBlock,
        Kind::List,
        Kind::PayloadBlock(Role::ProposalBlock),
        Kind::PayloadBlock(Role::CandidateBlock),
    ];
    kinds.into_par_iter().try_for_each(story)
}

#[derive(Default)]
struct Rounds(BTreeMap<Round, Events>);

impl Rounds {
    fn add(&mut self, Events { height, aggregates, round_blocks, lists, payload_blocks }: Events) {
        let round = self.0.entry(height.round).or_insert_with(|| Events::at(height));
        round.aggregates.extend(aggregates);
        round.round_blocks.extend(round_blocks);
        round.lists.extend(lists);
        round.payload_blocks.extend(payload_blocks);
    }

    /// The first of each author.
    fn bodies(&self, round: Round) -> BTreeMap<MemberId, Hash> {
        let parts = self.0[&round].aggregates.iter().rev().flat_map(|aggregate| &aggregate.parts);
        parts.flat_map(|(hash, signers)| signers.iter().map(|author| (author, *hash))).collect()
    }
}

fn citation(events: &Events) -> Citation {
    Checked::from_own_disk(events.lists[0].0.clone()).citation()
}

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
    seen: Arc<Mutex<Rounds>>,
    /// What it answers any want with, in place of that.
    served: Arc<Mutex<Rounds>>,
}

impl Story {
    fn begin() -> Result<Story, Violation> {
        Story::among(MEMBERS)
    }

    fn among(members: usize) -> Result<Story, Violation> {
        let mut fleet = Fleet::started(Layout::new(members, Profile::GEO), 1);
        fleet.settle(PROMISED)?;
        let mut story = Story {
            fleet,
            crews: Crews::new(200, 40, 1),
            seen: Arc::default(),
            served: Arc::default(),
        };
        let (seen, served, hosts) =
            (story.seen.clone(), story.served.clone(), &mut story.fleet.hosts);
        hosts[..2].iter_mut().for_each(|liar| liar.is_captured = true);
        hosts[HIDER.index()].crash();
        hosts[FORKER.index()].meddler = Some(Box::new(move |node, now, input, out| {
            if let Input::Received { peer, bytes } = &input
                && let Ok(Message::Want(want)) = codec::decode(bytes)
                && let Some(events) = served.lock().unwrap().0.get(&want.height.round)
            {
                let bytes = codec::encode(&Message::Events(events.clone()));
                return out.push(Effect::Send { peer: *peer, lane: Lane::Control, bytes });
            }
            let before = out.len();
            node.step(now, input, out);
            let logged = events_logged(&out[before..]).into_iter();
            logged.filter(|it| it.height.epoch == 0).for_each(|it| seen.lock().unwrap().add(it));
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
        let seen = self.seen.lock().unwrap();
        seen.0.keys().rfind(|&&round| seen.bodies(round).len() >= quorum).unwrap() + 1
    }

    fn reach(&mut self, round: Round) -> Outcome {
        let until = self.fleet.now() + WHILE;
        while self.frontier() < round {
            assert!(self.fleet.now() < until, "the fleet halts below round {round}");
            self.fleet.step()?;
        }
        Ok(())
    }

    /// Each `branch` gives another event.
    fn sign(&self, kind: Kind, author: MemberId, round: Round, branch: u64) -> Events {
        let list = citation(&self.seen.lock().unwrap().0[&(round - 2)]);
        let role = match kind {
            Kind::RoundBlock => return self.round_block(author, round, list, branch),
            Kind::List => return self.list(author, round, None, branch),
            Kind::PayloadBlock(role) => role,
        };
        let (height, slot, load) =
            (Height { epoch: 0, round }, Slot { role, author }, Payload::default());
        let payload_block = PayloadBlock {
            height,
            slot,
            time: Timestamp(branch),
            list_round: round - 2,
            list,
            load,
        };
        let payload_block =
            Checked::sign(payload_block, &self.fleet.crypto, &trial::member_key(author.index()));
        Events { payload_blocks: vec![payload_block.signed().clone()], ..Events::at(height) }
    }

    fn round_block(&self, author: MemberId, round: Round, list: Citation, branch: u64) -> Events {
        let (height, key) = (Height { epoch: 0, round }, trial::member_key(author.index()));
        let round_block = RoundBlock {
            height,
            time: Timestamp(branch),
            list: Some(list),
            payload_blocks: [].into(),
        };
        let aggregate = self.fleet.crypto.sign_aggregate(
            &key,
            author,
            Purpose::Event,
            height,
            round_block.hash(),
        );
        Events {
            aggregates: vec![aggregate.into_inner()],
            round_blocks: vec![round_block],
            ..Events::at(height)
        }
    }

    /// It names what an honest list does, and the hider's `round_block`. There are two branches.
    fn list(
        &self,
        author: MemberId,
        round: Round,
        round_block: Option<&Events>,
        branch: u64,
    ) -> Events {
        let seen = self.seen.lock().unwrap();
        let (mut bodies, mut parents) = (seen.bodies(round), BTreeMap::<_, MemberSet>::new());
        if let Some((honest, _)) = seen.0[&round].lists.first() {
            bodies.retain(|&it, _| honest.event.members.contains(it));
        }
        bodies.extend(round_block.map(|it| (HIDER, it.round_blocks[0].hash())));
        bodies.iter().for_each(|(&it, &hash)| _ = parents.entry(hash).or_default().insert(it));
        let (height, parents) = (Height { epoch: 0, round }, Parents(Vec::from_iter(parents)));
        // No honest list carries this, so both differ from what the forker's node has signed.
        let nonces = vec![FreshnessNonce([branch as u8; 12])];
        let (members, load) =
            (bodies.into_keys().collect(), Payload { nonces, ..Payload::default() });
        let list = List { height, author, members, digest: parents.digest(), load };
        let list = Checked::sign(list, &self.fleet.crypto, &trial::member_key(author.index()));
        Events { lists: vec![(list.signed().clone(), Some(parents))], ..Events::at(height) }
    }

    /// A second event of the forker's. If its node signed none of that kind, everyone is shown a first.
    fn fork(&mut self, kind: Kind, round: Round) -> Events {
        let lane = match kind {
            Kind::RoundBlock => tidewatch_order::Lane::RoundBlock,
            Kind::List => tidewatch_order::Lane::of_list(round),
            Kind::PayloadBlock(role) => tidewatch_order::Lane::of_payload_block(role),
        };
        if !self.seen.lock().unwrap().0[&round].signed_by(FORKER).any(|it| it.0 == lane) {
            self.show(&self.sign(kind, FORKER, round, 1), 2..self.fleet.hosts.len());
        }
        self.sign(kind, FORKER, round, 0)
    }

    /// Each half is shown a round block of the hider's, and a list of the forker's that names it.
    /// Gives the first list.
    fn hide_a_fork(&mut self, round: Round, halves: [Range<usize>; 2]) -> Citation {
        let round_blocks = [0, 1].map(|branch| self.sign(Kind::RoundBlock, HIDER, round, branch));
        let lists = [0, 1].map(|at| self.list(FORKER, round, Some(&round_blocks[at]), 0));
        let [first, second] = halves;
        for events in [&round_blocks, &lists] {
            self.spread(&events[0], first.clone());
            self.show(&events[1], second.clone());
        }
        citation(&lists[0])
    }

    /// The hider signs a round block on `list`. Gives its list of that round, if the round has a
    /// quorum.
    fn build_on(&mut self, list: Citation, round: Round, hosts: Range<usize>) -> Option<Citation> {
        let round_block = self.round_block(HIDER, round, list, 0);
        self.spread(&round_block, hosts.clone());
        let list =
            (round < self.frontier()).then(|| self.list(HIDER, round, Some(&round_block), 0))?;
        self.spread(&list, hosts);
        Some(citation(&list))
    }

    /// As `show`, and whoever asks the forker gets it too.
    fn spread(&mut self, event: &Events, hosts: Range<usize>) {
        self.served.lock().unwrap().add(event.clone());
        self.show(event, hosts);
    }

    /// By the forker's link.
    fn show(&mut self, event: &Events, hosts: impl IntoIterator<Item = usize>) {
        let round_blocks = event
            .aggregates
            .iter()
            .flat_map(|aggregate| RoundBlocks::spelt(aggregate, &event.round_blocks));
        let lists = event.lists.iter().map(|(list, _)| Solo::List(list.clone()));
        let solos = lists.chain(event.payload_blocks.iter().cloned().map(Solo::PayloadBlock));
        let parcels = solos.map(|it| Message::Parcel(Parcel::whole(it).into()));
        self.tell(&round_blocks.map(Message::RoundBlocks).chain(parcels).next().unwrap(), hosts);
    }

    fn tell(&mut self, message: &Message, hosts: impl IntoIterator<Item = usize>) {
        let (now, bytes) = (self.fleet.now(), codec::encode(message));
        for host in hosts {
            let (clock, bytes) = (self.fleet.hosts[host].clock(now), bytes.clone());
            let node = self.fleet.hosts[host].node_mut().unwrap();
            node.step(clock, Input::Received { peer: FORKER, bytes }, &mut Vec::new());
        }
    }

    /// From now on the honest lose each such effect.
    fn suppress(&mut self, is_lost: fn(&Effect) -> bool) {
        for host in &mut self.fleet.hosts[2..] {
            host.meddler = Some(Box::new(move |node, now, input, out| {
                node.step(now, input, out);
                out.retain(|it| !is_lost(it));
            }));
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

/// Each half holds one of the hider's late round blocks, under one of the forker's lists. The
/// hider's later events descend from the first. So once the first half names those, the second
/// needs two events for places that it has already filled with others.
#[test]
fn a_fork_hidden_under_another_is_fetched_by_those_who_hold_the_other_branches() -> Outcome {
    let mut story = Story::begin()?;
    let round = story.frontier() - 3;
    let mut list = story.hide_a_fork(round, HALVES);
    for round in [round + 2, round + 4, round + 6] {
        story.reach(round)?;
        story.spread(&story.round_block(HIDER, round, list, 0), HALVES[0].clone());
        story.reach(round + 1)?;
        list = story.build_on(list, round, HALVES[0].clone()).unwrap();
    }
    assert_eq!(story.expelled_in_the_end()?, [FORKER, HIDER]);
    Ok(())
}

#[test]
fn two_late_branches_that_nobody_cites_meet_though_each_was_shown_to_one_node() -> Outcome {
    of_every_kind(|kind| {
        for (branches, expelled) in [([0, 0], vec![]), ([0, 1], vec![HIDER])] {
            let mut story = Story::begin()?;
            let round = story.frontier() - 6;
            for (branch, half) in branches.into_iter().zip(HALVES) {
                story.show(&story.sign(kind, HIDER, round, branch), [half.start]);
            }
            assert_eq!(story.expelled_in_the_end()?, expelled, "{kind:?}");
        }
        Ok(())
    })
}

/// The island hears the fleet for some seconds more, and is not heard. After the shortest absence it
/// needs no jump.
#[test]
fn two_late_branches_meet_though_one_was_shown_to_an_island_that_went_on_hearing() -> Outcome {
    of_every_kind(|kind| {
        [(8, 60), (12, 0), (40, 0)].into_par_iter().try_for_each(|(mute_s, cut_s)| {
            let expelled = after_a_fork_at_an_island(Story::begin()?, kind, mute_s, cut_s)?;
            assert_eq!(expelled, [HIDER], "{kind:?}, unheard for {mute_s} s");
            Ok(())
        })
    })
}

/// Such a node recalls fewer orphans when it returns.
#[test]
fn two_late_branches_meet_though_the_island_is_on_a_narrow_link() {
    for mute_s in 8..12 {
        let mut story = Story::begin().unwrap();
        story.fleet.hosts[ISLAND].crash();
        let narrow = Capacity { up_bits_s: 400_000, down_bits_s: 400_000 };
        story.fleet.hosts[ISLAND].set_capacity(narrow);
        story.fleet.start(ISLAND);
        story.work(WHILE * 2).unwrap();
        let expelled = after_a_fork_at_an_island(story, Kind::RoundBlock, mute_s, 60).unwrap();
        assert_eq!(expelled, [HIDER], "the forker keeps its vote");
    }
}

/// The liars fill their empty slots of later rounds, with more orphans than the island recalls at once.
#[test]
fn two_late_branches_meet_though_the_island_is_shown_many_newer_orphans() -> Outcome {
    let (mut story, proposal_block) = (Story::begin()?, Kind::PayloadBlock(Role::ProposalBlock));
    story.reach(90)?;
    story.fleet.cut(&[ISLAND].into());
    let top = story.frontier() - 10;
    let decoys = (top - 70..top)
        .flat_map(|it| [(proposal_block, it, 0, ISLAND), (Kind::List, it, 0, ISLAND)]);
    let halves =
        [(proposal_block, top - 71, 0, HALVES[0].start), (proposal_block, top - 71, 1, ISLAND)];
    for (kind, round, branch, host) in decoys.chain(halves) {
        let Events { lists, payload_blocks, .. } = story.sign(kind, HIDER, round, branch);
        let lists = lists.into_iter().map(|it| Checked::from_own_disk(it.0).header());
        let headers =
            lists.chain(payload_blocks.into_iter().map(|it| Checked::from_own_disk(it).header()));
        story.tell(&Message::EvidenceItems(headers.map(Into::into).collect()), [host]);
    }
    story.work(WHILE * 2)?;
    story.fleet.heal();
    story.work(WHILE)?;
    assert_eq!(story.expelled_in_the_end()?, [HIDER]);
    Ok(())
}

/// Gives those that are expelled in the end.
fn after_a_fork_at_an_island(
    mut story: Story,
    kind: Kind,
    mute_s: u64,
    cut_s: u64,
) -> Result<Vec<MemberId>, Violation> {
    story.fleet.cut(&[ISLAND].into());
    story.fleet.hosts[ISLAND].deaf_to.clear();
    let round = story.frontier() - 6;
    for (branch, host) in [(0, HALVES[0].start), (1, ISLAND)] {
        story.show(&story.sign(kind, HIDER, round, branch), [host]);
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
        let event = story.sign(Kind::RoundBlock, HIDER, round, branch);
        for _ in 0..2 {
            story.show(&event, [half.start]);
            story.work(Duration::from_millis(900))?;
        }
        let list = story.list(HIDER, round, Some(&event), 0);
        for child in [&list, &story.round_block(HIDER, round + 2, citation(&list), 0)] {
            story.show(child, (branch == 0).then_some(half.start));
        }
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
                && matches!(codec::decode(bytes), Ok(Message::Attestations(aggregate)) if aggregate.signers().contains(HIDER)));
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
        let aggregate =
            checkpoint.attest(&story.fleet.crypto, HIDER, &trial::member_key(HIDER.index()));
        story.tell(&Message::Attestations(aggregate.into_inner()), [host]);
        checkpoint.height
    };
    let first = attest(&mut story, 1, MEMBERS - 1);
    story.work(WHILE * 3)?;
    assert!(attest(&mut story, 0, holder) > first);
    attest(&mut story, 1, MEMBERS - 1);
    story.fleet.hosts[holder].meddler = Some(Box::new(move |node, now, input, out| {
        let is_withheld = matches!(&input, Input::Received { bytes, .. }
            if matches!(codec::decode(bytes), Ok(Message::Attestations(aggregate)) if aggregate.signers().contains(HIDER)));
        if !is_withheld {
            node.step(now, input, out);
        }
    }));
    assert_eq!(story.expelled_in_the_end()?, [HIDER]);
    Ok(())
}

#[test]
fn a_second_branch_for_a_round_below_the_floor_convicts() -> Outcome {
    of_every_kind(|kind| {
        let mut story = Story::begin()?;
        let round = story.frontier();
        // Three checkpoints.
        while story.frontier() < round + 36 {
            story.work(Duration::from_secs(1))?;
        }
        let second = story.fork(kind, round);
        story.show(&second, [HALVES[0].start]);
        assert_eq!(story.expelled_in_the_end()?, [FORKER], "{kind:?}");
        Ok(())
    })
}

#[test]
fn two_branches_for_a_round_below_the_floor_meet_though_each_was_shown_to_one_node() -> Outcome {
    of_every_kind(|kind| {
        let mut story = Story::begin()?;
        let round = story.frontier();
        // Past the rounds that are still served, and within those whose signatures are kept.
        while story.frontier() < round + 100 {
            story.work(Duration::from_secs(1))?;
        }
        for (branch, half) in [0, 1].into_iter().zip(HALVES) {
            story.show(&story.sign(kind, HIDER, round, branch), [half.start]);
        }
        assert_eq!(story.expelled_in_the_end()?, [HIDER], "{kind:?}");
        Ok(())
    })
}

/// In a fleet that is large enough for relays, one sets aside what comes too late for its
/// aggregate.
#[test]
fn a_second_branch_that_comes_too_late_for_a_relay_convicts() -> Outcome {
    of_every_kind(|kind| {
        let mut story = Story::among(64)?;
        let grid = story.fleet.hosts[0].node().unwrap().mesh().grid();
        let line = grid.members(grid.lines_of(FORKER).next().unwrap());
        let relay = line.iter().find(|&it| it > HIDER).unwrap();
        let second = story.fork(kind, story.frontier() - 3);
        story.show(&second, [relay.index()]);
        assert_eq!(story.expelled_in_the_end()?, [FORKER], "{kind:?}");
        Ok(())
    })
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
        let mut list = story.hide_a_fork(round, [first.clone(), first.end..members]);
        while story.frontier() < round + 6 {
            story.work(Duration::from_millis(100))?;
        }
        for round in (round + 2..=story.frontier()).step_by(2) {
            list = story.build_on(list, round, first.clone()).unwrap_or(list);
        }
        assert_eq!(story.expelled_in_the_end()?, [FORKER, HIDER], "{members} at {phase}");
        Ok(())
    })
}

/// The cut outlasts the rounds that are kept in memory, and every other node starts again during it.
/// The island's last rounds are kept for it apart, and the older ones are in the archive.
#[test]
fn two_branches_meet_though_one_was_shown_to_an_island_as_a_long_cut_began() -> Outcome {
    of_every_kind(|kind| {
        for (rounds_late, has_archive) in [(1, false), (12, true)] {
            let mut story = Story::begin()?;
            story.fleet.cut(&[ISLAND].into());
            let round = story.frontier() - rounds_late;
            story.show(&story.sign(kind, HIDER, round, 0), 2..ISLAND);
            story.show(&story.sign(kind, HIDER, round, 1), [ISLAND]);
            while story.frontier() < round + 300 {
                story.work(Duration::from_secs(5))?;
            }
            for host in 2..ISLAND {
                story.fleet.hosts[host].crash();
                story.fleet.start(host);
            }
            story.work(WHILE)?;
            // Its node is honest, and has forgotten nothing.
            story.fleet.hosts[FORKER.index()].crash();
            if !has_archive {
                story.suppress(|it| matches!(it, Effect::Archive(Task::CompareSigned(..))));
            }
            story.fleet.heal();
            assert_eq!(story.expelled_in_the_end()?, [HIDER], "{kind:?}, {rounds_late} late");
        }
        Ok(())
    })
}

/// Nobody passes either proposal block on, or offers its header. So only the round blocks that cite
/// them can meet.
#[test]
fn two_proposal_blocks_that_two_halves_cite_are_proven_with_no_rumour() -> Outcome {
    let mut story = Story::begin()?;
    story.suppress(|effect| {
        let Effect::Send { bytes, .. } = effect else { return false };
        match codec::decode(bytes) {
            Ok(Message::Parcel(parcel)) => parcel.event.place().author() == HIDER,
            Ok(Message::Events(events)) => events.signed_by(HIDER).count() > 0,
            other => matches!(other, Ok(Message::Orphans(Rumour::Offer { .. }))),
        }
    });
    let round = story.frontier();
    for (branch, half) in [0, 1].into_iter().zip(HALVES) {
        story
            .show(&story.sign(Kind::PayloadBlock(Role::ProposalBlock), HIDER, round, branch), half);
    }
    assert_eq!(story.expelled_in_the_end()?, [HIDER]);
    Ok(())
}

/// As if liars had seen to it that no term holds by itself.
#[test]
fn two_late_branches_meet_though_no_term_is_of_any_use() -> Outcome {
    let mut story = Story::begin()?;
    story.suppress(|effect| {
        let Effect::Send { bytes, .. } = effect else { return false };
        matches!(codec::decode(bytes), Ok(Message::Orphans(Rumour::Terms(_))))
    });
    // Its late round block is checked in one total with each of the hider's.
    story.fleet.hosts[ISLAND].is_captured = true;
    story.fleet.hosts[ISLAND].crash();
    story.reach(story.frontier() + 10)?;
    let round = story.frontier() - 6;
    for (branch, half) in [0, 1].into_iter().zip(HALVES) {
        story.show(&story.sign(Kind::RoundBlock, HIDER, round, branch), [half.start]);
        story.show(&story.sign(Kind::RoundBlock, MemberId(ISLAND as u16), round, 2), [half.start]);
    }
    assert_eq!(story.expelled_in_the_end()?, [HIDER]);
    Ok(())
}
