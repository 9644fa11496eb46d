# yard-6: an old draft of `set-time` makes crews overdue

**Found by** an independent tester of the operator's tools.

**The promise.** Deadlines move back by the fleet's error.

**How it showed.** A fleet was five minutes slow, and the motion was drafted two hours before it was proposed. A crew that had just left for an hour was overdue at once, and its dispatch was dated two hours earlier. A fleet that is fast does it right.

**Cause.** `Setting::of` believes the proposing node's clock only if that is behind agreed time. In a slow fleet it is ahead, so the draft's age is taken for the fleet's error.

**Fix.** The proposing node's clock is believed if it is a minute or more from the fleet's time, either way.

**Test.** `kept_through_refounding.time_is_set_by_a_draft_of_two_hours_ago`.
