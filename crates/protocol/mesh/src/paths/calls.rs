//! Where to dial a member. A *call* tries its paths one after another, without giving up the earlier
//! ones, and the first to answer wins (as in RFC 8305). The paths are worked out afresh at each step,
//! so a list, a sighting or a host name's address that comes meanwhile is used.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Roster};

use super::book::Book;
use super::guard::{Account, Guard, is_remote_host};
use super::{Address, Path, Via};
use crate::Action;

/// Time for a handshake over a geostationary hop to lose two packets.
const DIAL_TIMEOUT: Duration = Duration::from_secs(8);
/// Two geostationary round trips, so that a standby is seldom dialed for nothing.
const STEP: Duration = Duration::from_millis(1200);
/// One, when a path has just failed.
const STEP_IN_HASTE: Duration = Duration::from_millis(700);
const STEP_ON_LAN: Duration = Duration::from_millis(200);
/// However many paths there are, the last is begun by then.
const STEPS_TIME_MAX: Duration = Duration::from_secs(5);
const NAME_KEPT_FOR: Duration = Duration::from_secs(20);
/// A NAT lets in whoever we have sent to, for up to about this long.
pub(crate) const HOLE_LASTS: Duration = Duration::from_secs(180);

/// Which paths will do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Goal {
    Any,
    By(Via),
    Not(Path),
}

/// What calls need to know of the mesh.
pub(crate) struct Directory<'a> {
    pub roster: &'a Roster,
    pub book: &'a Book,
    pub nearby: &'a BTreeMap<MemberId, Vec<SocketAddr>>,
    /// In the order to try them.
    pub uplinks: &'a [Via],
    pub reached: &'a MemberSet,
    pub is_in_haste: bool,
    /// It has no routes to a quorum, or they bring it nothing.
    pub is_in_need: bool,
}

impl Directory<'_> {
    /// Where the stewards have put any member, or any has answered.
    fn sure(&self) -> impl Iterator<Item = SocketAddr> {
        let enrolled = self.roster.members.iter().filter_map(|member| member.address);
        enrolled.chain(self.book.traces.all_answered().map(|(_, address)| address))
    }
}

#[derive(Debug)]
struct Call {
    goal: Goal,
    began_at: Duration,
    step_at: Duration,
    /// An address beside those listed, and who answers for it.
    hint: Option<(SocketAddr, Account)>,
    /// With whoever was charged.
    tried: Vec<(Path, Option<Account>)>,
    has_more: bool,
    is_introduced: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Calls {
    under_way: BTreeMap<MemberId, Call>,
    guard: Guard,
    /// How often each member has been dialed on the guard's floor, at which its addresses take turns.
    floor_turns: BTreeMap<MemberId, usize>,
    /// When we last dialed each member, or lost a link to it.
    sent_at: BTreeMap<MemberId, Duration>,
    /// When each was looked up, and the last answer.
    names: BTreeMap<String, (Duration, Vec<IpAddr>)>,
}

impl Calls {
    pub fn begin(&mut self, now: Duration, peer: MemberId, goal: Goal) {
        let (hint, tried, has_more, is_introduced) = Default::default();
        let call = Call { goal, began_at: now, step_at: now, hint, tried, has_more, is_introduced };
        self.under_way.insert(peer, call);
        if goal != Goal::By(Via::Lan) {
            self.note_sent(now, peer);
        }
    }

    /// A call that its other end knows of. `by` says that `peer` is at `address`.
    pub fn hint(&mut self, peer: MemberId, address: Option<SocketAddr>, by: MemberId) {
        if let Some(call) = self.under_way.get_mut(&peer) {
            call.hint = address.map(|address| (address, Account::Introducer(by)));
            call.is_introduced = true;
        }
    }

    pub fn members(&self) -> MemberSet {
        self.under_way.keys().copied().filter(|&peer| self.is_calling(peer)).collect()
    }

    /// A call on a LAN alone does not count. A stranger can bring it about, so it must hold up no other.
    pub fn is_calling(&self, peer: MemberId) -> bool {
        self.under_way.get(&peer).is_some_and(|call| call.goal != Goal::By(Via::Lan))
    }

    pub fn count(&self) -> usize {
        self.under_way.len()
    }

