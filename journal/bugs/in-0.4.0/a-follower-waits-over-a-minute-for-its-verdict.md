# A follower can wait over a minute for its verdict while a backlog is ordered

**Open.**

**Found by** a simulated story, when new fleets began on rules 9. The rules are part of a fleet's id, which draws each round's candidates, so the story took another course with no change to ordering or fetching.

**How it showed.** The fleet ordered 2,700 waiting lockouts. A follower on 64 kbit/s stood at position 1,259 for over 20 s, and did not know the verdict at 1,383 a minute after it had made that proposal.

**Cause.** Not traced. By reading, a follower fetches every entry up to the newest certificate before it shows any of them, and here that was over 1,600 entries.

**Tests.** The story stays on rules 8, where it is the draw that it always was, with the same limits. The other draw is `known_bug_a_follower_can_wait_over_a_minute_for_its_verdict_while_a_backlog_is_ordered`.
