//! When two names are one.
//!
//! If `T042` and `T-42` could be locked out apart, two crews could stand on one turbine with every
//! rule obeyed. So names are compared without their case, their punctuation, and the zeros that
//! lead a group of digits. They are ASCII, since a Cyrillic T looks just like ours.
//!
//! Which zeros lead depends on whether the punctuation has gone: `A01-02` is `A1-2`, and it is also
//! `A0102`. So a name has two forms, and two names are one if either agrees. No single form would
//! do, since it would make one of `A12` and `A102`.

use std::collections::BTreeMap;

pub(crate) const NAME_BYTES_MAX: usize = 64;

/// The form under which a name is filed. To compare two, use [`is_same_name`].
pub fn canonical(name: &str) -> String {
    join(without_leading_zeros(name.bytes())).map(char::from).collect()
}

/// The other form, in which punctuation does not even part two groups of digits.
pub(crate) fn joined(name: &str) -> String {
    join(name.bytes()).map(char::from).collect()
}

pub fn is_same_name(one: &str, other: &str) -> bool {
    let (ones, others) = (one.bytes(), other.bytes());
    join(ones.clone()).eq(join(others.clone()))
        || join(without_leading_zeros(ones)).eq(join(without_leading_zeros(others)))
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

/// Values by name, under any spelling. No two of its names may be one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Index<T> {
    by_canonical: BTreeMap<String, T>,
    by_joined: BTreeMap<String, T>,
}

impl<T> Default for Index<T> {
    fn default() -> Index<T> {
        Index { by_canonical: BTreeMap::new(), by_joined: BTreeMap::new() }
    }
}

impl<T: Clone> Index<T> {
    pub fn get(&self, name: &str) -> Option<&T> {
        self.by_canonical.get(&canonical(name)).or_else(|| self.by_joined.get(&joined(name)))
    }

    pub fn insert(&mut self, name: &str, value: T) {
        self.by_canonical.insert(canonical(name), value.clone());
        self.by_joined.insert(joined(name), value);
    }

    /// By the spelling under which it was inserted.
    pub fn remove(&mut self, name: &str) {
        self.by_canonical.remove(&canonical(name));
        self.by_joined.remove(&joined(name));
    }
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
}
