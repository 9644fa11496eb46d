# watches-5. With no register, a bridge's thirteenth turbine was not claimed

Found by an independent tester of the watches.

**How it showed.** Its platform went dark, the turbine was then locked out, and other nodes called it safe.

**Cause.** A sign claims twelve turbines that have no lockout, and said nothing of the rest.

**Fix.** One further claim stands for all the rest, and so for any name. Longer signs would have let a liar's be relayed too.

**Test.** `thirteenth_turbine_is_not_claimed`.

**Cost.** In a trial fleet, while such a platform is dark, every lockout that has no plant's word is unknown.