    /// The last that was dialed in a call under way, or else the first that would be.
    pub fn best_address(
        &self,
        peer: MemberId,
        (roster, book): (&Roster, &Book),
    ) -> Option<SocketAddr> {
        let tried = self.under_way.get(&peer).into_iter().flat_map(|call| &call.tried);
        let last = tried.map(|(path, _)| path).rfind(|path| path.via != Via::Lan);
        last.map(|path| path.address)
            .or(self.addresses(peer, None, (roster, book)).first().map(|it| it.0))
    }

    pub fn note_sent(&mut self, now: Duration, peer: MemberId) {
        self.sent_at.insert(peer, now);
    }

    /// Whether a call from this member might pass a NAT of ours.
    pub fn has_hole_for(&self, now: Duration, peer: MemberId) -> bool {
        self.sent_at.get(&peer).is_some_and(|&at| now < at + HOLE_LASTS)
    }

    /// Whichever end dialed.
    pub fn connected(&mut self, peer: MemberId, path: Path) {
        for (tried, account) in self.under_way.remove(&peer).into_iter().flat_map(|it| it.tried) {
            if let Some(account) = account.filter(|_| tried.address == path.address) {
                self.guard.pay_back((tried.address, account));
            }
        }
    }

    /// All its dials so far have failed. False if that is the end of the call.
    pub fn try_next(&mut self, now: Duration, peer: MemberId) -> bool {
        let call = self.under_way.get_mut(&peer).filter(|call| call.has_more);
        call.map(|call| call.step_at = now).is_some()
    }

    pub fn end(&mut self, peer: MemberId) {
        self.under_way.remove(&peer);
    }

    /// Ends those that have gone unanswered, and names those that count.
    pub fn take_overdue(&mut self, now: Duration) -> Vec<MemberId> {
        let overdue = self.under_way.extract_if(.., |_, call| now >= call.began_at + DIAL_TIMEOUT);
        overdue.filter(|(_, call)| call.goal != Goal::By(Via::Lan)).map(|(peer, _)| peer).collect()
    }

    /// Offers `introduce` each call that its other end does not know of, with its age.
    pub fn introduce(
        &mut self,
        now: Duration,
        mut introduce: impl FnMut(MemberId, Duration) -> bool,
    ) {
        for (&peer, call) in self.under_way.iter_mut().filter(|(_, it)| it.goal == Goal::Any) {
            call.is_introduced = call.is_introduced || introduce(peer, now - call.began_at);
        }
    }

    pub fn resolved(&mut self, now: Duration, name: &str, found: &[IpAddr]) {
        // While the name service is out of reach, the last answer is the best guess.
        if let Some((_, known)) = self.names.get_mut(name).filter(|_| !found.is_empty()) {
            let family = |is_v4| found.iter().filter(move |ip| ip.is_ipv4() == is_v4).take(2);
            *known = family(true).chain(family(false)).copied().collect();
            let waiting = self.under_way.values_mut().filter(|call| !call.has_more);
            waiting.for_each(|call| call.step_at = now);
        }
    }

    pub fn step(&mut self, now: Duration, directory: &Directory, out: &mut Vec<Action>) {
        let due = self.under_way.extract_if(.., |_, call| now >= call.step_at);
        for (peer, mut call) in Vec::from_iter(due) {
            self.look_up(now, peer, directory, out);
            let paths = self.paths(peer, &call, directory);
            let step = if directory.is_in_haste { STEP_IN_HASTE } else { STEP };
            call.step_at = now + step.min(STEPS_TIME_MAX / paths.len().max(1) as u32);

            let mut untried = paths.iter().filter(|it| call.tried.iter().all(|was| was.0 != it.0));
            let next = untried.find_map(|&(path, by)| {
                // An address is paid for once in a call, by however many uplinks it is dialed.
                let is_paid = call.tried.iter().any(|was| was.0.address == path.address);
                let Some(by) = by.filter(|_| !is_paid) else { return Some((path, None)) };
                let is_dark = !directory.reached.contains(peer);
                if self.guard.charge(now, (path.address, by), is_dark, directory.sure()) {
                    return Some((path, Some(by)));
                }
                (directory.is_in_need && self.take_floor(now, (peer, path.address), &paths))
                    .then_some((path, None))
            });
            call.has_more = untried.next().is_some();
            if let Some((path, account)) = next {
                call.tried.push((path, account));
                out.push(Action::Dial(peer, path));
                if path.via == Via::Lan {
                    call.step_at = now + STEP_ON_LAN;
                }
            }
            self.under_way.insert(peer, call);
        }
    }

