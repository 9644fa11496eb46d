//! The verdicts of rules 8, which every release must reach.

use p256::ecdsa::SigningKey;
use p256::ecdsa::signature::Signer;

use super::*;

const DOMAIN: &str = "fleet.example";
const ORIGIN: &str = "https://p001.fleet.example:7401";
const CHALLENGE: Hash = Hash([9; 32]);
const USUAL: &str = r#"{"type":"webauthn.get","challenge":"CHALLENGE","origin":"ORIGIN"}"#;
/// CBOR for `{"credBlob": h'01'}`.
const EXTENSION: &[u8] = b"\xa1\x68credBlob\x41\x01";

fn phone(secret: u8) -> (SigningKey, Passkey) {
    let phone = SigningKey::from_slice(&[secret; 32]).unwrap();
    let key = Passkey::from_point(phone.verifying_key().to_sec1_point(false).as_bytes());
    (phone, key.unwrap())
}

fn client_data(template: &str) -> Vec<u8> {
    let challenge = BASE64_URL_SAFE_NO_PAD.encode(CHALLENGE.0);
    template.replace("CHALLENGE", &challenge).replace("ORIGIN", ORIGIN).into()
}

/// As a node packs it.
fn signed(domain: &str, flags: u8, extensions: &[u8], client: &[u8]) -> Assertion {
    let data = [&Sha256::digest(domain)[..], &[flags, 0, 0, 0, 7], extensions].concat();
    let signature: ecdsa::Signature =
        phone(7).0.sign(&[&data[..], &Sha256::digest(client)].concat());
    let signature = signature.to_der();
    let usual = Assertion::pack(CHALLENGE, &data, client, signature.as_bytes());
    usual.or_else(|| Assertion::whole(&data, client, signature.as_bytes())).unwrap()
}

fn holds(assertion: &Assertion, domain: &str) -> bool {
    assertion.holds(&phone(7).1, domain, CHALLENGE, Edition::Rules8)
}

fn with_members(more: &str) -> String {
    USUAL.replace('}', &format!(",{more}}}"))
}

