//! The verdicts of rules 6 and 7, which every release must reach. Signing is deterministic, so each row is fixed bytes.

use p256::ecdsa::SigningKey;
use p256::ecdsa::signature::Signer;
use tidewatch_fleet::Signature;

use super::*;

const DOMAIN: &str = "fleet.example";
const CHALLENGE: Hash = Hash([9; 32]);
const UNLOCKED: u8 = 0b101;
const USUAL: &str = r#"https://p001.fleet.example:7401","crossOrigin":false}"#;

fn phone(secret: u8) -> (SigningKey, Passkey) {
    let phone = SigningKey::from_slice(&[secret; 32]).unwrap();
    let key = Passkey::from_point(phone.verifying_key().to_sec1_point(false).as_bytes());
    (phone, key.unwrap())
}

/// `rest` is the browser's data from the origin on.
fn signed(domain: &str, flags: u8, counter: u32, rest: &str) -> Assertion {
    let client = opening(CHALLENGE) + rest;
    let data = [&Sha256::digest(domain)[..], &[flags], &counter.to_be_bytes()].concat();
    let signature: ecdsa::Signature =
        phone(7).0.sign(&[&data[..], &Sha256::digest(&client)].concat());
    Assertion::pack(CHALLENGE, &data, client.as_bytes(), signature.to_der().as_bytes()).unwrap()
}

fn holds(assertion: &Assertion, domain: &str) -> bool {
    assertion.holds_by_rules_7(&phone(7).1, domain, CHALLENGE)
}

#[test]
fn only_a_secure_origin_at_or_under_the_domain_holds_and_only_as_a_browser_writes_it() {
    for (verdict, domain, origin) in [
        (true, DOMAIN, "https://fleet.example"),
        (true, DOMAIN, "https://a.b-2.fleet.example:7401"),
        (true, "localhost", "http://localhost:7401"),
        (true, "fleet.localhost", "http://p001.fleet.localhost:7401"),
        (true, "xn--rsted-uua.example", "https://p001.xn--rsted-uua.example"),
        (false, DOMAIN, "http://fleet.example"),
        (false, DOMAIN, "wss://fleet.example"),
        (false, DOMAIN, "https://example"),
        (false, DOMAIN, "https://evilfleet.example"),
        (false, DOMAIN, "https://fleet.example.evil"),
        (false, DOMAIN, "https://evil.example/.fleet.example"),
        (false, DOMAIN, "https://fleet.example:1@evil.example"),
        (false, DOMAIN, "https://evil.example@fleet.example"),
        (false, DOMAIN, "https://fleet.example/"),
        (false, DOMAIN, "https://fleet.example:443"),
        (false, DOMAIN, "https://FLEET.example"),
        (false, DOMAIN, "https://%66leet.example"),
        (false, DOMAIN, r"https://\u0066leet.example"),
        (false, DOMAIN, "https://ørsted.fleet.example"),
        (false, DOMAIN, "https://xn--rsted-uua.fleet.example"),
        (false, DOMAIN, "null"),
        (false, "localhost", "ftp://localhost"),
        (false, "notlocalhost", "http://notlocalhost"),
    ] {
        let assertion = signed(domain, UNLOCKED, 0, &format!("{origin}\"}}"));
        assert_eq!(holds(&assertion, domain), verdict, "{origin}");
    }
}

#[test]
fn a_browser_may_add_to_its_data_but_not_contradict_it_or_ask_from_a_frame() {
    let nested = |depth| format!(r#","x":{}{}}}"#, "[".repeat(depth), "]".repeat(depth));
    let filler = |bytes| format!(r#","x":"{}"}}"#, "x".repeat(bytes));
    for (verdict, after_origin) in [
        (true, "}"),
        (true, r#","crossOrigin":false,"other_keys_can_be_added_here":"see the standard"}"#),
        (true, r#","androidPackageName":"org.example.browser"}"#),
        (true, &nested(126)),
        (true, &filler(270)),
        (false, &nested(127)),
        (false, &filler(271)),
        (false, r#","crossOrigin":true}"#),
        (false, r#","x":1, "crossOrigin": true}"#),
        (false, r#","crossOrigin":false,"crossOrigin":true}"#),
        (false, r#","crossOrigin":"false"}"#),
        (false, r#","type":"webauthn.create"}"#),
        (false, r#","challenge":"AAAA"}"#),
        (false, r#","origin":"https://fleet.example"}"#),
        (false, r#","x":1e999}"#),
        (false, r#","x":"\ud800"}"#),
        (false, "}}"),
        (false, ""),
    ] {
        let assertion = signed(DOMAIN, UNLOCKED, 0, &format!("https://{DOMAIN}\"{after_origin}"));
        assert_eq!(holds(&assertion, DOMAIN), verdict, "{after_origin}");
    }
}

#[test]
fn the_phone_must_be_unlocked_and_may_be_backed_up_and_count_as_it_likes() {
    let (reserved, may_be_backed_up, is_backed_up) = (0b10_0010, 0b1000, 0b1_0000);
    let sound = [0, may_be_backed_up, may_be_backed_up | is_backed_up].map(|it| it | UNLOCKED);
    for flags in 0..=u8::MAX {
        let verdict = sound.contains(&(flags & !reserved));
        assert_eq!(holds(&signed(DOMAIN, flags, 0, USUAL), DOMAIN), verdict, "{flags:08b}");
    }
    assert!([1, u32::MAX].iter().all(|&it| holds(&signed(DOMAIN, UNLOCKED, it, USUAL), DOMAIN)));
}

#[test]
fn a_signature_holds_for_one_key_one_domain_one_challenge_and_the_bytes_that_were_signed() {
    let sound = signed(DOMAIN, UNLOCKED, 1, USUAL);
    assert!(holds(&sound, DOMAIN));
    assert!(!sound.holds_by_rules_7(&phone(8).1, DOMAIN, CHALLENGE));
    assert!(!sound.holds_by_rules_7(&phone(7).1, DOMAIN, Hash([8; 32])));
    assert!(!holds(&sound, "p001.fleet.example"));
    let recounted = Assertion { flags_and_counter: [UNLOCKED, 0, 0, 0, 2], ..sound.clone() };
    let moved = Assertion { rest: USUAL.replace("p001", "p002"), ..sound.clone() };
    assert!(!holds(&recounted, DOMAIN) && !holds(&moved, DOMAIN));

    let with = |signature| holds(&Assertion { signature, ..sound.clone() }, DOMAIN);
    assert!(!with(Signature([0; 64])) && !with(Signature([0xff; 64])));
    // Authenticators make either of a signature's two forms.
    let (r, s) = ecdsa::Signature::from_slice(&sound.signature.0).unwrap().split_scalars();
    let mirrored = ecdsa::Signature::from_scalars(r, -s).unwrap().to_bytes();
    assert!(with(Signature(mirrored[..].try_into().unwrap())));
}
