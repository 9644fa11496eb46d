//! The state that the order builds, one head at a time.

pub(crate) mod deadlines;
mod judging;
pub(crate) mod rules5;
mod screening;
pub(crate) mod time;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::codec::{self, DecodeError};
use tidewatch_fleet::{
    Evidence, Genesis, Hash, Height, Inheritance, MemberId, MemberSet, PublicKey, Roster, Timestamp,
};

use crate::edition::Edition;
use crate::incidents::Unkept;
use crate::membership::{Expulsion, Membership};
use crate::merkle::Peaks;
use crate::once::watermarks::{Watermarks, has_its_marks};
use crate::work::Work;
use crate::{
    Aboard, Amendment, Basis, Checkpoint, Decision, Doubt, Entry, Group, KeyHash, Lockout, Offer,
    Origin, Part, Proposal, Readiness, Register, Request, Revisions, Stop, Stray, Unheeded,
    Vouches, Worksite, dispatch_made_with, words,
};

/// A winner is judged by a time that has passed, so its proposals may be a little later. Agreed
/// time goes up to meet those that are no later than this. Any other is from a wrong clock.
pub const LEAD_MAX: Duration = Duration::from_secs(5);

/// What must expire is refused if it is dated further ahead than this.
pub const CLOCK_ERROR_MAX: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) work: Work,
    fleet: Hash,
    order: Peaks,
    agreed_time: Timestamp,
    membership: Membership,
    vouches: Vouches,
    watermarks: Watermarks,
    /// Its bytes as rules 5 certified them, its register's and the rest, until it is given a head.
    pub(crate) under_rules_5: Option<Arc<[Vec<u8>; 2]>>,
    /// Only while a head is judged: the time that a motion in it has set.
    #[serde(skip)]
    time_to_set: Option<time::Setting>,
    #[serde(skip)]
    pub(crate) unkept: Unkept,
}

impl Ledger {
    /// # Panics
    /// If `genesis` would fail [`Ledger::try_found`].
    pub fn found(genesis: &Genesis) -> Ledger {
        Ledger::try_found(genesis).expect("a genesis file is checked when it is read")
    }

    /// Fails only if the fleet's inheritance is damaged.
    pub fn try_found(genesis: &Genesis) -> Result<Ledger, DecodeError> {
        let (order, agreed_time, mut work, watermarks) = match &genesis.inheritance {
            Some(Inheritance(bytes)) if genesis.rules == 5 => rules5::inheritance(bytes)?,
            Some(Inheritance(bytes)) => codec::decode(bytes)?,
            None => Default::default(),
        };
        if Edition::of(&genesis.roster()) >= Edition::Rules7 && order.size() == 0 {
            work.annex.opened_after = Some(0);
        }
        if Edition::of(&genesis.roster()) >= Edition::Rules8 && order.size() == 0 {
            work.open_supplement(0);
        }
        if Edition::of(&genesis.roster()) >= Edition::Rules9 && order.size() == 0 {
            work.open_safeguards();
        }
        Ok(Ledger {
            work,
            fleet: genesis.fleet(),
            order,
            agreed_time,
            membership: Membership::new(genesis.roster()),
            vouches: Vouches::default(),
            watermarks,
            under_rules_5: None,
            time_to_set: None,
            unkept: Unkept::default(),
        })
    }

    /// What to put in a genesis file, for its fleet to start with this register.
    pub fn endow(register: Register) -> Inheritance {
        Ledger::endow_with_plants(register, &[])
    }

    /// The same, for a fleet on rules 9 that knows from the start whether these turbines have plants.
    pub fn endow_with_plants(register: Register, plants: &[(String, bool)]) -> Inheritance {
        let mut work = Work { register: Some(Arc::new(register)), ..Work::default() };
        for (turbine, has_a_plant) in plants {
            work.safeguards.get_or_insert_default().plants.set(turbine, *has_a_plant);
        }
        let (order, agreed_time, watermarks) = <(Peaks, Timestamp, Watermarks)>::default();
        Inheritance(codec::encode(&(order, agreed_time, work, watermarks)))
    }

