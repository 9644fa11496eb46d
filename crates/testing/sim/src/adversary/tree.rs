//! Any message as a tree of named fields, which can be changed without knowing its type.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_content::{Data, Number, Serializer, Value};
use tidewatch_fleet::codec;
use tidewatch_node::MESSAGE_BYTES_MAX;
use tidewatch_node::wire::Message;

/// More than most lists may hold.
const PADDED_LEN: usize = 4_096;
const SCRAMBLES_MAX: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Change {
    /// Zero, absent or empty.
    Least,
    /// One less, or one element fewer.
    Less,
    /// One more, one element twice, or the other truth value.
    More,
    /// A number near a power of two, or a very long list.
    Most,
    /// Some rounds' worth more, or a long list whose elements all differ.
    Further,
    /// The same field of another message.
    Graft,
    /// Something of the right type from any kind of message, in its place or added to its list.
    Borrow,
    /// A member of the coalition, where there was a member's number.
    Accomplice,
}

/// A change that would do something to a field. The shallowest sort first.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Edit {
    pub depth: usize,
    /// A path such as `Summary.frontier.round`. All of a list's elements share one.
    pub field: String,
    pub change: Change,
}

#[derive(Clone, PartialEq)]
pub(super) struct Tree(Value<'static>);

impl Tree {
    pub fn of(value: &impl Serialize) -> Tree {
        Tree(Serializer::new().serialize(value).expect("any value is a tree"))
    }

    /// With telemetry taken out of its envelope.
    pub fn of_message(bytes: &[u8]) -> Option<Tree> {
        match codec::decode(bytes).ok()? {
            Message::Observed(envelope) => envelope.open().as_ref().map(Tree::of),
            message => Some(Tree::of(&message)),
        }
    }

    /// The message that this is now, given the `original` that it was made of.
    pub fn message(&self, original: &[u8]) -> Option<Vec<u8>> {
        let Ok(Message::Observed(_)) = codec::decode(original) else { return Some(self.bytes()) };
        let telemetry: tidewatch_observed::Message = codec::decode(&self.bytes()).ok()?;
        Some(codec::encode(&Message::Observed((&telemetry).into())))
    }

    pub fn bytes(&self) -> Vec<u8> {
        codec::encode(&self.0)
    }

    pub fn value<T: Serialize + DeserializeOwned>(&self) -> Option<T> {
        codec::decode(&self.bytes()).ok()
    }

    /// The variants that it opens with. Each takes one byte of its encoding.
    pub fn kind(&self) -> Vec<&str> {
        let (mut next, mut variants) = (Some(&self.0), Vec::new());
        while let Some(value) = next {
            let data = match value {
                Value::Struct(it) => &it.data,
                Value::Enum(it) => {
                    variants.push(&*it.variant);
                    &it.data
                }
                _ => break,
            };
            next = match data {
                Data::Unit => None,
                Data::NewType { value } => Some(value),
                Data::Tuple { values } => values.first(),
                Data::Struct { fields } => fields.first().map(|(_, value)| value),
            };
        }
        variants
    }

    pub fn edits(&mut self) -> BTreeSet<Edit> {
        let mut edits = BTreeSet::new();
        visit(&mut self.0, &mut String::new(), &mut |path, value| {
            let depth = path.matches(['.', '?', '[']).count();
            let changes = changes(value).iter().filter(|_| !path.is_empty());
            edits.extend(changes.map(|&change| Edit { depth, field: path.into(), change }));
        });
        edits
    }

    pub fn has_variant(&mut self, variant: &str) -> bool {
        let mut has = false;
        visit(&mut self.0, &mut String::new(), &mut |_, value| {
            has |= matches!(value, Value::Enum(it) if it.variant == variant);
        });
        has
    }

    /// Every struct in it, by the name of its type.
    pub fn parts(&mut self) -> Vec<(String, Tree)> {
        let mut parts = Vec::new();
        visit(&mut self.0, &mut String::new(), &mut |_, value| {
            if let Value::Struct(it) = value {
                parts.push((it.name.to_string(), Tree(value.clone())));
            }
        });
        parts
    }

    /// One of the values at this path.
    pub fn get(&mut self, field: &str, rng: &mut impl Rng) -> Option<Tree> {
        let mut found = None;
        self.edit(field, rng, |value, _| found = Some(Tree(value.clone())));
        found
    }

    /// Makes a change that needs no other message.
    pub fn alter(&mut self, field: &str, change: Change, accomplice: u16, rng: &mut impl Rng) {
        self.edit(field, rng, |value, rng| apply(change, value, accomplice, rng));
    }

    /// Makes a few changes at random. What they graft or borrow is `donor`'s, at the same field.
    pub fn scramble(&mut self, donor: &Tree, accomplice: u16, rng: &mut impl Rng) {
        for _ in 0..rng.random_range(1..=SCRAMBLES_MAX) {
            let Some(Edit { field, change, .. }) = an_edit(&self.edits(), rng).cloned() else {
                return;
            };
            let mut donor = donor.clone();
            match (change, donor.get(&format!("{field}[]"), rng), donor.get(&field, rng)) {
                (Change::Borrow, Some(element), _) => self.insert(&field, &element, rng),
                (Change::Borrow | Change::Graft, _, Some(part)) => self.replace(&field, &part, rng),
                (Change::Borrow | Change::Graft, ..) => {}
                _ => self.alter(&field, change, accomplice, rng),
            }
        }
    }

    pub fn replace(&mut self, field: &str, with: &Tree, rng: &mut impl Rng) {
        self.edit(field, rng, |value, _| *value = with.0.clone());
    }

    /// Into a list or an option, and otherwise in the value's place.
    pub fn insert(&mut self, field: &str, part: &Tree, rng: &mut impl Rng) {
        self.edit(field, rng, |value, _| insert(value, &part.0));
    }

    /// Hands over each struct of this name as its own type, to be changed in place.
    pub fn each<T: Serialize + DeserializeOwned>(
        &mut self,
        name: &str,
        mut edit: impl FnMut(T) -> T,
    ) {
        visit(&mut self.0, &mut String::new(), &mut |_, value| {
            if matches!(value, Value::Struct(it) if it.name == name)
                && let Ok(typed) = codec::decode(&codec::encode(value))
            {
                *value = Tree::of(&edit(typed)).0;
            }
        });
    }

    /// Edits one of the values at this path, if there is any.
    fn edit<R: Rng>(
        &mut self,
        field: &str,
        rng: &mut R,
        mut edit: impl FnMut(&mut Value<'static>, &mut R),
    ) {
        let mut count = 0;
        visit(&mut self.0, &mut String::new(), &mut |path, _| count += i32::from(path == field));
        let Some(mut ahead) = (0..count).choose(rng) else { return };
        visit(&mut self.0, &mut String::new(), &mut |path, value| {
            if path == field {
                if ahead == 0 {
                    edit(value, rng);
                }
                ahead -= 1;
            }
        });
    }
}

/// Each depth is as likely as any other, or the many leaves would crowd out the few branches.
pub(super) fn an_edit<'a>(edits: &'a BTreeSet<Edit>, rng: &mut impl Rng) -> Option<&'a Edit> {
    let depth = BTreeSet::from_iter(edits.iter().map(|it| it.depth)).into_iter().choose(rng)?;
    edits.iter().filter(|it| it.depth == depth).choose(rng)
}

