# K19: a lost Sparkplug birth went unnoticed for an hour

**How it showed.** A birth that moves aliases, and is lost between a confirmed birth and its first data, leaves no gap in `seq`. An audit of the known issues called the hour until the next birth a choice (C11).

**Cause.** Data does not name its birth. [No whole fix is known](../../design/what-a-bridge-no-longer-guesses.md).

**Fix.** **This is only narrowed.** If the first data comes over a second after a birth, the bridge requests the next birth after a minute. Values can still go to wrong keys for that minute, and stay in history.

**Test.** `aliases_are_checked_within_a_minute_if_a_birth_may_have_been_lost_before_the_first_data`.

**Cost.** An edge node that sends by alias, and less often than each second, is reborn up to once a minute.
