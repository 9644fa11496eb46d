//! Looking for a `false` in bytes of any encoding, so that nothing else in a message can hide it.

/// Beside any number that is 0.
const FALSE: [&str; 5] = ["false", "no", "off", "f", "n"];
/// What gateways call a tag's value.
const VALUE: [&str; 5] = ["value", "val", "v", "state", "payload"];
/// A `false` after one of these is a will's, or says that the value is bad.
const OF_THE_LINK: [&str; 5] = ["online", "connected", "alive", "quality", "q"];

pub fn may_be_false(payload: &[u8]) -> bool {
    // Without their NULs, UTF-16 and UTF-32 have the same letters.
    let bytes = Vec::from_iter(payload.iter().filter(|it| **it != 0).map(u8::to_ascii_lowercase));
    let is_binary = bytes.iter().any(|it| it.is_ascii_control() && !it.is_ascii_whitespace());
    // How CBOR and MessagePack begin, and how they end "isolated": false.
    let is_packed = matches!(bytes[..], [0x80..0xfe, ..])
        && !bytes.starts_with(b"\xef\xbb\xbf")
        && str::from_utf8(&bytes).is_err()
        || bytes.windows(4).any(|it| matches!(it, b"ted\xf4" | b"ted\xc2"));
    let text = String::from_utf8_lossy(&bytes);
    let parts = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '.');
    let words =
        Vec::from_iter(parts.map(|it| it.trim_end_matches('.')).filter(|it| !it.is_empty()));
    let after = |at: usize| words.get(at.wrapping_sub(1)).copied();
    let is_its_name = |word: &str| word.contains("isolat");
    let says =
        |it| (0..words.len()).any(|at| words[at] == it && after(at).is_some_and(is_its_name));
    let (says_true, says_null) = (says("true"), says("null"));
    let says_false = |(at, word): (usize, &&str)| {
        let is_false = FALSE.contains(word) || word.parse::<f64>().is_ok_and(|it| it == 0.0);
        match after(at) {
            _ if ["notisolat", "unisolat", "deisolat"].iter().any(|it| word.starts_with(it)) => {
                true
            }
            Some("not" | "de" | "un") => is_its_name(word),
            Some(name) if is_its_name(name) => is_false,
            Some(name) if says_true || OF_THE_LINK.contains(&name) => false,
            Some(name) if says_null && !VALUE.contains(&name) => *word == "false",
            _ => is_false,
        }
    };
    is_binary || is_packed || words.iter().enumerate().any(says_false)
}
