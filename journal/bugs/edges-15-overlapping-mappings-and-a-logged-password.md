# edges-15: overlapping mappings, and a logged password

**How it showed.** With two mappings that overlap, each message was saved twice. A slip on the `login` line of `opcua.toml` put
its password in the log. The review of d77cf73 found it.

**Cause.** The bridge subscribed once for each mapping, and MQTT 5 delivers once for each subscription. The TOML library quotes
the line that it stumbles on.

**Fix.** Only the widest filters are subscribed to. An error gives the line's number and the kind of flaw, and quotes nothing from
the file.

**Tests.** The cases `overlapping_mappings` and `opcua_password_in_the_log`.

**Cost.** None.
