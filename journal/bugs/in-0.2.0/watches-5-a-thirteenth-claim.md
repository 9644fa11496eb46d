# watches-5. A bridge's thirteenth turbine is not claimed

**Found by** an independent tester of the watches and the bar.

**How it showed.** With no register, a bridge names 13 turbines and its node goes dark. The last is then locked out, and is safe while its plant says
NOT isolated. 0.2.0 has it too.

**Cause.** A sign has `IDLE_CLAIMS_MAX` claims at most, and does not say that it left any out.

**Open.** Shown by `watches_cases.thirteenth_turbine_is_not_claimed`.
