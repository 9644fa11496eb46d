//! Whether a span of history ends in an outage of a bridge's source.
//!
//! An outage shows only at the update that ends it. So for each of the span's *sequels*, which are queries
//! from the span's end on, the first updates are read. A sequel that can't be read may hide an outage, and is a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tidewatch_fleet::Timestamp;
use tidewatch_observed::Action;
use tidewatch_observed::history::{Item, PAGE_BYTES_MAX, Query};

use super::history::{ANSWER_WITHIN, Position, STEPS_MAX};
use super::{Api, Problem};

/// A few updates.
const SEQUEL_BYTES: usize = 256;
/// About 100,000 updates, of a sequel that must be read to its end.
const SWEEP_BYTES: usize = 1 << 20;
/// For all of one span's sequels. Each takes a reading of a segment, and a client must not give up meanwhile.
const READING_MAX: Duration = Duration::from_secs(10);
/// How far back an unread sequel's key is looked for. With no update there, its gap is the whole span.
const LOOK_BACK: Duration = Duration::from_secs(60);

/// What the updates after a span have shown.
#[derive(Default)]
struct Findings {
    /// The keys whose first update has been read.
    written: BTreeSet<String>,
    /// When the earliest outage began that one of those updates ends.
    outage_since: Option<Timestamp>,
    /// No update follows those that were read.
    is_whole: bool,
}

/// The gaps of the outages that the `wanted` span may end in.
pub(super) async fn outages_at_the_end(
    api: &Api,
    wanted: &Query,
    mut sequels: Vec<Query>,
) -> Result<Vec<Query>, Problem> {
    let (began, mut outages) = (Instant::now(), Vec::new());
    let (ask_until, read_until) = (began + ANSWER_WITHIN, began + READING_MAX);
    let nameless = Vec::from_iter(sequels.extract_if(.., |it| it.to != Timestamp(u64::MAX)));
    for all in Vec::from_iter(sequels.extract_if(.., |it| it.is_prefix)) {
        let (mut position, mut found) = (Position::default(), Findings::default());
        for _ in 0..STEPS_MAX {
            let goes_on = found.read(api, &mut position, (&all, PAGE_BYTES_MAX, ask_until)).await?;
            let is_settled = |it: &Query| found.is_whole || found.written.contains(&it.key);
            sequels.retain(|it| it.author != all.author || !is_settled(it));
            if !goes_on || sequels.is_empty() {
                break;
            }
        }
        outages.extend(found.outage_since.map(|since| (all.author, since)));
    }
    for sequel in sequels {
        let (mut position, mut found) = (Position::default(), Findings::default());
        while found.written.is_empty()
            && Instant::now() < read_until
            && found.read(api, &mut position, (&sequel, SEQUEL_BYTES, ask_until)).await?
        {}
        let since = match found.is_whole || !found.written.is_empty() {
            true => found.outage_since,
            false if Instant::now() >= read_until => Some(Timestamp(0)),
            false => Some(last_heard(api, &sequel, wanted.to).await?),
        };
        outages.extend(since.map(|since| (sequel.author, since)));
    }
    for all in nameless {
        let (mut position, mut found) = (Position::default(), Findings::default());
        while Instant::now() < read_until
            && found.read(api, &mut position, (&all, SWEEP_BYTES, ask_until)).await?
        {}
        let since = if found.is_whole { found.outage_since } else { Some(Timestamp(0)) };
        outages.extend(since.map(|since| (all.author, since)));
    }
    let mut earliest = BTreeMap::new();
    for (author, since) in outages.into_iter().filter(|it| it.1 < wanted.to) {
        let known = earliest.entry(author).or_insert(since);
        *known = since.min(*known);
    }
    let gap = |(author, since): (_, Timestamp)| Query {
        author,
        from: since.max(wanted.from),
        ..wanted.clone()
    };
    Ok(earliest.into_iter().map(gap).collect())
}

impl Findings {
    /// Reads a page of `query`, whose author is asked `until` then. False if there is no use in reading on: the query
    /// has ended, or updates are missing, so that the next one need not be its key's first.
    async fn read(
        &mut self,
        api: &Api,
        position: &mut Position,
        (query, bytes_max, until): (&Query, usize, Instant),
    ) -> Result<bool, Problem> {
        for item in position.step(api, (query, None), (bytes_max, Some(until))).await? {
            match item {
                Item::Gap(gap) if gap.from < query.from => {
                    self.outage_since = Some(gap.from.min(self.outage_since.unwrap_or(gap.from)));
                }
                Item::Gap(gap) if gap.through.is_some() => return Ok(false),
                Item::Gap(_) | Item::Update { action: Action::Mark(_), .. } => {}
                Item::Update { rest, .. } => {
                    self.written.insert(format!("{}{rest}", query.key));
                }
            }
        }
        self.is_whole = position.is_done();
        Ok(!self.is_whole)
    }
}

/// A time by `end` at which a sequel's key was surely heard, by this node's own disk.
async fn last_heard(api: &Api, sequel: &Query, end: Timestamp) -> Result<Timestamp, Problem> {
    let query = Query { from: end.before(LOOK_BACK), to: end, ..sequel.clone() };
    let (mut position, mut last) = (Position::default(), Timestamp(0));
    for _ in 0..STEPS_MAX {
        let limits = (PAGE_BYTES_MAX, Some(Instant::now()));
        for item in position.step(api, (&query, None), limits).await? {
            match item {
                Item::Gap(_) | Item::Update { action: Action::Mark(_), .. } => {}
                Item::Update { time, .. } => last = last.max(time),
            }
        }
        if position.is_done() {
            break;
        }
    }
    Ok(last)
}
