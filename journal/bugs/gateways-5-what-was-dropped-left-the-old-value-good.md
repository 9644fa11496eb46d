# gateways-5: Sparkplug data that was dropped, and a null above a field, left the old value good

**How it showed.** A tester's edge node sent an NDATA of over 1 MiB. It was counted and dropped, no rebirth was asked for, and the values that it had changed stayed good.
With `field=/rotor/rpm`, the message `{"rotor": null, "quality": "bad"}` left the old speed good. Isolation is not touched: it does not come by Sparkplug, and a word that is too large counts as `false`.

**Cause.** Data that could not be read was noticed only by the number of the next message, which may never come, and marked nothing even then. A null was looked for only at the end of a pointer.

**Fix.** Such data marks its device's or edge node's values stale, and asks for a rebirth. The aliases stand, so later data is saved meanwhile. A null anywhere along a pointer counts.

**Test.** The cases `sparkplug_data_over_1_mib`, `sparkplug_device_data_over_1_mib` and `null_above_a_picked_field`.

**Cost.** Rubbish on a data topic costs a rebirth, at most every 5 s. Where the bridge may not ask for one, values are stale until they change.
