# chain-3: a skip soon after another was missed

Left over from [connectors-10](connectors-10-a-long-skip-was-missed.md), whose tester had named it.

**Cause.** A skip in the broker's numbers counted only after eight in a row. So a reading between two close skips stayed good, though the second had dropped its successor.

**Fix.** A broker that has once counted is taken to count, until it falls back to a free number.

**Test.** `a_skip_is_seen_however_soon_it_follows_another`.