    fn take_floor(
        &mut self,
        now: Duration,
        (peer, to): (MemberId, SocketAddr),
        paths: &[(Path, Option<Account>)],
    ) -> bool {
        let guarded = Vec::from_iter(paths.iter().filter(|(_, by)| by.is_some()));
        let turn = self.floor_turns.entry(peer).or_default();
        let has_it =
            guarded[*turn % guarded.len()].0.address == to && self.guard.take_floor(now, to);
        *turn += usize::from(has_it);
        has_it
    }

    fn look_up(
        &mut self,
        now: Duration,
        peer: MemberId,
        directory: &Directory,
        out: &mut Vec<Action>,
    ) {
        for name in directory.book.last_known(peer).into_iter().flat_map(|it| it.names()) {
            if self.names.get(name).is_none_or(|(at, _)| now >= *at + NAME_KEPT_FOR) {
                self.names.entry(name.into()).or_default().0 = now;
                self.names.retain(|_, (at, _)| now < *at + 30 * NAME_KEPT_FOR);
                out.push(Action::Resolve(name.into()));
            }
        }
    }

    /// The best first, each with whoever answers for a dial to it.
    fn paths(
        &self,
        peer: MemberId,
        call: &Call,
        directory: &Directory,
    ) -> Vec<(Path, Option<Account>)> {
        let nearby = directory.nearby.get(&peer).into_iter().flatten();
        let mut paths =
            Vec::from_iter(nearby.map(|&address| (Path { via: Via::Lan, address }, None)));
        let uplinks = match &call.goal {
            Goal::By(via @ Via::Uplink(_)) => std::slice::from_ref(via),
            _ => directory.uplinks,
        };
        // It may have moved just before it fell silent, with no time to list that.
        let is_lost = directory.is_in_need || !directory.reached.contains(peer);
        let last = directory.book.traces.answered(peer).last().filter(|_| is_lost);
        let last = last.map(|&address| (address, Some(Account::Author(peer))));
        let mut addresses = self.addresses(peer, call.hint, (directory.roster, directory.book));
        addresses.extend(last.filter(|last| addresses.iter().all(|it| it.0 != last.0)));
        for &via in uplinks {
            paths.extend(addresses.iter().map(|&(address, by)| (Path { via, address }, by)));
        }
        paths.retain(|(path, _)| match call.goal {
            Goal::Any => true,
            Goal::By(via) => path.via == via,
            Goal::Not(bad) => *path != bad,
        });
        paths
    }

    fn addresses(
        &self,
        peer: MemberId,
        hint: Option<(SocketAddr, Account)>,
        (roster, book): (&Roster, &Book),
    ) -> Vec<(SocketAddr, Option<Account>)> {
        let enrolled = roster.get(peer).and_then(|member| member.address);
        let resolve = |address: &Address| match address {
            Address::Ip(address) => vec![*address],
            Address::Name(name, port) => {
                let found = self.names.get(name).into_iter().flat_map(|(_, found)| found);
                found.map(|&ip| SocketAddr::new(ip, *port)).collect()
            }
        };
        let listed =
            book.last_known(peer).into_iter().flat_map(|it| it.addresses()).flat_map(resolve);
        let claimed = listed.map(|address| (address, Account::Author(peer))).chain(hint);
        let claimed = claimed.filter(|(address, _)| {
            is_remote_host(*address) && (!address.ip().is_loopback() || is_on_one_machine(roster))
        });
        let is_sure = |it| enrolled == Some(it) || book.traces.answered(peer).contains(&it);
        let claimed = claimed.map(|(address, by)| (address, (!is_sure(address)).then_some(by)));
        let mut all: Vec<(SocketAddr, _)> = Vec::new();
        // The stewards may have set its address since a retired key's list was signed.
        let enrolled = enrolled.map(|address| (address, None));
        let first = enrolled.filter(|_| book.get(peer).is_none() && hint.is_none());
        for next in first.into_iter().chain(claimed).chain(enrolled) {
            if all.iter().all(|earlier| earlier.0 != next.0) {
                all.push(next);
            }
        }
        all
    }
}

/// Whether it is a trial fleet, on loopback. A slip in one address does not make a fleet that.
pub fn is_on_one_machine(roster: &Roster) -> bool {
    let addresses = || roster.members.iter().filter_map(|member| member.address);
    addresses().filter(|it| it.ip().is_loopback()).count() * 2 > addresses().count()
}
