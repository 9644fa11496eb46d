# annex-2: a dead plant's backlog counts if its link stalled before it failed

**Found by** an independent tester of the newest fixes.

**Promise.** `docs/mqtt.md`: undated words that come faster than their plant spoke count only once they have gone on for as long as the silence.

**How it showed.** A plant spoke every 3 s. After a stall of 14 s, five of its words came at once, and then none for 83 s. Six more came, one a second, and the turbine was safe with a permit.
The case publishes these at the bridge's broker, as a second broker would.

**Cause**, from reading the code. `Topic::date_by_beat` takes the longest of the last four spans for the plant's period. Five words at once make that nothing, so any pace keeps it.

**Fix.** None yet. Words that come together could be left out of the spans. A `timestamp` avoids it.

**Test.** `annex_plant_cases.backlog_trickles_in_after_its_link_flapped`.
