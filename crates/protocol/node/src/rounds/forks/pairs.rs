//! Telling every node of every member that has forked a round block, with a short proof against
//! them all.
//!
//! A node sees only a few of many forks for itself, and its list would name the other forkers by
//! whichever branch it got. Each such branch is one that the whole fleet must fetch.
//!
//! An aggregate can't be split, and two lines are a bulky proof against one member. But a relay has
//! its line's signatures one by one. A node that has caught a member tells its neighbours, the two
//! relays show it their branches, and it has a *pair*. The other neighbours ask it for that, and
//! offer it to theirs. Only a pair that holds counts against anyone, so a false offer costs one
//! want and no more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Crypto, Epoch, Evidence, Hash, Height, MemberId, MemberSet,
    Purpose, Roster, Round,
};

use super::message::{Branch, Comparison};

/// Others' branches come close behind the first, and one check does for all.
const CHECK_AFTER: Duration = Duration::from_millis(100);
/// Of one neighbour at a time: some 4 kB.
const PAIRS_PER_WANT: usize = 24;
/// From each neighbour: what it shows of its two lines, and an answer.
const HEARD_MAX: usize = 128;
/// Of the branches that this node has relayed. Those that a liar signs early take no others' place.
const ROUNDS_KEPT: usize = 12;

/// Of one epoch.
#[derive(Default)]
pub(super) struct Pairs {
    epoch: Epoch,
    relayed: BTreeMap<Round, BTreeMap<MemberId, Branch>>,
    /// Those of them that a neighbour is to be shown if they hold. It would blame this node for a false one.
    called_for: Vec<(MemberId, Branch)>,
    /// Whether each did, by its hash.
    verdicts: BTreeMap<Hash, bool>,
    peers: BTreeMap<MemberId, Peer>,
    /// They have sent a false branch.
    discredited: MemberSet,
    /// All who are proven to fork, in aggregates or by a pair.
    caught: MemberSet,
    pairs: BTreeMap<MemberId, [Branch; 2]>,
    paired: MemberSet,
    /// The pairs as they were checked.
    totals: BTreeMap<Round, Vec<CheckedAggregate>>,
    /// When to look for pairs, if a branch has come that may make one.
    check_at: Option<Duration>,
    /// For every neighbour.
    news: Vec<Comparison>,
}

#[derive(Default)]
struct Peer {
    heard: VecDeque<Branch>,
    offered: MemberSet,
    asked: MemberSet,
    /// When its last answer is overdue. It is relied on only while all that it was asked for before
    /// has come from somewhere, which an honest member's pair never does.
    relied_on_until: Duration,
    /// What it is to be sent: pairs, as they come to be held, and single branches.
    wanted: MemberSet,
    to_show: Vec<Branch>,
}

/// A branch, with the neighbour that it came from.
type Half = (Option<MemberId>, Branch);

impl Pairs {
    pub fn enter(&mut self, epoch: Epoch) {
        if epoch != self.epoch {
            *self = Pairs { epoch, ..Pairs::default() };
        }
    }

    /// Keeps a member's own signature, which this node has passed on as part of its line.
    pub fn keep(&mut self, author: MemberId, own: &Aggregate) {
        let (Height { epoch, round }, body) = (own.height, own.parts[0].0);
        if epoch == self.epoch {
            let branch = Branch { author, round, body, signature: own.signature };
            self.relayed.entry(round).or_default().insert(author, branch);
        }
        if self.relayed.len() > ROUNDS_KEPT {
            self.relayed.pop_first();
        }
    }

    /// Takes in those whom a round's aggregates list under two bodies.
    pub fn catch(&mut self, height: Height, forkers: &MemberSet) {
        let new = forkers.difference(&self.caught);
        if height.epoch == self.epoch && !new.is_empty() {
            self.caught = self.caught.union(&new);
            self.news.push(Comparison::Caught(height.round, new));
        }
    }

