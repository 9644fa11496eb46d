use std::process::Command;

use tempfile::TempDir;

use super::*;

struct Fixture {
    dir: TempDir,
    path: PathBuf,
}

/// A log with one flush for each word, of one record for each letter.
fn log_of(flushes: &str) -> Fixture {
    // Not under /tmp, which may be a file system without extended attributes.
    let dir = TempDir::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let fixture = Fixture { path: dir.path().join("log"), dir };
    fixture.append(flushes);
    fixture
}

fn records(letters: &str) -> Vec<Vec<u8>> {
    letters.bytes().map(|letter| vec![letter; 5]).collect()
}

fn sound(letters: &str) -> Contents {
    Contents { records: records(letters), suspect: false }
}

fn suspect(letters: &str) -> Contents {
    Contents { records: records(letters), suspect: true }
}

impl Fixture {
    fn append(&self, flushes: &str) {
        let (mut log, _) = Log::open(&self.path).unwrap();
        flushes.split(' ').for_each(|flush| log.append(&records(flush)).unwrap());
    }

    fn contents(&self) -> Contents {
        Log::open(&self.path).unwrap().1
    }

    fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.dir).status();
        assert!(status.unwrap().success());
    }

    /// The file's bytes, and the frames that one more flush would add.
    fn with_unflushed(&self, letters: &str) -> (Vec<u8>, Vec<u8>) {
        let (flushed, mut tail) = (fs::read(&self.path).unwrap(), Vec::new());
        Salt::of(&flushed).write_frames(&records(letters), flushed.len() as u64, &mut tail);
        (flushed, tail)
    }
}

#[test]
fn records_come_back_across_starts_and_replacements() {
    let fixture = log_of("ab c");
    fixture.append("d");
    assert_eq!(fixture.contents(), sound("abcd"));
    let (mut log, _) = Log::open(&fixture.path).unwrap();
    log.replace(&records("xy")).unwrap();
    log.append(&records("z")).unwrap();
    assert_eq!(fixture.contents(), sound("xyz"));
}

#[test]
fn a_tail_torn_at_any_byte_is_dropped_without_suspicion() {
    for cut in 0..log_of("a").with_unflushed("d").1.len() {
        let fixture = log_of("ab c");
        let (flushed, tail) = fixture.with_unflushed("d");
        fs::write(&fixture.path, [&flushed, &tail[..cut]].concat()).unwrap();
        assert_eq!(fixture.contents(), sound("abc"));
        fixture.append("e");
        assert_eq!(fixture.contents(), sound("abce"));
    }
}

#[test]
fn a_tail_whose_later_blocks_landed_first_is_only_torn() {
    let fixture = log_of("ab c");
    let (flushed, mut tail) = fixture.with_unflushed("def");
    tail[..10].fill(0);
    fs::write(&fixture.path, [flushed, tail].concat()).unwrap();
    assert_eq!(fixture.contents(), sound("abc"));
}

#[test]
fn any_flipped_byte_is_noticed_and_costs_only_its_own_record() {
    let fixture = log_of("ab c d");
    let whole = fs::read(&fixture.path).unwrap();
    let frame_bytes = (whole.len() - HEADER_BYTES) / 4;
    for at in 0..whole.len() {
        let mut bytes = whole.clone();
        bytes[at] ^= 0x10;
        fs::write(&fixture.path, bytes).unwrap();
        assert!(fixture.contents().suspect, "byte {at}");
        if let Some(into_frames) = at.checked_sub(HEADER_BYTES) {
            let mut left = String::from("abcd");
            left.remove(into_frames / frame_bytes);
            assert_eq!(fixture.contents(), suspect(&left));
        }
    }
}

#[test]
fn damage_before_the_last_flush_shows_in_the_frames_alone() {
    let fixture = log_of("a b c");
    let mut bytes = fs::read(&fixture.path).unwrap();
    let in_b = bytes.len() - (bytes.len() - HEADER_BYTES) / 3 - 1;
    bytes[in_b] ^= 1;
    fs::write(&fixture.path, bytes).unwrap();
    let file = File::open(&fixture.path).unwrap();
    identity::mark(&file, 0, &identity::marks(&file));
    assert_eq!(fixture.contents(), suspect("ac"));
}

#[test]
fn an_old_copy_is_suspect_however_it_was_put_back() {
    for put_back in ["mv old log", "rm log; cp -a old log", "cp -a old log", "cat old >log"] {
        let fixture = log_of("a b");
        // Inodes are reused, and the clock behind birth times moves in steps of milliseconds.
        fixture.shell("cp -a log old; sleep 0.02");
        fixture.append("c");
        fixture.shell(put_back);
        assert_eq!(fixture.contents(), suspect("ab"), "{put_back}");
    }
}

