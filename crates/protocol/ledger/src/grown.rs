//! Signed types that have more fields than they once had.
//!
//! What was signed or hashed must keep its bytes for ever, and the binary form has no room for
//! another field. But a `bool` or an `Option` is written as a tag of 0 or 1, so a tag of 2 can bring
//! more. A value that has none of the new fields is written as it always was, in JSON too.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewatch_fleet::Hash;

use crate::ledger::time::Settings;
use crate::work::Work;
use crate::work::annex::Annex;
use crate::work::safeguards::Safeguards;
use crate::work::supplement::Supplement;
use crate::{Amendment, Basis, Crew, Leaving, Person, ProvedDead, Replaced, Scope, Turbine};

/// An `Option<T>` that was a type's last field, and what may now follow it.
#[derive(Serialize, Deserialize)]
enum Tail<T, More> {
    None,
    Some(T),
    Grown(Option<T>, More),
}

impl<T, More> Tail<T, More> {
    fn join(last: Option<T>, more: Option<More>) -> Self {
        match more {
            Some(more) => Tail::Grown(last, more),
            None => last.map_or(Tail::None, Tail::Some),
        }
    }

    fn split(self) -> (Option<T>, Option<More>) {
        match self {
            Tail::None => (None, None),
            Tail::Some(last) => (Some(last), None),
            Tail::Grown(last, more) => (last, Some(more)),
        }
    }
}

/// The fields of [`Decision::Isolation`](crate::Decision::Isolation).
pub(crate) mod word {
    use super::*;

    #[derive(Serialize, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Readable {
        lockout: Hash,
        after: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        source: Option<String>,
    }

    pub fn serialize<S: Serializer>(
        &lockout: &Hash,
        &after: &Option<u64>,
        source: &Option<String>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => Readable { lockout, after, source: source.clone() }.serialize(to),
            false => (lockout, Tail::join(after, source.as_ref())).serialize(to),
        }
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(
        from: D,
    ) -> Result<(Hash, Option<u64>, Option<String>), D::Error> {
        if from.is_human_readable() {
            return Readable::deserialize(from).map(|it| (it.lockout, it.after, it.source));
        }
        let (lockout, tail): (_, Tail<_, _>) = Deserialize::deserialize(from)?;
        let (after, source) = tail.split();
        Ok((lockout, after, source))
    }
}

/// A turbine's `needs_isolation`, which was a `bool` and its last field.
#[derive(Serialize, Deserialize)]
enum RowTail<Groups> {
    False,
    True,
    Grouped(bool, Groups),
}

impl Serialize for Turbine {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Turbine::serialize(self, to);
        }
        let Turbine { name, position, platform, needs_isolation, groups } = self;
        let tail = match needs_isolation {
            _ if !groups.is_empty() => RowTail::Grouped(*needs_isolation, groups),
            true => RowTail::True,
            false => RowTail::False,
        };
        (name, position, platform, tail).serialize(to)
    }
}

impl<'a> Deserialize<'a> for Turbine {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Turbine, D::Error> {
        if from.is_human_readable() {
            return Turbine::deserialize(from);
        }
        let (name, position, platform, tail): (_, _, _, RowTail<Vec<String>>) =
            Deserialize::deserialize(from)?;
        let (needs_isolation, groups) = match tail {
            RowTail::False => (false, Vec::new()),
            RowTail::True => (true, Vec::new()),
            // It would pass for a row that release 0.3.0 can decode.
            RowTail::Grouped(_, groups) if groups.is_empty() => {
                return Err(serde::de::Error::custom("a row with no groups has the short form"));
            }
            RowTail::Grouped(needs_isolation, groups) => (needs_isolation, groups),
        };
        Ok(Turbine { name, position, platform, needs_isolation, groups })
    }
}

/// As [`Tail`], for an amendment's `domain`, which has been followed by more twice.
#[derive(Serialize, Deserialize)]
enum DomainTail<Domain, Signing, Named> {
    None,
    Some(Domain),
    WithSigning(Option<Domain>, Signing),
    WithSafeguards(Option<Domain>, Signing, Named),
}

