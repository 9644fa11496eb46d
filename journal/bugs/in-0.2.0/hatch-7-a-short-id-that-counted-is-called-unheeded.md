# hatch-7: a NOT isolated by a short id bars its turbine, and is called unheeded

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** `unheeded` means that a NOT isolated did not count.

**How it showed.** At a real platform that was cut off, its operator gave the first twelve digits of the id of a lockout that was made in the cut. That barred the turbine. Yet `unheeded` was raised, for a turbine with those digits as its name. No word can end it, so it would stand for 12 hours. The whole id raises none.

**Cause.** The cure of ladder-4 also sends the digits as a name, even if the id was taken. The order refuses that one.

**Fix.** The alarm passes over an unknown name if its author has barred a turbine by those digits as an id. To send no name once the id was taken would bring ladder-4 back, since a platform that is behind takes any id.

**Test.** `isolation_bridge_settings.short_id_that_bars_its_turbine_is_called_unheeded`.
