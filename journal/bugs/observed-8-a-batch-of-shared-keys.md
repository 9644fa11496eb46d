# observed-8: one lawful batch took over a gigabyte

**How it showed.** 10,000 `fleet/` keys in a fleet of 480. The review of d77cf73 found it.

**Cause.** An index of all authors was made for every key of a batch, and kept.

**Fix.** A batch is composed one key at a time, and keeps sixteen indexes at most. That holds even if every author has every key.

**Tests.** `a_batch_of_shared_keys_does_not_take_a_gigabyte`.

**Cost.** None.
