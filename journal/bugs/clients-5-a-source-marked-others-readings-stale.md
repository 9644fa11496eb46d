# clients-5: an OPC UA source that was off rewrote other writers' readings

**How it showed.** Another client wrote under `p001/T042/` while the source `T042` was off. Once a second its keys were marked stale, and now and then an older value
was put over a saved one. A tester of the clients found it.

**Cause.** The bridge took every key under a source's prefix for that source's.

**Fix.** It marks only the keys of variables that it has found in the source. It keeps their list in the `pki` folder, for a start at which the source is off.

**Test.** The case `opcua_overwrites_another_writer`.

**Cost.** A file for each source. If that is lost while the source is off, its readings turn stale only with age. A Sparkplug group's prefix is still the bridge's alone.
