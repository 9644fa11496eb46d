//! The lists of names in `config.toml`, where a slip would do nothing and be taken in silence.
//!
//! `[farms]` is the one table that takes any key. Only a running node can hold `plants` against the register.

use anyhow::{Result, ensure};
use tidewatch_node::presence::ANY_TURBINE;

use super::Config;

/// The settings that are lists of text, as a farm is.
const LISTS: [&str; 5] = ["addresses", "farms", "lans", "plants", "prefixes"];

impl Config {
    pub(super) fn check_names(&self) -> Result<()> {
        let is_used = |farm| self.interests.iter().any(|it| it.farms.contains(farm));
        let is_of_members = |it: char| matches!(it, 'a'..='z' | '0'..='9' | '-' | '_' | '.');
        for (farm, members) in self.farms.iter().filter(|it| !is_used(it.0)) {
            let is_its_name = |list: &&str| {
                [*list, &list[..list.len() - 1]].iter().any(|it| it.eq_ignore_ascii_case(farm))
            };
            ensure!(
                !LISTS.iter().any(is_its_name) && members.concat().chars().all(is_of_members),
                "`{farm}` is under [farms], and is no farm of members. If it is a setting, move it above \
                 the first [table], or into its own"
            );
        }
        for name in self.plants.iter().filter(|it| *it != ANY_TURBINE) {
            ensure!(
                name.is_ascii()
                    && name.contains(|it: char| it.is_ascii_alphanumeric())
                    && !name.contains([',', '*'])
                    && !name.contains(".."),
                "{name:?} in `plants` is not one turbine's name. List each, or give \"*\" for all"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(more: &str) -> Result<()> {
        let text = format!("api = '127.0.0.1:1'\npeer = '127.0.0.1:2'\n{more}");
        toml::from_str::<Config>(&text)?.check_names()
    }

    #[test]
    fn no_table_swallows_the_plants() {
        let tls = "[tls]\ncertificate = 'a'\nkey = 'b'";
        for table in [tls, "[history]", "[interests]", "[[uplink]]", "[farms]\nsouth = ['p1..p4']"]
        {
            check(&format!("plants = ['T044', 'WTG 7', '*']\n{table}")).unwrap();
            for line in ["plants = ['t44']", "Plant = ['t44']", "palnts = ['T044']", "x = ['*']"] {
                assert!(check(&format!("{table}\n{line}")).is_err(), "{table} {line}");
            }
        }
    }

    #[test]
    fn each_plant_is_one_name() {
        for name in ["T042..T044", "T042, T043", "T04*", "", "Т044"] {
            assert!(check(&format!("plants = ['{name}']")).is_err(), "{name}");
        }
    }
}