    pub fn receive(&mut self, now: Duration, from: MemberId, (epoch, told): (Epoch, Comparison)) {
        if epoch != self.epoch || self.discredited.contains(from) {
            return;
        }
        let peer = self.peers.entry(from).or_default();
        match told {
            Comparison::Caught(round, members) => {
                let relayed = self.relayed.get(&round).into_iter().flat_map(BTreeMap::values);
                let new = members.difference(&peer.offered);
                let relayed = relayed.filter(|branch| new.contains(branch.author));
                self.called_for.extend(relayed.map(|&branch| (from, branch)));
                peer.offered = peer.offered.union(&new);
            }
            Comparison::Offer(members) => peer.offered = peer.offered.union(&members),
            Comparison::Want(members) => peer.wanted.extend(members.iter().take(PAIRS_PER_WANT)),
            Comparison::Branches(branches) => {
                for branch in branches.into_iter().filter(|it| !self.paired.contains(it.author)) {
                    peer.heard.push_front(branch);
                    peer.heard.truncate(HEARD_MAX);
                    self.check_at.get_or_insert(now + CHECK_AFTER);
                }
            }
        }
    }

    /// Checks the new pairs, and gives all the evidence of each round that has one.
    pub fn check(&mut self, now: Duration, crypto: &Crypto, roster: &Roster) -> Vec<Evidence> {
        for (peer, branch) in self.called_for.drain(..) {
            let holds =
                || crypto.check_aggregates(roster, &[&branch.as_aggregate(self.epoch)]).is_some();
            if *self.verdicts.entry(Hash::of("branch", &branch)).or_insert_with(holds) {
                self.peers.entry(peer).or_default().to_show.push(branch);
            }
        }
        let mut evidence = Vec::new();
        if self.check_at.take_if(|at| now >= *at).is_none() {
            return evidence;
        }
        for (round, pairs) in self.likely_pairs() {
            let totals = [0, 1].map(|side| {
                let halves = pairs.iter().map(|pair| pair[side]).collect();
                self.check_halves(now, halves, crypto, roster)
            });
            let [firsts, seconds] = totals.each_ref().map(|totals| {
                totals.iter().fold(MemberSet::new(), |all, total| all.union(&total.signers()))
            });
            let proven = firsts.intersection(&seconds);
            if proven.is_empty() {
                continue;
            }
            let pairs = pairs.iter().map(|pair| (pair[0].1.author, pair.map(|(_, it)| it)));
            self.pairs.extend(pairs.filter(|&(author, _)| proven.contains(author)));
            self.paired = self.paired.union(&proven);
            let new = proven.difference(&self.caught);
            if !new.is_empty() {
                self.caught = self.caught.union(&new);
                self.news.push(Comparison::Offer(new));
            }
            let held = self.totals.entry(round).or_default();
            held.extend(totals.into_iter().flatten());
            evidence.extend(Evidence::of_aggregates(crypto, &Vec::from_iter(&*held)));
        }
        evidence
    }

    /// By round, one for each author that has none yet.
    fn likely_pairs(&self) -> BTreeMap<Round, Vec<[Half; 2]>> {
        let relayed = self.relayed.values().flat_map(BTreeMap::values).map(|&it| (None, it));
        let peers = self.peers.iter().filter(|(from, _)| !self.discredited.contains(**from));
        let heard = peers.flat_map(|(&from, it)| it.heard.iter().map(move |&it| (Some(from), it)));
        let (mut firsts, mut pairs) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let mut paired = self.paired.clone();
        for half @ (_, Branch { author, round, body, .. }) in relayed.chain(heard) {
            let first = *firsts.entry((author, round)).or_insert(half);
            if first.1.body != body && paired.insert(author) {
                pairs.entry(round).or_default().push([first, half]);
            }
        }
        pairs
    }

    /// As one total, or else one for each neighbour that sent nothing false.
    fn check_halves(
        &mut self,
        now: Duration,
        mut halves: Vec<Half>,
        crypto: &Crypto,
        roster: &Roster,
    ) -> Vec<CheckedAggregate> {
        let epoch = self.epoch;
        let check = |halves: &[Half]| {
            let aggregates =
                Vec::from_iter(halves.iter().map(|(_, branch)| branch.as_aggregate(epoch)));
            crypto.check_aggregates(roster, &Vec::from_iter(&aggregates))
        };
        halves.retain(|(from, _)| !from.is_some_and(|from| self.discredited.contains(from)));
        if let Some(total) = check(&halves) {
            return vec![total];
        }
        self.check_at = Some(now);
        halves.sort_by_key(|&(from, _)| from);
        let mut totals = Vec::new();
        for same in halves.chunk_by(|one, other| one.0 == other.0) {
            match (check(same), same[0].0) {
                (Some(total), _) => totals.push(total),
                (None, Some(from)) => _ = self.discredited.insert(from),
                // The line went on trust, or their errors cancelled in its total.
                (None, None) => self.relayed.clear(),
            }
        }
        totals
    }

