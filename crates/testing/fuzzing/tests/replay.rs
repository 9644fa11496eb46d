//! The fuzzers' targets, on their seeds and on any input in `regressions/` that once broke one.

use std::fs;
use std::path::Path;

use tidewatch_fuzzing::{TARGETS, Target};

#[test]
fn every_target_passes_its_seeds_and_regressions() {
    let regressions = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/regressions");
    for Target { name, run, seeds } in TARGETS {
        assert!(seeds().iter().map(|input| run(input)).count() >= 4, "{name} has too few seeds");
        for file in fs::read_dir(regressions.join(name)).into_iter().flatten() {
            let path = file.unwrap().path();
            println!("{}", path.display());
            run(&fs::read(path).unwrap());
        }
    }
}
