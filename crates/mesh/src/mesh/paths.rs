//! Which path each link takes.

use tidewatch_fleet::{MemberId, MemberSet, Now};

use super::Mesh;
use crate::{Notice, Path, Via};

impl Mesh {
    pub fn notice(&mut self, _: Now, notice: Notice) {
        if let Notice::Moved(peer, address) = notice
            && let Some(at) = self.position(peer)
        {
            self.links[at].path.address = address;
        }
    }

    pub fn path(&self, peer: MemberId) -> Option<Path> {
        Some(self.links[self.position(peer)?].path)
    }

    /// The neighbours on our LANs.
    pub fn local(&self) -> MemberSet {
        let local = self.links.iter().filter(|link| link.is_local() && link.terms.is_some());
        local.map(|link| link.peer).collect()
    }

    /// The uplink in use, or the LANs if only they work.
    pub fn way_out(&self) -> Via {
        let works = |local| self.links.iter().any(|it| it.is_responsive && it.is_local() == local);
        if works(true) && !works(false) { Via::Lan } else { Via::Uplink(0) }
    }
}
