# crews-6: "not isolated" was shown for an isolated turbine with no crew

**Who found it.** An independent tester of the console on a crew's phone.

**How it showed.** The badge was the one for a real NOT isolated.

**Cause.** "Not isolated" was the text for every case that had no other.

**Fix.** Only the state `not_isolated` gives that text. A turbine with no crew says so.

**Tests.** `isolated_turbine_with_no_crew_is_not_called_not_isolated`.

**Cost.** None.
