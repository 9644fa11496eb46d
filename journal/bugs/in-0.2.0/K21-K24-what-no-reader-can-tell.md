# K21 and K24: what no reader can tell

Both were found by reviews of the limits. Neither is mended. These are arguments, and no cure was built.

**K21: a repeat with no ticket counts twice**, after a lost disk, if over 256 batches that add had followed its first try. Take a member that adds 7 under the key A, adds 300 times more, loses its disk, and adds 7 under A. In another history its first add was under B.
The receipts of both have been overwritten, so the lost disk's cells are the same, and one sum is right for the first and another for the second. More receipts were tried for outside-13, and cost an empty disk twelve minutes.
To demand a ticket would cure it, and break every client of 0.2.0 that sends none. With a ticket the repeat is refused, and without one the answer says what the node remembers:
`a_repeat_that_is_older_than_all_receipts_is_refused_with_a_ticket_and_told_of_without`.

**K24: a value that was removed from a `fleet/` key still shows**, if its writer's next update is lost. The reader holds the first value, and a tombstone for a second that it never gets.
That is also what it holds if a liar has named a write that was never made. To let such a tombstone take all earlier values would let a liar hide everything that a member will ever write there.
To show doubt would do so whenever authors arrive out of order, which is usual. The remover holds the lost update, so it takes the loss of both members.
