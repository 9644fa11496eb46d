//! What an acknowledgement names: all that its signer's node showed of the alarm.
//!
//! It is the `alarm` of the signed declaration, in the form `ID@RAISED-DIGEST-HEAD-MARK`. The ledger reads the last
//! part. Release 0.4.0 expects only a date after the `@`, so each release passes over the other's, and pages on.

use std::fmt;
use std::str::FromStr;

use tidewatch_fleet::Timestamp;
use tidewatch_ledger::Mark;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Receipt {
    pub id: String,
    /// It tells the occurrences at the signer's node apart. No other node reads it.
    pub raised_at: Timestamp,
    /// Of the reports, people and crews that were shown.
    pub digest: Mark,
    /// The last head that the signer's node had decided when it saw the alarm stand. Nobody can name it sooner.
    ///
    /// An incident that is in the order needs no head, and has here its digest without the pending reports. A crash
    /// can make a final report pending again at the signer's node alone.
    pub head: Mark,
    /// The incident's, if the ledger keeps one.
    pub mark: Option<Mark>,
}

impl fmt::Display for Receipt {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let Receipt { id, raised_at, digest, head, mark } = self;
        write!(to, "{id}@{}-{digest}-{:x}-{:x}", raised_at.0, head.0, mark.unwrap_or_default().0)
    }
}

impl FromStr for Receipt {
    type Err = ();

    fn from_str(text: &str) -> Result<Receipt, ()> {
        let (id, rest) = text.split_once('@').ok_or(())?;
        let [raised_at, digest, head, mark] = Vec::from_iter(rest.splitn(5, '-'))[..] else {
            return Err(());
        };
        let parse = |digits| u64::from_str_radix(digits, 16).map(Mark).map_err(drop);
        Ok(Receipt {
            id: id.into(),
            raised_at: Timestamp(raised_at.parse().map_err(drop)?),
            digest: parse(digest)?,
            head: parse(head)?,
            mark: Some(parse(mark)?).filter(|it| it.0 != 0),
        })
    }
}
