# stress-4: repeats in a cut took the room of a turbine's first NOT isolated

**Found by** an independent tester of overload and access.

**How it showed.** After 620 turbines had each said it five times in one cut, the next turbine got 503, and was safe afterwards.

**Cause.** Each turbine's repeats took five of a start's 4,096 sequence numbers, and all stopped at three quarters.

**Fix.** Past an eighth of the window every repeat is held, so a turbine takes two. A further eighth is kept for the first of a turbine that is locked out. Past that it is refused at once, as `overloaded`. See [the door](../../design/one-door-for-not-isolated.md).

**Tests.** The case `retraction_after_many_in_a_cut`.

**Cost.** Accusations and vouches have an eighth of the window to themselves, not a quarter.
