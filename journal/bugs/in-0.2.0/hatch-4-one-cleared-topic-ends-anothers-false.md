# hatch-4: one cleared topic ends the `false` of another

**Found by** an independent tester of the fixes to safe to board and NOT isolated.

**Promise.** A plant's `false` retracts again if someone else says `true`. A retained one does so until it is cleared.

**How it showed.** A plant retained a `false` at both `isolated/T042/breaker` and `isolated/T042/rotor`, and cleared only the first. The operator gave the word, and T042 stayed safe to board with a permit. If neither is cleared, the real bridge retracts it again at once.

**Cause.** An empty message under any topic that mentions a turbine is now a gap for that turbine, which forgets its last `false`, whichever topic brought it.

**Fix.** The bridge keeps each turbine's topics whose last message is a `false`. An empty one under a longer topic is a gap only if it clears the last of them.

**Test.** `isolation_bridge_settings.one_of_two_retained_falses_is_cleared`.