    /// No member's signature holds in the next fleet, so evidence stays behind. The marks of what
    /// was judged come along, since a proposal that is signed again keeps its id.
    pub(crate) fn inheritance(&self, lost: &MemberSet) -> Inheritance {
        let mut work = self.work.clone();
        work.former_fleets.push(self.fleet);
        work.lost = work.lost.union(lost);
        work.restored.refound(self.agreed_time);
        // A platform that had said nothing may have said "not isolated" since.
        let turbines = self.register().into_iter().flat_map(|it| it.turbines());
        turbines
            .filter(|it| it.platform.is_some())
            .for_each(|it| work.lockouts.require_report(&it.name));
        // So may any member, of a turbine that no register lists.
        let is_listed = |name| self.register().is_some_and(|it| it.turbine(name).is_ok());
        let unlisted = self.lockouts().filter(|it| !is_listed(&it.turbine));
        unlisted.for_each(|it| work.lockouts.require_report(&it.turbine));
        work.lockouts.doubt_isolation(work.step() + self.position());
        Inheritance(codec::encode(&(&self.order, self.agreed_time, work, &self.watermarks)))
    }

    /// Its binary form is this, and then [`Ledger::bytes_after_register`].
    pub(crate) fn register_bytes(&self) -> Vec<u8> {
        self.register().map_or(Vec::new(), |_| codec::encode(&self.work.register))
    }

    pub(crate) fn bytes_after_register(&self) -> Vec<u8> {
        let Ledger {
            work,
            fleet,
            order,
            agreed_time,
            membership,
            vouches,
            watermarks,
            under_rules_5,
            time_to_set: _,
            unkept: _,
        } = self;
        let rest = (fleet, order, agreed_time, membership, vouches, watermarks, under_rules_5);
        match work.register {
            Some(_) => codec::encode(&(work.after_register(), rest)),
            None => codec::encode(self),
        }
    }

    /// The fleet that people sign for: this one, unless it was refounded.
    pub fn first_fleet(&self) -> Hash {
        self.work.first_fleet().unwrap_or(self.fleet)
    }

    /// Those from which this one was refounded.
    pub fn former_fleets(&self) -> &[Hash] {
        &self.work.former_fleets
    }

    /// None in a trial fleet.
    pub fn register(&self) -> Option<&Arc<Register>> {
        self.work.register.as_ref()
    }

    /// What a fleet that inherits an `earlier` ledger should not go by.
    pub fn doubts_of(&self, earlier: &Ledger) -> Vec<Doubt> {
        let Some((ours, theirs)) = self.register().zip(earlier.register()) else {
            return Vec::new();
        };
        let is_due = |it: &Doubt| {
            (it.is_outdated_by(ours)
                || it.has_gained_a_tie(theirs, ours)
                || self.work.restored.doubts(it))
                && !earlier.work.restored.doubts(it)
        };
        Doubt::all(theirs).filter(is_due).collect()
    }

    pub fn lockout_on(&self, turbine: &str) -> Option<&Lockout> {
        self.work.lockouts.on(turbine)
    }

    pub fn worksite<'a>(&'a self, lockout: &'a Lockout) -> Worksite<'a> {
        Worksite::of(lockout, &self.work, self.roster())
    }

    /// Whether an entry made a lockout, a dispatch, a lock or a stop that no longer stands whole.
    pub fn has_ended(&self, Entry { proposal, refusal, position, .. }: &Entry) -> bool {
        let (id, is_over) = (proposal.id(), |grant| self.work.lockouts.around(grant).is_none());
        let has_ended = match proposal.decision() {
            Decision::StopWork { .. } => self.stops().all(|it| it.id != id),
            _ if proposal.request().locks_out_and_dispatches().is_some() => {
                is_over(dispatch_made_with(id))
            }
            Decision::Lockout { .. }
            | Decision::LockoutGroup { .. }
            | Decision::Dispatch { .. }
            | Decision::Relieve { .. }
            | Decision::LockOn { .. } => proposal.grants().any(is_over),
            _ => false,
        };
        has_ended && refusal.is_none() && *position <= self.position()
    }