    /// What is new, for every neighbour.
    pub fn take_news(&mut self) -> Vec<Comparison> {
        std::mem::take(&mut self.news)
    }

    /// Each pair that is on offer is wanted of two of `peers`, since one may be lying.
    pub fn ask(
        &mut self,
        (now, round_trip): (Duration, Duration),
        peers: &MemberSet,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Comparison)> {
        let mut offering = Vec::from_iter(&mut self.peers);
        offering.retain(|(id, it)| peers.contains(**id) && !it.offered.is_subset(&self.paired));
        offering.shuffle(rng);
        let (mut once, mut twice) = (MemberSet::new(), self.paired.clone());
        let mut count = |asked: &MemberSet, twice: &mut MemberSet| {
            (*twice, once) = (twice.union(&once.intersection(asked)), once.union(asked));
        };
        for (_, peer) in offering.iter().filter(|(_, peer)| now < peer.relied_on_until) {
            count(&peer.asked, &mut twice);
        }
        let mut wants = Vec::new();
        for (&id, peer) in offering {
            let is_in_debt = !peer.asked.is_subset(&self.paired);
            let new = peer.offered.difference(&peer.asked).difference(&twice);
            if new.is_empty() || (is_in_debt && now < peer.relied_on_until) {
                continue;
            }
            let wanted: MemberSet = new.iter().take(PAIRS_PER_WANT).collect();
            peer.asked = peer.asked.union(&wanted);
            if !is_in_debt {
                // It may have to ask for the branches first.
                peer.relied_on_until = now + (round_trip + CHECK_AFTER) * 2;
                count(&wanted, &mut twice);
            }
            wants.push((id, Comparison::Want(wanted)));
        }
        wants
    }

    /// For those of the neighbours that have something coming, and that it `may_answer`.
    pub fn answer(
        &mut self,
        mut may_answer: impl FnMut(MemberId) -> bool,
    ) -> Vec<(MemberId, Comparison)> {
        let mut answers = Vec::new();
        for (&id, peer) in &mut self.peers {
            let ready = peer.wanted.intersection(&self.paired);
            if !(ready.is_empty() && peer.to_show.is_empty()) && may_answer(id) {
                let mut branches = std::mem::take(&mut peer.to_show);
                for author in ready.iter().take(PAIRS_PER_WANT) {
                    peer.wanted.remove(author);
                    branches.extend(self.pairs[&author]);
                }
                answers.push((id, Comparison::Branches(branches)));
            }
        }
        answers
    }
}

