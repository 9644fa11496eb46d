# console-5: a double tap cleared a crew

**How it showed.** The second of two quick touches on *Clear…* landed on the button that confirms. The review of d77cf73 found it.

**Cause.** The dialog guarded only against a second Enter.

**Fix.** For 0.8 s after that button appears or gets new work, touches pass through it.

**Tests.** The case `double_tap`.

**Cost.** Up to 0.8 s for each step of a dialog.
