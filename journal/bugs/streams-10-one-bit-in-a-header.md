# streams-10: one bit in a log's header lost all its saved writes at an upgrade

**How it showed.** A saved lockout got 404, and a saved counter was gone. The review of d77cf73 found it.

**Cause.** A file with a damaged header was read in the newest format. A bit in the salt did the same harm with no
upgrade.

**Fix.** One flipped bit is found by the header's checksum, and put right for reading. After worse damage the version
byte is believed if it names a known format. The log is suspect as before.

**Tests.** The case `damaged_header_at_an_upgrade`, and `no_record_is_lost_to_one_bit_of_the_header`.

**Cost.** None.
