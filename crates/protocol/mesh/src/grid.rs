//! The square that puts every member within two hops of every other, by two separate paths.
//!
//! Platforms fill the cells of a square, and are the *relays* of their row and their column. Those
//! left over, and all vessels, share a cell with a relay: they belong to its two *lines*, and relay
//! for nobody. Any row crosses any column, so a member linked to the relays of its own two lines is
//! linked to a relay of every line.

use tidewatch_fleet::{MemberId, MemberSet, Roster};

/// Rows are numbered first, and then columns.
pub type Line = usize;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Grid {
    side: usize,
    /// By cell, row after row.
    relays: Vec<MemberId>,
    /// By member.
    cells: Vec<usize>,
    /// By line: the active members.
    members: Vec<MemberSet>,
}

impl Grid {
    pub fn of(roster: &Roster) -> Grid {
        // A platform's seat counts those that have left, so that a change of roster moves few.
        let seats = roster.iter().filter(|(_, member)| member.address.is_some());
        let seats: Vec<_> = seats.map(|(id, _)| roster.active(id).map(|_| id)).collect();
        let side = seats.iter().flatten().count().isqrt();
        if side == 0 {
            return Grid::default();
        }
        // A square that shrinks loses its last rows and columns, and the rest stay in their lines.
        let widest = seats.len().isqrt();
        let (inside, outside): (Vec<_>, Vec<_>) = seats
            .into_iter()
            .enumerate()
            .partition(|(at, _)| at / widest < side && at % widest < side);
        let mut spare = outside.into_iter().filter_map(|(_, it)| it);
        let relays: Vec<_> =
            inside.into_iter().filter_map(|(_, it)| it.or_else(|| spare.next())).collect();

        let shared_cell = |id: usize| id % side * side + (id + id / side) % side;
        let mut cells: Vec<_> = (0..roster.members.len()).map(shared_cell).collect();
        relays.iter().enumerate().for_each(|(cell, relay)| cells[relay.index()] = cell);
        let mut grid = Grid { side, relays, cells, members: vec![MemberSet::new(); 2 * side] };
        for (member, _) in roster.all_active() {
            for line in grid.lines_of(member) {
                grid.members[line].insert(member);
            }
        }
        grid
    }

    pub fn lines(&self) -> std::ops::Range<Line> {
        0..2 * self.side
    }

    /// Nought for a row, and one for a column.
    pub fn direction(&self, line: Line) -> usize {
        usize::from(line >= self.side)
    }

    /// Its row, and then its column. None in a fleet with no platforms.
    pub fn lines_of(&self, member: MemberId) -> impl Iterator<Item = Line> + use<> {
        let lines = self.cells.get(member.index()).map(|cell| self.lines_through(*cell));
        lines.into_iter().flatten()
    }

    pub fn is_relay(&self, member: MemberId) -> bool {
        self.cells.get(member.index()).is_some_and(|&cell| self.relays[cell] == member)
    }

    pub fn members(&self, line: Line) -> &MemberSet {
        &self.members[line]
    }

    pub fn relays(&self, line: Line) -> impl Iterator<Item = MemberId> + '_ {
        (0..self.side).map(move |step| self.relays[self.cell_along(line, step)])
    }

    /// The relay at which `line` crosses one of the lines of `member`.
    pub fn crossing(&self, member: MemberId, line: Line) -> Option<MemberId> {
        let cell = self.cells.get(member.index())?;
        let step = if line < self.side { cell % self.side } else { cell / self.side };
        Some(self.relays[self.cell_along(line, step)])
    }

    /// Those that a member links to: the relays of its lines, and their other members if it is a
    /// relay itself.
    pub fn partners(&self, member: MemberId) -> MemberSet {
        let in_line = self.lines_of(member).flat_map(|line| self.members(line).iter());
        let is_relay = self.is_relay(member);
        in_line.filter(|&other| other != member && (is_relay || self.is_relay(other))).collect()
    }

    fn lines_through(&self, cell: usize) -> [Line; 2] {
        [cell / self.side, self.side + cell % self.side]
    }

    fn cell_along(&self, line: Line, step: usize) -> usize {
        match line.checked_sub(self.side) {
            None => line * self.side + step,
            Some(column) => step * self.side + column,
        }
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

    #[test]
    fn every_member_is_linked_to_a_relay_of_every_line_and_to_few_others() {
        for (platforms, vessels) in [(1, 2), (4, 0), (14, 2), (105, 15), (420, 60), (875, 125)] {
            let roster = fleet(platforms, vessels);
            let grid = Grid::of(&roster);
            for (member, _) in roster.iter() {
                let partners = grid.partners(member);
                assert!(partners.len() <= 2 * (roster.members.len() / platforms.isqrt() + 1));
                assert!(partners.iter().all(|other| grid.partners(other).contains(member)));
                for line in grid.lines() {
                    let relay = grid.crossing(member, line).unwrap();
                    assert!(grid.relays(line).any(|it| it == relay));
                    assert!(relay == member || partners.contains(relay));
                }
            }
        }
    }

    #[test]
    fn a_removal_moves_only_the_links_of_two_members() {
        let mut roster = fleet(420, 60);
        let before = Grid::of(&roster);
        (roster.members[7].standing, roster.members[7].weight) = (Standing::Removed, 0);
        let (after, moved) = (Grid::of(&roster), MemberSet::from_iter([7, 400].map(MemberId)));
        for (id, _) in roster.iter().filter(|&(id, _)| !moved.contains(id)) {
            assert!(
                before.partners(id).symmetric_difference(&after.partners(id)).is_subset(&moved)
            );
        }
    }

    #[test]
    fn relays_that_are_left_in_a_smaller_square_are_still_partners() {
        let mut roster = fleet(420, 60);
        let before = Grid::of(&roster);
        for member in roster.members.iter_mut().skip(1).step_by(3) {
            (member.standing, member.weight) = (Standing::Expelled, 0);
        }
        let (after, first) = (Grid::of(&roster), MemberId(0));
        assert_eq!((before.side, after.side), (20, 16));
        assert!(before.partners(first).overlap(&after.partners(first)) >= 20);
    }

    #[test]
    fn a_fleet_of_vessels_has_no_lines() {
        let grid = Grid::of(&fleet(0, 2));
        assert!(grid.lines().is_empty() && grid.partners(MemberId(0)).is_empty());
    }
}