    /// Whether a turbine has a plant, if that is known. Only rules 9 keep it.
    pub fn has_a_plant(&self, turbine: &str) -> Option<bool> {
        self.work.has_a_plant(turbine)
    }

    /// The register's turbines that have a plant. None before rules 9.
    pub fn plants(&self) -> Option<impl Iterator<Item = &String>> {
        let rows = self.register().into_iter().flat_map(|it| it.turbines()).map(|it| &it.name);
        let marked = rows.filter(|it| self.has_a_plant(it) == Some(true));
        (Edition::of(self.roster()) >= Edition::Rules9).then_some(marked)
    }

    /// The groups that can't be locked out, since a change in several parts has yet to finish them.
    pub fn unfinished_groups(&self) -> impl Iterator<Item = &String> {
        self.work.unfinished_groups()
    }

    /// Whether a manual report counts for this lockout only while the plant bears it out.
    pub fn needs_its_plant(&self, lockout: &Lockout) -> bool {
        self.work.needs_its_plant(lockout)
    }

    /// Whether that would be so once the turbine's plant had been heard.
    pub fn may_need_its_plant(&self, lockout: &Lockout) -> bool {
        self.work.may_need_its_plant(lockout)
    }

    /// The position that a manual report or a proving must name: that of the lockout's last retraction, or
    /// else of the plant's bar that the lockout began under.
    pub fn bar_to_answer(&self, lockout: &Lockout) -> Option<u64> {
        lockout.retraction.or(self.work.inherited_bar(lockout))
    }

    /// The change, with each group that it takes a turbine out of, if the rules in force ask for those.
    pub fn naming_what_it_leaves(&self, change: Amendment) -> Amendment {
        let register = self.register().filter(|_| Edition::of(self.roster()) >= Edition::Rules9);
        Amendment {
            leaves: change.leaving(register.into_iter().flat_map(|it| it.turbines())),
            ..change
        }
    }

    /// Whether any turbine can be safe to board. That takes a register, and a head that was judged by rules 8.
    pub fn gives_permits(&self) -> bool {
        self.work.gives_permits()
    }

    /// Whether a bar stands on the turbine, which no isolation report has answered.
    pub fn is_retracted(&self, turbine: &str) -> bool {
        self.work.lockouts.is_retracted(turbine)
    }

    /// Each turbine that has a bar, with the person whose that is.
    pub fn bars(&self) -> impl Iterator<Item = (&String, Option<String>)> {
        self.work.lockouts.bars()
    }

    /// Each member that has barred over 16 turbines of other platforms with no enrolled person's signature,
    /// and those turbines. A turbine leaves the list when its bar is answered.
    pub fn mass_bars(&self) -> impl Iterator<Item = (MemberId, Vec<&String>)> {
        let all = self.work.supplement.iter().flat_map(|it| it.mass_bars());
        all.filter(|(member, _)| self.roster().active(*member).is_some())
    }

    /// Each NOT isolated that the order has refused and nobody has made good, with the member that brought it.
    pub fn unheeded(&self) -> impl Iterator<Item = (MemberId, &Unheeded)> {
        let all = self.work.supplement.iter().flat_map(|it| it.unheeded(self.agreed_time));
        all.filter(|(_, it)| !it.is_a_stop())
    }

    /// As [`Ledger::unheeded`], for stops.
    pub fn refused_stops(&self) -> impl Iterator<Item = (MemberId, &Unheeded)> {
        let all = self.work.supplement.iter().flat_map(|it| it.unheeded(self.agreed_time));
        all.filter(|(_, it)| it.is_a_stop())
    }

    /// Those that are final and have not been lifted, oldest first.
    pub fn stops(&self) -> impl Iterator<Item = &Stop> {
        self.work.stops()
    }

