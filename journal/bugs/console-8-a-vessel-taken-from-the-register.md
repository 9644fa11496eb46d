# console-8: a vessel taken from the register

**How it showed.** A dispatched crew's row was put again with no vessel, and `vessel_dark` ended with people aboard. The review of d77cf73 found it.

**Cause.** A change had only to leave the crew in the register.

**Fix.** A crew that is dispatched, and a person with a lock on, keep the vessel that they have. One that has none may be given one.

**Tests.** `nobody_who_is_on_a_turbine_loses_their_vessel`, and the case `vessel_taken_from_the_register`.

**Cost.** A change of vessel waits until they are off, or is made by a relief.