type Rows = (Vec<Turbine>, Vec<Crew>, Vec<Person>);
type Removals = [Vec<String>; 3];

impl Serialize for Amendment {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Amendment::serialize(self, to);
        }
        let Amendment { turbines, crews, people, domain, signing_origin, replaces, .. } = self;
        let removals = [&self.remove_turbines, &self.remove_crews, &self.remove_people];
        let (domain, signing) = (domain.as_ref(), (signing_origin, replaces));
        let tail = if self.needs_rules_9() {
            DomainTail::WithSafeguards(
                domain,
                signing,
                (&self.leaves, &self.plants, &self.whole_groups),
            )
        } else if signing_origin.is_some() || !replaces.is_empty() {
            DomainTail::WithSigning(domain, signing)
        } else {
            domain.map_or(DomainTail::None, DomainTail::Some)
        };
        ((turbines, crews, people), removals, tail).serialize(to)
    }
}

impl<'a> Deserialize<'a> for Amendment {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Amendment, D::Error> {
        if from.is_human_readable() {
            return Amendment::deserialize(from);
        }
        type Named = (Vec<Leaving>, Vec<(String, bool)>, Vec<(String, bool)>);
        type Binary = (Rows, Removals, DomainTail<String, (Option<String>, Vec<Replaced>), Named>);
        let ((turbines, crews, people), [remove_turbines, remove_crews, remove_people], tail) =
            Binary::deserialize(from)?;
        let (domain, (signing_origin, replaces), (leaves, plants, whole_groups)) = match tail {
            DomainTail::None => Default::default(),
            DomainTail::Some(domain) => (Some(domain), Default::default(), Named::default()),
            DomainTail::WithSigning(domain, signing) => (domain, signing, Named::default()),
            // It would pass for a change that release 0.4.0 can decode.
            DomainTail::WithSafeguards(_, _, named) if named == Named::default() => {
                return Err(serde::de::Error::custom(
                    "a change with no safeguards has the short form",
                ));
            }
            DomainTail::WithSafeguards(domain, signing, named) => (domain, signing, named),
        };
        Ok(Amendment {
            turbines,
            crews,
            people,
            remove_turbines,
            remove_crews,
            remove_people,
            domain,
            signing_origin,
            replaces,
            leaves,
            plants,
            whole_groups,
        })
    }
}

/// As [`Tail`], for the receipt of the settings, which has been followed by more three times.
#[derive(Serialize, Deserialize)]
enum ReceiptTail<A, S, G> {
    None,
    Some(Hash),
    Annexed(Option<Hash>, A),
    Supplemented(Option<Hash>, A, S),
    Safeguarded(Option<Hash>, A, Option<S>, G),
}

/// The end of a [`Work`]'s binary form. An annex that is not empty is always written, so a hash covers it.
pub(crate) fn settings_with(
    settings: &Settings,
    annex: &Annex,
    supplement: Option<&Supplement>,
    safeguards: Option<&Safeguards>,
) -> impl Serialize {
    let Settings { count, receipt, motions_lapsed } = *settings;
    let tail = match supplement {
        _ if let Some(it) = safeguards => ReceiptTail::Safeguarded(receipt, annex, supplement, it),
        Some(supplement) => ReceiptTail::Supplemented(receipt, annex, supplement),
        None if *annex != Annex::default() => ReceiptTail::Annexed(receipt, annex),
        None => receipt.map_or(ReceiptTail::None, ReceiptTail::Some),
    };
    (count, tail, motions_lapsed)
}

impl Serialize for Work {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => Work::serialize(self, to),
            false => (&self.register, self.after_register()).serialize(to),
        }
    }
}

