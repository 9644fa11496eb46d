# bridges-8: a bridge's "isolated" arrived after its node had given it up

**How it showed.** A tester held a bridge's `true` up for 14 s, and killed the bridge. The node found no word to take back at 10 s. The `true` then came, and the turbine was safe to board for good.

**Cause.** Only the bridge checked that the node heeded it, before it sent the word.

**Fix.** A bridge's `true` names its `connection`. The node refuses it as `not_listening` unless that connection lives and the turbine is in no doubt. It looks again once the word is saved, and doubts the turbine if a gap has come meanwhile.

**Test.** The case `word_that_arrives_after_its_bridge_was_given_up`.

**Cost.** A new field in the API. An older node reads a word that has it as `false`, so upgrade a node before its bridges.
