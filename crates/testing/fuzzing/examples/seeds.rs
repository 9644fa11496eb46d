//! Writes the fuzzers' first inputs under the given folder, in a folder for each target.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let corpus = PathBuf::from(env::args_os().nth(1).expect("usage: seeds CORPUS_DIR"));
    for target in tidewatch_fuzzing::TARGETS {
        let folder = corpus.join(target.name);
        fs::create_dir_all(&folder)?;
        for (serial, seed) in (target.seeds)().into_iter().enumerate() {
            fs::write(folder.join(format!("seed-{serial}")), seed)?;
        }
    }
    Ok(())
}
