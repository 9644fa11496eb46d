# week-13: two hardware tokens

**Found by** an independent tester of a first week's use.

**How it showed.** Two keys in hardware tokens could not sign at one terminal.

**Cause.** The library was initialised for each, and refuses the second time.

**Fix.** That refusal is expected. The prompt for a PIN names the key.

**Test.** `first_week.two_controllers_with_hardware_tokens_sign_at_one_terminal`.

**Cost.** None.
