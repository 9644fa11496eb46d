# ladder-3: some forms of `false` are still missed

**Found by** an independent tester of the clients, the connectors and the console.

**Promise.** `docs/mqtt.md`: a `false` is found in any encoding, also as `0`, and under any topic that has the turbine's name for a level. Binary payloads count as one.

**How it showed.** A turbine that was proved dead stayed safe to board, with a permit and no alarm, after each of these:

- One byte of zero, which is a controller's raw boolean. Two and four such bytes were missed too.
- `isolated=0i`, and percent-encoded JSON. owed-2 lists both, but its case sends six payloads and holds if any one of them retracts.
- `{"isolated":false}` at a topic with the name in its ninth level.

**Cause.** `may_be_false` drops every NUL, and `a_will_or_a_bad_value_is_silence` pins that for a lone one. It takes `0i` and `3Afalse` for whole words. `mentioned_in` stops at `LEVELS_MAX`.

**Fix.** A payload of nothing but NULs is binary. A 0 may have one letter for its type or base. The search is made again with percent escapes undone, and in the text of a payload that is all hex or Base64. Every level of a topic is looked at.

**Cost.** A will that is a lone NUL retracts. `a_will_or_a_bad_value_is_silence` had pinned that as silence, but it is also a raw `false`.

**Test.** `isolation_topics.each_false_by_itself` and `a_false_is_found_whatever_is_around_it`.
