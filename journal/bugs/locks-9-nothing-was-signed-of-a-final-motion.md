# locks-9: "Nothing was signed", of a final motion

**How it showed.** With `TIDEWATCH_KEY` set, `motion propose` accused an honest node and exited 1, and the override freed its turbine.
The review of d77cf73 found it.

**Cause.** With a key the command makes a draft, and a draft that needs no signature is proposed at once. The command went on to check it as one to sign.

**Fix.** A draft that names its decision is followed, and neither checked nor signed. `sign` does the same.

**Tests.** The case `motion_with_key`.

**Cost.** None.
