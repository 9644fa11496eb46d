# edges-22: a name that fits no topic stopped the bridge

**How it showed.** The register gained a turbine `WTG#12`. At its next start the MQTT bridge exited, and no turbine's `false` was brought. A tester of the bridges' fixes found it, on real processes.

**Cause.** A name that can't be part of a topic was fatal.

**Fix.** It is logged, and only that turbine's state is left out. Its word is heard under any other spelling, such as `WTG12`.

**Tests.** The case `turbine_with_a_hash_in_its_name`.

**Cost.** That turbine has no state topic, which is to be taken as locked.
