# A start folded each run alone

**How it showed.** In the check from outside (seed 264471153), a restored node answered no observed write for 21 s. It spent 12.5 s of processor on a log of 4.6 MB.

**Cause.** A fold unpacks and packs every cell that it touches, and most of the profile was that. A segment is bounded by its bytes, and not by the work.

**Fix.** An author's runs that meet are joined, up to 8 kB, and folded once. If that does not fit, they are tried singly. The last 512 records stay single, for their seals. The tests are in `replication/long_logs.rs`.

That log was not timed again.
