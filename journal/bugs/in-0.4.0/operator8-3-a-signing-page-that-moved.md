# operator8-3: moving the signing page deleted a roll call and a taking back

**How it showed.** Bo started a roll call or took a sighting back with a passkey, and the stewards moved the signing page. The roll call vanished, or the person was accounted for. An independent tester of the operator's tools found it.

**Cause.** Every saved passkey signature was checked against the present page.

**Fix.** A signature that holds on the page that it names is read as that of an ended key. So is one whose signer's name has been spelt anew. A signature from a console never holds in that way, since its passkey was made for the whole domain.

**Test.** `what_a_passkey_declared_is_read_as_ended_once_the_signing_page_moves_and_a_consoles_never_is`.

**Cost.** None.
