# returns-1: relays multiplied padded hints

**How it showed.** With 21 liars of 64 that named 1,500 parents in each hint, nothing was final and nobody was live. Two could make a relay send more than a message may hold.
Fewer names made its subscribers drop the whole line's sum. The review of d77cf73 found it.

**Cause.** A relay limited a draft's payload and prints, but not its names. A subscriber took or dropped a bundle as a whole.

**Fix.** A relay passes on a draft only if all of it is within 3 kB, and splits a bundle that has too many names. A subscriber takes the sums first, and then each draft that fits.

**Tests.** Those with `pad_their_hints` in their names, `two_liars_in_a_line_can_not_make_its_relay_send_too_long_a_message` and `a_body_with_a_padded_hint_is_left_out_too`.
The simulated median is now 2.8 s with 7 liars and 6.2 s with 21, as when they send the same bytes unrelayed. The liar is `pad-hints`.

**Cost.** An honest body that cites over 80 known forkers, or over a dozen beside a full payload, is asked for and not relayed.