impl Branch {
    fn as_aggregate(&self, epoch: Epoch) -> Aggregate {
        Aggregate {
            purpose: Purpose::Event,
            height: Height { epoch, round: self.round },
            parts: vec![(self.body, MemberSet::from_iter([self.author]))],
            signature: self.signature,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::trial;

    use super::*;

    const ROUND: Round = 7;
    const HEIGHT: Height = Height { epoch: 0, round: ROUND };
    const ROUND_TRIP: Duration = Duration::from_millis(600);
    const FORKERS: [u16; 3] = [7, 8, 9];

    fn set(ids: &[u16]) -> MemberSet {
        ids.iter().copied().map(MemberId).collect()
    }

    /// Nodes that take turns to hear all that their neighbours said in the last half round trip.
    struct Rig {
        nodes: Vec<Pairs>,
        links: Vec<[u16; 2]>,
        evidence: Vec<Vec<Evidence>>,
        in_flight: Vec<(MemberId, MemberId, Comparison)>,
        now: Duration,
        crypto: Crypto,
        roster: Roster,
    }

    impl Rig {
        fn new(links: &[[u16; 2]]) -> Rig {
            Rig {
                nodes: (0..7).map(|_| Pairs::default()).collect(),
                links: links.into(),
                evidence: vec![Vec::new(); 7],
                in_flight: Vec::new(),
                now: Duration::ZERO,
                crypto: Crypto::new(Hash::ZERO),
                roster: trial::genesis(&[1; 10]).roster(),
            }
        }

        fn signed(&self, author: u16, body: u8) -> Aggregate {
            let (key, body) = (trial::member_key(author.into()), Hash([body; 32]));
            self.crypto
                .sign_aggregate(&key, MemberId(author), Purpose::Event, HEIGHT, body)
                .into_inner()
        }

        /// Nodes 1 and 2 have relayed a branch each, and 0 has seen both in their aggregates.
        fn fork(&mut self) {
            for (forker, relay) in FORKERS.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
                let own = self.signed(forker, relay);
                self.nodes[usize::from(relay)].keep(MemberId(forker), &own);
            }
            self.nodes[0].catch(HEIGHT, &set(&FORKERS));
        }

        fn run(&mut self, hops: usize) {
            let mut rng = ChaCha8Rng::seed_from_u64(0);
            for _ in 0..hops {
                for (from, to, told) in std::mem::take(&mut self.in_flight) {
                    if let Some(node) = self.nodes.get_mut(to.index()) {
                        node.receive(self.now, from, (0, told));
                    }
                }
                self.now += ROUND_TRIP / 2;
                for (me, node) in (0..).map(MemberId).zip(&mut self.nodes) {
                    let ours = self.links.iter().filter(|link| link.contains(&me.0));
                    let peers = set(ours.copied().collect::<Vec<_>>().as_flattened());
                    let peers = peers.difference(&set(&[me.0]));
                    self.evidence[me.index()].extend(node.check(
                        self.now,
                        &self.crypto,
                        &self.roster,
                    ));
                    let news = node.take_news();
                    let news =
                        peers.iter().flat_map(|to| news.iter().map(move |it| (to, it.clone())));
                    let all = news
                        .chain(node.ask((self.now, ROUND_TRIP), &peers, &mut rng))
                        .chain(node.answer(|_| true));
                    self.in_flight.extend(all.map(|(to, told)| (me, to, told)));
                }
            }
        }

        fn convicted_by(&self, node: usize) -> MemberSet {
            let evidence = self.evidence[node].iter();
            let checked = evidence.inspect(|it| it.verify(&self.crypto, &self.roster).unwrap());
            checked.fold(MemberSet::new(), |all, it| all.union(&it.accused()))
        }
    }

    #[test]
    fn forks_that_one_node_saw_in_aggregates_are_proven_to_all_by_the_forkers_signatures_alone() {
        let mut rig = Rig::new(&[[0, 1], [0, 2], [0, 3], [3, 4]]);
        rig.fork();
        rig.run(14);
        assert!((0..5).all(|node| rig.convicted_by(node) == set(&FORKERS)));
        let Some(Evidence::Aggregates(aggregates)) = rig.evidence[4].last() else { panic!() };
        assert!(
            aggregates.len() == 2
                && aggregates.iter().all(|aggregate| aggregate.signers() == set(&FORKERS))
        );
    }

    #[test]
    fn a_relay_is_not_discredited_by_a_false_branch_that_it_passed_on_trust() {
        let mut rig = Rig::new(&[[0, 1], [0, 2]]);
        rig.fork();
        let spoilt = Aggregate { signature: rig.signed(7, 0).signature, ..rig.signed(7, 1) };
        rig.nodes[1].keep(MemberId(7), &spoilt);
        rig.run(6);
        assert_eq!((rig.convicted_by(0), &rig.nodes[0].discredited), (set(&[8, 9]), &set(&[])));
    }

    #[test]
    fn a_false_offer_keeps_out_no_true_pair() {
        let mut rig = Rig::new(&[[0, 1], [0, 2], [0, 3], [3, 8], [3, 9]]);
        for liar in [8, 9].map(MemberId) {
            rig.in_flight.push((liar, MemberId(3), Comparison::Offer(set(&[1, 7, 8, 9]))));
        }
        rig.fork();
        rig.run(14);
        assert_eq!(rig.convicted_by(3), set(&FORKERS));
    }

    #[test]
    fn false_branches_convict_nobody_and_keep_out_no_true_pair() {
        let mut rig = Rig::new(&[[0, 1], [0, 2]]);
        let branch = |author: u16, body: u8| {
            let signature = rig.signed(author, 0).signature;
            Branch { author: MemberId(author), round: ROUND, body: Hash([body; 32]), signature }
        };
        let branches =
            [5, 7, 8].into_iter().flat_map(|it| [branch(it, 0), branch(it, 9)]).collect();
        rig.in_flight.push((MemberId(0), MemberId(0), Comparison::Branches(branches)));
        rig.fork();
        rig.run(6);
        assert_eq!(rig.convicted_by(0), set(&FORKERS));
    }
}
