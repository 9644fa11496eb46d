//! One list or payload block, as it is pushed.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Claim, Hash, Height, Purpose, Signature, SignedClaim, codec};
use tidewatch_ledger::UnverifiedProposal;
use tidewatch_order::{
    BULK_BYTES_MAX, Claimed, HEAVY_BYTES_MAX, List, Parents, PayloadBlock, Signed,
};

use super::{Place, RoundBlocks};
use crate::Payload;
use crate::pool::Mention;

/// An event that its author signs alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Solo {
    List(Signed<List<Payload>>),
    PayloadBlock(Signed<PayloadBlock<Payload>>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub event: Solo,
    pub abridged: Option<Abridged>,
    /// Of the round blocks that a list names. It is passed on unchecked, so nobody answers for it.
    pub total: Option<RoundBlocks>,
    /// In its place, for a round with forks. Each reader would otherwise have to ask.
    pub spelling: Option<Spelling>,
}

/// Which round block of each member a list names, and aggregates that list those.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spelling {
    pub parents: Parents,
    pub totals: Vec<RoundBlocks>,
}

impl Spelling {
    /// Each may take a check. Forks with two branches need two.
    pub const TOTALS_MAX: usize = 3;
}

/// What an event's load has been cut by.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abridged {
    /// Of the whole event.
    pub hash: Hash,
    /// One for each of its proposals, whether or not it is left out.
    pub mentions: Vec<Mention>,
}

impl Solo {
    pub fn height(&self) -> Height {
        match self {
            Solo::List(list) => list.event.height,
            Solo::PayloadBlock(payload_block) => payload_block.event.height,
        }
    }

    pub fn place(&self) -> Place {
        match self {
            Solo::List(list) => Place::List(list.event.author),
            Solo::PayloadBlock(payload_block) => Place::of(payload_block.event.slot),
        }
    }

    pub fn hash(&self) -> Hash {
        match self {
            Solo::List(list) => list.event.claim().content,
            Solo::PayloadBlock(payload_block) => payload_block.event.claim().content,
        }
    }

    pub fn signature(&self) -> Signature {
        let (Solo::List(Signed { signature, .. }) | Solo::PayloadBlock(Signed { signature, .. })) =
            self;
        *signature
    }

    pub fn load(&self) -> &Payload {
        match self {
            Solo::List(list) => &list.event.load,
            Solo::PayloadBlock(payload_block) => &payload_block.event.load,
        }
    }

    pub fn load_mut(&mut self) -> &mut Payload {
        match self {
            Solo::List(list) => &mut list.event.load,
            Solo::PayloadBlock(payload_block) => &mut payload_block.event.load,
        }
    }
}

impl Parcel {
    pub fn whole(event: Solo) -> Parcel {
        Parcel { event, abridged: None, total: None, spelling: None }
    }

    /// It only mentions each proposal that `has_spread`.
    pub fn mentioning(mut event: Solo, has_spread: impl Fn(&UnverifiedProposal) -> bool) -> Parcel {
        let (hash, mut mentions) = (event.hash(), Vec::new());
        event.load_mut().proposals.retain(|proposal| {
            let mention = has_spread(proposal).then(|| Mention::of(proposal.claimed_origin()));
            mentions.push(mention.unwrap_or(Mention::NONE));
            mention.is_none()
        });
        let abridged =
            mentions.iter().any(|&it| it != Mention::NONE).then_some(Abridged { hash, mentions });
        Parcel { event, abridged, total: None, spelling: None }
    }

    /// It can be checked before the mentions are filled in.
    pub fn header(&self) -> SignedClaim {
        let (Height { epoch, round }, place) = (self.event.height(), self.event.place());
        let claim = Claim {
            purpose: place.slot().map_or(Purpose::List, |slot| slot.role.purpose()),
            author: place.author(),
            place: (epoch, round),
            content: self.abridged.as_ref().map_or_else(|| self.event.hash(), |it| it.hash),
        };
        SignedClaim { claim, signature: self.event.signature() }
    }

    /// The event that the header is of, if `proposal_of` gives what each mention means.
    pub fn fill_in(
        &self,
        proposal_of: impl Fn(Mention) -> Option<UnverifiedProposal>,
    ) -> Option<Solo> {
        let Some(Abridged { hash, mentions }) = &self.abridged else {
            return Some(self.event.clone());
        };
        let (mut given, mut proposals) = (self.event.load().proposals.iter(), Vec::new());
        // A few bytes can mention the longest proposal, again and again.
        let mut room = HEAVY_BYTES_MAX + BULK_BYTES_MAX;
        for mention in mentions {
            let proposal = match *mention {
                Mention::NONE => given.next()?.clone(),
                mention => proposal_of(mention)?,
            };
            room = room.checked_sub(codec::encoded_len(&proposal))?;
            proposals.push(proposal);
        }
        let mut event = self.event.clone();
        event.load_mut().proposals = proposals;
        (event.hash() == *hash).then_some(event)
    }
}
