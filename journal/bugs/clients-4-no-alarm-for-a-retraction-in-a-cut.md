# clients-4: no alarm for a retraction in a cut, or for a removal

**How it showed.** A tester of the clients found it, on real processes. A cut-off platform had saved NOT isolated, with a person's lock on, and showed "No alarms".
Nor was there one for a crew that had been sent when the platform's removal took its word back.

**Cause.** The alarm looked only at the last word in the order. A pending retraction is not there yet, and a removal or a refounding leaves no word.

**Fix.** A retraction that is pending at the node counts, as it does for "safe to board". So does a lockout that has a retraction and no word since.

**Tests.** The cases `no_alarm_for_a_retraction_in_a_cut` and `no_alarm_when_a_removal_takes_the_word_back`.

**Cost.** After a refounding, every turbine that has a crew and awaits its platform's word raises the alarm until that is given.
