# votes-4: one draft of mentions took gigabytes

**How it showed.** A draft that mentioned a 78 kB expulsion 32,000 times made its receiver allocate 2.4 GB. The review of d77cf73 found it.

**Cause.** A draft was unpacked, encoded and hashed before its size was looked at.

**Fix.** Unpacking stops at the longest payload that any signer of that body may carry in that round: 2.5 kB for all but twelve members. Such a draft is
not tried again until the round below grows. Its items also count against its sender by what they take in memory.

**Test.** `a_draft_of_32_kilobytes_does_not_take_hundreds_of_megabytes_to_read`. Its 8,000 mentions are now refused on arrival, so it also sends 2,000,
which took 152 MB with no limit on unpacking.

**Cost.** None.