impl<'a> Deserialize<'a> for Work {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Work, D::Error> {
        if from.is_human_readable() {
            return Work::deserialize(from);
        }
        let (
            (register, lockouts, offers),
            (spent, withdrawn, retakes, forwarded, repeats),
            (former_fleets, lost, restored, ended_keys, older_grants),
            (count, tail, motions_lapsed),
        ) = Deserialize::deserialize(from)?;
        let (receipt, annex, supplement, safeguards) = match tail {
            ReceiptTail::None => (None, Annex::default(), None, None),
            ReceiptTail::Some(receipt) => (Some(receipt), Annex::default(), None, None),
            ReceiptTail::Annexed(receipt, annex) => (receipt, annex, None, None),
            ReceiptTail::Supplemented(receipt, annex, more) => (receipt, annex, Some(more), None),
            ReceiptTail::Safeguarded(receipt, annex, more, it) => (receipt, annex, more, Some(it)),
        };
        Ok(Work {
            register,
            lockouts,
            offers,
            spent,
            withdrawn,
            retakes,
            forwarded,
            repeats,
            former_fleets,
            lost,
            restored,
            ended_keys,
            older_grants,
            settings: Settings { count, receipt, motions_lapsed },
            annex,
            supplement,
            safeguards,
        })
    }
}

/// As [`Tail`], for a scope's `earlier_keyed`, which has been followed by more twice.
#[derive(Serialize, Deserialize)]
enum ScopeTail<Names> {
    None,
    Some(u64),
    WithCrews(Option<u64>, Names),
    WithParts(Option<u64>, Option<Names>, Names),
}

impl Serialize for Scope {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Scope::serialize(self, to);
        }
        let Scope {
            turbine, crew, people, signed_by, boarding, retracted, expelled, is_hold, ..
        } = self;
        let tail = match (self.earlier_keyed, self.own_crews.as_ref()) {
            (keyed, crews) if !self.parts.is_empty() => {
                ScopeTail::WithParts(keyed, crews, &self.parts)
            }
            (keyed, Some(crews)) => ScopeTail::WithCrews(keyed, crews),
            (keyed, None) => keyed.map_or(ScopeTail::None, ScopeTail::Some),
        };
        (turbine, crew, people, signed_by, boarding, retracted, expelled, is_hold, tail)
            .serialize(to)
    }
}

impl<'a> Deserialize<'a> for Scope {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Scope, D::Error> {
        if from.is_human_readable() {
            return Scope::deserialize(from);
        }
        let (turbine, crew, people, signed_by, boarding, retracted, expelled, is_hold, tail) =
            Deserialize::deserialize(from)?;
        let (earlier_keyed, own_crews, parts) = match tail {
            ScopeTail::None => (None, None, Vec::new()),
            ScopeTail::Some(keyed) => (Some(keyed), None, Vec::new()),
            ScopeTail::WithCrews(keyed, crews) => (keyed, Some(crews), Vec::new()),
            ScopeTail::WithParts(keyed, crews, parts) => (keyed, crews, parts),
        };
        Ok(Scope {
            turbine,
            crew,
            people,
            signed_by,
            boarding,
            retracted,
            expelled,
            is_hold,
            earlier_keyed,
            own_crews,
            parts,
        })
    }
}

/// A [`Basis`] in JSON. Its binary form needs no help, since its first two variants are a `bool`'s.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum ReadableBasis {
    Platform(bool),
    ProvedDead(ProvedDead),
}

impl Serialize for Basis {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            _ if !to.is_human_readable() => Basis::serialize(self, to),
            Basis::ProvedDead(it) => ReadableBasis::ProvedDead(it.clone()).serialize(to),
            _ => ReadableBasis::Platform(*self == Basis::Platform).serialize(to),
        }
    }
}

impl<'a> Deserialize<'a> for Basis {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Basis, D::Error> {
        if !from.is_human_readable() {
            return Basis::deserialize(from);
        }
        Ok(match ReadableBasis::deserialize(from)? {
            ReadableBasis::Platform(false) => Basis::Unasked,
            ReadableBasis::Platform(true) => Basis::Platform,
            ReadableBasis::ProvedDead(it) => Basis::ProvedDead(it),
        })
    }
}