#[test]
fn a_log_that_is_taken_away_while_open_acknowledges_nothing_more() {
    for take_away in ["rm log", "mv log old", "cp log old; mv old log"] {
        let fixture = log_of("a");
        let (mut log, _) = Log::open(&fixture.path).unwrap();
        fixture.shell(take_away);
        assert!(log.append(&records("b")).unwrap_err().is_gone(), "{take_away}");
    }
}

#[test]
fn housekeeping_raises_no_suspicion() {
    let fixture = log_of("a b");
    fixture.shell("touch log; chmod 400 log; chmod 600 log; ln log link; mv log x; mv x log");
    assert_eq!(fixture.contents(), sound("ab"));
}

#[test]
fn suspicion_lasts_until_the_node_has_written() {
    let fixture = log_of("a");
    fixture.shell("cp log old; mv old log");
    fixture.append("");
    assert_eq!(fixture.contents(), suspect("a"));
    fixture.append("b");
    assert_eq!(fixture.contents(), sound("ab"));
}

#[test]
fn a_new_log_may_be_copied_until_its_first_write() {
    let fixture = log_of("");
    Log::create(&fixture.path, &records("a")).unwrap();
    fixture.shell("cp log old; mv old log");
    assert_eq!(fixture.contents(), sound("a"));
    fixture.append("b");
    fixture.shell("cp log old; mv old log");
    assert_eq!(fixture.contents(), suspect("ab"));
}

#[test]
fn a_log_in_another_format_is_refused() {
    let fixture = log_of("ab");
    let (mut bytes, checksum_at) = (fs::read(&fixture.path).unwrap(), HEADER_BYTES - 4);
    bytes[b"tidewatch log\n".len()] = release::THIS.disk[0].version + 1;
    let checksum = crc32fast::hash(&bytes[..checksum_at]).to_le_bytes();
    bytes[checksum_at..HEADER_BYTES].copy_from_slice(&checksum);
    fs::write(&fixture.path, bytes).unwrap();
    assert!(
        Log::open(&fixture.path).is_err_and(|it| it.cause.kind() == io::ErrorKind::Unsupported)
    );
}

/// Set when a test is run again with flushes failing, to the log that it is to open.
const UNFLUSHABLE: &str = "TIDEWATCH_TEST_UNFLUSHABLE_LOG";

/// Only the system calls show a flush. So this runs the calling test again in a process of its own,
/// in which every flush fails after the first `sound_flushes`.
fn run_again_with_flushes_failing(fixture: &Fixture, sound_flushes: usize) {
    let inject = format!("--inject=fdatasync:error=EIO:when={}+", sound_flushes + 1);
    let again = Command::new("strace")
        .args(["--follow-forks", "--trace=fdatasync", &inject])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(UNFLUSHABLE, &fixture.path)
        .output()
        .expect("strace is installed");
    assert!(String::from_utf8_lossy(&again.stdout).contains("1 passed"), "{again:?}");
}

#[test]
fn nothing_is_appended_without_a_flush() {
    match std::env::var_os(UNFLUSHABLE) {
        None => run_again_with_flushes_failing(&log_of("ab"), 1),
        Some(path) => assert!(Log::open(path.as_ref()).unwrap().0.append(&records("c")).is_err()),
    }
}

/// A killed process leaves records that were never flushed, and the next relies on them.
#[test]
fn a_log_is_not_read_back_until_all_that_it_holds_is_flushed() {
    if let Some(path) = std::env::var_os(UNFLUSHABLE) {
        return assert!(Log::open(path.as_ref()).is_err());
    }
    for torn_bytes in [0, 1] {
        let fixture = log_of("ab");
        let (flushed, tail) = fixture.with_unflushed("cd");
        fs::write(&fixture.path, [&flushed, &tail[..tail.len() - torn_bytes]].concat()).unwrap();
        run_again_with_flushes_failing(&fixture, 0);
        assert_eq!(fixture.contents(), sound(&"abcd"[..4 - torn_bytes]));
    }
}

#[test]
fn no_record_is_lost_to_one_bit_of_the_header() {
    let log = log_of("a b c");
    let whole = fs::read(&log.path).unwrap();
    for bit in 0..HEADER_BYTES * 8 {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&log.path, bytes).unwrap();
        assert_eq!(log.contents(), suspect("abc"), "bit {bit}");
    }
}
