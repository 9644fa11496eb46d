# edges-1: a broker brings back an old word

**How it showed.** Mosquitto crashed after a retraction and came back with the retained `true`. The bridge proposed it, and the
turbine was safe to board. The review of d77cf73 found it.

**Cause.** A word carried nothing to tell its age, and the bridge dated it afresh.

**Fix.** By [the design](locks-1-a-retraction-lost-to-a-clock.md), the plant's `true` names the retraction that it follows, and
the bridge passes that on unchanged.

**Tests.** The case `broker_crash`, and `a_retraction_stands_until_the_plant_names_it_whatever_restarts`.

**Cost.** After a retraction, a plant must copy `retraction` from the state topic into `after`.
