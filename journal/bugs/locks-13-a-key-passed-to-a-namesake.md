# locks-13: a key passed to a namesake

**How it showed.** One change removed `sue` and added another. The first one's key signed for the second. If she was spelt `Sue`, old signatures served again too.
The review of d77cf73 found it.

**Cause.** A row with no key took the key that its name had before the removals, and spent signatures went by the exact name.

**Fix.** No key is carried over a removal, and spent signatures go by key.

**Tests.** `the_key_of_a_person_who_is_removed_does_not_sign_for_the_next_of_that_name`, `a_signature_serves_once_though_its_persons_name_is_respelt`.

**Cost.** Someone whose name is respelt must enrol again.
