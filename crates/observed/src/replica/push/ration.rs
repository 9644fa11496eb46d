//! Each author's fair share of what is pushed, and of the work of taking it in.
//!
//! Every node sees every author's traffic, so each can work out the max-min fair rate for itself:
//! the highest that keeps the total within its allowance when nobody may exceed it. An author
//! under that rate never notices. An honest one over it waits, and sends patches. One that does not
//! wait is no longer pushed but pulled, at the receivers' own pace and behind everything else, and
//! what is pulled is its latest state, not its flood.

use std::time::Duration;

use tidewatch_fleet::MemberId;

use crate::state::stride::Stride;

/// Rates are averaged over about this long, which is more than an author waits between runs.
const MEMORY: Duration = Duration::from_secs(6);
const REVISE_EVERY: Duration = Duration::from_millis(400);
/// An author may be this far ahead of its rate, since pushes bunch up in a busy relay.
const AHEAD_MAX: Duration = Duration::from_secs(5);
/// And by so many bytes, since as a burst begins it sends a long run or two before its rate falls.
const AHEAD_BYTES_MAX: usize = 4 << 10;
/// However crowded the fleet, an author's updates stay on its disk alone for no longer than this.
const WAIT_MAX: Duration = Duration::from_secs(9);
const CORE_PARTS: u64 = 5;

#[derive(Debug, Clone, Copy, Default)]
struct Account {
    bytes_s: f64,
    /// Until when its last runs have used up its rate.
    spent_until: Duration,
    last: Option<Push>,
    /// When a push last came that a pull had beaten.
    outrun_at: Option<Duration>,
}

#[derive(Debug, Clone, Copy)]
struct Push {
    at: Duration,
    bytes: usize,
    /// Since the one before.
    gap: Duration,
    is_patch: bool,
}

#[derive(Debug)]
pub struct Ration {
    allowance_bytes_s: f64,
    fair_bytes_s: f64,
    total_bytes_s: f64,
    accounts: Vec<Account>,
    revised_at: Duration,
}

impl Ration {
    pub fn new(allowance_bytes_s: f64) -> Ration {
        Ration {
            allowance_bytes_s,
            fair_bytes_s: allowance_bytes_s,
            total_bytes_s: 0.0,
            accounts: Vec::new(),
            revised_at: Duration::ZERO,
        }
    }

    /// What all authors together have pushed lately.
    pub fn total_bytes_s(&self) -> f64 {
        self.total_bytes_s
    }

    pub fn bytes_s(&self, author: MemberId) -> f64 {
        self.accounts.get(author.index()).map_or(0.0, |account| account.bytes_s)
    }

    /// Whether it has been pushed in this span, not counting the wait that its last push cost it.
    pub fn was_pushed_within(&self, now: Duration, author: MemberId, span: Duration) -> bool {
        let Some(Account { last, outrun_at, .. }) = self.accounts.get(author.index()) else {
            return false;
        };
        let due = last.map(|last| last.at + self.wait_after(last.bytes));
        due.max(*outrun_at).is_some_and(|due| now < due + span)
    }

    /// Such a push brings nothing. But were it not counted, its author would seem quiet for as long
    /// as our pulls kept winning, and everything would come twice.
    pub fn note_outrun(&mut self, now: Duration, author: MemberId) {
        self.account(author).outrun_at = Some(now);
    }

    pub fn allows(&self, now: Duration, author: MemberId) -> bool {
        let ahead_max = AHEAD_MAX + self.time_for(AHEAD_BYTES_MAX);
        self.accounts.get(author.index()).is_none_or(|it| it.spent_until <= now + ahead_max)
    }

    /// An author's updates may take its equal part of a fifth of a core, and then it must wait.
    pub fn charge_effort(
        &mut self,
        now: Duration,
        author: MemberId,
        effort: usize,
        members: usize,
    ) {
        let account = self.account(author);
        let rest = Duration::from_nanos(effort as u64 * members as u64 * CORE_PARTS);
        account.spent_until = account.spent_until.max(now) + rest;
    }

    /// How long an author takes to earn so many bytes.
    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.fair_bytes_s.max(1.0))
    }

    pub fn wait_after(&self, pushed_bytes: usize) -> Duration {
        self.time_for(pushed_bytes).min(WAIT_MAX)
    }

    /// An honest author keeps to the fair rate as it reckons it. No two nodes reckon quite the
    /// same, so each allows an equal share on top.
    pub fn charge(&mut self, now: Duration, stride: &Stride, members: usize) {
        let bytes_s = self.fair_bytes_s + self.allowance_bytes_s / members as f64;
        let (account, bytes) = (self.account(stride.author()), stride.bytes());
        let takes = Duration::from_secs_f64(bytes as f64 / bytes_s.max(1.0));
        account.spent_until = account.spent_until.max(now) + takes;
        let gap = now - account.last.map_or(Duration::ZERO, |last| last.at);
        account.last = Some(Push { at: now, bytes, gap, is_patch: stride.as_run().is_none() });
        account.bytes_s += bytes as f64 / MEMORY.as_secs_f64();
    }

    pub fn revise(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.revised_at);
        if elapsed < REVISE_EVERY {
            return;
        }
        self.revised_at = now;
        self.total_bytes_s = self.accounts.iter().map(|account| account.bytes_s).sum();
        let demands = self.accounts.iter().map(|account| self.demand(now, account)).collect();
        self.fair_bytes_s = fair_rate(self.allowance_bytes_s, demands);
        let kept = (1.0 - elapsed.div_duration_f64(MEMORY)).max(0.0);
        self.accounts.iter_mut().for_each(|account| account.bytes_s *= kept);
    }

    /// The rate that an author would push at if it were let.
    fn demand(&self, now: Duration, account: &Account) -> f64 {
        match account.last {
            // Going by what those held back really send would free them all as soon as it worked.
            Some(last)
                if self.was_held_back(last)
                    && now < last.at + self.wait_after(last.bytes) + MEMORY / 2 =>
            {
                f64::INFINITY
            }
            // An average would notice a burst only once the relays were seconds behind.
            Some(last) if now < last.at + last.gap => {
                account.bytes_s.max(last.bytes as f64 / last.gap.as_secs_f64())
            }
            _ => account.bytes_s,
        }
    }

    /// A slow relay makes patches too, but of authors that are far under their rate.
    fn was_held_back(&self, push: Push) -> bool {
        push.is_patch && self.time_for(push.bytes) >= push.gap / 2
    }

    fn account(&mut self, author: MemberId) -> &mut Account {
        if self.accounts.len() <= author.index() {
            self.accounts.resize(author.index() + 1, Account::default());
        }
        &mut self.accounts[author.index()]
    }
}

/// The busiest author may have whatever the others leave.
fn fair_rate(mut allowance: f64, mut rates: Vec<f64>) -> f64 {
    rates.sort_unstable_by(f64::total_cmp);
    for (at, rate) in rates.iter().enumerate() {
        let sharers = (rates.len() - at) as f64;
        if rate * sharers > allowance || sharers == 1.0 {
            return allowance / sharers;
        }
        allowance -= rate;
    }
    allowance
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_share_what_modest_authors_leave() {
        assert_eq!(fair_rate(100.0, vec![10.0, 20.0, 5.0]), 85.0);
        assert_eq!(fair_rate(100.0, vec![900.0, 20.0, 500.0]), 40.0);
    }
}
