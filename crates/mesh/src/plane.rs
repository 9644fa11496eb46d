//! A design that puts every member within two hops of every other.
//!
//! Random links are wasteful: at a degree of 24, a third of 480 members are three hops apart. In a
//! finite projective plane any two lines meet. So platforms *hold* its points, each point is paired
//! with a line, and a member's *partners* are the holders of its line. Any two members then share a
//! partner. Vessels and spare platforms are *guests* at a point: they take its line and relay for
//! nobody.
//!
//! The plane is in Singer's form. Its points are the numbers modulo q² + q + 1, and two are
//! partners if their sum is in a set whose differences give each other number exactly once.

use tidewatch_fleet::{MemberId, MemberSet, Roster};

/// The members that `me` should link to. There are none if the fleet is so small that random links
/// do as well, or so large that a holder would need well over `degree` links.
pub(crate) fn partners(roster: &Roster, me: MemberId, degree: usize) -> MemberSet {
    let members: Vec<MemberId> = roster.all_active().map(|(id, _)| id).collect();
    let can_hold = |&id: &MemberId| roster.get(id).is_some_and(|it| it.address.is_some());
    let platforms: Vec<MemberId> = members.iter().copied().filter(can_hold).collect();
    let plane = Plane::within(platforms.len()).filter(|plane| {
        members.len() * 3 > degree.pow(2)
            && members.len() * plane.sums.len() <= plane.points * (degree + degree / 8)
    });
    let Some(plane) = plane else { return MemberSet::new() };

    let holders = plane.seat(&platforms);
    let held = |member| holders.iter().position(|&holder| holder == member);
    let point_of = |member: MemberId| held(member).unwrap_or(member.index() % plane.points);
    let line = plane.line(point_of(me));
    let is_partner = |&other: &MemberId| {
        other != me
            && line.contains(&point_of(other))
            && (held(me).is_some() || held(other).is_some())
    };
    members.into_iter().filter(is_partner).collect()
}

struct Plane {
    points: usize,
    sums: Vec<usize>,
}

impl Plane {
    /// The largest of prime order that has at most this many points.
    fn within(points_max: usize) -> Option<Plane> {
        let points = |order: usize| order * order + order + 1;
        let is_prime = |&order: &usize| (2..order).all(|factor| order % factor != 0);
        let order =
            (2..).take_while(|&order| points(order) <= points_max).filter(is_prime).last()?;
        let points = points(order);
        // Singer: such a set is where a cubic recurrence of full period passes through zero.
        let mut recurrences = (0..order.pow(3)).map(|n| [n / order / order, n / order, n]);
        recurrences.find_map(|[a, b, c]| {
            let next = |&[x, y, z]: &[usize; 3]| Some([y, z, (c * x + b * y + a * z) % order]);
            let terms = std::iter::successors(Some([0, 0, 1]), next).take(points);
            let sums = terms.enumerate().filter(|(_, term)| term[0] == 0).map(|(at, _)| at);
            Some(Plane { points, sums: sums.collect() }).filter(Plane::lines_meet_once)
        })
    }

    fn lines_meet_once(&self) -> bool {
        let mut seen = vec![false; self.points];
        let mut pairs = self.sums.iter().flat_map(|x| self.sums.iter().map(move |y| (x, y)));
        self.sums.len() * self.sums.len().saturating_sub(1) == self.points - 1
            && pairs.all(|(x, y)| {
                x == y || !std::mem::replace(&mut seen[(self.points + x - y) % self.points], true)
            })
    }

    fn line(&self, point: usize) -> Vec<usize> {
        self.sums.iter().map(|sum| (self.points + sum - point) % self.points).collect()
    }

    /// Each point's holder. A platform keeps the point of its own number, so that a change of
    /// roster moves few others.
    fn seat(&self, platforms: &[MemberId]) -> Vec<MemberId> {
        let (seated, spare) =
            platforms.split_at(platforms.partition_point(|it| it.index() < self.points));
        let (mut seated, mut spare) = (seated.iter().peekable(), spare.iter());
        let holder = |point| seated.next_if(|it| it.index() == point).or_else(|| spare.next());
        (0..self.points).filter_map(holder).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::{Standing, trial};

    use super::*;

    fn fleet(platforms: usize, vessels: usize) -> Roster {
        let mut roster = trial::genesis(&vec![1; platforms + vessels]).roster();
        roster.members[platforms..].iter_mut().for_each(|vessel| vessel.address = None);
        roster
    }

    fn all_partners(roster: &Roster) -> Vec<MemberSet> {
        roster.iter().map(|(id, _)| partners(roster, id, 24)).collect()
    }

    #[test]
    fn any_two_members_are_partners_or_share_a_platform() {
        for (platforms, vessels) in [(183, 20), (219, 31), (330, 40), (420, 60)] {
            let all = all_partners(&fleet(platforms, vessels));
            for (one, ours) in (0..).map(MemberId).zip(&all) {
                assert!(ours.len() <= 33);
                assert!(one.index() < platforms || ours.iter().all(|it| it.index() < platforms));
                for (other, theirs) in (0..).map(MemberId).zip(&all).take(one.index()) {
                    assert_eq!(ours.contains(other), theirs.contains(one));
                    let is_shared =
                        ours.intersection(theirs).iter().any(|it| it.index() < platforms);
                    assert!(ours.contains(other) || is_shared, "{one} and {other}");
                }
            }
        }
    }

    #[test]
    fn a_removal_moves_only_the_links_of_two_members() {
        let mut roster = fleet(420, 60);
        let before = all_partners(&roster);
        (roster.members[7].standing, roster.members[7].weight) = (Standing::Removed, 0);
        let moved = MemberSet::from_iter([MemberId(7), MemberId(381)]);
        for ((id, _), (before, after)) in
            roster.iter().zip(before.iter().zip(all_partners(&roster)))
        {
            assert!(moved.contains(id) || before.symmetric_difference(&after).is_subset(&moved));
        }
    }

    #[test]
    fn fleets_too_small_or_too_large_leave_their_links_to_chance() {
        for roster in [fleet(105, 15), fleet(875, 125)] {
            assert!(partners(&roster, MemberId(0), 24).is_empty());
        }
    }
}
