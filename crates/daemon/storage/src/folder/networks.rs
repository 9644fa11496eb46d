//! What `config.toml` says of uplinks.

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_mesh::{ADDRESSES_MAX, Address, Caps};

use super::Config;

/// The kernel's limit.
const INTERFACE_BYTES_MAX: usize = 15;

/// One `[[uplink]]`. Its keys mean what they do at the top of a file that has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UplinkConfig {
    /// The uplink's network interface, such as `eth0`. Each `[[uplink]]` must name a different
    /// interface.
    pub interface: Option<String>,
    /// More addresses at which the node takes calls on this uplink.
    pub addresses: Vec<String>,
    /// This uplink is paid for by the byte.
    pub metered: bool,
    /// The members on this node's LANs use this same uplink.
    pub shared: bool,
    /// The most that the node sends on this uplink, in kbit/s. By default, the top-level `up_kbit`.
    pub up_kbit: Option<u64>,
    /// The most that the node receives on this uplink, in kbit/s. By default, the top-level
    /// `down_kbit`.
    pub down_kbit: Option<u64>,
}

impl UplinkConfig {
    pub fn name(&self) -> &str {
        self.interface.as_deref().unwrap_or("uplink")
    }

    pub fn caps(&self) -> Caps {
        let bits = |kbit: u64| kbit.saturating_mul(1000);
        Caps { up_bits_s: self.up_kbit.map(bits), down_bits_s: self.down_kbit.map(bits) }
    }

    pub fn stated(&self) -> Result<Vec<Address>> {
        self.addresses.iter().map(|text| text.parse().map_err(|why: String| anyhow!(why))).collect()
    }
}

impl Config {
    /// In the operator's order. There is always one.
    pub fn uplinks(&self) -> Vec<UplinkConfig> {
        let Config { metered, shared, up_kbit, down_kbit, .. } = *self;
        if self.uplink.is_empty() {
            let (interface, addresses) = (None, self.addresses.clone());
            return vec![UplinkConfig {
                interface,
                addresses,
                metered,
                shared,
                up_kbit,
                down_kbit,
            }];
        }
        let capped = |it: &UplinkConfig| UplinkConfig {
            up_kbit: it.up_kbit.or(up_kbit),
            down_kbit: it.down_kbit.or(down_kbit),
            ..it.clone()
        };
        self.uplink.iter().map(capped).collect()
    }

    /// Whether it names one address and no uplinks, so that the machine may have a way out besides.
    pub fn has_default_route_as_standby(&self) -> bool {
        self.uplink.is_empty() && !self.peer.ip().is_unspecified() && !self.peer.ip().is_loopback()
    }

    pub(super) fn check_networks(&self) -> Result<()> {
        ensure!(
            self.uplink.is_empty() || self.addresses.is_empty() && !self.metered && !self.shared,
            "addresses, metered and shared belong to one uplink, so move them under its [[uplink]]"
        );
        ensure!(self.uplink.len() <= ADDRESSES_MAX, "give at most {ADDRESSES_MAX} uplinks");
        for (at, UplinkConfig { interface, .. }) in self.uplink.iter().enumerate() {
            ensure!(
                interface.is_some()
                    && self.uplink[..at].iter().all(|it| it.interface != *interface),
                "each [[uplink]] needs an interface of its own, as in interface = \"eth0\""
            );
        }
        let uplinks = self.uplinks();
        for name in uplinks.iter().flat_map(|it| &it.interface).chain(self.lans.iter().flatten()) {
            ensure!(
                (1..=INTERFACE_BYTES_MAX).contains(&name.len())
                    && !name.contains([' ', '/', ':', '\0'])
                    && name.parse::<std::net::IpAddr>().is_err(),
                "{name:?} is no name of an interface. `ip link` lists them"
            );
        }
        for uplink in &uplinks {
            ensure!(
                uplink.up_kbit != Some(0) && uplink.down_kbit != Some(0),
                "up_kbit and down_kbit are caps, so set them above zero or leave them out"
            );
            let most = ADDRESSES_MAX / uplinks.len();
            ensure!(uplink.stated()?.len() <= most, "give each uplink at most {most} addresses");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn config(more: &str) -> Config {
        toml::from_str(&format!("api = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n{more}")).unwrap()
    }

    #[test]
    fn a_cap_at_the_top_holds_for_each_uplink_that_has_none() {
        let two = "[[uplink]]\ninterface = 'a'\n[[uplink]]\ninterface = 'b'\nup_kbit = 64";
        let caps = |text: &str| Vec::from_iter(config(text).uplinks().iter().map(|it| it.up_kbit));
        assert_eq!(caps("up_kbit = 512"), [Some(512)]);
        assert_eq!(caps(&format!("up_kbit = 512\n{two}")), [Some(512), Some(64)]);
    }

    #[test]
    fn each_slip_is_named() {
        for (text, named) in [
            ("addresses = ['p17.example.net']", "and a port"),
            ("addresses = ['0.0.0.0:7400']", "no address to be called at"),
            ("addresses = ['300.1.1.1:7400']", "no address to be called at"),
            ("lans = ['192.168.1.0/24']", "no name of an interface"),
            ("[[uplink]]\nmetered = true", "an interface of its own"),
            ("[[uplink]]\ninterface = 'a'\n[[uplink]]\ninterface = 'a'", "an interface of its own"),
            ("metered = true\n[[uplink]]\ninterface = 'a'", "move them under"),
            ("[[uplink]]\ninterface = 'a'\nup_kbit = 0", "above zero"),
        ] {
            let said = config(text).check_networks().unwrap_err().to_string();
            assert!(said.contains(named), "{text}: {said}");
        }
    }
}
