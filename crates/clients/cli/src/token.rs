//! `tidewatch token`. It works on the node's folder, so no token can make another.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use tidewatch_storage::folder::Folder;
use tidewatch_storage::folder::tokens::{Role, Tokens};

use super::print;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a token and print it. It works at once, and can't be shown again.
    Issue {
        /// The name of the token's user. Decisions that are made with the token record this name.
        name: String,
        /// What the token may do.
        #[arg(long)]
        role: Role,
        #[command(flatten)]
        node: Node,
    },
    /// End a token at once.
    Revoke {
        /// The token's name.
        name: String,
        #[command(flatten)]
        node: Node,
    },
    /// List the tokens' names and roles.
    List(Node),
}

#[derive(Debug, clap::Args)]
pub struct Node {
    /// The node's folder.
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
}

impl Node {
    fn tokens(&self) -> Result<Tokens> {
        // Or a mistyped folder would take the token, and no node would know it.
        Folder::new(&self.dir).config()?;
        Ok(Tokens::at(&self.dir))
    }
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::Issue { name, role, node } => {
            print::line(node.tokens()?.issue(name, *role)?);
            eprintln!("Issued to {name}, as {}. It can't be shown again.", role.word());
        }
        Command::Revoke { name, node } => {
            node.tokens()?.revoke(name)?;
            print::line(format!("Revoked the token of {name}."));
        }
        Command::List(node) => {
            let bearers = node.tokens()?.list()?.into_iter();
            print::table(["NAME", "ROLE"], bearers.map(|it| [it.name, it.role.word().into()]));
        }
    }
    Ok(ExitCode::SUCCESS)
}
