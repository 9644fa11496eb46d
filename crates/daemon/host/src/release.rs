//! What this release can speak, read and run. `docs/how-to/upgrades.md` says how each version changes.
//!
//! The node knows one form of each message and record, the one that its types give. Every other
//! version of the wire or the disk is a translation of those bytes, made at the edge, so
//! protocol code never reads an old form. It asks for a peer's version only before it sends a new
//! kind of message, which an older peer would drop.

use std::sync::OnceLock;

use tidewatch_fleet::{RULES_NEWEST, Rules};

pub struct Release {
    pub name: &'static str,
    /// The newest first. A link uses the first that both of its ends have.
    pub wire: &'static [Format],
    /// The newest first, which is the one that is written.
    pub disk: &'static [Format],
    /// The newest that it can judge by.
    pub rules: Rules,
    /// What the release before it had, if a node can go back to that.
    pub previous: Option<Previous>,
}

#[derive(Clone, Copy)]
pub struct Previous {
    pub disk: u8,
    pub rules: Rules,
}

#[derive(Debug)]
pub struct Format {
    pub version: u8,
    /// `None` where it is the node's own form.
    pub translation: Option<Translation>,
}

#[derive(Debug)]
pub struct Translation {
    pub write: fn(Item, &[u8]) -> Vec<u8>,
    /// The bytes may be a liar's, or damaged. A log's record comes back empty if it is to be left out.
    pub read: fn(Item, &[u8]) -> Option<Vec<u8>>,
}

/// What a string of bytes is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Item<'a> {
    Message,
    DecisionRecord,
    ObservedRecord,
    /// With its key in the database.
    Stored(&'a [u8]),
}

pub const THIS: Release = Release {
    name: env!("CARGO_PKG_VERSION"),
    // Formats 10 to 12 only append kinds of message and record, so older bytes read as they are.
    wire: &[Format { version: 11, translation: None }, WIRE_10],
    disk: &[
        Format { version: 12, translation: None },
        Format { version: 11, translation: None },
        Format { version: 10, translation: None },
        Format { version: 9, translation: None },
        FORMAT_8,
    ],
    rules: RULES_NEWEST,
    previous: None,
};

const WIRE_10: Format = Format { version: 10, translation: None };

const FORMAT_8: Format = Format {
    version: 8,
    translation: Some(Translation {
        write: |_, _| unreachable!("no node goes back to format 8, so nothing is written in it"),
        read: |item, bytes| match item {
            Item::DecisionRecord => tidewatch_node::format8::record(bytes),
            // Observed state tells its old records from its new ones, and stored values are unchanged.
            Item::ObservedRecord | Item::Stored(_) | Item::Message => Some(bytes.into()),
        },
    }),
};

static RUNNING: OnceLock<&Release> = OnceLock::new();

pub fn running() -> &'static Release {
    RUNNING.get_or_init(|| &THIS)
}

/// Makes this process another release, so that an upgrade can be tried before there is one to make.
///
/// # Panics
/// If anything has asked for [`running`] already.
pub fn run_as(release: &'static Release) {
    assert!(RUNNING.set(release).is_ok(), "a process is one release from its start");
}

impl Release {
    /// What to tell a person while the fleet judges by rules whose faults this release has mended.
    pub fn need_for_rules(&self, in_force: Rules) -> Option<String> {
        (in_force < self.rules).then(|| {
            format!(
                "the fleet still judges by rules {in_force}, which have faults that this release mends. \
                 Once its nodes are upgraded, have the stewards pass `rules {}`",
                self.rules
            )
        })
    }

    pub fn disk_format(&self, version: u8) -> Option<&'static Format> {
        self.disk.iter().find(|format| format.version == version)
    }
}

impl Format {
    pub fn write<B: AsRef<[u8]> + From<Vec<u8>>>(&self, item: Item, bytes: B) -> B {
        match &self.translation {
            Some(translation) => (translation.write)(item, bytes.as_ref()).into(),
            None => bytes,
        }
    }

    pub fn read(&self, item: Item, bytes: Vec<u8>) -> Option<Vec<u8>> {
        match &self.translation {
            Some(translation) => (translation.read)(item, &bytes),
            None => Some(bytes),
        }
    }
}
