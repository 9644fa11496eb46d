//! One author's live insertions into a set, left as the bytes that they are in a page.
//!
//! Every node applies every change to every set, and most changes touch one element. So changes
//! are noted beside the bytes, and packing copies the rest without making anything of it.
//!
//! ```text
//! insertions = (element, position of its stream in the version vector, sequence, nonce)..., sorted
//! ```

use std::collections::BTreeMap;
use std::iter;

use super::limits::{self, INSERTIONS_MAX};
use super::pack::{Pack, Unpack};
use super::tag::Dot;
use super::vector::VersionVector;

#[derive(Debug, Clone, Default)]
pub struct Insertions {
    packed: Vec<u8>,
    /// By which `packed` names its streams.
    vector: VersionVector,
    /// The elements whose insertions are no longer those in `packed`, with what they are now.
    changed: BTreeMap<String, Vec<Dot>>,
}

impl Insertions {
    /// They end at the first that is malformed, out of order or past a limit, on every node alike.
    pub(super) fn unpack(packed: &[u8], vector: &VersionVector) -> Insertions {
        Insertions { packed: packed.into(), vector: vector.clone(), changed: BTreeMap::new() }
    }

    /// `vector` must have grown from the one that they were unpacked by.
    pub(super) fn pack(&self, vector: &VersionVector) -> Vec<u8> {
        let mut to = Vec::with_capacity(self.packed.len() + 32 * self.changed.len());
        let mut rest = Unpack(&self.packed);
        for (element, dots) in &self.changed {
            to.extend_from_slice(take_while(&mut rest, |it| it < element.as_bytes()));
            take_while(&mut rest, |it| it == element.as_bytes());
            for dot in dots {
                to.chunk(element.as_bytes());
                vector.pack_place(dot.place, &mut to);
                to.uint(dot.nonce.into());
            }
        }
        to.extend_from_slice(rest.0);
        to
    }

    /// Replaces every insertion of an element, by one or by none.
    pub(super) fn replace(&mut self, element: String, dot: Option<Dot>) {
        self.changed.insert(element, dot.into_iter().collect());
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Dot)> {
        let (mut rest, mut last, mut times) = (Unpack(&self.packed), "", 0);
        let unpack = move || {
            let element = str::from_utf8(rest.chunk().ok()?).ok()?;
            times = if element == last { times + 1 } else { 1 };
            if element < last || times > INSERTIONS_MAX || limits::text(element).is_err() {
                return None;
            }
            last = element;
            let place = self.vector.unpack_place(&mut rest).ok()?;
            Some((element, Dot { place, nonce: rest.narrow().ok()? }))
        };
        let unchanged = iter::from_fn(unpack).fuse().filter(|it| !self.changed.contains_key(it.0));
        let changed =
            self.changed.iter().flat_map(|(it, dots)| dots.iter().map(|&dot| (&**it, dot)));
        let (mut unchanged, mut changed) = (unchanged.peekable(), changed.peekable());
        iter::from_fn(move || {
            let first = unchanged.next_if(|it| changed.peek().is_none_or(|next| it < next));
            first.or_else(|| changed.next())
        })
    }

    /// Takes out the insertions at these positions, which are in order.
    pub(super) fn remove_at(&mut self, positions: &[u32]) {
        let (mut listed, mut gone) = (positions.iter().peekable(), BTreeMap::<_, Vec<_>>::new());
        for ((element, dot), at) in self.iter().zip(0..) {
            if listed.next_if_eq(&&at).is_some() {
                gone.entry(element.to_owned()).or_default().push(dot);
            }
        }
        // Joined branches may have left an element several, of which some stay.
        let mut left: BTreeMap<_, Vec<_>> =
            gone.keys().map(|it| (it.clone(), Vec::new())).collect();
        for (element, dot) in self.iter() {
            if gone.get(element).is_some_and(|dots| dots.binary_search(&dot).is_err()) {
                left.get_mut(element).into_iter().for_each(|dots| dots.push(dot));
            }
        }
        self.changed.extend(left);
    }
}

impl PartialEq for Insertions {
    fn eq(&self, other: &Insertions) -> bool {
        self.iter().eq(other.iter())
    }
}

/// Of too many of one element, the first are kept.
impl<'a> FromIterator<(&'a str, Dot)> for Insertions {
    fn from_iter<I: IntoIterator<Item = (&'a str, Dot)>>(insertions: I) -> Insertions {
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        for (element, dot) in insertions {
            let dots = changed.entry(element.to_owned()).or_default();
            if dots.len() < INSERTIONS_MAX && !dots.contains(&dot) {
                dots.push(dot);
            }
        }
        changed.values_mut().for_each(|dots| dots.sort_unstable());
        Insertions { changed, ..Insertions::default() }
    }
}

/// The bytes of the next insertions, for as long as their elements pass `test`.
fn take_while<'a>(rest: &mut Unpack<'a>, test: impl Fn(&[u8]) -> bool) -> &'a [u8] {
    let (whole, mut ahead) = (rest.0, *rest);
    while ahead.chunk().is_ok_and(&test) && (0..3).all(|_| ahead.uint().is_ok()) {
        *rest = ahead;
    }
    &whole[..whole.len() - rest.0.len()]
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use tidewatch_fleet::StartId;

    use super::*;
    use crate::state::vector::Place;

    proptest! {
        /// Nodes fold the same batches in different groups, and must come to the same bytes.
        #[test]
        fn the_bytes_are_those_of_a_plain_set_however_often_it_was_packed_on_the_way(
            steps in prop::collection::vec(("[a-c]{0,2}", 0..3u8, 0..6u32, any::<bool>()), 0..30),
        ) {
            let place = Place { start: StartId(1), sequence: 1 };
            let vector = VersionVector::of(vec![place]).unwrap();
            let mut plain = BTreeSet::from([0, 1].map(|nonce| ("b".to_owned(), Dot { place, nonce })));
            let of = |plain: &BTreeSet<(String, Dot)>| -> Insertions {
                plain.iter().map(|(element, dot)| (&**element, *dot)).collect()
            };
            let mut insertions = of(&plain);
            for (element, verb, number, is_packed) in steps {
                if verb == 0 {
                    plain.iter().nth(number as usize).cloned().map(|it| plain.remove(&it));
                    insertions.remove_at(&[number]);
                } else {
                    let dot = (verb == 1).then_some(Dot { place, nonce: number });
                    plain.retain(|it| it.0 != element);
                    plain.extend(dot.map(|dot| (element.clone(), dot)));
                    insertions.replace(element, dot);
                }
                if is_packed {
                    insertions = Insertions::unpack(&insertions.pack(&vector), &vector);
                }
                prop_assert_eq!(&insertions, &of(&plain));
            }
            prop_assert_eq!(insertions.pack(&vector), of(&plain).pack(&vector));
        }
    }
}
