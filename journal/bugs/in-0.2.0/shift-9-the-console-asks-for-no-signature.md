# shift-9: the console sends a NOT isolated unsigned if its node lacks the turbine

**Found by** an independent tester of what people and operators use.

**Promise.** `docs/locks.md`: anyone may say NOT isolated, at any node, at any time.

**How it showed.** T5 was added after the founding, and was safe to board. Another platform lost its disk while it was cut off. At its console, *Not isolated* for T5 asked for no passkey, and said "Pending. Saved". After the cut T5 was still safe to board, with only the alarm `unheeded`. So it was at a node that had merely been cut off when T5 was added, whose console said "Not saved". On the lost disk the command, with a key file, does bar T5.

**Cause**, from reading the code. `forms.isolation` never sends `signed`. `reporters` in `api/drafts.rs` takes the old ledger's refusal for a need of nobody's signature, so the draft is proposed at once.

**Fix.** A node that is not live, and does not know the turbine, sends the retraction unsigned at once and keeps the draft open for a signature. To ask for the signature alone would have silenced an operator with no passkey, whose own platform had been given the turbine. Three relatives went with it:

- A node that is behind may be wrong that a turbine is its own. Its console offers *Sign it too* while only that node has the retraction.
- On a lost disk the node knew only the first register's signing page. It now notes the page in `signing.json`, outside `data/`.
- With a damaged `tokens.json`, a reloaded console could not sign in. It now needs only the status, and says *No view*.

**Cost.** Such a retraction is in the order twice, and the unsigned one may be refused.

**What is left.** A node that is installed afresh from its founding folder, in a cut, knows only the first signing page. It has the same bytes whichever page the stewards have named since, so nothing there can mend that.
To count a passkey's signature from any page would let whoever runs one stop work on every turbine. A key file works there. `passkey_retracts_at_a_node_that_was_installed_afresh_in_a_cut` is expected to fail.

**Test.** `settings_and_keys.console_on_a_lost_disk_retracts_a_later_turbine` and `settings_and_keys.console_retracts_a_turbine_that_was_added_in_its_cut`. Also, in a browser of a phone's size, `console_retracts_its_own_new_turbine_with_no_passkey`, `console_in_a_cut_offers_to_sign_for_its_own_turbine`, `passkey_retracts_on_a_lost_disk_though_its_page_was_pinned_later` and `console_is_reloaded_at_a_node_that_can_not_read_its_tokens`.
