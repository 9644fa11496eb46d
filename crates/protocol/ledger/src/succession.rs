//! One link in the chain of trust from genesis: a roster vouches for the next.
//!
//! The certificate that closes an epoch commits to the new roster's hash, so the changes beside it
//! need no signature of their own, and whoever follows the chain needs none of the rules.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Epoch, Member, MemberId, MemberSet, Roster, Rules, Standing, Stewards, codec,
};

use crate::membership::retire;
use crate::{Certificate, CertificateError};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    pub certificate: Certificate,
    /// Those who were expelled, and are otherwise as they were. There may be hundreds.
    expelled: MemberSet,
    /// The other members that are new or changed, by rising id.
    members: Vec<(MemberId, Member)>,
    stewards: Option<Stewards>,
    rules: Rules,
}

impl Succession {
    /// A succession travels whole, so it must fit one message with its certificate. This is some
    /// 400 new keys in one head.
    pub const CHANGES_BYTES_MAX: usize = 192 * 1024;

    pub fn new(certificate: Certificate, old: &Roster, new: &Roster) -> Succession {
        let (expelled, changed) = changes(old, new);
        Succession {
            certificate,
            expelled: expelled.into_iter().map(|(id, _)| id).collect(),
            members: changed.into_iter().map(|(id, member)| (id, member.clone())).collect(),
            stewards: (new.stewards != old.stewards).then(|| new.stewards.clone()),
            rules: new.rules,
        }
    }

    /// Whether one could hold all these changes.
    pub(crate) fn has_room(old: &Roster, new: &Roster) -> bool {
        codec::encoded_len(&changes(old, new).1) <= Succession::CHANGES_BYTES_MAX
    }

    /// The epoch that it closes.
    pub fn epoch(&self) -> Epoch {
        self.certificate.checkpoint.height.epoch
    }

    /// Those of the epoch that it begins.
    pub fn rules(&self) -> Rules {
        self.rules
    }

    /// Each member that is new or changed, and whether it is now active.
    pub fn changed(&self) -> impl Iterator<Item = (MemberId, bool)> {
        let others = self.members.iter().map(|(id, it)| (*id, it.standing == Standing::Active));
        self.expelled.iter().map(|id| (id, false)).chain(others)
    }

    /// The roster after `old`, if `old` vouches for it.
    pub fn follow(&self, crypto: &Crypto, old: &Roster) -> Result<Roster, CertificateError> {
        self.certificate.verify(crypto, old)?;
        self.successor(old).ok_or(CertificateError::WrongSuccessor)
    }

    /// As `follow`, for a succession whose signatures were checked when it was first taken.
    pub fn successor(&self, old: &Roster) -> Option<Roster> {
        let mut new = Roster { epoch: old.epoch + 1, rules: self.rules, ..old.clone() };
        for id in self.expelled.iter() {
            retire(new.members.get_mut(id.index())?, Standing::Expelled);
        }
        for (id, member) in &self.members {
            match new.members.get_mut(id.index()) {
                Some(place) => *place = member.clone(),
                None => new.members.push(member.clone()),
            }
        }
        if let Some(stewards) = &self.stewards {
            new.stewards = stewards.clone();
        }
        // A padded list of changes would reach the same roster, and then be kept and passed on.
        let is_exact = Succession::new(self.certificate.clone(), old, &new) == *self;
        (is_exact && self.certificate.checkpoint.names(&new)).then_some(new)
    }

    /// The roster at the end of a chain that starts from `first`.
    pub fn follow_all(
        chain: &[Succession],
        crypto: &Crypto,
        first: Roster,
    ) -> Result<Roster, CertificateError> {
        chain.iter().try_fold(first, |roster, next| next.follow(crypto, &roster))
    }
}

type Members<'a> = Vec<(MemberId, &'a Member)>;

/// Those who were only expelled, and the others that are new or changed.
fn changes<'a>(old: &Roster, new: &'a Roster) -> (Members<'a>, Members<'a>) {
    let changed = new.iter().filter(|&(id, member)| old.get(id) != Some(member));
    changed.partition(|&(id, member)| {
        let mut was = old.get(id).cloned();
        was.iter_mut().for_each(|was| retire(was, Standing::Expelled));
        was.as_ref() == Some(member)
    })
}
