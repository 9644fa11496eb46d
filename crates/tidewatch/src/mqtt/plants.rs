//! What the bridge remembers of each turbine's plant across its restarts.
//!
//! That there is one at all, so that its silence counts. And whether its topic may retain a `false`: if it did
//! not, one that a subscription brings was said while the bridge was away.

use std::path::PathBuf;

use tidewatch_bridging::Said;

use super::broker::Retention;
use crate::bridge::Notebook;

const HEARD: &str = "heard";
const MAY_RETAIN_A_FALSE: &str = "may retain a false";
const RETAINS_NO_FALSE: &str = "retains no false";

pub struct Plants(Notebook);

impl Plants {
    pub fn open(path: PathBuf, turbines: &[String]) -> Plants {
        Plants(Notebook::open(path, "a bridge's plants", turbines))
    }

    pub fn has(&self, turbine: &str) -> bool {
        self.0.has(turbine)
    }

    pub fn retained_no_false(&self, turbine: &str) -> bool {
        self.0.get(turbine).is_some_and(|it| it == RETAINS_NO_FALSE)
    }

    /// All that was retained comes before the first probe.
    pub fn note(&self, turbine: &str, message: (Said, Retention), is_probed: bool) {
        let before = self.0.get(turbine);
        let note = match (message, before.as_deref()) {
            ((Said::False, retention), _) if retention != Retention::Unretained => {
                MAY_RETAIN_A_FALSE
            }
            ((Said::True { .. } | Said::Unreadable, Retention::Published), _) => RETAINS_NO_FALSE,
            (_, Some(known @ (MAY_RETAIN_A_FALSE | RETAINS_NO_FALSE))) => known,
            _ if is_probed => RETAINS_NO_FALSE,
            _ => HEARD,
        };
        self.0.set(turbine, Some(&note.into()));
    }
}