fn insert(into: &mut Value<'static>, part: &Value<'static>) {
    if let Value::Struct(it) = into
        && let Data::NewType { value: Value::Seq(items) } = &mut it.data
    {
        return items.push(part.clone());
    }
    match into {
        Value::Seq(items) => items.push(part.clone()),
        Value::Option(inner) => *inner = Some(Box::new(part.clone())),
        _ => *into = part.clone(),
    }
}

type Visitor<'a> = dyn FnMut(&str, &mut Value<'static>) + 'a;

/// Children first, so that what is signed inside is dealt with before what is signed around it.
fn visit(value: &mut Value<'static>, path: &mut String, visitor: &mut Visitor) {
    descend(value, path, visitor);
    visitor(path, value);
}

fn descend(value: &mut Value<'static>, path: &mut String, visitor: &mut Visitor) {
    let len = path.len();
    match value {
        _ if is_bytes(value) => {}
        Value::Seq(items) => items.iter_mut().for_each(|it| child("[]", it, path, visitor)),
        Value::Map(pairs) => pairs.iter_mut().for_each(|it| child("[]", &mut it.1, path, visitor)),
        Value::Option(Some(inner)) => child("?", inner, path, visitor),
        Value::Tuple(items) => numbered(items, path, visitor),
        Value::Struct(it) => inside(&mut it.data, path, visitor),
        Value::Enum(it) => {
            path.push_str(if len > 0 { "." } else { "" });
            path.push_str(&it.variant);
            match &mut it.data {
                Data::NewType { value } => visit(value, path, visitor),
                data => inside(data, path, visitor),
            }
            path.truncate(len);
        }
        _ => {}
    }
}

