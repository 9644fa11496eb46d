//! The lists of names in `config.toml`, where a slip would do nothing and be taken in silence.
//!
//! `[farms]` is the one table that takes any key.

use anyhow::{Result, ensure};

use super::Config;

/// The settings that are lists of text, as a farm is.
const LISTS: [&str; 4] = ["addresses", "farms", "lans", "prefixes"];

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
    fn no_table_swallows_a_setting_that_is_a_list() {
        let tls = "[tls]\ncertificate = 'a'\nkey = 'b'";
        for table in [tls, "[history]", "[interests]", "[[uplink]]", "[farms]\nsouth = ['p1..p4']"]
        {
            check(&format!("lans = ['eth0']\n{table}")).unwrap();
            for line in ["lans = ['eth0']", "Lan = ['eth0']", "lnas = ['LAN 1']", "x = ['*']"] {
                assert!(check(&format!("{table}\n{line}")).is_err(), "{table} {line}");
            }
        }
    }

    #[test]
    fn a_file_that_still_lists_plants_is_taken() {
        check("plants = ['T044', 'WTG 7', '*']").unwrap();
    }
}
