# scada-4: a long skip in a broker's numbers made the bridge forget

**How it showed.** 35,000 messages expired in a broker's queue. After its crash, an old reading was saved as news, and a live alarm was cleared. A tester of the bridges' fixes found it.

**Cause.** In 16 bits, a skip of over 32,767 looks like a fall. The fix of [plant-3](plant-3-an-old-queue-saved-as-news.md) took one fall for a broker that does not count upwards.

**Fix.** It takes a short fall, or two long ones with no steady run between.

**Test.** `a_queue_is_known_again_though_numbers_were_skipped_or_have_come_round`.

**Cost.** None.
