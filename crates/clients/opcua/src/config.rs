//! The bridge's one file of settings.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use opcua::client::Session;
use opcua::types::NodeId;
use serde::Deserialize;
use serde::de::DeserializeOwned;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The folder that holds the bridge's own key and certificate, and the certificates that it trusts.
    pub pki: PathBuf,
    /// How many seconds a value may stay unchanged before it is stale. The default is 900, and 0 is
    /// never.
    pub stale_after_s: Option<u32>,
    /// Serves the turbines' lockout state to SCADA clients. Without this table, the bridge opens no
    /// port.
    // Off, since it opens a port. Set it where SCADA must read lockouts over OPC UA. The gain was
    // not measured. See journal/design/what-a-plant-is-told.md.
    pub serve: Option<Serve>,
    /// One table for each OPC UA server to read from. The file needs `serve` or at least one source.
    #[serde(default)]
    pub source: Vec<Source>,
    /// The file has a slip, and only what carries a `false` was taken from it.
    #[serde(skip)]
    pub is_salvaged: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Serve {
    /// The host name or IP address at which the bridge serves. Its certificate is made for this host.
    pub host: String,
    /// The TCP port at which the bridge serves.
    pub port: u16,
    /// The turbines whose state is served. By default, this platform's own turbines.
    #[serde(default)]
    pub turbines: Vec<String>,
}

/// A server to read from.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    /// The second part of this source's observed keys, after the node's name. If the source has
    /// `isolated`, this is also its turbine's name in the register.
    pub name: String,
    /// The server's URL, such as `opc.tcp://10.0.0.5:4840/`.
    pub url: String,
    /// The user name and password, if the server needs them.
    pub login: Option<Login>,
    /// Node ids. The bridge saves every variable at or under them as observed state.
    #[serde(default)]
    pub nodes: Vec<Address>,
    /// The node id of a boolean that is true while the turbine is isolated. The bridge then gives the
    /// platform's isolation reports for that turbine.
    // Off, since the server then speaks for the platform. It spares a person giving the word, so
    // set it where the variable follows the real isolation. The gain was not measured. See
    // journal/design/what-a-plant-is-told.md.
    pub isolated: Option<Address>,
    /// The node id of a string beside `isolated` that holds the turbine's name. Without it, no `true`
    /// counts.
    pub turbine: Option<Address>,
    /// Set this only for a server that always leaves its `ServiceLevel` at 0, or hides it. Otherwise a
    /// level of 0 means that the server is in maintenance, and its `true` does not count.
    // Off, since a level of 0 means "in maintenance". Set it only for a server that never shows another
    // level, which gives no word without it. See journal/design/what-an-opc-ua-bridge-cannot-check.md.
    #[serde(default)]
    pub has_no_service_level: bool,
    /// It was taken from a file with a slip, and without its `turbine`.
    #[serde(skip)]
    pub is_salvaged: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Login {
    /// The user name at the server.
    pub user: String,
    /// That user's password.
    pub password: String,
}

/// A node of a server's address space, such as `nsu=urn:example;s=Rotor`.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    namespace: Option<String>,
    id: NodeId,
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Address, Self::Error> {
        let named = text.strip_prefix("nsu=").and_then(|rest| rest.split_once(';'));
        let (namespace, id) = named.map_or((None, &*text), |(uri, id)| (Some(uri.into()), id));
        let id: NodeId = id.parse().or(Err("give a node id, as in nsu=urn:example;s=Rotor"))?;
        Ok(Address { namespace, id })
    }
}

impl std::fmt::Display for Address {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.namespace.iter().try_for_each(|uri| write!(out, "nsu={uri};"))?;
        self.id.fmt(out)
    }
}

impl Address {
    /// The standard fixes only the first two namespaces' numbers.
    fn may_move(&self) -> bool {
        self.namespace.is_none() && self.id.namespace > 1
    }

    /// A server may number its namespaces differently each time that it starts or loads a program, so this
    /// asks it afresh.
    pub async fn resolve(&self, session: &Session) -> Result<NodeId> {
        if self.namespace.is_some() {
            session.read_namespace_array().await?;
        }
        self.as_last_numbered(session)
    }

    /// By the namespaces that this session has last read.
    pub fn as_last_numbered(&self, session: &Session) -> Result<NodeId> {
        let mut id = self.id.clone();
        if let Some(uri) = &self.namespace {
            let number = session.get_namespace_index_from_cache(uri);
            id.namespace = number.with_context(|| format!("it has no namespace {uri}"))?;
        }
        Ok(id)
    }
}

impl Config {
    /// A bridge that refused to start would carry no `false`. So a slip stops only a bridge that has none to carry.
    pub fn read(path: &Path) -> Result<Config> {
        let text = tidewatch_host::files::read(path)?;
        let config = Config::parse(&text).or_else(|slip| {
            let slip = slip.context(format!("{} is not this bridge's settings", path.display()));
            let Some(salvaged) = Config::salvage(&text) else { return Err(slip) };
            tracing::error!(
                "{slip:#}. Until that is mended and the bridge restarted, the bridge only retracts: \
                any source's false is for all of the platform's turbines"
            );
            Ok(salvaged)
        })?;
        Ok(Config { pki: path.with_file_name("").join(&config.pki), ..config })
    }

    fn parse(text: &str) -> Result<Config> {
        let config: Config =
            toml::from_str(text).map_err(|error| anyhow!(without_quoting(&error, text)))?;
        let mut names = BTreeSet::new();
        for Source { name, nodes, isolated, turbine, .. } in &config.source {
            // Otherwise the loss of one source would mark another's readings stale.
            let is_own = !name.is_empty() && !name.contains('/') && names.insert(name);
            ensure!(is_own, "each source needs a name of its own, with no /, and {name:?} is not");
            ensure!(
                !nodes.iter().chain(isolated).chain(turbine).any(Address::may_move),
                "after a restart, a namespace's number may be another turbine's. Give {name} its URI \
                from the server's NamespaceArray, as in nsu=urn:example;s=Rotor"
            );
        }
        Ok(config)
    }

    /// `None` unless the text is TOML with a `pki`, and a source is meant to give a turbine's word.
    fn salvage(text: &str) -> Option<Config> {
        let whole: toml::Table = text.parse().ok()?;
        let mut sources = whole.get("source")?.as_array()?.clone();
        sources.retain(|it| it.get("isolated").or(it.get("turbine")).is_some());
        let salvage = |source: &toml::Value| {
            Some(Source {
                name: field(source, "name").unwrap_or("unnamed".into()),
                url: field(source, "url")?,
                login: field(source, "login"),
                nodes: Vec::new(),
                isolated: Some(field(source, "isolated")?),
                turbine: None,
                has_no_service_level: false,
                is_salvaged: true,
            })
        };
        (!sources.is_empty()).then_some(Config {
            pki: whole.get("pki")?.as_str()?.into(),
            stale_after_s: None,
            serve: None,
            source: sources.iter().filter_map(salvage).collect(),
            is_salvaged: true,
        })
    }
}

fn field<T: DeserializeOwned>(table: &toml::Value, key: &str) -> Option<T> {
    table.get(key)?.clone().try_into().ok()
}

/// The library's own words show the line, and the value that it stumbled on. Either may be a password.
fn without_quoting(error: &toml::de::Error, text: &str) -> String {
    let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
    let flaw = match error.message() {
        missing if missing.starts_with("missing field") => missing,
        other => other.split(['"', '`']).next().unwrap_or_default(),
    };
    format!("line {}: {}", before.matches('\n').count() + 1, flaw.trim_end())
}
