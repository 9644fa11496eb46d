//! Watching the machine's networks, and looking up names. Both can block, so they have threads of
//! their own, and the node's thread only collects what they find.

use std::net::ToSocketAddrs;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SendError, SyncSender};
use std::thread;
use std::time::Duration;

use nix::libc;
use nix::sys::socket::{self, AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockType};
use tidewatch_fleet::{Crypto, Hash, MemberId, Roster, SecretKey};
use tidewatch_mesh::Notice;
use tokio::sync::watch;
use tracing::{info, warn};

use super::Transport;
use super::mdns::{Identity, Mdns};
use super::survey::{Survey, Surveyor};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const LOOKUPS_MAX: usize = 64;

pub struct Network {
    roster: watch::Sender<Arc<Roster>>,
    survey: Survey,
    post: SyncSender<Finding>,
    findings: Receiver<Finding>,
    /// Each lookup under way holds a clone.
    lookups: Arc<()>,
}

enum Finding {
    Survey(Survey),
    Notice(Notice),
}

impl Network {
    /// `survey` is the one that the transport was bound by.
    pub fn watch(
        surveyor: Surveyor,
        survey: Survey,
        (fleet, me, key): (Hash, MemberId, SecretKey),
        roster: Arc<Roster>,
    ) -> Network {
        let roster = watch::Sender::new(roster);
        let identity = Identity { crypto: Crypto::new(fleet), me, key, roster: roster.subscribe() };
        let (post, findings) = mpsc::sync_channel(LOOKUPS_MAX);
        if surveyor.has_lost_address() {
            warn!(
                "this machine does not have the address in `peer`, so the node uses any that it has"
            );
        }
        if !surveyor.is_on_loopback {
            let (survey, post) = (survey.clone(), post.clone());
            let thread = thread::Builder::new().name("network".into());
            let watching = changes().map_err(Into::into).and_then(|changes| {
                thread.spawn(move || _ = watch((&surveyor, &changes), survey, &identity, &post))
            });
            if let Err(error) = watching {
                warn!(
                    "can't watch the machine's interfaces, so no LAN or new uplink will be found: \
                     {error}. A service needs AF_NETLINK among its RestrictAddressFamilies"
                );
            }
        }
        Network { roster, survey, post, findings, lookups: Arc::default() }
    }

    pub fn survey(&self) -> &Survey {
        &self.survey
    }

    /// Only its members' announcements count.
    pub fn follow_roster(&self, roster: &Arc<Roster>) {
        if !Arc::ptr_eq(&self.roster.borrow(), roster) {
            self.roster.send_replace(roster.clone());
        }
    }

    /// The next thing to tell the node. The transport's sockets follow first.
    pub fn next(&mut self, transport: &mut Transport) -> Option<Notice> {
        Some(match self.findings.try_recv().ok()? {
            Finding::Notice(notice) => notice,
            Finding::Survey(survey) => {
                if let Err(error) = transport.sockets.follow(&survey.plan) {
                    warn!("an uplink has changed, and can't be used: {error}");
                }
                self.survey = survey;
                Notice::Uplinks(self.survey.uplinks.clone())
            }
        })
    }

    /// With too many under way it is dropped, and the node will ask again.
    pub fn resolve(&self, name: String) {
        let (post, turn) = (self.post.clone(), self.lookups.clone());
        if Arc::strong_count(&turn) <= LOOKUPS_MAX {
            let _ = thread::Builder::new().name("lookup".into()).spawn(move || {
                let found = (&name[..], 0).to_socket_addrs().into_iter().flatten();
                let found = found.map(|address| address.ip()).collect();
                let _ = post.send(Finding::Notice(Notice::Resolved(name, found)));
                drop(turn);
            });
        }
    }
}

fn watch(
    (surveyor, changes): (&Surveyor, &OwnedFd),
    mut survey: Survey,
    identity: &Identity,
    post: &SyncSender<Finding>,
) -> Result<(), SendError<Finding>> {
    let (mut mdns, mut told) = (search(identity, &survey), Vec::new());
    // The survey was made before we listened for changes.
    let mut is_stirred = true;
    loop {
        match &mut mdns {
            Some(mdns) => mdns.listen(LOOK_EVERY),
            None if is_stirred => thread::sleep(LOOK_EVERY),
            None => {
                // With no LAN to search, only the kernel can have news. An error may stand for lost news.
                let _ = socket::recv(changes.as_raw_fd(), &mut [0], MsgFlags::empty());
                is_stirred = true;
                continue;
            }
        }
        let read = || socket::recv(changes.as_raw_fd(), &mut [0], MsgFlags::MSG_DONTWAIT).ok();
        let has_changed = std::iter::from_fn(read).count() > 0 || is_stirred;
        is_stirred = false;
        if let Some(next) = has_changed.then(|| surveyor.look()).filter(|next| *next != survey) {
            if next.plan.lans != survey.plan.lans {
                mdns = search(identity, &next);
            }
            post.send(Finding::Survey(next.clone()))?;
            survey = next;
        }
        let nearby = mdns.as_ref().map(Mdns::nearby).unwrap_or_default();
        if nearby != told {
            post.send(Finding::Notice(Notice::Nearby(nearby.clone())))?;
            told = nearby;
        }
    }
}

fn search(identity: &Identity, survey: &Survey) -> Option<Mdns> {
    let names = Some(survey.lans().join(", ")).filter(|names| !names.is_empty())?;
    info!("looking for members on {names}");
    Mdns::start(identity, &survey.plan.lans)
        .inspect_err(|error| warn!("can't look for members on {names}: {error}"))
        .ok()
}

/// A socket on which the kernel says something whenever an interface, an address or a route changes.
fn changes() -> nix::Result<OwnedFd> {
    let groups = libc::RTMGRP_LINK
        | libc::RTMGRP_IPV4_IFADDR
        | libc::RTMGRP_IPV6_IFADDR
        | libc::RTMGRP_IPV4_ROUTE
        | libc::RTMGRP_IPV6_ROUTE;
    let netlink =
        socket::socket(AddressFamily::Netlink, SockType::Raw, SockFlag::SOCK_CLOEXEC, None)?;
    socket::bind(netlink.as_raw_fd(), &NetlinkAddr::new(0, groups as u32)).map(|()| netlink)
}
