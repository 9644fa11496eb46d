# warden-4: one member's card was taken as another's key

**How it showed.** A tester replaced the machine of p4, and named p3 in the motion by a slip. The machine ran as p3, the true p3 was shut out, and NOT isolated for p4's turbine was refused there (M10).

**Cause.** `motion draft` took the keys from a card and dropped its name. `join` never compared that name with the roster's.

**Fix.** `rotate` and `readmit` refuse a card of another name. A first `join` refuses a roster that has given the card's key to another member. A node that has joined already is not held to its card.

**Tests.** The case `one_members_card_is_not_taken_as_anothers_key`.

**Cost.** If only the stewards' copy of a card is renamed, the node's own must be too.
