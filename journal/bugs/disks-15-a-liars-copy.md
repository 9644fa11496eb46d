# disks-15: a liar's copy could put words in another's mouth, or take a keeper's memory and time

**How it showed.** History that was read from a liar's copy listed an update of a shared key under another member's
name. A copy of 15 MB took 540 MB to read, and a copy may be four times that. A short disk was listed anew for each copy
that it gave up, of which a liar can leave a hundred thousand. Who found it was not recorded.

**Cause.** Only the frame around each record was held against the sender, and the record names an author too. What a
record unpacks to was bounded only by its size, which is small in a message and not in a copy.

**Fix.** `observed/src/history/sieve.rs` leaves out of a copy every record that names another author, or has more
pages, steps or streams than an honest one. They show as a gap. A short disk gives up 4 MB of copies at a time.

**Tests.** `a_liars_copy_puts_no_update_in_another_members_name`, `a_few_megabytes_of_a_copy_do_not_take_hundreds` and
`a_short_disk_is_not_listed_anew_for_each_of_a_liars_smallest_copies`.

**Cost.** A copy's runs are unpacked once more when it is read. An honest run of over 300,000 updates, saved in one
flush, is a gap in a copy, as is the rest of that segment.
