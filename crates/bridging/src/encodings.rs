//! Looking for a `false` in bytes of any encoding, so that nothing else in a message can hide it.
//!
//! Only two things excuse a word that may be false, and each takes a name that is plainly its own: it is said
//! of the link, or it is a mere 0 or `no` of something else, where each field on isolation says otherwise.

use data_encoding::{BASE64, BASE64URL_NOPAD, HEXLOWER_PERMISSIVE};
use percent_encoding::percent_decode;

/// Beside any number that is 0.
const FALSE: [&str; 5] = ["false", "no", "off", "f", "n"];
/// What gateways call a tag's value.
const VALUE: [&str; 5] = ["value", "val", "v", "state", "payload"];
/// A `false` after one of these is a will's, or says that the value is bad.
const OF_THE_LINK: [&str; 5] = ["online", "connected", "alive", "quality", "q"];

/// Less may be a number or a word that only looks like hex or Base64.
const WRAPPED_BYTES_MIN: usize = "false".len();

pub fn may_be_false(payload: &[u8]) -> bool {
    let is_plain = |it: &u8| it.is_ascii_graphic() || it.is_ascii_whitespace();
    let is_text = |bytes: &Vec<u8>| bytes.len() >= WRAPPED_BYTES_MIN && bytes.iter().all(is_plain);
    let wrapped = [HEXLOWER_PERMISSIVE, BASE64, BASE64URL_NOPAD].into_iter();
    let mut wrapped = wrapped.filter_map(|it| it.decode(payload.trim_ascii()).ok()).filter(is_text);
    let escaped = Vec::from_iter(percent_decode(payload));
    shows_false(payload) || shows_false(&escaped) || wrapped.any(|it| shows_false(&it))
}

fn shows_false(payload: &[u8]) -> bool {
    // Without their NULs, UTF-16 and UTF-32 have the same letters.
    let bytes = Vec::from_iter(payload.iter().filter(|it| **it != 0).map(u8::to_ascii_lowercase));
    let is_binary = bytes.iter().any(|it| it.is_ascii_control() && !it.is_ascii_whitespace())
        || bytes.trim_ascii().is_empty() && payload.contains(&0);
    // How CBOR and MessagePack begin, and how they end "isolated": false.
    let is_packed = matches!(bytes[..], [0x80..0xfe, ..])
        && !bytes.starts_with(b"\xef\xbb\xbf")
        && str::from_utf8(&bytes).is_err()
        || bytes.windows(4).any(|it| matches!(it, b"ted\xf4" | b"ted\xc2"));
    let text = String::from_utf8_lossy(&bytes);
    is_binary || is_packed || says_false(&words(&text))
}

#[derive(Clone, Copy)]
struct Word<'a> {
    text: &'a str,
    before: &'a str,
    /// The word before is its name, and not a neighbour in a list, or the end of a header.
    is_named: bool,
}

fn words(text: &str) -> Vec<Word<'_>> {
    let is_in_a_word = |it: char| it.is_ascii_alphanumeric() || it == '.';
    let (mut all, mut rest) = (Vec::<Word>::new(), text);
    while let Some(at) = rest.find(is_in_a_word) {
        let (between, from) = rest.split_at(at);
        let text;
        (text, rest) = from.split_at(from.find(|it| !is_in_a_word(it)).unwrap_or(from.len()));
        let (text, before) = (text.trim_end_matches('.'), all.last().map_or("", |it| it.text));
        let is_named = !between.contains([',', ';', '|', '\n', '\r', '{', '[']);
        all.extend((!text.is_empty()).then_some(Word { text, before, is_named }));
    }
    all
}

/// One letter may give its type or its base, as in `0i` and `0x00`.
fn is_zero(word: &str) -> bool {
    let mut rest = word.bytes().filter(|it| !b"0.".contains(it));
    let is_marked = rest.next().is_some_and(|it| it.is_ascii_alphabetic()) && rest.next().is_none();
    word.starts_with('0') && is_marked || word.parse::<f64>().is_ok_and(|it| it == 0.0)
}

fn says_false(words: &[Word]) -> bool {
    let is_its_name = |word: &str| word.contains("isolat");
    let is_otherwise = |it: &Word| it.is_named && ["true", "null"].contains(&it.text);
    let mut of_isolation = words.iter().filter(|it| is_its_name(it.before));
    let says_otherwise =
        of_isolation.clone().any(|it| it.before == "isolated") && of_isolation.all(is_otherwise);
    words.iter().any(|&Word { text, before, is_named }| {
        let is_false = FALSE.contains(&text) || is_zero(text);
        match before {
            _ if ["notisolat", "unisolat", "deisolat"].iter().any(|it| text.starts_with(it)) => {
                true
            }
            "not" | "de" | "un" if is_its_name(text) => true,
            _ if !is_named || is_its_name(before) || VALUE.contains(&before) => is_false,
            _ if OF_THE_LINK.contains(&before) => false,
            _ if says_otherwise => text == "false",
            _ => is_false,
        }
    })
}