fn inside(data: &mut Data<'static>, path: &mut String, visitor: &mut Visitor) {
    match data {
        Data::Unit => {}
        Data::NewType { value } => descend(value, path, visitor),
        Data::Tuple { values } => numbered(values, path, visitor),
        Data::Struct { fields } => {
            fields.iter_mut().for_each(|(name, it)| child(&format!(".{name}"), it, path, visitor));
        }
    }
}

fn numbered(values: &mut [Value<'static>], path: &mut String, visitor: &mut Visitor) {
    values.iter_mut().zip(0..).for_each(|(it, at)| child(&format!(".{at}"), it, path, visitor));
}

fn child(step: &str, value: &mut Value<'static>, path: &mut String, visitor: &mut Visitor) {
    path.push_str(step);
    visit(value, path, visitor);
    path.truncate(path.len() - step.len());
}

/// A hash, a key, a signature or packed data, whose single bytes are not worth naming.
fn is_bytes(value: &Value) -> bool {
    let is_byte = |it: &Value| matches!(it, Value::Number(Number::U8(_)));
    matches!(value, Value::Seq(items) | Value::Tuple(items) if items.len() > 2 && items.iter().all(is_byte))
}

fn changes(value: &Value) -> &'static [Change] {
    use Change::*;
    match value {
        Value::Bool(_) => &[More],
        Value::Number(_) => &[Least, Less, More, Most, Further, Graft],
        Value::String(_) => &[Least, More, Graft],
        Value::Option(Some(_)) => &[Least],
        Value::Option(None) => &[Graft, Borrow],
        Value::Seq(items) if items.is_empty() => &[Graft, Borrow],
        Value::Seq(_) => &[Least, Less, More, Most, Further, Borrow],
        Value::Map(_) => &[Least, Less, More, Most, Borrow],
        Value::Struct(it) => match &it.data {
            _ if it.name == "MemberId" => &[More, Most, Accomplice],
            Data::NewType { value: inner @ (Value::Number(_) | Value::Seq(_)) } => changes(inner),
            _ => &[Borrow],
        },
        Value::Tuple(_) | Value::Enum(_) => &[Graft],
        _ => &[],
    }
}

fn apply(change: Change, value: &mut Value<'static>, accomplice: u16, rng: &mut impl Rng) {
    match (value, change) {
        (Value::Bool(flag), _) => *flag = !*flag,
        (Value::Number(number), _) => apply_to_number(change, number, accomplice, rng),
        (Value::String(text), Change::Least) => *text = "".into(),
        (Value::String(text), _) => text.to_mut().push('x'),
        (Value::Option(inner), _) => *inner = None,
        (Value::Map(pairs), _) => resize(change, pairs, rng),
        (Value::Seq(items), Change::Further) => pad(items, rng),
        (Value::Seq(items), _) => resize(change, items, rng),
        (Value::Struct(it), _) => {
            if let Data::NewType { value } = &mut it.data {
                apply(change, value, accomplice, rng);
            }
        }
        _ => {}
    }
}

/// Each new element is the one before it, with one more in every number and other bytes in every hash.
fn pad(items: &mut Vec<Value<'static>>, rng: &mut impl Rng) {
    let Some(mut next) = items.last().cloned() else { return };
    let room = MESSAGE_BYTES_MAX / 2 / codec::encoded_len(&next).max(1);
    for _ in 0..room.min(PADDED_LEN >> rng.random_range(0..8)) {
        visit(&mut next, &mut String::new(), &mut |_, value| {
            let is_hash = is_bytes(value);
            match value {
                Value::Seq(bytes) | Value::Tuple(bytes) if is_hash => {
                    bytes[..2].fill_with(|| Value::Number(Number::U8(rng.random())))
                }
                Value::Number(_) => apply(Change::More, value, 0, rng),
                Value::Struct(it) => match &mut it.data {
                    Data::NewType { value: it @ Value::Number(_) } => {
                        apply(Change::More, it, 0, rng)
                    }
                    Data::NewType { value: Value::Tuple(bytes) } if bytes.len() == 32 => {
                        bytes[..2].fill_with(|| Value::Number(Number::U8(rng.random())))
                    }
                    _ => {}
                },
                _ => {}
            }
        });
        items.push(next.clone());
    }
}

