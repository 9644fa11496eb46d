# a5: a liar with a retired key can replace what that key had saved (open)

**How it showed.** The simulator's adversary signed a snapshot under a retired key, and an accomplice vouched for it. It superseded the key's real one.
The review of d77cf73 listed it as known.

**Cause.** A member may bring in, [once](../design/one-say-for-a-retired-key.md), what it held of a key when that was retired.

**Fix.** None is possible while a saved update is never lost. Take two histories in which a platform saves 1, which everyone gets, and is then replaced.

- In one it goes on to save 2. Only a vessel gets that, and it returns after the key is retired.
- In the other it saves no more. A thief signs the same batch later, with the same date, and the vessel is its accomplice.

The two snapshots are the same bytes, and every other node has seen the same things at the same times. It must show 2 in the first history, or a saved
write is lost. So it shows 2 in the second. The same holds for any batch, a deletion of everything too.

These were tried, beside the three in that account.

- **The new key names the old one's last snapshot.** A removed member has no new key, and a replaced machine does not know. One that kept its disk
  can't tell it from a copy that was put back, after which a vessel does hold a later snapshot. It would lose that for good.
- **A late snapshot may add, but not replace or take away.** The first history loses its 2, and an alarm that was cleared stays.
- **A late snapshot needs more than a third of the weight to vouch.** The first history has only the one vessel.
- **Keys that change by themselves, and forget their past.** A theft after the retirement would then give nothing for earlier dates. But the thief
  takes the key as it was when the machine stopped, which is all that it needs to sign what comes next.

The thief reaches only what that key wrote. It can't hide what a later key has set, or bring back what that has taken from the old one.

**Tests.** `a_thief_of_a_retired_key_replaces_nothing_that_the_key_had_saved` is expected to fail.
`a_thiefs_snapshot_can_be_the_very_bytes_of_a_saved_one_that_must_be_taken` plays both histories.

The simulator had stopped counting a host's batches once its old key leaked. It now counts them without the thief's snapshots, and excuses
the old key's part only while one of those stands in its place: `a_leaked_key_excuses_only_what_a_thiefs_snapshot_has_replaced`.

**Cost.** None.
