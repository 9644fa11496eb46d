//! When two names are one.
//!
//! If `T042` and `T-42` could be locked out apart, two crews could stand on one turbine with every
//! rule obeyed. So names are compared without their case, their punctuation, and the zeros that
//! lead a group of digits. They are ASCII, since a Cyrillic T looks just like ours.
//!
//! Which zeros lead depends on whether the punctuation has gone: `A01-02` is `A1-2`, and it is also
//! `A0102`. So `A1-2` is any name that runs its groups together with zeros between. No single form
//! would do, since it would make one of `A12` and `A102`, or of `A1-1` and `A10-1`.

use std::collections::BTreeMap;

pub(crate) const NAME_BYTES_MAX: usize = 64;

/// The form under which a name is filed. To compare two, use [`is_same_name`].
pub fn canonical(name: &str) -> String {
    join(without_leading_zeros(name.bytes())).map(char::from).collect()
}

/// The other form, in which punctuation does not even part two groups of digits.
fn joined(name: &str) -> String {
    join(name.bytes()).map(char::from).collect()
}

pub fn is_same_name(one: &str, other: &str) -> bool {
    skeleton(one).eq(skeleton(other)) && agree(&gaps(one), &gaps(other))
}

/// Whether all that could be meant by one could be meant by the other.
pub fn has_same_readings(one: &str, other: &str) -> bool {
    key(one) == key(other)
}

/// The same for two names exactly if they have the same readings. For most it is the canonical form.
pub(crate) fn readings(name: &str) -> String {
    let plain = canonical(name);
    if has_same_readings(name, &plain) {
        return plain;
    }
    let parts = String::from_iter(gaps(name).iter().map(|it| if it.is_parted { '-' } else { '.' }));
    format!("{plain} {} {parts}", joined(name))
}

/// What every spelling of a name has.
pub fn skeleton(name: &str) -> impl Iterator<Item = u8> {
    name.bytes().filter(|&it| !is_filler(it.into())).map(|it| it.to_ascii_uppercase())
}

fn is_filler(character: char) -> bool {
    character == '0' || !character.is_ascii_alphanumeric()
}

/// What stands before, between or after those.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Gap {
    /// How many zeros it has in each form.
    canonical: usize,
    joined: usize,
    /// Punctuation parts two groups of digits here.
    is_parted: bool,
}

fn gaps(name: &str) -> Vec<Gap> {
    let zeros = |form: String| Vec::from_iter(form.split(|it| it != '0').map(str::len));
    let mut parted = vec![false];
    let (mut is_in_number, mut is_after_mark) = (false, false);
    for character in name.chars() {
        if character.is_ascii_alphanumeric() {
            let is_digit = character.is_ascii_digit();
            let last = parted.len() - 1;
            parted[last] |= is_in_number && is_after_mark && is_digit;
            is_in_number = is_digit && (is_in_number || character != '0');
        }
        is_after_mark = !character.is_ascii_alphanumeric();
        parted.extend((!is_filler(character)).then_some(false));
    }
    let all = zeros(canonical(name)).into_iter().zip(zeros(joined(name))).zip(parted);
    all.map(|((canonical, joined), is_parted)| Gap { canonical, joined, is_parted }).collect()
}

fn agree(ones: &[Gap], others: &[Gap]) -> bool {
    let pads = |it: &Gap, to: &Gap| it.is_parted && !to.is_parted && it.canonical <= to.joined;
    ones.iter().zip(others).all(|(one, other)| {
        one.canonical == other.canonical
            || one.joined == other.joined
            || pads(one, other)
            || pads(other, one)
    })
}

fn join(name: impl Iterator<Item = u8>) -> impl Iterator<Item = u8> {
    without_leading_zeros(name.filter(u8::is_ascii_alphanumeric)).map(|it| it.to_ascii_uppercase())
}

fn without_leading_zeros(name: impl Iterator<Item = u8>) -> impl Iterator<Item = u8> {
    let (mut rest, mut is_in_number) = (name.peekable(), false);
    std::iter::from_fn(move || {
        let mut byte = rest.next()?;
        while byte == b'0'
            && !is_in_number
            && let Some(next) = rest.next_if(u8::is_ascii_digit)
        {
            byte = next;
        }
        is_in_number = byte.is_ascii_digit();
        Some(byte)
    })
}

/// Values by name, under any spelling.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Index<T>(BTreeMap<(Vec<u8>, Vec<Gap>), T>);

impl<T> Default for Index<T> {
    fn default() -> Index<T> {
        Index(BTreeMap::new())
    }
}

impl<T> Index<T> {
    pub fn get(&self, name: &str) -> Option<&T> {
        self.all(name).next()
    }

    /// Under a spelling with the very same readings.
    pub fn exactly(&self, name: &str) -> Option<&T> {
        self.0.get(&key(name))
    }

    /// Of each name that it could mean.
    pub fn all(&self, name: &str) -> impl Iterator<Item = &T> + use<'_, T> {
        let (skeleton, gaps) = key(name);
        let from = self.0.range((skeleton.clone(), Vec::new())..);
        let alike = from.take_while(move |((it, _), _)| *it == skeleton);
        alike.filter(move |((_, its), _)| agree(its, &gaps)).map(|(_, value)| value)
    }

    /// Gives what was there under a spelling with the very same readings.
    pub fn insert(&mut self, name: &str, value: T) -> Option<T> {
        self.0.insert(key(name), value)
    }

    /// By such a spelling.
    pub fn remove(&mut self, name: &str) -> Option<T> {
        self.0.remove(&key(name))
    }
}

fn key(name: &str) -> (Vec<u8>, Vec<Gap>) {
    (skeleton(name).collect(), gaps(name))
}

pub(crate) fn is_well_formed(name: &str) -> bool {
    let is_word = |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_graphic());
    name.len() <= NAME_BYTES_MAX
        && name.split(' ').all(is_word)
        && name.bytes().any(|byte| byte.is_ascii_alphanumeric())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_case_punctuation_and_leading_zeros_are_ignored() {
        for name in ["T042", "t42", "T-042", "t 0042", "T-0-42", "T.4.2"] {
            assert_eq!(canonical(name), "T42", "{name}");
        }
        let apart = ["T0", "T402", "T420", "T4002", "42", "A01B02"].map(canonical);
        assert_eq!(apart, ["T0", "T402", "T420", "T4002", "42", "A1B2"]);
    }

    #[test]
    fn zeros_after_a_hyphen_may_be_read_either_way_and_that_merges_no_other_two() {
        for name in ["A1-2", "A12", "A0102", "a102", "A1-02"] {
            assert!(is_same_name("A01-02", name), "{name}");
        }
        assert!(!is_same_name("A12", "A102"));
    }

    #[test]
    fn groups_that_are_run_together_may_have_been_padded() {
        for name in ["A0102", "A001002", "A102"] {
            assert!(is_same_name("A1-2", name) && is_same_name(name, "A1-2"), "{name}");
        }
        assert!(is_same_name("A1-2-3", "A0102-03") && is_same_name("A1-0", "A0100"));
        for (one, other) in [("A1-1", "A10-1"), ("A10-2", "A12"), ("A1-B", "A10B"), ("A-1", "A10")]
        {
            assert!(!is_same_name(one, other), "{one} and {other}");
        }
    }
}
