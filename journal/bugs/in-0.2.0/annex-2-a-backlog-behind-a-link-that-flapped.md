# annex-2: a dead plant's backlog counts if its link stalled before it failed

**Found by** an independent tester of the newest fixes.

**Promise.** `docs/mqtt.md`: undated words that come faster than their plant spoke count only once they have gone on for as long as the silence.

**How it showed.** A plant spoke every 3 s. After a stall of 14 s, five of its words came at once, and then none for 83 s. Six more came, one a second, and the turbine was safe with a permit.
The case publishes these at the bridge's broker, as a second broker would.

**Cause.** `Topic::date_by_beat` took the longest of the last four spans for the plant's period. Five words at once made that nothing, so any pace kept it.

**Fix.** The period is no less than the mean span of the last minute or two, which a stall and its catching up leave as it was.
Two other cures were argued, and not built. To leave out words that come together misses those that catch up a second apart. It also keeps the stall itself for the period, so a living plant would then seem too fast, as it would by the longest span of the last minute.

**Cost.** A plant that has lately quickened is judged by its former pace for some minutes.

**Test.** `plant_backlogs.backlog_trickles_in_after_its_link_flapped` and `nor_is_it_if_a_stall_had_brought_the_plants_last_words_together`.