#[test]
fn browser_data_holds_however_it_is_spelt_and_older_rules_go_on_refusing_it() {
    let mut not_utf8 = client_data(&with_members(r#""x":"?""#));
    not_utf8.iter_mut().filter(|it| **it == b'?').for_each(|it| *it = 0xff);
    let spellings = [
        USUAL.replace("ORIGIN", &ORIGIN.replace('/', r"\/")),
        USUAL.replace("ORIGIN", &ORIGIN.replace('f', r"\u0066")),
        USUAL.replace(r#"":""#, "\" :\n\""),
        USUAL.replace("type", r"\u0074ype"),
        format!("\u{feff}{USUAL}"),
        r#"{"origin":"ORIGIN","é":[1e999],"challenge":"CHALLENGE","type":"webauthn.get"}"#.into(),
        with_members(&format!(r#""filler":"{}""#, "x".repeat(600))),
    ];
    for client in spellings.iter().map(|it| client_data(it)).chain([not_utf8]) {
        let (assertion, shown) =
            (signed(DOMAIN, PRESENT_AND_VERIFIED, &[], &client), String::from_utf8_lossy(&client));
        assert!(holds(&assertion, DOMAIN), "{shown}");
        assert!(assertion.was_made_at(ORIGIN, Edition::Rules8), "{shown}");
        assert!(!assertion.was_made_at("https://fleet.example", Edition::Rules8), "{shown}");
        assert!(!assertion.holds(&phone(7).1, DOMAIN, CHALLENGE, Edition::Rules7), "{shown}");
    }
}

#[test]
fn browser_data_of_another_ceremony_or_from_a_frame_does_not_hold() {
    for (verdict, template) in [
        (true, with_members(r#""crossOrigin":false"#)),
        (true, with_members(r#""tokenBinding":"unused""#)),
        (false, with_members(r#""crossOrigin":true"#)),
        (false, with_members(r#""crossOrigin":"false""#)),
        (false, with_members(r#""topOrigin":"https://evil.example""#)),
        (false, with_members(r#""origin":"https://fleet.example""#)),
        (false, with_members(r#""challenge":"AAAA""#)),
        (false, USUAL.replace("get", "create")),
        (false, USUAL.replace("CHALLENGE", "AAAA")),
        (false, USUAL.replace("origin", "topOrigin")),
        (false, format!("{USUAL}}}")),
    ] {
        let assertion = signed(DOMAIN, PRESENT_AND_VERIFIED, &[], &client_data(&template));
        assert_eq!(holds(&assertion, DOMAIN), verdict, "{template}");
    }
}

#[test]
fn only_a_secure_page_at_or_under_the_domain_holds() {
    for (verdict, domain, origin) in [
        (true, DOMAIN, "https://fleet.example"),
        (true, DOMAIN, "https://a.b-2.fleet.example:7401"),
        (true, DOMAIN, "https://xn--rsted-uua.fleet.example"),
        (true, "localhost", "http://localhost:7401"),
        (true, "fleet.localhost", "http://p001.fleet.localhost:7401"),
        (false, DOMAIN, "http://fleet.example"),
        (false, DOMAIN, "wss://fleet.example"),
        (false, DOMAIN, "https://example"),
        (false, DOMAIN, "https://evilfleet.example"),
        (false, DOMAIN, "https://fleet.example.evil"),
        (false, DOMAIN, "https://evil.example/.fleet.example"),
        (false, DOMAIN, "https://fleet.example:1@evil.example"),
        (false, DOMAIN, "https://evil.example@fleet.example"),
        (false, DOMAIN, "https://fleet.example/"),
        (false, DOMAIN, "https://FLEET.example"),
        (false, DOMAIN, "null"),
        (false, "localhost", "ftp://localhost"),
        (false, "notlocalhost", "http://notlocalhost"),
    ] {
        let client = client_data(&USUAL.replace("ORIGIN", origin));
        let assertion = signed(domain, PRESENT_AND_VERIFIED, &[], &client);
        assert_eq!(holds(&assertion, domain), verdict, "{origin}");
    }
}

#[test]
fn the_phone_must_be_unlocked_and_may_be_backed_up_and_add_extensions() {
    let sound = [0, MAY_BE_BACKED_UP, MAY_BE_BACKED_UP | IS_BACKED_UP];
    for (extensions, announced) in [(&[][..], 0), (EXTENSION, HAS_EXTENSIONS)] {
        for flags in 0..=u8::MAX {
            let reserved = 0b10_0010;
            let verdict =
                sound.iter().any(|it| it | PRESENT_AND_VERIFIED | announced == flags & !reserved);
            let assertion = signed(DOMAIN, flags, extensions, &client_data(USUAL));
            assert_eq!(holds(&assertion, DOMAIN), verdict, "{flags:08b}");
        }
    }
}

#[test]
fn a_whole_answer_holds_for_one_key_one_domain_one_challenge_and_the_bytes_that_were_signed() {
    let flags = PRESENT_AND_VERIFIED | HAS_EXTENSIONS;
    let sound = signed(DOMAIN, flags, EXTENSION, &client_data(USUAL));
    assert!(holds(&sound, DOMAIN) && !holds(&sound, "p001.fleet.example"));
    assert!(!sound.holds(&phone(8).1, DOMAIN, CHALLENGE, Edition::Rules8));
    assert!(!sound.holds(&phone(7).1, DOMAIN, Hash([8; 32]), Edition::Rules8));
    for (signed, put) in [("4101 ", "4102 "), ("p001", "p002"), ("p001", "\u{170}001")] {
        let changed = Assertion { rest: sound.rest.replace(signed, put), ..sound.clone() };
        assert!(!holds(&changed, DOMAIN), "{put}");
    }
    assert!(!holds(&Assertion { flags_and_counter: [flags, 0, 0, 0, 8], ..sound.clone() }, DOMAIN));

    let with = |signature| holds(&Assertion { signature, ..sound.clone() }, DOMAIN);
    assert!(!with(Signature([0; 64])) && !with(Signature([0xff; 64])));
    // Authenticators make either of a signature's two forms.
    let (r, s) = ecdsa::Signature::from_slice(&sound.signature.0).unwrap().split_scalars();
    let mirrored = ecdsa::Signature::from_scalars(r, -s).unwrap().to_bytes();
    assert!(with(Signature(mirrored[..].try_into().unwrap())));
}
