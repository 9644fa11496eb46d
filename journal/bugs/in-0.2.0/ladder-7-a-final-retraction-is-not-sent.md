# ladder-7: the console says "Not sent" of a NOT isolated that is final

**Found by** an independent tester of the clients, the connectors and the console.

**Promise.** `docs/promises.md`: a request from the console ends in an outcome that its person sees. A NOT isolated that counted is never called refused.

**How it showed.** T5 was given to a platform while that was cut off. Its operator pressed *Not isolated*, had no passkey, and closed the dialog. After the cut the retraction was final, and T5 was barred until a supervisor signed. The console went on saying "Not sent. No signature reached this page. Do it again."

**Cause**, from reading the code. `send_ahead` in `api/drafts.rs`, from the cure of shift-9, proposes the unsigned retraction under no key, and the draft does not name it. So `requests.js` knows only of a draft that nobody signed.

**Fix.** The draft names it as `sent_ahead`, and the console follows that if no signature has left its page. To give it as the draft's `decision` would have closed the draft to a signature, which another platform's turbine needs. A first try took the id from the answer to saving it, and failed: a node whose register lacks the turbine answers `sent_unsaved`, with no id. It is now found among what is pending.

**Test.** `isolation_topics.console_calls_a_final_not_isolated_not_sent`.
