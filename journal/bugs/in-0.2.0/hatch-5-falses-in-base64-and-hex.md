# hatch-5: common forms of Base64 and hex hide a `false`

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** A `false` is found in any character set, case or quoting, and in a payload of hex or Base64.

**How it showed.** A turbine was proved dead, and stayed safe to board with a permit through each of these at a real bridge: Base64 in lines of 76, as `base64` writes it; Base64 of a text with an accent, of UTF-16 or of `0`; Base64 in quotes or before a NUL; hex with spaces; and `\u0022false\u0022`.

**Cause.** `may_be_false` decodes only a whole payload in a strict alphabet, and keeps the result only if that is five or more bytes of ASCII. `words` takes an escape for part of the next word.

**Fix.** None yet. It could drop spaces, quotes and NULs before decoding, and look for a `false` by name in whatever comes out.

**Test.** `isolation_bridge_settings.falses_in_base64_and_hex`.
