# shift-3: a revoked key's NOT isolated is refused at a live node

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: a key that was revoked within the last 30 days still counts for NOT isolated, on a turbine where its owner is.

**How it showed.** Ada had her lock on T043, and her key was revoked. Her `isolated T043 --no-longer --key ada.key` at a live node was refused as `not_platform`. T043 stayed safe to board, with no alarm. It counts with `--person ada`, which the command advises only "if this node is behind".

Once two of her keys had been revoked in turn, the first was refused as `bad_signature` even with `--person`.

**Cause**, from reading the code. `Signing::person` looks for the key only among those that are enrolled. With no name, the retraction is proposed unsigned.

**Fix.** A person's NOT isolated goes with their signature, whatever this node's register knows. The node looks for the key among the ended ones too. If it knows it nowhere, it names the signature by the key's fingerprint, and rules 7 find its owner as they judge it. Rules 7 also keep the owner of each ended key, so a person's newest eight count for their 30 days, and not only the last. An empty `--key` or `TIDEWATCH_KEY` was an error of usage. It is now a key that can't be opened, which holds up no NOT isolated.

**Cost.** A retraction can take nine checks of a signature, where it took two.

**What is left.** Under rules 6 a node that does not know the key still needs `--person`. Those rules look a signer up by name, and 0.2.0 judges beside this release, so they can't change. Nothing at that node has the name,
and to try each would have the fleet refuse hundreds. `so_does_an_unknown_key_while_the_fleet_is_on_rules_6` is expected to fail.

**Test.** `settings_and_keys.revoked_key_says_not_isolated`. Also `older_of_two_revoked_keys_says_not_isolated`, `key_that_was_enrolled_in_the_cut_says_not_isolated` and `empty_key_holds_up_no_not_isolated`, in the same file.