    pub fn stop_on(&self, turbine: &str) -> Option<&Stop> {
        self.stops().find(|it| self.work.covers(it, turbine))
    }

    /// Whether a stop covers its turbine, or another turbine of its string.
    pub fn is_under(&self, lockout: &Lockout, stop: &Stop) -> bool {
        self.worksite(lockout).is_under(stop)
    }

    /// Those of which some part is locked out.
    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.work.supplement.iter().flat_map(|it| it.groups.iter())
    }

    pub fn group_of(&self, lockout: &Lockout) -> Option<&Group> {
        self.work.group_of(lockout)
    }

    /// The other parts of its group that are still locked out.
    pub fn other_parts(&self, lockout: &Lockout) -> impl Iterator<Item = &Lockout> + use<'_> {
        self.work.other_parts(lockout)
    }

    /// None once the part is released.
    pub fn lockout_of(&self, part: &Part) -> Option<&Lockout> {
        part.live(&self.work.lockouts)
    }

    /// What an override of this lockout must name as seen.
    pub fn seen_by_override(&self, lockout: &Lockout, release: bool) -> Aboard {
        self.work.seen_by_override(lockout, release)
    }

    /// What a permit for it would rest on, by the order alone. None if it may not be boarded.
    pub fn basis_to_board(&self, lockout: &Lockout, now: Timestamp) -> Option<Basis> {
        self.work.basis_to_board(lockout, now)
    }

    /// The locks that are not where their owners were sent, by turbine.
    pub fn strays(&self, now: Timestamp) -> Vec<Stray<'_>> {
        self.work.strays(now)
    }

    /// Those with a lock on it who are of its crew, as the register stands.
    pub fn permitted(&self, lockout: &Lockout) -> Vec<String> {
        self.work.permitted(lockout)
    }

    /// The position of the last resume, or 0.
    pub fn resumed_at(&self) -> u64 {
        self.work.resumed_at()
    }

    /// Whether a passkey counts for it only if it is used on the signing page.
    pub fn needs_signing_page(&self, decision: &Decision) -> bool {
        self.work.needs_signing_page(decision, Edition::of(self.roster()))
    }

    /// Gives the sentences that the signing page is to show, by the rules in force.
    pub fn words(&self) -> impl Fn(&Request) -> Vec<String> + use<> {
        let edition = Edition::of(self.roster());
        move |request| words::by(edition, request)
    }

    /// What a change of the register must name, besides the rows that it replaces.
    pub fn revisions(&self) -> Option<&Revisions> {
        self.work.revisions(Edition::of(self.roster()))
    }

    /// Whether no plant's isolation report counts for it until it has had one by hand.
    pub fn is_unchecked(&self, turbine: &str) -> bool {
        self.work.is_unchecked(turbine, Edition::of(self.roster()))
    }

    pub fn vessel_of(&self, crew: &str) -> Option<MemberId> {
        self.roster().by_name(self.register()?.vessel_of_crew(crew)?)
    }

    /// Whose key it is, or was until it ended.
    pub fn owner_of(&self, fingerprint: &str) -> Option<&str> {
        self.work.owner_of(fingerprint)
    }

    pub(crate) fn work(&self) -> &Work {
        &self.work
    }

    /// The keys that wait to be enrolled.
    pub fn offers(&self) -> impl Iterator<Item = &Offer> {
        self.work.offers.iter().filter(|offer| self.agreed_time <= offer.until)
    }

    /// When, and at which node, this person last signed something that was ordered.
    pub fn last_signed(&self, person: &str) -> Option<(Timestamp, MemberId)> {
        self.work.spent.last(person)
    }

    pub fn fleet(&self) -> Hash {
        self.fleet
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.membership.roster
    }

    pub fn order(&self) -> &Peaks {
        &self.order
    }

    pub fn position(&self) -> u64 {
        self.order.size()
    }

    pub fn order_hash(&self) -> Hash {
        self.order.root()
    }

    pub fn agreed_time(&self) -> Timestamp {
        self.agreed_time
    }

    /// The live ones, by turbine.
    pub fn lockouts(&self) -> impl Iterator<Item = &Lockout> {
        self.work.lockouts.iter()
    }

    /// Oldest first.
    pub fn expulsions(&self) -> &[Expulsion] {
        &self.membership.expulsions
    }

    pub fn readiness(&self) -> &Readiness {
        &self.membership.readiness
    }

    pub fn vouches(&self) -> &Vouches {
        &self.vouches
    }

    /// Whom ordering this evidence would expel, if it holds. No signature is checked.
    pub fn convictable(&self, evidence: &Evidence) -> MemberSet {
        self.membership.convictable(evidence, self.agreed_time)
    }

    /// Those by which a member can still be convicted.
    pub fn liable_keys(&self, member: MemberId) -> impl Iterator<Item = PublicKey> {
        self.membership.liable_keys(member, self.agreed_time)
    }

    /// How many times a member has been expelled.
    pub fn convictions(&self) -> usize {
        self.expulsions().iter().map(|expulsion| expulsion.members.len()).sum()
    }

    /// Exact for each author's recent starts. See [`Ledger::is_spent`] for the older ones.
    pub fn has_judged(&self, origin: &Origin) -> bool {
        self.watermarks.has_judged(origin)
    }

    /// Whether ordering this proposal would do nothing. Once it is ordered, that is for ever.
    pub fn is_spent(&self, proposal: &Proposal) -> bool {
        self.has_judged(&proposal.origin())
            || Some(proposal.made()) <= self.watermarks.horizon(&proposal.origin())
            || self.work.withdrawn.contains(proposal)
            || self.work.forwarded.contains(proposal)
    }

    /// Whether it is older than the starts that are remembered. Then it will get no entry that it
    /// does not have by now.
    pub fn is_too_old(&self, proposal: &Proposal) -> bool {
        let origin = proposal.origin();
        Some(proposal.made()) <= self.watermarks.horizon(&origin)
            && self.roster().get(origin.author).is_some_and(|it| has_its_marks(origin.start, it))
    }

    /// Where a member's proposal with this idempotency key was judged, if that was lately.
    pub fn position_under(&self, author: MemberId, key: KeyHash) -> Option<u64> {
        self.work.repeats.position(author, key)
    }

    /// The position of the last of a member's idempotency keys that only the order still has.
    pub fn keys_forgotten(&self, author: MemberId) -> u64 {
        self.work.repeats.forgotten(author)
    }

    /// Whether the first under its key may be one that its author did not know, and that is forgotten.
    pub fn may_repeat_unseen(&self, proposal: &Proposal) -> bool {
        self.work.repeats.may_have_forgotten(proposal, self.searched_by(proposal))
    }

    /// How far its author knew of no other entry under its key. Release 0.2.0 claimed to know them all, but
    /// it can have seen none of rules 7. A draft's own key has no other, since its signatures serve once.
    fn searched_by(&self, proposal: &Proposal) -> u64 {
        let drafts = || proposal.request().draft_key(self.first_fleet(), proposal.author());
        match (proposal.searched(), self.work.annex.opened_after) {
            (u64::MAX, Some(last)) if proposal.key() != Some(KeyHash::of(&drafts())) => last,
            (searched, _) => searched,
        }
    }

    /// Whether `member` can still forward what was signed with `key`.
    pub fn may_forward(&self, member: MemberId, key: PublicKey) -> bool {
        self.roster().active(member).is_some() && self.work.forwarded.has_room(member, key)
    }

    /// Whether `author` can trust a proposal of this date to [`Memory::Passing`](crate::Memory).
    pub fn is_well_dated(&self, author: MemberId, made: Timestamp) -> bool {
        let key = self.roster().get(author).map(|member| member.key);
        key.is_none_or(|key| self.watermarks.is_well_dated(author, key, made))
    }

    pub fn checkpoint(&self, head: Height) -> Checkpoint {
        Checkpoint::of(self, head)
    }
}