fn resize<T: Clone + Serialize>(change: Change, items: &mut Vec<T>, rng: &mut impl Rng) {
    let Some(at) = (0..items.len()).choose(rng) else { return };
    match change {
        Change::Least => items.clear(),
        Change::Less => drop(items.remove(at)),
        Change::Most => {
            // Or a long list of long lists would not fit in memory.
            let room = MESSAGE_BYTES_MAX / codec::encoded_len(&items[at]).max(1);
            items.resize(PADDED_LEN.min(room), items[at].clone());
        }
        _ => items.insert(at, items[at].clone()),
    }
}

fn apply_to_number(change: Change, number: &mut Number, accomplice: u16, rng: &mut impl Rng) {
    // Limits tend to be powers of two, and narrower types take the low bits.
    let edge = (1u128 << (rng.random_range(1..=8) * 8)) - rng.random_range(0..=1);
    let further = rng.random_range(2..=80);
    let changed = |old: u64| match change {
        Change::Further => old.wrapping_add(further),
        Change::Least => 0,
        Change::Less | Change::Graft | Change::Borrow => old.wrapping_sub(1),
        Change::More => old.wrapping_add(1),
        Change::Most => u64::try_from(edge).unwrap_or(u64::MAX),
        Change::Accomplice => accomplice.into(),
    };
    match number {
        Number::U8(it) => *it = changed((*it).into()) as u8,
        Number::U16(it) => *it = changed((*it).into()) as u16,
        Number::U32(it) => *it = changed((*it).into()) as u32,
        Number::U64(it) => *it = changed(*it),
        Number::I32(it) => *it = changed(*it as u64) as i32,
        Number::I64(it) => *it = changed(*it as u64) as i64,
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{Hash, MemberId};

    use super::*;

    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    enum Letter {
        Blank,
        Offer(Offer),
    }

    #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
    struct Offer {
        by: Vec<MemberId>,
        latest: Option<(u64, Hash)>,
    }

    fn offer(by: &[u16], latest: Option<u64>) -> Letter {
        let by = by.iter().copied().map(MemberId).collect();
        Letter::Offer(Offer { by, latest: latest.map(|it| (it, Hash::ZERO)) })
    }

    fn altered(field: &str, change: Change) -> Letter {
        let mut tree = Tree::of(&offer(&[1], Some(5)));
        tree.alter(field, change, 9, &mut ChaCha8Rng::seed_from_u64(0));
        codec::decode(&tree.bytes()).unwrap()
    }

    #[test]
    fn a_tree_names_its_kind_and_its_fields_and_encodes_as_its_value_does() {
        let mut tree = Tree::of(&offer(&[1, 2], Some(5)));
        assert_eq!(tree.bytes(), codec::encode(&offer(&[1, 2], Some(5))));
        assert_eq!(tree.kind(), ["Offer"]);
        let mut fields = Vec::from_iter(tree.edits().into_iter().map(|edit| edit.field));
        fields.dedup();
        let latest = "Offer.latest? Offer.latest?.0 Offer.latest?.1";
        assert_eq!(fields.join(" "), format!("Offer Offer.by Offer.latest Offer.by[] {latest}"));
    }

    #[test]
    fn a_part_of_one_value_can_be_put_in_an_empty_list_of_another() {
        let (mut tree, mut donor) = (Tree::of(&offer(&[], None)), Tree::of(&offer(&[2], None)));
        let (_, part) = donor.parts().into_iter().find(|(name, _)| name == "MemberId").unwrap();
        tree.insert("Offer.by", &part, &mut ChaCha8Rng::seed_from_u64(0));
        assert_eq!(codec::decode(&tree.bytes()), Ok(offer(&[2], None)));
    }

    #[test]
    fn padding_adds_elements_that_all_differ() {
        let Letter::Offer(Offer { by, .. }) = altered("Offer.by", Change::Further) else {
            panic!()
        };
        assert!(by.len() > 32 && by.is_sorted_by(|one, next| one < next), "{by:?}");
    }

    #[test]
    fn a_change_touches_only_its_field() {
        assert_eq!(altered("Offer.latest", Change::Least), offer(&[1], None));
        assert_eq!(altered("Offer.latest?.0", Change::More), offer(&[1], Some(6)));
        assert_eq!(altered("Offer.by", Change::More), offer(&[1, 1], Some(5)));
        assert_eq!(altered("Offer.by[]", Change::Accomplice), offer(&[9], Some(5)));
    }
}
